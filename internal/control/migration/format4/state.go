// Package format4 is the state of a group, and the rules of its log, in the formats 1 to 4. Only package migration may import it.
//
// It is immutable: members have applied stored entries by these rules, so the result of State.ApplyEntry must never change.
// That also holds for each function and field of another package that it reaches. Copy such a function here before you change it.
package format4

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The log formats. Each later one is named after one of the rules that it added.
const (
	// firstFormatVersion is the oldest format that a stored log may hold, that of release 51e2c67.
	firstFormatVersion = 1
	// formatWithGroupKeys is the format of release 5de5922.
	formatWithGroupKeys = 2
	// formatWithKeyTweaks is the format of release 6f5d503.
	formatWithKeyTweaks = 3
	// formatWithShareClaims is the format of release 9fe3d9d.
	formatWithShareClaims = 4
)

const (
	// formatVersion covers entries, snapshots and the rules of ApplyEntry.
	formatVersion = formatWithShareClaims
	// MaxShardCount bounds the shards of one group.
	MaxShardCount = 4096
)

// Seat is the log's knowledge of one member.
type Seat struct {
	// Incarnation counts the seat's rejoins; RejoinNonce identifies the last one.
	Incarnation uint64   `cbor:"1,keyasint"`
	RejoinNonce [16]byte `cbor:"2,keyasint"`
	// IsVacant is true from a replace order until the new machine has rejoined.
	IsVacant  bool `cbor:"3,keyasint"`
	IsExpired bool `cbor:"4,keyasint"`
	IsFenced  bool `cbor:"5,keyasint"`
	// ReadmitSerial is the last readmit order in effect.
	ReadmitSerial uint64 `cbor:"6,keyasint"`
	// SettledIndex is the index through which the member needs no entry from its peers.
	SettledIndex uint64 `cbor:"7,keyasint"`
	// BehindIndex is the oldest entry that the member is known to have missed, or
	// 0. BehindSinceMS is the time of that entry.
	BehindIndex   uint64 `cbor:"8,keyasint"`
	BehindSinceMS int64  `cbor:"9,keyasint"`
	KeySetAtMS    int64  `cbor:"10,keyasint"`
	// RetiredKeys holds, oldest first, the member keys that can still prove a conflict.
	RetiredKeys []RetiredKey `cbor:"11,keyasint"`
	// MissedEpochs counts the refreshes without the member since BehindIndex was set.
	MissedEpochs int `cbor:"12,keyasint"`
	// KeyOriginIndex is an entry that the member had applied before it generated its member key.
	KeyOriginIndex uint64 `cbor:"20,keyasint,omitempty"`
	// OriginKey is the last member key that had a KeyOrigin.
	OriginKey roster.Key `cbor:"21,keyasint,omitzero"`
	// ExpiryLimitMS is the maximum absence at which IsExpired was last set, or 0 if that was before format 4.
	ExpiryLimitMS int64 `cbor:"30,keyasint,omitempty"`
}

// RetiredKey is a member key that a rotation has replaced.
type RetiredKey struct {
	_           struct{} `cbor:",toarray"`
	Key         roster.Key
	RetiredAtMS int64
}

// Shard is the public state of one shard.
type Shard struct {
	Curve     curve.ID `cbor:"1,keyasint"`
	SlotCount int      `cbor:"2,keyasint"`
	// Epoch is 1 after key generation.
	Epoch uint64 `cbor:"3,keyasint"`
	// RecordIndex is the index of the entry whose record made this epoch.
	RecordIndex uint64 `cbor:"4,keyasint"`
	// Revision counts the changes that void a running exchange, whose record is
	// bound to it: a lost update key, a deleted key, or a KeyOrigin.
	Revision uint64 `cbor:"5,keyasint"`
	// UpdateKeys holds each seat's standing update key, or zero if it needs repair.
	UpdateKeys    [seat.Count]upke.PublicKey `cbor:"6,keyasint"`
	RefreshedAtMS int64                      `cbor:"7,keyasint"`
	Urgency       Urgency                    `cbor:"8,keyasint"`
	// WeightSeed selects the checksum weights. KeyChecksum is the checksum of the
	// public keys that the next epoch keeps.
	WeightSeed  [32]byte `cbor:"9,keyasint"`
	KeyChecksum []byte   `cbor:"10,keyasint"`
	ChainSeed   [32]byte `cbor:"11,keyasint"`
	// Slots is shared with the key ring: append to it or replace it, never modify it.
	Slots []Slot `cbor:"12,keyasint"`
	// PublicKeys never changes. A snapshot holds only its hash.
	PublicKeys     []byte   `cbor:"-"`
	PublicKeysHash [32]byte `cbor:"13,keyasint"`
	// ErasureEpochs holds, by slot of a deleted key, the first epoch in which its shares are 0.
	ErasureEpochs map[int]uint64 `cbor:"20,keyasint,omitempty"`
	// RequestIndex is the entry of the request that set UrgencyRequested.
	RequestIndex uint64 `cbor:"21,keyasint,omitempty"`
	// HealedIndexes holds, by seat, an index such that a copy of the member from
	// before that entry gives no share of this epoch or a later one.
	HealedIndexes [seat.Count]uint64 `cbor:"22,keyasint,omitzero"`
	// IsClosed is true if lost entries may have assigned the slots beyond Slots.
	IsClosed bool `cbor:"23,keyasint,omitempty"`
	// HasGroupKey is true for the one shard whose last slot is the group key.
	HasGroupKey bool `cbor:"25,keyasint,omitempty"`
	// Recoveries is indexed like Slots. It is shared with the key ring: replace it, never modify it.
	Recoveries map[int]*keyring.Recovery `cbor:"26,keyasint,omitempty"`
	// Checksums are those of the record that made this epoch, or nil if its format is before 3.
	Checksums *[seat.Count][]byte `cbor:"27,keyasint,omitempty"`
	// Bindings is shared with the key ring: only append to it. Entries before format 3 leave it empty.
	Bindings keyring.Bindings `cbor:"28,keyasint,omitempty"`
	// ReplacedEpochs holds, by seat, Epoch at the seat's last replacement. Entries before format 4 leave it zero.
	ReplacedEpochs [seat.Count]uint64 `cbor:"70,keyasint,omitzero"`
	// ShareClaims is nil unless a member has claimed shares of a later epoch.
	ShareClaims *ShareClaims `cbor:"71,keyasint,omitempty"`
	// ErasureHolds ascends by FirstSlot. It is empty unless another branch of the log may use slots of this shard.
	ErasureHolds []ErasureHold `cbor:"80,keyasint,omitempty"`
	// ChangeIndexes holds, by index in Slots, the last entry that changed the key. Entries before format 4 leave it empty.
	ChangeIndexes map[int]uint64 `cbor:"81,keyasint,omitempty"`
	// DeletionHolds is indexed like Slots.
	DeletionHolds map[int]DeletionHold `cbor:"82,keyasint,omitempty"`
	// DeletionIDs holds, by index in Slots, the last deletions that were scheduled, in order.
	DeletionIDs map[int][]DeletionID `cbor:"83,keyasint,omitempty"`

	keyCache []keyring.CachedKey
	packed   packedSlots
}

func (shard *Shard) countFreeSlots() int {
	if shard.IsClosed {
		return 0
	}
	if shard.HasGroupKey {
		return shard.SlotCount - len(shard.Slots) - 1
	}
	return shard.SlotCount - len(shard.Slots)
}

// Urgency says why a shard is refreshed ahead of the schedule.
type Urgency uint8

// The urgencies, in ascending order.
const (
	UrgencyNone Urgency = iota
	// UrgencyRepaired follows the loss of a disk, which may be compromised.
	UrgencyRepaired
	// UrgencyRequested follows a client's request.
	UrgencyRequested
)

// State is the result of applying the log through Index. All times are group
// time: the median of the members' signed clocks, in Unix milliseconds.
type State struct {
	// Format is the highest format of an applied entry. It selects the rules
	// for every later entry, so a leader cannot return to earlier ones.
	Format int              `cbor:"1,keyasint"`
	Scope  roster.Scope     `cbor:"2,keyasint"`
	Index  uint64           `cbor:"3,keyasint"`
	Roster roster.Roster    `cbor:"4,keyasint"`
	Seats  [seat.Count]Seat `cbor:"5,keyasint"`
	Shards []*Shard         `cbor:"6,keyasint"`
	// Outcomes remembers the creations of format 1 permanently, and other requests until they expire.
	Outcomes map[RequestKey]*Outcome `cbor:"7,keyasint"`
	// TimeMS and TickIndex belong to the last tick.
	TimeMS    int64  `cbor:"8,keyasint"`
	TickIndex uint64 `cbor:"9,keyasint"`
	// ResumedAtMS is the time of the first tick after a long gap.
	ResumedAtMS      int64  `cbor:"10,keyasint"`
	TopologyDocument []byte `cbor:"11,keyasint"`
	// RefreshRequestIndex is the entry of the last refresh request.
	RefreshRequestIndex uint64 `cbor:"25,keyasint,omitempty"`
	// RequestHistories is indexed by getHistoryKey. Entries of format 1 leave it empty.
	RequestHistories map[string]RequestHistory `cbor:"12,keyasint,omitempty"`
	// RecentDeletions is indexed by shard<<16 | index in Slots.
	RecentDeletions map[uint64]RecentDeletion `cbor:"17,keyasint,omitempty"`
	// EntryTimes ascends by index, and covers the entries that some seat has not reported.
	EntryTimes []EntryTime `cbor:"20,keyasint,omitempty"`
	// Placements remembers the steps of creations permanently. Entries of format 1 leave it empty.
	Placements map[RequestKey]*Placement `cbor:"30,keyasint,omitempty"`
	// Authority is Roster.Authority, which the encoding of a roster omits.
	Authority roster.Authority `cbor:"40,keyasint,omitzero"`
	// RevokedCredentials lists, in order, the IDs that single operators have revoked since the last approved topology.
	RevokedCredentials []string `cbor:"41,keyasint,omitempty"`
	// KeyAnchors is Roster.KeyAnchors, which the encoding of a roster omits.
	KeyAnchors [seat.Count][32]byte `cbor:"42,keyasint,omitzero"`
	// Format3Index is the index of the first entry of format 3.
	Format3Index uint64 `cbor:"43,keyasint,omitempty"`
	// Format4Index is the index of the first entry of format 4.
	Format4Index uint64 `cbor:"50,keyasint,omitempty"`
	// ImportReport is nil until an entry of format 4 imports keys.
	ImportReport *ImportReport `cbor:"55,keyasint,omitempty"`
	// DelayClockMS is the time through which the delays of deletions and recoveries are accounted for.
	DelayClockMS int64 `cbor:"60,keyasint,omitempty"`
	// DeletionDelays holds the delay of each pending deletion in ms. It is indexed like RecentDeletions.
	DeletionDelays map[uint64]int64 `cbor:"61,keyasint,omitempty"`
	// ForkReportIndex is the last tick that had a report with SuspectsFork.
	ForkReportIndex uint64 `cbor:"80,keyasint,omitempty"`
	// ForkSharedIndex is the lowest SharedIndex among those reports.
	ForkSharedIndex uint64 `cbor:"81,keyasint,omitempty"`
	// HomeChangeIndex is the last entry of format 4 that changed Topology.HomeGroupCount.
	HomeChangeIndex uint64 `cbor:"90,keyasint,omitempty"`
	// StartedGroups lists, in group 0, the added groups that may have keys.
	StartedGroups []uint16 `cbor:"91,keyasint,omitempty"`

	operatorKey roster.Key
	// topology is the parsed TopologyDocument without RevokedCredentials, or nil before the first one.
	topology *topology.Topology
	effects  Effects
	// validSignatures holds the result of VerifyAhead. It changes no outcome.
	validSignatures map[signatureCheck]bool
	// entryFormat is Format while ApplyEntry runs, and otherwise 0.
	entryFormat int
	// encodedImportReport caches EncodeImportReport, which callers without a credential can cause.
	encodedImportReport string
	// legacySteps holds the result of ObserveLegacySteps, like exportedKeys.LegacySteps. Only exports read it.
	legacySteps map[RequestKey]RequestKey
	// observed is nil until ObserveEntries.
	observed *observedLog
}

// Effects tells the caller of ApplyEntry what changed.
type Effects struct {
	// Record is the record that took effect, if any.
	Record *Record
	// ChangedShards lists the shards whose keys or epoch changed.
	ChangedShards []uint32
	KeyChanges    []KeyChange
	HasTick       bool
	// ClaimedShards lists the shards that share claims have moved to a later epoch.
	ClaimedShards []uint32
	// Rejoined holds the seats that began a new incarnation.
	Rejoined seat.Set
	// Errors holds the reason for each part of the entry that had no effect.
	Errors []error
}

// New returns the state of a new group.
func New(scope roster.Scope, genesis roster.Roster, operatorKey roster.Key) *State {
	return &State{Format: firstFormatVersion, Scope: scope, Roster: genesis, Authority: genesis.Authority, Outcomes: map[RequestKey]*Outcome{}, operatorKey: operatorKey}
}

// EncodeSnapshot returns the same bytes on every member.
func (s *State) EncodeSnapshot() []byte { return codec.Marshal(s) }

// DecodeSnapshot loads an authenticated snapshot. The caller then supplies each
// shard's public keys through SetPublicKeys.
func DecodeSnapshot(snapshot []byte, operatorKey roster.Key) (*State, error) {
	if format, _ := codec.ReadFormat(snapshot); format > formatVersion {
		return nil, fmt.Errorf("the state snapshot has format %d, expected %d to %d; %w", format, firstFormatVersion, formatVersion, release.ErrUnknownFormat)
	}
	s := &State{operatorKey: operatorKey}
	if err := codec.UnmarshalTrusted(snapshot, s); err != nil {
		return nil, fmt.Errorf("decode the state snapshot: %w", err)
	}
	if s.Format < firstFormatVersion || s.Format > formatVersion {
		return nil, fmt.Errorf("the state snapshot has format %d, expected %d to %d", s.Format, firstFormatVersion, formatVersion)
	}
	if s.Outcomes == nil || slices.Contains(s.Shards, nil) || slices.Contains(slices.Collect(maps.Values(s.Outcomes)), nil) {
		return nil, errors.New("the state snapshot has a null shard or outcome")
	}
	s.Roster.Authority, s.Roster.KeyAnchors = s.Authority, s.KeyAnchors
	if len(s.TopologyDocument) > 0 {
		signed, err := topology.ParseWithoutOrders(s.TopologyDocument, operatorKey)
		if err != nil {
			return nil, err
		}
		s.setTopology(signed)
	}
	return s, nil
}

// SetPublicKeys attaches the public keys to a shard of a decoded snapshot.
func (shard *Shard) SetPublicKeys(publicKeys []byte) error {
	if sha256.Sum256(publicKeys) != shard.PublicKeysHash {
		return fmt.Errorf("%d bytes of public keys do not match the shard's hash", len(publicKeys))
	}
	shard.PublicKeys, shard.keyCache = publicKeys, make([]keyring.CachedKey, min(uint(shard.SlotCount), topology.MaxShardSize))
	return nil
}

// GetShard returns a shard, or nil.
func (s *State) GetShard(shard uint32) *Shard {
	if uint64(shard) >= uint64(len(s.Shards)) {
		return nil
	}
	return s.Shards[shard]
}

// GetShardKeys returns the immutable view of a shard for the key ring, or nil.
func (s *State) GetShardKeys(number uint32) *keyring.ShardKeys {
	shard := s.GetShard(number)
	if shard == nil {
		return nil
	}
	return &keyring.ShardKeys{
		Group: s.Scope.Group, Shard: number, Curve: shard.Curve, Epoch: shard.Epoch,
		PublicKeys: shard.PublicKeys, ChainSeed: shard.ChainSeed, Slots: shard.PackSlots(), Recoveries: shard.Recoveries,
		Bindings: slices.Clip(shard.Bindings), Cache: shard.keyCache,
		Replacements: keyring.Replacements{Serials: s.Roster.Serials, Epochs: shard.ReplacedEpochs},
	}
}

// CountFreeSlots returns the number of unassigned slots on a curve.
func (s *State) CountFreeSlots(c curve.ID) int {
	count := 0
	for _, shard := range s.Shards {
		if shard.Curve == c {
			count += shard.countFreeSlots()
		}
	}
	return count
}

// GetCompactionIndex returns the index through which no member needs the log.
// An expired or fenced seat still counts: dropping its updates would make it a lost disk.
func (s *State) GetCompactionIndex() uint64 {
	index := s.Index
	for _, member := range s.Seats {
		if member.needsRecords() {
			index = min(index, member.SettledIndex)
		}
	}
	return index
}

// needsRecords is false for a vacant seat, unless its replacement skipped the share check.
func (m *Seat) needsRecords() bool { return !m.IsVacant || m.SettledIndex > 0 }

// canExclude reports whether a quorum remains if one more seat is expired or fenced.
func (s *State) canExclude() bool {
	admitted := seat.Full.Filter(func(i seat.Index) bool {
		return !s.Seats[i].IsExpired && !s.Seats[i].IsFenced && !s.Seats[i].IsVacant
	})
	return admitted.GetSize() > seat.Threshold
}
