package topology

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Adoption lets a group continue from a state that may lack acknowledged changes. Its log entry closes all free slots.
type Adoption struct {
	// BootID names the start of a member without a log that takes State, which may be outdated.
	BootID BootID  `json:"boot_id"`
	State  StateID `json:"state"`
	// AllowsNoShares confirms that a member without shard files has no volume left to mount.
	AllowsNoShares bool `json:"allow_no_shares,omitempty"`
	// AllowsUnsigned accepts a State that no signature covers, so that its holder may have forged it.
	AllowsUnsigned bool `json:"allow_unsigned,omitempty"`
	// AbandonedSerial names a replacement whose former machine the restart check no longer waits for.
	AbandonedSerial uint64 `json:"abandoned_serial,omitempty"`
}

// AbandonLog gives up whatever the machine of the last replace order holds after certifiedIndex.
func (m *Member) AbandonLog(certifiedIndex uint64) {
	if !m.IsLogAbandoned() {
		m.Adoption = Adoption{State: StateID{Index: certifiedIndex, Digest: strings.Repeat("0", 64)}, AbandonedSerial: m.Replacement.Serial}
	}
}

// IsLogAbandoned reports whether AbandonLog has followed the last replace order.
func (m *Member) IsLogAbandoned() bool {
	return m.Adoption.AbandonedSerial != 0 && m.Adoption.AbandonedSerial == m.Replacement.Serial
}

// KeyImport gives a group the keys that only a discarded branch of its log has assigned.
type KeyImport struct {
	// Index and TimeMS are those of the branch's end. TimeMS and KeyCount only inform the approvers.
	Index    uint64 `json:"index"`
	TimeMS   int64  `json:"time_ms"`
	KeyCount int    `json:"key_count"`
	Data     []byte `json:"data"`
}

// StateID names a group's public state. Its text form is INDEX:DIGEST.
type StateID struct {
	Index uint64
	// Digest has 64 lower-case hexadecimal digits.
	Digest string
}

var stateIDPattern = regexp.MustCompile(`^([0-9]+):([0-9a-f]{64})$`)

func (id StateID) String() string { return fmt.Sprintf("%d:%s", id.Index, id.Digest) }

// MarshalText implements encoding.TextMarshaler.
func (id StateID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *StateID) UnmarshalText(text []byte) error {
	if match := stateIDPattern.FindStringSubmatch(string(text)); match != nil {
		if index, err := strconv.ParseUint(match[1], 10, 64); err == nil {
			*id = StateID{Index: index, Digest: match[2]}
			return nil
		}
	}
	return fmt.Errorf("%q is not INDEX:DIGEST with 64 lower-case hexadecimal digits; copy it from the node's remedy in `dilmun status`", text)
}
