package frost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// BenchmarkSignature times each role's cryptography for one signature.
func BenchmarkSignature(b *testing.B) {
	const signers seat.Set = 0b1111
	message := make([]byte, 32)
	for _, c := range curve.IDs {
		dealt := dealSecret(b, c, nil)
		var nonces [seat.Threshold]*SecretNonce
		var encodings [seat.Threshold][]byte
		var commitments [seat.Threshold]Commitment
		var partials [seat.Threshold]Partial
		var aggregate Commitment
		var noncePoint NoncePoint
		generateNonce := func(signer int) {
			nonces[signer] = new(SecretNonce).Generate(c)
			encodings[signer] = AppendCommitments(encodings[signer][:0], nonces[signer])
		}
		aggregateCommitments := func() {
			for i := range commitments {
				require.NoError(b, commitments[i].Decode(c, encodings[i]))
			}
			aggregate = AggregateCommitments(commitments[:])
		}
		signMessage := func(signer int) {
			var received Commitment
			require.NoError(b, received.Decode(c, aggregate.AppendEncoding(nil)))
			session, err := NewSession(&dealt.key, signers, &received, message)
			require.NoError(b, err)
			noncePoint = session.GetNoncePoint()
			partials[signer], err = session.Sign(seat.Index(signer), &dealt.shares[signer], nonces[signer])
			require.NoError(b, err)
		}
		for signer := range nonces {
			generateNonce(signer)
		}
		aggregateCommitments()
		for signer := range nonces {
			signMessage(signer)
		}
		b.Run(c.String()+"/Coordinator", func(b *testing.B) {
			for b.Loop() {
				aggregateCommitments()
				signature, err := dealt.key.AggregatePartials(noncePoint, message, partials[:])
				require.NoError(b, err)
				require.True(b, dealt.key.Verify(message, signature))
			}
		})
		b.Run(c.String()+"/FourSigners", func(b *testing.B) {
			for b.Loop() {
				for signer := range nonces {
					generateNonce(signer)
					signMessage(signer)
				}
			}
		})
	}
}
