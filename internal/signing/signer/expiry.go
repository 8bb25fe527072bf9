package signer

import "time"

// expiryGroup holds the sessions that were created in the expiryStep before closeTime. They share one timer.
type expiryGroup struct {
	closeTime time.Time
	sessions  []*Session
}

// scheduleExpiryLocked ends and forgets a new session after sessionTimeout, rounded up to expiryStep.
func (s *Signer) scheduleExpiryLocked(created *Session) {
	now := s.Scheduler.Now()
	if s.expiring == nil || !now.Before(s.expiring.closeTime) || s.expiring.closeTime.Sub(now) > expiryStep {
		openTime := now.Truncate(expiryStep).Add(expiryStep).Sub(now)
		group := &expiryGroup{closeTime: now.Add(openTime)}
		s.expiring = group
		s.Scheduler.AfterFunc(openTime+sessionTimeout, func() { s.expireSessions(group) })
	}
	s.expiring.sessions = append(s.expiring.sessions, created)
}

func (s *Signer) expireSessions(group *expiryGroup) {
	s.mutex.Lock()
	if s.expiring == group {
		s.expiring = nil
	}
	for _, expired := range group.sessions {
		delete(s.sessions, expired.id)
	}
	s.mutex.Unlock()
	for _, expired := range group.sessions {
		expired.creatorCount.Release(1)
		expired.serializer.RunTask(expired.endSession)
	}
}
