package member

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// rejoinTimeout is the time without progress after which a rejoin starts again.
	rejoinTimeout   = 5 * time.Second
	transferTimeout = 2 * resendInterval
)

// rejoin restores a member whose disk is empty or old. It neither votes nor
// signs meanwhile. The other members commit a rejoin entry without it, and 4 of
// them sign the state after that entry. The member downloads that state and the
// retained log, and then continues like any member that was absent. Shard files
// are left alone; the vault repairs those that it cannot advance.
type rejoin struct {
	nonce [16]byte
	// rosters holds the verified chain, starting at the topology's checkpoint.
	rosters []roster.Roster
	offers  [seat.Count]*SnapshotOffer

	// summary is set once a quorum has signed it.
	summary  *SnapshotSummary
	snapshot []byte
	state    *groupstate.State
	// keyedShardCount counts the shards of state that have their public keys.
	keyedShardCount int

	// failed holds the peers that could not serve the present kind of transfer.
	failed                         seat.Set
	source                         seat.Index
	commandAt, requestAt, deadline time.Duration
}

// startRejoin leaves an intact store intact until a quorum has signed its
// replacement: the reason may be a claim by holders of replaced member keys.
func (m *Member) startRejoin(reason string) {
	if m.rejoin == nil {
		m.config.Logger.Warn("rejoining the group as a new incarnation", "reason", reason)
	}
	m.stopReplica()
	m.rejoin = &rejoin{rosters: []roster.Roster{m.topology.Groups[m.config.Group].Checkpoint}, deadline: m.getUptime() + rejoinTimeout}
	_, _ = rand.Read(m.rejoin.nonce[:]) // It never fails.
}

func (m *Member) dispatchWhileRejoining(from seat.Index, message *Message) {
	switch r := m.rejoin; {
	case message.RestartQuery != nil:
		m.answerRestartQuery(from, *message.RestartQuery)
	case message.SnapshotOffer != nil && message.SnapshotOffer.Summary.Nonce == r.nonce:
		r.offers[from] = message.SnapshotOffer
	case message.TransferResponse != nil && from == r.source:
		if request, ok := m.getNextTransfer(); !ok || request != message.TransferResponse.Request {
			return
		}
		r.requestAt = 0
		if err := m.storeTransfer(message.TransferResponse); err != nil {
			m.rejectMessage(from, err)
			r.failed = r.failed.With(from)
			return
		}
		r.deadline = m.getUptime() + rejoinTimeout
	}
}

func (m *Member) advanceRejoin() {
	r := m.rejoin
	if r.summary == nil {
		m.findAgreedSummary()
	}
	if r.summary == nil && m.isDue(&r.commandAt, resendInterval) {
		if m.getPeersWithLog().GetSize() >= seat.Threshold {
			m.sendRejoinCommands()
		} else if m.isDeclaredIntact() && m.resumeStoredLog() {
			return
		}
	}
	request, isNeeded := m.getNextTransfer()
	sources := seat.Full.Filter(func(i seat.Index) bool { return r.offers[i] != nil }) &^ r.failed
	switch {
	// The retained log serves other absent members. If no peer has more of it, none can be served.
	case r.summary != nil && (!isNeeded || request.Kind == TransferLog && (sources == 0 || m.getUptime() > r.deadline)):
		m.config.Logger.Info("rejoined the group", "index", r.state.Index)
		m.store.SetIntact(true)
		m.startReplica(r.state)
	case m.getUptime() > r.deadline && m.store.IsIntact():
		m.config.Logger.Warn("no quorum has confirmed the rejoin; continuing with the stored log")
		m.store.RecordError(m.openReplica())
	case m.getUptime() > r.deadline:
		m.startRejoin("")
	case isNeeded && sources != 0 && m.getUptime() >= r.requestAt:
		// requestAt is 0 after a response, and in the past after a timeout.
		for isStale := r.requestAt != 0; isStale || !sources.Has(r.source); isStale = false {
			r.source = (r.source + 1) % seat.Count
		}
		r.requestAt = m.getUptime() + transferTimeout
		m.sendMessage(r.source, &Message{TransferRequest: &request})
	}
}

// getPeersWithLog returns the reachable peers that claim an intact log.
func (m *Member) getPeersWithLog() seat.Set {
	return m.getReachablePeers().Filter(func(i seat.Index) bool { return m.peers[i].IsIntact })
}

// resumeStoredLog continues with a log that does not match the keystore, if it
// is whole. It is the operator's remedy when too few members remain to certify a rejoin.
func (m *Member) resumeStoredLog() bool {
	state, err := m.loadSnapshot()
	if err != nil {
		return false
	}
	m.config.Logger.Warn("continuing with the stored log by the operator's order", "certified_index", m.store.GetCertifiedIndex())
	m.store.SetIntact(true)
	m.startReplica(state)
	return true
}

// explainMissingLogs is the remedy for a member that finds too few peers with a log.
func (m *Member) explainMissingLogs() string {
	var remedies []string
	if unreachable := m.getPeerSet() &^ m.getReachablePeers(); unreachable != 0 {
		remedies = append(remedies, fmt.Sprintf("start or reconnect nodes %v", m.listNodes(unreachable)))
	}
	withoutLog := m.getReachablePeers() &^ m.getPeersWithLog()
	if m.replica == nil {
		withoutLog = withoutLog.With(m.config.Seat)
	}
	if withoutLog != 0 {
		remedies = append(remedies, fmt.Sprintf("stop nodes %v and mount or put back their latest data directories and keystores", m.listNodes(withoutLog)))
	}
	if m.replica == nil && m.store.GetCertifiedIndex() > 0 {
		remedies = append(remedies, "accept the loss of this node's later changes with "+m.formatIntactOrder())
	}
	return strings.Join(remedies, ", or ")
}

// sendRejoinCommands reaches the leader, whoever it is, and makes the others repeat their offers.
func (m *Member) sendRejoinCommands() {
	// A proven member would take this rejoin for that of a second machine, and freeze the seat.
	m.store.RecordError(m.config.Witness.StoreTag(0))
	for i := range m.getReachablePeers().All() {
		p := &m.peers[i]
		command := &groupstate.Rejoin{Seat: m.config.Seat, Incarnation: p.ReceiverIncarnation, Nonce: m.rejoin.nonce}
		if command.Signature = m.keys.signDigest(p.ReceiverKey, command.ComputeDigest(m.scope)); command.Signature != nil {
			m.sendMessage(i, &Message{Command: &groupstate.Command{Rejoin: command}})
		}
	}
}

func (m *Member) findAgreedSummary() {
	r := m.rejoin
	for _, offer := range r.offers {
		if offer == nil || offer.Summary.RosterVersion-r.rosters[0].Version >= uint64(len(r.rosters)) {
			continue
		}
		matching := seat.Full.Filter(func(i seat.Index) bool { return r.offers[i] != nil && r.offers[i].Summary == offer.Summary })
		if matching.GetSize() < seat.Threshold {
			continue
		}
		members, digest := &r.rosters[offer.Summary.RosterVersion-r.rosters[0].Version], offer.Summary.computeDigest(m.scope)
		signers := matching.Filter(func(i seat.Index) bool { return members.Keys[i].Verify(digest, r.offers[i].Signature) })
		if signers.GetSize() >= seat.Threshold {
			r.summary, r.failed, r.requestAt, r.deadline = &offer.Summary, 0, 0, m.getUptime()+rejoinTimeout
		}
		return
	}
}

func (m *Member) getNextTransfer() (TransferRequest, bool) {
	switch r := m.rejoin; {
	case r.summary == nil:
		version := r.rosters[len(r.rosters)-1].Version
		newer := seat.Full.Filter(func(i seat.Index) bool { return r.offers[i] != nil && r.offers[i].Summary.RosterVersion > version })
		return TransferRequest{Kind: TransferRosterLinks, Position: version}, newer.GetSize() >= seat.Threshold
	case r.state == nil:
		return TransferRequest{Kind: TransferSnapshot, Position: uint64(len(r.snapshot))}, true
	case r.keyedShardCount < len(r.state.Shards):
		return TransferRequest{Kind: TransferPublicKeys, Position: uint64(r.keyedShardCount)}, true
	default:
		baseIndex := m.store.GetBaseIndex()
		return TransferRequest{Kind: TransferLog, Position: baseIndex}, baseIndex > r.state.GetCompactionIndex()
	}
}

// storeTransfer verifies and keeps the answer to the present request.
func (m *Member) storeTransfer(response *TransferResponse) error {
	r := m.rejoin
	switch kind := response.Request.Kind; {
	case kind == TransferRosterLinks && len(response.Links) > 0:
		if _, err := r.rosters[len(r.rosters)-1].FollowChain(m.scope, response.Links); err != nil {
			return err
		}
		for i := range response.Links {
			r.rosters = append(r.rosters, response.Links[i].Roster)
			m.store.PutRosterLink(&response.Links[i])
		}
		return nil
	case kind == TransferSnapshot && len(response.Data) > 0:
		if r.snapshot = append(r.snapshot, response.Data...); uint64(len(r.snapshot)) < r.summary.Size {
			return nil
		}
		return m.installSnapshot()
	case kind == TransferPublicKeys:
		if err := r.state.Shards[r.keyedShardCount].SetPublicKeys(response.Data); err != nil {
			return err
		}
		m.store.PutRow(grouplog.TablePublicKeys, response.Request.Position, response.Data)
		r.keyedShardCount++
		return nil
	case kind == TransferLog && response.Page != nil:
		return m.store.PrependPage(response.Page)
	}
	return errors.New("the peer lacks the requested data")
}

func (m *Member) installSnapshot() (err error) {
	r, snapshot := m.rejoin, m.rejoin.snapshot
	if r.snapshot = nil; sha256.Sum256(snapshot) != r.summary.Hash {
		return errors.New("the snapshot does not match the signed hash")
	}
	if r.state, err = groupstate.DecodeSnapshot(snapshot, m.config.OperatorKey); err != nil {
		return err
	}
	m.store.SetIntact(false)
	m.store.ResetLog(r.summary.Anchor)
	m.store.PutRow(grouplog.TableLocal, rowSnapshot, snapshot)
	return nil
}
