package grouplog

import (
	"cmp"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// A follower campaigns after 1 to 2 times electionTimeout without a leader's message.
	electionTimeout = time.Second
	// leaderLease is the time after a leader's message in which pre-votes are ignored.
	leaderLease = electionTimeout * 3 / 4
	// campaignBackoff is the time after a campaign in which a member follows a leader although it is better connected.
	campaignBackoff = 2 * electionTimeout
	// stallTimeout is the time after which a leader that certifies nothing resigns.
	stallTimeout = 4 * time.Second
	// The limit on terms grows by termsPerEntry with each certified entry, and by 1 per termInterval.
	termsPerEntry = 1 << 24
	termInterval  = 10 * time.Millisecond
	// entryOverhead is charged per entry, which bounds the entry count of a message.
	entryOverhead = 256
)

var silentRaftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// RaftMessage holds the fields of raftpb.Message that peers may set. Snapshots,
// configuration changes and forwarded proposals cannot be expressed.
type RaftMessage struct {
	_                            struct{} `cbor:",toarray"`
	Type                         raftpb.MessageType
	Term, LogTerm, Index, Commit uint64
	Reject                       bool
	RejectHint                   uint64
	Entries                      []Entry
	// BootIDs, in a vote, are the boot IDs that the voter knows.
	BootIDs [seat.Count]uint64
}

// consensus wraps the Raft node. Elections are timed here, not by the library,
// whose timeouts come from a random source that a simulator cannot seed.
type consensus struct {
	// node is nil until StartVoting.
	node *raft.RawNode
	// leaderID is the Raft ID of the known leader, or raft.None.
	leaderID uint64

	electionDeadline, leaseEnd, distrustEnd time.Duration
	// campaignBackoffEnd is campaignBackoff after this member's last campaign.
	campaignBackoffEnd time.Duration
	// leaseHolder is the sender of the message that set leaseEnd.
	leaseHolder seat.Index
	// progressAt is the last time at which the leader had nothing uncertified, or certified something.
	progressAt time.Duration
	// grants holds the last vote that each peer has granted to this member.
	grants [seat.Count]*RaftMessage
	// firstDisputedTerm is the first term since the last leader in which this member's voters disagreed on boot IDs, or 0.
	firstDisputedTerm uint64
}

// IsVoting reports whether StartVoting has been called.
func (l *Log) IsVoting() bool { return l.node != nil }

// GetLeader returns the seat of the Raft leader, if one is known.
func (l *Log) GetLeader() (seat.Index, bool) {
	return seat.Index(l.leaderID - 1), l.leaderID != raft.None
}

// IsLeader reports whether this member leads.
func (l *Log) IsLeader() bool { return l.leaderID == getRaftID(l.Seat) }

// CanPropose reports whether this member leads and its whole log is certified.
// Proposals are then checked against the state that they will be applied to.
func (l *Log) CanPropose() bool {
	return l.IsLeader() && !l.node.HasReady() && l.Store.GetCertifiedIndex() == l.Store.GetLastIndex()
}

// ProposeEntry appends data to the leader's log. The entry may still be lost.
func (l *Log) ProposeEntry(data []byte) {
	l.callRaft(func() error { return l.node.Propose(data) })
}

// DistrustLeader makes this member campaign, and support other candidates,
// although the leader is reachable.
func (l *Log) DistrustLeader() {
	l.distrustEnd = l.Host.GetUptime() + 3*electionTimeout
	l.leaseEnd = 0
	l.scheduleElection(electionTimeout / 4)
}

func (l *Log) scheduleElection(minDelay time.Duration) {
	l.electionDeadline = l.Host.GetUptime() + minDelay + time.Duration(l.Jitter.Int64N(int64(minDelay)))
}

// restartRaft builds a follower from the store. It drops the library's unsaved
// state, which no message has been sent for.
func (l *Log) restartRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: getRaftID(l.Seat), Storage: raftStorage{l.Store}, Applied: l.Store.header.Commit,
		HeartbeatTick: 1, ElectionTick: 1 << 30, PreVote: true,
		MaxSizePerMsg: 256 << 10, MaxInflightMsgs: 8, DisableProposalForwarding: true,
		Logger: silentRaftLogger,
	})
	l.Store.RecordError(err)
	l.node = node
	if l.IsLeader() {
		l.leaderID = raft.None
		l.scheduleElection(2 * electionTimeout)
	}
}

// callRaft runs a call into the library, which reports some inconsistent input by panicking.
func (l *Log) callRaft(call func() error) {
	defer func() {
		if cause := recover(); cause != nil {
			l.Logger.Error("restarting Raft after an inconsistent message", "cause", cause)
			l.restartRaft()
		}
	}()
	if err := call(); err != nil {
		l.Logger.Debug("Raft dropped an input", "error", err)
	}
}

func (l *Log) tickRaft(isHeartbeatDue bool) {
	if !l.IsVoting() {
		return
	}
	now := l.Host.GetUptime()
	if !l.IsLeader() {
		l.progressAt = now
		if now >= l.electionDeadline {
			l.scheduleElection(electionTimeout / 2)
			l.campaignBackoffEnd = now + campaignBackoff
			l.discardWithdrawnEntry()
			l.callRaft(l.node.Campaign)
		}
		return
	}
	if l.CanPropose() && l.Host.GetReachable().GetSize() >= seat.Threshold-1 {
		l.progressAt = now
	}
	if now-l.progressAt > stallTimeout {
		l.Logger.Warn("resigning as leader: the log makes no progress", "certified_index", l.Store.GetCertifiedIndex())
		l.restartRaft()
		return
	}
	if isHeartbeatDue {
		l.callRaft(func() error { l.node.Tick(); return nil })
	}
}

// getTermLimit keeps a peer from exhausting the range of terms. It is nearly the
// same on all members, so that a peer cannot move them out of each other's range.
func (l *Log) getTermLimit() uint64 {
	h := &l.Store.header
	return max(h.Term, (h.Certified+1)*termsPerEntry+uint64((l.Host.GetUptime()-l.certifiedAt)/termInterval))
}

func (l *Log) receiveRaft(from seat.Index, m *RaftMessage) {
	if !l.IsVoting() || m.Term == 0 || m.Term > l.getTermLimit() {
		return
	}
	// The checks below read the store, so it must hold everything that Raft has accepted.
	l.drainRaft()
	message := &raftpb.Message{
		Type: &m.Type, From: new(getRaftID(from)), To: new(getRaftID(l.Seat)), Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Commit: new(m.Commit), Reject: &m.Reject, RejectHint: &m.RejectHint,
	}
	switch m.Type {
	case raftpb.MsgApp:
		if !l.areEntriesValid(m.Entries, m.LogTerm, m.Term) || slices.ContainsFunc(m.Entries, func(entry Entry) bool { return l.Host.HasOwnReplacement(entry.Data) }) {
			return
		}
		for i := range m.Entries {
			entry := &m.Entries[i]
			message.Entries = append(message.Entries, &raftpb.Entry{Term: &entry.Term, Index: new(m.Index + 1 + uint64(i)), Data: entry.Data})
		}
		l.recordLeaderMessage(from, m.Term)
	case raftpb.MsgHeartbeat:
		if m.Commit > l.Store.GetLastIndex() {
			*message.Commit = 0
		}
		l.recordLeaderMessage(from, m.Term)
		l.reportFetchedEntries(from, m)
		if m.Term == l.Store.header.Term && l.isChallengingLeader(from) {
			return
		}
	case raftpb.MsgAppResp:
		if m.Index > l.Store.GetLastIndex() {
			return
		}
	case raftpb.MsgPreVote:
		if (l.IsLeader() || l.Host.GetUptime() < l.leaseEnd) && !l.Host.IsBetterConnected(from, l.getLeaseHolder()) || l.Host.GetUnstable().Has(from) {
			return
		}
	case raftpb.MsgVoteResp:
		if !m.Reject {
			l.countGrant(from, m)
			return
		}
	case raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgHeartbeatResp:
	default:
		return
	}
	l.callRaft(func() error { return l.node.Step(message) })
}

// areEntriesValid checks the sizes and orders, and that the terms ascend from minTerm to at most maxTerm.
func (l *Log) areEntriesValid(entries []Entry, minTerm, maxTerm uint64) bool {
	for _, entry := range entries {
		if entry.Term < max(minTerm, 1) || entry.Term > maxTerm || len(entry.Data) > MaxEntrySize || l.Host.HasForeignOrder(entry.Data) {
			return false
		}
		minTerm = entry.Term
	}
	return true
}

func (l *Log) recordLeaderMessage(leader seat.Index, term uint64) {
	if now := l.Host.GetUptime(); term >= l.Store.header.Term && now >= l.distrustEnd {
		l.leaseHolder, l.leaseEnd = leader, now+leaderLease
		if now < l.campaignBackoffEnd || !l.Host.IsBetterConnected(l.Seat, leader) {
			l.scheduleElection(electionTimeout)
		}
	}
}

// isChallengingLeader reports whether this better connected member awaits pre-votes. A heartbeat
// would end its campaign, and with ticks in phase or a long round trip it would end each one.
func (l *Log) isChallengingLeader(leader seat.Index) bool {
	campaignAge := l.Host.GetUptime() - (l.campaignBackoffEnd - campaignBackoff)
	return l.leaderID == raft.None && campaignAge < electionTimeout/2 && l.Host.IsBetterConnected(l.Seat, leader)
}

// getLeaseHolder returns the leader also while this member is a pre-candidate.
func (l *Log) getLeaseHolder() seat.Index {
	if l.IsLeader() {
		return l.Seat
	}
	return l.leaseHolder
}

// reportFetchedEntries tells the leader of entries that arrived outside Raft.
// Without it, a leader that has compacted those entries would never send the next one.
func (l *Log) reportFetchedEntries(leader seat.Index, heartbeat *RaftMessage) {
	if h := l.Store.header; heartbeat.Term == h.Term && heartbeat.Commit < h.Commit {
		l.Host.SendLogMessage(leader, &Message{Raft: &RaftMessage{Type: raftpb.MsgAppResp, Term: h.Term, Index: h.Commit}})
	}
}

// countGrant withholds granted votes from Raft until a quorum of voters agree on
// each other's boot IDs. A voter whose boot ID is disputed may since have
// restarted from an old disk and voted again.
func (l *Log) countGrant(from seat.Index, grant *RaftMessage) {
	term := l.Store.header.Term
	if grant.Term != term {
		return
	}
	l.grants[from], l.grants[l.Seat] = grant, &RaftMessage{Term: term, BootIDs: l.Host.GetBootIDs()}
	voters := seat.Full.Filter(func(i seat.Index) bool { return l.grants[i] != nil && l.grants[i].Term == term })
	for _, quorum := range seat.ListSets(seat.Threshold) {
		if !quorum.Has(l.Seat) || quorum&^voters != 0 || !l.agreeOnBootIDs(quorum) {
			continue
		}
		for voter := range quorum.Without(l.Seat).All() {
			vote := &raftpb.Message{Type: new(raftpb.MsgVoteResp), From: new(getRaftID(voter)), To: new(getRaftID(l.Seat)), Term: &term}
			l.callRaft(func() error { return l.node.Step(vote) })
		}
		return
	}
	if voters.GetSize() >= seat.Threshold && l.leaderID == raft.None {
		// Each campaign restarts the voters' timers, so a repeated dispute must leave them time to campaign.
		if l.firstDisputedTerm = cmp.Or(l.firstDisputedTerm, term); l.firstDisputedTerm < term {
			l.scheduleElection(2 * electionTimeout)
		}
	}
}

func (l *Log) agreeOnBootIDs(voters seat.Set) bool {
	for voter := range voters.All() {
		for otherVoter := range voters.All() {
			if known := l.grants[otherVoter].BootIDs[voter]; known != 0 && known != l.grants[voter].BootIDs[voter] {
				return false
			}
		}
	}
	return true
}

func (l *Log) drainRaft() {
	if !l.IsVoting() {
		return
	}
	l.callRaft(func() error {
		for l.node.HasReady() {
			l.saveReady(l.node.Ready())
		}
		return nil
	})
}

func (l *Log) saveReady(ready raft.Ready) {
	if ready.SoftState != nil && ready.Lead != l.leaderID {
		if l.IsLeader() {
			l.scheduleElection(electionTimeout)
		}
		l.leaderID = ready.Lead
		if leader, ok := l.GetLeader(); ok {
			l.distrustEnd, l.firstDisputedTerm = 0, 0
			l.Logger.Info("new leader", "leader_seat", leader)
		}
	}
	for _, entry := range ready.Entries {
		l.Store.putEntry(entry.GetIndex(), Entry{Term: entry.GetTerm(), Data: entry.GetData()})
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		h := &l.Store.header
		h.Term, h.Vote, h.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	for _, m := range ready.Messages {
		message := &RaftMessage{
			Type: m.GetType(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
			Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		}
		for _, entry := range m.GetEntries() {
			message.Entries = append(message.Entries, Entry{Term: entry.GetTerm(), Data: entry.GetData()})
		}
		if message.Type == raftpb.MsgVoteResp {
			message.BootIDs = l.Host.GetBootIDs()
			l.scheduleElection(electionTimeout)
		}
		l.Host.SendLogMessage(seat.Index(m.GetTo()-1), &Message{Raft: message})
	}
	l.node.Advance(ready)
}
