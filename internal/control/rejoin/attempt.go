package rejoin

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// attemptTimeout is the time without progress after which the first attempt fails. It doubles
	// after each attempt that has waited in vain for a response, so that no link is too slow.
	attemptTimeout    = 5 * time.Second
	maxAttemptTimeout = 5 * time.Minute
	queryInterval     = 250 * time.Millisecond
)

// Config holds the parameters of StartAttempt.
type Config struct {
	Scope       roster.Scope
	OperatorKey roster.Key
	// Checkpoint is the roster from which the chain of member keys is verified.
	Checkpoint    roster.Roster
	KeyRecoveries []roster.KeyRecovery
	// Store receives the downloaded data. Its log stays until a snapshot has been verified.
	Store       *grouplog.Store
	SendRequest func(to seat.Index, request *TransferRequest)
}

// Attempt downloads one snapshot, its public keys and the certified entries after it. Backfill downloads the entries before it.
type Attempt struct {
	// Nonce goes into the rejoin command.
	Nonce [16]byte
	// Applier is set once the snapshot has been verified.
	Applier *migration.Applier
	// Unreachable holds the peers whose heartbeats do not arrive, which a long response can cause. The caller updates it.
	Unreachable seat.Set

	config Config
	// rosters holds the verified chain, starting at Config.Checkpoint.
	rosters []roster.Roster
	offers  [seat.Count]*Offer
	// survivingStates holds each peer's last answer to TransferSurvivingState.
	survivingStates [seat.Count]*Description

	// target is set once a quorum has signed it, or an order has named it.
	target *Description
	// snapshots holds what each peer has sent of the snapshot, so that a wrong hash identifies its sender.
	snapshots [seat.Count][]byte
	// keyedShardCount counts the shards of State that have their public keys.
	keyedShardCount int

	// sources holds the peers that have a snapshot, and failed those that could not serve a request.
	sources, failed seat.Set
	timer           deadline.RequestTimer
	// The attempt fails once timeout has passed since progressAt.
	queryAt, progressAt, timeout time.Duration
}

// StartAttempt begins an attempt with a new nonce. previous, which may be nil, is the attempt that has timed out.
func StartAttempt(config Config, previous *Attempt, now time.Duration) *Attempt {
	a := &Attempt{config: config, rosters: []roster.Roster{config.Checkpoint}, progressAt: now, timeout: attemptTimeout}
	_, _ = rand.Read(a.Nonce[:]) // It never fails.
	if previous != nil {
		if previous.timer.IsPending() {
			a.timeout = min(2*previous.timeout, maxAttemptTimeout)
		}
		if previous.rosters[0] == config.Checkpoint && previous.failed == 0 && previous.target != nil {
			a.rosters = previous.rosters
		}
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
	a.target, a.failed, a.progressAt = target, 0, now
}

// HasTarget reports whether a quorum has signed a snapshot for this attempt, or an order has named one.
func (a *Attempt) HasTarget() bool { return a.target != nil }

// AwaitsEarlierChain reports whether the attempt has no target and started before checkpoint, so that peers may have deleted the links that it needs.
func (a *Attempt) AwaitsEarlierChain(checkpoint roster.Roster) bool {
	return a.target == nil && a.rosters[0].Version < checkpoint.Version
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
func (a *Attempt) AdoptSurvivingState(id topology.StateID, allowsUnsigned bool, now time.Duration) bool {
	holders := a.getHolders(id)
	if !allowsUnsigned {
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

// After Complete the caller may start from Attempt.Applier, and after TimedOut it starts another attempt.
const (
	Running Progress = iota
	Complete
	TimedOut
)

// Advance sends the next request, if one is due. Call IsQueryDue first.
func (a *Attempt) Advance(now time.Duration) Progress {
	_, isNeeded := a.getNextRequest(0)
	// A new attempt would discard the download, and could not succeed without a peer either.
	if a.target != nil && a.Unreachable.GetSize() == seat.Count-1 {
		a.progressAt = now
	}
	switch sources := a.sources &^ a.failed &^ a.Unreachable; {
	case a.target != nil && !isNeeded:
		return Complete
	case now-a.progressAt > max(a.timeout, seat.Threshold*a.timer.GetTimeout()):
		return TimedOut
	case isNeeded && sources != 0 && a.timer.IsDue(now):
		source := a.timer.StartRequest(sources, a.countRemainingChunks(), now)
		request, _ := a.getNextRequest(source)
		a.config.SendRequest(source, &request)
	}
	return Running
}

// countRemainingChunks returns, for each peer, the number of whole chunks of the snapshot that it has yet to send.
func (a *Attempt) countRemainingChunks() (counts [seat.Count]int) {
	if a.target != nil && a.Applier == nil {
		for i, snapshot := range a.snapshots {
			counts[i] = int((a.target.Summary.Size - uint64(len(snapshot))) / snapshotChunkSize)
		}
	}
	return counts
}

func (a *Attempt) getNextRequest(source seat.Index) (request TransferRequest, isNeeded bool) {
	switch version := a.rosters[len(a.rosters)-1].Version; {
	case a.target == nil:
		newer := seat.Full.Filter(func(i seat.Index) bool { return a.offers[i] != nil && a.offers[i].Summary.RosterVersion > version })
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, newer.GetSize() >= seat.Threshold
	case version < a.target.HeadRosterVersion:
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, true
	case a.Applier == nil:
		return TransferRequest{Kind: TransferSnapshot, Position: uint64(len(a.snapshots[source]))}, true
	case a.keyedShardCount < len(a.Applier.State.Shards):
		return TransferRequest{Kind: TransferPublicKeys, Position: uint64(a.keyedShardCount)}, true
	default:
		baseIndex := a.config.Store.GetBaseIndex()
		return TransferRequest{Kind: TransferLog, Position: baseIndex}, baseIndex > a.Applier.State.Index
	}
}

// ReceiveResponse verifies and stores a response to the present request, also a late one, and ignores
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
	if request, isNeeded := a.getNextRequest(from); !a.timer.IsAwaited(from) || !isNeeded || request != response.Request {
		return nil
	}
	if err := a.storeResponse(from, response); err != nil {
		a.failed = a.failed.With(from)
		a.timer.RecordFailure(from)
		return err
	}
	a.progressAt = now
	a.timer.RecordResponse(from, now)
	return nil
}

func (a *Attempt) storeResponse(from seat.Index, response *TransferResponse) error {
	switch kind, store := response.Request.Kind, a.config.Store; {
	case kind == TransferRosterLinks && len(response.Links) > 0:
		if _, err := a.rosters[len(a.rosters)-1].FollowChain(a.config.Scope, response.Links, a.config.KeyRecoveries...); err != nil {
			return err
		}
		for i := range response.Links {
			a.rosters = append(a.rosters, response.Links[i].Roster)
			store.PutRosterLink(&response.Links[i])
		}
		return nil
	case kind == TransferSnapshot && len(response.Data) > 0:
		if a.snapshots[from] == nil && a.target.IsSigned() {
			if err := a.target.verifySignatures(a.config.Scope, a.rosters, a.config.KeyRecoveries); err != nil {
				return err
			}
		}
		if expected := min(snapshotChunkSize, a.target.Summary.Size-response.Request.Position); uint64(len(response.Data)) != expected {
			return fmt.Errorf("the snapshot chunk has %d bytes, expected %d", len(response.Data), expected)
		}
		if a.snapshots[from] = append(a.snapshots[from], response.Data...); uint64(len(a.snapshots[from])) < a.target.Summary.Size {
			return nil
		}
		return a.installSnapshot(from)
	case kind == TransferPublicKeys:
		if err := a.Applier.SetPublicKeys(a.keyedShardCount, response.Data); err != nil {
			return err
		}
		store.PutRow(grouplog.TablePublicKeys, response.Request.Position, response.Data)
		a.loadPublicKeys()
		return nil
	case kind == TransferLog && response.Page != nil:
		return a.prependPage(response.Page)
	}
	return errors.New("the peer lacks the requested data")
}

func (a *Attempt) installSnapshot(from seat.Index) error {
	snapshot, store := a.snapshots[from], a.config.Store
	if a.snapshots[from] = nil; sha256.Sum256(snapshot) != a.target.Summary.Hash {
		return errors.New("the snapshot does not match the hash in its summary")
	}
	applier, err := migration.DecodeSnapshot(snapshot, a.config.OperatorKey)
	if err != nil {
		return err
	}
	if applier.State.Index != a.target.Summary.Anchor.Index {
		return errors.New("the snapshot is not at the index in its summary")
	}
	a.Applier, a.snapshots = applier, [seat.Count][]byte{}
	store.SetIntact(false)
	store.ResetLog(a.target.Head)
	storeSignedSnapshot(store, a.target, snapshot)
	a.loadPublicKeys()
	return nil
}

// loadPublicKeys passes over the shards whose public keys are in the store, also from an earlier attempt or process.
func (a *Attempt) loadPublicKeys() {
	for range a.Applier.State.Shards[a.keyedShardCount:] {
		if a.Applier.SetPublicKeys(a.keyedShardCount, a.config.Store.GetRow(grouplog.TablePublicKeys, uint64(a.keyedShardCount))) != nil {
			return
		}
		a.keyedShardCount++
	}
}

func (a *Attempt) prependPage(page *grouplog.Page) error {
	store := a.config.Store
	if err := store.VerifyEarlierPage(page, a.config.Scope, a.rosters[0].Version, a.rosters[len(a.rosters)-1].Version, a.config.KeyRecoveries...); err != nil {
		return err
	}
	if err := store.PrependPage(page); err != nil || a.target.Head == a.target.Summary.Anchor {
		return err
	}
	if store.GetBaseIndex() <= a.Applier.State.Index && !store.ContainsAnchor(a.target.Summary.Anchor) {
		a.Applier, a.keyedShardCount = nil, 0
		store.PutRow(grouplog.TableLocal, SnapshotRow, nil)
		return errOtherBranch
	}
	// The page's certificates may be unverified, and this member may become a survivor.
	store.PutCertificate(a.target.Certificate)
	return nil
}
