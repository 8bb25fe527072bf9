package signing

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ClientSeat represents a client where the seat of a coordinator is expected. It is not a valid seat.
const ClientSeat = seat.Index(seat.Count)

// ClientRequestTimeout bounds a request of a Coordinator. It leaves the client
// time to try a member as coordinator within 2 s.
const ClientRequestTimeout = time.Second

// maxClientRequestCount exceeds a member's limit, because one client may send all of a group's requests.
const maxClientRequestCount = 4096

// CoordinatorConfig connects a Coordinator to the members of one group.
type CoordinatorConfig struct {
	// Send queues a payload for that member's Client.Receive, as Config.Send does.
	Send func(to seat.Index, payload []byte) bool
	// Scheduler defaults to the system clock.
	Scheduler Scheduler
}

// Coordinator is the coordinator's half of a Service, for a client. It holds no
// secret, and learns keys and epochs from the signers. It is safe for concurrent use.
type Coordinator struct{ service *Service }

// NewCoordinator returns a Coordinator, which needs no goroutine.
func NewCoordinator(config CoordinatorConfig) *Coordinator {
	if config.Scheduler == nil {
		config.Scheduler = systemScheduler{}
	}
	s := newService(Config{Seat: ClientSeat, Send: config.Send, Scheduler: config.Scheduler, MaxRequestCount: maxClientRequestCount})
	s.protocols = [...]protocol{
		keyid.Ed25519: newFrostProtocol(s, keyid.Ed25519),
		keyid.BIP340:  newFrostProtocol(s, keyid.BIP340),
		keyid.ECDSA:   ecdsaProtocol{},
	}
	return &Coordinator{s}
}

// StartCall begins a request, which needs no Signature: each connection has
// proven the credential. The caller must not modify the request afterwards.
func (c *Coordinator) StartCall(request *auth.Request) *Call { return c.service.startCall(request) }

// StartSign is StartCall with the callback of Service.StartSign, for a simulator.
func (c *Coordinator) StartSign(request *auth.Request, done func(*Result, error)) (cancel func()) {
	return c.service.StartSign(request, done)
}

// Receive handles an untrusted payload from a member, and takes ownership of it. It does not block.
func (c *Coordinator) Receive(from seat.Index, payload []byte) { c.service.Receive(from, payload) }

// isForCoordinator reports whether handling m needs no state of a signer.
func (m *message) isForCoordinator() bool {
	switch m.kind {
	case kindReply:
		return m.scheme != keyid.ECDSA || len(m.trailer) == 0
	case kindProtocol:
		return m.scheme != keyid.ECDSA
	default:
		return m.kind == kindProbeReply || m.kind == kindStallReport
	}
}
