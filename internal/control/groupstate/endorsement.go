package groupstate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// A log cannot verify the members of another group. An endorsement stands in for that: 4 of the log's own members sign a claim
// about other groups, each after 4 members there have attested it. A claim names no entry or time, and stays true.

const maxEndorsementDepth = 6

// MaxEndorsedStepCount bounds the steps that one endorsement covers.
const MaxEndorsedStepCount = 1 << maxEndorsementDepth

// digestPair does not depend on the order of its arguments, so a path needs no directions.
func digestPair(a, b [32]byte) [32]byte {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return codec.ComputeDigest("endorsement-node", a, b)
}

// BuildEndorsementTree returns the root of a Merkle tree over at least one digest of a step, and the path of each.
func BuildEndorsementTree(digests [][32]byte) (root [32]byte, paths [][][32]byte) {
	if len(digests) == 1 {
		return digests[0], make([][][32]byte, 1)
	}
	left, leftPaths := BuildEndorsementTree(digests[:len(digests)/2])
	right, rightPaths := BuildEndorsementTree(digests[len(digests)/2:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, right))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, left))
	}
	return digestPair(left, right), paths
}

// ComputeEndorsementRoot returns the root to which an untrusted path leads from digest.
func ComputeEndorsementRoot(digest [32]byte, path [][32]byte) ([32]byte, error) {
	if len(path) > maxEndorsementDepth {
		return digest, fmt.Errorf("the endorsement's path has %d hashes, expected at most %d", len(path), maxEndorsementDepth)
	}
	for _, sibling := range path {
		digest = digestPair(digest, sibling)
	}
	return digest, nil
}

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
	digest, err := ComputeEndorsementRoot(DigestStep(s.Scope, step), step.EndorsementPath)
	if err != nil {
		return err
	}
	return s.verifyEndorsement(digest, step.Endorsement)
}

// NeedsEndorsement reports whether an undecided request lacks an endorsement, or has one under a replaced member key.
func (s *State) NeedsEndorsement(request *auth.Request) bool {
	return request.Operation == auth.CreateKey && s.checkEndorsement(request) != nil
}

// joinedSteps holds, by the hash of its statement, the step of the request ID in each recent entry that gave keys to two names.
// Both routes of that very request lead there, so a member need not follow them again. Members differ in it, and no rule reads it.
type joinedSteps struct{ recentValues[uint32] }

func (s *State) recordJoin(request *auth.Request) {
	s.joinedSteps.addValue(sha256.Sum256(request.BuildStatement(s.Scope.ClusterID)), request.StepOptions.IDStep)
}

// addJoinFlags completes the answer to a query that has found the keys of a label.
func (s *State) addJoinFlags(query *auth.Request, flags *StepFlags) {
	if query.StepOptions.IsQuery && query.StepOptions.Names == auth.LabelOnly {
		flags.IDStep, flags.IsJoined = s.joinedSteps.findValue(sha256.Sum256(query.BuildStatement(s.Scope.ClusterID)))
	}
}
