package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestGroupRecoversFromScriptedFaults(t *testing.T) {
	g := StartGroup(t, Options{Seed: 1})
	key := g.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
	g.Nodes[1].CreateKeys(keyid.BIP340, 1)

	g.Nodes[4].CutPower()
	g.Nodes[5].WipeDataDirectory()
	g.ReplaceMachine(6).Kill()
	g.PushTopology(seat.NewSet(0))
	epoch := g.Nodes[0].RefreshKey(key.ID)
	require.Equal(t, epoch, g.Nodes[3].RequireSignature(key.ID).Epoch)

	for _, node := range g.Nodes {
		node.Start()
	}
	g.WaitForConvergence(30 * time.Second)
	g.SignWithAllKeys()
	for index, expected := range []uint64{0, 0, 0, 0, 0, 1, 1} {
		require.Equal(t, expected, g.GetCertifiedState().Seats[index].Incarnation, "incarnation of seat %d", index)
	}
}

// 3 seats lack data, so the restarted member needs an answer from all 6 peers.
// One of them cannot finish its rejoin until the restarted member votes.
func TestMemberBehindCompactionAnswersTheRestartCheck(t *testing.T) {
	g := StartGroup(t, Options{Seed: 1})
	key := g.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
	restarted, restored := g.Nodes[3], g.Nodes[4]
	snapshot := restored.Disk.Clone()
	for range 6 {
		g.Nodes[0].AdvanceEpoch(key.ID)
	}
	g.AdvanceTime(4 * time.Second)

	restored.RestoreBlocks(snapshot)
	restarted.CutPower()
	g.Nodes[5].WipeDataDirectory()
	g.Nodes[6].WipeDataDirectory()
	g.Intercept = func(p *Packet) bool {
		return p.To != restored || p.DecodeMessage().RestartQuery == nil || restored.GetState() == member.StateRejoining
	}
	for _, node := range g.Nodes {
		node.Start()
	}
	g.WaitUntil(3*time.Second, "a pass of the restart check", func() bool { return restarted.GetStatus().WaitingFor == "" })
	g.WaitForConvergence(30 * time.Second)
	require.EqualValues(t, 1, g.GetCertifiedState().Seats[restored.Seat].Incarnation)
}
