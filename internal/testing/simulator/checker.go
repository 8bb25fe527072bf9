package simulator

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// entryID identifies a Raft entry.
type entryID struct{ index, term uint64 }

type proposal struct {
	previousTerm uint64
	data         []byte
}

// certifiedEntry is one step of the only history that members may certify.
type certifiedEntry struct {
	term uint64
	// shards holds the public data of every shard after the entry.
	shards          []*keyring.ShardKeys
	topologyVersion uint64
	roster          roster.Roster
	// certifiedAt is when the first member announced the entry. hasTime is true for a tick or a record.
	certifiedAt time.Duration
	hasTime     bool
}

// checker is outside the members, and no fault resets it. It rebuilds the log from
// the leaders' messages, and takes each heartbeat as its sender's acknowledgement.
// This file checks the log, audit.go the disks, offers.go the update keys, replies.go
// the clients' view, and changes.go the effect of their changes.
type checker struct {
	// anchor is the end of history.
	anchor grouplog.Anchor

	group     *Group
	isEnabled bool
	// mayLackData reports whether a fault explains a rejoin or a repair of the seat.
	mayLackData func(seat.Index) bool
	observer
	// lastPayload lets observeMessage decode a multicast once, into lastMessage.
	lastPayload  []byte
	lastMessage  *member.Message
	hasCompacted bool

	leaders   map[uint64]seat.Index
	proposals map[entryID]proposal
	// history is indexed by log index, and state is the result of applying it.
	history []certifiedEntry
	state   *groupstate.State
	applier *migration.Applier
	// snapshotHashes covers state at every index, and storedSnapshots what the members wrote.
	snapshotHashes  map[[32]byte]bool
	storedSnapshots []storedSnapshot

	// settledIndexes holds the highest index that each seat has ever acknowledged.
	settledIndexes [seat.Count]uint64
	epochs         map[epochID]*epochRecord
	offers         offerAudit
	absences       absenceAudit
	// rotatingKeys holds the member key that each seat last asked the leader to replace.
	rotatingKeys [seat.Count]roster.Key

	createdKeys map[string][]keyring.Key
	changes     changeAudit
	nonces      map[[32]byte]bool
}

func newChecker(g *Group, isEnabled bool) *checker {
	c := &checker{
		group: g, isEnabled: isEnabled, leaders: map[uint64]seat.Index{}, proposals: map[entryID]proposal{}, history: make([]certifiedEntry, 1),
		applier: migration.New(g.GetScope(), g.Topology.Groups[0].Checkpoint, roster.GetPublicKey(g.OperatorKey)),
		epochs:  map[epochID]*epochRecord{}, createdKeys: map[string][]keyring.Key{}, nonces: map[[32]byte]bool{},
	}
	c.mayLackData = func(seat.Index) bool { return true }
	c.changes.revocations = map[string]uint64{}
	c.state = c.applier.State
	c.offers.subjects = map[[16]byte]groupstate.Subject{}
	c.snapshotHashes = map[[32]byte]bool{}
	c.recordSnapshotHash()
	return c
}

// AssumeIntactDisks enables the checks that hold only for members that have lost no data. A scripted test otherwise omits them.
func (g *Group) AssumeIntactDisks() { g.checker.mayLackData = func(seat.Index) bool { return false } }

// GetCertifiedState returns the checker's replica of the public state, at the
// highest index that a member has announced. The caller must not modify it.
func (g *Group) GetCertifiedState() *groupstate.State { return g.checker.state }

// DisableChecker ignores all later violations.
func (g *Group) DisableChecker() { g.checker.isEnabled = false }

func (c *checker) reportViolation(format string, args ...any) {
	if c.isEnabled {
		c.group.Failf(format, args...)
	}
}

// observeMessage sees a control message before the network can alter it.
func (c *checker) observeMessage(sender *Node, payload []byte) {
	if len(c.lastPayload) > 0 && &payload[0] == &c.lastPayload[0] {
		return
	}
	var message member.Message
	c.lastPayload, c.lastMessage = payload, &message
	if err := codec.Unmarshal(payload, &message); err != nil || len(payload) > member.MaxMessageSize {
		c.reportViolation("message: seat %d sent %d bytes that no peer accepts: %v", sender.Seat, len(payload), err)
	}
	if heartbeat := message.Heartbeat; heartbeat != nil && (!heartbeat.IsIntact || len(heartbeat.Missing) > 0) && !c.mayLackData(sender.Seat) {
		c.reportViolation("P4: seat %d has lost no data, but is %s and lacks shards %v", sender.Seat, heartbeat.State, heartbeat.Missing)
	}
	c.observeOffer(sender.Seat, &message)
	if message.Heartbeat != nil {
		c.absences.decoded = sentHeartbeat{Heartbeat: message.Heartbeat, payload: payload, sentAt: c.group.now, evidence: *c.getEvidence(sender)}
	}
	switch {
	case message.Log != nil && message.Log.Raft != nil:
		c.observeRaft(sender.Seat, message.Log.Raft)
	case message.Heartbeat != nil && message.Heartbeat.IsIntact:
		c.observeCertified(sender.Seat, message.Heartbeat.Certified)
		c.observeAcknowledgement(sender, message.Heartbeat)
		if message.Heartbeat.IsVoting {
			c.changes.topologyVersions[sender.Seat] = max(c.changes.topologyVersions[sender.Seat], message.TopologyVersion)
		}
	case message.Command != nil && message.Command.Rotation != nil:
		c.rotatingKeys[sender.Seat] = c.state.Roster.Keys[sender.Seat]
	case message.RestartAnswer != nil:
		tail := &message.RestartAnswer.Tail
		c.observeEntries(sender.Seat, entryID{index: tail.Certified.Index, term: tail.Certified.Term}, tail.Entries)
	case message.Page != nil:
		c.group.CountMark("catch-up page served")
		if message.Page.IsFull() {
			c.group.CountMark("full catch-up page served")
		}
	case message.Log != nil && message.Log.Check != nil:
		c.group.CountMark("certificate of 4 checked with a peer")
	}
}

func (c *checker) observeRaft(sender seat.Index, message *grouplog.RaftMessage) {
	if message.Type != raftpb.MsgApp && message.Type != raftpb.MsgHeartbeat {
		return
	}
	c.observeLeader(sender, message.Term)
	c.observeEntries(sender, entryID{index: message.Index, term: message.LogTerm}, message.Entries)
}

func (c *checker) observeLeader(sender seat.Index, term uint64) {
	if leader, ok := c.leaders[term]; ok && leader != sender {
		c.reportViolation("one leader: seats %d and %d both lead term %d", leader, sender, term)
	}
	c.leaders[term] = sender
}

// observeEntries requires the first sender of an entry to be the leader of its term, in a restart answer too.
func (c *checker) observeEntries(sender seat.Index, previous entryID, entries []grouplog.Entry) {
	previousTerm := previous.term
	for i, entry := range entries {
		id := entryID{index: previous.index + 1 + uint64(i), term: entry.Term}
		if known, ok := c.proposals[id]; !ok {
			c.observeLeader(sender, id.term)
		} else if known.previousTerm != previousTerm || !bytes.Equal(known.data, entry.Data) {
			c.reportViolation("one history: seat %d sent a second entry for index %d in term %d", sender, id.index, id.term)
		}
		c.proposals[id], previousTerm = proposal{previousTerm: previousTerm, data: entry.Data}, entry.Term
	}
}

// observeCertified extends the history to anchor. Index and term identify a whole
// log, because observeEntries allows one entry and one predecessor for each pair.
func (c *checker) observeCertified(sender seat.Index, anchor grouplog.Anchor) {
	var added []entryID
	id := entryID{index: anchor.Index, term: anchor.Term}
	for ; id.index > c.state.Index; id = (entryID{index: id.index - 1, term: c.proposals[id].previousTerm}) {
		if _, ok := c.proposals[id]; !ok {
			c.reportViolation("one history: seat %d certified index %d in term %d, which no leader sent", sender, id.index, id.term)
			return
		}
		added = append(added, id)
	}
	if expected := c.history[id.index].term; id.term != expected {
		c.reportViolation("one history: seat %d certified term %d at index %d, and another member term %d", sender, id.term, id.index, expected)
		return
	}
	for _, id := range slices.Backward(added) {
		c.applyEntry(id)
	}
}

func (c *checker) applyEntry(id entryID) {
	before := c.state.Seats
	c.anchor = c.anchor.AppendEntry(grouplog.Entry{Term: id.term, Data: c.proposals[id].data})
	effects := c.applyObservedEntry(c.proposals[id].data, c.anchor.Hash)
	shards := slices.Clone(c.history[id.index-1].shards)
	for _, number := range effects.ChangedShards {
		if int(number) == len(shards) {
			shards = append(shards, nil)
		}
		shards[number] = c.state.GetShardKeys(number)
	}
	c.history = append(c.history, certifiedEntry{
		term: id.term, shards: shards, topologyVersion: c.state.GetTopologyVersion(), roster: c.state.Roster,
		certifiedAt: c.group.now, hasTime: effects.HasTick || effects.Record != nil,
	})
	c.recordSnapshotHash()
	c.checkChanges(c.proposals[id].data)

	countMark := func(name string, hasOccurred bool) {
		if hasOccurred {
			c.group.CountMark(name)
			c.group.Logf("index %d: %s", id.index, name)
		}
	}
	if record := effects.Record; record != nil {
		countMark("key generation", record.Plan.Subject.IsKeygen())
		countMark("refresh", !record.Plan.Subject.IsKeygen())
		countMark("refresh with exactly 4 participants", record.Plan.Participants.GetSize() == seat.Threshold)
	}
	_, hasOtherProposal := c.proposals[entryID{index: id.index, term: c.history[id.index-1].term}]
	countMark("entry of an earlier leader overwritten", hasOtherProposal && id.term != c.history[id.index-1].term)
	countMark("rejoin certified", effects.Rejoined != 0)
	for i, after := range c.state.Seats {
		if behindIndex := before[i].BehindIndex; behindIndex != 0 {
			c.absences.longestLags[i] = max(c.absences.longestLags[i], c.group.now-c.history[behindIndex].certifiedAt)
		}
		// Only a new machine certainly has no shard files that need the retained records.
		if effects.Rejoined.Has(seat.Index(i)) && !before[i].IsVacant && after.SettledIndex > max(before[i].SettledIndex, c.settledIndexes[i]) {
			c.reportViolation("P5: the rejoin of seat %d releases the records through index %d, and it has acknowledged only %d", i, after.SettledIndex, c.settledIndexes[i])
		}
		countMark("member key rotated", after.KeySetAtMS > before[i].KeySetAtMS && len(after.RetiredKeys) > len(before[i].RetiredKeys))
		countMark("seat expired", after.IsExpired && !before[i].IsExpired)
		countMark("seat frozen", after.IsFenced && !before[i].IsFenced)
		countMark("seat replaced", after.IsVacant && !before[i].IsVacant)
		countMark("seat readmitted", after.ReadmitSerial > before[i].ReadmitSerial)
	}
}

// getSavedIndex returns the last entry that 4 members have acknowledged.
func (c *checker) getSavedIndex() uint64 {
	indexes := c.settledIndexes
	slices.Sort(indexes[:])
	return indexes[seat.Count-seat.Threshold]
}
