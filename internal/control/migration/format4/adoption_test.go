package format4_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A lost log may have given the key of a slot to another request only if that key does not depend on its creation.
func TestAdoptionForgetsOnlyUnreportedCreationsOfFormat2(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	f.State.Format = 2
	adopted := topology.StateID{Index: f.State.Index, Digest: strings.Repeat("1", 64)}
	createKey := func(format int) *auth.Request {
		command := f.buildRequest(auth.Request{Operation: auth.CreateKey, HomeGroup: &testScope.Group, Scheme: keyid.Ed25519, Count: 1})
		require.Empty(t, f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: format, Commands: []format4.Command{command}}), [32]byte{}).Errors)
		require.NotNil(t, f.State.FindOutcome(command.Request))
		return command.Request
	}
	reported := createKey(2)
	f.runFormat2Tick(quorum)
	unreported, bound := createKey(2), createKey(3)
	f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Members[0].Adoption.State = adopted }))
	require.NotNil(t, f.State.FindOutcome(reported))
	require.Nil(t, f.State.FindOutcome(unreported))
	require.NotNil(t, f.State.FindOutcome(bound))
}
