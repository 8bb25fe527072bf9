package dkls

import (
	"crypto/rand"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Nonce is one signer's share of the nonce of one session. It depends on no key,
// message or signer set. Only Commitment may leave the member before Signer.Open.
type Nonce struct {
	Commitment transcript.Commitment

	secret curve.Scalar
	point  transcript.Point
	salt   [32]byte
}

// GenerateNonces returns curve.BatchSize nonces of seat self, for statements of the given group. It erases its own stack.
func GenerateNonces(group *[32]byte, self seat.Index) (nonces [curve.BatchSize]*Nonce) {
	for i := range nonces {
		nonces[i] = new(Nonce)
	}
	erase.CallFrequent(func() {
		var secrets [len(nonces)]curve.Scalar
		var points [len(nonces)]curve.Point
		defer clear(secrets[:])
		defer clear(points[:])
		for i := range secrets {
			secrets[i].SetRandom(curve.Secp256k1)
		}
		curve.MultiplyBases(points[:], secrets[:])
		curve.NormalizePoints(points[:])
		for i, nonce := range nonces {
			nonce.secret, nonce.point = secrets[i], points[i].EncodeSEC1()
			rand.Read(nonce.salt[:])
			nonce.Commitment = commitToNonce(group, self, &nonce.point, &nonce.salt)
		}
	})
	return nonces
}

// Erase zeroes n.
func (n *Nonce) Erase() { *n = Nonce{} }

func commitToNonce(group *[32]byte, signer seat.Index, point *transcript.Point, salt *[32]byte) transcript.Commitment {
	return oracle.Hash("nonce", group[:], []byte{byte(signer)}, point[:], salt[:])
}
