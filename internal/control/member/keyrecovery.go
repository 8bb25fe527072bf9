package member

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func getRosterID(state *groupstate.State) recovery.RosterID {
	id := recovery.RosterID{Digest: state.Roster.ComputeDigest()}
	for _, member := range state.Seats {
		id.TimeMS = max(id.TimeMS, member.KeySetAtMS)
	}
	return id
}

func (t *topologyStore) getKeyRecoveries() []roster.KeyRecovery {
	return t.Groups[t.scope.Group].KeyRecoveries
}

// getRoster returns the state's roster, with the effect of a key recovery that the log lacks.
func (a *authority) getRoster() *roster.Roster {
	recoveries := a.topology.getKeyRecoveries()
	if len(recoveries) == 0 {
		return &a.state.Roster
	}
	if cache := &a.rosterCache; cache.logged != a.state.Roster || cache.topology != a.topology.Signed {
		*cache = rosterCache{logged: a.state.Roster, recovered: a.state.Roster.RecoverKeys(recoveries), topology: a.topology.Signed}
	}
	return &a.rosterCache.recovered
}

// proposeKeyRecovery reports whether it has proposed an entry. That precedes the topology, whose share check may wait for claims under the recovered keys.
func (m *Member) proposeKeyRecovery() bool {
	if m.authority.getRoster().Keys == m.state.Roster.Keys {
		return false
	}
	command := groupstate.NewKeyRecovery(m.topology.Document)
	if m.state.CheckCommand(&command) != nil {
		return false
	}
	m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}))
	return true
}

// hasOwnKeyRecovery reports whether orders has no key recovery that this member's topology lacks, or has corrected for the present roster.
func (m *Member) hasOwnKeyRecovery(orders *topology.Topology) bool {
	if int(m.config.Group) >= len(orders.Groups) {
		return false
	}
	group, own := &orders.Groups[m.config.Group], &m.topology.Groups[m.config.Group]
	return len(group.ListNewKeyRecoveries(own)) == 0 && m.log.Roster.RecoverKeys(group.KeyRecoveries) == m.log.Roster.RecoverKeys(own.KeyRecoveries)
}

// isNamedByKeyRecovery reports whether an order has given key this member's seat. That is no evidence of a theft.
func (m *Member) isNamedByKeyRecovery(key roster.Key) bool {
	return slices.ContainsFunc(m.topology.getKeyRecoveries(), func(order roster.KeyRecovery) bool { return order.Keys[m.config.Seat] == key })
}

// logMemberKey is the operator's source for a key recovery. The status omits the key, because only TLS authenticates a status.
func (m *Member) logMemberKey() {
	if key := m.keys.GetCurrentKey(); key != m.loggedKey {
		m.loggedKey = key
		record := slog.NewRecord(time.UnixMilli(m.getClockMS()), slog.LevelInfo, "using a member key", 0)
		record.Add("member_key", fmt.Sprintf("%x", key[:]))
		// Handle ignores log_level. Otherwise the last line could name an erased key.
		_ = m.config.Logger.Handler().Handle(context.Background(), record)
	}
}

// findRosterWithoutOwnKey returns the roster of the longest reachable log, if that lacks this member's key and fewer than 4 members are current.
func (m *Member) findRosterWithoutOwnKey() (id recovery.RosterID, isFound bool) {
	self, withLog := m.config.Seat, m.peers.getWithLog().Filter(func(i seat.Index) bool { return !m.topology.getOrders(i).Lost })
	if m.topology.getOrders(self).Lost || m.replica != nil && m.authority.isBeingReplaced(self) ||
		withLog.Filter(func(i seat.Index) bool { return m.peers.rows[i].State == StateCurrent }).GetSize() >= seat.Threshold {
		return id, false
	}
	var certifiedIndex uint64
	if m.replica != nil {
		certifiedIndex, id, isFound = m.state.Index, getRosterID(m.state), !m.keys.HasKey(m.authority.getRoster().Keys[self])
		withLog &^= m.getForkedPeers()
	}
	for i := range withLog.All() {
		if p := &m.peers.rows[i]; p.Certified.Index > certifiedIndex {
			certifiedIndex, id, isFound = p.Certified.Index, p.RosterID, !m.keys.HasKey(p.ReceiverKey)
		}
	}
	return id, isFound
}

// mayLackCheckpoint reports whether this member rejoins after a key recovery, whose log may not have had the present checkpoint.
func (m *Member) mayLackCheckpoint() bool {
	_, isRecovering := m.topology.Groups[m.config.Group].FindKeyRecoveryAfterCheckpoint()
	return isRecovering && m.replica == nil && !m.needsAdoption()
}
