package apiserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestProbeReportsAMemberOnTheSmallerSideOfAPartition(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	service := dilmunv1connect.NewClusterServiceClient(newHTTPClient(t, cluster, 0, true), "https://"+cluster.Nodes[0].Address)
	keyID := createKey(t, cluster, 0).String()
	for unreachableCount, isServing := range map[int]bool{3: true, 4: false} {
		cluster.Nodes[0].SetFaults(apitest.Faults{AlterStatus: func(status *member.Status) {
			for index := range unreachableCount {
				status.Seats[1+index].State = member.StateUnreachable
			}
		}})
		response, err := service.Probe(t.Context(), &dilmunv1.ProbeRequest{})
		require.NoError(t, err)
		require.Equal(t, isServing, response.GetIsServing())
		response, err = service.Probe(t.Context(), &dilmunv1.ProbeRequest{KeyId: keyID})
		require.NoError(t, err)
		require.True(t, response.GetIsServing(), "its list of keys is still valid")
	}
}

func TestGroupWhoseMembersAreAllRejoiningHasNoQuorum(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{IsWiped: true, IsLagging: true})
	}
	keys := connectNode(t, cluster, 0)
	// The deadline ends the request before the lookup of its key times out, as an SDK's does. On a busy machine, the refusal can miss it.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err := apiwire.SendSign(ctx, keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: keyid.New(0, 9, 0, keyid.Ed25519, nil), Message: []byte("m")}))
		require.Equal(collector, apierror.NoQuorum, getCode(err), "error: %v", err)
	}, time.Minute, 10*time.Millisecond)
}
