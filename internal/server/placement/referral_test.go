package placement_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/server/placement"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// nestedStepCounter counts the steps after a home's for which another node waits, apart from queries.
type nestedStepCounter struct {
	apiserver.Backend
	stepCount *atomic.Int64
}

func (b nestedStepCounter) Submit(ctx context.Context, step *auth.Request) (member.Reply, error) {
	call, isCall := connect.CallInfoForHandlerContext(ctx)
	if isCall && call.Spec().Procedure == dilmunv1connect.PlacementServiceDecideStepProcedure && step.GetRoute().Step > 0 && !step.StepOptions.IsQuery {
		b.stepCount.Add(1)
	}
	return b.Backend.Submit(ctx, step)
}

func startCountingCluster(t *testing.T) (*logCluster, *atomic.Int64) {
	stepCount := new(atomic.Int64)
	return startLogCluster(t, func(config *apiserver.Config) { config.Backend = nestedStepCounter{config.Backend, stepCount} }), stepCount
}

// The lookup would otherwise hold its credit for the home while the key's group is stopped.
func TestLookupInAnotherGroupDoesNotWaitInTheHome(t *testing.T) {
	t.Parallel()
	c, stepCount := startCountingCluster(t)
	label := c.findName("user", 0)
	expected := c.requireKeyID(client.CreateOptions{Label: label, Group: new(1)})
	stepCount.Store(0)
	key, err := c.sdk.FindKey(t.Context(), client.Ed25519, label)
	require.NoError(t, err)
	require.Equal(t, expected, key.ID)
	require.Zero(t, stepCount.Load())

	c.setGroupNetwork(1, apitest.Refusing)
	_, err = c.NewClient(client.Options{}).FindKey(t.Context(), client.Ed25519, label)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "group 0 did not complete")
}

// The batch for fullGroup is passed on a second time.
func TestNoMemberWaitsForTheBatchOfAnotherGroup(t *testing.T) {
	t.Parallel()
	c, stepCount := startCountingCluster(t)
	const keyCount = 3 * 16
	options := client.CreateOptions{RequestID: c.findName("bulk", 0)}
	keys, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, keyCount, options)
	require.NoError(t, err)
	require.Len(t, keys, keyCount)
	require.Zero(t, stepCount.Load())

	// This client follows no referral.
	repeated, err := c.sdk.WithNode(fullGroup*seat.Count).CreateKeys(t.Context(), client.Ed25519, keyCount, options)
	require.NoError(t, err)
	for i := range keys {
		require.Equal(t, keys[i].ID, repeated[i].ID)
	}
}

// Two groups report that they can generate keys, and do not. The third has no spare key, and generates them.
func TestRouteTriesEachGroupBeforeItReturnsToOne(t *testing.T) {
	t.Parallel()
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = stepRecorder{config.Backend, new(sync.Map)} })
	c.logs[1].isFull.Store(true)
	for i := range 12 {
		c.requireKeyID(client.CreateOptions{Label: c.findName(fmt.Sprint("user", i), 1)})
	}
}

func TestStepThatAnotherReleaseRefusesIsNotTheClientsFault(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.InvalidArgument, "dilmun.v1.DecideStepRequest has the unknown field 4")})
	}
	_, err := cluster.NewClient(client.Options{}).WithNode(0).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.True(t, client.GetErrorCode(err).IsRetryable(), err)
}

func TestMemberWithLateHeartbeatsTakesPartInKeyGeneration(t *testing.T) {
	var status member.Status
	for i := range status.Seats {
		status.Seats[i].State = member.StateCurrent
	}
	status.Seats[3].State = member.StateUnreachable
	require.False(t, placement.HasAllMembers(&status))
	status.Running = seat.Full
	require.True(t, placement.HasAllMembers(&status))
}
