package loadgen

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// pollInterval bounds the CPU time that is lost unreported when a node is killed.
	pollInterval = time.Second
	pollTimeout  = 500 * time.Millisecond
	// settleInterval is the time in which every live member reports a finished shard.
	// If it passes without a generated key, the groups have replaced their spares.
	settleInterval = 500 * time.Millisecond
	maxSettleCount = 60
	// startMargin is the time before a fixed start in which the nodes are polled.
	startMargin = 2 * pollTimeout
)

// usage is the work of nodes in a period. Each member that applies a key counts it.
type usage struct {
	cpuTime                      time.Duration
	generatedKeys, refreshedKeys uint64
	// maxShareAge covers only the nodes that are current.
	maxShareAge time.Duration
}

func (u usage) addUsage(other usage) usage {
	return usage{u.cpuTime + other.cpuTime, u.generatedKeys + other.generatedKeys, u.refreshedKeys + other.refreshedKeys, max(u.maxShareAge, other.maxShareAge)}
}

// Meter measures the nodes' work across their restarts. Its methods must not run concurrently. The zero value measures no node.
type Meter struct {
	getStatus func(ctx context.Context, node int) (*client.NodeStatus, error)
	// counters holds each node's last answer, and usages its work since takeUsage.
	counters []client.Counters
	usages   []usage
}

// NewMeter returns a Meter that calls getStatus concurrently.
func NewMeter(nodeCount int, getStatus func(ctx context.Context, node int) (*client.NodeStatus, error)) Meter {
	return Meter{getStatus, make([]client.Counters, nodeCount), make([]usage, nodeCount)}
}

// pollNode skips a node that does not answer. Its next answer covers the gap.
func (m Meter) pollNode(ctx context.Context, node int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := m.getStatus(ctx, node)
	if err != nil {
		return
	}
	before, after := m.counters[node], status.Counters
	if hasRestarted := after.CPUTime < before.CPUTime; hasRestarted {
		before = client.Counters{}
	}
	latest := usage{after.CPUTime - before.CPUTime, after.GeneratedKeys - before.GeneratedKeys, after.RefreshedKeys - before.RefreshedKeys, 0}
	if status.State == client.NodeCurrent {
		latest.maxShareAge = status.OldestShareAge
	}
	m.counters[node], m.usages[node] = after, m.usages[node].addUsage(latest)
}

// takeUsage polls all nodes, and returns their work since the previous call.
func (m Meter) takeUsage(ctx context.Context) (total usage) {
	var polls sync.WaitGroup
	for node := range m.usages {
		polls.Go(func() { m.pollNode(ctx, node) })
	}
	polls.Wait()
	for _, nodeUsage := range m.usages {
		total = total.addUsage(nodeUsage)
	}
	clear(m.usages)
	return total
}

// startPolling polls each node once per pollInterval, evenly spread. The returned function stops that, and returns the work meanwhile.
func (m Meter) startPolling(ctx context.Context) (stopPolling func() usage) {
	m.takeUsage(ctx)
	pollContext, cancel := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	for node := range m.usages {
		pollers.Go(func() {
			for delay := pollInterval * time.Duration(node) / time.Duration(len(m.usages)); wait.Sleep(pollContext, delay) == nil; delay = pollInterval {
				m.pollNode(pollContext, node)
			}
		})
	}
	return func() usage {
		cancel()
		pollers.Wait()
		return m.takeUsage(ctx)
	}
}

// MeasureCreation returns the cost of createKeys. It also waits for the generation
// of spare shards, which belongs to this cost and not to the next measurement.
// NodeCPUS is 0 if most keys came from spares that were not replaced.
func (m Meter) MeasureCreation(ctx context.Context, keyCount int, createKeys func() error) (Cost, error) {
	m.takeUsage(ctx)
	startTime := time.Now()
	if err := createKeys(); err != nil {
		return Cost{}, err
	}
	cost, total := Cost{KeyCount: keyCount, DurationS: time.Since(startTime).Seconds()}, m.takeUsage(ctx)
	for i := 0; i < maxSettleCount && wait.Sleep(ctx, settleInterval) == nil; i++ {
		latest := m.takeUsage(ctx)
		if latest.generatedKeys == 0 {
			break
		}
		total = total.addUsage(latest)
	}
	if 2*int(total.generatedKeys/seat.Count) >= keyCount {
		cost.NodeCPUS = total.cpuTime.Seconds()
	}
	return cost, context.Cause(ctx)
}

// MeasureRefresh refreshes up to shardCount distinct shards that hold the keys, and returns the cost.
func (m Meter) MeasureRefresh(ctx context.Context, service Service, keys KeySet, shardCount int) (Cost, error) {
	m.takeUsage(ctx)
	startTime := time.Now()
	if err := refreshShards(ctx, service, keys, shardCount); err != nil {
		return Cost{}, err
	}
	duration := time.Since(startTime)
	// A refresh returns after 4 members, and a node publishes its counters with a delay.
	err := wait.Sleep(ctx, settleInterval)
	total := m.takeUsage(ctx)
	return Cost{KeyCount: int(total.refreshedKeys / seat.Count), DurationS: duration.Seconds(), NodeCPUS: total.cpuTime.Seconds()}, err
}

// CheckStartTime returns an error if startTime is set and too near for Run to poll the nodes.
func CheckStartTime(startTime time.Time) error {
	if remaining := time.Until(startTime); !startTime.IsZero() && remaining < startMargin {
		return fmt.Errorf("the start time is %v away, expected at least %v when the generator is ready; choose a later --start-at",
			remaining.Round(time.Millisecond), startMargin)
	}
	return nil
}
