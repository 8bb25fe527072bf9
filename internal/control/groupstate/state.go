// Package groupstate is the public state that a group replicates: its members,
// shards, key assignments and remembered requests.
//
// Start with State.ApplyEntry. It is deterministic and trusts nothing in an entry,
// not even that the leader checked it: an invalid part has no effect.
package groupstate

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// FormatVersion covers snapshots and the rules of ApplyEntry.
	FormatVersion = 6
	// EntryFormat is the format of every Entry, and that of a state before its barrier. Package migration reads the earlier formats.
	EntryFormat = 5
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
	// ReportedAtMS is the time of the last tick before BehindIndex, and ReportLimitMS the maximum absence then. Outages do not move it.
	ReportedAtMS  int64 `cbor:"150,keyasint,omitempty"`
	ReportLimitMS int64 `cbor:"151,keyasint,omitempty"`
	// RetiredKeys holds, oldest first, the member keys that can still prove a conflict.
	RetiredKeys []RetiredKey `cbor:"11,keyasint"`
	// MissedEpochs counts the refreshes without the member since BehindIndex was set.
	MissedEpochs int `cbor:"12,keyasint"`
	// KeyOriginIndex is an entry that the member had applied before it generated its member key.
	KeyOriginIndex uint64 `cbor:"20,keyasint,omitempty"`
	// OriginKey is the last member key that had a KeyOrigin.
	OriginKey roster.Key `cbor:"21,keyasint,omitzero"`
	// WasAbandoned says that a recovery order had given up the machine of the seat's last replacement.
	WasAbandoned bool `cbor:"110,keyasint,omitempty"`
	// ReplacedKeys holds, oldest first, the keys with which the seat's last machines can return. No rule reads it, and it is never modified in place.
	ReplacedKeys []topology.ReplacedKey `cbor:"650,keyasint,omitempty"`
	// UnorderedReturnMS is State.DelayClockMS when the seat's expiry ended without an order, or 0. It only raises an alert.
	UnorderedReturnMS int64 `cbor:"651,keyasint,omitempty"`
}

// RetiredKey is a member key that a rotation has replaced.
type RetiredKey struct {
	_           struct{} `cbor:",toarray"`
	Key         roster.Key
	RetiredAtMS int64
}

// Shard is the public state of one shard. The key ring and the snapshots share
// whatever a field refers to, so append to a slice or replace the field, and never modify its target.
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
	WeightSeed  [32]byte      `cbor:"9,keyasint"`
	KeyChecksum []byte        `cbor:"10,keyasint"`
	ChainSeed   [32]byte      `cbor:"11,keyasint"`
	Slots       keyring.Slots `cbor:"12,keyasint,omitempty"`
	// PublicKeys never changes. It is a chunk of its own.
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
	// Recoveries is indexed like Slots.
	Recoveries map[int]*keyring.Recovery `cbor:"26,keyasint,omitempty"`
	// Checksums are those of the record that made this epoch, or nil if they are unknown.
	Checksums *[seat.Count][]byte `cbor:"27,keyasint,omitempty"`
	// Bindings has no element for a key without a tweak.
	Bindings keyring.Bindings `cbor:"28,keyasint,omitempty"`
	// ReplacedEpochs holds, by seat, Epoch at the seat's last replacement.
	ReplacedEpochs [seat.Count]uint64 `cbor:"70,keyasint,omitzero"`
	// LostEpoch is Epoch at the last order that declared the shard lost.
	LostEpoch uint64 `cbor:"380,keyasint,omitempty"`
	// ShareClaims is nil unless a member has claimed shares of a later epoch.
	ShareClaims *ShareClaims `cbor:"71,keyasint,omitempty"`
	// AssignmentIndex is the last entry that gave a free slot to a creation.
	AssignmentIndex uint64 `cbor:"110,keyasint,omitempty"`
	// ErasureHeldUntilMS is the value of State.DelayClockMS before which no slot is erased, because another branch of the log may use it. An order resets it.
	ErasureHeldUntilMS int64 `cbor:"111,keyasint,omitempty"`
	// Imports is nil unless the shard serves only imports.
	Imports *ImportSlots `cbor:"240,keyasint,omitempty"`
	// DeletionIndex is the last entry of format 6 that made a key of the shard deleted, or an import slot unused.
	DeletionIndex uint64 `cbor:"600,keyasint,omitempty"`

	keyCache []keyring.CachedKey
	chunks   shardChunks
	// unerasableSlots is the last value of Slots in which a tick found nothing to erase.
	unerasableSlots keyring.Slots
	deadlines       deadlineCache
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
	// Format is EntryFormat or FormatVersion, except in the read-only view that package migration gives of an earlier state.
	Format int              `cbor:"1,keyasint"`
	Scope  roster.Scope     `cbor:"2,keyasint"`
	Index  uint64           `cbor:"3,keyasint"`
	Roster roster.Roster    `cbor:"4,keyasint"`
	Seats  [seat.Count]Seat `cbor:"5,keyasint"`
	Shards []*Shard         `cbor:"6,keyasint"`
	// Outcomes remembers the changes other than creations until they expire. setOutcome adds to it.
	Outcomes map[RequestKey]*Outcome `cbor:"7,keyasint"`
	// TimeMS and TickIndex belong to the last tick.
	TimeMS           int64  `cbor:"8,keyasint"`
	TickIndex        uint64 `cbor:"9,keyasint"`
	TopologyDocument []byte `cbor:"11,keyasint"`
	// RefreshRequestIndex is the entry of the last refresh request.
	RefreshRequestIndex uint64 `cbor:"25,keyasint,omitempty"`
	// RequestHistories is indexed by getHistoryKey.
	RequestHistories map[string]RequestHistory `cbor:"12,keyasint,omitempty"`
	// RecentDeletions is indexed by shard<<16 | index in Slots.
	RecentDeletions map[uint64]RecentDeletion `cbor:"17,keyasint,omitempty"`
	// Placements remembers the steps of creations permanently. Only SetPlacement changes it.
	Placements NameTable `cbor:"30,keyasint,omitzero"`
	// Authority is Roster.Authority, which the encoding of a roster omits.
	Authority roster.Authority `cbor:"40,keyasint,omitzero"`
	// RevokedCredentials lists, in order, the IDs that single operators have revoked since the last approved topology.
	RevokedCredentials []string `cbor:"41,keyasint,omitempty"`
	// KeyAnchors is Roster.KeyAnchors, which the encoding of a roster omits.
	KeyAnchors [seat.Count][32]byte `cbor:"42,keyasint,omitzero"`
	// WithdrawnSerials is Roster.WithdrawnSerials, which the encoding of a roster omits.
	WithdrawnSerials [seat.Count]uint64 `cbor:"220,keyasint,omitzero"`
	// Candidate is, in the root, the accepted successor of TopologyDocument, which the members certify.
	Candidate []byte `cbor:"221,keyasint,omitempty"`
	// DelayClockMS is the time through which the delays of deletions and recoveries are accounted for.
	DelayClockMS int64 `cbor:"60,keyasint,omitempty"`
	// DeletionDelays holds the delay of each pending deletion in ms. It is indexed like RecentDeletions.
	DeletionDelays map[uint64]int64 `cbor:"61,keyasint,omitempty"`
	// Abandonment is zero until the first recovery order.
	Abandonment Abandonment `cbor:"110,keyasint"`
	// DeletionIndex is Shard.DeletionIndex for all shards, and for the entries before format 6.
	DeletionIndex uint64 `cbor:"111,keyasint,omitempty"`
	// PostponedErasureCount is the number of slots that the last tick would have erased but for a hold or too few reports.
	PostponedErasureCount int `cbor:"112,keyasint,omitempty"`
	// HomeChangeIndex is the last entry that changed Topology.HomeGroupCount.
	HomeChangeIndex uint64 `cbor:"90,keyasint,omitempty"`
	// StartedGroups lists, in the root, the added groups that may have keys.
	StartedGroups []uint16 `cbor:"91,keyasint,omitempty"`
	// Format1IDs holds, in ascending order, the request IDs that got keys here in log format 1. Only the conversion sets it.
	Format1IDs     []auth.IDHash      `cbor:"170,keyasint,omitempty"`
	NameConversion format1.Conversion `cbor:"171,keyasint,omitzero"`
	// Checkpoints ascends by Index from the result of GetRetainedCheckpoint. It is empty until an entry changes the checkpoint.
	Checkpoints []LoggedCheckpoint `cbor:"130,keyasint,omitempty"`
	// SessionAnchor is that of the last recovery order, which may have undone any revocation of sessions.
	SessionAnchor keyring.SessionAnchor `cbor:"240,keyasint,omitzero"`
	Conflict      Conflict              `cbor:"600,keyasint,omitzero"`
	// LaterExpiries is indexed like RequestHistories. It holds the ranges above RequestHistory.LatestExpiryMS, in ascending order.
	LaterExpiries  map[string][]ExpiryRange `cbor:"601,keyasint,omitempty"`
	SessionBeacons *keyring.SessionBeacons  `cbor:"610,keyasint,omitempty"`
	Deferred       DeferredShards           `cbor:"620,keyasint,omitzero"`

	// entryAnchor belongs to the entry that is being applied.
	entryAnchor keyring.SessionAnchor
	operatorKey roster.Key
	capacity    capacity
	overview    *ShardOverview
	chunks      stateChunks
	// outcomeSegments holds Outcomes from format 6 on.
	outcomeSegments []outcomeSegment
	// topology is the parsed TopologyDocument without RevokedCredentials, or nil before the first one.
	topology                    *topology.Topology
	loggedCache, candidateCache documentCache
	effects                     Effects
	// verdicts is nil until the first request.
	verdicts    *verdictCache
	joinedSteps joinedSteps
}

// Effects tells the caller of ApplyEntry what changed.
type Effects struct {
	// Record is the record that took effect, if any.
	Record *Record
	// ChangedShards lists the shards whose keys or epoch changed.
	ChangedShards   []uint32
	KeyChanges      []KeyChange
	HasTick         bool
	IsSnapshotPoint bool
	// ClaimedShards lists the shards that share claims have moved to a later epoch.
	ClaimedShards []uint32
	// Rejoined holds the seats that began a new incarnation.
	Rejoined seat.Set
	// Errors holds the reason for each part of the entry that had no effect.
	Errors []error

	// creations is empty outside ApplyEntry.
	creations []newKeys
}

// New returns an empty state with the rules of FormatVersion.
func New(scope roster.Scope, genesis roster.Roster, operatorKey roster.Key) *State {
	genesis.HasLatestRules = true
	return &State{Format: FormatVersion, Scope: scope, Roster: genesis, Authority: genesis.Authority, Outcomes: map[RequestKey]*Outcome{}, operatorKey: operatorKey}
}

// SetPublicKeys attaches the public keys to a shard that has their hash.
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
		Group: s.Scope.Group, Shard: number, Curve: shard.Curve, Epoch: shard.Epoch, IsLost: shard.IsLost(),
		PublicKeys: shard.PublicKeys, ChainSeed: shard.ChainSeed, Slots: shard.Slots.Clip(), Recoveries: shard.Recoveries,
		Bindings: slices.Clip(shard.Bindings), Cache: shard.keyCache, SessionAnchor: s.SessionAnchor,
		Replacements: keyring.Replacements{Serials: s.Roster.Serials, Epochs: shard.ReplacedEpochs},
	}
}

// SetTopology attaches the parsed TopologyDocument, without RevokedCredentials, to a converted state.
func (s *State) SetTopology(logged *topology.Topology) { s.topology = logged }

// GetTopologyVersion returns the version of the topology in the log, or 0.
func (s *State) GetTopologyVersion() uint64 {
	if s.topology == nil {
		return 0
	}
	return s.topology.Version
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
