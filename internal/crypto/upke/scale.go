package upke

import (
	"crypto/sha256"

	"filippo.io/nistec"
)

// Whoever can choose one commitment C freely could make K + C a key of its own. So K is
// first multiplied by a coefficient h that is hashed from K and all commitments. To
// cancel h*K, a commitment would have to contain its own hash.

const (
	coefficientDomain = "dilmun/v1/upke/coefficient\x00"
	coefficientSize   = 16
)

// DeriveCoefficient returns h, a big-endian scalar from 2^128 to 2^129 - 1.
func DeriveCoefficient(key PublicKey, commitments []Commitment) (coefficient [32]byte) {
	input := append([]byte(coefficientDomain), key[:]...)
	for i := range commitments {
		input = append(input, commitments[i][:]...)
	}
	coefficient = sha256.Sum256(input)
	clear(coefficient[:coefficientSize])
	coefficient[coefficientSize-1] = 1
	return coefficient
}

// ScalePublicKey returns h*key, or the zero value if key is invalid. It must precede
// AdvancePublicKey unless the key's owner has checked each commitment against its seed.
func ScalePublicKey(key PublicKey, commitments []Commitment) PublicKey {
	point, coefficient := nistec.NewP256Point(), DeriveCoefficient(key, commitments)
	if key.decode(point) != nil {
		return PublicKey{}
	}
	_, _ = point.ScalarMult(point, coefficient[:]) // Fails only on another length.
	return PublicKey(point.Bytes())
}

// ScalePrivateKey returns the private key that matches ScalePublicKey, or the zero value
// if key is invalid. It branches only on the coefficient, which is public.
func ScalePrivateKey(key PrivateKey, commitments []Commitment) (product PrivateKey) {
	defer clear(key[:])
	if !key.isValid() {
		return product
	}
	coefficient := DeriveCoefficient(key.GetPublicKey(), commitments)
	for _, value := range coefficient[coefficientSize-1:] {
		for bit := 7; bit >= 0; bit-- {
			if product.add(&product); value>>bit&1 == 1 {
				product.add(&key)
			}
		}
	}
	return product
}
