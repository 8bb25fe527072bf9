package dkls

import (
	"crypto/rand"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// weightSize bytes give the batch of check 7 a soundness error of 2^-128.
const weightSize = 16

// inputClaim is check 7 for one peer: factors[0]*points[0] + factors[1]*points[1] = gamma + share*G.
// It proves that the peer's inputs to its VOLE are the logarithms of points.
type inputClaim struct {
	peer       seat.Index
	isAssisted bool
	points     [vole.Length]curve.Point
	gamma      curve.Point
	// These fields are secret: chi, chi*rho, and d_0 + rho*d_1.
	factors [vole.Length]secp256k1.Scalar
	share   secp256k1.Scalar
}

// deriveChallenge sets challenge to rho. The other arguments fix the differences between the sender's inputs and the logarithms of its points.
func deriveChallenge(challenge *secp256k1.Scalar, opening *transcript.Opening, key *VOLEKey) *secp256k1.Scalar {
	digest := oracle.Hash("input-challenge", key[:], opening.View[:], opening.Points[nonceIndex][:], opening.Points[keyIndex][:],
		opening.Offsets[nonceIndex][:], opening.Offsets[keyIndex][:])
	challenge.SetBytes(&digest)
	return challenge
}

// combineProducts sets sum to shares[0] + challenge*shares[1].
func combineProducts(sum *secp256k1.Scalar, shares *[vole.Length]secp256k1.Scalar, challenge *secp256k1.Scalar) {
	sum.Add(sum.Multiply(&shares[keyIndex], challenge), &shares[nonceIndex])
}

// verifyClaims checks all claims at once, and only after a failure each by itself.
func verifyClaims(claims *[peerCount]inputClaim) error {
	if isCombinationValid(claims[:]) {
		return nil
	}
	for position := range claims {
		if claim := claims[position:][:1]; !claim[0].isAssisted && !isCombinationValid(claim) {
			return &transcript.PeerError{Peer: claim[0].peer, Reason: "a VOLE input does not match its point"}
		}
	}
	return ErrAssistedVOLE
}

// isCombinationValid checks the sum of the claims, with a fresh random weight on each but the first.
// The claims are fixed by now, so a weight need not be secret.
func isCombinationValid(claims []inputClaim) bool {
	var scalars [curve.MaxProductCount]curve.Scalar
	var points [len(scalars)]curve.Point
	var share, term curve.Scalar
	defer func() {
		clear(scalars[:])
		share.Erase()
		term.Erase()
	}()
	secretCount, publicCount := len(claims)*vole.Length, len(claims)-1
	weight := secp256k1.NewScalar().One()
	for position := range claims {
		claim := &claims[position]
		if position > 0 {
			var encoding transcript.Scalar
			rand.Read(encoding[len(encoding)-weightSize:])
			weight.SetBytes(&encoding)
			scalars[secretCount+position-1].SetSecp256k1(weight)
			points[secretCount+position-1].Negate(&claim.gamma)
		}
		for i := range vole.Length {
			scalars[position*vole.Length+i].AsSecp256k1().Multiply(weight, &claim.factors[i])
			points[position*vole.Length+i] = claim.points[i]
		}
		share.AsSecp256k1().Add(share.AsSecp256k1(), term.AsSecp256k1().Multiply(weight, &claim.share))
	}
	var left, right curve.Point
	left.SumProducts(scalars[:], points[:secretCount+publicCount], publicCount)
	return left.IsEqual(right.Add(right.MultiplyBase(&share), &claims[0].gamma))
}
