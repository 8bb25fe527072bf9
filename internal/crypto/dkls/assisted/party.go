// Package assisted makes a batch of random VOLEs for two members with the help of the other five, and without
// oblivious transfer. It does no I/O. ../README.md defines every symbol, lists the rules, and has the security argument.
//
//	R to S and helpers, S to helpers   KindOffer      a one-time public key
//	back                               KindAnswer     another, and a confirmation of the channel key
//	R and S to helpers                 KindSeeds      sealed: the seeds of the helper's 6 triples
//	helpers to R                       KindReply      sealed: a masked product per VOLE and element
//	R to S                             KindPairSeed   sealed: the pair seed
package assisted

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// MaxCount bounds Batch.Count.
const MaxCount = 2048

// keySize is the length of a seed, a channel key and a public key.
const keySize = 32

// ErrInvalid is returned for a message that is malformed, repeated, or of another batch. It has no effect on the Party.
var ErrInvalid = errors.New("the message is not valid for this batch of helper VOLEs")

// Kind is the type of a Message.
type Kind uint8

// The kinds, in order of their use.
const (
	KindOffer Kind = iota
	KindAnswer
	KindSeeds
	KindReply
	KindPairSeed
	KindCount
)

// Message must travel on an authenticated channel.
type Message struct {
	To   seat.Index
	Kind Kind
	Body []byte
}

// Batch is what the 7 parties agree on. Sender and Receiver are different seats, and Count is from 1 to MaxCount.
type Batch struct {
	Group            [32]byte
	Sender, Receiver seat.Index
	ID               uint64
	Count            int
}

func (b *Batch) getHelpers() seat.Set { return seat.Full.Without(b.Sender).Without(b.Receiver) }

// Party is one member's state in one batch, in any role. It is not safe for concurrent use.
type Party struct {
	batch   Batch
	self    seat.Index
	context [32]byte
	// expected holds, per kind, the seats whose message is still accepted. It is empty after Erase.
	expected [KindCount]seat.Set

	offerKey    *ecdh.PrivateKey
	channelKeys [seat.Count][keySize]byte
	// An endpoint has all its own seeds. A helper has those of both endpoints for its triples.
	senderSeeds, receiverSeeds tripleSeeds
	// replySums is d' on the receiver.
	replySums []modq.Element
	// deferredMessages holds the sender's answer until every helper has answered it.
	// Otherwise one helper could let the receiver finish a batch that the sender cannot.
	deferredMessages []Message
}

// NewParty returns the state of seat self. The receiver must send the returned offers.
func NewParty(batch Batch, self seat.Index) (*Party, []Message) {
	numbers := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, batch.ID), uint16(batch.Count))
	p := &Party{batch: batch, self: self, context: oracle.Hash("helper/context", batch.Group[:], []byte{byte(batch.Sender), byte(batch.Receiver)}, numbers)}
	switch self {
	case batch.Receiver:
		p.replySums = make([]modq.Element, vole.Length*batch.Count)
		return p, p.buildOffers(seat.Full.Without(self))
	case batch.Sender:
		p.expected[KindOffer] = seat.NewSet(batch.Receiver)
	default:
		p.expected[KindOffer] = seat.NewSet(batch.Sender, batch.Receiver)
	}
	return p, nil
}

// HandleMessage returns the messages to send. The party's last step erases it, and returns an endpoint's halves.
func (p *Party) HandleMessage(from seat.Index, kind Kind, body []byte) (messages []Message, halves []vole.Half, err error) {
	if kind >= KindCount || !p.expected[kind].Has(from) {
		return nil, nil, ErrInvalid
	}
	switch kind {
	case KindOffer:
		messages, err = p.answerOffer(from, body)
	case KindAnswer:
		messages, err = p.acceptAnswer(from, body)
	case KindSeeds:
		err = p.acceptSeeds(from, body)
	case KindReply:
		err = p.acceptReply(from, body)
	case KindPairSeed:
		halves, err = p.finishSender(body)
	}
	if err != nil {
		return nil, nil, ErrInvalid
	}
	if p.expected[kind] = p.expected[kind].Without(from); !p.IsFinished() {
		return messages, nil, nil
	}
	defer p.Erase()
	switch p.self {
	case p.batch.Receiver:
		return p.finishReceiver()
	case p.batch.Sender:
		return nil, halves, nil
	}
	return []Message{p.buildReply()}, nil, nil
}

// IsFinished reports whether p accepts no further message.
func (p *Party) IsFinished() bool { return p.expected == [KindCount]seat.Set{} }

// Erase zeroes the secrets of p, and finishes it.
func (p *Party) Erase() {
	clear(p.replySums)
	*p = Party{}
}

func (p *Party) buildOffers(peers seat.Set) (messages []Message) {
	p.offerKey, p.expected[KindAnswer] = generateKey(), peers
	for triple := range triples {
		rand.Read(p.getSeeds(p.self)[triple][:])
	}
	for peer := range peers.All() {
		messages = append(messages, Message{peer, KindOffer, p.offerKey.PublicKey().Bytes()})
	}
	return messages
}

func (p *Party) answerOffer(from seat.Index, offer []byte) ([]Message, error) {
	key := generateKey()
	answer := key.PublicKey().Bytes()
	confirmation, err := p.deriveChannelKey(from, key, offer, append([]byte{byte(from), byte(p.self)}, offer...), answer)
	if err != nil {
		return nil, err
	}
	messages := []Message{{from, KindAnswer, append(answer, confirmation[:]...)}}
	if p.self == p.batch.Sender {
		p.deferredMessages = messages
		return p.buildOffers(p.batch.getHelpers()), nil
	}
	p.expected[KindSeeds] = p.expected[KindSeeds].With(from)
	return messages, nil
}

func (p *Party) acceptAnswer(from seat.Index, answer []byte) (messages []Message, _ error) {
	if len(answer) != 2*keySize {
		return nil, ErrInvalid
	}
	offer := append([]byte{byte(p.self), byte(from)}, p.offerKey.PublicKey().Bytes()...)
	confirmation, err := p.deriveChannelKey(from, p.offerKey, answer[:keySize], offer, answer[:keySize])
	if err != nil || subtle.ConstantTimeCompare(confirmation[:], answer[keySize:]) != 1 {
		return nil, ErrInvalid
	}
	switch {
	case from == p.batch.Sender:
		return nil, nil
	case p.self == p.batch.Receiver:
		p.expected[KindReply] = p.expected[KindReply].With(from)
	case p.expected[KindAnswer] == seat.NewSet(from):
		p.expected[KindPairSeed], messages = seat.NewSet(p.batch.Receiver), p.deferredMessages
	}
	seeds := make([]byte, 0, helperTripleCount*keySize+tagSize)
	for triple := range p.listTriples(from) {
		seeds = append(seeds, p.getSeeds(p.self)[triple][:]...)
	}
	return append(messages, p.sealMessage(from, KindSeeds, seeds)), nil
}

func (p *Party) acceptSeeds(from seat.Index, body []byte) error {
	seeds, err := p.openMessage(from, KindSeeds, body, helperTripleCount*keySize)
	if err != nil {
		return err
	}
	defer clear(seeds)
	for triple := range p.listTriples(p.self) {
		seeds = seeds[copy(p.getSeeds(from)[triple][:], seeds):]
	}
	return nil
}

func (p *Party) getSeeds(endpoint seat.Index) *tripleSeeds {
	if endpoint == p.batch.Sender {
		return &p.senderSeeds
	}
	return &p.receiverSeeds
}

func generateKey() *ecdh.PrivateKey { return requireValue(ecdh.X25519().GenerateKey(nil)) }

// deriveChannelKey sets the key with peer, and returns its confirmation. ECDH refuses a point of small order.
func (p *Party) deriveChannelKey(peer seat.Index, own *ecdh.PrivateKey, peerKey, seatsAndOffer, answer []byte) (confirmation [32]byte, err error) {
	public, err := ecdh.X25519().NewPublicKey(peerKey)
	if err != nil {
		return confirmation, err
	}
	shared, err := own.ECDH(public)
	if err != nil {
		return confirmation, err
	}
	defer clear(shared)
	p.channelKeys[peer] = oracle.Hash("helper/channel", p.context[:], seatsAndOffer, answer, shared)
	return oracle.Hash("helper/confirm", p.channelKeys[peer][:]), nil
}

const tagSize = 16

// zeroNonce suffices for GCM and CTR, because each key serves one message or stream.
var zeroNonce [aes.BlockSize]byte

func (p *Party) newSealer(peer seat.Index, kind Kind) cipher.AEAD {
	return requireValue(cipher.NewGCM(newCipher(oracle.Hash("helper/seal", p.channelKeys[peer][:], []byte{byte(kind)}))))
}

// sealMessage overwrites plaintext, whose capacity must include the tag.
func (p *Party) sealMessage(to seat.Index, kind Kind, plaintext []byte) Message {
	sealer := p.newSealer(to, kind)
	return Message{to, kind, sealer.Seal(plaintext[:0], zeroNonce[:sealer.NonceSize()], plaintext, nil)}
}

// openMessage overwrites body.
func (p *Party) openMessage(from seat.Index, kind Kind, body []byte, size int) ([]byte, error) {
	if len(body) != size+tagSize {
		return nil, ErrInvalid
	}
	sealer := p.newSealer(from, kind)
	return sealer.Open(body[:0], zeroNonce[:sealer.NonceSize()], body, nil)
}

func newCipher(key [keySize]byte) cipher.Block {
	defer clear(key[:])
	return requireValue(aes.NewCipher(key[:]))
}

// requireValue is for library calls that fail only on arguments that are constant here.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
