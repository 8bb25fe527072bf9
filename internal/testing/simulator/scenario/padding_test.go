package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
)

func TestFollowerStoresNoEntryWithPaddedLists(t *testing.T) {
	buildDocument := func(handoverCount int) groupstate.Command {
		return groupstate.Command{Topology: fmt.Appendf(nil, `{"format":2,"topology":{},"handovers":[%s{}]}`, strings.Repeat("{},", handoverCount))}
	}
	for name, commands := range map[string][]groupstate.Command{
		"control":   {buildDocument(1000)},
		"handovers": {buildDocument(100_000)},
		"documents": slices.Repeat([]groupstate.Command{buildDocument(1000)}, 100),
		"reports":   {{Tick: make([]groupstate.Report, 1000)}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			corrupt, follower := c.GetLeader(), c.listFollowers()[0]
			key, status, retainedBytes := getMemberKey(corrupt), corrupt.GetStatus(), follower.GetStatus().RetainedBytes
			corrupt.Kill()
			c.ForgeMessage(corrupt, follower, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
				Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex,
				Entries: []grouplog.Entry{{Term: status.Term, Data: groupstate.EncodeEntry(nil, commands)}},
			}}})
			c.AdvanceTime(member.IdleTickInterval)
			require.Equal(t, name == "control", follower.GetStatus().RetainedBytes > retainedBytes)
		})
	}
}
