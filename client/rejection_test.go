package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestRejectionIsFinalOnlyWithFourAttestations(t *testing.T) {
	conflict := apierror.New(apierror.Conflict, "the key is scheduled for deletion")
	rejection := conflict.WithOutcome(apierror.OutcomeRejected)
	for name, test := range map[string]struct {
		// The first faultyCount members answer with err, and the others are unavailable.
		err         error
		faultyCount int
		isRejected  bool
	}{
		"4 attestations":          {rejection, 4, true},
		"3 attestations":          {rejection, 3, false},
		"7 undecided refusals":    {conflict, 7, false},
		"1 report of no_capacity": {apierror.New(apierror.NoCapacity, "no free slot").WithOutcome(apierror.OutcomeRejected), 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, sdk := startCluster(t, 1)
			key := createKey(t, sdk, client.Ed25519)
			for i, node := range cluster.Nodes {
				faults := apitest.Faults{Err: test.err}
				if i >= test.faultyCount {
					faults.Err = apierror.New(apierror.Unavailable, "the node is rejoining")
				}
				node.SetFaults(faults)
			}
			if !test.isRejected {
				sdk = cluster.NewClient(client.Options{Timeout: time.Second})
			}
			_, err := sdk.EnableKey(t.Context(), key.ID)
			require.Equal(t, test.isRejected, client.IsRejected(err), err)
			if !test.isRejected {
				require.ErrorContains(t, err, "the outcome is unknown")
			}
		})
	}
}
