package audit

import (
	"encoding/hex"
	"encoding/json/jsontext"
	"strconv"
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
	eventRestoreKey       = "restore_key"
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
	// GroupCount is that of the node's topology, so that a query can tell which files are missing. A sign line omits it.
	GroupCount int `json:"group_count,omitempty"`
}

// changeLine is a pointer to a line that is no sign line.
type changeLine interface {
	setOrigin(node int, sequence uint64, groupCount int)
}

func (h *header) setOrigin(node int, sequence uint64, groupCount int) {
	h.Node, h.Sequence, h.GroupCount = node, sequence, groupCount
}

func newHeader(event string, eventTime time.Time) header {
	return header{Version: formatVersion, Time: eventTime.UTC(), Event: event}
}

// appendSignLine appends the line of r, which starts with the fields of a header. Package json would take 3% of a Schnorr signature.
func appendSignLine(line []byte, r *signRecord, node int) []byte {
	line = strconv.AppendInt(append(line, `{"v":`...), formatVersion, 10)
	line = r.time.UTC().AppendFormat(append(line, `,"time":"`...), time.RFC3339Nano)
	line = strconv.AppendInt(append(line, `","event":"`+eventSign+`","node":`...), int64(node), 10)
	line = strconv.AppendUint(append(line, `,"sequence":`...), r.sequence, 10)
	line = appendText(appendText(line, `,"credential":`, r.CredentialID), `,"request_id":`, r.RequestID)
	line = append(r.KeyID.AppendString(append(line, `,"key_id":"`...)), '"')
	line = appendOptionalHex(line, `,"message_sha256":`, r.MessageHash[:])
	if len(r.Path) > 0 {
		line = appendText(line, `,"path":`, bip32.FormatPath(r.Path))
	}
	if r.Taproot {
		line = append(line, `,"taproot":true`...)
	}
	line = appendOptionalHex(line, `,"merkle_root":`, r.MerkleRoot)
	line = appendOptionalHex(appendOptionalHex(line, `,"owner":`, r.Owner), `,"session_key":`, r.SessionKey)
	line = strconv.AppendUint(append(line, `,"epoch":`...), r.Epoch, 10)
	coordinator := -1 // A client has no node number.
	if member, isMember := r.Coordinator.GetSeat(); isMember {
		coordinator = topology.GetNodeNumber(r.KeyID.Group, member)
	}
	line = strconv.AppendInt(append(line, `,"coordinator":`...), int64(coordinator), 10)
	return append(appendText(line, `,"outcome":`, r.Outcome), "}\n"...)
}

func appendText(line []byte, prefix, text string) []byte {
	line, _ = jsontext.AppendQuote(append(line, prefix...), text) // The error reports that invalid UTF-8 was replaced.
	return line
}

func appendOptionalHex(line []byte, prefix string, value []byte) []byte {
	if len(value) == 0 {
		return line
	}
	return append(hex.AppendEncode(append(append(line, prefix...), '"'), value), '"')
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
	} else if change.IsRestored {
		line.Event = eventRestoreKey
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
	topology.Change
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
