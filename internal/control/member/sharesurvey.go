package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/sharesurvey"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// shareReplyInterval separates the replies to one seat. Each takes a few milliseconds.
const shareReplyInterval = TickInterval / 2

// shareQuery is the last unanswered query of a seat, or nil.
type shareQuery struct {
	query   *sharesurvey.Query
	replyAt time.Duration
}

// surveyedLog identifies the retained, the certified and the uncertified entries.
type surveyedLog struct {
	baseIndex, certifiedIndex uint64
	last                      grouplog.Anchor
}

// shareSurvey is nil unless the member may be asked to continue without some of its peers.
type shareSurvey struct {
	*sharesurvey.Survey
	log surveyedLog
}

func (m *Member) hasShareQuery() bool {
	return slices.ContainsFunc(m.shareQueries[:], func(pending shareQuery) bool { return pending.query != nil })
}

func (m *Member) answerShareQueries() {
	for from := range seat.Full.All() {
		pending := &m.shareQueries[from]
		if pending.query == nil || !m.isDue(&pending.replyAt, shareReplyInterval) {
			continue
		}
		reply, err := sharesurvey.AnswerQuery(m.loadShardFile, m.bootID, pending.query)
		m.store.RecordError(err)
		m.sendMessage(from, &Message{ShareReply: reply})
		pending.query = nil
	}
}

// loadShardFile first rewrites a lost file of a current shard from memory.
func (m *Member) loadShardFile(number uint32) (*shardstore.Shard, error) {
	if m.replica != nil && m.shareStore.IsCurrent(number) {
		return m.shareStore.ReadShard(number)
	}
	return m.config.Shards.Load(number)
}

func (m *Member) receiveShareMessage(from seat.Index, message *Message) {
	if message.ShareQuery != nil {
		m.shareQueries[from].query = message.ShareQuery
	} else if m.replica != nil && m.survey != nil && m.survey.log.certifiedIndex == m.state.Index {
		m.survey.ReceiveReply(from, message.ShareReply)
	}
}

// needsShareSurvey holds whenever a recovery order could name this member. Neither a catch-up nor a start that ends in time causes a survey.
func (m *Member) needsShareSurvey() bool {
	now, voters := m.getUptime(), m.getLiveSeats()&^m.getUnreturnedSeats()&^m.getForkedPeers()
	isCatchingUp := m.state.Index < m.store.GetCertifiedIndex() || !m.shareStore.IsSettled() || m.fetcher.IsFetchingBacklog(now)
	return (!m.log.IsVoting() || voters.GetSize() < seat.Threshold || m.isLogHalted()) && !isCatchingUp && (now-m.openedAt >= reachableTimeout/2 || m.hasUnloggedRecovery())
}

// selectTail returns the uncertified entries that this member has once it votes, and its last anchor then.
func (m *Member) selectTail() (entries []grouplog.Entry, last grouplog.Anchor) {
	// The order that ends a halt discards them.
	if m.isLogHalted() {
		return nil, m.GetCertifiedAnchor()
	}
	own := m.store.ReadTail()
	entries, last = own.ListEntriesAfter(own.Certified)
	for _, answer := range m.restartCheck.GetAnswers() {
		if answer == nil {
			continue
		}
		if offered, anchor := answer.Tail.ListEntriesAfter(own.Certified); anchor.IsMoreRecent(last) {
			entries, last = offered, anchor
		}
	}
	return entries, last
}

func (m *Member) advanceShareSurvey() {
	if !m.needsShareSurvey() {
		m.survey = nil
		return
	}
	tail, last := m.selectTail()
	if log := (surveyedLog{baseIndex: m.store.GetBaseIndex(), certifiedIndex: m.state.Index, last: last}); m.survey == nil || m.survey.log != log {
		m.survey = &shareSurvey{Survey: sharesurvey.Start(m.shareStore, tail, m.nextShareNonce), log: log}
	}
	for i := range seat.Full.All() {
		var version sharesurvey.FileVersion
		if p := &m.peers.rows[i]; i == m.config.Seat {
			version = sharesurvey.FileVersion{BootID: m.bootID, MissingCount: len(m.shareStore.ListMissing()), IsSettled: true}
		} else if m.peers.isReachable(i) {
			version = sharesurvey.FileVersion{BootID: p.BootID, MissingCount: len(p.Missing), IsSettled: p.PendingUpdates == 0}
		}
		if query := m.survey.Advance(i, version, m.getUptime()); query != nil {
			m.sendMessage(i, &Message{ShareQuery: query})
		}
	}
}

// nextShareNonce starts from the boot ID, so that no reply to an earlier start counts.
func (m *Member) nextShareNonce() uint64 {
	m.shareQueryCount++
	return m.bootID + m.shareQueryCount
}

func (m *Member) getShareSurvey() *recovery.ShareSurvey {
	if m.survey == nil || m.survey.log.certifiedIndex != m.store.GetCertifiedIndex() {
		return nil
	}
	return m.survey.GetResult()
}

// hasOrderedHolders reports whether 4 of the members that order names can combine their shares of each shard, or the operator has waived that.
func (m *Member) hasOrderedHolders(order *topology.Recovery) bool {
	if order.SkipsShareCheck {
		return true
	}
	survey := m.getShareSurvey()
	if survey == nil {
		return false
	}
	named := survey.FilterSurveyed(order.BootIDs)
	return !slices.ContainsFunc(survey.Holders, func(holders seat.Set) bool { return (holders & named).GetSize() < seat.Threshold })
}
