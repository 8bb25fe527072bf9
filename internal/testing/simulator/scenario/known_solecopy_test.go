package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestLostGroupFollowsAnAcceptedCopyWithoutRosterLinks(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(snapshotDelay)
	former, options := c.replaceAllMachines()
	holder := c.Nodes[2]
	holder.RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
	removeChunk(t, holder, readSnapshotPointer(t, holder).Links[0])
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
	options.AllowsUnsigned = true
	c.signLostGroupRecovery(options)
	c.PushTopology(seat.Full)
	c.AdvanceTime(30 * time.Second)
	testenv.ExpectFailure(t, "A lost group halts on a sole copy without roster links", func(t require.TestingT) {
		require.NotEqual(t, member.StateRejoining, c.Nodes[0].GetState())
	})
}
