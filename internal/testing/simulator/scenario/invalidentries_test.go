package scenario

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// buildCostlyEntry returns 210 kB that take about 100 times as much memory to decode.
func buildCostlyEntry(term uint64) grouplog.Entry {
	document := fmt.Appendf(nil, `{"format":2,"topology":{},"handovers":[%s{}]}`, strings.Repeat("{},", 70_000))
	return grouplog.Entry{Term: term, Data: groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: document}})}
}

func TestMemberDecodesFewInvalidPagesOfAPeer(t *testing.T) {
	c := startUncheckedCluster(t)
	sender, receiver := c.listFollowers()[0], c.listFollowers()[1]
	var certified grouplog.Anchor
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == receiver && message.Heartbeat != nil {
			certified = message.Heartbeat.Certified
		}
		// Only the sender's pages can supply entries.
		return p.To != receiver || message.Log == nil && (message.Page == nil || p.From == sender)
	})
	c.WaitUntil(recoveryTimeout, "the receiver's anchor", func() bool { return certified.Index == receiver.GetStatus().CertifiedIndex })
	page := &grouplog.Page{Start: certified, Entries: []grouplog.Entry{buildCostlyEntry(certified.Term)}}
	for range 20 {
		c.ForgeMessage(sender, receiver, getMemberKey(sender), member.Message{Page: page})
	}
	c.AdvanceTime(time.Second)
	require.Contains(t, []uint64{1, 2, 3}, receiver.GetStatus().Counters.RejectedMessages)

	c.GetLeader().RequireCall(c.newDisableRequest())
	c.WaitUntil(recoveryTimeout, "a valid page of the sender", func() bool { return certified.Index > page.Start.Index })
}

// The appends do not continue the log, so none is stored.
func TestMemberDecodesFewInvalidAppendsOfAPeer(t *testing.T) {
	const messageCount, maxAllocationFactor = 10, 40
	c := startUncheckedCluster(t)
	corrupt, follower := c.GetLeader(), c.listFollowers()[0]
	status := corrupt.GetStatus()
	entry := buildCostlyEntry(status.Term)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range messageCount {
		c.ForgeMessage(corrupt, follower, getMemberKey(corrupt), member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
			Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex + 100, Entries: []grouplog.Entry{entry},
		}}})
	}
	c.AdvanceTime(member.IdleTickInterval)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocationFactor*messageCount*len(entry.Data)))
}
