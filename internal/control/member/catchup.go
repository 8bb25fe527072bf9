package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Each peer may have 100 kB of invalid pages decoded per second. Their lists
// cannot be bounded instead, because a certified entry may hold a padded topology.
const (
	invalidPageTimePerByte = 10 * time.Microsecond
	invalidPageBurstTime   = 5 * time.Second
)

// Fetch asks for the page that follows Index.
type Fetch struct {
	_       struct{} `cbor:",toarray"`
	Index   uint64
	IsLarge bool
}

func (m *Member) describeLogs() catchup.Logs {
	logs := catchup.Logs{OwnIndex: m.store.GetCertifiedIndex(), Reachable: m.peers.getReachable()}
	logs.Voting = logs.Reachable.Filter(func(i seat.Index) bool { return m.peers.rows[i].IsVoting })
	logs.Overdue = logs.Reachable.Filter(func(i seat.Index) bool { return m.getUptime()-m.peers.rows[i].receivedAt >= 2*heartbeatInterval })
	for i := range seat.Count {
		logs.CertifiedIndexes[i], logs.BaseIndexes[i] = m.peers.rows[i].Certified.Index, m.peers.rows[i].BaseIndex
	}
	return logs
}

func (m *Member) advanceCatchUp() {
	logs, now := m.describeLogs(), m.getUptime()
	source, isDue := m.fetcher.Advance(logs, catchup.Conditions{
		HasAllHeartbeats: logs.Reachable == m.peers.seats || now-m.openedAt >= reachableTimeout,
		IsVoting:         m.log.IsVoting(), HasCandidate: m.log.HasCandidate(), HasConflicts: m.log.GetConflicts() != 0,
		IsRefused: m.getRefusal() != "",
	}, now)
	if isDue {
		m.sendMessage(source, &Message{FetchAfter: &Fetch{Index: logs.OwnIndex, IsLarge: m.fetcher.NeedsLargePage()}})
	}
}

func (m *Member) servePage(to seat.Index, fetch Fetch) {
	if !m.authority.mayReceiveLog(to) {
		return
	}
	readPage := m.store.ReadPageAfter
	if fetch.IsLarge {
		readPage = m.store.ReadLargePageAfter
	}
	if page := readPage(fetch.Index); page != nil {
		m.sendMessage(to, &Message{Page: page})
	}
}

func (m *Member) receivePage(from seat.Index, page *grouplog.Page) {
	p, now := &m.peers.rows[from], m.getUptime()
	if p.pageDecodeAt > now {
		return
	}
	if err := m.log.ReceivePage(page); err != nil {
		p.pageDecodeAt = max(p.pageDecodeAt, now-invalidPageBurstTime)
		for _, entry := range page.Entries {
			p.pageDecodeAt += time.Duration(len(entry.Data)) * invalidPageTimePerByte
		}
		m.rejectMessage(from, err)
		return
	}
	if start := page.Start.Index; start <= m.state.Index && m.state.Index-start < uint64(len(page.Entries)) {
		var entries [][]byte
		for _, entry := range page.Entries[m.state.Index-start:] {
			entries = append(entries, entry.Data)
		}
		m.applier.VerifyAhead(entries)
	}
	lastIndex := page.Start.Index + uint64(len(page.Entries))
	if page.IsFull() {
		m.fetcher.RecordFullPage(from, page.Start.Index, lastIndex, now)
	}
	m.fetcher.RecordPage(from, lastIndex, page.IsFull(), m.describeLogs(), m.getUptime())
}
