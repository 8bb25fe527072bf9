package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// requireKeysKept applies commands to a clone. Each of its keys must have a record, those of the fixture must not change, and its snapshot must load.
func (f *fixture) requireKeysKept(t *testing.T, commands ...groupstate.Command) {
	state := f.cloneState(t)
	state.ApplyEntry(groupstate.EncodeEntry(nil, commands), [32]byte{})
	for index := range state.Shards[0].Slots.Len() {
		key := state.GetShardKeys(0).GetKey(index)
		if index < f.State.Shards[0].Slots.Len() {
			require.Equal(t, f.State.GetShardKeys(0).GetKey(index), key)
		}
	}
	require.Equal(t, f.findKeyID(f.State, "present", "present"), f.findKeyID(state, "present", "present"))
	require.Equal(t, codec.Marshal(state), codec.Marshal(exchangetest.CloneState(t, state, roster.GetPublicKey(f.OperatorKey))))
}

// FuzzApplyStep changes the route and the options of two steps of one creation, which the client's signature does not cover.
func FuzzApplyStep(f *testing.F) {
	type step struct {
		_       struct{} `cbor:",toarray"`
		Route   auth.Route
		Options auth.StepOptions
	}
	fixture := newFixture(f, testScope)
	fixture.requireCommands(fixture.buildNamedStep("present", "present", 0))
	requests := []*auth.Request{fixture.buildNamedStep("new", "new", 0).Request, fixture.buildNamedStep("new", "present", 0).Request, fixture.buildNamedStep("", "new", 0).Request}
	for index := range uint8(len(requests)) {
		f.Add(index, codec.Marshal([2]step{
			{Route: auth.Route{BatchSize: 1, NextGroup: 1}, Options: auth.StepOptions{Names: auth.RequestIDOnly, IsTentative: true}},
			{Route: auth.Route{BatchSize: 1, Step: 1}, Options: auth.StepOptions{IDStep: 1, IsShortcut: index == 2}},
		}))
	}
	f.Fuzz(func(t *testing.T, requestIndex uint8, data []byte) {
		var steps [2]step
		if codec.Unmarshal(data, &steps) != nil {
			return
		}
		var commands []groupstate.Command
		for _, s := range steps {
			commands = append(commands, groupstate.Command{Request: requests[int(requestIndex)%len(requests)].WithRoute(s.Route).WithStepOptions(s.Options)})
		}
		local := *fixture
		local.t = t
		local.requireKeysKept(t, commands...)
	})
}

// FuzzRestorePart compares and then orders any part of `fleet restore-keys`.
func FuzzRestorePart(f *testing.F) {
	fixture := newFixture(f, testScope)
	branch := fixture.cloneState(f)
	branch.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{fixture.buildNamedStep("lost", "lost", 0), fixture.buildNamedStep("", "passed", 1)}), [32]byte{})
	fixture.requireCommands(fixture.buildNamedStep("present", "present", 0))
	for _, part := range branch.SplitRestoreItems(branch.ListRestoreItems(), groupstate.MaxRestorePartSize) {
		require.NotEmpty(f, fixture.State.CompareBranch(&part).MissingItems)
		f.Add(codec.Marshal(part))
	}
	encodedState := codec.Marshal(fixture.State)
	f.Fuzz(func(t *testing.T, data []byte) {
		var part groupstate.RestorePart
		if codec.Unmarshal(data, &part) != nil {
			return
		}
		local := *fixture
		local.t = t
		local.State.CompareBranch(&part)
		require.Equal(t, encodedState, codec.Marshal(local.State))
		local.requireKeysKept(t, local.buildRestore(data))
	})
}
