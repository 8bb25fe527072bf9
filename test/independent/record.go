package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"
)

const (
	groupSize = 7
	// The cluster starts with initialGroupCount groups, and grows to groupCount during the run.
	initialGroupCount = 2
	groupCount        = 3
	nodeCount         = groupSize * groupCount
	quorumSize        = 4

	// refreshInterval is the shortest for which docs/security.md promises P7 under failures.
	refreshInterval = 10 * time.Second
	maxAbsence      = 40 * time.Second
)

// The routes by which a request reaches the service.
const (
	routeSDK       = "sdk"
	routeSDKMember = "sdk_member" // the SDK with DisableDirectSigning
	routeJSON      = "json"
	routeCLI       = "cli"
	routeAgent     = "agent" // JSON to the socket of `dilmun agent`
)

// codeTransport marks a failure without an error detail, such as a lost connection.
const codeTransport = "transport"

// The outcomes of a change that failed.
const (
	outcomeRejected = "rejected"
	outcomeUnknown  = "unknown"
)

var schemes = []string{"ed25519", "bip340", "ecdsa-secp256k1"}

// keyRecord is a key as the API returns it.
type keyRecord struct {
	KeyID        string `json:"keyId"`
	Scheme       string `json:"scheme"`
	PublicKey    []byte `json:"publicKey"`
	Epoch        uint64 `json:"epoch,string"`
	State        string `json:"state"`
	DeleteAtMs   int64  `json:"deleteAtMs,string,omitempty"`
	Owner        []byte `json:"owner,omitempty"`
	PendingOwner []byte `json:"pendingOwner,omitempty"`
	RecoverAtMs  int64  `json:"recoverAtMs,string,omitempty"`
	ChainCode    []byte `json:"chainCode,omitempty"`
	Namespace    string `json:"namespace,omitempty"`
	HasOddY      bool   `json:"hasOddY,omitempty"`
}

// event is one line of the history: a request with its result, a fault, or an observation.
type event struct {
	Op    string        `json:"op"`
	Start time.Duration `json:"start_ns"` // Unix time, advanced by the monotonic clock
	End   time.Duration `json:"end_ns"`
	Route string        `json:"route,omitempty"`
	Node  int           `json:"node"` // the target of a JSON request, a fault or an observation
	Group int           `json:"group,omitempty"`
	Label string        `json:"label,omitempty"` // the scenario, fault action, probe or final phase

	Credential   string         `json:"credential,omitempty"`
	RequestID    string         `json:"request_id,omitempty"`
	KeyID        string         `json:"key_id,omitempty"`
	Scheme       string         `json:"scheme,omitempty"`
	Count        int            `json:"count,omitempty"`
	IsPlaced     bool           `json:"is_placed,omitempty"` // the creation names no group
	HomeGroup    *int           `json:"home_group,omitempty"`
	KeyLabel     string         `json:"key_label,omitempty"`
	Namespace    string         `json:"namespace,omitempty"`
	Import       *importRecord  `json:"import,omitempty"`
	Session      *sessionRecord `json:"session,omitempty"` // signs in place of SigningOwner
	Message      []byte         `json:"message,omitempty"`
	Path         []uint32       `json:"path,omitempty"`
	Taproot      bool           `json:"taproot,omitempty"`
	MerkleRoot   []byte         `json:"merkle_root,omitempty"`
	SigningOwner []byte         `json:"signing_owner,omitempty"` // the owner key that signed the request
	NewOwner     []byte         `json:"new_owner,omitempty"`
	newOwners    []*ownerKey    // the keys of the elements of NewOwner
	lifetime     time.Duration  // replaces the default time until a JSON request expires
	timeout      time.Duration  // replaces the default timeout of a JSON request
	Delay        time.Duration  `json:"delay_ns,omitempty"`
	ExpiresAtMs  int64          `json:"expires_at_ms,omitempty"` // known only if this program built the statement
	IsBatched    bool           `json:"is_batched,omitempty"`
	omitsRemoval bool           // a SetOwner has no remove_recovery_owner
	ExpectedCode string         `json:"expected_code,omitempty"` // set if the request is invalid on purpose

	// RetryableField is the field retryable of a JSON error. IsRetryable also holds for any change with an unknown outcome.
	RetryableField *bool `json:"retryable_field,omitempty"`

	Code        string      `json:"code,omitempty"`
	Status      string      `json:"status,omitempty"`
	IsRetryable bool        `json:"is_retryable,omitempty"`
	Outcome     string      `json:"outcome,omitempty"`
	Detail      string      `json:"detail,omitempty"`
	Keys        []keyRecord `json:"keys,omitempty"`
	IsConfirmed bool        `json:"is_confirmed,omitempty"`
	Signature   []byte      `json:"signature,omitempty"`
	RecoveryID  int         `json:"recovery_id,omitempty"`
	PublicKey   []byte      `json:"public_key,omitempty"`
	Epoch       uint64      `json:"epoch,omitempty"`
	Signers     []int       `json:"signers,omitempty"`

	SeatStates            []string `json:"seat_states,omitempty"`
	IsWaiting             bool     `json:"is_waiting,omitempty"`
	StoredCount           int      `json:"stored_count,omitempty"`
	ErasedCount           int      `json:"erased_count,omitempty"`
	UnchangedCount        int      `json:"unchanged_count,omitempty"`
	ZeroSlots             []int    `json:"zero_slots,omitempty"` // each slot once per disk on which its share is 0
	LogIndex              uint64   `json:"log_index,omitempty"`
	remedy, rosterVersion string
	Rule                  string `json:"rule,omitempty"`
	Expected              string `json:"expected,omitempty"`
	Observed              string `json:"observed,omitempty"`
}

var processStart = time.Now()

func getTime() time.Duration {
	return time.Duration(processStart.UnixNano()) + time.Since(processStart)
}

// recorder collects events from all goroutines.
type recorder struct {
	mutex sync.Mutex
	// events holds pointers, because the growth of a slice of 400,000 events stalled the process for 1.3 s.
	events []*event
}

func (r *recorder) addEvent(e event) {
	if e.End == 0 {
		e.End = getTime()
	}
	if e.Start == 0 {
		e.Start = e.End
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, &e)
}

func (r *recorder) copyEvents() []event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events := make([]event, len(r.events))
	for index, e := range r.events {
		events[index] = *e
	}
	return events
}

func writeHistory(path string, events []event) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, e := range events {
		err = errors.Join(err, encoder.Encode(e))
	}
	return errors.Join(err, writer.Flush())
}

func readHistory(path string) ([]event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []event
	for decoder := json.NewDecoder(file); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

// isChange reports whether an error of the operation has an outcome.
func isChange(op string) bool { return op == "create_keys" || op == "refresh_key" || isKeyChange(op) }

// removesRecoveryOwner reports whether the request has the flag remove_recovery_owner.
func (e *event) removesRecoveryOwner() bool {
	return e.Op == "set_owner" && !e.omitsRemoval && !decodeOwner(e.NewOwner).hasRecoveryOwner()
}

// isRawJSON reports whether this program builds the body of the request, and so can repeat it with its request ID.
func (e *event) isRawJSON() bool { return e.Route == routeJSON || e.Route == routeAgent }
