package edverify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func drawScalar() *edwards25519.Scalar {
	var wide [sha512.Size]byte
	rand.Read(wide[:])
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
	return scalar
}

func TestTableProductsMatchTheLibrary(t *testing.T) {
	point := new(edwards25519.Point).ScalarBaseMult(drawScalar())
	scalars := []*edwards25519.Scalar{drawScalar()}
	// These bytes give the extreme digits and the longest carries.
	for _, value := range []byte{0, 1, 0x20, 0x7f, 0x80, 0x81, 0x82, 0xff} {
		scalar, err := new(edwards25519.Scalar).SetCanonicalBytes(append(bytes.Repeat([]byte{value}, 31), value&0x0f))
		require.NoError(t, err)
		scalars = append(scalars, scalar, new(edwards25519.Scalar).Negate(scalar))
	}
	for _, windowBits := range []int{keyWindowBits, generatorWindowBits} {
		multiples := newTable(point, windowBits)
		for _, scalar := range scalars {
			sum := edwards25519.NewIdentityPoint()
			multiples.addProduct(sum, scalar)
			require.Equal(t, new(edwards25519.Point).ScalarMult(scalar, point).Bytes(), sum.Bytes(), "%x", scalar.Bytes())
		}
	}
}

func TestKeysWithTorsionGetTheVerdictsOfTheStandardLibrary(t *testing.T) {
	encoding, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsion, err := new(edwards25519.Point).SetBytes(encoding)
	require.NoError(t, err)
	secret := drawScalar()
	mixed := new(edwards25519.Point).ScalarBaseMult(secret)
	// The last key is the identity, with y = p + 1.
	for key, keySecret := range map[[32]byte]*edwards25519.Scalar{
		[32]byte(mixed.Add(mixed, torsion).Bytes()): secret, [32]byte(encoding): edwards25519.NewScalar(),
		[32]byte(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})): edwards25519.NewScalar(),
	} {
		negated, verdictCounts := newKeyTable(key), map[bool]int{}
		for i := 0; min(verdictCounts[true], verdictCounts[false]) < 10; i++ {
			nonce := drawScalar()
			commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
			if i%2 == 1 {
				commitment.Add(commitment, torsion)
			}
			wide := sha512.Sum512(slices.Concat(commitment.Bytes(), key[:]))
			challenge, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
			signature := append(commitment.Bytes(), nonce.MultiplyAdd(challenge, keySecret, nonce).Bytes()...)
			expected := ed25519.Verify(key[:], nil, signature)
			require.Equal(t, expected, verifyWithTable(negated, key, nil, signature), "key %x, signature %x", key, signature)
			verdictCounts[expected]++
		}
	}
}

func newBusyKey(t require.TestingT) (publicKey [ed25519.PublicKeySize]byte, message, signature []byte) {
	public, private, _ := ed25519.GenerateKey(nil)
	publicKey, message = [ed25519.PublicKeySize]byte(public), []byte("message")
	signature = ed25519.Sign(private, message)
	for range tableThreshold + 1 {
		require.True(t, Verify(publicKey, message, signature))
	}
	known, _ := knownKeys.Get(publicKey)
	require.NotNil(t, known.negated.Load())
	return publicKey, message, signature
}

func TestBusyKeyAcceptsNoAlteredSignature(t *testing.T) {
	publicKey, message, signature := newBusyKey(t)
	require.True(t, Verify(publicKey, message, signature))
	require.False(t, Verify(publicKey, message[1:], signature))
	require.False(t, Verify(publicKey, message, signature[1:]))
	require.False(t, Verify(publicKey, message, nil))
	for bit := range 8 * len(signature) {
		altered := slices.Clone(signature)
		altered[bit/8] ^= 1 << (bit % 8)
		require.False(t, Verify(publicKey, message, altered), "bit %d", bit)
	}
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	carry := 0
	for i, digit := range order {
		carry += int(signature[32+i]) + int(digit)
		signature[32+i], carry = byte(carry), carry>>8
	}
	require.False(t, Verify(publicKey, message, signature), "S + L is not canonical")
}

func BenchmarkVerify(b *testing.B) {
	publicKey, message, signature := newBusyKey(b)
	for name, operation := range map[string]func(){
		"table":            func() { Verify(publicKey, message, signature) },
		"standard library": func() { ed25519.Verify(publicKey[:], message, signature) },
		"new table":        func() { newKeyTable(publicKey) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
