package groupstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// packedBindings is keyring.Bindings in a chunk. A start decodes one per wallet, which takes 0.5 µs in CBOR. Each is, in little-endian order:
//
//	Digest (32 bytes) | FirstIndex | FirstSlot | Count (2 bytes each)
type packedBindings keyring.Bindings

const packedBindingSize = 32 + 3*2

// MarshalBinary implements encoding.BinaryMarshaler.
func (b packedBindings) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(b)*packedBindingSize)
	for _, binding := range b {
		data = append(data, binding.Digest[:]...)
		for _, value := range [...]uint16{binding.FirstIndex, binding.FirstSlot, binding.Count} {
			data = binary.LittleEndian.AppendUint16(data, value)
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *packedBindings) UnmarshalBinary(data []byte) error {
	if len(data)%packedBindingSize != 0 {
		return fmt.Errorf("the bindings have %d bytes, expected a multiple of %d", len(data), packedBindingSize)
	}
	read := binary.LittleEndian.Uint16
	*b = make(packedBindings, 0, len(data)/packedBindingSize)
	for packed := range slices.Chunk(data, packedBindingSize) {
		*b = append(*b, keyring.Binding{Digest: [32]byte(packed), FirstIndex: read(packed[32:]), FirstSlot: read(packed[34:]), Count: read(packed[36:])})
	}
	return nil
}
