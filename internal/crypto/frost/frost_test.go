package frost

import (
	"encoding/hex"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

type dealtKey struct {
	key    Key
	shares [seat.Count][curve.ScalarSize]byte
	// alterCommitment, if set, edits the first signer's commitment.
	alterCommitment func(*Commitment)
}

// dealSecret draws the secret if encodedSecret is nil.
func dealSecret(t testing.TB, c curve.ID, encodedSecret []byte) *dealtKey {
	var secret *curve.Scalar
	if encodedSecret != nil {
		secret = new(curve.Scalar)
		require.NoError(t, secret.Decode(c, encodedSecret))
	}
	shares, publicKey := sharingtest.SplitSecret(c, secret)
	key, err := NewKey(c, publicKey)
	require.NoError(t, err)
	return &dealtKey{key: key, shares: shares}
}

// signMessage also checks that each partial implies its signer's public share,
// and that no nonce signs twice.
func (d *dealtKey) signMessage(t *testing.T, signers seat.Set, message []byte) []byte {
	c := d.key.curve
	nonces, commitments := make([]*SecretNonce, signers.GetSize()), make([]Commitment, signers.GetSize())
	for i := range nonces {
		nonces[i] = new(SecretNonce).Generate(c)
		require.NoError(t, commitments[i].Decode(c, AppendCommitments(nil, nonces[i])))
	}
	if d.alterCommitment != nil {
		d.alterCommitment(&commitments[0])
	}
	aggregate := AggregateCommitments(commitments)
	session, err := NewSession(&d.key, signers, &aggregate, message)
	require.NoError(t, err)
	var partials []Partial
	for position, signer := range slices.Collect(signers.All()) {
		partial, err := session.Sign(signer, &d.shares[signer], nonces[position])
		require.NoError(t, err)
		partials = append(partials, partial)
		_, err = session.Sign(signer, &d.shares[signer], nonces[position])
		require.ErrorIs(t, err, ErrSpentNonce)

		var share curve.Scalar
		require.NoError(t, share.Decode(c, d.shares[signer][:]))
		publicShare, err := session.RecoverPublicShare(signer, &commitments[position], &partial)
		require.NoError(t, err)
		require.True(t, publicShare.IsEqual(new(curve.Point).MultiplyBase(&share)))
	}
	signature, err := d.key.AggregatePartials(session.GetNoncePoint(), message, partials)
	require.NoError(t, err)
	return signature
}

func TestFourSharesSignAndThreeDoNot(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	message := []byte("message")
	for _, c := range curve.IDs {
		dealt := dealSecret(t, c, nil)
		for _, signers := range seat.ListSets(seat.Threshold) {
			require.True(t, dealt.key.Verify(message, dealt.signMessage(t, signers, message)))
		}
		require.False(t, dealt.key.Verify(message, dealt.signMessage(t, 0b111, message)))
		dealt.shares[0] = dealSecret(t, c, nil).shares[0]
		require.False(t, dealt.key.Verify(message, dealt.signMessage(t, 0b1111, message)))
	}
}

func TestBatchOfCommitmentsEqualsSingleOnes(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for _, c := range curve.IDs {
		var nonces []*SecretNonce
		var expected []byte
		for range 2*maxBatchSize + 2 {
			require.Equal(t, expected, AppendCommitments(nil, nonces...))
			nonce := new(SecretNonce).Generate(c)
			for i := range nonce.scalars {
				expected = new(curve.Point).MultiplyBase(&nonce.scalars[i]).AppendUncompressed(expected)
			}
			nonces = append(nonces, nonce)
		}
	}
}

func TestTorsionInCommitmentHasNoEffect(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	orderEight, err := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	require.NoError(t, err)
	var torsion curve.Point
	require.NoError(t, torsion.Decode(curve.Ed25519, orderEight))
	dealt := dealSecret(t, curve.Ed25519, nil)
	dealt.alterCommitment = func(m *Commitment) {
		m.points[0].Add(&m.points[0], &torsion)
		m.points[1].Add(&m.points[1], &torsion)
	}
	for range 8 {
		require.True(t, dealt.key.Verify(nil, dealt.signMessage(t, 0b1111, nil)))
	}
	require.ErrorIs(t, new(Commitment).Decode(curve.Ed25519, slices.Repeat(torsion.AppendUncompressed(nil), 2)), ErrInvalidCommitment)
}

func TestBindingFactorCoversEveryInput(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for _, c := range curve.IDs {
		keys := [2]Key{dealSecret(t, c, nil).key, dealSecret(t, c, nil).key}
		var aggregates [2]Commitment
		for i := range aggregates {
			require.NoError(t, aggregates[i].Decode(c, AppendCommitments(nil, new(SecretNonce).Generate(c))))
		}
		bindings := map[[curve.ScalarSize]byte]bool{}
		for choice := range 16 {
			signers := [2]seat.Set{0b1111, 0b10111}[choice&1]
			session, err := NewSession(&keys[choice>>1&1], signers, &aggregates[choice>>2&1], []byte{byte(choice >> 3)})
			require.NoError(t, err)
			bindings[session.binding.Encode()] = true
		}
		require.Len(t, bindings, 16)
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	_, err := NewKey(curve.Secp256k1, make([]byte, 33))
	require.ErrorIs(t, err, ErrInvalidKey)
	_, err = NewKey(9, nil)
	require.ErrorIs(t, err, ErrInvalidKey)

	key := dealSecret(t, curve.Ed25519, nil).key
	require.ErrorIs(t, key.AddTaprootTweak(nil), ErrInvalidTweak)
	var aggregate Commitment
	require.NoError(t, aggregate.Decode(curve.Secp256k1, AppendCommitments(nil, new(SecretNonce).Generate(curve.Secp256k1))))
	_, err = NewSession(&key, 0b1111, &aggregate, nil)
	require.ErrorIs(t, err, ErrInvalidCommitment)
	for _, signers := range []seat.Set{0, 0b10000111} {
		_, err = NewSession(&key, signers, &aggregate, nil)
		require.ErrorIs(t, err, ErrInvalidSigners)
	}
}
