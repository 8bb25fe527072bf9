package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

func TestMembersAgreeOnANewSessionGenerationAndKeepEarlierSessions(t *testing.T) {
	c := startSessionCluster(t)
	getGeneration := func(index int) []byte {
		key, err := c.Nodes[index].Ring.FindKey(c.id)
		require.NoError(t, err)
		return key.GetSessionGeneration()
	}
	sign, first := c.startSession(), getGeneration(0)
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(auth.SessionBeaconPeriod)
	startNodes(c.Nodes[:]...)
	for _, node := range c.Nodes {
		c.waitForState(node, member.StateCurrent)
	}
	c.AdvanceTime(c.Topology.Settings.GetTickPeriod() + time.Second)
	require.NotEqual(t, first, getGeneration(0))
	c.Nodes[6].Kill()
	c.Nodes[6].Start()
	c.waitForState(c.Nodes[6], member.StateCurrent)
	for index := range c.Nodes {
		require.Equal(t, getGeneration(0), getGeneration(index))
	}
	reply := c.Nodes[0].RequireCall(c.signChange(auth.Request{Operation: auth.EnableKey}, c.owner))
	require.Equal(t, getGeneration(0), reply.Keys[0].GetSessionGeneration())
	require.NoError(t, sign())
	c.startSession()
}
