package main

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"
)

// sessionRecord describes the certificate with which a request is signed.
type sessionRecord struct {
	// The owner read the key's session generation between IssueStart and IssueEnd.
	IssueStart time.Duration `json:"issue_start_ns"`
	IssueEnd   time.Duration `json:"issue_end_ns"`
	ExpiresAt  time.Duration `json:"expires_at_ns"`
	signer     *ownerKey
}

// issueSession returns nil if the key's group is unavailable.
func (w *workload) issueSession(random *rand.Rand, key keyRecord, owner []byte) *sessionRecord {
	signer := *pickItem(random, w.recoveryOwners[:2]...) // an Ed25519 and a P-256 key
	start := getTime()
	expiry := time.Now().Add(pickItem(random, time.Hour, time.Hour, 2*time.Second)).Truncate(time.Millisecond)
	var err error
	signer.certificate, err = w.admin.sdkClients[routeSDK].Delegate(context.Background(), key.KeyID, w.findOwner(owner).getSigner(), signer.publicKey, expiry)
	if err != nil {
		return nil
	}
	return &sessionRecord{start, getTime(), time.Duration(expiry.UnixNano()), &signer}
}

// runSessions issues and ends the sessions of one key. It signs with the last 16 of them, also while a change waits for a quorum.
func (w *workload) runSessions(ctx context.Context, random *rand.Rand, group int) {
	request := w.newCreateRequest(random, group)
	request.Count, request.NewOwner = 2, ownerSet{owners: w.pickOwners(random, 2)}.encodeValue()
	keys := w.sendUntilDefinite(ctx, random, request).Keys
	if len(keys) != 2 {
		return
	}
	w.storeKeys(keys, false)
	key, otherKey := keys[0], keys[1]
	var mutex sync.Mutex
	var sessions []*sessionRecord
	var calls sync.WaitGroup
	defer calls.Wait()
	signingRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	calls.Go(func() {
		for sleepFor(ctx, 100*time.Millisecond) {
			mutex.Lock()
			recent := sessions[max(0, len(sessions)-pickItem(signingRandom, 1, 16)):]
			mutex.Unlock()
			if len(recent) > 0 {
				request := newSignRequest(signingRandom, key, 0)
				request.Session = pickItem(signingRandom, recent...)
				calls.Go(func() { w.sendRequest(request) })
			}
		}
	})
	for sleepFor(ctx, 700*time.Millisecond) {
		session := w.issueSession(random, key, pickSigner(random, key.Owner))
		if session == nil {
			continue
		}
		mutex.Lock()
		sessions = append(sessions, session)
		mutex.Unlock()

		probe := pickItem(random, newSignRequest(random, otherKey, 0), event{Op: "revoke_sessions", KeyID: key.KeyID},
			event{Op: "schedule_deletion", KeyID: key.KeyID, Delay: time.Hour})
		probe.Route, probe.Node, probe.timeout = routeJSON, random.IntN(nodeCount), 3*time.Second
		probe.Session, probe.Label, probe.ExpectedCode = session, "session outside its authority", "permission_denied"
		calls.Go(func() { w.sendRequest(probe) })

		if random.IntN(3) == 0 || !sleepFor(ctx, 700*time.Millisecond) {
			continue
		}
		ending := newRequest(random, pickItem(random, "revoke_sessions", "revoke_sessions", "set_owner"), 0)
		ending.KeyID, ending.SigningOwner = key.KeyID, pickSigner(random, key.Owner)
		if ending.Op == "set_owner" {
			ending.NewOwner = key.Owner
		}
		// An unknown outcome that stays so would explain every later refusal, so most requests can be repeated.
		if ending.Route = pickItem(random, routeJSON, routeJSON, routeAgent, ending.Route); ending.isRawJSON() {
			ending.RequestID = cryptorand.Text()
			w.sendUntilDefinite(ctx, random, ending)
		} else {
			w.sendRequest(ending)
		}
	}
}
