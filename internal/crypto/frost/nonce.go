package frost

import (
	"crypto/rand"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// CommitmentSize is the length of an encoded commitment: two uncompressed
// points, which the receiver decodes without square roots.
const CommitmentSize = 2 * curve.UncompressedPointSize

// maxBatchSize lets AppendCommitments keep its points on the stack.
const maxBatchSize = 8

// SecretNonce is the pair (k1, k2). Two partial signatures with one nonce leak
// the share, so it must not be copied or stored; Session.Sign erases it.
type SecretNonce struct {
	scalars [2]curve.Scalar
}

// absentInputs encodes the optional arguments of NonceGen in BIP-445. A nonce that is made ahead of its request knows none of them.
var absentInputs [8]byte

// Generate sets n to a new nonce on c from crypto/rand, and returns n.
func (n *SecretNonce) Generate(c curve.ID) *SecretNonce {
	var random [32]byte
	defer clear(random[:])
	rand.Read(random[:])
	return n.derive(c, &random, absentInputs[:])
}

// derive is NonceGen of BIP-445.
func (n *SecretNonce) derive(c curve.ID, random *[32]byte, inputs []byte) *SecretNonce {
	for i := range n.scalars {
		hashToScalar(&n.scalars[i], c, nonceTag, random[:], inputs, []byte{byte(i)})
	}
	return n
}

// AppendCommitments appends the encoding of (k1 * G, k2 * G) of each nonce to output,
// with one inversion per maxBatchSize. The nonces must be on one curve, and not erased.
func AppendCommitments(output []byte, nonces ...*SecretNonce) []byte {
	var pointBuffer [2 * maxBatchSize]curve.Point
	var scalarBuffer [2 * maxBatchSize]curve.Scalar
	defer clear(scalarBuffer[:])
	for batch := range slices.Chunk(nonces, maxBatchSize) {
		points, scalars := pointBuffer[:2*len(batch)], scalarBuffer[:0]
		for _, nonce := range batch {
			scalars = append(scalars, nonce.scalars[:]...)
		}
		curve.MultiplyBases(points, scalars)
		// Normalization also overwrites the projective coordinates, which depend on the secret.
		curve.NormalizePoints(points)
		for i := range points {
			output = points[i].AppendUncompressed(output)
		}
	}
	return output
}

// Erase zeroes the nonce, after which Session.Sign refuses it.
func (n *SecretNonce) Erase() {
	for i := range n.scalars {
		n.scalars[i].Erase()
	}
}

func (n *SecretNonce) isUsable(c curve.ID) bool {
	return n.scalars[0].GetCurve() == c && !n.scalars[0].IsZero() && !n.scalars[1].IsZero()
}

// Commitment is one signer's public nonce, or the sum of the signers' public nonces.
type Commitment struct {
	// points are normalized.
	points [2]curve.Point
}

// Decode sets m to an untrusted commitment on c. It refuses the identity and
// points of small order. BIP-445 admits the identity in a sum, so that a signer
// that cancels the others' nonces can be identified; here no signer sees them.
func (m *Commitment) Decode(c curve.ID, encoding []byte) error {
	if len(encoding) != CommitmentSize {
		return ErrInvalidCommitment
	}
	var decoded Commitment
	for i := range decoded.points {
		point := &decoded.points[i]
		err := point.DecodeUncompressed(c, encoding[i*curve.UncompressedPointSize:][:curve.UncompressedPointSize])
		if err != nil || point.HasSmallOrder() {
			return ErrInvalidCommitment
		}
	}
	*m = decoded
	return nil
}

// AppendEncoding appends the bytes that Decode reads to output.
func (m *Commitment) AppendEncoding(output []byte) []byte {
	return m.points[1].AppendUncompressed(m.points[0].AppendUncompressed(output))
}

// appendCompressed appends the encoding of BIP-445, which the binding factor hashes.
func (m *Commitment) appendCompressed(output []byte) []byte {
	return m.points[1].AppendEncoding(m.points[0].AppendEncoding(output))
}

// AggregateCommitments is NonceAgg of BIP-445, for one or more commitments on one curve.
func AggregateCommitments(commitments []Commitment) Commitment {
	sum := commitments[0]
	for half := range sum.points {
		for i := 1; i < len(commitments); i++ {
			sum.points[half].Add(&sum.points[half], &commitments[i].points[half])
		}
	}
	curve.NormalizePoints(sum.points[:])
	return sum
}

// completeNonce changes product from b * R2 to cofactor * (R1 + b * R2).
func (m *Commitment) completeNonce(product *curve.Point) *curve.Point {
	return product.ClearCofactor(product.Add(product, &m.points[0]))
}
