// Package oracle provides the random oracle that the layers
// of the threshold ECDSA protocol share.
package oracle

import (
	"crypto/sha256"
	"encoding/binary"

	"lukechampine.com/blake3"
)

// Hash returns the SHA-256 hash of domain and parts, each preceded by its length.
func Hash(domain string, parts ...[]byte) [32]byte {
	const prefix = "dilmun/v1/dkls/"
	// A setup hashes thousands of short inputs, which stay on the stack.
	var buffer [256]byte
	input := binary.BigEndian.AppendUint32(buffer[:0], uint32(len(prefix)+len(domain)))
	input = append(append(input, prefix...), domain...)
	hasher := sha256.New()
	for _, part := range parts {
		if input = binary.BigEndian.AppendUint32(input, uint32(len(part))); len(input)+len(part)+4 <= len(buffer) {
			input = append(input, part...)
			continue
		}
		hasher.Write(input)
		hasher.Write(part)
		input = buffer[:0]
	}
	hasher.Write(input)
	clear(buffer[:])
	var digest [32]byte
	hasher.Sum(digest[:0])
	return digest
}

// HashBulk returns Hash(domain, context, BLAKE3(data)). On the 15 kB of a VOLE
// it is twice as fast as SHA-256.
func HashBulk(domain string, context *[32]byte, data []byte) [32]byte {
	digest := blake3.Sum256(data)
	return Hash(domain, context[:], digest[:])
}
