package assisted

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Each test runs the attack of one rule of ../README.md twice. A copy of a party, or an edited message, gives
// the attacker what the rule denies it, and the attack must succeed. Against the parties themselves it must fail.
// Helpers 1 and 2 are corrupt. Rule 6 also has a test in package dkls, and rules 2, 8 and 9 have theirs in package volepool.

func toScalar(element modq.Element) *secp256k1.Scalar {
	scalar := secp256k1.NewScalar()
	element.CopyToScalar(scalar)
	return scalar
}

func divideScalars(a, b *secp256k1.Scalar) *secp256k1.Scalar {
	return secp256k1.NewScalar().Multiply(a, secp256k1.NewScalar().Invert(b))
}

// evaluateFactors returns scale times a'(x) or chi'(x) of the first VOLEs, at the party's x.
func (p *Party) evaluateFactors(endpoint seat.Index, scale int) []modq.Element {
	factors := make([]modq.Element, vole.Length*testBatch.Count)
	new(chunk).addElements(factors, p.combineFactors(endpoint, cmp.Compare(scale, 0)))
	for i := range factors {
		factors[i] = factors[i].MultiplyAdd(uint8(max(scale, -scale)), modq.Element{})
	}
	return factors
}

func (p *Party) fillStream(zeros []byte, purpose byte, seed []byte) {
	p.newStream(purpose, seed).XORKeyStream(zeros, zeros)
}

// getFactor returns a'(x) or chi'(x) of the first VOLE, at the x of member.
func (r *batchRun) getFactor(endpoint, member seat.Index, scale int) *secp256k1.Scalar {
	view := r.copies[endpoint]
	view.self = member
	return toScalar(view.evaluateFactors(endpoint, scale)[0])
}

// isFactorRevealed reports whether the corrupt helpers' values and one for helper 3 interpolate to the endpoint's factor.
func (r *batchRun) isFactorRevealed(endpoint seat.Index, third *secp256k1.Scalar) bool {
	return secp256k1.NewScalar().Sum(r.getFactor(endpoint, 1, 3), r.getFactor(endpoint, 2, -3), third).Equal(r.getFactor(endpoint, endpoint, 1)) == 1
}

func (r *batchRun) openReply(t *testing.T, helper seat.Index, body []byte) []byte {
	reply, err := r.copies[receiver].openMessage(helper, KindReply, body, len(body)-tagSize)
	require.NoError(t, err)
	return reply
}

// R is corrupt. The attacker has decrypted the recorded TLS traffic with a later copy of helper 3.
func TestRule1LaterCopyOfAHelperOpensNoSeeds(t *testing.T) {
	r, at := runBatch(t, testBatch, nil), route{sender, 3, KindSeeds}
	runAttack := func(channelKeys [seat.Count][keySize]byte) bool {
		thief, _ := NewParty(testBatch, 3)
		thief.channelKeys = channelKeys
		return thief.acceptSeeds(sender, r.getBody(at)) == nil && r.isFactorRevealed(sender, toScalar(thief.evaluateFactors(sender, 1)[0]))
	}
	require.True(t, runAttack(r.copies[3].channelKeys), "with a key that outlives the batch")
	require.False(t, runAttack(r.parties[3].channelKeys))
	require.False(t, runAttack(runBatch(t, testBatch, nil).copies[3].channelKeys), "with the key of a later batch")
	for _, seed := range r.copies[sender].senderSeeds {
		require.False(t, bytes.Contains(r.traffic[at], seed[:]))
	}
}

// R is corrupt, and asks helper 3 again with other seeds.
func TestRule3MaskServesOneReply(t *testing.T) {
	r, senderSeeds := runBatch(t, testBatch, nil), route{sender, 3, KindSeeds}
	// Without the rule, the helper keeps the mask after its reply.
	helper := r.copies[3]
	helper.receiverSeeds[0][0] ^= 1
	otherFactor := toScalar(helper.evaluateFactors(receiver, lagrangeWeights[3])[0])
	messages, _, err := helper.HandleMessage(sender, KindSeeds, r.getBody(senderSeeds))
	require.NoError(t, err)
	difference := modq.Load(r.openReply(t, 3, messages[0].Body)).Subtract(modq.Load(r.openReply(t, 3, r.getBody(route{3, receiver, KindReply}))))
	require.True(t, r.isFactorRevealed(sender, divideScalars(toScalar(difference), otherFactor.Subtract(otherFactor, r.getFactor(receiver, 3, lagrangeWeights[3])))))

	restarted, _ := NewParty(testBatch, 3)
	_, _, err = restarted.HandleMessage(sender, KindOffer, r.getBody(route{sender, 3, KindOffer}))
	require.NoError(t, err)
	for _, party := range []*Party{r.parties[3], restarted} {
		_, _, err = party.HandleMessage(sender, KindSeeds, r.getBody(senderSeeds))
		require.ErrorIs(t, err, ErrInvalid)
	}
}

// R is corrupt. It divides the difference of its two shares by its factor, which would give a_0 - a_1, and with the offsets r_i - sk_i.
func TestRule4EachElementHasItsOwnMask(t *testing.T) {
	r := runBatch(t, testBatch, nil)
	for _, hasOneMask := range []bool{true, false} {
		var difference modq.Element
		for helper := range testBatch.getHelpers().All() {
			reply := r.openReply(t, helper, r.getBody(route{helper, receiver, KindReply}))
			difference = difference.Add(modq.Load(reply)).Subtract(modq.Load(reply[modq.Size:]))
			if masks := make([]byte, 2*modq.Size); hasOneMask {
				r.copies[sender].fillStream(masks, purposeMask, r.copies[sender].channelKeys[helper][:])
				difference = difference.Add(modq.Load(masks)).Subtract(modq.Load(masks[modq.Size:]))
			}
		}
		a := r.copies[sender].evaluateFactors(sender, 1)
		require.Equal(t, hasOneMask, divideScalars(toScalar(difference), r.getFactor(receiver, receiver, 1)).Equal(toScalar(a[0].Subtract(a[1]))) == 1)
	}
}

// S is corrupt, and needs the reply of helper 3.
func TestRule5OnlyTheReceiverGetsAReply(t *testing.T) {
	r := runBatch(t, testBatch, func(r *batchRun, at route, _ []byte) {
		for impostor := range seat.Full.Without(at.from).All() {
			if at.kind != KindOffer || impostor != sender && impostor != receiver {
				_, _, err := r.parties[at.to].HandleMessage(impostor, at.kind, r.getBody(at))
				require.ErrorIs(t, err, ErrInvalid, "seat %d relays %+v", impostor, at)
			}
		}
		require.True(t, at.kind != KindReply || at.to == receiver)
	})
	runAttack := func(view *Party) bool {
		body, mask := r.getBody(route{3, receiver, KindReply}), make([]byte, modq.Size)
		reply, err := view.openMessage(3, KindReply, body, len(body)-tagSize)
		r.copies[sender].fillStream(mask, purposeMask, r.copies[sender].channelKeys[3][:])
		return err == nil && r.isFactorRevealed(receiver, divideScalars(toScalar(modq.Load(reply).Add(modq.Load(mask))), r.getFactor(sender, 3, lagrangeWeights[3])))
	}
	require.True(t, runAttack(&r.copies[receiver]), "with the reply")
	require.False(t, runAttack(&r.copies[sender]))
}

// Even R's whole state before the last reply does not determine the keys.
func TestRule6PairSeedIsDrawnAfterTheLastReply(t *testing.T) {
	r := runBatch(t, testBatch, func(r *batchRun, at route, _ []byte) {
		require.True(t, at.kind != KindReply || r.traffic[route{receiver, sender, KindPairSeed}] == nil && r.halves[receiver] == nil)
	})
	_, halves, err := r.copies[receiver].HandleMessage(5, KindReply, r.getBody(route{5, receiver, KindReply}))
	require.NoError(t, err)
	require.NotEqual(t, r.halves[receiver][0].Key, halves[0].Key)
}

// The attacker copies S after it has used its halves. They would turn the recorded offsets into its nonce and share.
func TestRule7LaterCopyOfAnEndpointGivesNoUsedVOLE(t *testing.T) {
	r := runBatch(t, testBatch, nil)
	runAttack := func(copied Party) bool {
		_, halves, err := copied.HandleMessage(receiver, KindPairSeed, r.getBody(route{receiver, sender, KindPairSeed}))
		return err == nil && halves[0].Factors[1].Equal(&r.halves[sender][0].Factors[1]) == 1
	}
	require.True(t, runAttack(r.copies[sender]), "with the seeds")
	require.False(t, runAttack(*r.parties[sender]))
	for _, party := range r.parties {
		require.Zero(t, *party)
	}
}
