package adversary

import (
	"crypto/aes"
	"crypto/cipher"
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

// The layout and the purposes of the PRF streams of docs/ecdsa.md, "VOLEs from helpers".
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

// batchName is the part of a pairwise message's header that names its exchange.
type batchName struct {
	Receiver, Sender seat.Index
	ID               uint64
	Count            uint16
}

// recordedBatch holds the sender's channels of one batch, by its peer.
type recordedBatch struct {
	confirmations [seat.Count][32]byte
	// sealed holds the seeds for each helper, and the pair seed from the receiver.
	sealed    [seat.Count][]byte
	isDerived bool
}

// Opening is a signer's round 2 of ECDSA, in which a VOLE masks its additive share.
type Opening struct {
	Signer seat.Index
	Epoch  EpochID
	// mask is the VOLE's factor times G.
	mask transcript.Point
}

// VOLEs derives the masks of ECDSA signers from copied halves, and from copied channel keys and recorded traffic.
type VOLEs struct {
	scope    roster.Scope
	batches  map[batchName]*recordedBatch
	openings []Opening
	// channelKeys is indexed by the confirmation, and masks by the factor times G. A mask is true if it was derived from traffic.
	channelKeys map[[32]byte][32]byte
	masks       map[transcript.Point]bool
	halves      map[[32]byte]bool
}

// NewVOLEs returns the state before any traffic.
func NewVOLEs(scope roster.Scope) *VOLEs {
	return &VOLEs{
		scope: scope, batches: map[batchName]*recordedBatch{}, channelKeys: map[[32]byte][32]byte{},
		masks: map[transcript.Point]bool{}, halves: map[[32]byte]bool{},
	}
}

// AddPairwiseMessage records the payload of a message of kind wire.KindPairwise. It reports whether its sender holds channel keys.
func (v *VOLEs) AddPairwiseMessage(from, to seat.Index, payload []byte) (hasChannelKeys bool) {
	var header struct {
		Kind        assisted.Kind
		Name        batchName
		Incarnation uint64
		ReserveSize uint16
	}
	size, err := binary.Decode(payload, binary.BigEndian, &header)
	requireNoError(err)
	name, body, peer := header.Name, payload[size:], from+to-header.Name.Sender
	if header.Kind < assisted.KindCount && (from == name.Sender || to == name.Sender) {
		if v.batches[name] == nil {
			v.batches[name] = &recordedBatch{}
		}
		switch header.Kind {
		case assisted.KindAnswer:
			v.batches[name].confirmations[peer] = [32]byte(body[32:])
		case assisted.KindSeeds, assisted.KindPairSeed:
			v.batches[name].sealed[peer] = body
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
	v.openings = append(v.openings, Opening{Signer: signer, Epoch: id, mask: mask.Subtract(&mask, new(curve.Point).MultiplyBase(&offset)).EncodeSEC1()})
}

// AddChannelKey adds a value that may be a channel key.
func (v *VOLEs) AddChannelKey(key [32]byte) {
	if key != [32]byte{} {
		v.channelKeys[oracle.Hash("helper/confirm", key[:])] = key
	}
}

// AddHalf adds a half of a VOLE from either source.
func (v *VOLEs) AddHalf(half *vole.Half) {
	factor := new(curve.Scalar).SetSecp256k1(&half.Factors[keyIndex])
	if !factor.IsZero() && !v.halves[factor.Encode()] {
		v.halves[factor.Encode()] = true
		if point := new(curve.Point).MultiplyBase(factor).EncodeSEC1(); !v.masks[point] {
			v.masks[point] = false
		}
	}
}

// ListUnmaskedOpenings returns the openings whose additive share the adversary knows,
// and the number of them for which it needs no copied half.
func (v *VOLEs) ListUnmaskedOpenings() (openings []Opening, derivedCount int) {
	for name, batch := range v.batches {
		batch.isDerived = batch.isDerived || v.deriveMasks(name, batch)
	}
	for _, opening := range v.openings {
		isDerived, isKnown := v.masks[opening.mask]
		if isKnown {
			openings = append(openings, opening)
		}
		if isDerived {
			derivedCount++
		}
	}
	return openings, derivedCount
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
func (v *VOLEs) deriveMasks(name batchName, batch *recordedBatch) (isDerived bool) {
	pairSeed, seeds, helpers := v.openChannel(batch, name.Receiver, assisted.KindPairSeed), map[[2]int][]byte{}, seat.Full.Without(name.Sender).Without(name.Receiver)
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
	group := codec.ComputeDigest("ecdsa-group", v.scope.ClusterID, v.scope.Group)
	numbers := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, name.ID), name.Count)
	context := oracle.Hash("helper/context", group[:], []byte{byte(name.Sender), byte(name.Receiver)}, numbers)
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
		factor := new(curve.Scalar).SetUint64(curve.Secp256k1, 0)
		element.CopyToScalar(factor.AsSecp256k1())
		v.masks[new(curve.Point).MultiplyBase(factor).EncodeSEC1()] = true
	}
	return true
}
