package client_test

import (
	"bytes"
	"net"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// Only a late member makes the client open further API connections.
func TestClientThatSignsOnceDoesNotDialEverySigner(t *testing.T) {
	cluster, creator := startCluster(t, 1)
	key := createKey(t, creator, client.Ed25519)
	var dialCount, totalDialCount atomic.Int64
	options := longTimeout
	options.Dialer = &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		if totalDialCount.Add(1); bytes.Contains(debug.Stack(), []byte("/direct/dialer.")) {
			dialCount.Add(1)
		}
		return nil
	}}
	sdk := cluster.NewClient(options)
	start := time.Now()
	require.NoError(t, signDigest(t, sdk, key))
	if time.Since(start) < retry.MaxHedgeDelay {
		require.EqualValues(t, 1, totalDialCount.Load())
	}
	require.Zero(t, dialCount.Load())
	require.NoError(t, signDigest(t, sdk, key))
	require.Eventually(t, func() bool { return dialCount.Load() >= seat.Count }, time.Minute, time.Millisecond)
}
