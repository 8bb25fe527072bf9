package signing

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The payloads of the FROST protocol:
//
//	start          | boot ID 8 | nonce ID 8 | aggregate commitment |
//	output         | partial signature 32 | nonce point 32 |
//	nonce request  | 1 | count 1 |
//	nonce batch    | 2 | boot ID 8 | active generation 8 | generation 8 | first nonce ID 8 | commitments ... |
//	nonce refusal  | 3 |
const (
	payloadNonceRequest = 1
	payloadNonceBatch   = 2
	// payloadNonceRefusal answers a request when the signer's queue is full.
	payloadNonceRefusal = 3
)

// frostProtocol signs for Ed25519 or BIP-340 in one round trip.
type frostProtocol struct {
	service *Service
	scheme  keyid.Scheme
	curve   curve.ID
	// issuer is nil on a client.
	issuer *nonceIssuer
	// pools holds the commitments that each signer has sent to this coordinator.
	pools [seat.Count]noncePool
}

// frostAttempt is the coordinator's state. Its arrays are in order of seat.
type frostAttempt struct {
	offers      [seat.Threshold]nonceOffer
	commitments [seat.Threshold]frost.Commitment
	aggregate   frost.Commitment
	partials    [seat.Threshold]frost.Partial
	key         frost.Key
}

func newFrostProtocol(service *Service, scheme keyid.Scheme) *frostProtocol {
	p := &frostProtocol{service: service, scheme: scheme, curve: scheme.GetCurve()}
	if service.isClient() {
		for signer := range p.pools {
			p.pools[signer].isOnClient = true
		}
	} else {
		p.issuer = newNonceIssuer(service, scheme)
	}
	return p
}

// getPosition returns the number of signers before signer.
func getPosition(signers seat.Set, signer seat.Index) int {
	return (signers & (1<<signer - 1)).GetSize()
}

func (p *frostProtocol) hasRounds() bool { return false }

func (p *frostProtocol) prepareAttempt(a *attempt) {
	state := &frostAttempt{}
	a.state = state
	// A guess that the signers are about to switch epochs is made only once.
	var switchGeneration uint64
	if len(a.parent.attempts) == 1 {
		switchGeneration = a.parent.switchGeneration
	}
	var unreachable seat.Set
	for signer := range a.signers.All() {
		offer, isFound, requestCount := p.pools[signer].takeOffer(a, switchGeneration)
		state.offers[getPosition(a.signers, signer)] = offer
		if !isFound {
			a.awaited = a.awaited.With(signer)
		}
		if requestCount > 0 && !p.service.sendPayload(signer, p.scheme, []byte{payloadNonceRequest, requestCount}) {
			unreachable = unreachable.With(signer)
			break
		}
	}
	switch {
	case unreachable != 0:
		a.excludeSigners(unreachable)
	case a.awaited != 0:
		p.service.metrics.nonceWaits.Inc()
	default:
		p.startSigners(a, state)
	}
}

// resumeAttempt gives a waiting attempt the commitment of one signer.
func (p *frostProtocol) resumeAttempt(a *attempt, signer seat.Index, offer nonceOffer) {
	a.runTask(func() {
		state := a.state.(*frostAttempt)
		state.offers[getPosition(a.signers, signer)] = offer
		if a.awaited = a.awaited.Without(signer); a.awaited == 0 {
			p.startSigners(a, state)
		}
	})
}

func (p *frostProtocol) startSigners(a *attempt, state *frostAttempt) {
	faultySigners := a.signers.Filter(func(signer seat.Index) bool {
		position := getPosition(a.signers, signer)
		return state.commitments[position].Decode(p.curve, state.offers[position].commitment[:]) != nil
	})
	if faultySigners != 0 {
		p.service.flagSigners(faultySigners, "invalid nonce commitment")
		a.excludeSigners(faultySigners)
		return
	}
	state.aggregate = frost.AggregateCommitments(state.commitments[:])
	a.sendStarts(func(signer seat.Index) []byte {
		offer := &state.offers[getPosition(a.signers, signer)]
		payload := appendUint64s(make([]byte, 0, 16+frost.CommitmentSize), offer.bootID, offer.id)
		return state.aggregate.AppendEncoding(payload)
	})
}

func (p *frostProtocol) buildKey(key *derivedKey, request *auth.Request) (frost.Key, error) {
	tweaked, err := frost.NewKey(p.curve, key.root)
	if err == nil && key.tweak != nil {
		err = tweaked.AddPlainTweak(key.tweak)
	}
	if err == nil && request.Taproot {
		err = tweaked.AddTaprootTweak(request.MerkleRoot)
	}
	return tweaked, err
}

func (p *frostProtocol) startSession(s *session, payload []byte) {
	fields := reader{data: payload}
	bootID, nonceID := fields.readUint64(), fields.readUint64()
	var aggregate frost.Commitment
	if aggregate.Decode(p.curve, fields.readRest()) != nil {
		p.service.metrics.invalidMessages.Inc()
		s.abortAttempt(0)
		return
	}
	key, err := p.buildKey(&s.key, s.request)
	if err != nil {
		s.denyRequest(apierror.New(apierror.InvalidArgument, "%v", err))
		return
	}
	values, err := frost.NewSession(&key, s.signers, &aggregate, s.request.Message)
	if err != nil {
		s.abortAttempt(0)
		return
	}
	nonce := p.issuer.takeNonce(s.getCoordinatorID(), bootID, nonceID, &s.share)
	// The reply replaces the coordinator's commitment from a stock, which is
	// refilled after the reply has left.
	s.trailer = p.issuer.issueFromStock(s.getCoordinatorID())
	if s.client == nil {
		defer p.issuer.refillStock(1)
	}
	if nonce == nil {
		s.declineAttempt(statusRetry)
		return
	}
	partial, err := values.Sign(p.service.config.Seat, &s.share.Value, nonce)
	if err != nil {
		s.declineAttempt(statusUnavailable)
		return
	}
	noncePoint := values.GetNoncePoint()
	s.sendOutput(append(partial[:], noncePoint[:]...))
}

func (p *frostProtocol) combineOutputs(a *attempt, derived *derivedKey) (*Result, seat.Set) {
	state := a.state.(*frostAttempt)
	faultySigners := a.signers.Filter(func(signer seat.Index) bool {
		output, partial := a.outputs[signer], &state.partials[getPosition(a.signers, signer)]
		copy(partial[:], output)
		return len(output) != frost.SignatureSize || new(curve.Scalar).Decode(p.curve, partial[:]) != nil
	})
	var err error
	if state.key, err = p.buildKey(derived, a.request); err != nil || faultySigners != 0 {
		return nil, faultySigners
	}
	// One signer is honest, so a nonce point on which all agree needs no recomputation.
	var noncePoint frost.NoncePoint
	hasOtherNoncePoint := func(signer seat.Index) bool {
		return frost.NoncePoint(a.outputs[signer][curve.ScalarSize:]) != noncePoint
	}
	for signer := range a.signers.All() {
		noncePoint = frost.NoncePoint(a.outputs[signer][curve.ScalarSize:])
	}
	if a.signers.Filter(hasOtherNoncePoint) != 0 {
		session, err := buildFrostSession(a)
		if err != nil {
			return nil, 0
		}
		noncePoint = session.GetNoncePoint()
		return nil, a.signers.Filter(hasOtherNoncePoint)
	}
	signature, err := state.key.AggregatePartials(noncePoint, a.request.Message, state.partials[:])
	if err != nil || !state.key.Verify(a.request.Message, signature) {
		return nil, 0
	}
	return &Result{Signature: signature, PublicKey: state.key.GetPublicKey()}, 0
}

// buildFrostSession repeats the signers' computation for a combined attempt.
func buildFrostSession(a *attempt) (frost.Session, error) {
	state := a.state.(*frostAttempt)
	return frost.NewSession(&state.key, a.signers, &state.aggregate, a.request.Message)
}

// identifyFaultySigners needs no stored public shares: the partials of the valid
// attempt imply 4 of them, which determine the others. It is exact if at most
// one signer of the valid attempt is corrupt.
func (p *frostProtocol) identifyFaultySigners(invalid, valid *attempt) seat.Set {
	var trusted [seat.Threshold]curve.Point
	for position, signer := range slices.Collect(valid.signers.All()) {
		var err error
		if trusted[position], err = recoverPublicShare(valid, signer); err != nil {
			return 0
		}
	}
	return invalid.signers.Filter(func(suspect seat.Index) bool {
		var coefficients [seat.Threshold]curve.Scalar
		for signer := range valid.signers.All() {
			coefficients[getPosition(valid.signers, signer)].SetLagrangeAt(p.curve, valid.signers, signer, curve.GetX(suspect))
		}
		implied, err := recoverPublicShare(invalid, suspect)
		return err == nil && !implied.IsEqual(new(curve.Point).SumProductsVarTime(p.curve, coefficients[:], trusted[:]))
	})
}

func recoverPublicShare(a *attempt, signer seat.Index) (curve.Point, error) {
	state, position := a.state.(*frostAttempt), getPosition(a.signers, signer)
	session, err := buildFrostSession(a)
	if err != nil {
		return curve.Point{}, err
	}
	return session.RecoverPublicShare(signer, &state.commitments[position], &state.partials[position])
}

func (p *frostProtocol) receivePayload(from seat.Index, payload []byte) {
	fields := reader{data: payload}
	switch fields.readByte() {
	case payloadNonceRequest:
		if count := decodeNonceRequest(payload); count > 0 && p.issuer != nil {
			if !p.service.submitPeerTask(from, 0, func() { p.issuer.sendActiveBatch(peerID(from), count) }) {
				p.service.sendPayload(from, p.scheme, []byte{payloadNonceRefusal})
			}
			return
		}
	case payloadNonceRefusal:
		for _, waiter := range p.pools[from].takeWaiters() {
			waiter.runTask(func() { waiter.excludeOverloadedSigner(from) })
		}
		return
	case payloadNonceBatch:
		var batch nonceBatch
		if batch.decode(&fields, frost.CommitmentSize) {
			var localGeneration uint64
			if p.issuer != nil {
				localGeneration = p.issuer.activeGeneration.Load()
			}
			for _, served := range p.pools[from].addBatch(&batch, localGeneration) {
				p.resumeAttempt(served.waiter, from, served.offer)
			}
			return
		}
	}
	p.service.metrics.invalidMessages.Inc()
}

// decodeNonceRequest returns the requested count, or 0 if payload is not a valid request.
func decodeNonceRequest(payload []byte) int {
	if len(payload) != 2 || payload[0] != payloadNonceRequest || payload[1] > maxBatchSize {
		return 0
	}
	return int(payload[1])
}

func (p *frostProtocol) changeGeneration(prepared, active uint64) {
	p.issuer.changeGeneration(prepared, active)
}

func (p *frostProtocol) eraseSecrets() { p.issuer.eraseSecrets() }
