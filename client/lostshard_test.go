package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

const lostLabel = "user-5"

// lostShardBackend routes lostLabel to a lost shard in the other of 2 groups, and rejects every other label with Conflict.
type lostShardBackend struct{ apiserver.Backend }

func (lostShardBackend) Submit(_ context.Context, request *auth.Request) (member.Reply, error) {
	if request.Label != lostLabel {
		return member.Reply{}, apierror.New(apierror.Conflict, "label %q has another key", request.Label).WithOutcome(apierror.OutcomeRejected)
	}
	route := request.GetRoute()
	if route.Step == 0 {
		return member.Reply{NextGroup: 1 - route.Group}, nil
	}
	return member.Reply{}, apierror.NewShardLost(route.Group, 3)
}

// startLostShardClient returns a client whose timeout outlasts the test, so that only the members' answers end a call.
func startLostShardClient(t *testing.T) (context.Context, *client.Client) {
	cluster := apitest.StartCluster(t, 2, func(config *apiserver.Config) { config.Backend = lostShardBackend{config.Backend} })
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, cluster.NewClient(client.Options{Timeout: time.Hour})
}

func TestLabelInALostShardGetsItsCauseBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	ctx, sdk := startLostShardClient(t)
	_, lookupErr := sdk.FindKey(ctx, client.Ed25519, lostLabel)
	_, creationErr := sdk.CreateKeys(ctx, client.Ed25519, 1, client.CreateOptions{Label: lostLabel})
	for _, err := range []error{lookupErr, creationErr} {
		require.True(t, apierror.IsShardLost(err), "%v", err)
		require.False(t, apierror.IsRejected(err))
	}
}

func TestFailedImportCallIsHalvedUntilTheOtherKeysHaveResults(t *testing.T) {
	t.Parallel()
	ctx, sdk := startLostShardClient(t)
	imports := make([]*client.Import, 16)
	for index := range imports {
		var err error
		imports[index], err = client.ParseImport(client.ImportInput{Scheme: client.Ed25519, PrivateKey: fmt.Sprintf("%x", apitest.DeriveKey(fmt.Sprint(index)).Seed()), Label: fmt.Sprint("user-", index)})
		require.NoError(t, err)
	}
	results, err := sdk.ImportKeys(ctx, imports, client.ImportOptions{})
	require.NoError(t, err)
	require.Len(t, results, len(imports))
	for index, result := range results {
		if label := fmt.Sprint("user-", index); label == lostLabel {
			require.True(t, apierror.IsShardLost(result.Err), "%v", result.Err)
		} else {
			requireCode(t, client.CodeConflict, result.Err)
			require.ErrorContains(t, result.Err, fmt.Sprintf("%q", label))
		}
	}
}
