package history

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Operation is the "op" field of a trace event or a history record.
type Operation string

// The operations. Only the last three appear in a history.
const (
	OperationHeader     Operation = "header"
	OperationFault      Operation = "fault"
	OperationSign       Operation = "sign"
	OperationCreateKey  Operation = "create_key"
	OperationRefreshKey Operation = "refresh_key"
)

// Action is what a fault event does to its nodes.
type Action string

// The fault actions.
const (
	ActionKill         Action = "kill"
	ActionStart        Action = "start"
	ActionPause        Action = "pause"
	ActionResume       Action = "resume"
	ActionIsolate      Action = "isolate"
	ActionHeal         Action = "heal"
	ActionWipeDisk     Action = "wipe_disk"
	ActionSnapshotDisk Action = "snapshot_disk"
	ActionRestoreDisk  Action = "restore_disk"
)

var allActions = []Action{
	ActionKill, ActionStart, ActionPause, ActionResume, ActionIsolate, ActionHeal,
	ActionWipeDisk, ActionSnapshotDisk, ActionRestoreDisk,
}

const (
	// MaxKeyCount bounds the keys of one scheme in a trace or a workload.
	MaxKeyCount = 100_000_000
	// MaxMessageBytes bounds message_bytes. It exceeds the service's limit, so that a trace can test that limit.
	MaxMessageBytes = 256 << 10
)

// Header is the first line of a trace. It describes the cluster that the trace was written for.
type Header struct {
	NodeCount int `json:"node_count"`
	// KeyCounts is the number of keys of each scheme that exist before the clock starts.
	KeyCounts        map[keyid.Scheme]int `json:"key_counts"`
	RefreshIntervalS float64              `json:"refresh_interval_s,omitempty"`
	MaxAbsenceS      float64              `json:"max_absence_s,omitempty"`
}

// Event is a scheduled request or fault.
type Event struct {
	AtUS      int64        `json:"at_us"`
	Operation Operation    `json:"op"`
	Scheme    keyid.Scheme `json:"scheme,omitempty"`
	KeyIndex  int          `json:"key_index,omitempty"`
	// MessageBytes applies to Ed25519; 0 means 32. The other schemes always sign 32 bytes.
	MessageBytes int `json:"message_bytes,omitempty"`
	// Class names the summary that counts the request; empty means the scheme or the operation.
	Class  string `json:"class,omitempty"`
	Action Action `json:"action,omitempty"`
	Nodes  []int  `json:"nodes,omitempty"`
}

// Trace is a header and events in time order.
type Trace struct {
	Header Header
	Events []Event
}

// ReadTrace decodes and validates a trace in JSON Lines.
func ReadTrace(reader io.Reader) (*Trace, error) {
	type traceLine struct {
		Event
		Header
	}
	var trace Trace
	var validator *traceValidator
	err := ReadLines(reader, func(_ int, line *traceLine) (err error) {
		if validator != nil {
			trace.Events = append(trace.Events, line.Event)
			return validator.validateEvent(&line.Event)
		}
		if line.Operation != OperationHeader {
			return fmt.Errorf("op is %q, expected %q on the first line", line.Operation, OperationHeader)
		}
		trace.Header = line.Header
		validator, err = newTraceValidator(line.Header)
		return err
	})
	if err != nil {
		return nil, err
	}
	if validator == nil {
		return nil, errors.New("the trace is empty, expected a header line")
	}
	return &trace, nil
}

// HasAction reports whether a fault event of the trace has the given action.
func (t *Trace) HasAction(action Action) bool {
	return slices.ContainsFunc(t.Events, func(event Event) bool {
		return event.Operation == OperationFault && event.Action == action
	})
}

// HasFaults reports whether the trace has a fault event.
func (t *Trace) HasFaults() bool { return slices.ContainsFunc(allActions, t.HasAction) }

// traceValidator holds the state that the validity of the next event depends on.
type traceValidator struct {
	nodeCount   int
	previousUS  int64
	keyCounts   map[keyid.Scheme]int
	hasSnapshot map[int]bool
}

func newTraceValidator(header Header) (*traceValidator, error) {
	if header.NodeCount <= 0 || header.NodeCount%seat.Count != 0 {
		return nil, fmt.Errorf("node_count is %d, expected a positive multiple of %d", header.NodeCount, seat.Count)
	}
	v := &traceValidator{nodeCount: header.NodeCount, keyCounts: map[keyid.Scheme]int{}, hasSnapshot: map[int]bool{}}
	for scheme, count := range header.KeyCounts {
		if count < 0 || count > MaxKeyCount {
			return nil, fmt.Errorf("key_counts[%s] is %d, expected 0 to %d", scheme, count, MaxKeyCount)
		}
		v.keyCounts[scheme] = count
	}
	return v, nil
}

func (v *traceValidator) validateEvent(event *Event) error {
	if event.AtUS < v.previousUS {
		return fmt.Errorf("at_us is %d, expected at least %d: sort the events by time", event.AtUS, v.previousUS)
	}
	v.previousUS = event.AtUS
	switch event.Operation {
	case OperationFault:
		return v.validateFault(event)
	case OperationSign, OperationCreateKey, OperationRefreshKey:
		return v.validateRequest(event)
	default:
		return fmt.Errorf("op is %q, expected sign, create_key, refresh_key or fault", event.Operation)
	}
}

func (v *traceValidator) validateRequest(event *Event) error {
	switch keyCount := v.keyCounts[event.Scheme]; {
	case event.Scheme == 0:
		return fmt.Errorf("the %s event has no scheme", event.Operation)
	case event.Operation == OperationCreateKey:
		v.keyCounts[event.Scheme]++
	case event.KeyIndex < 0 || event.KeyIndex >= keyCount:
		return fmt.Errorf("key_index is %d, but the trace has %d %s keys at this line", event.KeyIndex, keyCount, event.Scheme)
	case event.MessageBytes < 0 || event.MessageBytes > MaxMessageBytes:
		return fmt.Errorf("message_bytes is %d, expected 0 to %d", event.MessageBytes, MaxMessageBytes)
	}
	return nil
}

func (v *traceValidator) validateFault(event *Event) error {
	if !slices.Contains(allActions, event.Action) {
		return fmt.Errorf("action is %q, expected one of %v", event.Action, allActions)
	}
	for _, node := range event.Nodes {
		switch {
		case node < 0 || node >= v.nodeCount:
			return fmt.Errorf("nodes contains %d, expected 0 to %d", node, v.nodeCount-1)
		case event.Action == ActionSnapshotDisk:
			v.hasSnapshot[node] = true
		case event.Action == ActionRestoreDisk && !v.hasSnapshot[node]:
			return fmt.Errorf("restore_disk of node %d has no earlier snapshot_disk", node)
		}
	}
	return nil
}
