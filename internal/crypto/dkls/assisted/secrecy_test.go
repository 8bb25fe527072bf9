package assisted

import (
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
)

// A batch gives correct VOLEs even if its secrets are constant or public, so these tests check the secrets themselves.

func TestRecordedOfferAndAnswerGiveNoChannelKey(t *testing.T) {
	r := runBatch(t, testBatch, nil)
	offer, answer := r.getBody(route{sender, 3, KindOffer}), r.getBody(route{3, sender, KindAnswer})[:keySize]
	for _, hasPrivateKey := range []bool{true, false} {
		thief, _ := NewParty(testBatch, sender)
		key := generateKey()
		if hasPrivateKey {
			key = r.copies[sender].offerKey
		}
		_, err := thief.deriveChannelKey(3, key, answer, append([]byte{byte(sender), 3}, offer...), answer)
		require.NoError(t, err)
		require.Equal(t, hasPrivateKey, thief.channelKeys[3] == r.copies[3].channelKeys[sender])
	}
}

// Both batches have the same ID, as a corrupt R can arrange.
func TestNoSeedMaskOffsetOrKeyStreamIsZeroOrRepeated(t *testing.T) {
	seen := map[[keySize]byte]string{{}: "zero"}
	requireNew := func(name string, value []byte) {
		require.Empty(t, seen[[keySize]byte(value)], "%s is repeated", name)
		seen[[keySize]byte(value)] = name
	}
	requireNewDifference := func(name string, a, b *secp256k1.Scalar) {
		requireNew(name, secp256k1.NewScalar().Subtract(a, b).Bytes())
	}
	for range 2 {
		r := runBatch(t, testBatch, nil)
		for triple := range triples {
			requireNew("a seed of S", r.copies[sender].senderSeeds[triple][:])
			requireNew("a seed of R", r.copies[receiver].receiverSeeds[triple][:])
		}
		for helper := range testBatch.getHelpers().All() {
			product := r.getFactor(sender, helper, 1)
			product.Multiply(product, r.getFactor(receiver, helper, lagrangeWeights[helper]))
			requireNewDifference("a mask", product, toScalar(modq.Load(r.openReply(t, helper, r.getBody(route{helper, receiver, KindReply})))))
			for _, kind := range []Kind{KindSeeds, KindReply} {
				requireNew("a key stream", r.copies[receiver].sealMessage(helper, kind, make([]byte, keySize)).Body)
			}
		}
		// 3 corrupt helpers know a' and chi'.
		a, chi := r.copies[sender].evaluateFactors(sender, 1), r.copies[receiver].evaluateFactors(receiver, 1)
		for index := range testBatch.Count {
			requireNewDifference("beta", &r.halves[receiver][index].Factors[0], toScalar(chi[index]))
			for i := range vole.Length {
				requireNewDifference("alpha", &r.halves[sender][index].Factors[i], toScalar(a[index*vole.Length+i]))
			}
		}
		for purpose := range byte(purposePair + 1) {
			stream := make([]byte, keySize)
			r.copies[sender].fillStream(stream, purpose, r.copies[sender].senderSeeds[0][:])
			requireNew("a stream of one seed", stream)
		}
	}
}
