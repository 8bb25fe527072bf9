// Package direct carries the messages of package signing between a client that
// coordinates for itself (package dialer) and the signers (package server).
//
// A connection is TLS 1.3 on the API port, with its own ALPN protocol. The
// client's first frame proves its credential for this connection. The server
// answers with a status and nonce commitments. After that, frames are signing
// messages, pings and statuses. journal/sdk-coordinator.md has the reasons.
package direct

import (
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
)

// ProtocolName is the ALPN protocol, and versions the frames.
const ProtocolName = "dilmun-direct/2"

const (
	exporterLabel = "EXPORTER-dilmun-direct-v1"
	exporterSize  = 32

	// MaxFrameSize holds a start with the longest message.
	MaxFrameSize = auth.MaxMessageSize + 2<<10
	// MaxHelloSize bounds the frame of a client that is not yet authenticated.
	MaxHelloSize = 512

	// HandshakeTimeout bounds the set-up of a client's connection to the API port, on both sides.
	HandshakeTimeout = 3 * time.Second
	// MaxSilence is the time without a received byte after which such a connection may be dead.
	MaxSilence = 10 * time.Second
)

// A frame's first byte is controlMarker, or else the version of a signing message.
//
//	hello, status | 0 | CBOR |
//	ping          | 0 |
const controlMarker = 0

// PingFrame asks for a Status.
var PingFrame = []byte{controlMarker}

// Hello is the first frame of a client.
type Hello struct {
	CredentialID string `cbor:"1,keyasint"`
	// Signature proves an auth.ConnectionClaim.
	Signature []byte `cbor:"2,keyasint"`
	// SigningVersion is the client's wire.Version.
	SigningVersion int `cbor:"3,keyasint"`
}

// Status answers a Hello or a ping.
type Status struct {
	// TopologyVersion is unverified.
	TopologyVersion uint64 `cbor:"1,keyasint"`
	// MustRenew asks the client to replace the connection, which will soon be closed.
	MustRenew bool `cbor:"2,keyasint,omitempty"`
	// Refusal is the reason for which the server closes the connection.
	Refusal string `cbor:"3,keyasint,omitempty"`
	// SigningVersion is the node's wire.Version. A client of another version signs through a member.
	SigningVersion int `cbor:"4,keyasint"`
	// IsDegraded means that the node would decline or delay many requests, as while it starts, reconnects or is repaired.
	IsDegraded bool `cbor:"310,keyasint,omitempty"`
}

// IsControlFrame reports whether frame is not a signing message.
func IsControlFrame(frame []byte) bool { return len(frame) > 0 && frame[0] == controlMarker }

// EncodeControlFrame encodes a Hello or a Status.
func EncodeControlFrame(value any) []byte {
	return append([]byte{controlMarker}, codec.Marshal(value)...)
}

// DecodeControlFrame is the inverse of EncodeControlFrame.
func DecodeControlFrame(frame []byte, target any) error {
	if !IsControlFrame(frame) {
		return errors.New("the frame is not a control frame")
	}
	return codec.Unmarshal(frame[1:], target)
}

// NewClaim returns the statement that binds a credential to this connection.
func NewClaim(stream *transport.Stream, clusterID string, node int, credentialID string) (auth.ConnectionClaim, error) {
	state := stream.GetConnectionState()
	exporter, err := state.ExportKeyingMaterial(exporterLabel, nil, exporterSize)
	return auth.ConnectionClaim{ClusterID: clusterID, Node: node, CredentialID: credentialID, Exporter: exporter}, err
}
