package auth

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"filippo.io/nistec"
)

// pointCacheSize entries take 1.4 MB.
const pointCacheSize = 1 << 14

type uncompressedPoint = [1 + 2*p256ScalarSize]byte

// The cache holds the last valid point of each hash. A hit saves a square root and an inversion, which are an eighth of a passkey's check.
var (
	pointCache     [pointCacheSize]atomic.Pointer[uncompressedPoint]
	pointCacheSeed = maphash.MakeSeed()
)

// decompressP256 returns the uncompressed encoding of a P-256 point, which the caller must not change.
func decompressP256(encoding []byte) ([]byte, error) {
	entry := &pointCache[maphash.Bytes(pointCacheSeed, encoding)%pointCacheSize]
	if cached := entry.Load(); cached != nil && len(encoding) == p256OwnerSize &&
		encoding[0] == 2|cached[len(cached)-1]&1 && bytes.Equal(encoding[1:], cached[1:p256OwnerSize]) {
		return cached[:], nil
	}
	point, err := nistec.NewP256Point().SetBytes(encoding)
	if err != nil {
		return nil, err
	}
	uncompressed := point.Bytes()
	if len(uncompressed) == len(uncompressedPoint{}) {
		entry.Store((*uncompressedPoint)(uncompressed))
	}
	return uncompressed, nil
}
