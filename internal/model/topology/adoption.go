package topology

import (
	"fmt"
	"regexp"
	"strconv"
)

// Adoption lets a member without a log take a peer's state that no quorum has signed.
type Adoption struct {
	// BootID limits the order to one start of the member.
	BootID BootID  `json:"boot_id"`
	State  StateID `json:"state"`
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
