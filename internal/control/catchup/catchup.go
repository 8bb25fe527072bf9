// Package catchup decides when and from which peer a member fetches certified
// pages of the log. Start with Fetcher. It is passive and sends nothing itself.
package catchup

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// UsualLag is the number of entries by which live members differ.
	UsualLag = 2
	// fetchDelay is how long a voting member lets Raft close a small gap.
	fetchDelay   = 100 * time.Millisecond
	fetchTimeout = deadline.MinRequestTimeout
	// fastPageTime is the duration of a fetch below which a large page would also arrive within fetchTimeout.
	fastPageTime = fetchTimeout / 5
	// The first fetch of a backlog is hedged after hedgeDelay, up to maxHedgeCount times. A peer that has just stopped looks reachable, and requests may wait for this member.
	hedgeDelay, maxHedgeCount = 100 * time.Millisecond, seat.Count - seat.Threshold
	// maxFailureCount is the number of failed fetches after which a peer's claim of a longer log is ignored.
	maxFailureCount = 4
	// pauseTimeout is the time between two calls of Advance that shows a pause, and in which heartbeats arrive after one.
	pauseTimeout = time.Second
)

// Logs holds this member's certified index, and the unverified claims in its peers' heartbeats.
type Logs struct {
	OwnIndex uint64
	// The indexes are the last claims, and only GetUnrefutedLag uses those of peers that are not Reachable. Voting holds those of them whose log is known to be complete.
	Reachable, Voting             seat.Set
	CertifiedIndexes, BaseIndexes [seat.Count]uint64
	// Overdue holds the reachable peers that have missed a heartbeat.
	Overdue seat.Set
}

// GetPeersAhead returns the reachable peers that claim a longer certified log.
func (l Logs) GetPeersAhead() seat.Set {
	return l.Reachable.Filter(func(i seat.Index) bool { return l.CertifiedIndexes[i] > l.OwnIndex })
}

// isConfirmed reports whether 3 voting peers have nothing after index. With this member they include one of
// any 4 that have acknowledged an entry, so no claim of a longer log delays anything. It is still fetched.
func (l Logs) isConfirmed(index uint64) bool {
	return l.Voting.Filter(func(i seat.Index) bool { return l.CertifiedIndexes[i] <= index }).GetSize() >= seat.Threshold-1
}

// Conditions is the rest of the input of Advance.
type Conditions struct {
	// HasAllHeartbeats is true once every running peer has had the time to send a heartbeat.
	HasAllHeartbeats bool
	// These describe the member's grouplog.Log.
	IsVoting, HasCandidate, HasConflicts bool
	// IsRefused is true while the group refuses this member. A fetch then fails although the peer's claim is true.
	IsRefused bool
}

// Fetcher has at most one fetch in flight.
type Fetcher struct {
	// failureCounts counts the fetches that did not confirm a peer's certified index.
	failureCounts                 [seat.Count]int
	hasCaughtUp, hasReachedQuorum bool
	// isResuming is true from resumedAt, the end of the last pause, or from a refusal, until this member has caught up again.
	isResuming            bool
	advancedAt, resumedAt time.Duration
	// lagIndex is the certified index at which this member has been behind since lagSince.
	lagIndex uint64
	lagSince time.Duration

	timer         deadline.RequestTimer
	isFetching    bool
	source        seat.Index
	claimedIndex  uint64
	fetchDeadline time.Duration
	// requestedIndex is this member's certified index at requestedAt, the start of the last fetch.
	requestedIndex uint64
	requestedAt    time.Duration
	// continuationIndex is the certified index from which source gets the next fetch too, or 0.
	continuationIndex uint64
	// isFast is true if the page that set continuationIndex took at most fastPageTime, and isLarge if the fetch in flight is for a large page.
	isFast, isLarge bool
	// hedgeCount is maxHedgeCount after the first page.
	hedgeCount int
	// backlogEnd is in the future while full pages keep arriving.
	backlogEnd time.Duration
}

// ResetProgress prepares for another log. The failure counts stay.
func (f *Fetcher) ResetProgress() { *f = Fetcher{failureCounts: f.failureCounts} }

// ResetFailures makes a peer's claims count again.
func (f *Fetcher) ResetFailures(peer seat.Index) { f.failureCounts[peer] = 0 }

// HasCaughtUp reports whether this member has at some time had the certified index of every reachable peer.
func (f *Fetcher) HasCaughtUp() bool { return f.hasCaughtUp }

// MayServe is HasCaughtUp without the wait for a silent peer, once 3 others have been reachable. With this member
// they include one of any 4 that have acknowledged an entry. No promise rests on it: each signer checks its own state.
func (f *Fetcher) MayServe() bool { return f.hasCaughtUp || f.hasReachedQuorum }

// IsUpToDate reports whether this member has caught up since its last start, pause or refusal.
func (f *Fetcher) IsUpToDate(now time.Duration) bool {
	return f.hasCaughtUp && !f.isResuming && now-f.advancedAt <= pauseTimeout
}

// IsFetchingBacklog reports whether more pages are expected. Shares wait for
// them, so that each shard is rewritten once and not once per epoch.
func (f *Fetcher) IsFetchingBacklog(now time.Duration) bool { return now < f.backlogEnd }

func (f *Fetcher) getCrediblePeersAhead(logs Logs) seat.Set {
	if logs.isConfirmed(logs.OwnIndex) {
		return 0
	}
	return logs.GetPeersAhead().Filter(func(i seat.Index) bool { return f.failureCounts[i] < maxFailureCount })
}

// GetLag returns the number of certified entries that this member lacks, by the claims that it does not ignore.
func (f *Fetcher) GetLag(logs Logs) (lag uint64) {
	for i := range f.getCrediblePeersAhead(logs).All() {
		lag = max(lag, logs.CertifiedIndexes[i]-logs.OwnIndex)
	}
	return lag
}

// GetUnrefutedLag returns the number of entries that this member lacks by the last claims of peers, even if they are silent or
// have sent no page. A timeout refutes no claim: only 3 voting peers do. It is for the status, so a false claim delays no work.
func (f *Fetcher) GetUnrefutedLag(logs Logs, peers seat.Set) (lag uint64) {
	failed := logs.GetPeersAhead().Filter(func(i seat.Index) bool { return f.failureCounts[i] >= maxFailureCount })
	if logs.isConfirmed(logs.OwnIndex+UsualLag) && failed.GetSize() < seat.Threshold {
		return 0
	}
	for i := range (peers & (failed | seat.Full&^logs.Reachable)).All() {
		lag = max(lag, max(logs.CertifiedIndexes[i], logs.OwnIndex)-logs.OwnIndex)
	}
	return lag
}

// IsBehind reports whether a result of GetLag is larger or older than that of a live member.
func (f *Fetcher) IsBehind(lag uint64, now time.Duration) bool {
	return lag > UsualLag || lag > 0 && now-f.lagSince > fetchTimeout
}

// NeedsRejoin reports whether 4 peers have compacted the next entry, and no credible peer retains it.
// That happens to a disk that was restored together with its keystore.
func (f *Fetcher) NeedsRejoin(logs Logs) bool {
	return f.GetCompactedPeers(logs).GetSize() >= seat.Threshold
}

// GetCompactedPeers returns the peers that have compacted the next entry, or none if a credible peer retains it.
func (f *Fetcher) GetCompactedPeers(logs Logs) seat.Set {
	compacted := logs.GetPeersAhead().Filter(func(i seat.Index) bool { return logs.BaseIndexes[i] > logs.OwnIndex })
	if f.getCrediblePeersAhead(logs)&^compacted != 0 {
		return 0
	}
	return compacted
}

// Advance returns the peer to ask for the page after logs.OwnIndex, if a fetch is due.
func (f *Fetcher) Advance(logs Logs, conditions Conditions, now time.Duration) (source seat.Index, isDue bool) {
	// Only a backlog has a longer timeout, so that a corrupt peer's slow pages do not delay a live member.
	if logs.isConfirmed(logs.OwnIndex) {
		f.timer.ResetTimeout()
		f.fetchDeadline = min(f.fetchDeadline, now+fetchTimeout)
	}
	if f.isFetching && now >= f.fetchDeadline {
		f.isFetching = false
		f.failureCounts[f.source]++
	}
	if conditions.IsRefused {
		f.isResuming, f.failureCounts = true, [seat.Count]int{}
	}
	ahead, lag := logs.GetPeersAhead(), f.GetLag(logs)
	if f.hasCaughtUp && now-f.advancedAt > pauseTimeout {
		f.isResuming, f.resumedAt = true, now
	}
	if f.advancedAt = now; lag == 0 && !conditions.HasCandidate {
		f.hasCaughtUp = f.hasCaughtUp || conditions.HasAllHeartbeats
		f.hasReachedQuorum = f.hasReachedQuorum || logs.Reachable.GetSize() >= seat.Threshold-1
		f.isResuming = f.isResuming && now-f.resumedAt < pauseTimeout
	}
	if ahead == 0 || f.lagIndex != logs.OwnIndex {
		f.lagIndex, f.lagSince = logs.OwnIndex, now
	}
	isRaftSufficient := conditions.IsVoting && lag <= UsualLag && now-f.lagSince < fetchDelay
	// Another page could replace the candidate, which helps only if peers dispute it.
	awaitsCandidate := conditions.HasCandidate && (!conditions.HasConflicts || now < f.fetchDeadline)
	others := ahead.Without(f.source) &^ logs.Overdue
	isHedge := f.isFetching && !f.hasCaughtUp && lag > UsualLag && others != 0 && f.hedgeCount < maxHedgeCount && now-f.requestedAt >= hedgeDelay
	if ahead == 0 || f.isFetching && !isHedge || isRaftSufficient || awaitsCandidate {
		return 0, false
	}
	if isHedge {
		ahead, f.hedgeCount = others, f.hedgeCount+1
	}
	// A peer that has compacted the entries sends no page, so its failure count grows and others are preferred.
	preferred := ahead.Filter(func(i seat.Index) bool {
		return ahead.Filter(func(other seat.Index) bool { return f.failureCounts[other] < f.failureCounts[i] }) == 0
	})
	// Each peer that has just stopped would cost a timeout.
	isContinued := f.continuationIndex != 0 && logs.OwnIndex >= f.continuationIndex && preferred.Has(f.source)
	if f.isLarge = isContinued && f.isFast; isContinued {
		preferred = seat.NewSet(f.source)
	} else if preferred&^logs.Overdue != 0 {
		preferred &^= logs.Overdue
	}
	f.requestedIndex, f.requestedAt, f.continuationIndex = logs.OwnIndex, now, 0
	f.isFetching, f.source = true, f.timer.StartRequest(preferred, [seat.Count]int{}, now)
	f.claimedIndex, f.fetchDeadline = logs.CertifiedIndexes[f.source], now+f.timer.GetTimeout()
	return f.source, true
}

// NeedsLargePage reports whether the fetch that Advance has started is for a large page.
func (f *Fetcher) NeedsLargePage() bool { return f.isLarge }

// RecordFullPage keeps the source if it has quickly sent a full page of only new entries, from after startIndex to lastIndex.
// Half of fetchTimeout per page is the delay that 3 corrupt peers can cause when all 6 alternate.
func (f *Fetcher) RecordFullPage(from seat.Index, startIndex, lastIndex uint64, receivedAt time.Duration) {
	if from == f.source && startIndex == f.requestedIndex && receivedAt-f.requestedAt <= fetchTimeout/2 {
		f.continuationIndex, f.isFast = lastIndex, receivedAt-f.requestedAt <= fastPageTime
		// The next timeout must not grow with this member's own verification of the page.
		f.timer.RecordResponse(from, receivedAt)
	}
}

// RecordPage records a verified page that ends at lastIndex. logs.OwnIndex does not include it.
func (f *Fetcher) RecordPage(from seat.Index, lastIndex uint64, isFull bool, logs Logs, now time.Duration) {
	f.hedgeCount = maxHedgeCount
	isNew := lastIndex > logs.OwnIndex
	hasMore := isNew && isFull && lastIndex < logs.CertifiedIndexes[from] && !logs.isConfirmed(lastIndex)
	if hasMore {
		f.backlogEnd = now + 2*fetchTimeout
		f.timer.RecordResponse(from, now)
	} else if isNew {
		f.timer.ResetTimeout()
		f.backlogEnd = 0
	}
	// A page that is not full and ends before the claimed index counts as a failure at fetchDeadline.
	if hasMore || from == f.source && lastIndex >= f.claimedIndex {
		f.isFetching, f.failureCounts[from] = false, 0
	}
}
