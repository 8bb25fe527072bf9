package loadgen

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// pollInterval bounds the CPU time that is lost unreported when a node is killed.
	pollInterval = time.Second
	pollTimeout  = 500 * time.Millisecond
)

// Usage holds cumulative counters of one node or of the cluster.
type Usage struct {
	CPUTime                      time.Duration
	GeneratedKeys, RefreshedKeys int
}

// Subtract returns the usage since earlier.
func (u Usage) Subtract(earlier Usage) Usage {
	return Usage{u.CPUTime - earlier.CPUTime, u.GeneratedKeys - earlier.GeneratedKeys, u.RefreshedKeys - earlier.RefreshedKeys}
}

func (u Usage) addUsage(other Usage) Usage {
	return Usage{u.CPUTime + other.CPUTime, u.GeneratedKeys + other.GeneratedKeys, u.RefreshedKeys + other.RefreshedKeys}
}

// NodeReading is what a node reports about itself.
type NodeReading struct {
	// Usage counts from the start of the node's process.
	Usage
	// OldestShareAge is 0 unless the node is current.
	OldestShareAge time.Duration
}

// Meter adds up the nodes' counters across their restarts.
type Meter struct {
	readNode func(ctx context.Context, node int) (NodeReading, error)
	nodes    []nodeMeter
}

type nodeMeter struct {
	// mutex is held across a request, so that readings arrive in order.
	mutex sync.Mutex
	// finished is the usage of the node's earlier processes.
	finished, current Usage
	maxShareAge       time.Duration
}

// NewMeter returns a Meter that calls readNode concurrently.
func NewMeter(nodeCount int, readNode func(ctx context.Context, node int) (NodeReading, error)) *Meter {
	return &Meter{readNode: readNode, nodes: make([]nodeMeter, nodeCount)}
}

// pollNode returns the node's total usage, which is the last known one if it does not answer.
func (m *Meter) pollNode(ctx context.Context, node int) Usage {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	state := &m.nodes[node]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if reading, err := m.readNode(ctx, node); err == nil {
		if restarted := reading.CPUTime < state.current.CPUTime; restarted {
			state.finished = state.finished.addUsage(state.current)
		}
		state.current, state.maxShareAge = reading.Usage, max(state.maxShareAge, reading.OldestShareAge)
	}
	return state.finished.addUsage(state.current)
}

// ReadUsage polls all nodes. It returns their total CPU time, and counts each
// generated or refreshed key once per 7 members that applied it.
func (m *Meter) ReadUsage(ctx context.Context) (total Usage) {
	usages := make([]Usage, len(m.nodes))
	var polls sync.WaitGroup
	for node := range usages {
		polls.Go(func() { usages[node] = m.pollNode(ctx, node) })
	}
	polls.Wait()
	for _, usage := range usages {
		total = total.addUsage(usage)
	}
	total.GeneratedKeys /= seat.Count
	total.RefreshedKeys /= seat.Count
	return total
}

// StartPolling polls each node once per pollInterval, evenly spread. The
// returned function stops that, and returns the highest share age that a node
// reported meanwhile. No other method may run at the time of either call.
func (m *Meter) StartPolling(ctx context.Context) (stopPolling func() (maxShareAge time.Duration)) {
	ctx, cancel := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	for node := range m.nodes {
		m.nodes[node].maxShareAge = 0
		pollers.Go(func() {
			for delay := pollInterval * time.Duration(node) / time.Duration(len(m.nodes)); wait.Sleep(ctx, delay) == nil; delay = pollInterval {
				m.pollNode(ctx, node)
			}
		})
	}
	return func() (maxShareAge time.Duration) {
		cancel()
		pollers.Wait()
		for node := range m.nodes {
			maxShareAge = max(maxShareAge, m.nodes[node].maxShareAge)
		}
		return maxShareAge
	}
}

// getOwnCPUTime returns the user and system time of this process, or 0 if it is unknown.
func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
