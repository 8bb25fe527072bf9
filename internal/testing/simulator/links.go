package simulator

import (
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// linkSeedPeriod selects the seeds that begin with RunLinkSeed, on a group of its own.
	linkSeedPeriod = 20
	// linkMatrixCount is the number of link matrices under which one seed requires a refresh.
	linkMatrixCount = 2
)

// RunLinkSeed holds arbitrary link matrices for longer than the faults of RunSeed last.
func RunLinkSeed(t *testing.T, seed uint64) *Group {
	settings := topology.Settings{RefreshIntervalMS: 20_000, MaxAbsenceMS: time.Hour.Milliseconds(), ShardSize: 4}
	r := &run{Group: StartGroup(t, Options{Seed: seed, Settings: settings})}
	for range linkMatrixCount {
		r.requireRefreshUnderLinkMatrix()
	}
	r.HealPartitions()
	r.WaitForConvergence(convergenceTimeout)
	r.AdvanceTime(2 * r.Topology.Settings.GetTickPeriod())
	r.UpdateTopology(func(next *topology.Topology) { next.Settings.MaxAbsenceMS = 10_000 })
	r.PushTopology(seat.Full)
	r.WaitForConvergence(convergenceTimeout)
	r.requireExpiryUnderLinkMatrix()
	return r.Group
}

// drawLinkMatrix opens the links among connected, and each other link at random, in one direction or in both.
func (r *run) drawLinkMatrix(connected seat.Set) {
	r.BlockTraffic(seat.Full, seat.Full)
	density, isSymmetric := drawElement(r, []float64{0.05, 0.1, 0.2, 0.5}), r.drawChance(0.5)
	for from := range seat.Full.All() {
		for to := range seat.Full.All() {
			if connected.Has(from) && connected.Has(to) || r.drawChance(density) {
				if r.Blocked[from] = r.Blocked[from].Without(to); isSymmetric {
					r.Blocked[to] = r.Blocked[to].Without(from)
				}
			}
		}
	}
	r.Logf("blocked links: %07b", r.Blocked)
}

// requireRefreshUnderLinkMatrix requires a new epoch of every shard in each of 2 intervals, while 4 members reach each other (P7).
func (r *run) requireRefreshUnderLinkMatrix() {
	r.drawLinkMatrix(r.drawSeats(seat.Threshold))
	for range 2 {
		var epochs []uint64
		for _, shard := range r.checker.state.Shards {
			epochs = append(epochs, shard.Epoch)
		}
		r.AdvanceTime(r.Topology.Settings.GetRefreshInterval())
		for number, epoch := range epochs {
			if r.checker.state.Shards[number].Epoch == epoch {
				r.Failf("P7: shard %d was not refreshed for an interval beside the blocked links %07b", number, r.Blocked)
			}
		}
	}
}

// requireExpiryUnderLinkMatrix returns an expired member together with peers that stopped before its expiry. None may pass the log to it (P4).
func (r *run) requireExpiryUnderLinkMatrix() {
	limit, expired := r.Topology.Settings.GetMaxAbsence(), r.Nodes[r.drawSeat()]
	stale := r.drawSeats(1 + r.Random.IntN(2)).Without(expired.Seat)
	r.IsolateSeats(seat.NewSet(expired.Seat))
	r.AdvanceTime(r.DrawDuration(limit*7/10, limit*9/10))
	for index := range stale.All() {
		r.Nodes[index].Kill()
	}
	r.AdvanceTime(limit * 7 / 10)
	heldIndex := expired.GetStatus().CertifiedIndex
	r.drawLinkMatrix(stale.With(expired.Seat))
	for index := range stale.All() {
		r.Nodes[index].Start()
	}
	r.AdvanceTime(2 * time.Second)
	r.HealPartitions()
	r.AdvanceTime(3 * time.Second)
	if status := expired.GetStatus(); status.CertifiedIndex != heldIndex || expired.GetState() != member.StateExpired {
		r.Failf("P4: the expired seat %d is %s at index %d, expected index %d", expired.Seat, expired.GetState(), status.CertifiedIndex, heldIndex)
	}
}
