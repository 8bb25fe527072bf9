package placement

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// Most creations with two names have the home of one pass it to the other. A node sends its concurrent passes to a home in one call.

// Pass is the first step of one of two names, which proposes another group.
type Pass struct {
	// Request is the authenticated content of Message.
	Request *auth.Request
	Message *dilmunv1.DecideStepRequest
}

type passQueue = batchQueue[Pass, *dilmunv1.PassProof]

// buildPass returns the decision with which a home passes a name to group, at its step first.
func buildPass(first auth.Route, group uint16) *decision {
	return &decision{route: auth.Route{Group: group, Step: 1, BatchIndex: first.BatchIndex, BatchSize: first.BatchSize}}
}

func (d *decision) isPass(first auth.Route, group uint16) bool {
	return d.route == buildPass(first, group).route && !d.hasKeys && d.flags == (groupstate.StepFlags{})
}

// buildPassTree returns what a member signs if its log has decided each of passes as proposed, and the path of each.
func (s *Service) buildPassTree(passes []Pass) (root [32]byte, paths [][][32]byte) {
	digests := make([][32]byte, len(passes))
	for i, pass := range passes {
		route := decodeRoute(pass.Message.GetRoute())
		digests[i] = s.digestDecision(pass.Request, route, buildPass(route, route.NextGroup))
	}
	return groupstate.BuildEndorsementTree(digests)
}

// passName is runStep for a step of one of two names.
func (s *Service) passName(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	if route.Step == 0 && route.NextGroup == s.config.Group && int(route.Group) < len(s.config.Backend.GetTopology().Groups) {
		queue, _ := s.passQueues.LoadOrStore(route.Group, new(passQueue))
		pass := Pass{request, encodeStep(request, route)}
		proof, err := queue.(*passQueue).waitForBatch(ctx, pass, proto.Size(pass.Message), s.sendPasses)
		// Any other error may concern only another step of the batch.
		if code := apierror.GetCode(err); code == apierror.NoQuorum || code == apierror.Overloaded {
			return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
		} else if err == nil {
			setPassProof(ctx, proof)
			return buildPass(route, route.NextGroup), nil
		}
	}
	return s.runStep(ctx, request, route, isDirect)
}

// sendPasses has 4 members of the home attest all of passes.
func (s *Service) sendPasses(passes []Pass) (proofs []*dilmunv1.PassProof, err error) {
	message, home := &dilmunv1.PassNamesRequest{}, decodeRoute(passes[0].Message.GetRoute()).Group
	for _, pass := range passes {
		message.Steps = append(message.Steps, pass.Message)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	root, paths := s.buildPassTree(passes)
	_, signatures, err := routing.FetchAttested(ctx, s.config.Router, routing.Call[routing.Vote[struct{}]]{
		Group: home, IsSheddable: true,
		Send: func(ctx context.Context, node *routing.Node) (routing.Vote[struct{}], error) {
			response, err := node.Placement.PassNames(ctx, message)
			if err != nil && apiwire.DecodeError(err).Code == apierror.RateLimited {
				cancel() // One credential's limit must not delay the steps of another.
			}
			return routing.Vote[struct{}]{Digest: root, Attestation: response.GetAttestation()}, err
		},
	})
	if err != nil {
		return nil, err
	}
	for i, pass := range passes {
		proofs = append(proofs, s.buildPassProof(pass.Message, signatures, paths[i]))
	}
	return proofs, nil
}

// PassNames answers a node of another group, whose message has 1 to groupstate.MaxEndorsedStepCount steps.
func (s *Service) PassNames(ctx context.Context, passes []Pass) (*dilmunv1.PassNamesResponse, error) {
	errs := make([]error, len(passes))
	var running sync.WaitGroup
	for i, pass := range passes {
		running.Go(func() { errs[i] = s.decidePass(ctx, pass) })
	}
	running.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	root, _ := s.buildPassTree(passes)
	return &dilmunv1.PassNamesResponse{Attestation: s.config.Attest(ctx, root)}, nil
}

func (s *Service) decidePass(ctx context.Context, pass Pass) error {
	route, err := s.decodeStep(pass.Request, pass.Message)
	if err != nil {
		return err
	}
	result, err := s.decideStep(ctx, pass.Request, route)
	if err == nil && !result.isPass(route, route.NextGroup) {
		return apierror.New(apierror.Conflict, "the log has not passed a name of request ID %q to group %d; send the step alone", pass.Request.RequestID, route.NextGroup)
	}
	return err
}
