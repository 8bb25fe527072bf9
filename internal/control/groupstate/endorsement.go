package groupstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// A log cannot verify the members of another group. An endorsement stands in for that: 4 of the log's own members sign a claim
// about other groups, each after 4 members there have attested it. A claim names no entry or time, and stays true.

// DigestStep returns what a member of scope signs once it has followed the routes of the step's names from their homes.
// It claims that they lead to this step, or for a shortcut that the keys are in Route.NextGroup.
func DigestStep(scope roster.Scope, step *auth.Request) [32]byte {
	route, options := step.GetRoute(), step.StepOptions
	if !options.IsShortcut {
		route.NextGroup = route.Group
	}
	return codec.ComputeDigest("step-endorsement", scope, string(step.BuildStatement(scope.ClusterID)),
		route.BatchIndex, route.Step, route.NextGroup, options.Names, options.IDStep, options.IsShortcut)
}

func (s *State) verifyEndorsement(digest [32]byte, endorsement *roster.Signatures) error {
	if endorsement == nil {
		return errors.New("the command lacks an endorsement")
	}
	if err := s.Roster.VerifyQuorum(digest, endorsement); err != nil {
		return fmt.Errorf("endorsement: %w", err)
	}
	return nil
}

// checkEndorsement keeps the log from recording anything off a route. The first step needs none, because the log knows each name's home.
func (s *State) checkEndorsement(step *auth.Request) error {
	isLater := func(name *auth.Request) bool { return name.GetRoute().Step > 0 }
	if !step.StepOptions.IsShortcut && !slices.ContainsFunc(step.SplitNames(), isLater) {
		return nil
	}
	return s.verifyEndorsement(DigestStep(s.Scope, step), step.Endorsement)
}

// NeedsEndorsement reports whether an undecided request lacks an endorsement, or has one under a replaced member key.
func (s *State) NeedsEndorsement(request *auth.Request) bool {
	return request.Operation == auth.CreateKey && s.checkEndorsement(request) != nil
}
