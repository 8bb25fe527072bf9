package volepool

import (
	"crypto/subtle"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// maxReservedCount bounds a setup's reserved VOLEs, for all coordinators together. Beyond it
// the oldest is erased. None returns to the pool, because its token could still spend the sender's half.
const maxReservedCount = 512

func (s *pairSetup) buildVOLEID(output *vole.ReceiverOutput) wire.VOLEID {
	return wire.VOLEID{Setup: s.id, Sequence: output.Sequence, Seed: output.Seed}
}

func (s *pairSetup) deriveVOLEKey(id *wire.VOLEID) dkls.VOLEKey {
	return oracle.Hash("vole-key", s.pairKey[:], id.Setup[:], wire.AppendUint64s(make([]byte, 0, sequenceSize), id.Sequence), id.Seed[:])
}

func (s *pairSetup) computeTag(id *wire.VOLEID) [16]byte {
	key := s.deriveVOLEKey(id)
	tag := oracle.Hash("token", key[:])
	return [16]byte(tag[:])
}

// findTokenSetupLocked returns the setup of an authentic token, if it may serve the lease.
// Tokens come from the coordinator, so an invalid one has no effect on any setup.
func (p *Pool) findTokenSetupLocked(lease *Lease, peer seat.Index, token *wire.VOLEToken) *pairSetup {
	setup := p.findSetupLocked(peer, token.ID.Setup)
	if setup == nil || lease.status.IsRevoked || !setup.scope.mayServe(lease) {
		return nil
	}
	if tag := setup.computeTag(&token.ID); subtle.ConstantTimeCompare(tag[:], token.Tag[:]) != 1 {
		return nil
	}
	return setup
}

// supplyReservedLocked gives a lease the VOLE that its token for a peer names, if that is still reserved.
func (p *Pool) supplyReservedLocked(lease *Lease, peer seat.Index) {
	token := &lease.Tokens[peer]
	setup := p.findTokenSetupLocked(lease, peer, token)
	if setup == nil {
		return
	}
	if index := slices.IndexFunc(setup.reserved, func(output *vole.ReceiverOutput) bool { return setup.buildVOLEID(output) == token.ID }); index >= 0 {
		lease.addVOLE(setup, setup.reserved[index])
		setup.reserved = slices.Delete(setup.reserved, index, index+1)
	}
}

// RedeemToken is TakeSenderOutput for a VOLE that the coordinator has named.
func (p *Pool) RedeemToken(lease *Lease, peer seat.Index, token *wire.VOLEToken) (*vole.SenderOutput, dkls.VOLEKey) {
	return p.finishSenderOutput(lease, &token.ID, func() *pairSetup { return p.findTokenSetupLocked(lease, peer, token) })
}

// ReserveVOLEs sets the tokens of offer to one unused VOLE for each peer of an open lease, where there is one.
func (p *Pool) ReserveVOLEs(lease *Lease, offer *wire.ECDSAOffer) {
	p.updateState(func() { p.reserveVOLEsLocked(lease, offer) })
}

func (p *Pool) reserveVOLEsLocked(lease *Lease, offer *wire.ECDSAOffer) {
	tokens := offer.Tokens[:]
	for peer := range lease.Peers.All() {
		setup := p.findBestSetupLocked(peer, lease)
		if setup == nil || len(setup.received) == 0 {
			continue
		}
		output := setup.takeReceived()
		setup.reserved = appendBounded(setup.reserved, output, maxReservedCount)
		id := setup.buildVOLEID(output)
		tokens[0].Sender, tokens[0].Token = peer, wire.VOLEToken{ID: id, Tag: setup.computeTag(&id)}
		tokens = tokens[1:]
		p.refillSetupLocked(setup)
	}
}
