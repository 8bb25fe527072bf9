// Package member is the control plane of one node: it connects the group's log, the
// public state and the secret shares, and runs refresh, key
// generation, catch-up, repair, rejoin and expiry.
//
// A Member is passive. One goroutine feeds it ticks, messages and requests, and
// then calls Flush. Nothing leaves a member before the writes that it depends on
// are durable. Clock, network and disk are injected, so the simulator runs this
// code unchanged. Start with Flush.
package member

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupclock"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/control/requests"
	"github.com/dilmun-keyvault/dilmun/internal/control/sharestore"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/control/supervision"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The rows of grouplog.TableLocal. Row 0 belongs to package migration.
const (
	rowTopology uint64 = iota + 1
	rowUptime
	// rowAbsence holds a migration.AbsenceRecord until it is converted.
	rowAbsence
	_ // Releases up to 9fe3d9d may have left a row here.
	rowEvidence
	rowRollback
	// rowSnapshotTopology is the last topology whose checkpoint could verify the signed snapshot, while the present one cannot.
	rowSnapshotTopology
	rowConflict
)

// Member is the control plane of one seat.
type Member struct {
	config   Config
	scope    roster.Scope
	store    *grouplog.Store
	topology *topologyStore
	keys     *memberkey.Keys
	jitter   *mathrand.Rand
	bootID   uint64
	openedAt time.Duration

	peers         *peerTable
	authority     *authority
	heartbeatAt   time.Duration
	lastHeartbeat uint64
	outbox        []outgoing
	counters      Counters
	fetcher       catchup.Fetcher
	barrier       requests.Barrier
	rosterInquiry rosterInquiry
	// recoveryAdoptedAt is the uptime at which the last recovery order arrived.
	recoveryAdoptedAt time.Duration
	// loggedKey is the last member key that logMemberKey has written.
	loggedKey roster.Key
	// shardEpochs caches getShardEpochs.
	shardEpochs     map[uint32]uint64
	shareQueries    [seat.Count]shareQuery
	shareQueryCount uint64
	// pointer is the signed snapshot that the chunks had when the member lost its replica, or nil.
	pointer *snapshot.Pointer
	// isPointerUnreadable is true if the device could not read that file.
	isPointerUnreadable bool
	// pointerFault is that of the snapshot in the file. It is zero while the store is intact.
	pointerFault recovery.SnapshotFault
	// pointerRoster names the roster of that snapshot, if it lacks this member's key.
	pointerRoster *recovery.RosterID
	// unlinkedRoster is that roster, if the chunks lack links that lead to it.
	unlinkedRoster *roster.Roster
	// pointerTopology is the topology that is logged in that snapshot.
	pointerTopology string
	// lastSnapshotCopy is that of the last replica while there is none.
	lastSnapshotCopy *snapshot.Copy

	// Exactly one of rejoin and replica is set.
	rejoin *rejoin.Attempt
	*replica
	// snapshotFetch is nil unless rejoin is set.
	snapshotFetch *snapshotFetch
}

// replica is the part of a member that exists only while its disk is intact.
type replica struct {
	conflictClaims conflictClaims
	// unheardSeats is for listStartingSeats.
	unheardSeats seat.Set
	// state is applier.State.
	state      *groupstate.State
	applier    *migration.Applier
	log        *grouplog.Log
	shareStore *sharestore.Store
	// settledIndex is the index through which every applicable record is durably
	// applied. It is an acknowledgement, so it stays 0 until the member is proven.
	settledIndex uint64
	// retriedBaseIndex is the lowest base index of the log in which the share store has looked for records.
	retriedBaseIndex uint64
	// isCompletingRejoin is true from the installation of a snapshot until the retained log is complete.
	isCompletingRejoin bool
	// sourcesNeededAt is the uptime since which fewer than 3 peers can sign without the snapshot sources, or 0.
	sourcesNeededAt time.Duration
	// isWithinReserve is the last result of measureFreeSpace.
	isWithinReserve bool
	// hasNewHold is true until the peers have been told of the last record that the share store holds.
	hasNewHold bool
	// holdCheckedAt is the uptime of the last advanceEpochSwitches with a held shard.
	holdCheckedAt time.Duration
	// hasAppliedTick is false until this process applies a tick that is no replay.
	hasAppliedTick bool
	issuedReceipts [seat.Count]issuedReceipt
	// runningIndexes is requests.View.RunningIndexes.
	runningIndexes [seat.Count]uint64

	snapshots       snapshots
	groupClock      *groupclock.Clock
	restartCheck    *startup.Check
	supervisor      supervision.Supervisor
	supersession    supersession
	participant     exchange.Participant
	deferredInvites []deferredInvite
	repairs         repairs
	scrubber        scrubber
	endorsements    checkpointEndorsements
	certification   certification
	backfill        rejoin.Backfill
	retention       retentionMonitor
	halt            haltMonitor
	survey          *shareSurvey
	requests        requests.Tracker
	// leadership is nil unless this member is the Raft leader.
	leadership *leadership
}

// Open loads a member's state. It does not take ownership of the stores.
func Open(config Config) (*Member, error) {
	if int(config.Group) >= len(config.Topology.Groups) {
		return nil, fmt.Errorf("the topology has %d groups and lacks group %d", len(config.Topology.Groups), config.Group)
	}
	var bootID [8]byte
	_, _ = rand.Read(bootID[:]) // It never fails.
	m := &Member{
		config: config, scope: roster.Scope{ClusterID: config.Topology.ClusterID, Group: config.Group},
		jitter: mathrand.New(mathrand.NewPCG(config.JitterSeed, uint64(config.Seat))),
		bootID: binary.BigEndian.Uint64(bootID[:]) | 1<<63, openedAt: config.Clock.GetUptime(),
	}
	var err error
	if m.store, err = grouplog.OpenStore(config.Store, config.Keystore, computeStoreIdentity(m.scope, config.Seat)); err != nil {
		return nil, err
	}
	if m.store.IsIntact() {
		startup.KeepWitness(m.store, config.Witness)
	}
	m.keys = memberkey.Load(memberkey.Config{Keystore: config.Keystore, GetUptime: config.Clock.GetUptime, OnChange: config.OnMemberKeys})
	m.topology = &topologyStore{Signed: config.Topology, scope: m.scope, operatorKey: config.OperatorKey, store: m.store}
	if err := m.topology.loadTopology(); err != nil {
		return nil, err
	}
	config.OnTopology(m.topology.Signed)
	m.peers = &peerTable{clock: config.Clock, seats: seat.Full.Without(config.Seat)}
	m.authority = &authority{self: config.Seat, log: m.store, topology: m.topology, peers: m.peers}
	if err := m.openReplica(); err != nil {
		return nil, err
	}
	if err := m.store.Sync(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Member) openReplica() error {
	group := &m.topology.Groups[m.config.Group]
	isNewGroup := m.store.IsUnused() && group.Checkpoint.Version == 0 &&
		m.keys.HasKey(group.Checkpoint.Keys[m.config.Seat]) && group.Members[m.config.Seat].Replacement.Serial == 0
	if isNewGroup {
		if err := snapshot.StoreGenesis(m.store, m.config.Chunks, migration.New(m.scope, group.Checkpoint, m.config.OperatorKey)); err != nil {
			return err
		}
		m.store.SetIntact(true)
	}
	if !m.store.IsIntact() {
		m.startRejoin("the data directory is empty, or does not match the keystore's write counter")
		return nil
	}
	return m.loadReplica()
}

// startReplica replays the log from a snapshot and opens the shares.
func (m *Member) startReplica(loaded *snapshot.Loaded) {
	state := loaded.State
	m.snapshotFetch = nil
	m.rejoin, m.replica = nil, &replica{state: state, applier: loaded.Applier, snapshots: m.openSnapshots(loaded), restartCheck: m.newRestartCheck()}
	for state.Index < m.store.GetCertifiedIndex() {
		m.applyToState(true)
	}
	m.conflictClaims.tickIndex = state.TickIndex
	m.config.Ring.SetSessionBeacons(state.SessionBeacons)
	for number := range state.Shards {
		m.config.Ring.SetKeys(state.GetShardKeys(uint32(number)))
	}
	m.log = grouplog.New(grouplog.Config{
		Scope: m.scope, Seat: m.config.Seat, Roster: state.Roster, KeyRecoveries: m.topology.getKeyRecoveries(), Store: m.store,
		Host: host{m}, Jitter: m.jitter, Logger: m.config.Logger,
	})
	m.shareStore = sharestore.Open(sharestore.Config{
		Seat: m.config.Seat, State: state, Log: m.store, Shards: m.config.Shards, Ring: m.config.Ring, Logger: m.config.Logger,
	})
	m.fetcher.ResetProgress()
	m.participant = exchange.Participant{Seat: m.config.Seat, Host: host{m}}
	m.repairs.helper = repair.Helper{Seat: m.config.Seat, Host: host{m}}
	m.backfill, m.retriedBaseIndex = rejoin.Backfill{State: state, Store: m.store}, m.store.GetBaseIndex()
	m.groupClock = groupclock.Load(state, m.store, rowUptime, m.getUptime())
	m.authority.state, m.authority.absences = state, m.loadAbsences()
	m.advanceAbsences()
}

// stopReplica fails the pending requests and zeroes all shares and seeds.
func (m *Member) stopReplica() {
	m.config.Ring.SetServing(false)
	m.config.Ring.SetPeerKeys([seat.Count]roster.Key{})
	if m.replica == nil {
		return
	}
	m.requests.FailAll(apierror.New(apierror.Unavailable, "the node is restarting; the request may still take effect"))
	m.snapshots.keeper.Close()
	m.lastSnapshotCopy = m.snapshots.keeper.GetCopy()
	m.restartCheck.Close()
	m.participant.Erase()
	m.repairs.erase()
	m.shareStore.Close()
	m.counters.AppliedEpochs += m.shareStore.AppliedEpochs
	m.replica, m.authority.state, m.authority.absences = nil, nil, nil
}

// Close fails the pending requests and zeroes the member's secrets in memory.
func (m *Member) Close() {
	m.transmitMessage(m.peers.seats, &Message{IsClosed: true})
	if m.replica != nil {
		numbers := make([]uint32, len(m.state.Shards)+1)
		for i := range numbers {
			numbers[i] = uint32(i)
		}
		// Memory has the only copy of a key that was damaged since its last scrub.
		if err := m.config.Keystore.ScrubRecords(numbers); err != nil && !m.store.HasFailed() {
			m.config.Logger.Error("cannot check the keystore before closing it", "error", err)
		}
	}
	m.stopReplica()
	m.keys.Erase()
}

func (m *Member) getUptime() time.Duration { return m.config.Clock.GetUptime() }

func (m *Member) getClockMS() int64 { return m.config.Clock.GetWallTime().UnixMilli() }

// isDue reports whether the uptime has reached dueAt, and if so sets it to interval from now.
func (m *Member) isDue(dueAt *time.Duration, interval time.Duration) bool {
	return deadline.AdvanceIfDue(dueAt, m.getUptime(), interval)
}

// IsIdle reports whether the next Tick may wait for IdleTickInterval. Timer wake-ups
// are most of an idle node's CPU time.
func (m *Member) IsIdle() bool {
	return m.replica != nil && m.log.IsIdle() && m.describeLogs().GetPeersAhead() == 0 && m.hasAllShards(m.config.Seat) && m.shareStore.CountHeldShards() == 0 &&
		!m.keys.IsRotating() && !m.scrubber.isRequested() && !m.hasShareQuery() && !m.state.NeedsNewMemberKey(m.config.Seat) &&
		m.requests.IsEmpty() && (m.leadership == nil || len(m.leadership.drivers) == 0 && !m.leadership.collector.IsRunning())
}

// Tick advances the timers. Call it TickInterval after the last call, or
// IdleTickInterval after it if IsIdle has held after every Flush since.
func (m *Member) Tick() {
	m.logMemberKey()
	// The member's and Raft's heartbeats are sent in one tick, so that a peer wakes up once.
	isHeartbeatDue := m.isDue(&m.heartbeatAt, heartbeatInterval)
	if isHeartbeatDue {
		m.sendHeartbeats()
	}
	if m.replica == nil {
		return
	}
	if isHeartbeatDue {
		m.recordRunningIndexes()
		m.measureFreeSpace()
		m.recordConflict()
	}
	m.log.Tick(isHeartbeatDue)
	m.observeCertification()
	m.groupClock.Save(m.topology.Settings.GetTickPeriod(), m.getUptime())
	m.endorseGroupKey()
	m.loadCheckpointEndorsements()
	m.rotateMemberKey()
	m.superviseLeader()
	m.reportSupersession()
	m.participant.EraseExpiredAttempts(m.getUptime())
	m.repairs.helper.EraseExpiredKeys()
	m.finishScrubStep()
	m.startScrubStep()
	if m.isBehindOrderedSnapshot() {
		m.startRejoin("an order names a later snapshot than this log")
		return
	}
	m.recoverFromCompaction()
}

// Flush processes, stores and sends what the earlier calls have produced. If
// hasMore is true, call it again without waiting for input. After an error, call
// Close, reopen the stores and call Open.
func (m *Member) Flush() (hasMore bool, err error) {
	m.answerShareQueries()
	if m.rejoin != nil {
		m.advanceRejoin()
	}
	if m.replica != nil {
		// Advance forgets the conflicts with a candidate that it accepts.
		if m.log.GetConflicts() != 0 {
			m.recordConflict()
		}
		m.log.Advance()
		if err := m.releaseOutbox(); err != nil {
			return false, err
		}
		m.applyEntries()
	}
	if m.replica == nil {
		return false, m.releaseOutbox()
	}
	m.advanceAbsences()
	m.advanceCatchUp()
	m.advanceBackfill()
	m.retention.observeState(m.state, m.getUptime())
	m.publishAuthority()
	if err := m.advanceEpochSwitches(); err != nil {
		return false, err
	}
	if !m.fetcher.IsFetchingBacklog(m.getUptime()) {
		m.shareStore.ApplyNextShard()
	}
	m.advanceRepair()
	// Everything below may acknowledge the shares that were just stored.
	if err := m.store.Sync(); err != nil {
		return false, err
	}
	m.advanceShareSurvey()
	m.advanceRestartCheck()
	settledIndex, isSettled := m.shareStore.GetSettledIndex()
	if m.IsProven() && m.settledIndex < settledIndex {
		m.settledIndex = settledIndex
		m.sendHeartbeats()
	}
	m.advanceSnapshots()
	m.signCandidate()
	m.retryInvites()
	if !m.requests.IsEmpty() {
		m.requests.Advance(m.buildRequestView())
		m.sendIndexQuery()
	}
	m.advanceLeadership()
	m.log.Advance()
	if err := m.releaseOutbox(); err != nil {
		return false, err
	}
	return len(m.outbox) > 0 || m.leadership != nil && m.leadership.hasInput || m.state.Index < m.store.GetCertifiedIndex() ||
		!isSettled && !m.fetcher.IsFetchingBacklog(m.getUptime()), nil
}
