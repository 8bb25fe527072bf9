package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// The labels of probes that buildBody or the checker treats specially.
const (
	probeEmptyLabel          = "empty label"
	probeExpired             = "expired request"
	probeMismatchedSignature = "signature of another statement"
	probeMissingRole         = "missing role"
	probeRejectedCopy        = "copy of a rejected request"
	probeRateLimit           = "rate limit"
	probeWaitLimit           = "topology wait limit"
)

const (
	rateLimit = 5
)

// workload sends the clients' requests. It only chooses requests; the checker verifies the results.
type workload struct {
	*sender
	reader *credential // has only the role read

	creator  *credential // has only the roles create and read
	importer *credential // has only the roles import and read
	tenant   *credential // covers only tenantNamespace

	keyMutex sync.Mutex
	keys     []keyRecord // every acknowledged key, with its last acknowledged owner
	// stableKeys never change their state or owner.
	stableKeys []keyRecord
	// creations are the acknowledged requests of runCreation.
	creations []event
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func pickItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func generateBytes(count int) []byte {
	content := make([]byte, count)
	cryptorand.Read(content)
	return content
}

// newRequest chooses the route and the node. The CLI has one request in cliPeriod, or none if that is 0.
func newRequest(random *rand.Rand, op string, cliPeriod int) event {
	e := event{Op: op, Route: pickItem(random, routeSDK, routeSDK, routeSDKMember, routeJSON, routeJSON, routeAgent), Node: random.IntN(nodeCount)}
	if cliPeriod > 0 && random.IntN(cliPeriod) == 0 {
		e.Route = routeCLI
	}
	return e
}

func newSignRequest(random *rand.Rand, key keyRecord, cliPeriod int) event {
	e := newRequest(random, "sign", cliPeriod)
	e.KeyID, e.Scheme, e.SigningOwner, e.Message = key.KeyID, key.Scheme, pickSigner(random, key.Owner), generateBytes(32)
	if key.Scheme == "ed25519" {
		e.Message = generateBytes(16 + random.IntN(300))
	}
	if key.ChainCode != nil && random.IntN(3) == 0 {
		e.Path = []uint32{random.Uint32N(3), random.Uint32N(1 << 31)}
	}
	if e.Taproot = key.Scheme == "bip340" && random.IntN(3) == 0; e.Taproot && random.IntN(2) == 0 {
		e.MerkleRoot = generateBytes(32)
	}
	return e
}

// pickKey prefers the first and the newest keys, so that traffic is uneven and new keys sign at once.
func (w *workload) pickKey(random *rand.Rand, isStable bool) keyRecord {
	w.keyMutex.Lock()
	defer w.keyMutex.Unlock()
	keys := w.keys
	if isStable {
		keys = w.stableKeys
	}
	hotCount := min(len(keys), 2*initialGroupCount*len(schemes))
	return pickItem(random, pickItem(random, keys, keys[:hotCount], keys[len(keys)-hotCount:])...)
}

func (w *workload) copyKeys() []keyRecord {
	w.keyMutex.Lock()
	defer w.keyMutex.Unlock()
	return slices.Clone(w.keys)
}

func (w *workload) storeKeys(keys []keyRecord, isStable bool) {
	w.keyMutex.Lock()
	defer w.keyMutex.Unlock()
	for _, key := range keys {
		if index := slices.IndexFunc(w.keys, func(known keyRecord) bool { return known.KeyID == key.KeyID }); index >= 0 {
			w.keys[index].Owner = key.Owner
			continue
		}
		w.keys = append(w.keys, key)
		if isStable {
			w.stableKeys = append(w.stableKeys, key)
		}
	}
}

// sendUntilDefinite repeats a request with the same request ID while it fails with a retryable error.
func (w *workload) sendUntilDefinite(ctx context.Context, random *rand.Rand, request event) event {
	for {
		result := w.sendRequest(request)
		if !result.IsRetryable || !sleepFor(ctx, 200*time.Millisecond) {
			return result
		}
		request.RequestID, request.Node = result.RequestID, random.IntN(nodeCount)
	}
}

func (w *workload) newCreateRequest(random *rand.Rand, group int) event {
	e := newRequest(random, "create_keys", 10)
	e.Group, e.Scheme, e.Count, e.RequestID = group, pickItem(random, schemes...), 1+random.IntN(3), cryptorand.Text()
	if random.IntN(3) == 0 {
		e.NewOwner = w.pickOwnerValue(random)
	}
	return e
}

// runSigning sends sign requests in an open loop: 1 in 40 as a batch, and 1 in 25 invalid on purpose.
func (w *workload) runSigning(ctx context.Context, random *rand.Rand, ratePerSecond int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for next := time.Now(); sleepFor(ctx, time.Until(next)); next = next.Add(time.Duration(random.ExpFloat64() * 1e9 / float64(ratePerSecond))) {
		switch draw := random.IntN(200); {
		case draw < 5:
			var batch []event
			for range 2 + random.IntN(10) {
				batch = append(batch, newSignRequest(random, w.pickKey(random, false), 0))
			}
			if key := w.pickKey(random, true); key.Scheme != "ed25519" {
				invalid := newSignRequest(random, key, 0)
				invalid.Message, invalid.Label, invalid.ExpectedCode = generateBytes(31), "short digest", "invalid_argument"
				batch = slices.Insert(batch, 1, invalid)
			}
			calls.Go(func() { w.sendBatch(batch) })
		case draw < 13:
			identity, request := w.newProbe(random)
			calls.Go(func() { w.sendRequestAs(identity, request) })
		default:
			request := newSignRequest(random, w.pickKey(random, false), 100)
			calls.Go(func() { w.sendRequest(request) })
		}
	}
}

// newProbe returns a request that the docs say is refused, with the code that they name.
func (w *workload) newProbe(random *rand.Rand) (*credential, event) {
	key := w.pickKey(random, true)
	e, identity := newSignRequest(random, key, 0), w.admin
	switch draw := random.IntN(9); {
	case draw == 0:
		e.Route, e.Label, e.ExpectedCode = routeJSON, probeExpired, "request_expired"
	case draw == 1:
		e.Route, e.Label, e.ExpectedCode = routeJSON, probeMismatchedSignature, "unauthenticated"
	case draw == 2:
		e.Path, e.Label, e.ExpectedCode = []uint32{1 << 31}, "hardened path", "invalid_argument"
	case draw == 3:
		e.KeyID, e.Path, e.Label, e.ExpectedCode = encodeKeyID(decodeKeyID(key.KeyID)[:10], generateBytes(32)), nil, "unknown key", "key_not_found"
	case draw == 4:
		e.KeyID, e.Label, e.ExpectedCode = key.KeyID[:len(key.KeyID)-1], "truncated key ID", "invalid_argument"
	case draw == 5:
		e = newRequest(random, pickItem(random, "disable_key", "refresh_key"), 0)
		identity, e.KeyID, e.Label, e.ExpectedCode = w.reader, key.KeyID, probeMissingRole, "permission_denied"
	case draw == 6 || key.Owner == nil:
		identity, e.Label, e.ExpectedCode = w.reader, probeMissingRole, "permission_denied"
	default:
		e.SigningOwner, e.Label, e.ExpectedCode = nil, "missing owner signature", "permission_denied"
	}
	return identity, e
}

// refreshKey refreshes a shard, inspects the disks as soon as that is acknowledged, and signs.
func (w *workload) refreshKey(random *rand.Rand, request event, key keyRecord) event {
	if !w.isExternal {
		w.inspectDisks(key.KeyID, 0) // copies the files of the epoch before the refresh
	}
	request.KeyID = key.KeyID
	result := w.sendRequest(request)
	if result.Code == "" && len(result.Keys) == 1 {
		if !w.isExternal {
			inspection := w.inspectDisks(key.KeyID, result.Keys[0].Epoch)
			inspection.Start = result.Start
			w.addEvent(inspection)
		}
		w.sendRequest(newSignRequest(random, key, 0))
	}
	return result
}

// runRefreshes requests refreshes of secp256k1 shards only, so that the Ed25519 shards show the automatic pace.
func (w *workload) runRefreshes(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 150*time.Millisecond) {
		if key := w.pickKey(random, true); key.Scheme != "ed25519" {
			w.refreshKey(random, newRequest(random, "refresh_key", 10), key)
		}
	}
}

// runLifecycle changes one key at a time, and signs and reads right after each change.
func (w *workload) runLifecycle(ctx context.Context, random *rand.Rand, group int) {
	for ctx.Err() == nil {
		request := w.newCreateRequest(random, group)
		request.Count = 1
		if result := w.sendUntilDefinite(ctx, random, request); len(result.Keys) == 1 {
			w.storeKeys(result.Keys, false)
			w.changeKey(ctx, random, result.Keys[0])
		}
	}
}

// changeKey returns after 25 changes, after scheduling a deletion that it lets complete, or after a change with an unknown outcome.
func (w *workload) changeKey(ctx context.Context, random *rand.Rand, key keyRecord) {
	var repeatable, rejected []event
	for range 25 {
		op := pickItem(random, "disable_key", "disable_key", "set_owner", "set_owner", "schedule_deletion")
		switch key.State {
		case "disabled":
			op = "enable_key"
		case "pending_deletion":
			op = pickItem(random, "cancel_deletion", "cancel_deletion", "enable_key")
		}
		set, owner := decodeOwner(key.Owner), pickSigner(random, key.Owner)
		if set.hasRecoveryOwner() && random.IntN(3) == 0 {
			op = pickItem(random, "start_recovery", "cancel_recovery")
		}
		request := newRequest(random, op, 10)
		request.KeyID = key.KeyID
		switch op {
		case "set_owner":
			request.NewOwner, request.omitsRemoval = w.pickOwnerValue(random), !set.hasRecoveryOwner()
			request.SigningOwner = pickItem(random, owner, owner, owner, pickSigner(random, request.NewOwner))
		case "schedule_deletion":
			request.Delay = pickItem(random, minDeletionDelay, time.Hour)
			request.SigningOwner = pickItem(random, owner, owner, owner, nil)
		case "start_recovery":
			request.NewOwner = ownerSet{owners: w.pickOwners(random, 1+random.IntN(2))}.encodeValue()
			request.SigningOwner = pickItem(random, set.recoveryOwner, set.recoveryOwner, set.recoveryOwner, owner)
		case "cancel_recovery":
			request.SigningOwner = pickItem(random, owner, owner, owner, pickItem(random, w.owners...).publicKey)
		}
		if request.SigningOwner != nil && set.hasRecoveryOwner() && random.IntN(5) == 0 {
			request.SigningOwner = set.recoveryOwner
		}
		var result event
		if request.isRawJSON() {
			request.RequestID = cryptorand.Text()
			result = w.sendUntilDefinite(ctx, random, request)
		} else {
			result = w.sendRequest(request)
		}
		if result.IsRetryable || result.Code == "key_deleted" {
			return
		}
		if len(rejected) > 0 && random.IntN(2) == 0 {
			w.sendRequest(copyRejectedRequest(pickItem(random, rejected...), random.IntN(nodeCount)))
		}
		if result.ExpiresAtMs != 0 && result.Outcome == outcomeRejected {
			rejected = append(rejected, result)
		}
		previous := key
		if len(result.Keys) == 1 {
			key.State, key.Owner = result.Keys[0].State, result.Keys[0].Owner
			w.storeKeys(result.Keys, false)
			if request.isRawJSON() {
				repeatable = append(repeatable, request)
			}
		}
		if len(repeatable) > 1 && random.IntN(3) == 0 {
			w.sendRequest(pickItem(random, repeatable...)) // an acknowledged request ID must change nothing
		}
		for _, record := range []keyRecord{key, previous, key} {
			w.sendRequest(newSignRequest(random, record, 0))
		}
		w.sendRequest(event{Op: "get_key", Route: pickItem(random, routeSDK, routeSDK, routeAgent), KeyID: key.KeyID})
		// The signing workload goes on using a key that is left here, before, around and after its deletion.
		isLeftForDeletion := request.Delay == minDeletionDelay && key.State == "pending_deletion" && random.IntN(3) > 0
		if isLeftForDeletion || !sleepFor(ctx, 500*time.Millisecond) {
			return
		}
	}
}

// copyRejectedRequest returns a request to node with the same signed statement as a rejected change.
func copyRejectedRequest(rejected event, node int) event {
	rejected.Route, rejected.Node, rejected.Label = routeJSON, node, probeRejectedCopy
	rejected.Code, rejected.Status, rejected.Outcome, rejected.Detail, rejected.IsRetryable = "", "", "", "", false
	rejected.RetryableField = nil
	return rejected
}

// runDeletion deletes a key with the least delay. It reads and signs with it until then, and expects its shares to become 0.
func (w *workload) runDeletion(ctx context.Context, random *rand.Rand, group int) {
	request := w.newCreateRequest(random, group)
	request.Count, request.KeyLabel = 1, cryptorand.Text()
	created := w.sendUntilDefinite(ctx, random, request).Keys
	if len(created) == 0 {
		return
	}
	w.storeKeys(created, false)
	key := created[0]
	scheduleDeletion := func() event {
		return w.sendRequest(event{Op: "schedule_deletion", Route: routeJSON, KeyID: key.KeyID, SigningOwner: pickSigner(random, key.Owner),
			Delay: minDeletionDelay, ExpiresAtMs: time.Now().Add(15 * time.Second).UnixMilli()})
	}
	if scheduleDeletion().Code == "" {
		w.expectRefusedCreation(request, "key_disabled")
	}
	for key.State != "deleted" {
		if !sleepFor(ctx, time.Second) {
			return
		}
		w.sendRequest(newSignRequest(random, key, 0))
		if read := w.sendRequest(event{Op: "get_key", Route: routeSDK, KeyID: key.KeyID}); read.IsConfirmed {
			// The loss of a log ends a pending deletion.
			if key.State = read.Keys[0].State; key.State == "disabled" {
				scheduleDeletion()
			}
		}
	}
	w.sendRequest(event{Op: "cancel_deletion", Route: routeJSON, KeyID: key.KeyID})
	w.expectRefusedCreation(request, "key_deleted")
	w.expectExitCode(ruleDeletion, exitCodeFailure, "key", "derive", key.KeyID)
	if w.isExternal {
		return
	}
	w.expectWithin(ruleDeletion, "4 disks hold 0 as the share of "+key.KeyID, recoveryTimeout, func() bool {
		zeroSlots := w.inspectDisks(key.KeyID, 0).ZeroSlots
		return len(slices.DeleteFunc(zeroSlots, func(slot int) bool { return slot != getSlot(key.KeyID) })) >= quorumSize
	})
}

func (w *workload) addCredential(id, roles string, flags ...string) (*credential, error) {
	w.orderMutex.Lock()
	defer w.orderMutex.Unlock()
	directory := filepath.Join(w.directory, "credential-"+id)
	if !w.runOrder(ruleOrder, append([]string{"credential", "add", id, "--role", roles, "--out", directory}, flags...)...) {
		return nil, fmt.Errorf("the order that adds credential %s failed", id)
	}
	identity, err := loadCredential(filepath.Join(directory, "profile.json"))
	if err != nil {
		return nil, err
	}
	return identity, w.startAgent(identity)
}

func (w *workload) closeCredential(identity *credential) {
	identity.closeClients()
	w.stopAgent(identity.agent)
}

// runRevocation adds a credential, signs with it, revokes it, and keeps signing over the same connections.
func (w *workload) runRevocation(ctx context.Context, random *rand.Rand) {
	for index := 0; sleepFor(ctx, time.Second); index++ {
		identity, err := w.addCredential(fmt.Sprintf("temporary-%d", index), "sign,read")
		if w.requireSuccess(err); err != nil {
			continue
		}
		signFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				w.sendRequestAs(identity, newSignRequest(random, w.pickKey(random, true), 0))
			}
		}
		signFor(4 * time.Second)
		w.orderMutex.Lock()
		arguments := []string{"credential", "revoke", identity.id}
		isByOneOperator := len(w.approvers) > 0 && index%3 > 0
		if isByOneOperator {
			arguments = append(arguments, "--operator-key", pickItem(random, w.approvers...), "--profile", w.getOldProfilePath())
		}
		revoke := func() { w.revokeCredential(identity.id, arguments...) }
		if isByOneOperator && index%3 == 1 {
			w.revokeDuringOrder(random, fmt.Sprintf("concurrent-%d", index), revoke)
		} else {
			revoke()
		}
		w.orderMutex.Unlock()
		signFor(8 * time.Second)
		w.expectWithin(ruleAgent, "/readyz is 503 after the revocation of "+identity.id, recoveryTimeout,
			func() bool { return identity.agent.getReadiness() == http.StatusServiceUnavailable })
		w.closeCredential(identity)
	}
}

// exceedRateLimit sends one burst to one node.
func (w *workload) exceedRateLimit(random *rand.Rand) {
	identity, err := w.addCredential("limited", "sign", fmt.Sprintf("--rate-limit=%d", rateLimit))
	if w.requireSuccess(err); err != nil {
		return
	}
	defer w.closeCredential(identity)
	key := w.pickKey(random, true)
	for range 8 * rateLimit {
		request := newSignRequest(random, key, 0)
		request.Route, request.Node, request.Label = routeJSON, getShardID(key.KeyID).group*groupSize, probeRateLimit
		w.sendRequestAs(identity, request)
	}
}

// exceedWaitLimit sends 2*maxWaitingCount concurrent requests with mismatched signatures to one node,
// and a valid request while they wait.
func (w *workload) exceedWaitLimit(random *rand.Rand) {
	const node = 3 // runs in both final phases
	newNodeRequest := func() event {
		request := newSignRequest(random, w.pickKey(random, true), 0)
		request.Route, request.Node = routeJSON, node
		return request
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for range 2 * maxWaitingCount {
		request := newNodeRequest()
		request.Label, request.ExpectedCode = probeWaitLimit, "unauthenticated"
		calls.Go(func() { w.sendRequest(request) })
	}
	time.Sleep(topologyWait / 2)
	w.sendRequest(newNodeRequest())
}

// pollStatus records a node's view of its group.
func (w *workload) pollStatus(ctx context.Context, node int) {
	for sleepFor(ctx, 400*time.Millisecond) {
		status := w.sendRequest(event{Op: "get_status", Route: routeJSON, Node: node})
		// Without access to the keystore, only the rotations of the whole group are visible.
		observation := event{Op: "member_key", Node: node, Start: getTime(), Observed: status.rosterVersion}
		if !w.isExternal {
			observation.Observed = w.hashMemberKey(node)
		}
		if observation.Observed != "" {
			w.addEvent(observation)
		}
		w.stateMutex.Lock()
		w.lastStatus[node] = status
		w.stateMutex.Unlock()
	}
}

// measureStalls records each time that this process wakes up at least 20 ms late.
func (r *recorder) measureStalls(ctx context.Context) {
	const period = 5 * time.Millisecond
	for due := getTime() + period; sleepFor(ctx, period); due = getTime() + period {
		if getTime()-due >= 20*time.Millisecond {
			r.addEvent(event{Op: "stall", Start: due})
		}
	}
}
