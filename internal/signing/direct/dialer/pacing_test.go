package dialer

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// newPoolForAddress returns a pool for one group, all of whose members have address.
func newPoolForAddress(t *testing.T, address string, dialer *net.Dialer) *Pool {
	current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
	for index := range seat.Count {
		current.Groups[0].Members[index].APIAddress = address
	}
	pool := NewPool(Config{
		Roots: pki.AnyAuthority, Dialer: dialer,
		GetBudget: func(uint16) *retry.Budget { return new(retry.Budget) }, GetTopology: func() *topology.Signed { return current },
	})
	t.Cleanup(pool.Close)
	return pool
}

// The listener answers no handshake, so each keeps its slot for maxSlotTime.
func TestPoolsOfAProcessShareALimitOnHandshakes(t *testing.T) {
	const poolCount = maxHandshakeCount/seat.Count + 4
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	startTime, helloDelays := time.Now(), make(chan time.Duration, poolCount*seat.Count)
	for range poolCount {
		newPoolForAddress(t, listener.Addr().String(), nil).getGroup(0).startDialing()
	}
	for range cap(helloDelays) {
		conn, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			helloDelays <- time.Since(startTime)
		}()
	}
	earlyCount := 0
	for range cap(helloDelays) {
		if <-helloDelays < maxSlotTime {
			earlyCount++
		}
	}
	require.LessOrEqual(t, earlyCount, maxHandshakeCount)
}

// Control fails each dial before it sends anything.
func TestMemberThatNoQuorumNeedsIsDialedLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials, isRecording := make(chan time.Time, 1000), atomic.Bool{}
		g := newPoolForAddress(t, "127.0.0.1:1", &net.Dialer{Control: func(string, string, syscall.RawConn) error {
			if isRecording.Load() {
				dials <- time.Now()
			}
			return errors.New("the member is down")
		}}).getGroup(0)
		for _, l := range g.links[1 : 1+seat.Threshold] {
			l.stream.Store(new(transport.Stream))
		}
		go g.links[0].maintainConnection()
		time.Sleep(10 * time.Second)
		isRecording.Store(true)
		for range 10 {
			previousTime := <-dials
			require.WithinRange(t, <-dials, previousTime.Add(maxSpareDialInterval/2), previousTime.Add(maxSpareDialInterval))
		}
		g.links[1].isDegraded.Store(true)
		for range 10 {
			require.WithinDuration(t, time.Now(), <-dials, retry.MaxBackoff)
		}
	})
}
