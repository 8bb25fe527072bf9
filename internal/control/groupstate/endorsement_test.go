package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// endorseTogether gives all steps one endorsement.
func (f *fixture) endorseTogether(steps ...*auth.Request) {
	var digests [][32]byte
	for _, step := range steps {
		digests = append(digests, groupstate.DigestStep(f.State.Scope, step))
	}
	root, paths := groupstate.BuildEndorsementTree(digests)
	signatures := new(roster.Signatures)
	for i := range quorum.All() {
		signatures[i] = f.Members[i].SignAsMember(root)
	}
	for i, step := range steps {
		step.Endorsement, step.EndorsementPath = signatures, paths[i]
	}
}

func TestEndorsementCoversExactlyTheStepsOfItsTree(t *testing.T) {
	f := newFixture(t, testScope)
	steps := make([]*auth.Request, groupstate.MaxEndorsedStepCount+1)
	for i := range steps {
		steps[i] = f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Route: &auth.Route{Step: 1, BatchSize: 1}}).Request
	}
	last := steps[groupstate.MaxEndorsedStepCount]
	for _, count := range []int{1, 2, 3, 7, groupstate.MaxEndorsedStepCount} {
		f.endorseTogether(steps[:count]...)
		for _, step := range steps[:count] {
			require.False(t, f.State.NeedsEndorsement(step))
			last.Endorsement, last.EndorsementPath = step.Endorsement, step.EndorsementPath
			require.True(t, f.State.NeedsEndorsement(last))
		}
	}
	f.requireCommands(groupstate.Command{Request: steps[0]})
	// Any member can lengthen a path, so that must reject nothing.
	f.endorseTogether(steps...)
	require.ErrorContains(t, f.requireNoEffect(nil, groupstate.Command{Request: last}), "path has 7 hashes")
}

// The home of the request ID may have rejected another statement with the same names.
func TestJoinIsReportedOnlyToItsOwnStatement(t *testing.T) {
	f := newFixture(t, testScope)
	creation := auth.Request{
		Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: "user", RequestID: "signup",
		Route: &auth.Route{BatchSize: 1}, StepOptions: auth.StepOptions{IDStep: 2},
	}
	joined := f.buildRequest(creation)
	f.endorseTogether(joined.Request)
	f.requireCommands(joined)
	queryLabel := func(request *auth.Request) groupstate.StepFlags {
		return f.State.FindDecision(request.WithStepOptions(auth.StepOptions{Names: auth.LabelOnly, IsQuery: true})).Flags
	}
	require.Equal(t, groupstate.StepFlags{IsJoined: true, IDStep: 2}, queryLabel(joined.Request))
	creation.Group = 1
	require.Zero(t, queryLabel(f.buildRequest(creation).Request))
}
