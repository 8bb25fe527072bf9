package signer

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// maxRunTime is what a session may take while others wait, and so the least time that it must have left to stay in a queue.
const maxRunTime = 250 * time.Millisecond

// verifyStart grants the session's flow its credits, and starts or queues the session.
func (s *Session) verifyStart() {
	owner, from, now := s.owner, s.requester, s.owner.Scheduler.Now()
	remaining := sessionTimeout
	if s.start.DeadlineUS != 0 {
		remaining = min(remaining, time.UnixMicro(s.start.DeadlineUS).Sub(now))
	}
	if remaining < 0 {
		s.DeclineAttempt(wire.StatusRetry)
		return
	}
	if err := from.verifyCredential(s.Request); err != nil {
		s.DenyRequest(err)
		return
	}
	s.credits = owner.credits.GrantCredits(s.getFlow(uint64(from.id)), int(s.start.Demand), now)
	if !wire.HasRounds(s.id.scheme) {
		if delay := owner.credits.GetDelay(s.Request.CredentialID, now); delay > 0 {
			s.credits = 1
			owner.Scheduler.AfterFunc(delay, func() { s.RunTask(s.startAtEpoch) })
		} else {
			s.startAtEpoch()
		}
		return
	}
	from.mutex.Lock()
	from.sessions[s.id.attemptID] = s
	from.mutex.Unlock()
	// Each member has its own queues, so that a corrupt one cannot fill those of another coordinator.
	flow := s.getFlow(uint64(s.id.origin))
	owner.mutex.Lock()
	if owner.sessionQueues[flow] == nil {
		owner.sessionQueues[flow] = &admission.Queue{}
	}
	s.queue = owner.sessionQueues[flow]
	owner.mutex.Unlock()
	s.isWaiting, s.entry = true, admission.Entry{Key: s.Request.KeyID, ArrivalTime: now, OnDecision: s.handleAdmission}
	s.updateSlots(1, 0)
	s.queue.AddEntry(&s.entry, now)
	s.joinPeers()
	s.RunTask(func() {
		if s.isWaiting {
			s.credits = 1
			s.sendReply(wire.StatusQueued, nil)
			s.superviseWait(now.Add(max(min(remaining, admission.RequestTimeout)-maxRunTime, remaining/2)))
		}
	})
}

// superviseWait declines a session that still waits at endTime, or after RetryAfter in overload. Until then it holds its
// client's credit. An immediate refusal would bring the next request, and precede the other signers' StatusQueued.
func (s *Session) superviseWait(endTime time.Time) {
	s.setTimer(min(endTime.Sub(s.owner.Scheduler.Now()), admission.RetryAfter), func() {
		if !s.isWaiting {
			return
		}
		if s.hasExpired = !s.owner.Scheduler.Now().Before(endTime); s.hasExpired || s.queue.GetLoad().IsOverloaded {
			s.DeclineAttempt(wire.StatusOverloaded)
		} else {
			s.superviseWait(endTime)
		}
	})
}

// IsCongested reports whether the session has waited for admission, or its flow has no credit to spare.
// A protocol should then do no work for later requests, which may be refused.
func (s *Session) IsCongested() bool { return s.credits == 1 }

func (s *Session) getFlow(coordinator uint64) admission.Flow {
	return admission.Flow{Coordinator: coordinator, CredentialID: s.Request.CredentialID, Scheme: s.id.scheme}
}

// updateSlots sets the number of sessions that the queue may run, with addedCount more in it. While sessions
// wait, only one that has run changes it: in proportion if its runTime exceeded maxRunTime.
func (s *Session) updateSlots(addedCount int, runTime time.Duration) {
	load, now := s.queue.GetLoad(), s.owner.Scheduler.Now()
	slotCount := s.owner.slots.GrantCredits(s.getFlow(uint64(s.id.origin)), load.GetDemand()+addedCount, now)
	slotCount = int(float64(slotCount) * admission.GetWindowFactor(s.id.scheme, s.owner.MeasureRoundTrip()))
	if load.WaitingCount == 0 {
		s.queue.SetCredits(slotCount, now)
	} else if runTime > 0 {
		s.queue.SetCredits(min(slotCount, int(time.Duration(load.RunningCount)*maxRunTime/runTime)+1), now)
	}
}

func (s *Session) handleAdmission(bool) {
	s.RunTask(func() {
		if s.isWaiting {
			s.isWaiting, s.receiveTime = false, s.owner.Scheduler.Now()
			s.startAtEpoch()
		}
	})
}

// joinPeers starts a waiting session that another of its signers has admitted. If all 4 had to admit
// it, they would hold their slots for each other, and waste the work of any that started alone.
func (s *Session) joinPeers() {
	if slices.ContainsFunc(s.earlyRounds, func(round bufferedRound) bool { return s.Signers.Has(round.from) }) {
		s.queue.ForceEntry(&s.entry)
		s.isWaiting, s.receiveTime = false, s.owner.Scheduler.Now()
		s.startAtEpoch()
	}
}

// leaveQueue undoes verifyStart.
func (s *Session) leaveQueue() {
	s.requester.mutex.Lock()
	delete(s.requester.sessions, s.id.attemptID)
	isIdle := len(s.requester.sessions) == 0
	s.requester.mutex.Unlock()
	// The last overlap of each of 1,000 light clients would otherwise use up the window.
	if isIdle {
		s.owner.credits.ReleaseCredits(s.getFlow(uint64(s.requester.id)))
	}
	var runTime time.Duration
	if !s.isWaiting {
		runTime = max(s.owner.Scheduler.Now().Sub(s.receiveTime), time.Millisecond)
	}
	s.isWaiting = false
	s.updateSlots(-1, runTime)
	s.queue.RemoveEntry(&s.entry, s.hasExpired, s.owner.Scheduler.Now())
}
