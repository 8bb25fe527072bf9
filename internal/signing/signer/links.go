package signer

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// probeTimeout exceeds the round trip between antipodes, which is about 300 ms.
const probeTimeout = 320 * time.Millisecond

// SilenceObserver is a Protocol whose precomputation depends on all members.
type SilenceObserver interface {
	// ObserveSilence means that a member has ignored a probe, or a session for MinFailoverTimeout.
	ObserveSilence()
}

func (s *Signer) isSilentSince(peer seat.Index, since time.Time) bool {
	return time.Duration(s.messageTimes[peer].Load()) < since.Sub(s.startTime)
}

// scheduleLinkReport probes all members, and after probeTimeout reports the silent ones if one of neededPeers is among them, also if the session has ended.
// In a partition only 1 of the 35 sets may work, and a distant coordinator has the time to try 3. Sessions share the probes.
func (s *Session) scheduleLinkReport(round byte, neededPeers seat.Set) {
	if s.hasLinkReport {
		return
	}
	s.hasLinkReport = true
	owner, now, peers := s.owner, s.owner.Scheduler.Now(), seat.Full.Without(s.owner.Seat)
	observeSilence := func() {
		if wire.HasRounds(s.id.scheme) {
			forEachProtocol(owner, func(observer SilenceObserver) { observer.ObserveSilence() })
		}
	}
	// A distant coordinator asks late, and the setups need several of its round trips.
	if now.Sub(s.receiveTime) >= retry.MinFailoverTimeout {
		observeSilence()
	}
	owner.mutex.Lock()
	isProbeDue := now.Sub(owner.probeTime).Abs() >= probeTimeout
	if isProbeDue {
		owner.probeTime = now
	}
	probeTime := owner.probeTime
	owner.mutex.Unlock()
	if isProbeDue {
		s.ProbePeers(peers)
	}
	owner.Scheduler.AfterFunc(probeTimeout-now.Sub(probeTime), func() {
		silent := peers.Filter(func(peer seat.Index) bool { return owner.isSilentSince(peer, probeTime) })
		// After a pause of this process, the answers may be unread.
		if silent&neededPeers != 0 && !owner.IsClosed() && owner.Scheduler.Now().Sub(probeTime) < probeTimeout+retry.MinFailoverTimeout {
			observeSilence()
			s.requester.send(wire.Message{Kind: wire.KindStallReport, Scheme: s.id.scheme, AttemptID: s.id.attemptID, Payload: []byte{byte(silent | wire.FlagPeersSilent), round}})
		}
	})
}
