package signer

import (
	"hash/maphash"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// sessionKey is the hash of a sessionID under a secret seed. A collision only drops the messages of the later session.
type sessionKey uint64

// expiryGroup holds the sessions that were created in the expiryStep before closeTime. They share one timer.
type expiryGroup struct {
	closeTime time.Time
	entries   []expiryEntry
}

type expiryEntry struct {
	key          sessionKey
	creatorCount *admission.Account
}

// openSession returns a new session, or the known one of a protocol that has rounds. Such a session
// ends after sessionTimeout and is remembered until then, so that late rounds and a repeated start
// are dropped. It counts in creatorCount, and the result is nil if that is at its limit.
func (s *Signer) openSession(id sessionID, creatorCount *admission.Account) *Session {
	if !wire.HasRounds(id.scheme) {
		return &Session{owner: s, id: id}
	}
	key := sessionKey(maphash.Comparable(s.keySeed, id))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.sessions[key]; found != nil && found.id == id {
		return found
	}
	if _, isRemembered := s.remembered[key]; isRemembered {
		return &Session{owner: s, id: id, isEnded: true}
	}
	if !s.chargeAccount(creatorCount, 1, maxRememberedSessionCount) {
		return nil
	}
	created := &Session{owner: s, id: id, key: key}
	s.remembered[key], s.sessions[key] = struct{}{}, created
	s.scheduleExpiryLocked(expiryEntry{key, creatorCount})
	return created
}

// closeSession leaves only the key of a session that has ended. After its expiry, the key may belong to another.
func (s *Signer) closeSession(ended *Session) {
	if !wire.HasRounds(ended.id.scheme) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[ended.key] == ended {
		delete(s.sessions, ended.key)
	}
}

// scheduleExpiryLocked ends and forgets a new session after sessionTimeout, rounded up to expiryStep.
func (s *Signer) scheduleExpiryLocked(entry expiryEntry) {
	now := s.Scheduler.Now()
	if s.expiring == nil || !now.Before(s.expiring.closeTime) || s.expiring.closeTime.Sub(now) > expiryStep {
		openTime := now.Truncate(expiryStep).Add(expiryStep).Sub(now)
		group := &expiryGroup{closeTime: now.Add(openTime)}
		s.expiring = group
		s.Scheduler.AfterFunc(openTime+sessionTimeout, func() { s.expireSessions(group) })
	}
	s.expiring.entries = append(s.expiring.entries, entry)
}

func (s *Signer) expireSessions(group *expiryGroup) {
	var unfinished []*Session
	s.mutex.Lock()
	if s.expiring == group {
		s.expiring = nil
	}
	for _, entry := range group.entries {
		if open := s.sessions[entry.key]; open != nil {
			unfinished = append(unfinished, open)
			delete(s.sessions, entry.key)
		}
		delete(s.remembered, entry.key)
		entry.creatorCount.Release(1)
	}
	s.mutex.Unlock()
	for _, open := range unfinished {
		open.serializer.RunTask(open.endSession)
	}
}
