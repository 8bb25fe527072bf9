package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxRegistrationCount bounds the repaired shards that are announced at once.
const maxRegistrationCount = 64

// repairs rebuilds this member's missing shards, and helps others.
type repairs struct {
	helper              repair.Helper
	pipeline            repair.Pipeline
	claims              shareClaims
	startAt, registerAt time.Duration
}

func (r *repairs) erase() {
	r.helper.Erase()
	r.pipeline.Erase()
}

func (m *Member) advanceRepair() {
	r := &m.repairs
	if result := r.pipeline.Advance(); result != nil {
		m.finishRepair(result)
	}
	if r.pipeline.HasCapacity() && m.getUptime() >= r.startAt && m.fetcher.HasCaughtUp() && m.fetcher.GetLag(m.describeLogs()) <= catchup.UsualLag {
		m.startRepair()
	}
	m.sendShareClaims()
	if m.isDue(&r.registerAt, deadline.ResendInterval) {
		unregistered := m.shareStore.ListUnregistered()
		for _, number := range unregistered[:min(len(unregistered), maxRegistrationCount)] {
			m.registerRepair(number)
		}
	}
}

// startRepair picks shard and helpers at random, so that neither one bad shard
// nor one bad helper blocks the others.
func (m *Member) startRepair() {
	missing := m.shareStore.ListMissing()
	if len(missing) == 0 {
		return
	}
	intact, first := m.authority.getIntactPeers(), m.jitter.IntN(len(missing))
	for offset := range missing {
		number := missing[(first+offset)%len(missing)]
		if !m.repairs.pipeline.CanStart(number) {
			continue
		}
		holders := m.filterHolders(intact, number)
		// Peers that still apply their own backlog may lack this epoch.
		helpers := holders.Filter(func(i seat.Index) bool { return m.peers.rows[i].SettledIndex >= m.state.Shards[number].RecordIndex })
		if helpers.GetSize() < seat.Threshold || m.isClaimed(number) {
			continue
		}
		for helpers.GetSize() > seat.Threshold {
			helpers = helpers.Without(seat.Index(m.jitter.IntN(seat.Count)))
		}
		m.repairs.pipeline.StartAttempt(host{m}, m.config.Seat, number, helpers, holders)
		if holders.GetSize() > seat.Threshold {
			// A start that waits for the next tick does not delay the later ones.
			m.repairs.startAt = max(m.repairs.startAt, m.getUptime()-TickInterval) + repair.StartInterval
		}
		return
	}
	m.repairs.startAt = m.getUptime() + TickInterval
}

func (m *Member) finishRepair(result *repair.Result) {
	if result.Err != nil {
		m.config.Logger.Info("a repair attempt failed", "shard", result.Shard, "error", result.Err)
		m.repairs.startAt = max(m.repairs.startAt, m.getUptime()+TickInterval)
		return
	}
	defer result.Secrets.Erase()
	// The log can make an old file current during its repair. The result's new update key would void the one that the next record is sealed to.
	if !m.shareStore.IsMissing(result.Shard) {
		return
	}
	m.shareStore.ReplaceShard(result.Shard, result.Secrets)
	m.counters.RepairedShards++
	// Each entry costs all members 3 syncs, so the shards of a long repair share one per deadline.ResendInterval.
	if !m.shareStore.HasMissing() {
		m.repairs.registerAt = 0
	}
}

func (m *Member) registerRepair(number uint32) {
	shard := m.state.Shards[number]
	repaired := &groupstate.Repaired{
		Seat: m.config.Seat, Shard: number, Epoch: shard.Epoch, Revision: shard.Revision, UpdateKey: m.shareStore.GetUpdateKey(number),
	}
	repaired.Signature = m.signAsMember(repaired.ComputeDigest(m.scope))
	m.sendCommand(&groupstate.Command{Repaired: repaired})
}

func (h host) IsProven() bool { return h.m.IsProven() }

// RecordServedRepair leaves a trace, because a stolen member key can ask for repair as well.
func (h host) RecordServedRepair(session repair.Session) {
	h.m.counters.ServedRepairs++
	h.m.config.Logger.Info("served a repair", "recipient_seat", session.Recipient, "helper_seats", session.Helpers, "shard", session.Shard, "epoch", session.Epoch)
}
