package coordinator

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// frostProtocol signs for Ed25519 or BIP-340 in one round trip.
type frostProtocol struct {
	owner  *Coordinator
	scheme keyid.Scheme
	curve  curve.ID
	// pools holds the commitments that each signer has sent to this coordinator.
	pools [seat.Count]noncePool
}

// frostAttempt is the coordinator's state. Its arrays are in order of seat. Commitments stay encoded, in a quarter of the memory.
type frostAttempt struct {
	offers    [seat.Threshold]nonceOffer
	aggregate [frost.CommitmentSize]byte
	partials  [seat.Threshold]frost.Partial
	key       frost.Key
}

func newFrostProtocol(owner *Coordinator, scheme keyid.Scheme) *frostProtocol {
	p := &frostProtocol{owner: owner, scheme: scheme, curve: scheme.GetCurve()}
	for signer := range p.pools {
		p.pools[signer] = noncePool{isRunning: owner.machine.IsRunning}
	}
	return p
}

func (p *frostProtocol) prepareLocked(a *attempt, action policy.Prepare) {
	state := &frostAttempt{}
	a.state = state
	// A guess that the signers are about to switch epochs is made only once.
	var switchGeneration uint64
	if len(a.call.attempts) == 1 {
		switchGeneration = a.local.SwitchGeneration
	}
	spareCount := 1
	switch isClient := p.owner.local == nil; {
	case isClient && action.Credits == 1:
		// The signers are congested, and the reply brings the nonce for the only next attempt.
		spareCount = 0
	case isClient && len(p.owner.calls) > 1:
		spareCount = minClientPoolSize
	}
	for signer := range a.signers.All() {
		p.pools[signer].spareCount = spareCount
		offer, isFound, requestCount := p.pools[signer].takeOffer(a, switchGeneration)
		state.offers[a.signers.GetPosition(signer)] = offer
		if !isFound {
			a.awaited = a.awaited.With(signer)
		}
		p.requestOffersLocked(signer, int(requestCount), a.id)
	}
	if a.awaited != 0 {
		p.owner.Counters.NonceWaits.Add(1)
	}
}

func (p *frostProtocol) prefetchLocked(action policy.Prefetch) {
	for signer := range action.Signers.All() {
		p.requestOffersLocked(signer, action.Count-len(p.pools[signer].active), 0)
	}
}

func (p *frostProtocol) requestOffersLocked(signer seat.Index, count int, attemptID uint64) {
	for ; count > 0; count -= wire.MaxOfferCount {
		request := &wire.Message{Kind: wire.KindOfferRequest, Scheme: p.scheme, Payload: []byte{byte(min(count, wire.MaxOfferCount))}}
		p.owner.addTaskLocked(func() { p.owner.sendMessage(signer, request, attemptID) })
	}
}

func (p *frostProtocol) buildPayloads(a *attempt) (payloads [seat.Count][]byte, faultySigners seat.Set) {
	state := a.state.(*frostAttempt)
	var commitments [seat.Threshold]frost.Commitment
	faultySigners = a.signers.Filter(func(signer seat.Index) bool {
		position := a.signers.GetPosition(signer)
		return commitments[position].Decode(p.curve, state.offers[position].commitment[:]) != nil
	})
	if faultySigners != 0 {
		return payloads, faultySigners
	}
	aggregate := frost.AggregateCommitments(commitments[:])
	aggregate.AppendEncoding(state.aggregate[:0])
	for signer := range a.signers.All() {
		offer := &state.offers[a.signers.GetPosition(signer)]
		payloads[signer] = append(wire.AppendUint64s(make([]byte, 0, 16+frost.CommitmentSize), offer.bootID, offer.id), state.aggregate[:]...)
	}
	return payloads, 0
}

func (p *frostProtocol) combineOutputs(a *attempt, derived *wire.DerivedKey) (*Result, seat.Set) {
	state := a.state.(*frostAttempt)
	faultySigners := a.signers.Filter(func(signer seat.Index) bool {
		output, partial := a.outputs[signer], &state.partials[a.signers.GetPosition(signer)]
		copy(partial[:], output)
		return len(output) != frost.SignatureSize || new(curve.Scalar).Decode(p.curve, partial[:]) != nil
	})
	var err error
	if state.key, err = wire.BuildFrostKey(a.request, derived); err != nil || faultySigners != 0 {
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
	state, aggregate := a.state.(*frostAttempt), new(frost.Commitment)
	if err := aggregate.Decode(a.request.KeyID.Scheme.GetCurve(), state.aggregate[:]); err != nil {
		return frost.Session{}, err
	}
	return frost.NewSession(&state.key, a.signers, aggregate, a.request.Message)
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
			coefficients[valid.signers.GetPosition(signer)].SetLagrangeAt(p.curve, valid.signers, signer, curve.GetX(suspect))
		}
		implied, err := recoverPublicShare(invalid, suspect)
		return err == nil && !implied.IsEqual(new(curve.Point).SumProductsVarTime(p.curve, coefficients[:], trusted[:]))
	})
}

func recoverPublicShare(a *attempt, signer seat.Index) (curve.Point, error) {
	state, position, commitment := a.state.(*frostAttempt), a.signers.GetPosition(signer), new(frost.Commitment)
	session, err := buildFrostSession(a)
	if err = cmp.Or(err, commitment.Decode(a.request.KeyID.Scheme.GetCurve(), state.offers[position].commitment[:])); err != nil {
		return curve.Point{}, err
	}
	return session.RecoverPublicShare(signer, commitment, &state.partials[position])
}

func (p *frostProtocol) receiveOfferLocked(from seat.Index, payload []byte) (isValid bool) {
	var batch wire.NonceBatch
	if !batch.Decode(payload) {
		return false
	}
	pool, knownBootID := &p.pools[from], p.pools[from].bootID
	if knownBootID != 0 && !isSameBoot(knownBootID, batch.BootID) {
		p.owner.getECDSA().pool.dropMember(from)
		p.owner.getECDSA().scheduleRefillLocked()
	}
	for _, served := range pool.addBatch(&batch, p.owner.getActiveGeneration()) {
		a := served.waiter
		a.state.(*frostAttempt).offers[a.signers.GetPosition(from)], a.awaited = served.offer, a.awaited.Without(from)
		p.owner.reportPreparationLocked(a)
	}
	// A renewed connection brings one nonce, whatever the client has used before. A member that has restarted is busy with all its clients.
	if pool.bootID != knownBootID && isSameBoot(knownBootID, pool.bootID) {
		p.requestOffersLocked(from, pool.spareCount+1-len(pool.active), 0)
	}
	return true
}

// discardOutdatedOffersLocked handles a refresh of the request's shard that has not yet been announced to this client.
// The members outside the attempt have refreshed too, and each would spoil another attempt with its old nonce.
func (p *frostProtocol) discardOutdatedOffersLocked(from seat.Index, reply *wire.Message) {
	var batch wire.NonceBatch
	if a := p.owner.attempts[reply.AttemptID]; a != nil && batch.Decode(reply.Trailer) && batch.ActiveGeneration > p.pools[from].activeGeneration {
		for member := range (seat.Full &^ a.signers).All() {
			p.pools[member].active = nil
		}
	}
}
