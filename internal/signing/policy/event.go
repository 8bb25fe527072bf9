package policy

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Event is an input of a Machine.
type Event interface{ applyTo(m *Machine) }

// The events. Members may lose, repeat, reorder and falsify what they send.
type (
	// Request asks for one signature. Exactly one Finish answers it.
	Request struct {
		ID           uint64
		CredentialID string
		Key          keyid.ID
		Deadline     time.Time
		// HasFallback means that the caller can ask a member, which may reach more signers.
		HasFallback bool
	}
	// Batch announces Size requests, so that their credits and nonces take one round trip together.
	Batch struct {
		CredentialID string
		Key          keyid.ID
		Size         int
	}
	// Cancellation finishes a request with Unavailable.
	Cancellation struct{ RequestID uint64 }
	// Tick is due at GetNextDeadline.
	Tick struct{}
	// Prepared answers Prepare, and is repeated until Awaited is empty.
	Prepared struct {
		AttemptID uint64
		// Awaited holds the signers whose nonce commitments are missing.
		Awaited seat.Set
		// Epoch is the highest that the coordinator knows without a signer's claim.
		Epoch uint64
	}
	// Message is any message from a member.
	Message struct {
		From seat.Index
		*wire.Message
	}
	// Combined answers Combine.
	Combined struct {
		AttemptID uint64
		IsValid   bool
	}
	// Fault names members that have sent provably invalid data, and Disconnection one to which a message could not be sent.
	// Both end the attempt, unless AttemptID is 0.
	Fault struct {
		AttemptID uint64
		Members   seat.Set
	}
	Disconnection struct {
		AttemptID uint64
		Member    seat.Index
	}
	// Condition is what a client's connection knows: the RoundTrip of a ping, or 0. A degraded member ignores pings, or lacks shares, and signs only if needed.
	Condition struct {
		Member     seat.Index
		IsDegraded bool
		// IsBusy means that the member has declined the last handshake for lack of CPU time. Nothing authenticates that, so it only selects among retryable codes.
		IsBusy    bool
		RoundTrip time.Duration
	}
)

// Action is an output of a Machine.
type Action interface{ isAction() }

// The actions.
type (
	// Prepare asks for the nonce commitments or tickets of a new attempt.
	Prepare struct {
		RequestID, AttemptID uint64
		Signers              seat.Set
		Reason               retry.Reason
		// Credits is the number of requests that the flow may run.
		Credits int
		// HasAlternative means that another set is likely to work if this one aborts.
		HasAlternative bool
	}
	// Prefetch asks that Count nonce commitments of each of Signers be ready.
	Prefetch struct {
		Signers seat.Set
		Scheme  keyid.Scheme
		Count   int
	}
	// Start sends a prepared attempt to its signers. The fields are those of wire.Message.
	Start struct {
		AttemptID, Epoch          uint64
		AllowsLaterEpoch, HasShed bool
		Demand                    uint16
		Deadline                  time.Time
	}
	// Send sends a message that has no payload.
	Send struct {
		To        seat.Set
		Kind      wire.Kind
		Scheme    keyid.Scheme
		AttemptID uint64
	}
	// Combine asks whether the 4 outputs of an attempt, which all claim Epoch, give a valid signature.
	Combine struct{ AttemptID, Epoch uint64 }
	// Fallback asks a member to coordinate a request too, whose own attempts continue. Budget.EndFallback must follow.
	Fallback struct{ RequestID uint64 }
	// Finish ends a request and all its attempts, with either Err or the attempt that was valid.
	Finish struct {
		RequestID, AttemptID uint64
		Err                  *apierror.Error
	}
)

func (Prepare) isAction()  {}
func (Prefetch) isAction() {}
func (Start) isAction()    {}
func (Send) isAction()     {}
func (Combine) isAction()  {}
func (Fallback) isAction() {}
func (Finish) isAction()   {}
