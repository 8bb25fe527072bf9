// Package recovery describes why a member waits for a topology.Recovery. A member fills in
// a Status, and package fleetstatus turns the statuses of a group into advice and into the order.
package recovery

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// RosterID names a roster for a roster.KeyRecovery.
type RosterID struct {
	_      struct{} `cbor:",toarray"`
	Digest [32]byte
	TimeMS int64
}

// ShareSurvey says whose shard files are of use to one member's log.
type ShareSurvey struct {
	_ struct{} `cbor:",toarray"`
	// BootIDs holds, by seat, the start of the member that has described all its files, or 0.
	BootIDs [seat.Count]topology.BootID
	// Holders holds, by shard, those of them that can combine their shares.
	Holders []seat.Set
}

// FilterSurveyed returns the seats for which the survey covers the start in bootIDs.
func (s *ShareSurvey) FilterSurveyed(bootIDs [seat.Count]topology.BootID) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return bootIDs[i] != 0 && bootIDs[i] == s.BootIDs[i] })
}

// SnapshotFault says why the signed snapshot in a member's chunks cannot replace its log. It is zero if nothing is wrong.
type SnapshotFault uint8

const (
	// SnapshotForeign is the snapshot of another group or cluster.
	SnapshotForeign SnapshotFault = iota + 1
	// SnapshotLacksChunks loads only if peers supply its missing or damaged chunks.
	SnapshotLacksChunks
	// SnapshotLacksLinks loads, but the peers may be unable to verify its signatures.
	SnapshotLacksLinks
)

// Status is one member's unverified claim.
type Status struct {
	BootID topology.BootID `cbor:"2,keyasint,omitempty"`
	// HasLog is true if the log store matches the keystore. CertifiedIndex also covers one that does not.
	HasLog         bool   `cbor:"3,keyasint,omitempty"`
	CertifiedIndex uint64 `cbor:"4,keyasint,omitempty"`
	// HasShares is false if the member has neither a log nor a shard file that opens.
	HasShares        bool `cbor:"5,keyasint,omitempty"`
	IsVoting         bool `cbor:"6,keyasint,omitempty"`
	IsRefused        bool `cbor:"7,keyasint,omitempty"`
	IsRolledBack     bool `cbor:"8,keyasint,omitempty"`
	IsDeclaredIntact bool `cbor:"9,keyasint,omitempty"`

	Remedy Remedy `cbor:"220,keyasint,omitzero" json:"-"`

	// Shares is nil without a log, and while the member votes with a quorum.
	Shares *ShareSurvey `cbor:"300,keyasint,omitempty" json:"-"`

	// Unreachable holds the peers without a recent heartbeat, and WithoutLog the other members that lack a log.
	Unreachable seat.Set `cbor:"10,keyasint,omitempty"`
	WithoutLog  seat.Set `cbor:"11,keyasint,omitempty"`
	// Silent holds the peers that have not answered the restart check. Refusing holds those of them that count this member as expired.
	Silent   seat.Set `cbor:"12,keyasint,omitempty"`
	Refusing seat.Set `cbor:"13,keyasint,omitempty"`
	// LaterShards holds the members whose shard files are ahead of every answering log, at an epoch that 4 members cannot claim.
	LaterShards seat.Set `cbor:"14,keyasint,omitempty"`

	// State is that of the member's log. Without a log, it is the most recent state that its store or a peer has.
	State      topology.StateID `cbor:"15,keyasint,omitzero"`
	IsUnsigned bool             `cbor:"16,keyasint,omitempty"`
	// Dissenters holds the peers that describe another state than State.
	Dissenters seat.Set `cbor:"17,keyasint,omitempty"`
	// RosterWithoutKey is the roster of the longest reachable log, if that lacks this member's key.
	RosterWithoutKey *RosterID `cbor:"18,keyasint,omitempty"`
	// Snapshot names the signed snapshot in the chunks of a member without a log, or is zero.
	Snapshot topology.StateID `cbor:"130,keyasint,omitzero"`
	// SnapshotFault is that of the file. Snapshot is zero if that is SnapshotForeign.
	SnapshotFault SnapshotFault `cbor:"700,keyasint,omitempty"`
	// SnapshotRosterWithoutKey is the roster of that snapshot, if it lacks this member's key.
	SnapshotRosterWithoutKey *RosterID `cbor:"221,keyasint,omitempty"`
	// UnlinkedRoster is the roster of that snapshot, if SnapshotFault is SnapshotLacksLinks.
	UnlinkedRoster *roster.Roster `cbor:"701,keyasint,omitempty" json:"-"`
	// SnapshotTopology is the document whose checkpoint verifies the log of a member without a quorum, or its Snapshot, if the present one does not.
	SnapshotTopology string `cbor:"110,keyasint,omitempty" json:"-"`

	// MissingShards is empty unless the member is repairing, and too few peers hold some shard. It omits the lost shards, and those with a file of a later epoch.
	MissingShards []uint32 `cbor:"380,keyasint,omitempty" json:"-"`
	// LostShardCount is the number of shards that are declared lost.
	LostShardCount int `cbor:"381,keyasint,omitempty"`

	// Unmerged holds the seats whose logs may have entries that this member lacks: abandoned ones that have not returned, and conflicting ones.
	Unmerged seat.Set `cbor:"19,keyasint,omitempty"`
	// IsErasureHeld is true if some shard erases no deleted key until an order.
	IsErasureHeld bool `cbor:"20,keyasint,omitempty"`
}

// AwaitsOrder reports whether a recovery order would end the member's wait.
func (s *Status) AwaitsOrder() bool {
	return s.Remedy.Kind == RemedySilentPeers || s.Remedy.Kind == RemedyMissingLogs || s.Remedy.Kind == RemedyHaltedLog
}

// NeedsKeyRecovery reports whether the member may hold shares, and only lost logs had its member key.
func (s *Status) NeedsKeyRecovery() bool { return s.RosterWithoutKey != nil && s.HasShares }
