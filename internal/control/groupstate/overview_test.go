package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func TestCreationsKeepTheShardOverview(t *testing.T) {
	f := newFixture(t, testScope)
	buildCreation := func() groupstate.Command {
		return f.buildRequest(auth.Request{Operation: auth.CreateKey, Group: testScope.Group, HomeGroup: &testScope.Group, Scheme: keyid.Ed25519, Count: 1})
	}
	overview := f.State.GetShardOverview()
	f.requireCommands(buildCreation())
	require.Same(t, overview, f.State.GetShardOverview())
	require.Equal(t, 2, overview.KeyCount)

	f.requireCommands(buildCreation(), f.buildKeyRequest(auth.RefreshKey))
	require.True(t, f.State.GetShardOverview().HasUrgency(groupstate.UrgencyRequested))
}
