// Package codec is the deterministic CBOR encoding (RFC 8949, section 4.2.1)
// of the control plane's messages, log entries and stored state.
package codec

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// MaxElementCount bounds each array and map in untrusted input, because one
// byte of input can decode to an element of hundreds of bytes.
const MaxElementCount = 1 << 13

// RawMessage is an encoded value of any type.
type RawMessage = cbor.RawMessage

var (
	encoder        = buildEncoder()
	decoder        = buildDecoder(MaxElementCount)
	trustedDecoder = buildDecoder(math.MaxInt32)
)

func buildEncoder() cbor.EncMode {
	options := cbor.CoreDetEncOptions()
	// Nil and empty containers must hash alike after a round trip.
	options.NilContainers = cbor.NilContainerAsEmpty
	mode, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	return mode
}

func buildDecoder(maxElementCount int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// Marshal encodes value. It panics if the type has no CBOR encoding, which is a
// programming error. A nil slice decodes as an empty one, so test its length.
func Marshal(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("codec: cannot encode %T: %v", value, err))
	}
	return data
}

// Unmarshal decodes untrusted data into the value that target points to.
func Unmarshal(data []byte, target any) error {
	return decoder.Unmarshal(data, target)
}

// UnmarshalTrusted is Unmarshal without MaxElementCount, for authenticated state.
func UnmarshalTrusted(data []byte, target any) error {
	return trustedDecoder.Unmarshal(data, target)
}

// ComputeDigest returns the SHA-256 hash of parts, separated from other uses by domain.
func ComputeDigest(domain string, parts ...any) [32]byte {
	return sha256.Sum256(Marshal([]any{"dilmun/v1/" + domain, parts}))
}
