package test

import (
	"fmt"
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

func (c *cluster) countSignRequests(nodes ...int) int {
	requestCount := 0
	for _, node := range nodes {
		_, metrics := c.fetchAdminPage(node, "/metrics")
		for _, match := range regexp.MustCompile(`(?mi)^dilmun_api_requests_total\{.*operation="sign".*\} (\d+)`).FindAllStringSubmatch(metrics, -1) {
			count, err := strconv.Atoi(match[1])
			require.NoError(c.t, err)
			requestCount += count
		}
	}
	return requestCount
}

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
	requestCount := c.countSignRequests(4, 5, 6)
	require.Positive(t, requestCount)
	require.Less(t, requestCount, 50)
}

// Each attempt with a paused member would take a third of the time that a fallback has.
func TestFallbackAsksAMemberThatAnswersFirst(t *testing.T) {
	const answeringNode, clientCount = 6, 10
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	var sdks []*client.Client
	for range clientCount {
		sdk, err := c.OpenClient(c.ctx, client.Options{})
		require.NoError(t, err)
		defer sdk.Close()
		sdk.Connect(c.ctx)
		sdks = append(sdks, sdk)
	}
	c.applyFault(history.ActionPause, listOtherNodes(answeringNode)...)
	var calls sync.WaitGroup
	for _, sdk := range sdks {
		calls.Go(func() {
			_, err := c.signAndVerify(sdk, key)
			assert.Equal(t, client.CodeNoQuorum, client.GetErrorCode(err))
		})
	}
	calls.Wait()
	c.waitUntil(func() error {
		if requestCount := c.countSignRequests(answeringNode); requestCount < clientCount {
			return fmt.Errorf("node %d got %d requests, expected one from each of %d clients", answeringNode, requestCount, clientCount)
		}
		return nil
	})
}
