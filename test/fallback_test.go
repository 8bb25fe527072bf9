package test

import (
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestFewSignaturesFallBackToTheMembersOfAGroupWithoutAQuorum(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	c.sdk.Connect(c.ctx)
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	c.requireRefusal(key)
	var calls sync.WaitGroup
	for range 200 {
		calls.Go(func() {
			_, err := c.signAndVerify(c.sdk, key)
			assert.Equal(t, client.CodeNoQuorum, client.GetErrorCode(err))
		})
	}
	calls.Wait()
	requestCount := 0
	for _, node := range []int{4, 5, 6} {
		_, metrics := c.fetchAdminPage(node, "/metrics")
		for _, match := range regexp.MustCompile(`(?mi)^dilmun_api_requests_total\{.*operation="sign".*\} (\d+)`).FindAllStringSubmatch(metrics, -1) {
			count, err := strconv.Atoi(match[1])
			require.NoError(t, err)
			requestCount += count
		}
	}
	require.Positive(t, requestCount)
	require.Less(t, requestCount, 50)
}
