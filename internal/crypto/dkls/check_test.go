package dkls

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// findSuspect alters the openings for seat 0, and returns the peer that its check 7 names.
func findSuspect(t *testing.T, g *testGroup, alter func(s *testSession, shares *[seat.Count][vole.Length]secp256k1.Scalar)) seat.Index {
	var shares [seat.Count][vole.Length]secp256k1.Scalar
	_, err := g.signStatement(g.newStatement(firstSigners), func(s *testSession, round int) {
		for peer := range firstSigners.Without(0).All() {
			if round == 1 {
				shares[peer] = s.pairs[peer][0].Sent.Shares
			}
		}
		if round == 2 {
			alter(s, &shares)
		}
	})
	require.ErrorContains(t, err, "a VOLE input does not match its point")
	fault, _ := errors.AsType[*transcript.PeerError](err)
	return fault.Peer
}

func shiftOffset(offset *transcript.Scalar, term *secp256k1.Scalar) {
	sum := new(transcript.Decoder).DecodeScalar(secp256k1.NewScalar(), offset)
	*offset = transcript.Scalar(sum.Add(sum, term).Bytes())
}

// The sender shifts its inputs so that their combination under the honest challenge is unchanged.
// It then sends the honest Gamma, or the right one for the new challenge.
func TestInputErrorsCannotCancelUnderTheChallenge(t *testing.T) {
	g := newTestGroup(t)
	for peer := range firstSigners.Without(0).All() {
		for _, updatesGamma := range []bool{false, true} {
			require.Equal(t, peer, findSuspect(t, g, func(s *testSession, shares *[seat.Count][vole.Length]secp256k1.Scalar) {
				opening, key := &s.openings[0][peer], &s.pairs[peer][0].SentKey
				challenge := deriveChallenge(secp256k1.NewScalar(), opening, key)
				shiftOffset(&opening.Offsets[nonceIndex], challenge.Negate(challenge))
				shiftOffset(&opening.Offsets[keyIndex], secp256k1.NewScalar().One())
				if share := secp256k1.NewScalar(); updatesGamma {
					combineProducts(share, &shares[peer], deriveChallenge(secp256k1.NewScalar(), opening, key))
					opening.Gamma = transcript.Point(secp256k1.NewIdentityPoint().ScalarBaseMult(share).UncompressedBytes())
				}
			}))
		}
	}
}

func TestErrorsOfTwoPeersCannotCancelInTheBatch(t *testing.T) {
	g := newTestGroup(t)
	for _, peers := range [][2]seat.Index{{1, 2}, {1, 3}, {2, 3}} {
		require.Equal(t, peers[0], findSuspect(t, g, func(s *testSession, _ *[seat.Count][vole.Length]secp256k1.Scalar) {
			term := secp256k1.NewGeneratorPoint()
			for _, peer := range peers {
				gamma, err := secp256k1.NewPointFromBytes(s.openings[0][peer].Gamma[:])
				require.NoError(t, err)
				s.openings[0][peer].Gamma = transcript.Point(gamma.Add(gamma, term.Negate(term)).UncompressedBytes())
			}
		}))
	}
}

func TestChallengeCoversEveryValueThatFixesTheInputs(t *testing.T) {
	var opening transcript.Opening
	var key VOLEKey
	fields := listFields(&opening)
	challenges := map[string]bool{string(deriveChallenge(secp256k1.NewScalar(), &opening, &key).Bytes()): true}
	for _, field := range [][]byte{key[:], fields["View"], fields["Points0"], fields["Points1"], fields["Offsets0"], fields["Offsets1"]} {
		field[0] ^= 1
		challenges[string(deriveChallenge(secp256k1.NewScalar(), &opening, &key).Bytes())] = true
	}
	require.Len(t, challenges, 7)
}

// A sender that knows the VOLE's key before it fixes its factors chooses errors that cancel under rho.
func TestRule6SenderCannotChooseItsInputsAfterTheChallenge(t *testing.T) {
	const sender, receiver = 1, 0
	g := newTestGroup(t)
	for _, knowsKey := range []bool{true, false} {
		s := g.newSession(g.newStatement(seat.NewSet(0, 1, 2, 3)))
		s.precomputeSecrets()
		s.runCommitRound()
		require.NoError(t, s.runOpenRound())
		pair, predictedKey := &s.pairs[receiver][sender], new(VOLEKey)
		if knowsKey {
			predictedKey = &pair.ReceivedKey
		}
		// The errors of a_0 and a_1 are -rho and 1, and each adds chi times itself to d.
		shift, half := deriveChallenge(secp256k1.NewScalar(), &s.openings[receiver][sender], predictedKey), pair.Received
		half.Shares[nonceIndex].Subtract(&half.Shares[nonceIndex], shift.Multiply(shift, &half.Factors[0]))
		half.Shares[keyIndex].Add(&half.Shares[keyIndex], &half.Factors[0])
		require.Equal(t, knowsKey, s.runFinishRound() == nil)
	}
}
