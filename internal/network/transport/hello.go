package transport

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/edsign"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// ProtocolVersion is the first byte of a hello; its CBOR encoding follows.
	ProtocolVersion = 1
	maxHelloSize    = 1024
	// maxProvenKeys allows for the current and the pending member key.
	maxProvenKeys = 2
	exporterLabel = "EXPORTER-dilmun-member-key"
	exporterSize  = 32
)

// instanceID is random for each Transport. It distinguishes a second connection
// of one process from the connection of a restarted or a copied node.
type instanceID [16]byte

// hello proves the sender's member keys on one connection.
type hello struct {
	_        struct{} `cbor:",toarray"`
	Channel  Channel
	Instance instanceID
	Keys     []roster.Key
	// Signatures[i] is by Keys[i].
	Signatures [][]byte
}

// binding is what a hello is valid for. Exporter (RFC 8446, section 7.5) is
// unique to the connection, so a proof cannot be replayed or relayed.
type binding struct {
	_        struct{} `cbor:",toarray"`
	Scope    roster.Scope
	From, To seat.Index
	Exporter []byte
}

func (h *hello) computeDigest(b binding) [32]byte {
	return codec.ComputeDigest("transport-hello", ProtocolVersion, b, h.Channel, h.Instance, h.Keys)
}

func listPublicKeys(privateKeys []ed25519.PrivateKey) []roster.Key {
	var keys []roster.Key
	for _, key := range privateKeys {
		keys = append(keys, roster.GetPublicKey(key))
	}
	return keys
}

func signHello(b binding, channel Channel, instance instanceID, privateKeys []ed25519.PrivateKey) *hello {
	h := &hello{Channel: channel, Instance: instance, Keys: listPublicKeys(privateKeys)}
	digest := h.computeDigest(b)
	for _, key := range privateKeys {
		h.Signatures = append(h.Signatures, edsign.SignDigest(key, digest))
	}
	return h
}

func (h *hello) encode() []byte { return append([]byte{ProtocolVersion}, codec.Marshal(h)...) }

// verifyHello decodes an untrusted hello and checks each of its proofs.
func verifyHello(b binding, data []byte) (*hello, error) {
	if len(data) == 0 {
		return nil, errors.New("the hello is empty")
	}
	if data[0] != ProtocolVersion {
		return nil, fmt.Errorf("the peer uses protocol version %d, expected %d; upgrade the older node", data[0], ProtocolVersion)
	}
	h := &hello{}
	if err := codec.Unmarshal(data[1:], h); err != nil {
		return nil, fmt.Errorf("invalid hello: %w", err)
	}
	if h.Channel >= ChannelCount {
		return nil, fmt.Errorf("the hello names channel %d, expected less than %d", uint8(h.Channel), uint8(ChannelCount))
	}
	if len(h.Keys) == 0 || len(h.Keys) > maxProvenKeys || len(h.Signatures) != len(h.Keys) {
		return nil, fmt.Errorf("the hello has %d keys and %d signatures, expected 1 to %d of both", len(h.Keys), len(h.Signatures), maxProvenKeys)
	}
	digest := h.computeDigest(b)
	for i, key := range h.Keys {
		if !key.Verify(digest, h.Signatures[i]) {
			return nil, errors.New("a member key proof is invalid; check that both nodes belong to the same cluster")
		}
	}
	return h, nil
}
