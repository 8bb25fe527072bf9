package policy

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// sampleInterval is the age of a member's last round trip at which a request probes it. A client's pings keep it lower.
const sampleInterval = 3 * time.Second

// maxProbeInterval bounds the time for which a member that has lost its probes stays silent after its return.
const maxProbeInterval = 2 * retry.MinFailoverTimeout

// peer is what a coordinator has observed of one member.
type peer struct {
	// silentSince is zero unless the member has sent nothing since it missed an attempt or was disconnected.
	silentSince time.Time
	// probeID names the last probe, which left at probeTime.
	probeID   uint64
	probeTime time.Time
	// probeInterval doubles with each probe that the member has not answered, because a busy member must read them all.
	probeInterval time.Duration
	// isDegraded and isBusy are those of the last Condition.
	isDegraded, isBusy bool
	// load counts this coordinator's attempts that the member has not answered.
	load    int
	latency latency
}

func (p *peer) recordMiss(now time.Time) {
	if p.silentSince.IsZero() {
		p.silentSince, p.probeTime = now, time.Time{}
	}
}

// recordDisconnection leaves a probe due, because one that cannot be sent costs no I/O.
func (p *peer) recordDisconnection(now time.Time) {
	p.silentSince, p.probeTime, p.probeInterval = now.Add(-RequestTimeout), time.Time{}, 0
}

// isSuspect reports whether an attempt would probably fail.
func (p *peer) isSuspect(now time.Time) bool {
	return p.isDegraded || p.probeInterval > retry.MinFailoverTimeout ||
		p.probeInterval > 0 && now.Sub(p.probeTime) > p.latency.getRoundTrip()+p.latency.getRoundTrip()/toleranceDivisor+MinClientHedgeDelay
}

func (e Condition) applyTo(m *Machine) {
	p := &m.peers[e.Member]
	if p.isDegraded, p.isBusy = e.IsDegraded, e.IsBusy; e.RoundTrip > 0 {
		p.latency.addRoundTrip(e.RoundTrip, m.now)
	}
}

// GetSilentMembers returns the members that have sent nothing for minSilence, in spite of probes.
func (m *Machine) GetSilentMembers(minSilence time.Duration) seat.Set {
	return seat.Full.Filter(func(index seat.Index) bool {
		since := m.peers[index].silentSince
		return !since.IsZero() && m.now.Sub(since) >= minSilence
	})
}

// getBusyMembers returns the members that are alive, although they have declined this client's connection.
func (m *Machine) getBusyMembers() seat.Set {
	return seat.Full.Filter(func(index seat.Index) bool { return m.peers[index].isBusy })
}

// sendProbes asks those of members that are silent or have no round trip within maxAge and no attempt whose reply will give one.
func (m *Machine) sendProbes(members seat.Set, maxAge time.Duration) {
	due := members.Filter(func(index seat.Index) bool {
		p := &m.peers[index]
		return (!p.silentSince.IsZero() || p.load == 0 && m.now.Sub(p.latency.sampleTime) >= maxAge) && m.now.Sub(p.probeTime) >= max(p.probeInterval, retry.MinFailoverTimeout)
	})
	if due == 0 {
		return
	}
	id := m.generateID()
	for index := range due.All() {
		p := &m.peers[index]
		p.probeID, p.probeTime, p.probeInterval = id, m.now, min(max(2*p.probeInterval, retry.MinFailoverTimeout), maxProbeInterval)
	}
	m.addAction(Send{To: due, Kind: wire.KindProbe, AttemptID: id})
}

// recordMessage ends a member's silence. The first message of a connection also starts the measurement of its round trip.
func (m *Machine) recordMessage(from seat.Index, message *wire.Message) {
	p := &m.peers[from]
	if message.Kind == wire.KindProbeReply && message.AttemptID == p.probeID && !p.probeTime.IsZero() {
		p.probeID = 0
		p.latency.addRoundTrip(m.now.Sub(p.probeTime), m.now)
	}
	if p.silentSince, p.probeInterval = (time.Time{}), 0; p.latency.sampleTime.IsZero() {
		m.sendProbes(seat.NewSet(from), 0)
	}
}
