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

const importStallTimeout = time.Second

// slowLookupBackend reports each label as unused after importStallTimeout, as under a rate limit, and refuses every reservation.
type slowLookupBackend struct{ apiserver.Backend }

func (slowLookupBackend) Submit(_ context.Context, request *auth.Request) (member.Reply, error) {
	if !request.FindOnly {
		return member.Reply{}, apierror.New(apierror.RateLimited, "scripted")
	}
	time.Sleep(importStallTimeout)
	return member.Reply{}, apierror.New(apierror.KeyNotFound, "label %q is unused", request.Label).WithOutcome(apierror.OutcomeRejected)
}

func TestAnsweredLookupRestartsTheImportStallTimeout(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) { config.Backend = slowLookupBackend{config.Backend} })
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	input, err := client.ParseImport(client.ImportInput{Scheme: client.Ed25519, PrivateKey: fmt.Sprintf("%x", apitest.DeriveKey("user").Seed()), Label: "user"})
	require.NoError(t, err)
	sdk, start := cluster.NewClient(client.Options{Timeout: time.Minute}), time.Now()
	_, err = sdk.ImportKeys(t.Context(), []*client.Import{input}, client.ImportOptions{StallTimeout: importStallTimeout})
	require.True(t, apierror.GetCode(err).IsRetryable(), "%v", err)
	require.Greater(t, time.Since(start), 2*importStallTimeout, "the error is %v", err)
}
