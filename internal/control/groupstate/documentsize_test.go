package groupstate_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// Release 82e9f125 could log a candidate whose certified document has this size, and then took no further version.
func TestDocumentAboveTheLimitOfFormat5AppliesOnlyAfterTheBarrier(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	replacement := topology.Replacement{Serial: 1, MemberKey: roster.GetPublicKey(exchangetest.DeriveKey("successor"))}
	command := f.buildTopology(func(group *topology.Group) {
		group.Members[6].Replacement, group.Members[6].APIAddress = replacement, strings.Repeat("a", topology.MaxSize)+":1"
	})
	require.ErrorContains(t, f.requireNoEffect(nil, command), "expected at most 3145728")
	f.crossBarrier()
	f.requireCommands(command)
	require.Equal(t, replacement.MemberKey, f.State.Roster.Keys[6])
}
