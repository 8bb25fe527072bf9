package signing

import (
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxQueueDelay is the age at which a queued start is declined as overloaded.
	maxQueueDelay = 500 * time.Millisecond
	// epochWaitTimeout bounds the wait of a signer that is one epoch behind.
	epochWaitTimeout  = 100 * time.Millisecond
	epochPollInterval = time.Millisecond
	// sessionTimeout ends a session that has rounds.
	sessionTimeout = 2 * time.Second
	// maxRememberedSessionCount bounds the sessions with rounds that one member or
	// credential has created within sessionTimeout.
	maxRememberedSessionCount = 1 << 14
	// earlyRoundBudget bounds the bytes of one peer's rounds that wait for their start.
	earlyRoundBudget   = 8 << 20
	earlyRoundOverhead = 256
)

// sessionID is unique only if the coordinator is honest.
type sessionID struct {
	coordinator seat.Index
	scheme      keyid.Scheme
	attemptID   uint64
	// binding is zero unless a client coordinates a protocol that has rounds.
	binding sessionBinding
}

type bufferedRound struct {
	from    seat.Index
	payload []byte
}

// session is one signer's part of one attempt. Its fields and methods belong to
// the tasks of its serializer.
type session struct {
	service    *Service
	serializer serializer
	id         sessionID
	// client is nil if a member coordinates.
	client *Client

	// request, epoch and signers are the coordinator's choice. Before
	// protocol.startSession the signer has checked them and set key and share.
	request *auth.Request
	epoch   uint64
	signers seat.Set
	key     derivedKey
	// share is zeroed when the session ends.
	share keyring.Share

	// handler is set by a protocol that has rounds, in startSession.
	handler roundHandler
	// trailer, if a protocol sets it, reaches its receivePayload on the
	// coordinator before the reply is handled.
	trailer []byte

	start       message
	startSize   int
	receiveTime time.Time
	keyRecord   []byte
	// earlyRounds arrived before handler was set.
	earlyRounds  []bufferedRound
	roundSenders seat.Set
	isEnded      bool
}

// findSession returns the session of a protocol that has rounds. A new one ends
// after sessionTimeout and is remembered until then, so that late rounds and a
// repeated start are dropped. It counts in creatorCount, and the result is nil if that is at its limit.
func (s *Service) findSession(id sessionID, creatorCount *atomic.Int64) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.sessions[id]
	if found == nil && s.chargeAccount(creatorCount, 1, maxRememberedSessionCount) {
		found = &session{service: s, id: id}
		s.sessions[id] = found
		s.scheduler.AfterFunc(sessionTimeout, func() {
			s.mutex.Lock()
			delete(s.sessions, id)
			s.mutex.Unlock()
			creatorCount.Add(-1)
			found.serializer.runTask(found.endSession)
		})
	}
	return found
}

func (s *Service) receiveStart(from seat.Index, m *message, size int) {
	if !m.signers.Has(s.config.Seat) {
		s.metrics.invalidMessages.Inc()
		return
	}
	id := sessionID{coordinator: from, scheme: m.scheme, attemptID: m.attemptID}
	target := s.openSession(id, &s.startedSessionCounts[from])
	if target == nil || !s.chargeMemory(from, size) {
		(&session{service: s, id: id}).sendReply(statusOverloaded, nil)
		return
	}
	target.serializer.submitTask(s.scheduler, target.newStartTask(nil, m, size))
}

// openSession is findSession for any protocol.
func (s *Service) openSession(id sessionID, creatorCount *atomic.Int64) *session {
	if s.getProtocol(id.scheme).hasRounds() {
		return s.findSession(id, creatorCount)
	}
	return &session{service: s, id: id}
}

// newStartTask returns the task that begins the session. The caller has charged
// size bytes to the coordinator.
func (s *session) newStartTask(client *Client, m *message, size int) func() {
	start, receiveTime := *m, s.service.scheduler.Now()
	return func() {
		if s.isEnded || s.request != nil || s.service.isClosed.Load() {
			s.releaseStart(client, size)
			return
		}
		s.client, s.start, s.startSize, s.receiveTime = client, start, size, receiveTime
		s.request, s.epoch, s.signers = start.request, start.epoch, start.signers
		s.verifyStart()
	}
}

func (s *session) releaseStart(client *Client, size int) {
	if client != nil {
		client.releaseSession(s, size)
	} else {
		s.service.releaseMemory(s.id.coordinator, size)
	}
}

// getCoordinatorID returns the owner of the nonces that the session may use.
func (s *session) getCoordinatorID() peerID {
	if s.client != nil {
		return s.client.id
	}
	return peerID(s.id.coordinator)
}

func (s *Service) receiveRound(from seat.Index, m *message) {
	payload := m.payload
	if !s.getProtocol(m.scheme).hasRounds() {
		return
	}
	id := sessionID{coordinator: m.coordinator, scheme: m.scheme, attemptID: m.attemptID, binding: m.binding}
	if target := s.findSession(id, &s.earlySessionCounts[from]); target != nil && s.chargeMemory(from, len(payload)) {
		target.serializer.submitTask(s.scheduler, func() {
			target.deliverRound(bufferedRound{from, payload})
			s.releaseMemory(from, len(payload))
		})
	}
}

func (s *Service) receiveControl(from seat.Index, m *message) {
	s.mutex.Lock()
	target := s.sessions[sessionID{coordinator: from, scheme: m.scheme, attemptID: m.attemptID}]
	s.mutex.Unlock()
	if target != nil {
		kind := m.kind
		s.submitPeerTask(from, 0, func() { target.serializer.runTask(func() { target.handleControl(kind) }) })
	}
}

// handleControl handles the coordinator's kindCancel or kindStallQuery.
func (s *session) handleControl(kind messageKind) {
	if kind == kindCancel {
		s.endSession()
	} else if s.handler != nil {
		missing := s.signers.Without(s.service.config.Seat) &^ s.roundSenders
		s.sendToCoordinator(&message{kind: kindStallReport, scheme: s.id.scheme, payload: []byte{byte(missing)}})
	}
}

// runTask runs task on a worker, in turn with the session's other tasks, unless
// the session has ended by then. It may be called from any goroutine.
func (s *session) runTask(task func()) {
	s.serializer.submitTask(s.service.scheduler, func() {
		if s.service.isClosed.Load() {
			s.endSession()
		}
		if !s.isEnded {
			task()
		}
	})
}

func (s *session) verifyStart() {
	if s.service.scheduler.Now().Sub(s.receiveTime) > maxQueueDelay {
		s.declineAttempt(statusOverloaded)
		return
	}
	if err := s.verifyCredential(); err != nil {
		s.denyRequest(err)
		return
	}
	s.startAtEpoch()
}

func (s *session) verifyCredential() error {
	config := &s.service.config
	// Client.receiveStart or the caller of Service.Sign has verified it on this member.
	if s.client != nil || s.id.coordinator == config.Seat {
		return nil
	}
	return s.request.VerifyCredential(config.GetTopology())
}

// startAtEpoch repeats every check that can change while the signer waits.
func (s *session) startAtEpoch() {
	service, now := s.service, s.service.scheduler.Now()
	ring := service.config.Ring
	// A member that is not serving may have an empty ring, so it denies nothing.
	if !ring.IsServing() {
		s.declineAttempt(statusUnavailable)
		return
	}
	key, err := s.authorizeKey(now)
	if err != nil {
		s.denyRequest(err)
		return
	}
	// A member's transport excludes expired and frozen seats, but a client cannot
	// know them. So no member signs for a client together with one that it refuses.
	if s.client != nil {
		if refused := s.signers.Without(service.config.Seat) &^ ring.GetAuthorizedPeers(); refused != 0 {
			s.abortAttempt(refused)
			return
		}
	}
	s.share, err = ring.ReadShare(key.ID)
	if s.start.allowsLaterEpoch && !service.getProtocol(s.id.scheme).hasRounds() {
		s.epoch = max(s.epoch, s.share.Epoch)
	}
	switch {
	case err != nil:
		s.declineAttempt(statusUnavailable)
	case s.share.Epoch > s.epoch:
		s.declineAttempt(statusAhead)
	case s.share.Epoch+1 == s.epoch && now.Sub(s.receiveTime) < epochWaitTimeout:
		clear(s.share.Value[:])
		service.scheduler.AfterFunc(epochPollInterval, func() { s.runTask(s.pollEpoch) })
	case s.share.Epoch < s.epoch:
		s.declineAttempt(statusBehind)
	default:
		s.startProtocol(&key)
	}
}

// pollEpoch repeats startAtEpoch, which may verify a signature, only once its result can differ.
func (s *session) pollEpoch() {
	scheduler := s.service.scheduler
	share, err := s.service.config.Ring.ReadShare(s.request.KeyID)
	clear(share.Value[:])
	if err == nil && share.Epoch < s.epoch && scheduler.Now().Sub(s.receiveTime) < epochWaitTimeout {
		scheduler.AfterFunc(epochPollInterval, func() { s.runTask(s.pollEpoch) })
	} else {
		s.startAtEpoch()
	}
}

// authorizeKey checks the expiry, the key's state and its owner's signature.
func (s *session) authorizeKey(now time.Time) (keyring.Key, error) {
	config, id := &s.service.config, s.request.KeyID
	if err := s.request.CheckExpiry(now); err != nil {
		return keyring.Key{}, err
	}
	key, err := config.Ring.FindKey(id)
	switch {
	case err != nil:
		return key, apierror.New(apierror.KeyNotFound, "key %v does not exist; check the ID and the cluster", id)
	case key.State == keyring.KeyDeleted:
		return key, apierror.New(apierror.KeyDeleted, "key %v is deleted", id)
	case key.State != keyring.KeyEnabled:
		return key, apierror.New(apierror.KeyDisabled, "key %v is disabled or scheduled for deletion; enable it to sign", id)
	}
	return key, s.request.VerifyOwner(config.GetTopology().ClusterID, key.Owner)
}

func (s *session) startProtocol(key *keyring.Key) {
	var chainCode [32]byte
	if len(s.request.Path) > 0 {
		chainCode = key.GetChainCode()
	}
	if s.start.needsKey {
		s.keyRecord = append(append([]byte{}, chainCode[:]...), key.PublicKey...)
	}
	var err error
	if s.key, err = deriveKey(key.PublicKey, chainCode, s.request.Path); err != nil {
		s.denyRequest(apierror.New(apierror.InvalidArgument, "%v", err))
		return
	}
	handler := s.service.getProtocol(s.id.scheme)
	if handler.hasRounds() {
		s.sendReply(statusAccepted, nil)
	}
	handler.startSession(s, s.start.payload)
	s.deliverEarlyRounds()
}

func (s *session) deliverEarlyRounds() {
	rounds := s.earlyRounds
	s.earlyRounds = nil
	for _, round := range rounds {
		s.service.earlyRoundBytes[round.from].Add(-int64(len(round.payload) + earlyRoundOverhead))
		s.deliverRound(round)
	}
}

func (s *session) deliverRound(round bufferedRound) {
	if s.handler == nil && !s.isEnded {
		if s.service.chargeAccount(&s.service.earlyRoundBytes[round.from], len(round.payload)+earlyRoundOverhead, earlyRoundBudget) {
			s.earlyRounds = append(s.earlyRounds, round)
		}
		return
	}
	if !s.isEnded && s.signers.Has(round.from) {
		s.roundSenders = s.roundSenders.With(round.from)
		s.handler.receiveRound(round.from, round.payload)
	}
}
