package loadgen

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FloorClass is the class of the plain round trips to the fourth nearest live member of a group.
const FloorClass = "floor"

// floorTimeout is below TCP's first retransmission of a SYN, which is no plain round trip.
const floorTimeout = 900 * time.Millisecond

// Floor measures the latency that no signature can beat: the time until the kernels of 4 members
// of a group have accepted a TCP connection. A paused process counts as live, and a stopped one does not.
type Floor struct {
	Topology *topology.Signed
	// RatePerS is the number of samples per second, each of a random group. With 0, there are none.
	RatePerS float64
}

// connectToQuorum reports whether 4 members of a random group have accepted a connection within floorTimeout.
func (f Floor) connectToQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, floorTimeout)
	defer cancel()
	results := make(chan bool, seat.Count)
	for _, member := range f.Topology.Groups[rand.N(len(f.Topology.Groups))].Members {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
			if results <- err == nil; err == nil {
				_ = conn.(*net.TCPConn).SetLinger(0) // The reset only saves the port from TIME_WAIT.
				conn.Close()
			}
		}()
	}
	connectedCount := 0
	for i := 0; i < seat.Count && connectedCount < seat.Threshold; i++ {
		if <-results {
			connectedCount++
		}
	}
	return connectedCount == seat.Threshold
}

// startFloor samples the floor in an open loop, until the returned function is called.
func (r *runner) startFloor(ctx context.Context) (stopFloor func()) {
	if r.Floor.RatePerS <= 0 {
		return func() {}
	}
	var samples sync.WaitGroup
	ticker, stopped := time.NewTicker(max(time.Duration(float64(time.Second)/r.Floor.RatePerS), time.Millisecond)), make(chan struct{})
	samples.Go(func() {
		defer ticker.Stop()
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
				samples.Go(func() { r.sampleFloor(ctx) })
			}
		}
	})
	return func() {
		close(stopped)
		samples.Wait()
	}
}

func (r *runner) sampleFloor(ctx context.Context) {
	startUS := r.getTimeUS()
	if startUS < 0 {
		return
	}
	hasQuorum := r.Floor.connectToQuorum(ctx)
	latencyUS := r.getTimeUS() - startUS
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if histogram := r.result.getHistogram(int(startUS/1e6), FloorClass); hasQuorum {
		histogram.addLatency(latencyUS)
	} else {
		histogram.addRefusal(string(apierror.NoQuorum))
	}
}
