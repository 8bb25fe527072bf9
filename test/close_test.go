package test

import (
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// socketRecorder records the sockets that a dialer opens.
type socketRecorder struct {
	mutex   sync.Mutex
	sockets []syscall.RawConn
}

func (r *socketRecorder) recordSocket(_, _ string, socket syscall.RawConn) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sockets = append(r.sockets, socket)
	return nil
}

func (r *socketRecorder) countSockets() (totalCount, openCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, socket := range r.sockets {
		if socket.Control(func(uintptr) {}) == nil {
			openCount++
		}
	}
	return len(r.sockets), openCount
}

func TestClientCloseIsFinal(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	var recorder socketRecorder
	// Only Close can end a call within the test's timeout.
	sdk, err := c.OpenClient(c.ctx, client.Options{Timeout: time.Hour, Dialer: &net.Dialer{Control: recorder.recordSocket}})
	require.NoError(t, err)
	sdk.Connect(c.ctx)
	calls := []func() error{
		func() error { _, err := sdk.Sign(c.ctx, key.ID, nil, client.SignOptions{}); return err },
		func() error { _, err := sdk.WithNode(0).GetKey(c.ctx, key.ID); return err },
		func() error { _, err := sdk.RefreshKey(c.ctx, key.ID); return err },
		func() error { _, err := sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{}); return err },
		func() error { _, err := sdk.GetStatus(c.ctx); return err },
		func() error { _, err := sdk.FetchTopology(c.ctx); return err },
	}
	c.applyFault(history.ActionPause, allNodes...)
	results := make(chan error, len(calls))
	for _, call := range calls {
		go func() { results <- call() }()
	}
	time.Sleep(200 * time.Millisecond) // Most calls are then in flight; the result is the same for the others.
	sdk.Close()
	for range calls {
		select {
		case err := <-results:
			require.ErrorContains(t, err, "the client is closed")
		case <-time.After(convergenceTimeout):
			require.FailNow(t, "a call in flight outlives Close")
		}
	}
	c.waitUntil(func() error {
		if _, openCount := recorder.countSockets(); openCount > 0 {
			return fmt.Errorf("%d sockets are open", openCount)
		}
		return nil
	})

	c.applyFault(history.ActionResume, allNodes...)
	expectedCount, _ := recorder.countSockets()
	sdk.Connect(c.ctx)
	for i, call := range calls {
		require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(call()), "call %d", i)
	}
	sdk.Close()
	totalCount, _ := recorder.countSockets()
	require.Equal(t, expectedCount, totalCount)
}
