package audit

import (
	"encoding/hex"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const formatVersion = 2

// The events that are not the operation of a request that went through the log.
const (
	eventSign             = "sign"
	eventCompleteDeletion = "complete_deletion"
	eventCompleteRecovery = "complete_recovery"
	eventAbortDeletion    = "abort_deletion"
	eventAbortRecovery    = "abort_recovery"
	eventChangeTopology   = "change_topology"
	eventSkipChanges      = "skip_changes"
)

// header starts every line. docs/configuration.md describes the fields.
type header struct {
	Version int       `json:"v"`
	Time    time.Time `json:"time"`
	Event   string    `json:"event"`
	Node    int       `json:"node"`
	// Sequence counts from 1: the sign lines of a process, or all other lines of a directory. It includes dropped lines.
	Sequence uint64 `json:"sequence"`
}

// changeLine is a pointer to a line that is no signLine.
type changeLine interface {
	setOrigin(node int, sequence uint64)
}

func (h *header) setOrigin(node int, sequence uint64) { h.Node, h.Sequence = node, sequence }

func newHeader(event string, eventTime time.Time) header {
	return header{Version: formatVersion, Time: eventTime.UTC(), Event: event}
}

type signLine struct {
	header
	Credential    string `json:"credential"`
	RequestID     string `json:"request_id"`
	KeyID         string `json:"key_id"`
	MessageSHA256 string `json:"message_sha256"`
	Path          string `json:"path,omitempty"`
	Taproot       bool   `json:"taproot,omitempty"`
	MerkleRoot    string `json:"merkle_root,omitempty"`
	Owner         string `json:"owner,omitempty"`
	SessionKey    string `json:"session_key,omitempty"`
	Epoch         uint64 `json:"epoch"`
	// Coordinator is a node number, or -1 if the client coordinated.
	Coordinator int    `json:"coordinator"`
	Outcome     string `json:"outcome"`
}

func newSignLine(r *signRecord, node int) signLine {
	line := signLine{
		header: newHeader(eventSign, r.time), Credential: r.CredentialID, RequestID: r.RequestID, KeyID: r.KeyID.String(),
		MessageSHA256: hex.EncodeToString(r.MessageHash[:]), Epoch: r.Epoch, Coordinator: -1, Outcome: r.Outcome,
		Taproot: r.Taproot, MerkleRoot: hex.EncodeToString(r.MerkleRoot), Owner: hex.EncodeToString(r.Owner), SessionKey: hex.EncodeToString(r.SessionKey),
	}
	line.setOrigin(node, r.sequence)
	if len(r.Path) > 0 {
		line.Path = bip32.FormatPath(r.Path)
	}
	if member, isMember := r.Coordinator.GetSeat(); isMember {
		line.Coordinator = topology.GetNodeNumber(r.KeyID.Group, member)
	}
	return line
}

type keyLine struct {
	header
	LogIndex     uint64 `json:"log_index"`
	Credential   string `json:"credential,omitempty"`
	RequestID    string `json:"request_id,omitempty"`
	KeyID        string `json:"key_id"`
	State        string `json:"state"`
	Owner        string `json:"owner,omitempty"`
	DeleteAtMS   int64  `json:"delete_at_ms,omitempty"`
	PendingOwner string `json:"pending_owner,omitempty"`
	RecoverAtMS  int64  `json:"recover_at_ms,omitempty"`
	// These are set in a creation.
	Label      string `json:"label,omitempty"`
	Namespace  string `json:"namespace,omitempty"`
	IsImported bool   `json:"imported,omitempty"`
}

// appendKeyLines appends one line for each key of change.
func appendKeyLines(lines []changeLine, logIndex uint64, change groupstate.KeyChange) []changeLine {
	line := keyLine{header: newHeader(eventCompleteDeletion, time.Now()), LogIndex: logIndex}
	if request := change.Request; request != nil {
		line.Event, line.Credential, line.RequestID = request.Operation.String(), request.CredentialID, request.RequestID
		if request.Operation == auth.CreateKey {
			line.Label, line.Namespace, line.IsImported = request.Label, request.Namespace, request.Import != nil
		}
	} else if change.IsCancelled && change.IsRecovery {
		line.Event = eventAbortRecovery
	} else if change.IsCancelled {
		line.Event = eventAbortDeletion
	} else if change.IsRecovery {
		line.Event = eventCompleteRecovery
	}
	for _, key := range keyrecord.EncodeKeys(change.Keys...) {
		line.KeyID, line.State, line.Owner, line.DeleteAtMS = key.GetKeyId(), key.GetState(), hex.EncodeToString(key.GetOwner()), key.GetDeleteAtMs()
		line.PendingOwner, line.RecoverAtMS = hex.EncodeToString(key.GetPendingOwner()), key.GetRecoverAtMs()
		lines = append(lines, new(line))
	}
	return lines
}

type topologyLine struct {
	header
	TopologyVersion uint64 `json:"topology_version"`
	// PreviousVersion shows whether the node has skipped versions.
	PreviousVersion uint64 `json:"previous_topology_version"`
	topology.Difference
	Approvers []string `json:"approvers,omitempty"`
}

// The causes of a skipLine.
const (
	causeRejoin    = "rejoin"
	causeFullQueue = "full_queue"
)

// skipLine says that changes are missing between the lines before and after it.
type skipLine struct {
	header
	LogIndex uint64 `json:"log_index"`
	Cause    string `json:"cause"`
}
