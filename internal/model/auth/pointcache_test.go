package auth

import (
	"hash/maphash"
	"testing"

	"filippo.io/nistec"
	"github.com/stretchr/testify/require"
)

func TestPointCacheReturnsNoOtherPoint(t *testing.T) {
	generator := nistec.NewP256Point().SetGenerator()
	points := []*nistec.P256Point{generator, nistec.NewP256Point().Negate(generator), nistec.NewP256Point().Double(generator)}
	for _, cached := range points {
		plantPoint := func(encoding []byte) {
			pointCache[maphash.Bytes(pointCacheSeed, encoding)%pointCacheSize].Store((*uncompressedPoint)(cached.Bytes()))
		}
		for _, point := range points {
			plantPoint(point.BytesCompressed())
			for range 2 {
				actual, err := decompressP256(point.BytesCompressed())
				require.NoError(t, err)
				require.Equal(t, point.Bytes(), actual)
			}
		}
		for _, invalid := range [][]byte{nil, append([]byte{6}, cached.BytesCompressed()[1:]...), append(cached.BytesCompressed(), 0)} {
			plantPoint(invalid)
			_, err := decompressP256(invalid)
			require.Error(t, err)
		}
	}
}
