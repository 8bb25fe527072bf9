package dialer

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// Hundreds of clients dial each member while it restarts. Control fails each dial before it sends anything.
func TestMemberThatIsDownIsDialedAFewTimesPerSecond(t *testing.T) {
	current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
	for index := range seat.Count {
		current.Groups[0].Members[index].APIAddress = "127.0.0.1:1"
	}
	var dialCount atomic.Int64
	budget, startTime := new(retry.Budget), time.Now()
	pool := NewPool(Config{
		GetBudget: func(uint16) *retry.Budget { return budget }, GetTopology: func() *topology.Signed { return current },
		Dialer: &net.Dialer{Control: func(string, string, syscall.RawConn) error {
			dialCount.Add(1)
			return errors.New("the member is down")
		}},
	})
	defer pool.Close()
	pool.Connect(t.Context())
	time.Sleep(time.Second)
	require.Less(t, float64(dialCount.Load()), 10*seat.Count*time.Since(startTime).Seconds())
}
