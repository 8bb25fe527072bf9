package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// buildStep returns a step of a creation of 2 keys in batches of 1.
func (f *fixture) buildStep(route auth.Route) groupstate.Command {
	route.Group, route.BatchSize = f.State.Scope.Group, 1
	command := f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 2, RequestID: "creation", Route: &route})
	command.Request.Endorsement = new(roster.Signatures)
	for i := range quorum.All() {
		command.Request.Endorsement[i] = f.Members[i].SignAsMember(groupstate.DigestStep(f.State.Scope, command.Request))
	}
	return command
}

func TestLaterStepNeedsTheEndorsementOfFourCurrentMembers(t *testing.T) {
	for name, alterStep := range map[string]func(*fixture, *auth.Request){
		"none":             func(_ *fixture, step *auth.Request) { step.Endorsement = nil },
		"three signatures": func(_ *fixture, step *auth.Request) { step.Endorsement[0] = nil },
		"another step":     func(_ *fixture, step *auth.Request) { step.Route.Step++ },
		"another batch":    func(_ *fixture, step *auth.Request) { step.Route.BatchIndex++ },
		"another attempt": func(_ *fixture, step *auth.Request) {
			step.ExpiresAtMS++
			step.Sign(testScope.ClusterID, "client", credentialKey)
		},
		"a replaced key": func(f *fixture, _ *auth.Request) { f.State.Roster.Keys[0] = roster.GetPublicKey(credentialKey) },
	} {
		f := newFixture(t, testScope)
		step := f.buildStep(auth.Route{Step: 1})
		require.False(t, f.State.NeedsEndorsement(step.Request), name)
		alterStep(f, step.Request)
		require.True(t, f.State.NeedsEndorsement(step.Request), name)
		require.ErrorContains(t, f.requireNoEffect(nil, step), "endorsement", name)
	}
}

func TestCreationNeedsEachSignatureToBeByAnOwner(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	buildCreation := func(isCovered bool, signerNames ...string) groupstate.Command {
		command := f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: f.encodeOwners("backup", "phone", "tablet")})
		for _, name := range signerNames {
			require.NoError(t, command.Request.SignAsNewOwner(testScope.ClusterID, exchangetest.DeriveKey(name)))
		}
		if isCovered {
			command.Request.SignWithOwnerSignatures(testScope.ClusterID, credentialKey)
		}
		return command
	}
	f.requireRejection(apierror.PermissionDenied, buildCreation(true, "phone", "mistake"))
	for _, creation := range []groupstate.Command{buildCreation(true, "phone", "backup"), buildCreation(false, "tablet"), buildCreation(false)} {
		// A member's copy with an invalid signature must not get the client's rejected.
		altered := *creation.Request
		altered.NewOwnerSignatures = [][]byte{make([]byte, 64)}
		require.Error(t, f.requireNoEffect(nil, groupstate.Command{Request: &altered}))
		f.requireCommands(creation)
		require.NotNil(t, f.State.FindOutcome(creation.Request))
	}
}

func TestFirstProposalOfAStepHoldsForGood(t *testing.T) {
	for _, nextGroup := range []uint16{0, 1} {
		f := newFixture(t, testScope)
		first, second := f.buildStep(auth.Route{NextGroup: nextGroup}), f.buildStep(auth.Route{NextGroup: 1 - nextGroup})
		require.Len(t, f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{first, second}), [32]byte{}).Errors, 1)
		decision := f.cloneState(t).FindDecision(second.Request)
		require.Equal(t, nextGroup, decision.NextGroup)
		require.Len(t, f.State.ListKeys(decision.Outcome), 1-int(nextGroup))
	}
}

func TestGroupCreatesABatchOnceAtAnyStep(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildStep(auth.Route{NextGroup: 1}), f.buildStep(auth.Route{Step: 2}))
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: 3})), groupstate.ErrAlreadyDecided)
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: 4, NextGroup: 1})), groupstate.ErrAlreadyDecided)
	require.EqualValues(t, 1, f.State.FindDecision(f.buildStep(auth.Route{}).Request).NextGroup)
}

func TestLogRejectsStepsOutsideTheRoute(t *testing.T) {
	f := newFixture(t, roster.Scope{ClusterID: testScope.ClusterID, Group: 1})
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{NextGroup: 1})), "expected the home group 0")

	f = newFixture(t, testScope)
	f.requireRejection(apierror.Conflict, f.buildStep(auth.Route{BatchIndex: 1}))
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{BatchIndex: 2})), "no batch 2")
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: auth.MaxFormat4RouteStep, NextGroup: 1})), "at most 255 steps")
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{Step: auth.KeysStep, NextGroup: 1})), "at most 255 steps")
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildStep(auth.Route{NextGroup: 2})), "group 2 is not in topology")
	for _, options := range []auth.StepOptions{{IsFormat1Batch: true}, {SkipsShortcut: true}} {
		require.ErrorContains(t, f.requireNoEffect(nil, groupstate.Command{Request: f.buildStep(auth.Route{}).Request.WithStepOptions(options)}), "no step with the options")
	}

	f.requireCommands(f.buildStep(auth.Route{}))
	otherCount := *f.buildStep(auth.Route{BatchIndex: 1}).Request
	otherCount.Count++
	f.requireRejection(apierror.Conflict, f.buildRequest(otherCount))
}
