package dkls

import (
	"crypto/rand"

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

// GenerateNonces returns count nonces of seat self, for statements of the given group.
func GenerateNonces(group *[32]byte, self seat.Index, count int) []*Nonce {
	nonces, secrets, points := make([]*Nonce, count), make([]curve.Scalar, count), make([]curve.Point, count)
	defer clear(secrets)
	defer clear(points)
	for i := range secrets {
		secrets[i].SetRandom(curve.Secp256k1)
	}
	curve.MultiplyBases(points, secrets)
	curve.NormalizePoints(points)
	for i := range nonces {
		nonce := &Nonce{secret: secrets[i], point: points[i].EncodeSEC1()}
		rand.Read(nonce.salt[:])
		nonces[i], nonce.Commitment = nonce, commitToNonce(group, self, &nonce.point, &nonce.salt)
	}
	return nonces
}

// Erase zeroes n.
func (n *Nonce) Erase() { *n = Nonce{} }

func commitToNonce(group *[32]byte, signer seat.Index, point *transcript.Point, salt *[32]byte) transcript.Commitment {
	return oracle.Hash("nonce", group[:], []byte{byte(signer)}, point[:], salt[:])
}
