package rejoin

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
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
	Store       *grouplog.Store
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
	survivingStates [seat.Count]*Description

	// target is set once a quorum has signed it, or an order has named it.
	target   *Description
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
		// The description that has failed is dropped, so that its holder is asked again.
		for i, state := range previous.survivingStates {
			if state != previous.target {
				a.survivingStates[i] = state
			}
		}
	}
	return a
}

// IsQueryDue reports whether the caller should now repeat its rejoin command or its TransferSurvivingState request.
func (a *Attempt) IsQueryDue(now time.Duration) bool {
	if a.target == nil {
		a.findAgreedSummary(now)
	}
	return a.target == nil && deadline.AdvanceIfDue(&a.queryAt, now, queryInterval)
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
		if signed := collectSignatures(&a.offers, offer.Summary, a.config.Scope, &a.rosters[offer.Summary.RosterVersion-a.rosters[0].Version]); signed != nil {
			a.selectTarget(signed, now)
			return
		}
	}
}

func (a *Attempt) selectTarget(target *Description, now time.Duration) {
	a.target, a.failed, a.requestAt, a.timeoutAt = target, 0, 0, now+attemptTimeout
}

func (a *Attempt) getHolders(id topology.StateID) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		return a.survivingStates[i] != nil && a.survivingStates[i].getStateID(a.config.Scope) == id
	})
}

// FindSurvivingState returns the state with the highest index that one of peers has described, and the peers that hold it.
func (a *Attempt) FindSurvivingState(peers seat.Set) (id topology.StateID, holders seat.Set) {
	for i := range peers.All() {
		if state := a.survivingStates[i]; state != nil && state.Head.Index > id.Index {
			id = state.getStateID(a.config.Scope)
		}
	}
	return id, a.getHolders(id) & peers
}

// FilterSigned returns those of the holders of a state that claim a signed snapshot.
func (a *Attempt) FilterSigned(holders seat.Set) seat.Set {
	return holders.Filter(func(i seat.Index) bool { return a.survivingStates[i].IsSigned() })
}

// AdoptSurvivingState starts the download of the state that an order names. It reports whether a peer has described that state.
func (a *Attempt) AdoptSurvivingState(order topology.Adoption, now time.Duration) bool {
	holders := a.getHolders(order.State)
	if !order.AllowsUnsigned {
		holders = a.FilterSigned(holders)
	}
	if holders == 0 {
		return false
	}
	// Each attempt draws a holder, so that one with invalid signatures does not block the others.
	target := a.survivingStates[slices.Collect(holders.All())[int(a.Nonce[0])%holders.GetSize()]]
	a.sources = holders.Filter(func(i seat.Index) bool { return a.survivingStates[i].Summary == target.Summary })
	a.selectTarget(target, now)
	return true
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
	// The log before the snapshot only serves other absent members, so the attempt also completes if no peer has more of it.
	case a.target != nil && (!isNeeded || request.Kind == TransferLog && request.Position <= a.State.Index && (sources == 0 || now > a.timeoutAt)):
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
	case a.target == nil:
		newer := seat.Full.Filter(func(i seat.Index) bool { return a.offers[i] != nil && a.offers[i].Summary.RosterVersion > version })
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, newer.GetSize() >= seat.Threshold
	case version < a.target.HeadRosterVersion:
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
		var state Description
		if a.survivingStates[from] = nil; codec.Unmarshal(response.Data, &state) == nil {
			if !state.IsSigned() {
				state = *describeSnapshot(state.Summary, state.Signatures)
			}
			a.survivingStates[from] = &state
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
		if a.snapshot == nil && a.target.IsSigned() {
			if err := a.target.verifySignatures(a.config.Scope, a.rosters); err != nil {
				return err
			}
		}
		if a.snapshot = append(a.snapshot, response.Data...); uint64(len(a.snapshot)) < a.target.Summary.Size {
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
		return a.prependPage(response.Page)
	}
	return errors.New("the peer lacks the requested data")
}

func (a *Attempt) installSnapshot() error {
	snapshot, store := a.snapshot, a.config.Store
	if a.snapshot = nil; sha256.Sum256(snapshot) != a.target.Summary.Hash {
		return errors.New("the snapshot does not match the hash in its summary")
	}
	state, err := groupstate.DecodeSnapshot(snapshot, a.config.OperatorKey)
	if err != nil {
		return err
	}
	if state.Index != a.target.Summary.Anchor.Index {
		return errors.New("the snapshot is not at the index in its summary")
	}
	a.State = state
	store.SetIntact(false)
	store.ResetLog(a.target.Head)
	storeSignedSnapshot(store, a.target, snapshot)
	return nil
}

func (a *Attempt) prependPage(page *grouplog.Page) error {
	store := a.config.Store
	if err := store.PrependPage(page); err != nil || a.target.Head == a.target.Summary.Anchor {
		return err
	}
	if store.GetBaseIndex() <= a.State.Index && !store.ContainsAnchor(a.target.Summary.Anchor) {
		a.State, a.keyedShardCount = nil, 0
		store.PutRow(grouplog.TableLocal, SnapshotRow, nil)
		return errOtherBranch
	}
	// The page's certificates are unverified, and this member may become a survivor.
	store.PutCertificate(a.target.Certificate)
	return nil
}
