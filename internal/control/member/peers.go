package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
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

	Certified grouplog.Anchor
	LogProof  LogProof
	BaseIndex uint64
	// HeldIndexes holds the sender's peer.heldIndex of each seat.
	HeldIndexes [seat.Count]uint64
	// SettledIndex acknowledges every entry up to it, except for the shards in Missing.
	SettledIndex uint64
	Missing      []uint32

	ReceiverKey         roster.Key
	ReceiverIncarnation uint64
	// ReceiverState is StateExpired or StateFrozen if the sender refuses the receiver's seat after a recent heartbeat from it.
	ReceiverState State
}

type peer struct {
	// Heartbeat is the last one, which arrived at receivedAt from a holder of provenKeys.
	Heartbeat
	provenKeys []roster.Key
	receivedAt time.Duration
	// connectedAt is when the first heartbeat arrived after the peer's last restart or silence.
	connectedAt time.Duration
	// unstableUntil is refresh.ExclusionTime after the peer last returned from a restart or silence.
	unstableUntil time.Duration
	// intactAt is when an authorized process with an intact disk last answered for the seat.
	intactAt       time.Duration
	bootID         uint64
	topologyPushAt time.Duration
	// heldIndex is the index of verifiedProof, or 0 if that proof is invalid.
	heldIndex     uint64
	verifiedProof LogProof
}

func (m *Member) sendHeartbeats() { m.sendHeartbeatsTo(m.getPeerSet()) }

func (m *Member) sendHeartbeatsTo(peers seat.Set) {
	m.lastHeartbeat++
	own := m.getOwnStatus()
	common := Heartbeat{BootID: m.bootID, Sequence: m.lastHeartbeat, ClockMS: m.getClockMS(), State: own.State, PendingUpdates: own.PendingUpdates}
	if m.replica != nil {
		common.IsIntact, common.IsVoting = true, m.log.IsVoting()
		common.Certified = m.store.GetAnchor(m.store.GetCertifiedIndex())
		common.LogProof, common.BaseIndex = m.buildLogProof(), m.store.GetBaseIndex()
		for i := range m.peers {
			common.HeldIndexes[i] = m.peers[i].heldIndex
		}
		common.SettledIndex, common.Missing = m.settledIndex, m.vault.ListMissing()
	}
	for to := range peers.All() {
		heartbeat := common
		if m.replica != nil {
			heartbeat.ReceiverKey, heartbeat.ReceiverIncarnation = m.state.Roster.Keys[to], m.state.Seats[to].Incarnation
			if m.isReachable(to) {
				heartbeat.ReceiverState = m.getExclusion(to)
			}
		}
		m.sendMessage(to, &Message{Heartbeat: &heartbeat})
	}
}

func (m *Member) receiveHeartbeat(envelope Envelope, message *Message) {
	from, heartbeat, now := envelope.From, message.Heartbeat, m.getUptime()
	p := &m.peers[from]
	if message.TopologyVersion < m.topology.Version && m.isDue(&p.topologyPushAt, 2*resendInterval) {
		m.sendMessage(from, &Message{Topology: m.topology.Document})
	}
	// A process with a replaced key must not displace the one that holds the
	// current key, even if it claims that one's boot ID and a later sequence number.
	wasAuthorized, isAuthorized := m.isPeerAuthorized(from), m.isAuthorized(from, envelope.ProvenKeys)
	isNew := heartbeat.BootID != p.BootID || !m.isReachable(from)
	isStale := !isNew && heartbeat.Sequence <= p.Sequence && isAuthorized == wasAuthorized
	if isStale || wasAuthorized && !isAuthorized {
		return
	}
	// Only silence resets the failed fetches, because a peer can claim any boot ID.
	if !m.isReachable(from) {
		m.fetcher.ResetFailures(from)
	}
	if isNew && p.BootID != 0 {
		p.unstableUntil = now + refresh.ExclusionTime
	}
	if heartbeat.BootID != p.BootID && isAuthorized && m.leadership != nil && m.leadership.driver != nil {
		m.leadership.driver.ObserveRestart(from)
	}
	p.Heartbeat, p.provenKeys, p.receivedAt = *heartbeat, envelope.ProvenKeys, now
	m.verifyHeldIndex(from)
	if m.isPeerAuthorized(from) {
		p.bootID = heartbeat.BootID
		if heartbeat.IsIntact {
			p.intactAt = now
		}
	}
	if isNew {
		p.connectedAt = now
		m.sendHeartbeatsTo(seat.NewSet(from))
	}
}

func (m *Member) isReachable(index seat.Index) bool {
	return m.peers[index].BootID != 0 && m.getUptime()-m.peers[index].receivedAt < reachableTimeout
}

// getReachablePeers includes peers whose member key this member cannot confirm.
func (m *Member) getReachablePeers() seat.Set { return m.getPeerSet().Filter(m.isReachable) }

func (m *Member) isPeerAuthorized(index seat.Index) bool {
	return m.isReachable(index) && m.isAuthorized(index, m.peers[index].provenKeys)
}

// getIntactPeers returns the reachable, authorized peers that have their log.
func (m *Member) getIntactPeers() seat.Set {
	return m.getPeerSet().Filter(func(i seat.Index) bool { return m.peers[i].IsIntact && m.isPeerAuthorized(i) })
}

// getLiveSeats returns the reachable members that vote, this one included.
func (m *Member) getLiveSeats() seat.Set {
	live := m.getIntactPeers().Filter(func(i seat.Index) bool { return m.peers[i].IsVoting })
	if m.log.IsVoting() {
		live = live.With(m.config.Seat)
	}
	return live
}

// getUnstablePeers returns the peers that have just returned from a restart or silence, or none if fewer
// than 4 other members are live. Such a peer may fail again, which the others detect only after reachableTimeout.
func (m *Member) getUnstablePeers() seat.Set {
	unstable := m.getPeerSet().Filter(func(i seat.Index) bool { return m.getUptime() < m.peers[i].unstableUntil })
	if (m.getLiveSeats() &^ unstable).GetSize() < seat.Threshold {
		return 0
	}
	return unstable
}

// filterHolders returns the seats that do not report the shard as missing.
func (m *Member) filterHolders(seats seat.Set, shard uint32) seat.Set {
	return seats.Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return !m.vault.IsMissing(shard)
		}
		return !slices.Contains(m.peers[i].Missing, shard)
	})
}
