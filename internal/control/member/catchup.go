package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (m *Member) describeLogs() catchup.Logs {
	logs := catchup.Logs{OwnIndex: m.store.GetCertifiedIndex(), Reachable: m.peers.getReachable()}
	logs.Voting = logs.Reachable.Filter(func(i seat.Index) bool { return m.peers.rows[i].IsVoting })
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
		m.sendMessage(source, &Message{FetchAfter: new(logs.OwnIndex)})
	}
}

func (m *Member) servePage(to seat.Index, afterIndex uint64) {
	if !m.authority.mayReceiveLog(to, m.fetcher.HasCaughtUp()) {
		return
	}
	if page := m.store.ReadPageAfter(afterIndex); page != nil {
		m.sendMessage(to, &Message{Page: page})
	}
}

func (m *Member) receivePage(from seat.Index, page *grouplog.Page) {
	if err := m.log.ReceivePage(page); err != nil {
		m.rejectMessage(from, err)
		return
	}
	if start := page.Start.Index; start <= m.state.Index && m.state.Index-start < uint64(len(page.Entries)) {
		var entries [][]byte
		for _, entry := range page.Entries[m.state.Index-start:] {
			entries = append(entries, entry.Data)
		}
		m.state.VerifyAhead(entries)
	}
	m.fetcher.RecordPage(from, page.Start.Index+uint64(len(page.Entries)), page.IsFull(), m.describeLogs(), m.getUptime())
}
