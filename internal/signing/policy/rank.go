package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// Members within the fourth lowest latency, and this fraction of it up to maxTolerance, are equal. That keeps the load spread.
	toleranceDivisor = 4
	maxTolerance     = 5 * time.Millisecond
	// ClientFreeLoad lets a client's Schnorr request wait behind 4 others, or about 0.4 ms, on a preferred signer.
	ClientFreeLoad = 4
	// A Schnorr flow that uses all of at least minSaturatedLoad credits is limited by its signers' capacity.
	minSaturatedLoad = seat.Threshold * ClientFreeLoad
)

var signerSets = seat.ListSets(seat.Threshold)

// rank is compared in order of its elements. The lowest is the best.
type rank [9]int64

// selection is the choice for one attempt. It is empty if signers is zero.
type selection struct {
	epoch   uint64
	signers seat.Set
}

// selectSigners returns the best set that has no silent member, that r has not excluded, and that
// contains none of the avoided sets.
//
// It considers r.epoch and each epoch that a member has claimed, so a false claim costs an attempt but cannot
// block the request. Using an older epoch is safe: once a refresh is saved, no 4 members hold that epoch.
func (m *Machine) selectSigners(r *request, avoided []seat.Set) (best selection) {
	epochs := append(make([]uint64, 0, seat.Count+1), r.epoch)
	for index := range r.claimants.All() {
		epochs = slices.Compact(append(epochs, r.claims[index]))
	}
	excluded := m.GetSilentMembers(0) | r.overloaded | r.declined.Filter(func(index seat.Index) bool { return r.isExcluded(seat.NewSet(index), m.now) })
	latencies, order, proven := m.getExpectedLatencies(r), m.getTieOrder(r), m.getProvenSet(r)
	// In a partition only 1 of the 35 sets may work, so the requests whose rounds were missing try different ones.
	isSearching := slices.ContainsFunc(r.attempts, (*attempt).hasMissingRound)
	needsLinks := r.hasRounds() || slices.ContainsFunc(r.attempts, (*attempt).awaitsApproval)
	var bestRank rank
	for _, epoch := range epochs {
		ahead := r.claimants.Filter(func(index seat.Index) bool { return r.claims[index] > epoch })
		behind := r.claimants.Filter(func(index seat.Index) bool { return r.claims[index] < epoch })
		for _, signers := range signerSets {
			if signers&(excluded|ahead) != 0 || r.isExcluded(signers, m.now) || slices.ContainsFunc(avoided, func(set seat.Set) bool { return set&^signers == 0 }) {
				continue
			}
			var delayCount, latency, position int64
			for index := range signers.All() {
				delayCount, latency, position = delayCount+int64(r.delayCounts[index]), latency+int64(latencies[index]), position+order[index]
			}
			if signers == cmp.Or(m.ticketSigners, m.lastSigners) && r.hasRounds() {
				position = 0
			}
			current := rank{
				int64((signers & behind).GetSize()),
				countTrue(signers != proven && needsLinks && m.failures.hasSilentLink(signers, m.now)),
				countTrue(signers != proven) * m.failures.getRecency(signers, m.now),
				countTrue(signers != proven),
				countTrue(r.setFailureCount > 0) * m.failures.failures[signers].sequence,
				countTrue(isSearching) * int64(m.runningCounts[signers]),
				delayCount,
				latency,
				position,
			}
			if best.signers == 0 || slices.Compare(current[:], bestRank[:]) < 0 {
				best, bestRank = selection{epoch, signers}, current
			}
		}
	}
	return best
}

func countTrue(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// getProvenSet returns the last successful ECDSA set if another has just failed r. In a partition, or beside 3 corrupt
// members, no other set works. So it is tried next whatever its failures, unless a round of it was missing for r itself.
func (m *Machine) getProvenSet(r *request) seat.Set {
	if !r.hasRounds() || len(r.attempts) == 0 || r.attempts[len(r.attempts)-1].signers == m.lastSigners ||
		slices.ContainsFunc(r.attempts, func(a *attempt) bool { return a.signers == m.lastSigners && a.hasMissingRound() }) {
		return 0
	}
	return m.lastSigners
}

// getExpectedLatencies returns the time by which each member is slower than the 4 nearest, with its load.
func (m *Machine) getExpectedLatencies(r *request) (latencies [seat.Count]time.Duration) {
	freeLoad := 0
	if m.isClient() && !r.hasRounds() {
		freeLoad = ClientFreeLoad
	}
	isSaturated := r.isSaturated()
	for index := range latencies {
		latencies[index] = RequestTimeout
		if p := &m.peers[index]; !p.latency.sampleTime.IsZero() {
			latencies[index] = p.latency.getRoundTrip() + RequestTimeout*time.Duration(countTrue(p.isSuspect(m.now)))
			// A saturated flow needs the capacity of an idle member, whose excess only a new attempt can correct. That risks one attempt at a time.
			if !isSaturated || p.load > 0 {
				latencies[index] += p.latency.getExcess(m.now)
			}
		}
	}
	sorted := latencies
	for index := range m.GetSilentMembers(0).All() {
		sorted[index] = RequestTimeout
	}
	slices.Sort(sorted[:])
	floor := sorted[seat.Threshold-1] + min(sorted[seat.Threshold-1]/toleranceDivisor, maxTolerance)
	for index := range latencies {
		latencies[index] = max(latencies[index]-floor, 0).Truncate(QueueTimePerLoad) + time.Duration(max(m.peers[index].load-freeLoad, 0))*QueueTimePerLoad
	}
	if r.hasRounds() {
		// Another set would lack tickets, and take a second round trip. So a shorter delay, which passes, is no reason to leave this one.
		tolerance := m.getRoundTrip(m.ticketSigners)
		for index := range m.ticketSigners.All() {
			if m.peers[index].latency.getRoundTrip() <= floor && latencies[index] < tolerance {
				latencies[index] = 0
			}
		}
	}
	return latencies
}

// SelectTicketSet returns the signers of the next ECDSA request if a client should hold spare tickets for them.
// It should not while it has one credit, because the refills of all clients would prolong the overload.
func (m *Machine) SelectTicketSet(now time.Time) seat.Set {
	for _, f := range m.flows {
		if f.queue.GetLoad().Credits == 1 {
			return 0
		}
	}
	m.now = now
	m.setTicketSigners(m.selectNextECDSASigners())
	return m.ticketSigners
}

func (m *Machine) selectNextECDSASigners() seat.Set {
	return m.selectSigners(&request{Request: Request{Key: keyid.ID{Scheme: keyid.ECDSA}}}, nil).signers
}

// setTicketSigners ignores near signers, for which the message delay that tickets save is not worth reserved VOLEs or an uneven load.
func (m *Machine) setTicketSigners(signers seat.Set) {
	if m.ticketSigners = signers; m.getRoundTrip(signers) < MinMemberHedgeDelay {
		m.ticketSigners = 0
	}
}

// getRoundTrip returns the longest among signers.
func (m *Machine) getRoundTrip(signers seat.Set) (roundTrip time.Duration) {
	for signer := range signers.All() {
		roundTrip = max(roundTrip, m.peers[signer].latency.getRoundTrip())
	}
	return roundTrip
}

// getTieOrder rotates the members, after the coordinator's own seat. A client keeps its order for
// a second, so that the signers' caches stay warm and their replies share writes (journal/one-machine.md).
func (m *Machine) getTieOrder(r *request) (order [seat.Count]int64) {
	rotation := m.config.Seed>>1 + r.ID
	if m.isClient() && !r.hasRounds() {
		rotation = m.config.Seed>>1 + uint64(m.now.Unix())
	}
	for index := range (seat.Full &^ m.config.OwnSeat).All() {
		order[index] = 1 + int64((uint64(index)+rotation)%seat.Count)
	}
	return order
}
