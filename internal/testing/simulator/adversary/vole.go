package adversary

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The layout and the purposes of the PRF streams of crypto/dkls/README.md, "VOLEs from helpers".
const (
	purposeSenderFactor = 0
	purposePair         = 3
	pairStreamSize      = (vole.Length+1)*modq.Size + 32
	// keyIndex selects the product of a VOLE that masks the additive share of the key.
	keyIndex = 1
)

// helperTriples holds the 2 helpers outside each triple, by their positions among the 5, in the order of the seeds.
var helperTriples = func() (pairs [][2]int) {
	for first := range 5 {
		for second := first + 1; second < 5; second++ {
			pairs = append(pairs, [2]int{first, second})
		}
	}
	return pairs
}()

// exchangeName is the part of a pairwise message's header that names its exchange.
type exchangeName struct {
	Receiver, Sender seat.Index
	ID               uint64
	Count            uint16
}

// recordedBatch holds the sender's channels of one batch, by its peer.
type recordedBatch struct {
	confirmations [seat.Count][32]byte
	// sealed holds the seeds for each helper, and the pair seed from the receiver.
	sealed [seat.Count][]byte
	// senderAnswer is the public key with which the sender has answered the receiver's offer.
	senderAnswer []byte
	// senderSeeds and receiverOfferKey are from copies of the batch's parties.
	senderSeeds      map[[2]int][]byte
	receiverOfferKey *ecdh.PrivateKey
	isDerived        bool
}

// Origin says how the adversary has obtained a mask.
type Origin string

// The origins. The last two need recorded traffic.
const (
	OriginHalf  Origin = "a copied half"
	OriginBatch Origin = "the secrets of a batch"
	OriginSetup Origin = "an OT setup"
)

// Opening is a signer's round 2 of ECDSA. One VOLE masks its additive share, and another its part of the inversion mask.
type Opening struct {
	Signer seat.Index
	Epoch  EpochID
	// Origin and Role describe the mask that the adversary knows.
	Origin Origin
	Role   string
	// senderMask is the sender's factor times G, and received is the VOLE in which the signer is the receiver.
	senderMask transcript.Point
	received   wire.VOLEID
}

// VOLEs derives the masks of ECDSA signers from copied halves, and from recorded traffic with the secrets of batches and OT setups.
type VOLEs struct {
	scope        roster.Scope
	batches      map[exchangeName]*recordedBatch
	setups       map[exchangeName]map[uint64]recordedVOLE
	copiedSetups map[setupCopy]*copiedSetup
	openings     []Opening
	// channelKeys is indexed by the confirmation, and senderMasks by the factor times G.
	channelKeys   map[[32]byte][32]byte
	senderMasks   map[transcript.Point]Origin
	receiverMasks map[wire.VOLEID]Origin
	halves        map[[32]byte]bool
}

// NewVOLEs returns the state before any traffic.
func NewVOLEs(scope roster.Scope) *VOLEs {
	return &VOLEs{
		scope: scope, batches: map[exchangeName]*recordedBatch{}, setups: map[exchangeName]map[uint64]recordedVOLE{}, copiedSetups: map[setupCopy]*copiedSetup{},
		channelKeys: map[[32]byte][32]byte{}, senderMasks: map[transcript.Point]Origin{}, receiverMasks: map[wire.VOLEID]Origin{}, halves: map[[32]byte]bool{},
	}
}

func (v *VOLEs) getBatch(name exchangeName) *recordedBatch {
	if v.batches[name] == nil {
		v.batches[name] = &recordedBatch{senderSeeds: map[[2]int][]byte{}}
	}
	return v.batches[name]
}

// AddPairwiseMessage records the payload of a message of kind wire.KindPairwise. It reports whether its sender holds channel keys or a setup.
func (v *VOLEs) AddPairwiseMessage(from, to seat.Index, payload []byte) (hasSecrets bool) {
	var header struct {
		Kind        assisted.Kind
		Name        exchangeName
		Incarnation uint64
		ReserveSize uint16
	}
	size, err := binary.Decode(payload, binary.BigEndian, &header)
	requireNoError(err)
	name, body, peer := header.Name, payload[size:], from+to-header.Name.Sender
	if elementSizes[header.Kind] != 0 {
		v.addSetupMessage(name, header.Kind, body)
		return true
	}
	if from == name.Sender || to == name.Sender {
		switch header.Kind {
		case assisted.KindAnswer:
			if v.getBatch(name).confirmations[peer] = [32]byte(body[32:]); peer == name.Receiver {
				v.batches[name].senderAnswer = body[:32]
			}
		case assisted.KindSeeds, assisted.KindPairSeed:
			v.getBatch(name).sealed[peer] = body
		}
	}
	return header.Kind == assisted.KindAnswer || header.Kind == assisted.KindSeeds
}

// AddRoundMessage records the payload of a message between the signers of an epoch.
func (v *VOLEs) AddRoundMessage(signer seat.Index, id EpochID, payload []byte) {
	var message wire.ECDSAOpening
	if len(payload) == 0 || payload[0] != wire.RoundOpening || !wire.DecodeFixed(payload[1:], &message) {
		return
	}
	var offset curve.Scalar
	requireNoError(offset.Decode(curve.Secp256k1, message.Opening.Offsets[keyIndex][:]))
	mask := new(transcript.Decoder).DecodePoint(&message.Opening.Points[keyIndex])
	v.openings = append(v.openings, Opening{
		Signer: signer, Epoch: id, received: message.VOLE, senderMask: mask.Subtract(&mask, new(curve.Point).MultiplyBase(&offset)).EncodeSEC1(),
	})
}

// AddChannelKey adds a value that may be a channel key.
func (v *VOLEs) AddChannelKey(key [32]byte) {
	if key != [32]byte{} {
		v.channelKeys[oracle.Hash("helper/confirm", key[:])] = key
	}
}

// AddParty adds the secrets of one member's party in a batch. Those that it lacks are zero.
func (v *VOLEs) AddParty(holder seat.Index, id assisted.Batch, senderSeeds [10][32]byte, offerKey *ecdh.PrivateKey) {
	batch := v.getBatch(exchangeName{id.Receiver, id.Sender, id.ID, uint16(id.Count)})
	if holder == id.Receiver && offerKey != nil {
		batch.receiverOfferKey = offerKey
	}
	for triple, outside := range helperTriples {
		if senderSeeds[triple] != [32]byte{} {
			batch.senderSeeds[outside] = senderSeeds[triple][:]
		}
	}
}

// AddSenderHalf adds a half of a VOLE from either source. A receiver's half has no effect.
func (v *VOLEs) AddSenderHalf(half *vole.Half) {
	factor := new(curve.Scalar).SetSecp256k1(&half.Factors[keyIndex])
	if !factor.IsZero() && !v.halves[factor.Encode()] {
		v.halves[factor.Encode()] = true
		if point := new(curve.Point).MultiplyBase(factor).EncodeSEC1(); v.senderMasks[point] == "" {
			v.senderMasks[point] = OriginHalf
		}
	}
}

// AddReceiverHalf adds the receiver's half of the named VOLE.
func (v *VOLEs) AddReceiverHalf(id wire.VOLEID) {
	v.receiverMasks[id] = cmp.Or(v.receiverMasks[id], OriginHalf)
}

func (v *VOLEs) addSenderMask(element modq.Element, origin Origin) {
	factor := new(curve.Scalar).SetUint64(curve.Secp256k1, 0)
	element.CopyToScalar(factor.AsSecp256k1())
	v.senderMasks[new(curve.Point).MultiplyBase(factor).EncodeSEC1()] = origin
}

// ListUnmaskedOpenings returns an opening for each of its two masks that the adversary knows.
func (v *VOLEs) ListUnmaskedOpenings() (openings []Opening) {
	for name, batch := range v.batches {
		batch.isDerived = batch.isDerived || v.deriveMasks(name, batch)
	}
	v.replaySetups()
	for _, opening := range v.openings {
		if opening.Role, opening.Origin = "sender", v.senderMasks[opening.senderMask]; opening.Origin != "" {
			openings = append(openings, opening)
		}
		if opening.Role, opening.Origin = "receiver", v.receiverMasks[opening.received]; opening.Origin != "" {
			openings = append(openings, opening)
		}
	}
	return openings
}

func newCipher(key [32]byte) cipher.Block {
	block, err := aes.NewCipher(key[:])
	requireNoError(err)
	return block
}

// openChannel returns the plaintext that the sender has exchanged with peer, or nil.
func (v *VOLEs) openChannel(batch *recordedBatch, peer seat.Index, kind assisted.Kind) []byte {
	key, isKnown := v.channelKeys[batch.confirmations[peer]]
	if !isKnown || batch.sealed[peer] == nil {
		return nil
	}
	sealer, err := cipher.NewGCM(newCipher(oracle.Hash("helper/seal", key[:], []byte{byte(kind)})))
	requireNoError(err)
	plaintext, err := sealer.Open(nil, make([]byte, sealer.NonceSize()), batch.sealed[peer], nil)
	requireNoError(err)
	return plaintext
}

// deriveMasks computes the sender's factors of a batch, if it has the pair seed and the seeds of all triples.
func (v *VOLEs) deriveMasks(name exchangeName, batch *recordedBatch) (isDerived bool) {
	group := codec.ComputeDigest("ecdsa-group", v.scope.ClusterID, v.scope.Group)
	numbers := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, name.ID), name.Count)
	context := oracle.Hash("helper/context", group[:], []byte{byte(name.Sender), byte(name.Receiver)}, numbers)
	if key := batch.receiverOfferKey; key != nil && batch.senderAnswer != nil {
		answer, err := ecdh.X25519().NewPublicKey(batch.senderAnswer)
		requireNoError(err)
		shared, err := key.ECDH(answer)
		requireNoError(err)
		offer := append([]byte{byte(name.Receiver), byte(name.Sender)}, key.PublicKey().Bytes()...)
		v.AddChannelKey(oracle.Hash("helper/channel", context[:], offer, batch.senderAnswer, shared))
		batch.receiverOfferKey = nil
	}
	pairSeed, seeds, helpers := v.openChannel(batch, name.Receiver, assisted.KindPairSeed), batch.senderSeeds, seat.Full.Without(name.Sender).Without(name.Receiver)
	for helper := range helpers.All() {
		plaintext, position := v.openChannel(batch, helper, assisted.KindSeeds), helpers.GetPosition(helper)
		for _, outside := range helperTriples {
			if plaintext != nil && position != outside[0] && position != outside[1] {
				seeds[outside], plaintext = plaintext[:32], plaintext[32:]
			}
		}
	}
	if pairSeed == nil || len(seeds) < len(helperTriples) {
		return false
	}
	factors := make([]modq.Element, name.Count)
	addStream := func(weight int, purpose byte, seed []byte, stride int) {
		stream := make([]byte, len(factors)*stride)
		cipher.NewCTR(newCipher(oracle.Hash("helper/prf", context[:], []byte{purpose}, seed)), make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
		for i := range factors {
			factors[i] = modq.Load(stream[i*stride+keyIndex*modq.Size:]).MultiplyAdd(uint8(weight), factors[i])
		}
	}
	addStream(1, purposePair, pairSeed, pairStreamSize)
	for outside, seed := range seeds {
		addStream((outside[0]+1)*(outside[1]+1), purposeSenderFactor, seed, vole.Length*modq.Size)
	}
	for _, element := range factors {
		v.addSenderMask(element, OriginBatch)
	}
	return true
}
