package oracle

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestHashSeparatesDomainsAndParts(t *testing.T) {
	digests := map[[32]byte]bool{
		Hash("a", []byte("bc")):             true,
		Hash("ab", []byte("c")):             true,
		Hash("a", []byte("b"), []byte("c")): true,
		Hash("a", []byte("bc"), nil):        true,
	}
	require.Len(t, digests, 4)
}

func TestHashesMatchTheirDefinitions(t *testing.T) {
	data, context := make([]byte, 100_000), [32]byte{1}
	for i := range data {
		data[i] = byte(i % 251)
	}
	for size := range 600 {
		var input []byte
		for _, part := range [][]byte{[]byte("dilmun/v1/dkls/a"), data[:size], nil, data[:size/3]} {
			input = append(binary.BigEndian.AppendUint32(input, uint32(len(part))), part...)
		}
		require.Equal(t, sha256.Sum256(input), Hash("a", data[:size], nil, data[:size/3]))
	}
	for _, size := range []int{0, 14_992, len(data)} {
		digest := blake3.Sum256(data[:size])
		require.Equal(t, Hash("a", context[:], digest[:]), HashBulk("a", &context, data[:size]))
	}
}
