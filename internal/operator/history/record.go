// Package history defines the inputs and outputs of a fault test and checks them.
//
// A Trace schedules requests and faults. A history is one Record per request:
// what a client sent and received. CheckRecords compares a history with the service's
// promises. Both formats are JSON Lines, and readers ignore unknown fields.
//
// The package imports none of the service's cryptography, so that a defect in a
// signer cannot cancel out in VerifySignature.
package history

import "github.com/dilmun-keyvault/dilmun/internal/model/keyid"

// Record is one request and its outcome. Times are microseconds since the start of the trace.
type Record struct {
	Operation Operation    `json:"op"`
	Scheme    keyid.Scheme `json:"scheme"`
	// KeyID and PublicKey are those that the key's creation returned; both are empty if it failed.
	KeyID     string `json:"key_id"`
	PublicKey Bytes  `json:"public_key"`
	// AtUS is the scheduled send time.
	AtUS int64 `json:"at_us"`
	// KeyReadyUS is set if the request waited for the creation of its key, to the end of that wait.
	KeyReadyUS int64 `json:"key_ready_us,omitempty"`
	DoneUS     int64 `json:"done_us"`

	// Error is the error code of a failed request, and ErrorMessage its text.
	Error        string `json:"error,omitempty"`
	ErrorMessage string `json:"error_message,omitempty"`

	Message    Bytes   `json:"message,omitempty"`
	Signature  Bytes   `json:"signature,omitempty"`
	RecoveryID *byte   `json:"recovery_id,omitempty"`
	Epoch      *uint64 `json:"epoch,omitempty"`
	// Signers holds node numbers.
	Signers []int `json:"signers,omitempty"`
}

// GetStartUS returns the time from which the request's latency counts.
func (r *Record) GetStartUS() int64 { return max(r.AtUS, r.KeyReadyUS) }
