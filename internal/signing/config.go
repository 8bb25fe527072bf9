package signing

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
)

// Config connects a Service to its node. The first four fields are required.
type Config struct {
	Seat seat.Index
	// Ring supplies keys and shares. New registers the Service as its
	// generation observer, so the ring's writer must start after New.
	Ring *keyring.Ring
	// GetTopology returns the current topology. It is called for every request.
	GetTopology func() *topology.Topology
	// Send queues a payload for another member and must not block. It returns
	// false if that member is not connected or its queue is full. It must keep no
	// reference to the payload, whose memory the Service then recycles.
	Send func(to seat.Index, payload []byte) bool

	// Logger defaults to a logger that discards its records.
	Logger *slog.Logger
	// Registerer receives the metrics, unless it is nil.
	Registerer prometheus.Registerer
	// Audit, unless it is nil, is called before this member, as a signer, sends
	// its output or denies a request. Calls are concurrent and on the signing
	// path, so it must not wait for the disk.
	Audit func(AuditRecord)
	// Scheduler defaults to the system clock and one worker per CPU.
	Scheduler scheduler.Scheduler
	// Writes, unless it is nil, lets the default Scheduler join the writes of consecutive tasks.
	Writes scheduler.WriteBatch
}

// These types of the roles appear in the interface of a Service.
type (
	// Result is a verified signature.
	Result = coordinator.Result
	// AuditRecord describes one signer's answer in one attempt.
	AuditRecord = signer.AuditRecord
)
