package member

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// startRejoin stops voting and signing. An intact store stays intact until a quorum has
// signed its replacement, because the reason may be a claim by holders of replaced member keys.
func (m *Member) startRejoin(reason string) {
	if m.rejoin == nil {
		m.config.Logger.Warn("rejoining the group as a new incarnation", "reason", reason)
		m.shardEpochs = nil
		m.stopReplica()
		m.loadPointer()
	} else if m.isPointerUnreadable || m.pointerFault != 0 {
		m.loadPointer()
	}
	m.rejoin = rejoin.StartAttempt(rejoin.Config{
		Scope: m.scope, Seat: m.config.Seat, OperatorKey: m.config.OperatorKey, Checkpoint: m.getTrustedRoster(),
		Store: m.store, Chunks: m.config.Chunks, KeyRecoveries: m.topology.getKeyRecoveries(),
		SendRequest: func(to seat.Index, request *rejoin.TransferRequest) {
			m.sendMessage(to, &Message{TransferRequest: request})
		},
	}, m.rejoin, m.getUptime())
}

func (m *Member) advanceRejoin() {
	now, order := m.getUptime(), m.findOwnRecovery()
	isOrdered := order != nil && order.State != topology.StateID{} && order.LostLogs.Has(m.config.Seat) && (m.hasShardFiles() || order.AllowsNoShares)
	isQueryDue := m.rejoin.IsQueryDue(now)
	if isQueryDue {
		// A member that waits writes nothing, and must still notice that its volume has been mounted.
		m.store.RecordError(m.store.CheckLinked())
	}
	switch {
	case !isQueryDue || m.store.HasFailed():
	case isOrdered && m.needsAdoption() && order.State == m.getStoredState() && m.resumeStoredLog():
		return
	case isOrdered && order.UsesSnapshot && m.needsAdoption() && order.State == m.getStoredSnapshot() && m.store.GetCertifiedIndex() < order.State.Index:
		m.restoreLogFromSnapshot()
		return
	// Earlier adopters have a log before they vote, and until then certify no rejoin.
	case m.peers.getWithLog().Filter(func(i seat.Index) bool { return !isOrdered || m.peers.rows[i].IsVoting }).GetSize() >= seat.Threshold:
		m.sendRejoinCommands()
	case isOrdered && order.State.Index >= m.store.GetCertifiedIndex() && m.rejoin.AdoptSurvivingState(order, now):
		m.config.Logger.Warn("adopting a surviving state by the operator's order", "state", order.State)
		startup.DiscardWitness(m.store, m.config.Witness)
	case m.selectSnapshot(now):
		m.config.Logger.Warn("catching up from a peer's signed snapshot")
		startup.DiscardWitness(m.store, m.config.Witness)
	default:
		m.multicastMessage(m.peers.getWithLog(), &Message{TransferRequest: &rejoin.TransferRequest{Kind: rejoin.TransferSurvivingState}})
	}
	m.rejoin.Unreachable = m.peers.seats &^ m.peers.getReachable()
	progress, err := m.rejoin.Advance(now)
	if err != nil {
		m.config.Logger.Warn("cannot use the snapshot of the peers", "error", err)
	}
	switch {
	case m.store.HasFailed():
	case progress == rejoin.Repaired:
		m.config.Logger.Info("fetched the lost chunks of the snapshot")
		m.store.RecordError(m.openReplica())
	case progress == rejoin.Complete:
		m.config.Logger.Info("installed the state of the group", "index", m.rejoin.Loaded.State.Index)
		m.completeInstallation(m.rejoin.Loaded.State.Index)
		if m.snapshotFetch != nil {
			m.recordRollback()
		}
		m.startReplica(m.rejoin.Loaded)
		m.isCompletingRejoin = true
	case progress == rejoin.TimedOut && m.store.IsIntact() && !m.rejoin.HasTarget():
		m.config.Logger.Warn("no quorum has confirmed the rejoin; continuing with the stored log")
		m.store.RecordError(m.openReplica())
	case progress == rejoin.TimedOut || m.rejoin.AwaitsEarlierChain(m.topology.Groups[m.config.Group].Checkpoint):
		m.startRejoin("")
	}
}

// completeInstallation makes the store intact again, with a log that continues the snapshot of index.
func (m *Member) completeInstallation(index uint64) {
	m.store.SetIntact(true)
	m.resetAbsences()
	if report := m.config.OnStateInstalled; report != nil {
		report(index)
	}
}

// sendRejoinCommands addresses every peer: the leader is unknown, and the others repeat their offers.
func (m *Member) sendRejoinCommands() {
	// A proven member would take this rejoin for that of a second machine, and fence the seat.
	startup.DiscardWitness(m.store, m.config.Witness)
	for i := range m.peers.getReachable().All() {
		p := &m.peers.rows[i]
		command := &groupstate.Rejoin{Seat: m.config.Seat, Incarnation: p.ReceiverIncarnation, Nonce: m.rejoin.Nonce}
		if command.Signature = m.keys.SignDigest(p.ReceiverKey, command.ComputeDigest(m.scope, p.ReceiverNonce)); command.Signature != nil {
			m.sendMessage(i, &Message{Command: &groupstate.Command{Rejoin: command}})
		}
	}
}

// resumeStoredLog continues with a log that does not match the keystore, if it
// is whole. It is the operator's remedy when too few members remain to certify a rejoin.
func (m *Member) resumeStoredLog() bool {
	loaded, err := snapshot.LoadState(m.store, m.config.Chunks, m.config.OperatorKey)
	if err != nil {
		return false
	}
	m.config.Logger.Warn("continuing with the stored log by the operator's order", "certified_index", m.store.GetCertifiedIndex())
	startup.DiscardWitness(m.store, m.config.Witness)
	m.store.SetIntact(true)
	m.startReplica(loaded)
	return true
}

// getShardEpochs returns the epochs that the shard files had at the first call since the log was lost.
func (m *Member) getShardEpochs() map[uint32]uint64 {
	if m.shardEpochs == nil {
		m.shardEpochs = map[uint32]uint64{}
		erase.Call(func() {
			for number := range uint32(keystore.MaxShardCount) {
				keys := m.config.Keystore.GetSealingKeys(number)
				if clear(keys); len(keys) == 0 {
					continue
				}
				if shard, err := m.config.Shards.Load(number); err == nil {
					m.shardEpochs[number] = shard.Epoch
					shard.Erase()
				} else if !errors.Is(err, shardstore.ErrNotFound) && !errors.Is(err, shardstore.ErrCorrupt) {
					m.store.RecordError(err)
				}
			}
		})
	}
	return m.shardEpochs
}

// hasShardFiles is false for an unmounted volume. If such a member adopted a state, it would
// store new shards under the mount point, and they would be gone once the volume is mounted.
func (m *Member) hasShardFiles() bool { return len(m.getShardEpochs()) > 0 }
