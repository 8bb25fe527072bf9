package rejoin

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

const (
	// attemptTimeout is the time without progress after which the first attempt fails. It doubles
	// after each attempt that has waited in vain for a response, so that no link is too slow.
	attemptTimeout    = 5 * time.Second
	maxAttemptTimeout = 5 * time.Minute
	queryInterval     = 250 * time.Millisecond
	// keptOfferCount is the number of offers kept per seat, because the peers' snapshots advance while their offers travel.
	keptOfferCount = 4
)

// Config holds the parameters of StartAttempt.
type Config struct {
	Scope       roster.Scope
	Seat        seat.Index
	OperatorKey roster.Key
	// Checkpoint is the roster from which the chain of member keys is verified.
	Checkpoint    roster.Roster
	KeyRecoveries []roster.KeyRecovery
	// Store and Chunks receive the downloaded data. The log stays until a snapshot has been verified.
	Store       *grouplog.Store
	Chunks      *chunkstore.Store
	SendRequest func(to seat.Index, request *TransferRequest)
}

// Attempt downloads one snapshot and the certified entries after it. Backfill downloads the entries before it.
type Attempt struct {
	// Nonce goes into the rejoin command.
	Nonce [16]byte
	// Loaded is set once the snapshot has been verified.
	Loaded *snapshot.Loaded
	// Unreachable holds the peers whose heartbeats do not arrive, which a long response can cause. The caller updates it.
	Unreachable seat.Set

	config Config
	// rosters holds the verified chain, starting at Config.Checkpoint.
	rosters []roster.Roster
	// offers holds each seat's last signed offers, oldest first. awaitingSignatures holds the seats that have made an unsigned one since progressAt.
	offers             [seat.Count][]*Offer
	awaitingSignatures seat.Set
	// survivingStates holds each peer's last answer to TransferSurvivingState.
	survivingStates [seat.Count]*snapshot.Description

	// target is set once 4 peers have offered it, which isOffered says, or an order has named it.
	target    *snapshot.Description
	isOffered bool
	// download is set once the target's signatures are verified, or without a target by RepairSnapshot.
	download *download

	// sources holds the peers that have a snapshot, and failed those that could not serve a request.
	sources, failed seat.Set
	// timer times the requests for links and entries.
	timer deadline.RequestTimer
	// The attempt fails once timeout has passed since progressAt.
	queryAt, progressAt, timeout time.Duration
}

// StartAttempt begins an attempt with a new nonce. previous, which may be nil, is the attempt that has timed out.
func StartAttempt(config Config, previous *Attempt, now time.Duration) *Attempt {
	a := &Attempt{config: config, rosters: []roster.Roster{config.Checkpoint}, progressAt: now, timeout: attemptTimeout}
	_, _ = rand.Read(a.Nonce[:]) // It never fails.
	if previous != nil {
		if previous.timer.IsPending() || previous.download != nil && previous.download.isPending() {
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

// RepairSnapshot makes a new attempt only fetch the chunks that the store's own snapshot has lost. It needs no quorum, and keeps the log.
func (a *Attempt) RepairSnapshot(root chunkstore.Ref) {
	a.download, a.sources = startDownload(&a.config, root), seat.Full.Without(a.config.Seat)
}

// IsQueryDue reports whether the caller should now repeat its rejoin command or its TransferSurvivingState request.
func (a *Attempt) IsQueryDue(now time.Duration) bool {
	if !a.HasTarget() {
		a.findAgreedSummary(now)
	}
	return !a.HasTarget() && deadline.AdvanceIfDue(&a.queryAt, now, queryInterval)
}

// ReceiveOffer records an offer from any seat. Its signatures are verified once 4 seats have offered the same snapshot.
func (a *Attempt) ReceiveOffer(from seat.Index, offer *Offer, now time.Duration) {
	switch {
	case offer.Nonce != a.Nonce, slices.ContainsFunc(offer.Signatures[:], func(signature []byte) bool { return len(signature) > ed25519.SignatureSize }):
	case offer.Summary.Size != 0:
		offers := append(slices.DeleteFunc(a.offers[from], func(known *Offer) bool { return known.Summary == offer.Summary }), offer)
		a.offers[from], a.sources = offers[max(0, len(offers)-keptOfferCount):], a.sources.With(from)
	case !a.HasTarget():
		// A new nonce would need another snapshot, which would be no faster.
		if a.awaitingSignatures = a.awaitingSignatures.With(from); a.awaitingSignatures.GetSize() >= seat.Threshold {
			a.awaitingSignatures, a.progressAt = 0, now
		}
	}
}

// findAgreedSummary needs 4 seats besides 4 signatures, so that stolen member keys alone cannot replace an intact log.
func (a *Attempt) findAgreedSummary(now time.Duration) {
	for i := range a.offers {
		for j, offer := range slices.Backward(a.offers[i]) {
			offering := seat.Full.Filter(func(peer seat.Index) bool {
				return slices.ContainsFunc(a.offers[peer], func(other *Offer) bool { return other.Summary == offer.Summary })
			})
			if offering.GetSize() < seat.Threshold || offer.Summary.RosterVersion-a.rosters[0].Version >= uint64(len(a.rosters)) {
				continue
			}
			if signed := snapshot.Describe(offer.Summary, offer.Signatures); signed.VerifySignatures(a.config.Scope, a.rosters, nil) == nil {
				a.selectTarget(signed, now)
				a.isOffered = true
				return
			}
			a.offers[i] = slices.Delete(a.offers[i], j, j+1)
		}
	}
}

func (a *Attempt) selectTarget(target *snapshot.Description, now time.Duration) {
	a.target, a.failed, a.progressAt = target, 0, now
}

// HasTarget reports whether the attempt knows which snapshot it fetches.
func (a *Attempt) HasTarget() bool { return a.target != nil || a.download != nil }

// AwaitsEarlierChain reports whether the attempt has no target and started before checkpoint, so that peers may have deleted the links that it needs.
func (a *Attempt) AwaitsEarlierChain(checkpoint roster.Roster) bool {
	return !a.HasTarget() && a.rosters[0].Version < checkpoint.Version
}

func (a *Attempt) getHolders(id topology.StateID) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		return a.survivingStates[i] != nil && a.survivingStates[i].GetStateID(a.config.Scope) == id
	})
}

// FindSurvivingState returns the state with the highest index that one of peers has described, and the peers that hold it.
func (a *Attempt) FindSurvivingState(peers seat.Set) (id topology.StateID, holders seat.Set) {
	for i := range peers.All() {
		if state := a.survivingStates[i]; state != nil && state.Head.Index > id.Index {
			id = state.GetStateID(a.config.Scope)
		}
	}
	return id, a.getHolders(id) & peers
}

// FilterSigned returns those of the holders of a state that claim a signed snapshot.
func (a *Attempt) FilterSigned(holders seat.Set) seat.Set {
	return holders.Filter(func(i seat.Index) bool { return a.survivingStates[i].IsSigned() })
}

// AdoptSurvivingState starts the download of order.State. It reports whether a peer has described that state.
func (a *Attempt) AdoptSurvivingState(order *topology.Recovery, now time.Duration) bool {
	trusted := cmp.Or(order.EarlierCheckpoint, a.rosters[0])
	holders := a.getHolders(order.State).Filter(func(i seat.Index) bool {
		if state := a.survivingStates[i]; state.IsSigned() {
			return state.Summary.RosterVersion >= trusted.Version
		}
		return order.AllowsUnsigned
	})
	if holders == 0 {
		return false
	}
	if trusted != a.rosters[0] {
		a.rosters = []roster.Roster{trusted}
	}
	// Each attempt draws a holder, so that one with invalid signatures does not block the others.
	target := a.survivingStates[slices.Collect(holders.All())[int(a.Nonce[0])%holders.GetSize()]]
	a.sources = holders.Filter(func(i seat.Index) bool { return a.survivingStates[i].Summary == target.Summary })
	a.selectTarget(target, now)
	return true
}

// Progress is the result of Advance.
type Progress int

// After Complete the caller may start from Attempt.Loaded, after Repaired it loads its own snapshot again, and after TimedOut it starts another attempt.
const (
	Running Progress = iota
	Complete
	Repaired
	TimedOut
)

// Advance sends the requests that are due. Call IsQueryDue first. An error says why the target is unusable; the attempt then times out.
func (a *Attempt) Advance(now time.Duration) (Progress, error) {
	// A new attempt would need a new entry and snapshot, and could not succeed without a peer either.
	if a.HasTarget() && a.Unreachable.GetSize() == seat.Count-1 {
		a.progressAt = now
	}
	err := a.advanceDownload(now)
	if err != nil {
		a.failed = seat.Full
	}
	_, isNeeded := a.getNextRequest()
	requestTimeout := a.timer.GetTimeout()
	if a.download != nil {
		requestTimeout = max(requestTimeout, a.download.getTimeout())
	}
	switch sources := a.getSources(); {
	case a.target == nil && a.download != nil && a.download.isComplete():
		return Repaired, nil
	case a.Loaded != nil && !isNeeded:
		return Complete, nil
	case now-a.progressAt > max(a.timeout, seat.Threshold*requestTimeout):
		return TimedOut, err
	case isNeeded && sources != 0 && a.timer.IsDue(now):
		request, _ := a.getNextRequest()
		a.config.SendRequest(a.timer.StartRequest(sources, [seat.Count]int{}, now), &request)
	}
	return Running, err
}

func (a *Attempt) getSources() seat.Set { return a.sources &^ a.failed &^ a.Unreachable }

func (a *Attempt) getRosterVersion() uint64 { return a.rosters[len(a.rosters)-1].Version }

// advanceDownload accepts no chunk before the target's signatures, and installs the snapshot once it has all.
func (a *Attempt) advanceDownload(now time.Duration) error {
	if a.Loaded != nil || a.failed == seat.Full {
		return nil
	}
	if a.download == nil {
		if a.target == nil || a.getRosterVersion() < a.target.HeadRosterVersion {
			return nil
		}
		if a.target.IsSigned() && !a.isOffered {
			if err := a.target.VerifySignatures(a.config.Scope, a.rosters, a.config.KeyRecoveries); err != nil {
				return err
			}
		}
		if size := a.target.Summary.Size; size == 0 || size > chunkstore.MaxChunkSize {
			return errors.New("the snapshot's root chunk is empty or too large")
		}
		a.download = startDownload(&a.config, a.target.Summary.GetRoot())
	}
	if a.download.advance(a.getSources(), now) {
		a.progressAt = now
	}
	if !a.download.isComplete() || a.config.Store.HasFailed() {
		return a.download.err
	}
	if a.config.Store.RecordError(a.config.Chunks.Sync()); a.target == nil {
		return nil
	}
	return a.installSnapshot()
}

func (a *Attempt) installSnapshot() error {
	loaded, err := snapshot.LoadTree(a.target.Summary.GetRoot(), a.config.Chunks.ReadChunk, a.config.OperatorKey)
	switch {
	case err != nil:
		return err
	case loaded.State.Index != a.target.Summary.Anchor.Index:
		return errors.New("the snapshot is not at the index in its summary")
	// Whatever this seat has voted for or acknowledged is decided before its rejoin entry.
	case a.isOffered && loaded.State.Seats[a.config.Seat].RejoinNonce != a.Nonce:
		return errors.New("the snapshot lacks this attempt's rejoin entry")
	}
	a.Loaded = loaded
	snapshot.InstallSnapshot(a.config.Store, a.config.Chunks, a.target)
	return nil
}

// getNextRequest returns the request for links or entries.
func (a *Attempt) getNextRequest() (request TransferRequest, isNeeded bool) {
	switch version := a.getRosterVersion(); {
	case a.target == nil:
		newer := seat.Full.Filter(func(i seat.Index) bool {
			return slices.ContainsFunc(a.offers[i], func(offer *Offer) bool { return offer.Summary.RosterVersion > version })
		})
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, newer.GetSize() >= seat.Threshold
	case version < a.target.HeadRosterVersion:
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, true
	default:
		baseIndex := a.config.Store.GetBaseIndex()
		return TransferRequest{Kind: TransferLog, Position: baseIndex}, a.Loaded != nil && baseIndex > a.Loaded.State.Index
	}
}

// ReceiveResponse verifies and stores a response to a present request, also a late one, and ignores
// any other. After an error the attempt continues with another peer.
func (a *Attempt) ReceiveResponse(from seat.Index, response *TransferResponse, now time.Duration) error {
	switch kind := response.Request.Kind; {
	case kind == TransferSurvivingState:
		var state snapshot.Description
		if a.survivingStates[from] = nil; codec.Unmarshal(response.Data, &state) == nil {
			if !state.IsSigned() {
				state = *snapshot.Describe(state.Summary, state.Signatures)
			}
			a.survivingStates[from] = &state
		}
		return nil
	case kind == TransferChunk && a.download != nil:
		hasProgress, err := a.download.receiveResponse(from, response, now)
		if hasProgress {
			a.progressAt = now
		}
		return err
	}
	if request, isNeeded := a.getNextRequest(); !a.timer.IsAwaited(from) || !isNeeded || request != response.Request {
		return nil
	}
	if err := a.storeResponse(response); err != nil {
		a.failed = a.failed.With(from)
		a.timer.RecordFailure(from)
		return err
	}
	a.progressAt = now
	a.timer.RecordResponse(from, now)
	return nil
}

func (a *Attempt) storeResponse(response *TransferResponse) error {
	switch kind := response.Request.Kind; {
	case kind == TransferRosterLinks && len(response.Links) > 0:
		if _, err := a.rosters[len(a.rosters)-1].FollowChain(a.config.Scope, response.Links, a.config.KeyRecoveries...); err != nil {
			return err
		}
		for i := range response.Links {
			a.rosters = append(a.rosters, response.Links[i].Roster)
			a.config.Store.PutRosterLink(&response.Links[i])
		}
		return nil
	case kind == TransferLog && response.Page != nil:
		return a.prependPage(response.Page)
	}
	return errors.New("the peer lacks the requested data")
}

func (a *Attempt) prependPage(page *grouplog.Page) error {
	store := a.config.Store
	// Backfill fetches the earlier entries, whose certificates may need an earlier roster.
	page.TrimThrough(a.Loaded.State.Index)
	trusted := grouplog.TrustedRoster{Roster: a.rosters[0], Index: a.Loaded.State.Index}
	if err := store.VerifyEarlierPage(page, a.config.Scope, trusted, a.getRosterVersion(), a.config.KeyRecoveries...); err != nil {
		return err
	}
	if err := store.PrependPage(page); err != nil {
		return err
	}
	if store.GetBaseIndex() <= a.Loaded.State.Index && !store.ContainsAnchor(a.target.Summary.Anchor) {
		a.Loaded, a.failed = nil, seat.Full
		snapshot.DiscardSnapshots(store)
		return snapshot.ErrOtherBranch
	}
	// The page may lack that certificate, and this member may become a survivor.
	store.PutCertificate(a.target.Certificate)
	return nil
}
