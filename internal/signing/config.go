package signing

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// MaxPayloadSize bounds every payload that a Service sends or accepts.
const MaxPayloadSize = 1 << 20

// Config connects a Service to its node. The first four fields are required.
type Config struct {
	Seat seat.Index
	// Ring supplies keys and shares. New registers the Service as its
	// generation observer, so the ring's writer must start after New.
	Ring *keyring.Ring
	// GetTopology returns the current topology. It is called for every request.
	GetTopology func() *topology.Topology
	// Send queues a payload for another member and must not block. It returns
	// false if that member is not connected or its queue is full. The Service
	// does not modify the payload afterwards.
	Send func(to seat.Index, payload []byte) bool

	// RecyclesPayloads promises that Send keeps no reference to its payload, and
	// the caller of Receive none to its own. The Service then returns large
	// payloads to package bufferpool, in spite of the rule for Send.
	RecyclesPayloads bool
	// Logger defaults to a logger that discards its records.
	Logger *slog.Logger
	// Registerer receives the metrics, unless it is nil.
	Registerer prometheus.Registerer
	// Audit, unless it is nil, is called before this member, as a signer, sends
	// its output or denies a request. Calls are concurrent and on the signing
	// path, so it must not wait for the disk.
	Audit func(AuditRecord)
	// Scheduler defaults to the system clock and one worker per CPU.
	Scheduler Scheduler
	// MaxRequestCount bounds the requests that this member coordinates at
	// once. The default is 1024.
	MaxRequestCount int
}

// Result is a signature that the coordinator has verified.
type Result struct {
	Signature []byte
	// RecoveryID is set for ECDSA only.
	RecoveryID byte
	Epoch      uint64
	Signers    seat.Set
	// PublicKey verifies Signature. It includes derivation and tweak, and has
	// 32 bytes, or 33 for ECDSA.
	PublicKey []byte
}

// OutcomeSigned is the audit outcome of a request that the signer served.
const OutcomeSigned = "signed"

// AuditRecord describes one signer's answer in one attempt. A hedged or retried
// request gives several records with one RequestID.
type AuditRecord struct {
	// CredentialID and the other fields of the request are unverified claims
	// if the outcome is not OutcomeSigned.
	CredentialID string
	RequestID    string
	KeyID        keyid.ID
	// MessageHash is the SHA-256 hash of the message.
	MessageHash [32]byte
	Epoch       uint64
	// Coordinator is ClientSeat if the client coordinated.
	Coordinator seat.Index
	// Outcome is OutcomeSigned or the API error code of a denial.
	Outcome string
}
