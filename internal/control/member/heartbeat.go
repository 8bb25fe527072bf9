package member

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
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
	BaseIndex uint64
	Presence  Presence
	// SettledIndex acknowledges every entry up to it, except for the shards in Missing.
	SettledIndex uint64
	Missing      []uint32
	// Reachable holds the peers that the sender hears, whether or not they are authorized.
	Reachable    seat.Set
	Connectivity Connectivity
	// MissingEndorsements holds the seats of the checkpoint whose endorsement the sender lacks, and Endorsements those that the receiver lacks.
	MissingEndorsements seat.Set
	Endorsements        [seat.Count][]byte

	ReceiverKey         roster.Key
	ReceiverIncarnation uint64
	ReceiverNonce       [16]byte
	// ReceiverState is the sender's authority.getExclusion of the receiver, after a recent heartbeat from it.
	ReceiverState State
	// ContradictedAnchor is the receiver's Certified if the sender has another certified hash at its index.
	ContradictedAnchor *grouplog.Anchor
	RosterID           recovery.RosterID
	// IsWithinReserve is true while the sender refuses entries for lack of disk space.
	IsWithinReserve bool
	// ReserveBurstBytes is then the burst that the sender allows each leader.
	ReserveBurstBytes int64
	// NeedsSnapshot asks the leader for a snapshot point.
	NeedsSnapshot bool
	// Live is the sender's getSeatsToHeal.
	Live seat.Set
	// BarrierSignature is the sender's signBarrier.
	BarrierSignature []byte
}

func (m *Member) sendHeartbeats() { m.sendHeartbeatsTo(m.peers.seats) }

func (m *Member) sendHeartbeatsTo(peers seat.Set) {
	m.lastHeartbeat++
	own := m.getOwnStatus()
	common := Heartbeat{BootID: m.bootID, Sequence: m.lastHeartbeat, ClockMS: m.getClockMS(), State: own.State, PendingUpdates: own.PendingUpdates, TopologyID: m.topology.ID}
	common.Reachable = m.peers.getReachable()
	common.Presence = m.buildPresence()
	if m.replica != nil {
		common.IsIntact, common.IsVoting = true, m.log.IsVoting() && m.authority.absences.IsAdmitted(m.config.Seat)
		common.Certified = m.store.GetAnchor(m.store.GetCertifiedIndex())
		common.BaseIndex, common.RosterID = m.store.GetBaseIndex(), getRosterID(m.state)
		common.SettledIndex, common.Missing = m.settledIndex, m.shareStore.ListMissing()
		common.MissingEndorsements, common.IsWithinReserve = m.endorsements.missing, m.isWithinReserve
		if m.isWithinReserve {
			common.ReserveBurstBytes = m.getReserveBurstBytes()
		}
		common.NeedsSnapshot = m.snapshots.schedule.NeedsPoint(m.getUptime())
		common.Connectivity, common.Live = m.getConnectivity(m.config.Seat), m.getSeatsToHeal()
		common.BarrierSignature = m.signBarrier()
	}
	for to := range peers.All() {
		heartbeat := common
		m.addressPresence(&heartbeat.Presence, to)
		if m.replica != nil {
			heartbeat.ReceiverKey, heartbeat.ReceiverIncarnation, heartbeat.ReceiverNonce = m.authority.getRoster().Keys[to], m.state.Seats[to].Incarnation, m.state.Seats[to].RejoinNonce
			if m.peers.isReachable(to) {
				heartbeat.ReceiverState, heartbeat.Endorsements = m.authority.getExclusion(to), m.selectEndorsements(to)
				heartbeat.ContradictedAnchor = m.findContradictedAnchor(to)
			}
		}
		m.sendMessage(to, &Message{Heartbeat: &heartbeat})
	}
}

func (m *Member) receiveHeartbeat(envelope Envelope, message *Message) {
	from, heartbeat, now := envelope.From, message.Heartbeat, m.getUptime()
	p := &m.peers.rows[from]
	if (heartbeat.TopologyID != m.topology.ID || message.OrderDigest != m.topology.OrderDigest) && m.isDue(&p.topologyPushAt, 2*deadline.ResendInterval) {
		m.sendMessage(from, &Message{Topology: m.topology.Document})
	}
	isAuthorized, wasReachable, hasRestarted := m.authority.isAuthorized(from, envelope.ProvenKeys), m.peers.isReachable(from), heartbeat.BootID != p.BootID
	if !m.peers.recordHeartbeat(envelope, heartbeat, m.authority.isPeerAuthorized(from), isAuthorized) {
		return
	}
	if hasRestarted || !wasReachable {
		p.acknowledgedAt = now
	} else if heartbeat.Reachable.Has(m.config.Seat) {
		m.peers.recordAcknowledgement(from)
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
	m.receivePresence(from)
	if m.authority.isPeerAuthorized(from) {
		m.receiveEndorsements(heartbeat)
		p.bootID = heartbeat.BootID
		if heartbeat.IsIntact {
			p.intactAt = now
		}
		if heartbeat.Reachable.Has(m.config.Seat) {
			m.peers.links.recordLink(from, now)
		}
	}
	if hasRestarted || !wasReachable {
		m.sendHeartbeatsTo(seat.NewSet(from))
	}
}

// getLiveSeats returns the reachable members that vote and hear this one, this one included.
func (m *Member) getLiveSeats() seat.Set {
	now := m.getUptime()
	live := m.authority.getIntactPeers().Filter(func(i seat.Index) bool {
		return m.peers.rows[i].IsVoting && now-m.peers.rows[i].acknowledgedAt < reachableTimeout
	})
	if m.log.IsVoting() {
		live = live.With(m.config.Seat)
	}
	return live
}

// getRemoteLiveSeats returns the members that this one does not count as live, but that a refresh request awaits on its running peers.
func (m *Member) getRemoteLiveSeats() (reported seat.Set) {
	live := m.getLiveSeats()
	for i := range (m.getRunningSeats() & m.peers.seats).All() {
		reported |= m.peers.rows[i].Live
	}
	return (reported & m.peers.seats &^ live).Filter(func(i seat.Index) bool { return m.authority.getAuthorizedKey(i) != roster.Key{} })
}

// Connectivity counts a member's live members, and those of them that lack no shard. Each count is at most 5, which any plan satisfies.
type Connectivity struct {
	_                        struct{} `cbor:",toarray"`
	LiveCount, CompleteCount int
	// Links and StableLinks are from linkTable.getLinks.
	Links, StableLinks seat.Set
}

func (m *Member) getConnectivity(index seat.Index) Connectivity {
	if index != m.config.Seat {
		return m.peers.rows[index].Connectivity
	}
	live := m.getLiveSeats()
	complete := live.Filter(m.hasAllShards)
	own := Connectivity{LiveCount: min(live.GetSize(), seat.Threshold+1), CompleteCount: min(complete.GetSize(), seat.Threshold+1)}
	own.Links, own.StableLinks = m.peers.links.getLinks(m.getUptime())
	return own
}

// isBetterConnected reports whether candidate reaches a quorum and has a higher Connectivity than leader.
// A participant that reaches a fifth holder refuses each plan of 4, so it must lead if the leader cannot invite a fifth.
func (m *Member) isBetterConnected(candidate, leader seat.Index) bool {
	offered, current := m.getConnectivity(candidate), m.getConnectivity(leader)
	order := cmp.Or(cmp.Compare(offered.LiveCount, current.LiveCount), cmp.Compare(offered.CompleteCount, current.CompleteCount))
	return offered.LiveCount >= seat.Threshold && (order > 0 || order == 0 && m.hasBetterLinks(candidate, leader))
}
