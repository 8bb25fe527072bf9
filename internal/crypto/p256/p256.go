// Package p256 verifies the ECDSA signatures of owners and passkeys, which every signer does for every request. It accepts exactly
// what crypto/ecdsa accepts, because the log applies it. All inputs are public, so it is faster in two ways: it inverts in variable
// time, and it keeps the point and the table of a key that recurs. Package nistec does all arithmetic on points.
package p256

import (
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"math/big"
	"sync/atomic"

	"filippo.io/nistec"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	// ScalarSize is the length of r and of s, and PublicKeySize that of a compressed point.
	ScalarSize, PublicKeySize = 32, 33

	// cacheSize keys take 0.6 MB, and 25 MB if each has a table.
	cacheSize = 1 << 12
	// A table costs as much as it saves in 3 uses.
	usesBeforeTable = 16
	// The table is the comb of Lim and Lee: entry i is the sum of 2^(spacing * j) * Q over the bits j of i.
	toothCount, spacing = 6, 43
)

type table [1 << toothCount]nistec.P256Point

// PublicKey is a point Q other than the identity. It is safe for concurrent use.
type PublicKey struct {
	encoding [PublicKeySize]byte
	point    nistec.P256Point
	useCount atomic.Uint64
	table    atomic.Pointer[table]
}

var (
	order = elliptic.P256().Params().N
	// cache holds the last valid key of each hash.
	cache     [cacheSize]atomic.Pointer[PublicKey]
	cacheSeed = maphash.MakeSeed()
)

// ParsePublicKey decodes a compressed point.
func ParsePublicKey(encoding []byte) (*PublicKey, error) {
	if len(encoding) != PublicKeySize {
		return nil, errors.New("p256: the public key is not a compressed point")
	}
	entry := &cache[maphash.Bytes(cacheSeed, encoding)%cacheSize]
	if cached := entry.Load(); cached != nil && cached.encoding == [PublicKeySize]byte(encoding) {
		return cached, nil
	}
	key := &PublicKey{encoding: [PublicKeySize]byte(encoding)}
	if _, err := key.point.SetBytes(encoding); err != nil {
		return nil, err
	}
	entry.Store(key)
	return key, nil
}

// EncodeUncompressed returns the encoding of SEC 1, section 2.3.3.
func (k *PublicKey) EncodeUncompressed() []byte { return k.point.Bytes() }

// VerifyASN1 is Verify for a signature in DER.
func (k *PublicKey) VerifyASN1(digest [sha256.Size]byte, signature []byte) bool {
	var r, s []byte
	var integers cryptobyte.String
	input := cryptobyte.String(signature)
	return input.ReadASN1(&integers, asn1.SEQUENCE) && input.Empty() &&
		integers.ReadASN1Integer(&r) && integers.ReadASN1Integer(&s) && integers.Empty() && k.Verify(digest, r, s)
}

// Verify follows FIPS 186-5, section 6.4.2. encodedR and encodedS are big endian.
func (k *PublicKey) Verify(digest [sha256.Size]byte, encodedR, encodedS []byte) bool {
	r, s := new(big.Int).SetBytes(encodedR), new(big.Int).SetBytes(encodedS)
	if r.Sign() == 0 || s.Sign() == 0 || r.Cmp(order) >= 0 || s.Cmp(order) >= 0 {
		return false
	}
	inverse, u1, u2 := new(big.Int).ModInverse(s, order), new(big.Int).SetBytes(digest[:]), new(big.Int)
	u1.Mod(u1.Mul(u1, inverse), order)
	u2.Mod(u2.Mul(r, inverse), order)
	var sum, product nistec.P256Point
	var scalar [ScalarSize]byte
	_, _ = sum.ScalarBaseMult(u1.FillBytes(scalar[:])) // Fails only on another length.
	k.multiplyPoint(&product, u2)
	x, err := sum.Add(&sum, &product).BytesX() // Fails on the identity.
	return err == nil && u1.Mod(u1.SetBytes(x), order).Cmp(r) == 0
}

// multiplyPoint sets result = factor * Q, for a factor below the order.
func (k *PublicKey) multiplyPoint(result *nistec.P256Point, factor *big.Int) {
	entries := k.table.Load()
	if entries == nil {
		if k.useCount.Add(1) == usesBeforeTable {
			k.table.Store(buildTable(k.point))
		}
		var scalar [ScalarSize]byte
		_, _ = result.ScalarMult(&k.point, factor.FillBytes(scalar[:])) // Fails only on another length.
		return
	}
	result.Set(&entries[0])
	for offset := spacing - 1; offset >= 0; offset-- {
		var index uint
		for tooth := range toothCount {
			index |= factor.Bit(tooth*spacing+offset) << tooth
		}
		result.Add(result.Double(result), &entries[index])
	}
}

func buildTable(power nistec.P256Point) *table {
	entries := &table{*nistec.NewP256Point()}
	for tooth := range toothCount {
		for i := 0; i < spacing && tooth > 0; i++ {
			power.Double(&power)
		}
		for i := range 1 << tooth {
			entries[i+1<<tooth].Add(&entries[i], &power)
		}
	}
	return entries
}
