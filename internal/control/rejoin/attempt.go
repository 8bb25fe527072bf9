package rejoin

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// attemptTimeout is the time without progress after which an attempt fails.
	attemptTimeout  = 5 * time.Second
	queryInterval   = 250 * time.Millisecond
	transferTimeout = 500 * time.Millisecond
)

// Config holds the parameters of StartAttempt.
type Config struct {
	Scope       roster.Scope
	OperatorKey roster.Key
	// Checkpoint is the roster from which the chain of member keys is verified.
	Checkpoint roster.Roster
	// Store receives the downloaded data. Its log stays until a snapshot has been verified.
	Store *grouplog.Store
	// SnapshotRow is the snapshot's row in grouplog.TableLocal.
	SnapshotRow uint64
	SendRequest func(to seat.Index, request *TransferRequest)
}

// Attempt downloads one snapshot, its public keys and the retained log.
type Attempt struct {
	// Nonce goes into the rejoin command.
	Nonce [16]byte
	// State is set once the snapshot has been verified.
	State *groupstate.State

	config Config
	// rosters holds the verified chain, starting at Config.Checkpoint.
	rosters []roster.Roster
	offers  [seat.Count]*Offer
	// survivingStates holds each peer's last answer to TransferSurvivingState.
	survivingStates [seat.Count]*Summary

	// summary is set once a quorum has signed it, or an order has named it.
	summary  *Summary
	snapshot []byte
	// keyedShardCount counts the shards of State that have their public keys.
	keyedShardCount int

	// sources holds the peers that have a snapshot, and failed those that could not serve a request.
	sources, failed               seat.Set
	source                        seat.Index
	queryAt, requestAt, timeoutAt time.Duration
}

// StartAttempt begins an attempt with a new nonce. previous, which may be nil, is the attempt that has timed out.
func StartAttempt(config Config, previous *Attempt, now time.Duration) *Attempt {
	a := &Attempt{config: config, rosters: []roster.Roster{config.Checkpoint}, timeoutAt: now + attemptTimeout}
	_, _ = rand.Read(a.Nonce[:]) // It never fails.
	if previous != nil {
		a.survivingStates = previous.survivingStates
	}
	return a
}

// IsQueryDue reports whether the caller should now repeat its rejoin command or its TransferSurvivingState request.
func (a *Attempt) IsQueryDue(now time.Duration) bool {
	if a.summary == nil {
		a.findAgreedSummary(now)
	}
	return a.summary == nil && deadline.AdvanceIfDue(&a.queryAt, now, queryInterval)
}

// ReceiveOffer records an offer from any seat. Its signature is verified once a quorum has made the same one.
func (a *Attempt) ReceiveOffer(from seat.Index, offer *Offer) {
	if offer.Summary.Nonce == a.Nonce {
		a.offers[from], a.sources = offer, a.sources.With(from)
	}
}

func (a *Attempt) findAgreedSummary(now time.Duration) {
	for _, offer := range a.offers {
		if offer == nil || offer.Summary.RosterVersion-a.rosters[0].Version >= uint64(len(a.rosters)) {
			continue
		}
		matching := seat.Full.Filter(func(i seat.Index) bool { return a.offers[i] != nil && a.offers[i].Summary == offer.Summary })
		if matching.GetSize() < seat.Threshold {
			continue
		}
		members, digest := &a.rosters[offer.Summary.RosterVersion-a.rosters[0].Version], offer.Summary.ComputeDigest(a.config.Scope)
		signers := matching.Filter(func(i seat.Index) bool { return members.Keys[i].Verify(digest, a.offers[i].Signature) })
		if signers.GetSize() >= seat.Threshold {
			a.selectSummary(&offer.Summary, now)
		}
		return
	}
}

func (a *Attempt) selectSummary(summary *Summary, now time.Duration) {
	a.summary, a.failed, a.requestAt, a.timeoutAt = summary, 0, 0, now+attemptTimeout
}

func (a *Attempt) getHolders(id topology.StateID) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		return a.survivingStates[i] != nil && a.survivingStates[i].GetStateID(a.config.Scope) == id
	})
}

// FindSurvivingState returns the state with the highest index that one of peers has described, and the peers that hold it.
func (a *Attempt) FindSurvivingState(peers seat.Set) (id topology.StateID, holders seat.Set) {
	for i := range peers.All() {
		if summary := a.survivingStates[i]; summary != nil && summary.Anchor.Index > id.Index {
			id = summary.GetStateID(a.config.Scope)
		}
	}
	return id, a.getHolders(id) & peers
}

// AdoptSurvivingState starts the download of the state that an order names. It reports whether a peer has described that state.
func (a *Attempt) AdoptSurvivingState(id topology.StateID, now time.Duration) bool {
	holders := a.getHolders(id)
	for i := range holders.All() {
		a.sources = holders
		a.selectSummary(a.survivingStates[i], now)
	}
	return holders != 0
}

// Progress is the result of Advance.
type Progress int

// After Complete the caller may start from Attempt.State, and after TimedOut it starts another attempt.
const (
	Running Progress = iota
	Complete
	TimedOut
)

// Advance sends the next request, if one is due. Call IsQueryDue first.
func (a *Attempt) Advance(now time.Duration) Progress {
	request, isNeeded := a.getNextRequest()
	sources := a.sources &^ a.failed
	switch {
	// The retained log only serves other absent members, so the attempt also completes if no peer has more of it.
	case a.summary != nil && (!isNeeded || request.Kind == TransferLog && (sources == 0 || now > a.timeoutAt)):
		return Complete
	case now > a.timeoutAt:
		return TimedOut
	case isNeeded && sources != 0 && now >= a.requestAt:
		// requestAt is 0 after a response, and in the past after a timeout.
		for hasTimedOut := a.requestAt != 0; hasTimedOut || !sources.Has(a.source); hasTimedOut = false {
			a.source = (a.source + 1) % seat.Count
		}
		a.requestAt = now + transferTimeout
		a.config.SendRequest(a.source, &request)
	}
	return Running
}

func (a *Attempt) getNextRequest() (request TransferRequest, isNeeded bool) {
	switch version := a.rosters[len(a.rosters)-1].Version; {
	case a.summary == nil:
		newer := seat.Full.Filter(func(i seat.Index) bool { return a.offers[i] != nil && a.offers[i].Summary.RosterVersion > version })
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, newer.GetSize() >= seat.Threshold
	case version < a.summary.RosterVersion:
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, true
	case a.State == nil:
		return TransferRequest{Kind: TransferSnapshot, Position: uint64(len(a.snapshot))}, true
	case a.keyedShardCount < len(a.State.Shards):
		return TransferRequest{Kind: TransferPublicKeys, Position: uint64(a.keyedShardCount)}, true
	default:
		baseIndex := a.config.Store.GetBaseIndex()
		return TransferRequest{Kind: TransferLog, Position: baseIndex}, baseIndex > a.State.GetCompactionIndex()
	}
}

// ReceiveResponse verifies and stores the response to the present request, and ignores
// any other. After an error the attempt continues with another peer.
func (a *Attempt) ReceiveResponse(from seat.Index, response *TransferResponse, now time.Duration) error {
	if response.Request.Kind == TransferSurvivingState {
		var summary Summary
		if a.survivingStates[from] = nil; codec.Unmarshal(response.Data, &summary) == nil {
			a.survivingStates[from] = &summary
		}
		return nil
	}
	if request, isNeeded := a.getNextRequest(); from != a.source || !isNeeded || request != response.Request {
		return nil
	}
	a.requestAt = 0
	if err := a.storeResponse(response); err != nil {
		a.failed = a.failed.With(from)
		return err
	}
	a.timeoutAt = now + attemptTimeout
	return nil
}

func (a *Attempt) storeResponse(response *TransferResponse) error {
	switch kind, store := response.Request.Kind, a.config.Store; {
	case kind == TransferRosterLinks && len(response.Links) > 0:
		if _, err := a.rosters[len(a.rosters)-1].FollowChain(a.config.Scope, response.Links); err != nil {
			return err
		}
		for i := range response.Links {
			a.rosters = append(a.rosters, response.Links[i].Roster)
			store.PutRosterLink(&response.Links[i])
		}
		return nil
	case kind == TransferSnapshot && len(response.Data) > 0:
		if a.snapshot = append(a.snapshot, response.Data...); uint64(len(a.snapshot)) < a.summary.Size {
			return nil
		}
		return a.installSnapshot()
	case kind == TransferPublicKeys:
		if err := a.State.Shards[a.keyedShardCount].SetPublicKeys(response.Data); err != nil {
			return err
		}
		store.PutRow(grouplog.TablePublicKeys, response.Request.Position, response.Data)
		a.keyedShardCount++
		return nil
	case kind == TransferLog && response.Page != nil:
		return store.PrependPage(response.Page)
	}
	return errors.New("the peer lacks the requested data")
}

func (a *Attempt) installSnapshot() error {
	snapshot, store := a.snapshot, a.config.Store
	if a.snapshot = nil; sha256.Sum256(snapshot) != a.summary.Hash {
		return errors.New("the snapshot does not match the hash in its summary")
	}
	state, err := groupstate.DecodeSnapshot(snapshot, a.config.OperatorKey)
	if err != nil {
		return err
	}
	if state.Index != a.summary.Anchor.Index {
		return errors.New("the snapshot is not at the index in its summary")
	}
	a.State = state
	store.SetIntact(false)
	store.ResetLog(a.summary.Anchor)
	store.PutRow(grouplog.TableLocal, a.config.SnapshotRow, snapshot)
	return nil
}
