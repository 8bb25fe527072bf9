package signer

import (
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// epochWaitTimeout bounds the wait of a signer that is one epoch behind. Its coordinator may replace the attempt then.
	epochWaitTimeout  = retry.MinFailoverTimeout
	epochPollInterval = time.Millisecond
	// sessionTimeout ends a session that has rounds.
	sessionTimeout = admission.MaxRequestLifetime
	// expiryStep is the period to which that end is rounded up, so that many sessions share one wake-up.
	expiryStep = 100 * time.Millisecond
	// maxRememberedSessionCount bounds the sessions with rounds that one member or
	// credential has created within sessionTimeout.
	maxRememberedSessionCount = 1 << 14
	// earlyRoundBudget bounds the bytes of one peer's rounds that wait for their start.
	earlyRoundBudget   = 8 << 20
	earlyRoundOverhead = 256
	// startSkew is the time by which a peer's session may begin before this one, and send its only message.
	startSkew = 10 * time.Millisecond
)

// sessionID is unique only if the coordinator is honest.
type sessionID struct {
	origin    wire.Origin
	scheme    keyid.Scheme
	attemptID uint64
	// binding is zero unless a client coordinates a protocol that has rounds.
	binding wire.SessionBinding
}

type bufferedRound struct {
	from    seat.Index
	payload []byte
}

// Session is one signer's part of one attempt. Its fields and methods belong to
// the tasks of its serializer.
type Session struct {
	owner      *Signer
	serializer scheduler.Serializer
	id         sessionID
	// key is set if the session has rounds.
	key sessionKey
	// requester is nil until the start has arrived.
	requester *requester

	// Request, Epoch and Signers are the coordinator's choice. Before
	// Protocol.StartSession the signer has checked them and set Key and Share.
	Request *auth.Request
	Epoch   uint64
	Signers seat.Set
	Key     wire.DerivedKey
	Share   keyring.Share

	// Handler is set by a protocol that has rounds, in StartSession.
	Handler RoundHandler
	// Trailer, if a protocol sets it, is an offer that travels with the reply.
	Trailer []byte

	// tweak is set if hasTweak. tweakedShare is zero outside UseShare, and saves an allocation there.
	tweak        curve.Scalar
	hasTweak     bool
	tweakedShare [keyring.ShareSize]byte

	// Batch is nil unless the goroutine of a Client is starting the session. It then points to that client's batch for the scheme, which
	// may be nil. A protocol may add the session to it, and the Client will finish it before it waits for another message.
	Batch *Batch

	start       wire.Message
	startSize   int
	receiveTime time.Time
	keyRecord   []byte
	credits     int
	// keyOwner has signed the request, or the certificate of its session key.
	keyOwner auth.Owner
	// queue is nil unless the session has rounds and its start is verified. isWaiting holds until its admission, for which hasExpired is too late.
	queue                 *admission.Queue
	entry                 admission.Entry
	isWaiting, hasExpired bool
	// earlyRounds arrived before Handler was set.
	earlyRounds []bufferedRound
	isEnded     bool
	// hasLinkReport is set by scheduleLinkReport.
	hasLinkReport bool
	// timer belongs to superviseWait while the session waits for admission, and detects a stall while a protocol with rounds runs.
	timer scheduler.Timer
	// approval is the last round of approval requests.
	approval approvalRound
}

// GetCoordinatorID returns the owner of the offers that the session may use.
func (s *Session) GetCoordinatorID() CoordinatorID { return s.requester.id }

// GetAttempt returns the coordinator and its ID of the attempt.
func (s *Session) GetAttempt() (origin wire.Origin, attemptID uint64) {
	return s.id.origin, s.id.attemptID
}

// UseShare is keyring.Ring.UseShare for the share of the session's key. If that has been replaced, it declines the attempt.
func (s *Session) UseShare(operation func(share *[keyring.ShareSize]byte)) bool {
	isUsed := s.owner.Ring.UseShare(s.Request.KeyID, s.Share, func(share *[keyring.ShareSize]byte) {
		var sum curve.Scalar
		// A constant that is added to every Shamir share is added to the key. The protocols refuse an invalid or erased share.
		if s.hasTweak && sum.Decode(s.tweak.GetCurve(), share[:]) == nil && !sum.IsZero() {
			s.tweakedShare, share = sum.Add(&sum, &s.tweak).Encode(), &s.tweakedShare
			sum.Erase()
			defer clear(share[:])
		}
		operation(share)
	})
	if !isUsed {
		s.DeclineAttempt(wire.StatusRetry)
	}
	return isUsed
}

// handleControl handles the coordinator's wire.KindCancel or wire.KindStallQuery.
func (s *Session) handleControl(kind wire.Kind) {
	if kind == wire.KindCancel {
		s.endSession()
	} else if s.Handler != nil {
		round, missing := s.inspectStall()
		s.requester.send(wire.Message{Kind: wire.KindStallReport, Scheme: s.id.scheme, AttemptID: s.id.attemptID, Payload: []byte{byte(missing), round}})
	}
}

// inspectStall returns the fields of a stall report, and starts a link report if a peer is silent.
func (s *Session) inspectStall() (round byte, missing seat.Set) {
	round, missing = s.Handler.DescribeRound()
	// A partition also delays the VOLEs of peers that reach each other, so a peer that sends anything is named only if no other is silent.
	if silent := missing.Filter(s.isPeerSilent); silent != 0 {
		missing = silent | wire.FlagPeersSilent
		s.scheduleLinkReport(round, seat.Full)
	}
	return round, missing
}

func (s *Session) isPeerSilent(peer seat.Index) bool {
	return s.owner.isSilentSince(peer, s.receiveTime.Add(-startSkew))
}

// RunTask runs task on a worker, in turn with the session's other tasks, unless
// the session has ended by then. It may be called from any goroutine.
func (s *Session) RunTask(task func()) {
	s.serializer.SubmitTask(s.owner.Scheduler, func() {
		if s.owner.isClosed.Load() {
			s.endSession()
		}
		if !s.isEnded {
			task()
		}
	})
}

// setTimer replaces the timer by one that runs task after delay, unless the session has ended by then.
func (s *Session) setTimer(delay time.Duration, task func()) {
	s.stopTimer()
	s.timer = s.owner.Scheduler.AfterFunc(delay, func() { s.RunTask(task) })
}

func (s *Session) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
}

// startAtEpoch waits for a share that is one epoch behind, and only then makes the checks that can change meanwhile.
func (s *Session) startAtEpoch() {
	owner, now := s.owner, s.owner.Scheduler.Now()
	// A member that is not serving may have an empty ring, so it denies nothing.
	if !owner.Ring.IsServing() {
		s.DeclineAsUnavailable(wire.CauseNotServing)
		return
	}
	if owner.Ring.AreSessionsHeld() && s.Request.HasSessionCertificate() {
		s.DeclineAsUnavailable(wire.CauseSessionsHeld)
		return
	}
	share, shareErr := owner.Ring.DescribeShare(s.Request.KeyID)
	if shareErr == nil && share.Epoch+1 == s.Epoch && now.Sub(s.receiveTime) < epochWaitTimeout {
		owner.Scheduler.AfterFunc(epochPollInterval, func() { s.RunTask(s.startAtEpoch) })
		return
	}
	key, keyOwner, err := owner.authorizeKey(s.Request, now)
	if err != nil {
		s.DenyRequest(err)
		return
	}
	if s.Share, s.keyOwner = share, keyOwner; s.start.AllowsLaterEpoch {
		s.Epoch = max(s.Epoch, share.Epoch)
	}
	switch {
	// A client cannot know the expired and fenced seats, which a member's transport excludes.
	case s.requester.id.IsClient() && s.findRefusedSigners() != 0:
		s.AbortAttempt(s.findRefusedSigners())
	case errors.Is(shareErr, keyring.ErrNotServing):
		s.DeclineAsUnavailable(wire.CauseNotServing)
	case shareErr != nil && owner.Ring.IsShardLost(s.Request.KeyID.Shard):
		s.DeclineAsUnavailable(wire.CauseShardLost)
	case shareErr != nil:
		s.DeclineAsUnavailable(wire.CauseNoShare)
	case share.Epoch > s.Epoch:
		s.DeclineAttempt(wire.StatusAhead)
	case share.Epoch < s.Epoch:
		s.DeclineAttempt(wire.StatusBehind)
	case !s.requestApprovals():
		s.startProtocol(&key)
	}
}

func (s *Session) findRefusedSigners() seat.Set {
	return s.Signers.Without(s.owner.Seat) &^ s.owner.Ring.GetAuthorizedPeers()
}

// authorizeKey checks the expiry, the key's namespace and state, and the signature of its owner or of a session key.
// It also returns the owner that has signed.
func (s *Signer) authorizeKey(request *auth.Request, now time.Time) (keyring.Key, auth.Owner, error) {
	id := request.KeyID
	if err := request.CheckExpiry(now); err != nil {
		return keyring.Key{}, nil, err
	}
	key, err := s.Ring.FindKey(id)
	current := s.GetTopology()
	switch groups, scopeErr := current.Groups, request.CheckNamespace(current, key.Namespace); {
	case int(id.Group) < len(groups) && groups[id.Group].IsSigningHeld:
		return key, nil, apierror.New(apierror.KeyDisabled, "group %d was recovered from its snapshots, and signs nothing until an operator runs `dilmun fleet resume-signing`", id.Group)
	case err != nil:
		return key, nil, apierror.New(apierror.KeyNotFound, "key %v does not exist; check the ID and the cluster", id)
	case scopeErr != nil:
		return key, nil, scopeErr
	case key.State == keyring.KeyDeleted:
		return key, nil, apierror.New(apierror.KeyDeleted, "key %v is deleted", id)
	case key.State != keyring.KeyEnabled:
		return key, nil, apierror.New(apierror.KeyDisabled, "key %v is disabled or scheduled for deletion; enable it to sign", id)
	}
	keyOwner, err := s.sessionKeys.VerifySigner(request, current.ClusterID, key.Owner, key.FindSessionLimits, now)
	return key, keyOwner, err
}

func (s *Session) startProtocol(key *keyring.Key) {
	var chainCode [32]byte
	if len(s.Request.Path) > 0 {
		chainCode = key.GetChainCode()
	}
	if s.start.NeedsKey {
		s.keyRecord = append(append([]byte{}, chainCode[:]...), key.PublicKey...)
	}
	s.hasTweak = key.ComputeTweak(&s.tweak)
	var err error
	if s.Key, err = wire.DeriveKey(key.PublicKey, chainCode, s.Request.Path); err != nil {
		s.DenyRequest(apierror.New(apierror.InvalidArgument, "%v", err))
		return
	}
	if wire.HasRounds(s.id.scheme) {
		s.sendReply(wire.StatusAccepted, nil)
		// The stall query of a distant coordinator would come a round trip later.
		s.setTimer(probeTimeout, func() { s.inspectStall() })
	}
	s.owner.protocols[s.id.scheme].StartSession(s, s.start.Payload)
	s.deliverEarlyRounds()
}

func (s *Session) deliverEarlyRounds() {
	rounds := s.earlyRounds
	s.earlyRounds = nil
	for _, round := range rounds {
		s.owner.peers[round.from].earlyRoundBytes.Release(len(round.payload) + earlyRoundOverhead)
		s.deliverRound(round)
	}
}

func (s *Session) deliverRound(round bufferedRound) {
	if s.Handler == nil && !s.isEnded {
		if s.owner.chargeAccount(&s.owner.peers[round.from].earlyRoundBytes, len(round.payload)+earlyRoundOverhead, earlyRoundBudget) {
			s.earlyRounds = append(s.earlyRounds, round)
		}
		if s.isWaiting {
			s.joinPeers()
		}
		return
	}
	if !s.isEnded && s.Signers.Has(round.from) {
		s.Handler.ReceiveRound(round.from, round.payload)
	}
}
