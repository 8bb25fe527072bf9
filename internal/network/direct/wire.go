// Package direct carries the messages of package signing between a client that
// coordinates for itself (Pool) and the signers (Server).
//
// A connection is TLS 1.3 on the API port, with its own ALPN protocol. The
// client's first frame proves its credential for this connection. The server
// answers with nonce commitments and a status. After that, frames are signing
// messages, pings and statuses. journal/sdk-coordinator.md has the reasons.
package direct

import (
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
)

// ProtocolName is the ALPN protocol, and versions the frames.
const ProtocolName = "dilmun-direct/1"

const (
	exporterLabel = "EXPORTER-dilmun-direct-v1"
	exporterSize  = 32

	// maxFrameSize holds a start with the longest message.
	maxFrameSize = auth.MaxMessageSize + 2<<10
	maxHelloSize = 512

	// handshakeTimeout bounds the connection's set-up on both sides.
	handshakeTimeout = 3 * time.Second
	// pingInterval is the silence after which the client sends a ping, which gets a status.
	pingInterval = time.Second
)

// A frame's first byte is controlMarker, or else the version of a signing message.
//
//	hello, status | 0 | CBOR |
//	ping          | 0 |
const controlMarker = 0

var pingFrame = []byte{controlMarker}

type hello struct {
	CredentialID string `cbor:"1,keyasint"`
	// Signature proves an auth.ConnectionClaim.
	Signature []byte `cbor:"2,keyasint"`
}

type status struct {
	// TopologyVersion is unverified.
	TopologyVersion uint64 `cbor:"1,keyasint"`
	// MustRenew asks the client to replace the connection, which will soon be closed.
	MustRenew bool `cbor:"2,keyasint,omitempty"`
	// Refusal is the reason for which the server closes the connection.
	Refusal string `cbor:"3,keyasint,omitempty"`
}

func isControlFrame(frame []byte) bool { return len(frame) > 0 && frame[0] == controlMarker }

func encodeControlFrame(value any) []byte {
	return append([]byte{controlMarker}, codec.Marshal(value)...)
}

func decodeControlFrame(frame []byte, target any) error {
	if !isControlFrame(frame) {
		return errors.New("the frame is not a control frame")
	}
	return codec.Unmarshal(frame[1:], target)
}

func newClaim(stream *transport.Stream, clusterID string, node int, credentialID string) (auth.ConnectionClaim, error) {
	state := stream.GetConnectionState()
	exporter, err := state.ExportKeyingMaterial(exporterLabel, nil, exporterSize)
	return auth.ConnectionClaim{ClusterID: clusterID, Node: node, CredentialID: credentialID, Exporter: exporter}, err
}
