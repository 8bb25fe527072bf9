// Package edverify verifies Ed25519 signatures, and is about 3 times as fast as crypto/ed25519 for a key that it meets often.
//
// It accepts exactly what crypto/ed25519 accepts, which members of different releases must agree on: both
// compare R with the encoding of [S]B - [k]A, for the same integers S and k. Only the order of the additions differs.
package edverify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// A key's table has 220 KB, and that of the generator 655 KB.
	keyWindowBits, generatorWindowBits = 6, 8
	// tableThreshold is the number of valid signatures from which a key has a table. Building one costs 6 verifications.
	tableThreshold = 256
	// maxKeyCount bounds the tables. A process that alternates among more keys builds none.
	maxKeyCount = 64
)

// table holds the multiples of a public point P. rows[i][j] is (j+1) * 2^(i*windowBits) * P.
type table struct {
	windowBits int
	rows       [][]edwards25519.Point
}

func newTable(point *edwards25519.Point, windowBits int) *table {
	// A scalar has 253 bits, so the last window absorbs the carry.
	t, power := &table{windowBits: windowBits, rows: make([][]edwards25519.Point, 253/windowBits+1)}, *point
	for i := range t.rows {
		row := make([]edwards25519.Point, 1<<(windowBits-1))
		row[0] = power
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], &power)
		}
		power.Double(&row[len(row)-1])
		t.rows[i] = row
	}
	return t
}

// addProduct adds scalar * P to sum, in variable time.
func (t *table) addProduct(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var digits [33]byte
	copy(digits[:], scalar.Bytes())
	carry, radix := 0, 1<<t.windowBits
	for i, row := range t.rows {
		bit := i * t.windowBits
		digit := (int(digits[bit/8])|int(digits[bit/8+1])<<8)>>(bit%8)&(radix-1) + carry
		if carry = 0; digit > len(row) {
			digit, carry = digit-radix, 1
		}
		if digit > 0 {
			sum.Add(sum, &row[digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &row[-digit-1])
		}
	}
}

type knownKey struct {
	validCount atomic.Uint64
	// negated is the table of -A, or nil.
	negated atomic.Pointer[table]
}

var (
	getGeneratorTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), generatorWindowBits) })
	// knownKeys has only keys with a valid signature, so invalid ones evict nothing.
	knownKeys, _ = lru.New[[ed25519.PublicKeySize]byte, *knownKey](maxKeyCount) // Only a size below 1 fails.
)

// Verify returns the result of ed25519.Verify. It is safe for concurrent use.
func Verify(publicKey [ed25519.PublicKeySize]byte, message, signature []byte) bool {
	known, isKnown := knownKeys.Get(publicKey)
	if isKnown && known.negated.Load() != nil {
		return verifyWithTable(known.negated.Load(), publicKey, message, signature)
	}
	if !ed25519.Verify(publicKey[:], message, signature) {
		return false
	}
	if !isKnown {
		knownKeys.Add(publicKey, new(knownKey))
	} else if known.validCount.Add(1) == tableThreshold {
		known.negated.Store(newKeyTable(publicKey))
	}
	return true
}

// newKeyTable returns nil if publicKey is no point.
func newKeyTable(publicKey [ed25519.PublicKeySize]byte) *table {
	point, err := new(edwards25519.Point).SetBytes(publicKey[:])
	if err != nil {
		return nil
	}
	return newTable(point.Negate(point), keyWindowBits)
}

// verifyWithTable follows RFC 8032, section 5.1.7, without the cofactor.
func verifyWithTable(negated *table, publicKey [ed25519.PublicKeySize]byte, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	commitment := signature[:ed25519.SignatureSize/2]
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[len(commitment):]); err != nil {
		return false
	}
	var wide [sha512.Size]byte
	hash := sha512.New()
	hash.Write(commitment)
	hash.Write(publicKey[:])
	hash.Write(message)
	_, _ = challenge.SetUniformBytes(hash.Sum(wide[:0])) // Only another length fails.
	sum := edwards25519.NewIdentityPoint()
	getGeneratorTable().addProduct(sum, &response)
	negated.addProduct(sum, &challenge)
	return bytes.Equal(sum.Bytes(), commitment)
}
