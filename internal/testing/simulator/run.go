package simulator

import (
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// ecdsaSeedPeriod selects the seeds with ECDSA keys, whose pairwise setups cost more than all else.
	ecdsaSeedPeriod = 100
	// faultFreeSeedPeriod selects the seeds without faults, in which every request must succeed.
	faultFreeSeedPeriod = 50
	// faultFreeECDSASeed has ECDSA keys and no fault, so it signs with them after any change of the protocol.
	faultFreeECDSASeed = faultFreeSeedPeriod
	// backlogSeedPeriod selects the seeds with a catch-up of several pages.
	backlogSeedPeriod = 50
	// loadSeedPeriod selects the seeds that run a LoadScenario instead, which costs about 10 other seeds.
	loadSeedPeriod = 100
	// swapSeedPeriod selects the seeds that swap the quorum in addition to their other faults.
	swapSeedPeriod = 5
	// forkSeedPeriod selects the seeds that begin with RunForkSeed, on a group of its own.
	forkSeedPeriod = 10
	// deletionSeedPeriod selects the seeds in which a deletion becomes final.
	deletionSeedPeriod = 10
	// convergenceTimeout starts when the last fault has ended.
	convergenceTimeout = 60 * time.Second
	// quorumTimeout bounds the time in which a quorum signs or refreshes without the other members.
	quorumTimeout = 15 * time.Second
)

// run is the random test of one seed.
type run struct {
	*Group
	schemes []keyid.Scheme
	// isFaultFree is true if the seed injects no fault.
	isFaultFree bool
	// isInjecting is true until the faults and the workload end.
	isInjecting bool
	seats       [seat.Count]seatRecord
	workload
	injector
}

// RunSeed runs a random workload under random faults, ends the faults, and
// requires convergence. The seed also selects the settings and the kinds of fault.
func RunSeed(t *testing.T, seed uint64) *Group {
	random := rand.New(rand.NewPCG(seed, 2))
	if seed%loadSeedPeriod == loadSeedPeriod/2+1 {
		return RunLoadScenario(t, seed, drawLoadScenario(random))
	}
	// These runs precede the seed's usual one, and do not change it.
	var earlierMarks map[string]int
	if seed%forkSeedPeriod == forkSeedPeriod-3 {
		earlierMarks = RunForkSeed(t, seed).Marks
	} else if isThiefSeed(seed) {
		earlierMarks = RunThiefSeed(t, seed).Marks
	} else if seed%returnSeedPeriod == 9 {
		earlierMarks = RunReturnSeed(t, seed).Marks
	} else if seed%linkSeedPeriod == 4 {
		earlierMarks = RunLinkSeed(t, seed).Marks
	}
	settings := topology.Settings{
		RefreshIntervalMS: 12_000 + random.Int64N(18_000), MaxAbsenceMS: 60_000, SpareShards: 1, ShardSize: 4,
	}
	hasShortAbsence := random.IntN(4) == 0
	if hasShortAbsence {
		settings.MaxAbsenceMS = 5000 + random.Int64N(5000)
	}
	r := &run{
		Group: NewGroup(t, Options{Seed: seed, Settings: settings}), schemes: []keyid.Scheme{keyid.Ed25519, keyid.BIP340},
		isFaultFree: seed%faultFreeSeedPeriod == 0, isInjecting: true,
	}
	maps.Copy(r.Marks, earlierMarks)
	r.checker.mayLackData = func(index seat.Index) bool { return r.seats[index].isDegraded }
	defer func() {
		if cause := recover(); cause != nil {
			r.Failf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	if seed%ecdsaSeedPeriod == ecdsaSeedPeriod-1 || seed == faultFreeECDSASeed {
		r.schemes = []keyid.Scheme{keyid.ECDSA, keyid.Ed25519, keyid.ECDSA}
	}
	r.Logf("settings %+v", settings)
	r.addRevocableCredential()
	if seed%deletionSeedPeriod == 3 {
		r.scheduleDueDeletion()
	}
	r.startMachines()
	duration := r.DrawDuration(8*time.Second, 22*time.Second)
	if r.isFaultFree {
		r.WaitForConvergence(convergenceTimeout)
		duration = settings.GetRefreshInterval()
		r.repeatTask(time.Second/4, r.requireNoAlert)
	} else {
		r.startFaults()
	}
	if hasShortAbsence && !r.isFaultFree {
		duration += 5 * time.Second
		r.ScheduleTask(r.DrawDuration(time.Second, 5*time.Second), func() {
			drawElement(r, []func(seat.Index){r.exceedAbsence, r.exceedAbsence, r.interruptAbsence})(r.drawSeat())
		})
	}
	if seed%backlogSeedPeriod == backlogSeedPeriod/2 {
		duration += 15 * time.Second
		r.scheduleStep(2*time.Second, func() { r.buildBacklog(r.drawSeat()) })
	}
	if seed%swapSeedPeriod == 1 {
		r.scheduleStep(3*time.Second, func() { r.swapQuorum(r.drawSeat()) })
	}
	r.startWorkload()
	r.AdvanceTime(duration)

	r.endFaults()
	if len(r.AcknowledgedKeys) > 0 && !r.isFaultFree && r.drawChance(0.5) {
		r.requireCoreRecovers(r.AcknowledgedKeys[0].ID)
	}
	r.WaitUntil(convergenceTimeout, "answers to all requests", func() bool { return r.openCallCount == 0 })
	r.WaitUntil(convergenceTimeout, "convergence", func() bool {
		return r.now >= r.faultsEndAt && r.getDegradedSeats() == 0 && r.IsConverged()
	})
	r.WaitForConvergence(0)
	r.checker.checkReadmissionAlerts()
	r.SignWithAllKeys()
	r.repeatCreation()
	if len(r.AcknowledgedKeys) > 0 {
		silent, id := r.drawSeats(seat.Count-seat.Threshold), r.AcknowledgedKeys[0].ID
		r.requireQuorumSuffices(silent, id)
		r.requireOnePeerSuffices(silent, id)
	}
	return r.Group
}

// repeatTask runs task at random intervals with the given mean, for the rest of the run.
func (r *run) repeatTask(meanInterval time.Duration, task func()) {
	r.ScheduleTask(time.Duration(r.Random.ExpFloat64()*float64(meanInterval)), func() {
		task()
		r.repeatTask(meanInterval, task)
	})
}

func (r *run) drawSeat() seat.Index { return seat.Index(r.Random.IntN(seat.Count)) }

func (r *run) drawSeats(count int) (seats seat.Set) {
	for seats.GetSize() < count {
		seats = seats.With(r.drawSeat())
	}
	return seats
}

func drawElement[T any](r *run, elements []T) T { return elements[r.Random.IntN(len(elements))] }

// requireNoAlert includes the alert for an overdue refresh (P7).
func (r *run) requireNoAlert() {
	if alerts := r.Nodes[r.drawSeat()].GetStatus().Alerts; r.isInjecting && len(alerts) > 0 {
		r.Failf("P7: alerts without a fault: %v", alerts)
	}
}

func (r *run) drawNode(seats seat.Set) *Node {
	return r.Nodes[drawElement(r, slices.Collect(seats.All()))]
}

// requireQuorumSuffices silences 3 members. The others must sign (P6), refresh (P7)
// and sign again, all within one quorumTimeout.
func (r *run) requireQuorumSuffices(silent seat.Set, id keyid.ID) {
	r.Logf("silencing seats %07b", silent)
	r.IsolateSeats(silent)
	node, deadline := r.drawNode(seat.Full&^silent), r.now+quorumTimeout
	r.retryUntilSuccess(node, deadline, r.NewSignRequest(id))
	r.retryUntilSuccess(node, deadline, r.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id}))
	r.retryUntilSuccess(node, deadline, r.NewSignRequest(id))
}

// requireCoreRecovers keeps 2 or 3 seats silent after the faults, among them all
// that have lost data. The others must sign and refresh, with the operator's orders after a reboot.
func (r *run) requireCoreRecovers(id keyid.ID) {
	silent := r.getDegradedSeats()
	for count := 2 + r.Random.IntN(2); silent.GetSize() < count; {
		silent = silent.With(r.drawSeat())
	}
	r.Logf("seats %07b stay silent", silent)
	r.IsolateSeats(silent)
	node := r.drawNode(seat.Full &^ silent)
	r.retryUntilSuccess(node, r.now+quorumTimeout, r.NewSignRequest(id))
	r.retryUntilSuccess(node, r.now+quorumTimeout, r.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id}))
	r.CountMark("recovery of 4 or 5 members alone")
	r.HealPartitions()
}

func (r *run) retryUntilSuccess(node *Node, deadline time.Duration, request *auth.Request) {
	call := node.RunCall(request)
	for ; call.Err != nil && r.now < deadline; call = r.Nodes[node.Seat].RunCall(request) {
		r.AdvanceTime(100 * time.Millisecond)
	}
	if call.Err != nil {
		r.Failf("P6: %v through seat %d failed until %s beside the blocked links %07b: %v", request.Operation, node.Seat, deadline, r.Blocked, call.Err)
	}
}

// requireOnePeerSuffices leaves one link, between a member that missed the last
// refresh and one that has it. The first must catch up, or be told that it has expired (P4).
func (r *run) requireOnePeerSuffices(silent seat.Set, id keyid.ID) {
	absent, source, epoch := r.drawNode(silent), r.drawNode(seat.Full&^silent), r.checker.getSavedEpoch(id.Shard)
	r.Logf("seat %d reaches only seat %d", absent.Seat, source.Seat)
	r.BlockTraffic(seat.Full, seat.Full)
	r.Blocked[absent.Seat], r.Blocked[source.Seat] = seat.Full.Without(source.Seat), seat.Full.Without(absent.Seat)
	r.WaitUntil(quorumTimeout, "catch-up from one peer (P4)", func() bool {
		share, err := absent.Ring.DescribeShare(id)
		return err == nil && share.Epoch >= epoch ||
			absent.GetState() == member.StateExpired && source.GetStatus().Seats[absent.Seat].Absence > r.Topology.Settings.GetMaxAbsence()
	})
}
