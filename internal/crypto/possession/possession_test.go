package possession_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/possession"
)

func TestProofHoldsOnlyForItsKeyAndContext(t *testing.T) {
	for _, c := range curve.IDs {
		privateKey, context := new(curve.Scalar).SetUint64(c, 4711), [32]byte{1}
		point := new(curve.Point).MultiplyBase(privateKey)
		publicKey := point.Encode()
		proof := possession.Prove(privateKey, publicKey, context)
		require.True(t, possession.Verify(c, publicKey, context, proof))
		require.False(t, possession.Verify(c, publicKey, [32]byte{2}, proof))
		require.False(t, possession.Verify(c, point.Double(point).Encode(), context, proof))
		for position := range proof {
			changed := slices.Clone(proof)
			changed[position] ^= 1
			require.False(t, possession.Verify(c, publicKey, context, changed))
			require.False(t, possession.Verify(c, publicKey, context, proof[:position]))
		}
		// Anybody knows the private key of the identity.
		identity := new(curve.Point).SetIdentity(c).Encode()
		require.False(t, possession.Verify(c, identity, context, possession.Prove(new(curve.Scalar).SetUint64(c, 0), identity, context)))
	}
}
