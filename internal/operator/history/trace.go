package history

import (
	"errors"
	"fmt"
	"io"
	"maps"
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
	var trace *Trace
	keyCounts, hasSnapshot := map[keyid.Scheme]int{}, map[int]bool{}
	err := ReadLines(reader, func(_ int, line *traceLine) error {
		if trace == nil {
			trace = &Trace{Header: line.Header}
			maps.Copy(keyCounts, line.KeyCounts)
			return line.validateHeader()
		}
		var previousUS int64
		if len(trace.Events) > 0 {
			previousUS = trace.Events[len(trace.Events)-1].AtUS
		}
		if line.AtUS < previousUS {
			return fmt.Errorf("at_us is %d, expected at least %d: sort the events by time", line.AtUS, previousUS)
		}
		trace.Events = append(trace.Events, line.Event)
		if line.Operation == OperationFault {
			return line.validateFault(trace.Header.NodeCount, hasSnapshot)
		}
		return line.validateRequest(keyCounts)
	})
	if err == nil && trace == nil {
		err = errors.New("the trace is empty, expected a header line")
	}
	return trace, err
}

// HasAction reports whether a fault event of the trace has the given action.
func (t *Trace) HasAction(action Action) bool {
	return slices.ContainsFunc(t.Events, func(event Event) bool {
		return event.Operation == OperationFault && event.Action == action
	})
}

// HasFaults reports whether the trace has a fault event.
func (t *Trace) HasFaults() bool { return slices.ContainsFunc(allActions, t.HasAction) }

type traceLine struct {
	Event
	Header
}

func (l *traceLine) validateHeader() error {
	if l.Operation != OperationHeader {
		return fmt.Errorf("op is %q, expected %q on the first line", l.Operation, OperationHeader)
	}
	if l.NodeCount <= 0 || l.NodeCount%seat.Count != 0 {
		return fmt.Errorf("node_count is %d, expected a positive multiple of %d", l.NodeCount, seat.Count)
	}
	for scheme, count := range l.KeyCounts {
		if count < 0 || count > MaxKeyCount {
			return fmt.Errorf("key_counts[%s] is %d, expected 0 to %d", scheme, count, MaxKeyCount)
		}
	}
	return nil
}

// validateRequest adds a created key to keyCounts.
func (e *Event) validateRequest(keyCounts map[keyid.Scheme]int) error {
	switch keyCount := keyCounts[e.Scheme]; {
	case e.Operation != OperationSign && e.Operation != OperationCreateKey && e.Operation != OperationRefreshKey:
		return fmt.Errorf("op is %q, expected sign, create_key, refresh_key or fault", e.Operation)
	case e.Scheme == 0:
		return fmt.Errorf("the %s event has no scheme", e.Operation)
	case e.Operation == OperationCreateKey:
		keyCounts[e.Scheme]++
	case e.KeyIndex < 0 || e.KeyIndex >= keyCount:
		return fmt.Errorf("key_index is %d, but the trace has %d %s keys at this line", e.KeyIndex, keyCount, e.Scheme)
	case e.MessageBytes < 0 || e.MessageBytes > MaxMessageBytes:
		return fmt.Errorf("message_bytes is %d, expected 0 to %d", e.MessageBytes, MaxMessageBytes)
	}
	return nil
}

// validateFault adds the nodes of a snapshot to hasSnapshot.
func (e *Event) validateFault(nodeCount int, hasSnapshot map[int]bool) error {
	if !slices.Contains(allActions, e.Action) {
		return fmt.Errorf("action is %q, expected one of %v", e.Action, allActions)
	}
	for _, node := range e.Nodes {
		switch {
		case node < 0 || node >= nodeCount:
			return fmt.Errorf("nodes contains %d, expected 0 to %d", node, nodeCount-1)
		case e.Action == ActionSnapshotDisk:
			hasSnapshot[node] = true
		case e.Action == ActionRestoreDisk && !hasSnapshot[node]:
			return fmt.Errorf("restore_disk of node %d has no earlier snapshot_disk", node)
		}
	}
	return nil
}
