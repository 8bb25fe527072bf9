package apiserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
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
