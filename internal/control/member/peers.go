package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

type peer struct {
	// Heartbeat is the last one, which arrived at receivedAt from a holder of provenKeys.
	Heartbeat
	provenKeys []roster.Key
	receivedAt time.Duration
	// connectedAt is when the first heartbeat arrived after the peer's last restart or silence.
	connectedAt time.Duration
	// runningSince is connectedAt, but ignores each silence below maxStallTime.
	runningSince time.Duration
	// acknowledgedAt is when the peer last reported that it hears this member, or connectedAt if that is later.
	acknowledgedAt time.Duration
	// peakRoundTrip is that of the heartbeat which arrived at peakAt.
	peakRoundTrip, peakAt time.Duration
	// upToDateUntil is twice maxSwitchDelay after the peer last reported that it lacks no entry.
	upToDateUntil time.Duration
	// soleWaitEnd is when the peer has its whole budget for delaying a switch again.
	soleWaitEnd time.Duration
	// openAt is when the peer last counted as running or open.
	openAt time.Duration
	// closedAt is when the peer last reported that it has closed its stores, or 0.
	closedAt time.Duration
	// unstableUntil is refresh.ExclusionTime after the peer last returned from a restart, or from a silence in either direction.
	unstableUntil time.Duration
	// intactAt is when an authorized process with an intact disk last answered for the seat.
	intactAt       time.Duration
	bootID         uint64
	topologyPushAt time.Duration
	// mergedTopology describes the last document that the peer has sent.
	mergedTopology topologyMark
	// topologyParseAt is the uptime before which the peer's topology documents are ignored.
	topologyParseAt time.Duration
	// pageDecodeAt is the uptime before which the peer's pages are ignored.
	pageDecodeAt time.Duration
	// entryDecodeAt is the uptime before which the peer's uncertified entries are ignored.
	entryDecodeAt time.Duration
	// relayCount counts the requests that the peer has sent for the leader in the interval that ends at relayResetAt.
	relayCount   int
	relayResetAt time.Duration
	// reserveUse and storedOrders are the seat's use of the reserve of disk space.
	reserveUse   reserveUse
	storedOrders [2]*topology.Signed
	// receiptCheckAt is the uptime before which the peer's receipts are not verified.
	receiptCheckAt time.Duration
	// confirmed is the last acknowledgement that was found on this log. awaited is an earlier
	// one than Heartbeat's, which is kept until this log reaches it.
	confirmed, awaited acknowledgement
}

// peerTable holds what the peers claim in their heartbeats, whether or not they are authorized.
type peerTable struct {
	clock Clock
	// seats holds the 6 peers.
	seats seat.Set
	rows  [seat.Count]peer
	links linkTable
}

// recordHeartbeat reports false if it ignores the heartbeat. wasAuthorized and
// isAuthorized describe the senders of the previous heartbeat and of this one.
func (t *peerTable) recordHeartbeat(envelope Envelope, heartbeat *Heartbeat, wasAuthorized, isAuthorized bool) bool {
	p, now := &t.rows[envelope.From], t.clock.GetUptime()
	isNew := heartbeat.BootID != p.BootID || !t.isReachable(envelope.From)
	isStale := !isNew && heartbeat.Sequence <= p.Sequence && isAuthorized == wasAuthorized
	// A process with a replaced key must not displace the one that holds the
	// current key, even if it claims that one's boot ID and a later sequence number.
	if isStale || wasAuthorized && !isAuthorized {
		return false
	}
	if heartbeat.BootID != p.BootID || now-p.receivedAt >= maxStallTime {
		p.runningSince = now
	}
	if isNew {
		if p.connectedAt = now; p.BootID != 0 {
			p.unstableUntil = now + refresh.ExclusionTime
		}
	}
	if heartbeat.State == StateCurrent || heartbeat.State == StateRepairing {
		p.upToDateUntil = now + 2*maxSwitchDelay
	}
	p.Heartbeat, p.provenKeys, p.receivedAt = *heartbeat, envelope.ProvenKeys, now
	return true
}

// recordAcknowledgement records that the peer hears this member. After a gap it is unstable, as after a silence,
// because a peer that keeps losing inbound packets would otherwise block each plan of 4. The gap must exceed
// what a pause below reachableTimeout causes, whose first heartbeat may acknowledge nobody.
func (t *peerTable) recordAcknowledgement(index seat.Index) {
	p, now := &t.rows[index], t.clock.GetUptime()
	if now-p.acknowledgedAt >= reachableTimeout+2*heartbeatInterval {
		p.unstableUntil = now + refresh.ExclusionTime
	}
	p.acknowledgedAt = now
}

func (p *peer) isReachableAt(now time.Duration) bool {
	return p.BootID != 0 && now-p.receivedAt < reachableTimeout
}

func (t *peerTable) isReachable(index seat.Index) bool {
	return t.rows[index].isReachableAt(t.clock.GetUptime())
}

func (t *peerTable) getReachable() seat.Set {
	now := t.clock.GetUptime()
	return t.seats.Filter(func(i seat.Index) bool { return t.rows[i].isReachableAt(now) })
}

// getWithLog returns the reachable peers that claim an intact log.
func (t *peerTable) getWithLog() seat.Set {
	return t.getReachable().Filter(func(i seat.Index) bool { return t.rows[i].IsIntact })
}

// getUnstable returns the peers that have just returned from a restart or silence, or none if fewer
// than 4 other members are live. Such a peer may fail again, which the others detect only after reachableTimeout.
func (t *peerTable) getUnstable(live seat.Set) seat.Set {
	unstable := t.seats.Filter(func(i seat.Index) bool { return t.clock.GetUptime() < t.rows[i].unstableUntil })
	if (live &^ unstable).GetSize() < seat.Threshold {
		return 0
	}
	return unstable
}
