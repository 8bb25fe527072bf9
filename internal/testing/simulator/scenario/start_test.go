package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestStartedMemberSignsWithoutWaitingForSilentPeers(t *testing.T) {
	g := simulator.StartGroup(t, simulator.Options{Seed: 1})
	key := g.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
	g.WaitForConvergence(10 * time.Second)
	for _, node := range g.Nodes[3:] {
		node.Kill()
	}
	g.Nodes[3].Start()
	require.Less(t, g.Nodes[0].RequireCall(g.NewSignRequest(key.ID)).Latency, 400*time.Millisecond)
}
