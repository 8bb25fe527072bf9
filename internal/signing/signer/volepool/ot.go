package volepool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// otBatchSize VOLEs share a message, which saves system calls, wake-ups and cache misses.
	otBatchSize = 8
	// R requests the VOLEs that it uses in maxRoundTrip before it waits for a response, within these bounds. The upper one gives 3,100 per
	// second over a round trip of 66 ms. Its responses and requests have 3.7 MB, which the transport's 4 MiB per connection must hold.
	minInFlightCount, maxInFlightCount = 3 * otBatchSize, 26 * otBatchSize
	maxRoundTrip                       = 150 * time.Millisecond
	// S of every release answers maxRespondedCount requests before it gets their seeds, and each side keeps maxEarlyCount early messages.
	maxRespondedCount, maxEarlyCount = 32 * otBatchSize, 64
	// requestEchoSize is the part of a setup request, one random point, that its response repeats.
	requestEchoSize = 32
	sequenceSize    = 8
	seedSize        = len(vole.Seed{})
)

var (
	errEarlyMessage = errors.New("a message of the OT setup has overtaken another")
	errLostMessage  = errors.New("a message of the OT setup was lost")
	errLength       = errors.New("a message of the OT setup has a wrong length")
)

// otParty is one member's half of a directed OT setup. The Body of each message that it returns is a frame of allocateFrame.
type otParty struct {
	context [32]byte
	peer    seat.Index
	// expected is the kind of the next setup message, or kindVOLERequest once the setup is complete.
	expected assisted.Kind
	pairKey  [32]byte
	// nextSequence is that of the first pending VOLE.
	nextSequence uint64
	// earlyMessages wait for one that they have overtaken.
	earlyMessages []assisted.Message

	pendingSender *softspoken.PendingSender
	requestEcho   []byte
	sender        *softspoken.Sender
	responded     []vole.PendingSender

	receiver *softspoken.Receiver
	// deferredCount VOLEs are requested once the setup is complete.
	deferredCount int
	requested     []vole.PendingReceiver
}

func newOTParty(group [32]byte, name exchangeName, self seat.Index) (*otParty, []assisted.Message) {
	o := &otParty{context: oracle.Hash("setup-context", group[:], wire.AppendFixed(nil, &name)), peer: name.getPartner(self), expected: kindInvitation}
	if self == name.Sender {
		return o, nil
	}
	o.expected = kindSetupRequest
	return o, o.buildMessage(kindInvitation, allocateFrame(0))
}

func (o *otParty) buildMessage(kind assisted.Kind, frame []byte) []assisted.Message {
	return []assisted.Message{{To: o.peer, Kind: kind, Body: frame}}
}

// IsFinished implements party.
func (o *otParty) IsFinished() bool {
	return o.expected == kindVOLERequest && len(o.requested)+len(o.responded) == 0
}

// HandleMessage implements party. Any error but assisted.ErrInvalid and errLostMessage is the peer's fault.
func (o *otParty) HandleMessage(from seat.Index, kind assisted.Kind, body []byte) ([]assisted.Message, []vole.Half, error) {
	messages, halves, err := o.runStep(kind, body)
	if errors.Is(err, errEarlyMessage) {
		if len(o.earlyMessages) == maxEarlyCount || len(body) > otBatchSize*(sequenceSize+vole.ResponseSize) {
			return nil, nil, errLostMessage
		}
		o.earlyMessages = append(o.earlyMessages, assisted.Message{Kind: kind, Body: slices.Clone(body)})
		return nil, nil, nil
	}
	for remaining := len(o.earlyMessages); err == nil && remaining > 0 && len(o.earlyMessages) > 0; remaining-- {
		early := o.earlyMessages[0]
		o.earlyMessages = o.earlyMessages[1:]
		laterMessages, laterHalves, laterErr := o.HandleMessage(from, early.Kind, early.Body)
		allHalves := slices.Concat(halves, laterHalves)
		clear(halves)
		clear(laterHalves)
		if messages, halves = append(messages, laterMessages...), allHalves; !errors.Is(laterErr, assisted.ErrInvalid) {
			err = laterErr
		}
	}
	return messages, halves, err
}

func (o *otParty) runStep(kind assisted.Kind, body []byte) (messages []assisted.Message, halves []vole.Half, err error) {
	switch {
	case kind == kindVOLERequest && o.sender != nil:
		messages, err = o.answerRequests(body)
	case kind == kindVOLEResponse && o.receiver != nil:
		return o.finishReceiver(body)
	case kind == kindGadgetSeeds && o.sender != nil:
		halves, err = o.finishSender(body)
	case kind == kindVOLERequest && o.expected == kindSetupResponse:
		err = errEarlyMessage
	case kind != o.expected || kind == kindVOLERequest:
		err = assisted.ErrInvalid
	case kind == kindInvitation:
		o.pendingSender, body = softspoken.StartSetup(o.context)
		o.expected, o.requestEcho, messages = kindSetupResponse, body[:requestEchoSize], o.buildMessage(kindSetupRequest, buildFrame(body))
	case kind == kindSetupRequest:
		var response []byte
		// The setup keeps no reference to body.
		if o.receiver, response, err = softspoken.AcceptSetup(o.context, body); err == nil {
			o.expected, o.pairKey = kindVOLERequest, o.receiver.DerivePairKey()
			messages = append(o.buildMessage(kindSetupResponse, append(buildFrame(body[:requestEchoSize]), response...)), o.requestVOLEs(o.deferredCount)...)
		}
	case !bytes.HasPrefix(body, o.requestEcho):
		// The response is to a request that this member sent before a repeated invitation.
		err = errLostMessage
	default:
		if o.sender, err = o.pendingSender.Finish(body[requestEchoSize:]); err == nil {
			o.expected, o.pairKey = kindVOLERequest, o.sender.DerivePairKey()
		}
	}
	return messages, halves, err
}

func (o *otParty) requestVOLEs(count int) (messages []assisted.Message) {
	if o.receiver == nil {
		o.deferredCount += count
		return nil
	}
	for ; count > 0; count -= otBatchSize {
		body := allocateFrame(min(count, otBatchSize) * vole.RequestSize)
		for range min(count, otBatchSize) {
			processors.YieldToForeground()
			pending, extended, _ := vole.Start(body, o.receiver) // Only an erased receiver fails.
			o.requested, body = append(o.requested, pending), extended
		}
		messages = append(messages, o.buildMessage(kindVOLERequest, body)...)
	}
	return messages
}

// checkElements accepts up to maxCount elements of the given size, if the first begins with expectedSequence.
func checkElements(body []byte, size, maxCount int, expectedSequence uint64) error {
	if len(body) == 0 || len(body)%size != 0 || len(body) > otBatchSize*size {
		return errLength
	}
	switch sequence := binary.BigEndian.Uint64(body); {
	case sequence < expectedSequence:
		return assisted.ErrInvalid
	case sequence > expectedSequence || len(body) > maxCount*size:
		return errEarlyMessage
	}
	return nil
}

func (o *otParty) answerRequests(body []byte) ([]assisted.Message, error) {
	if err := checkElements(body, vole.RequestSize, maxRespondedCount-len(o.responded), o.sender.GetSequence()); err != nil {
		return nil, err
	}
	answer := allocateFrame(len(body) / vole.RequestSize * (sequenceSize + vole.ResponseSize))
	for request := range slices.Chunk(body, vole.RequestSize) {
		processors.YieldToForeground()
		pending, extended, err := vole.Respond(append(answer, request[:sequenceSize]...), o.sender, request)
		if err != nil {
			return nil, err
		}
		o.responded, answer = append(o.responded, pending), extended
	}
	return o.buildMessage(kindVOLEResponse, answer), nil
}

func (o *otParty) finishReceiver(body []byte) ([]assisted.Message, []vole.Half, error) {
	seeds := allocateFrame(otBatchSize * (sequenceSize + seedSize))
	halves, err := finishVOLEs(o, &o.requested, body, vole.ResponseSize, func(pending *vole.PendingReceiver, response []byte) (vole.Half, error) {
		half, err := pending.Finish(response)
		if err == nil {
			seeds = append(wire.AppendUint64s(seeds, o.nextSequence), half.Key[:]...)
		}
		return half, err
	})
	return o.buildMessage(kindGadgetSeeds, seeds), halves, err
}

func (o *otParty) finishSender(body []byte) ([]vole.Half, error) {
	return finishVOLEs(o, &o.responded, body, seedSize, func(pending *vole.PendingSender, seed []byte) (vole.Half, error) {
		return pending.Finish((*vole.Seed)(seed))
	})
}

// finishVOLEs removes one VOLE from queue for each element of body, and returns their halves with secret keys.
func finishVOLEs[Pending any](o *otParty, queue *[]Pending, body []byte, size int, finish func(*Pending, []byte) (vole.Half, error)) ([]vole.Half, error) {
	if err := checkElements(body, sequenceSize+size, len(*queue), o.nextSequence); err != nil {
		return nil, err
	}
	halves := make([]vole.Half, len(body)/(sequenceSize+size))
	for i := range halves {
		processors.YieldToForeground()
		half, err := finish(&(*queue)[i], body[i*(sequenceSize+size)+sequenceSize:][:size])
		if err != nil {
			clear(halves)
			return nil, err
		}
		var sequence [sequenceSize]byte
		half.Key = oracle.Hash("vole-key", o.pairKey[:], wire.AppendUint64s(sequence[:0], o.nextSequence), half.Key[:])
		halves[i], o.nextSequence = half, o.nextSequence+1
		half.Erase()
	}
	*queue = slices.Delete(*queue, 0, len(halves))
	return halves, nil
}

// Erase implements party.
func (o *otParty) Erase() {
	if o.pendingSender != nil {
		o.pendingSender.Erase()
	}
	if o.sender != nil {
		o.sender.Erase()
	}
	if o.receiver != nil {
		o.receiver.Erase()
	}
	for i := range o.requested {
		o.requested[i].Erase()
	}
	for i := range o.responded {
		o.responded[i].Erase()
	}
	clear(o.pairKey[:])
}
