package member

import (
	"log/slog"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/requests"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

const (
	// TickInterval and IdleTickInterval are the periods at which the caller invokes Tick.
	TickInterval     = 50 * time.Millisecond
	IdleTickInterval = heartbeatInterval
	// MaxMessageSize bounds one control message in bytes.
	MaxMessageSize = 8 << 20
)

// Clock supplies the time.
type Clock interface {
	// GetWallTime may be wrong and may jump.
	GetWallTime() time.Time
	// GetUptime is monotonic, from any origin.
	GetUptime() time.Duration
}

// Network carries control messages. It may lose, repeat and reorder them.
type Network interface {
	// Send must not block. The payload is not modified afterwards.
	Send(to seat.Index, payload []byte)
}

// Config holds everything that a member uses.
type Config struct {
	Group       uint16
	Seat        seat.Index
	OperatorKey roster.Key
	// Topology is the initial topology. A newer stored or received one replaces it.
	Topology *topology.Signed

	Keystore keystore.Keystore
	Shards   *shardstore.Store
	Chunks   *chunkstore.Store
	Store    kv.Store
	Witness  startup.Witness
	Ring     *keyring.Ring
	Clock    Clock
	Network  Network
	Logger   *slog.Logger
	// JitterSeed seeds election timeouts and backoff. No secret derives from it.
	JitterSeed uint64

	// StartTask runs task, which uses the disk, in the background. The caller should call Flush soon after task has returned.
	StartTask func(task func())
	// StartCheck is StartTask for a task whose result can wait for the next Tick.
	StartCheck func(task func())
	// OnTopology is called during Open and with each newer topology.
	OnTopology func(*topology.Signed)
	// OnMemberKeys is called during Open and whenever the keystore's member
	// keys change. The transport must then prove the new keys on new connections.
	OnMemberKeys func()
	// GetRenewalTime returns the time that clients need, after OnMemberKeys, to replace their connections.
	GetRenewalTime func() time.Duration
	// GetConnectedPeers returns the seats to which Network has a connection. That outlasts a stall of the peer's disk.
	GetConnectedPeers func() seat.Set
	// GetResponsivePeers returns those of them whose process has sent anything within 1.5 s.
	GetResponsivePeers func() seat.Set
	// GetFreeBytes returns the free space of the data directory.
	GetFreeBytes func() int64
	// OnKeyChanges may be nil. It is called with each entry that changes keys.
	// With isReplay, an earlier process may have reported that entry already.
	OnKeyChanges func(logIndex uint64, changes []groupstate.KeyChange, isReplay bool)
	// OnStateInstalled may be nil. It is called when the member continues from a peer's state, whose entries OnKeyChanges does not get.
	OnStateInstalled func(logIndex uint64)
	// HasDiscardedFiles is true if the process has continued without files that went missing. The operator may have moved those, and may discard the present ones.
	HasDiscardedFiles bool
}

// Envelope is a received control message.
type Envelope struct {
	// From is the seat in the sender's TLS certificate.
	From seat.Index
	// ProvenKeys are the member keys that the sender proved on the connection.
	ProvenKeys []roster.Key
	Payload    []byte
}

// Reply is the outcome of a submitted request.
type Reply = requests.Reply

// State summarizes whether a member can do its work.
type State string

// The states of a member.
const (
	// StateCurrent holds the current epoch of every shard.
	StateCurrent State = "current"
	// StateCatchingUp is fetching or applying entries that it missed.
	StateCatchingUp State = "catching_up"
	// StateUnproven cannot yet show that its disk was not restored, and neither votes nor signs.
	StateUnproven State = "unproven"
	// StateRejoining has an empty or old disk, and neither votes nor signs.
	StateRejoining State = "rejoining"
	// StateRepairing lacks shares, which 4 other members rebuild.
	StateRepairing State = "repairing"
	// StateExpired was absent for longer than the limit and needs an operator order.
	StateExpired State = "expired"
	// StateFenced had its member key used by two machines and needs to be replaced. Its public name is "frozen".
	StateFenced State = "frozen"
	// StateUnreachable has sent no recent heartbeat, or is refused by a member that has yet to catch up.
	StateUnreachable State = "unreachable"
	// StateStorageFailed had a storage error, and must reopen its stores.
	StateStorageFailed State = "storage_failed"
)

// AlertName identifies a condition that needs an operator.
type AlertName string

// The alerts that a member raises.
const (
	AlertMemberExpired         AlertName = "member_expired"
	AlertMemberReadmitted      AlertName = "member_readmitted"
	AlertMemberSuperseded      AlertName = "member_superseded"
	AlertMemberOmitted         AlertName = "member_omitted"
	AlertLogConflict           AlertName = "log_conflict"
	AlertRestartCheck          AlertName = "restart_check_waiting"
	AlertRefreshOverdue        AlertName = "refresh_overdue"
	AlertDiskReserve           AlertName = "disk_reserve"
	AlertKeyGenerationBlocked  AlertName = "key_generation_blocked"
	AlertRepairStalled         AlertName = "repair_stalled"
	AlertSharesUnavailable     AlertName = "shares_unavailable"
	AlertRetainedLogIncomplete AlertName = "retained_log_incomplete"
	AlertErasurePostponed      AlertName = "erasure_postponed"
	AlertLogHalted             AlertName = "log_halted"
	AlertSigningHeld           AlertName = "signing_held"
	AlertDelaysSuspended       AlertName = "delays_suspended"
	AlertDelaysCancelled       AlertName = "delays_cancelled"
)

// AllAlertNames lists every alert.
var AllAlertNames = []AlertName{
	AlertMemberExpired, AlertMemberReadmitted, AlertMemberSuperseded, AlertMemberOmitted,
	AlertLogConflict, AlertRestartCheck, AlertRefreshOverdue, AlertRepairStalled, AlertSharesUnavailable, AlertRetainedLogIncomplete,
	AlertErasurePostponed, AlertDiskReserve, AlertKeyGenerationBlocked, AlertLogHalted, AlertSigningHeld, AlertDelaysSuspended, AlertDelaysCancelled,
}

// Alert is a condition that holds at present.
type Alert struct {
	Name    AlertName
	Message string
}

// SeatStatus is what a member knows of one seat, its own included.
type SeatStatus struct {
	State State
	// PendingUpdates counts the shard epochs that the seat has yet to apply or repair.
	PendingUpdates int
	// Absence counts towards the seat's expiry. It is the age of the oldest certified entry that the seat has not applied, unless IsReadmitted.
	Absence time.Duration
	// IsReadmitted says that an order may have reset Absence since the seat was last current.
	IsReadmitted bool
}

// GetLag returns the age of the oldest certified entry that the seat has not applied, or 0 if that is unknown.
func (s SeatStatus) GetLag() time.Duration {
	if s.IsReadmitted {
		return 0
	}
	return s.Absence
}

// Counters count events since Open.
type Counters struct {
	AppliedEpochs, RefreshedKeys, GeneratedKeys, RepairedShards, ServedRepairs, FailedExchanges, RejectedMessages uint64
}

// Status is a snapshot of a member. It needs no quorum.
type Status struct {
	// StalledPeers are unreachable only because they wait for their disk or CPU. A request waits for them.
	StalledPeers seat.Set
	// Running holds the members that are connected, and were live within the last seconds.
	Running seat.Set
	// Unconfirmed holds the seats that are StateCurrent, but do not sign until 3 peers have answered their restart check.
	Unconfirmed seat.Set

	// Seats[Config.Seat] describes this member.
	Seats [seat.Count]SeatStatus
	// The member leaves WaitingFor and Remedy empty, for its node to fill in.
	WaitingFor, Remedy string
	Alerts             []Alert
	// Recovery has the typed reasons, which package advice renders.
	Recovery recovery.Status

	// Leader is the seat of the Raft leader, or -1.
	Leader               int
	Term, CertifiedIndex uint64
	TopologyVersion      uint64
	OrderDigest          string
	Roster               roster.Roster
	// BootID is what an order for this start of the member names.
	BootID topology.BootID

	ShardCount, KeyCount int
	// IsFull says that the group generates no further keys.
	IsFull bool
	// NameLimitRatio is the result of groupstate.State.GetNameLimitRatio.
	NameLimitRatio float64
	// SpareEd25519Keys and SpareSecp256k1Keys count the unassigned slots.
	SpareEd25519Keys, SpareSecp256k1Keys int
	// OldestShareAge is the time since the refresh of the shard that was refreshed longest ago.
	OldestShareAge time.Duration
	// RetainedBytes is the size of the log entries that are not yet compacted.
	RetainedBytes int64
	Counters      Counters
}
