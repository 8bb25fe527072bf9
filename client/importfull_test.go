package client_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// scriptedBackend answers each request to the log with the error of getError.
type scriptedBackend struct {
	apiserver.Backend
	group    int
	getError func(ctx context.Context, group int, request *auth.Request) error
}

func (b scriptedBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	return member.Reply{}, b.getError(ctx, b.group, request)
}

// startImportCluster returns groups that are full, and whose credential has the role import.
func startImportCluster(t *testing.T, groupCount int, getError func(ctx context.Context, group int, request *auth.Request) error) *apitest.Cluster {
	cluster := apitest.StartCluster(t, groupCount, func(config *apiserver.Config) {
		config.Backend = scriptedBackend{config.Backend, config.Node / seat.Count, getError}
	})
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	return cluster
}

func parseImports(t *testing.T, count int) (imports []*client.Import) {
	for i := range count {
		label := fmt.Sprint("user-", i)
		parsed, err := client.ParseImport(client.ImportInput{Scheme: client.Ed25519, PrivateKey: fmt.Sprintf("%x", apitest.DeriveKey(label).Seed()), Label: label})
		require.NoError(t, err)
		imports = append(imports, parsed)
	}
	return imports
}

var errUnusedLabel = apierror.New(apierror.KeyNotFound, "the label is unused").WithOutcome(apierror.OutcomeRejected)

func TestLogOfAFullGroupDecidesAnImport(t *testing.T) {
	t.Parallel()
	const logMessage, absenceMessage = "the group is full", "not all are in service"
	cluster := startImportCluster(t, 1, func(_ context.Context, _ int, request *auth.Request) error {
		if request.FindOnly {
			return errUnusedLabel
		}
		return apierror.New(apierror.NoCapacity, logMessage).WithOutcome(apierror.OutcomeRejected)
	})
	// A slow host can cause other retryable errors first.
	waitForCause := func() (cause string) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		_, err := cluster.NewClient(longTimeout).ImportKeys(ctx, parseImports(t, 1), client.ImportOptions{StallTimeout: time.Minute, OnStall: func(err error) {
			if strings.Contains(err.Error(), logMessage) || strings.Contains(err.Error(), absenceMessage) {
				cancel(err)
			}
		}})
		return fmt.Sprint(cmp.Or(context.Cause(ctx), err))
	}
	require.Contains(t, waitForCause(), logMessage)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{AlterStatus: func(status *member.Status) { status.Seats[6].State = member.StateUnreachable }})
	}
	require.Contains(t, waitForCause(), absenceMessage)
}
