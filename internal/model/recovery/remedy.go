package recovery

import "github.com/dilmun-keyvault/dilmun/internal/model/seat"

// RemedyKind says what a member waits for, and so what ends the wait.
type RemedyKind uint8

// The kinds. The numbers are part of the API. A comment says what Remedy.Seats holds.
const (
	RemedyNone RemedyKind = iota
	RemedyDeclaredLost
	RemedyExpired
	RemedyUnconfirmedExpiry
	// RemedyOtherBranch, RemedyAbandonedBranch, RemedyMinorityBranch and RemedyConflictingLog name the peers on another branch.
	RemedyOtherBranch
	RemedyRefusedKey
	// RemedyUnboundHandover also covers an installed term that the peers have refused.
	RemedyUnboundHandover
	RemedyUnenrolledKey
	RemedyWithdrawnEntry
	// RemedyForeignReplacement names the seats whose order has a roster that the log has lost.
	RemedyForeignReplacement
	// RemedyBlockedReplacement names the seats whose replacement fails the share check.
	RemedyBlockedReplacement
	// RemedyRejoinWithoutQuorum names the fenced peers.
	RemedyRejoinWithoutQuorum
	RemedyUncertifiedRejoin
	RemedyAbandonedBranch
	RemedyMinorityBranch
	RemedyConflictingLog
	// RemedyExpiredPeers and RemedyUnconfirmedPeerExpiry name the peers to readmit.
	RemedyExpiredPeers
	RemedyUnconfirmedPeerExpiry
	// RemedyLaterLogs names their holders, and RemedyNoQuorum the voting members.
	RemedyLaterLogs
	RemedyNoQuorum
	RemedyMissingShards
	// RemedyBackfill names the peers that have the retained log.
	RemedyBackfill
	// RemedyUnloggedLoss names the seats that replaced operators have declared lost, by an order that the log lacks.
	RemedyUnloggedLoss
	// RemedyMissingLogs names the peers with a log, which are too few to certify a rejoin.
	RemedyMissingLogs
	// RemedySilentPeers names those that have not answered the restart check.
	RemedySilentPeers
	// RemedyHaltedLog holds if a quorum votes, and certifies no entry.
	RemedyHaltedLog
	// These two end by themselves.
	RemedyRestartCheck
	RemedyUncertifiedEntries
)

// Remedy is the typed form of a member's advice. Package advice renders it.
type Remedy struct {
	Kind  RemedyKind `cbor:"1,keyasint,omitempty"`
	Seats seat.Set   `cbor:"2,keyasint,omitempty"`
	// Shards lists missing shards, or those that need the shares of Seats although all other members run. Checked holds those of Seats whose order lacks --force.
	Shards  []uint32 `cbor:"4,keyasint,omitempty"`
	Checked seat.Set `cbor:"5,keyasint,omitempty"`
	// FormerMachines holds the seats whose replaced machine the group needs.
	FormerMachines seat.Set `cbor:"6,keyasint,omitempty"`
	// RefreshedShards lists missing shards of which those machines have only obsolete shares.
	RefreshedShards []uint32 `cbor:"8,keyasint,omitempty"`
	// IsUnconfirmed is true for a current member that does not sign until 3 peers have answered its restart check.
	IsUnconfirmed bool `cbor:"9,keyasint,omitempty"`
	// MayLackCheckpoint is true if the recovered log may lack the present checkpoint.
	MayLackCheckpoint bool `cbor:"7,keyasint,omitempty"`
}
