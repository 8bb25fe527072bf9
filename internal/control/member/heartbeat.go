package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// reachableTimeout is the silence after which a peer counts as unreachable.
	reachableTimeout = time.Second
)

// Heartbeat describes its sender, and the sender's view of the receiver.
type Heartbeat struct {
	_                struct{} `cbor:",toarray"`
	BootID, Sequence uint64
	ClockMS          int64
	State            State
	PendingUpdates   int
	IsIntact         bool
	IsVoting         bool
	TopologyID       topology.ID

	Certified grouplog.Anchor
	LogProof  LogProof
	BaseIndex uint64
	// HeldIndexes holds the sender's authority.heldIndexes.
	HeldIndexes [seat.Count]uint64
	// IsAway, Seen and Expired are from the sender's absence.Tracker and authority.getExpiredPeers.
	IsAway        bool
	Seen, Expired seat.Set
	// SettledIndex acknowledges every entry up to it, except for the shards in Missing.
	SettledIndex uint64
	Missing      []uint32

	ReceiverKey         roster.Key
	ReceiverIncarnation uint64
	ReceiverNonce       [16]byte
	// ReceiverState is StateExpired or StateFrozen if the sender refuses the receiver's seat after a recent heartbeat from it.
	ReceiverState State
}

func (m *Member) sendHeartbeats() { m.sendHeartbeatsTo(m.peers.seats) }

func (m *Member) sendHeartbeatsTo(peers seat.Set) {
	m.lastHeartbeat++
	own := m.getOwnStatus()
	common := Heartbeat{BootID: m.bootID, Sequence: m.lastHeartbeat, ClockMS: m.getClockMS(), State: own.State, PendingUpdates: own.PendingUpdates, TopologyID: m.topology.ID}
	if m.replica != nil {
		common.IsIntact, common.IsVoting = true, m.log.IsVoting() && !m.isAway()
		common.IsAway, common.Expired = m.isAway(), m.authority.getExpiredPeers()
		common.Seen = m.authority.absences.GetSeenSeats(m.topology.Settings.GetMaxAbsence())
		common.Certified = m.store.GetAnchor(m.store.GetCertifiedIndex())
		common.LogProof, common.BaseIndex = m.authority.buildLogProof(), m.store.GetBaseIndex()
		common.HeldIndexes = m.authority.heldIndexes
		common.SettledIndex, common.Missing = m.settledIndex, m.vault.ListMissing()
	}
	for to := range peers.All() {
		heartbeat := common
		if m.replica != nil {
			heartbeat.ReceiverKey, heartbeat.ReceiverIncarnation, heartbeat.ReceiverNonce = m.state.Roster.Keys[to], m.state.Seats[to].Incarnation, m.state.Seats[to].RejoinNonce
			if m.peers.isReachable(to) {
				heartbeat.ReceiverState = m.authority.getExclusion(to)
			}
		}
		m.sendMessage(to, &Message{Heartbeat: &heartbeat})
	}
}

func (m *Member) receiveHeartbeat(envelope Envelope, message *Message) {
	from, heartbeat, now := envelope.From, message.Heartbeat, m.getUptime()
	p := &m.peers.rows[from]
	if heartbeat.TopologyID != m.topology.ID && m.isDue(&p.topologyPushAt, 2*deadline.ResendInterval) {
		m.sendMessage(from, &Message{Topology: m.topology.Document})
	}
	isAuthorized, wasReachable, hasRestarted := m.authority.isAuthorized(from, envelope.ProvenKeys), m.peers.isReachable(from), heartbeat.BootID != p.BootID
	if !m.peers.recordHeartbeat(envelope, heartbeat, m.authority.isPeerAuthorized(from), isAuthorized) {
		return
	}
	// Only silence resets the failed fetches, because a peer can claim any boot ID.
	if !wasReachable {
		m.fetcher.ResetFailures(from)
	}
	if hasRestarted && isAuthorized {
		for _, driver := range m.listDrivers() {
			driver.ObserveRestart(from)
		}
	}
	m.authority.verifyHeldIndex(from)
	m.observeAbsence(from)
	if m.authority.isPeerAuthorized(from) {
		p.bootID = heartbeat.BootID
		if heartbeat.IsIntact {
			p.intactAt = now
		}
	}
	if hasRestarted || !wasReachable {
		m.sendHeartbeatsTo(seat.NewSet(from))
	}
}

// getLiveSeats returns the reachable members that vote, this one included.
func (m *Member) getLiveSeats() seat.Set {
	live := m.authority.getIntactPeers().Filter(func(i seat.Index) bool { return m.peers.rows[i].IsVoting })
	if m.log.IsVoting() {
		live = live.With(m.config.Seat)
	}
	return live
}

// filterHolders returns the seats that do not report the shard as missing.
func (m *Member) filterHolders(seats seat.Set, shard uint32) seat.Set {
	return seats.Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return !m.vault.IsMissing(shard)
		}
		return !slices.Contains(m.peers.rows[i].Missing, shard)
	})
}
