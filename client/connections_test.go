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
)

// Only the dials of direct connections count. A busy machine makes the client open any number of API connections.
func TestClientThatSignsOnceDoesNotDialEverySigner(t *testing.T) {
	cluster, creator := startCluster(t, 1)
	key := createKey(t, creator, client.Ed25519)
	var dialCount atomic.Int64
	options := longTimeout
	options.Dialer = &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		if bytes.Contains(debug.Stack(), []byte("/direct/dialer.")) {
			dialCount.Add(1)
		}
		return nil
	}}
	sdk := cluster.NewClient(options)
	require.NoError(t, signDigest(t, sdk, key))
	require.Zero(t, dialCount.Load())
	require.NoError(t, signDigest(t, sdk, key))
	require.Eventually(t, func() bool { return dialCount.Load() >= seat.Count }, time.Minute, time.Millisecond)
}
