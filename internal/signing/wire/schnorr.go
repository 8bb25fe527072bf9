package wire

import (
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The payloads of FROST:
//
//	start  | boot ID 8 | nonce ID 8 | aggregate commitment |
//	output | partial signature 32 | nonce point 32 |
//	offer  | boot ID 8 | active generation 8 | generation 8 | first nonce ID 8 | commitments ... |
const (
	// MaxOfferCount bounds the commitments in one NonceBatch.
	MaxOfferCount = 32
	// SpareOfferCount is the least number of commitments that a coordinator gets ahead of its attempts.
	SpareOfferCount = 2
	// NonceWindow bounds a signer's secret nonces per coordinator: issuing a nonce
	// erases the one whose ID is lower by NonceWindow.
	NonceWindow = 1024
	// NonceBatchHeaderSize precedes the commitments of an offer.
	NonceBatchHeaderSize = 32
)

// NonceBatch carries commitments with consecutive IDs. An empty one announces
// only the active generation.
type NonceBatch struct {
	BootID, ActiveGeneration, Generation, FirstID uint64
	Commitments                                   []byte
}

// Encode returns the payload of an offer.
func (b *NonceBatch) Encode() []byte { return b.AppendEncoding(nil) }

// AppendEncoding appends the payload of an offer to data.
func (b *NonceBatch) AppendEncoding(data []byte) []byte {
	return append(AppendUint64s(data, b.BootID, b.ActiveGeneration, b.Generation, b.FirstID), b.Commitments...)
}

// Decode reports whether payload is well formed. It does not decode the commitments.
func (b *NonceBatch) Decode(payload []byte) bool {
	fields := Reader{Data: payload}
	b.BootID, b.ActiveGeneration, b.Generation, b.FirstID = fields.ReadUint64(), fields.ReadUint64(), fields.ReadUint64(), fields.ReadUint64()
	b.Commitments = fields.ReadRest()
	return fields.IsComplete() && len(b.Commitments)%frost.CommitmentSize == 0 && len(b.Commitments) <= MaxOfferCount*frost.CommitmentSize
}

// BuildFrostKey applies the request's tweaks to the key.
func BuildFrostKey(request *auth.Request, key *DerivedKey) (frost.Key, error) {
	tweaked, err := frost.NewKey(request.KeyID.Scheme.GetCurve(), key.Root)
	if err == nil && key.Tweak != nil {
		err = tweaked.AddPlainTweak(key.Tweak)
	}
	if err == nil && request.Taproot {
		err = tweaked.AddTaprootTweak(request.MerkleRoot)
	}
	return tweaked, err
}
