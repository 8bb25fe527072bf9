package codec

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodingIsDeterministic(t *testing.T) {
	// RFC 8949, section 4.2.1: shortest integers, and keys in the order of their encodings.
	require.Equal(t, "a30a01186402617a03", hex.EncodeToString(Marshal(map[any]int{"z": 3, 100: 2, 10: 1})))
	require.Equal(t, Marshal([]byte{}), Marshal([]byte(nil)))
	require.Equal(t, Marshal([]int{}), Marshal([]int(nil)))
}

func TestAmbiguousAndOversizedInputIsRefused(t *testing.T) {
	for name, encoding := range map[string]string{
		"repeated key": "a201010102", "indefinite length": "9f01ff", "tag": "c101", "trailing data": "0101",
		"truncated": "8201", "length beyond the input": "5b7fffffffffffffff",
	} {
		data, err := hex.DecodeString(encoding)
		require.NoError(t, err)
		require.Error(t, Unmarshal(data, new(any)), name)
	}
	large := Marshal(make([]int, MaxElementCount+1))
	require.Error(t, Unmarshal(large, new([]int)))
	require.NoError(t, UnmarshalTrusted(large, new([]int)))
}

func TestDigestSeparatesDomainsAndParts(t *testing.T) {
	digests := map[[32]byte]bool{}
	for _, digest := range [][32]byte{
		ComputeDigest("a", "bc"), ComputeDigest("ab", "c"), ComputeDigest("a", "b", "c"), ComputeDigest("a", []string{"b", "c"}), ComputeDigest("a", []byte("bc")), ComputeDigest("abc"),
	} {
		require.False(t, digests[digest])
		digests[digest] = true
	}
}
