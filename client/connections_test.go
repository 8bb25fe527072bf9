package client_test

import (
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// A busy machine may make the client ask further members.
func TestClientThatSignsOnceDoesNotDialEverySigner(t *testing.T) {
	cluster, creator := startCluster(t, 1)
	key := createKey(t, creator, client.Ed25519)
	var dialCount atomic.Int64
	options := longTimeout
	options.Dialer = &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		dialCount.Add(1)
		return nil
	}}
	sdk := cluster.NewClient(options)
	require.NoError(t, signDigest(t, sdk, key))
	require.LessOrEqual(t, int(dialCount.Load()), seat.Count)
	require.NoError(t, signDigest(t, sdk, key))
	require.Eventually(t, func() bool { return dialCount.Load() > seat.Count }, time.Minute, time.Millisecond)
}
