package volepool

import (
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// A pairwise payload is a header and a body. The first kinds are those of package assisted.
//
//	invitation      |                                                       R to S
//	setup request   | request of softspoken.StartSetup |                    S to R
//	setup response  | first 32 bytes of that request | response |           R to S
//	VOLE request    | 1 to 8 times: request of vole.Start |                 R to S
//	VOLE response   | for each: sequence 8 | response of vole.Respond |     S to R
//	gadget seeds    | for each: sequence 8 | seed 32 |                      R to S
//	end             | the index from which the author holds no VOLE 8 |     between R and S
//	stale           | a shard 8 | its epoch 8 | the ID of each exchange with which S will not sign in it 8 |
//	                | also sent, without an ID, when S applies the epoch |
//	hello           | 1 in the answer |                                     to any member
//	pause           |                                                       to all members
const (
	kindInvitation = assisted.KindCount + iota
	kindSetupRequest
	kindSetupResponse
	kindVOLERequest
	kindVOLEResponse
	kindGadgetSeeds
	kindEnd
	kindStale
	kindHello
	kindPause
)

// exchangeName is chosen by R. Count is the size of a batch from helpers, and 0 for an OT setup.
type exchangeName struct {
	Receiver, Sender seat.Index
	ID               uint64
	Count            uint16
}

// getPartner returns the other endpoint, or self for a helper.
func (n exchangeName) getPartner(self seat.Index) seat.Index {
	switch self {
	case n.Receiver:
		return n.Sender
	case n.Sender:
		return n.Receiver
	}
	return self
}

type header struct {
	Kind        assisted.Kind
	Name        exchangeName
	Incarnation uint64
	// ReserveSize is the reserve that the author's own sessions need, or its minimum.
	ReserveSize uint16
}

var (
	headerSize    = binary.Size(header{})
	messagePrefix = (&wire.Message{Kind: wire.KindPairwise, Scheme: keyid.ECDSA}).Encode()
)

// allocateFrame returns room for the prefix and the header, to which a body of bodySize bytes can be appended without a copy.
func allocateFrame(bodySize int) []byte {
	return bufferpool.Get(len(messagePrefix) + headerSize + bodySize)[:len(messagePrefix)+headerSize]
}

func buildFrame(body []byte) []byte { return append(allocateFrame(len(body)), body...) }

func (p *Pool) sendMessageLocked(to seat.Index, kind assisted.Kind, name exchangeName, body []byte) {
	p.sendFrameLocked(to, kind, name, buildFrame(body))
}

// sendFrameLocked takes ownership of frame, and writes its prefix and header.
func (p *Pool) sendFrameLocked(to seat.Index, kind assisted.Kind, name exchangeName, frame []byte) {
	if p.isClosed {
		return
	}
	h := header{kind, name, p.links[to].ownIncarnation, uint16(p.getOwnReserveSizeLocked())}
	p.addEffectLocked(func() {
		if wire.AppendFixed(append(frame[:0], messagePrefix...), &h); !p.host.SendEncoded(to, frame) {
			p.updateState(func() { p.handleSendFailureLocked(to, name) })
		}
	})
}

func (p *Pool) handleSendFailureLocked(to seat.Index, name exchangeName) {
	if !p.unreachable.Has(to) {
		p.scheduleSweepLocked(sweepDelay)
	}
	p.unreachable, p.links[to].isEstablished = p.unreachable.With(to), false
	if e := p.findExchangeLocked(name); e != nil {
		if e.Receiver == p.host.Seat && e.Sender == to {
			p.revokeWaitingLeasesLocked(to)
		}
		p.endExchangeLocked(e)
	}
}

// ReceivePairwise implements signer.PairwiseProtocol.
func (p *Pool) ReceivePairwise(from seat.Index, payload []byte) {
	var h header
	name := &h.Name
	if !wire.DecodeFixed(payload[:min(len(payload), headerSize)], &h) || h.Kind > kindPause ||
		h.Kind < kindHello && (!name.Receiver.IsValid() || !name.Sender.IsValid() || name.Receiver == name.Sender || name.Count > assisted.MaxCount) {
		p.host.InvalidMessages.Add(1)
		return
	}
	p.updateState(func() {
		link := &p.links[from]
		if p.isClosed {
			return
		}
		reserveSize := min(int(h.ReserveSize), maxReserveSize)
		if p.unreachable.Has(from) || reserveSize/minBatchSize > link.peerReserveSize/minBatchSize {
			p.scheduleSweepLocked(sweepDelay)
		}
		p.unreachable, link.peerReserveSize = p.unreachable.Without(from), reserveSize
		if link.peerIncarnation == 0 {
			p.adoptMinimumLocked(reserveSize)
		} else if h.Incarnation != link.peerIncarnation {
			p.eraseLinkLocked(from)
		}
		link.peerIncarnation = h.Incarnation
		p.dispatchMessageLocked(from, h.Kind, h.Name, payload[headerSize:])
	})
}

func (p *Pool) dispatchMessageLocked(from seat.Index, kind assisted.Kind, name exchangeName, body []byte) {
	self, e, fields := p.host.Seat, p.findExchangeLocked(name), wire.Reader{Data: body}
	isPartner, isAssisted := name.getPartner(self) == from, name.Count != 0
	isStart := kind == assisted.KindOffer || kind == kindInvitation || kind == kindSetupRequest
	switch {
	case kind == kindHello:
		if len(body) == 0 {
			p.sendMessageLocked(from, kindHello, exchangeName{}, []byte{1})
		}
	case kind == kindPause:
		p.pauseHelpersLocked()
	case kind == kindStale && isPartner:
		p.handleStaleLocked(from, &fields)
	case kind == kindEnd && isPartner:
		p.handleEndLocked(from, name, fields.ReadUint64())
	case kind >= kindEnd || isAssisted != (kind < kindInvitation) || !isAssisted && !isPartner:
		p.host.InvalidMessages.Add(1)
	case e != nil && e.exchangeName != name, isStart && !p.links[from].startLimiters[name.getPartner(from)].AllowN(p.getTime(), computeStartCost(int(name.Count))):
		p.host.DroppedMessages.Add(1)
	case e != nil:
		p.submitMessageLocked(e, from, kind, body)
	case kind == assisted.KindOffer && name.Receiver != self && (from == name.Receiver || from == name.Sender),
		kind == kindInvitation && name.Sender == self && !p.isBlockedLocked(from):
		p.submitMessageLocked(p.addExchangeLocked(name), from, kind, body)
	case kind == kindVOLERequest:
		p.sendEndLocked(name, ^uint64(0))
	}
}

func (p *Pool) sendEndLocked(name exchangeName, index uint64) {
	p.sendMessageLocked(name.getPartner(p.host.Seat), kindEnd, name, wire.AppendUint64s(nil, index))
}

// handleEndLocked erases the VOLEs that the partner lacks, after the messages that have preceded its end.
func (p *Pool) handleEndLocked(from seat.Index, name exchangeName, index uint64) {
	halves := &p.links[from].sent
	if name.Receiver == p.host.Seat {
		halves = &p.links[from].received
		if name.getSource() == sourceHelpers {
			// A helper can make S give up a batch that R has finished, or would finish with its queued messages.
			p.links[from].helperFailureTime = p.getTime()
			p.endExchangesLocked(func(e *exchange) bool { return e.exchangeName == name })
		}
	}
	halves.truncateExchange(name.ID, index)
	if e := p.findExchangeLocked(name); e != nil {
		p.retireExchangeLocked(e)
	}
}
