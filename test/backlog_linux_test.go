package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A timeout closes an HTTP/1.1 connection, so after a pause each request needs a handshake, and more arrive than the node's
// share of the CPUs allows. Served oldest first, each handshake ends when its client leaves, and no connection is ever reused.
func TestNodeSignsAgainAfterAPauseUnderHTTP1Load(t *testing.T) {
	const requestInterval, pauseTime, recoveryTime, checkedTime = time.Second / 1200, 3 * time.Second, 2 * time.Second, 2 * time.Second
	if testenv.HasRaceDetector() {
		t.Skip("with the race detector, 2 CPUs cannot even refuse this load")
	}
	c := startExclusiveCluster(t)
	created, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	c.applyFault(history.ActionKill, 0)
	start := exec.CommandContext(c.ctx, executable, "cluster", "start-node", "--dir", filepath.Dir(c.GetProfilePath()), "0")
	start.Env = append(os.Environ(), "GOMAXPROCS=2")
	require.NoError(t, start.Run())
	c.waitForState(client.NodeCurrent, 0)
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(t, err)
	senders, err := loadgen.NewNodeSenders("http1", profile)
	require.NoError(t, err)
	var requests sync.WaitGroup
	var sentCount, signedCount, refusedCount atomic.Int64
	sendLoad := func(duration time.Duration, weight int64) {
		start := time.Now()
		for index := range duration / requestInterval {
			time.Sleep(time.Until(start.Add(index * requestInterval)))
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(c.ctx, loadgen.NaiveTimeout)
				defer cancel()
				sentCount.Add(weight)
				if _, err := senders[0](ctx, created.ID, nil); err == nil {
					signedCount.Add(weight)
				} else if client.GetErrorCode(err) == client.CodeOverloaded {
					refusedCount.Add(weight)
				}
			})
		}
	}
	c.applyFault(history.ActionPause, 0)
	sendLoad(pauseTime, 0)
	c.applyFault(history.ActionResume, 0)
	sendLoad(recoveryTime, 0)
	sendLoad(checkedTime, 1)
	sendLoad(loadgen.NaiveTimeout, 0)
	requests.Wait()
	// How many are signed depends on the machine. The others must get a prompt refusal.
	t.Logf("of %d requests, %d were signed and %d refused", sentCount.Load(), signedCount.Load(), refusedCount.Load())
	require.Positive(t, signedCount.Load())
	require.Greater(t, signedCount.Load()+refusedCount.Load(), sentCount.Load()/2)
}
