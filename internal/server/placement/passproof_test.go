package placement_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

type queryCounter struct {
	apiserver.Backend
	count *atomic.Int64
}

func (b queryCounter) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	if request.StepOptions.IsQuery && request.StepOptions.Names == auth.RequestIDOnly {
		b.count.Add(1)
	}
	return b.Backend.Submit(ctx, request)
}

func TestSignUpWithBothNamesNeedsNoQueryOfItsRequestID(t *testing.T) {
	var queryCount atomic.Int64
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = queryCounter{config.Backend, &queryCount} })
	options := client.CreateOptions{Label: c.findName("user", 0), RequestID: c.findName("signup", 1)}
	expected := c.requireKeyID(options)
	require.Zero(t, queryCount.Load())
	// Another statement proves nothing about the routes of this one.
	for _, repetition := range []client.CreateOptions{{Label: options.Label}, {RequestID: options.RequestID}, options} {
		require.Equal(t, expected, c.requireKeyID(repetition))
	}
	require.Positive(t, queryCount.Load())
}

func TestLabelAloneNamesAKeyOfEachScheme(t *testing.T) {
	c := startLogCluster(t)
	options := client.CreateOptions{Label: c.findName("user", 0), RequestID: c.findName("signup", 1)}
	first := c.requireKeyID(options)
	_, err := c.sdk.CreateKey(t.Context(), client.BIP340, options)
	require.ErrorContains(t, err, "omit the request ID")
	second, err := c.sdk.CreateKey(t.Context(), client.BIP340, client.CreateOptions{Label: options.Label})
	require.NoError(t, err)
	require.NotEqual(t, first, second.ID)
}

// claimJoin has group 1 pass the request ID of creation to nextGroup, and claims with its answers that the ID has reached group 0.
func (c *logCluster) claimJoin(creation *auth.Request, nextGroup uint32) *dilmunv1.StepClaim {
	message := apiwire.EncodeCreateKeys(creation)
	pass := &dilmunv1.DecideStepRequest{
		Request: message, Route: &dilmunv1.Route{Group: 1, NextGroup: nextGroup, BatchSize: 1}, Options: codec.Marshal(auth.StepOptions{Names: auth.RequestIDOnly}),
	}
	proof := &dilmunv1.PassProof{Route: pass.GetRoute(), Options: pass.GetOptions(), Signatures: make([][]byte, seat.Count)}
	for i, node := range c.Nodes[seat.Count:][:seat.Threshold] {
		response, err := dilmunv1connect.NewPlacementServiceClient(c.openHTTPClient(node)).DecideStep(c.t.Context(), pass)
		require.NoError(c.t, err)
		proof.Signatures[i] = response.GetAttestation().GetSignature()
	}
	step := &dilmunv1.DecideStepRequest{Request: message, Route: &dilmunv1.Route{BatchSize: 1}, Options: codec.Marshal(auth.StepOptions{IDStep: 1})}
	return &dilmunv1.StepClaim{Step: step, Proof: proof}
}

func TestBatchOfClaimsNeedsAProofOfEachRoute(t *testing.T) {
	c := startLogCluster(t)
	buildClaim := func(name string, labelHome uint16, nextGroup uint32) *dilmunv1.StepClaim {
		return c.claimJoin(signCreation(auth.Request{Label: c.findName(name, labelHome), RequestID: c.findName(name, 1)}), nextGroup)
	}
	service := dilmunv1connect.NewPlacementServiceClient(c.openHTTPClient(c.Nodes[0]))
	endorse := func(claims ...*dilmunv1.StepClaim) apierror.Code {
		if _, err := service.EndorseSteps(t.Context(), &dilmunv1.EndorseStepsRequest{Claims: claims}); err != nil {
			return apiwire.DecodeError(err).Code
		}
		return ""
	}
	first, second, elsewhere := buildClaim("first", 0, 0), buildClaim("second", 0, 0), buildClaim("elsewhere", 0, fullGroup)
	require.Empty(t, endorse(first, second))
	require.Equal(t, apierror.Unavailable, endorse(elsewhere))
	for name, alter := range map[string]func(*dilmunv1.StepClaim){
		"no proof":         func(claim *dilmunv1.StepClaim) { claim.Proof = nil },
		"three signatures": func(claim *dilmunv1.StepClaim) { claim.Proof.Signatures[0] = nil },
		"short list":       func(claim *dilmunv1.StepClaim) { claim.Proof.Signatures = claim.Proof.Signatures[:seat.Threshold] },
		"another request":  func(claim *dilmunv1.StepClaim) { claim.Proof = first.GetProof() },
		"another group":    func(claim *dilmunv1.StepClaim) { claim.Step, claim.Proof = elsewhere.GetStep(), elsewhere.GetProof() },
		"another step":     func(claim *dilmunv1.StepClaim) { claim.Step.Options = codec.Marshal(auth.StepOptions{IDStep: 2}) },
		"the other name": func(claim *dilmunv1.StepClaim) {
			both := buildClaim("both", 1, 0)
			claim.Step, claim.Proof, both.Step.Route.Step = both.GetStep(), both.GetProof(), 1
		},
	} {
		claim := proto.CloneOf(second)
		alter(claim)
		require.Equal(t, apierror.InvalidArgument, endorse(first, claim), name)
	}
	require.Equal(t, apierror.InvalidArgument, endorse())
}

func TestBatchOfPassesIsAttestedOnlyAsProposed(t *testing.T) {
	c := startLogCluster(t)
	buildPass := func(name string, nextGroup uint32) *dilmunv1.DecideStepRequest {
		creation := signCreation(auth.Request{Label: c.findName(name, 0), RequestID: c.findName(name, 1)})
		return &dilmunv1.DecideStepRequest{
			Request: apiwire.EncodeCreateKeys(creation), Route: &dilmunv1.Route{Group: 1, NextGroup: nextGroup, BatchSize: 1}, Options: codec.Marshal(auth.StepOptions{Names: auth.RequestIDOnly}),
		}
	}
	service := dilmunv1connect.NewPlacementServiceClient(c.openHTTPClient(c.Nodes[seat.Count]))
	_, err := service.PassNames(t.Context(), &dilmunv1.PassNamesRequest{Steps: []*dilmunv1.DecideStepRequest{buildPass("raced", fullGroup)}})
	require.NoError(t, err)
	_, err = service.PassNames(t.Context(), &dilmunv1.PassNamesRequest{Steps: []*dilmunv1.DecideStepRequest{buildPass("other", 0), buildPass("raced", 0)}})
	require.Equal(t, apierror.Conflict, apiwire.DecodeError(err).Code)
	require.False(t, apierror.IsRejected(apiwire.DecodeError(err)))
	_, err = service.PassNames(t.Context(), &dilmunv1.PassNamesRequest{})
	require.Equal(t, apierror.InvalidArgument, apiwire.DecodeError(err).Code)
	for _, name := range []string{"raced", "other"} {
		expected := c.requireKeyID(client.CreateOptions{Label: c.findName(name, 0), RequestID: c.findName(name, 1)})
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{RequestID: c.findName(name, 1)}))
	}
}

func TestConcurrentSignUpsProveTheirPassesWithoutQueries(t *testing.T) {
	var queryCount atomic.Int64
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = queryCounter{config.Backend, &queryCount} })
	keyIDs := make([]string, 12)
	var calls errgroup.Group
	for i := range keyIDs {
		calls.Go(func() error {
			// A further member would follow the routes again.
			key, err := c.sdk.WithNode(0).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Label: c.findName(fmt.Sprint("user", i), 0), RequestID: c.findName(fmt.Sprint("id", i), 1)})
			if err == nil {
				keyIDs[i] = key.ID
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Zero(t, queryCount.Load())
	for i, expected := range keyIDs {
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{RequestID: c.findName(fmt.Sprint("id", i), 1)}))
	}
}
