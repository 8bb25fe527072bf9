package topology

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Recovery is the order that lets a group continue from a state that may lack acknowledged changes.
// Its log entry closes every free slot, and suspends the pending deletions and owner recoveries.
type Recovery struct {
	// Serial is incremented with each order.
	Serial uint64 `json:"serial"`
	// BootIDs names, by seat, the one start of a member that acts on the order. It is 0 for the other seats.
	BootIDs [seat.Count]BootID `json:"boot_ids"`
	// Abandoned holds the seats for whose logs those members no longer wait.
	Abandoned seat.Set `json:"abandoned_seats,omitempty"`
	// LostLogs holds the named seats whose log is lost or was rolled back.
	LostLogs seat.Set `json:"lost_logs,omitempty"`
	// SharedIndex is an entry that the named members have certified, and that every abandoned log therefore agrees with.
	SharedIndex uint64 `json:"shared_index"`
	// State, unless it is zero, is what the named members without a log continue from.
	State StateID `json:"state,omitzero"`
	// UsesSnapshot says that no log has State, and that its holders take it from their signed snapshots. Such an order sets Group.IsSigningHeld.
	UsesSnapshot bool `json:"from_snapshot,omitempty"`
	// AllowsNoShares confirms that a member without shard files has no volume left to mount.
	AllowsNoShares bool `json:"allow_no_shares,omitempty"`
	// SkipsShareCheck lets the named members continue although fewer than 4 of them have matching shares of some shard.
	SkipsShareCheck bool `json:"skip_share_check,omitempty"`
	// AllowsUnsigned accepts a State that no signature covers, so that its holder may have forged it.
	AllowsUnsigned bool `json:"allow_unsigned,omitempty"`
	// EarlierCheckpoint, unless it is zero, verifies State in place of the group's checkpoint.
	EarlierCheckpoint roster.Roster `json:"earlier_checkpoint,omitzero"`
	// DiscardsUncertified ends a log that is halted at SharedIndex: the named members discard the entries after it.
	DiscardsUncertified bool `json:"discard_uncertified,omitempty"`
	// HasConflict says that another order has this serial, and that members may have acted on it. Its JSON name is stored and signed.
	HasConflict bool `json:"rival,omitempty"`
}

// IsSameOrder compares all fields except HasConflict.
func (r Recovery) IsSameOrder(other Recovery) bool {
	r.HasConflict = other.HasConflict
	return r == other
}

func (r *Recovery) validateSeats() error {
	if !(r.Abandoned | r.LostLogs).IsValid() || r.Abandoned&r.GetNamedSeats() != 0 {
		return errors.New("the recovery order has a seat that does not exist, or abandons one that it names")
	}
	return nil
}

// GetNamedSeats returns the seats that have a boot ID.
func (r *Recovery) GetNamedSeats() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return r.BootIDs[i] != 0 })
}

// LostShards is the order that lets a group work without the shards of which fewer than 4 shares remain. It erases nothing.
type LostShards struct {
	Serial uint64   `json:"serial"`
	Shards []uint32 `json:"shards"`
	// Index is that of the log in which they were missing. The order spares a shard with a later record.
	Index uint64 `json:"index"`
}

// IsEqual compares all fields.
func (l LostShards) IsEqual(other LostShards) bool {
	return l.Serial == other.Serial && l.Index == other.Index && slices.Equal(l.Shards, other.Shards)
}

// KeyRestore gives a group the keys and names that only a lost branch of its log has.
type KeyRestore struct {
	// KeyCount only informs the approvers.
	KeyCount int `json:"key_count"`
	// Data is an encoded groupstate.RestorePart.
	Data []byte `json:"data"`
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
	return fmt.Errorf("the state ID is %q, expected INDEX:DIGEST with 64 lower-case hexadecimal digits", text)
}

// ListNodes returns the node numbers of some seats of a group.
func ListNodes(group uint16, seats seat.Set) []int {
	nodes := []int{}
	for index := range (seats & seat.Full).All() {
		nodes = append(nodes, GetNodeNumber(group, index))
	}
	return nodes
}
