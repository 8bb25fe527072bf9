package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// buildStep returns a step of a creation of 2 keys in batches of 1.
func (f *fixture) buildStep(route auth.Route) format4.Command {
	route.Group, route.BatchSize = f.State.Scope.Group, 1
	return f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 2, RequestID: "creation", Route: &route})
}

func TestFirstProposalOfAStepHoldsForGood(t *testing.T) {
	for _, nextGroup := range []uint16{0, 1} {
		f := newFixture(t, testScope)
		first, second := f.buildStep(auth.Route{NextGroup: nextGroup}), f.buildStep(auth.Route{NextGroup: 1 - nextGroup})
		require.Len(t, f.State.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{first, second}), [32]byte{}).Errors, 1)
		decision := f.cloneState(t).FindDecision(second.Request)
		require.Equal(t, nextGroup, decision.NextGroup)
		require.Len(t, f.State.ListKeys(decision.Outcome), 1-int(nextGroup))
	}
}

func TestGroupCreatesABatchOnceAtAnyStep(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildStep(auth.Route{NextGroup: 1}), f.buildStep(auth.Route{Step: 2}))
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: 3})), format4.ErrAlreadyDecided)
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: 4, NextGroup: 1})), format4.ErrAlreadyDecided)
	require.EqualValues(t, 1, f.State.FindDecision(f.buildStep(auth.Route{}).Request).NextGroup)
}

func TestFormat3RejectsStepsOutsideTheRoute(t *testing.T) {
	requireRejection := func(group uint16, code apierror.Code, route auth.Route) {
		f := newFixture(t, roster.Scope{ClusterID: testScope.ClusterID, Group: group})
		command, expected := f.buildStep(route), f.cloneState(t)
		require.Empty(t, f.applyFormat3(command))
		require.Equal(t, expected.Placements, f.cloneState(t).Placements)
		decision := f.State.FindDecision(command.Request)
		require.Equal(t, code, decision.Err.Code)
		require.True(t, apierror.IsRejected(decision.Err))
	}
	requireRejection(1, apierror.InvalidArgument, auth.Route{NextGroup: 1})
	requireRejection(0, apierror.Conflict, auth.Route{BatchIndex: 1})
	requireRejection(0, apierror.InvalidArgument, auth.Route{BatchIndex: 2})
	requireRejection(0, apierror.InvalidArgument, auth.Route{Step: auth.MaxRouteStep, NextGroup: 1})
}

func TestLogRejectsStepsOutsideTheRoute(t *testing.T) {
	f := newFixture(t, roster.Scope{ClusterID: testScope.ClusterID, Group: 1})
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{NextGroup: 1})), "expected the home group 0")

	f = newFixture(t, testScope)
	f.requireRejection(apierror.Conflict, f.buildStep(auth.Route{BatchIndex: 1}))
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{BatchIndex: 2})), "no batch 2")
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: auth.MaxFormat4RouteStep, NextGroup: 1})), "at most 255 steps")
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{NextGroup: 2})), "group 2 is not in topology")

	f.requireCommands(f.buildStep(auth.Route{}))
	otherCount := *f.buildStep(auth.Route{BatchIndex: 1}).Request
	otherCount.Count++
	f.requireRejection(apierror.Conflict, f.buildRequest(otherCount))
}
