package topology

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const formatVersion = 1

// MaxDocumentSize bounds a signed document in bytes.
const MaxDocumentSize = 3 << 20

// Signed is a topology with the document that proves it.
type Signed struct {
	*Topology
	// Document is the JSON that is stored and passed on.
	Document []byte
	ID       ID
}

type document struct {
	Format    int             `json:"format"`
	Topology  json.RawMessage `json:"topology"`
	Signature []byte          `json:"signature"`
}

// digestBody ignores white space, so that a change of line ends or indentation
// keeps the signature valid.
func digestBody(body []byte) ([32]byte, error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, body); err != nil {
		return [32]byte{}, fmt.Errorf("the topology field is not JSON: %w", err)
	}
	return codec.ComputeDigest("topology", compact.Bytes()), nil
}

// Sign validates t and signs it with the operator key.
func Sign(t *Topology, operatorKey ed25519.PrivateKey) (*Signed, error) {
	body, err := json.Marshal(t)
	if err != nil {
		return nil, err
	}
	digest, err := digestBody(body)
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(document{Format: formatVersion, Topology: body, Signature: ed25519.Sign(operatorKey, digest[:])})
	if err != nil {
		return nil, err
	}
	return Parse(data, roster.GetPublicKey(operatorKey))
}

// Parse verifies an untrusted document against the operator's public key.
func Parse(data []byte, operatorKey roster.Key) (*Signed, error) {
	if len(data) > MaxDocumentSize {
		return nil, fmt.Errorf("the topology has %d bytes, expected at most %d", len(data), MaxDocumentSize)
	}
	var outer document
	if err := json.Unmarshal(data, &outer); err != nil {
		return nil, fmt.Errorf("the topology is not valid JSON: %w", err)
	}
	if outer.Format != formatVersion {
		return nil, fmt.Errorf("the topology has format %d, expected %d", outer.Format, formatVersion)
	}
	digest, err := digestBody(outer.Topology)
	if err != nil {
		return nil, err
	}
	if !operatorKey.Verify(digest, outer.Signature) {
		return nil, errors.New("the topology is not signed by this cluster's operator key, or was edited after signing")
	}
	signed := &Signed{Topology: &Topology{}, Document: data}
	if err := json.Unmarshal(outer.Topology, signed.Topology); err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	signed.ID = ID{Version: signed.Version, Digest: hex.EncodeToString(digest[:8])}
	if err := signed.Validate(); err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	return signed, nil
}
