package loadgen

import (
	"context"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// settleInterval is the time in which every live member reports a finished shard.
	// If it passes without a generated key, the groups have replaced their spares.
	settleInterval = 500 * time.Millisecond
	maxSettleCount = 60
	// startMargin is the time before a fixed start in which the nodes are polled.
	startMargin = 2 * pollTimeout
)

// MeasureCreation is CreateKeys with its cost. It also waits for the generation
// of spare shards, which belongs to this cost and not to the next measurement.
// NodeCPUS is 0 if most keys came from spares that were not replaced.
func (m *Meter) MeasureCreation(ctx context.Context, service Service, counts map[keyid.Scheme]int, onProgress func(keyCount int)) (KeySet, Cost, error) {
	before, startTime := m.ReadUsage(ctx), time.Now()
	keys, err := CreateKeys(ctx, service, counts, onProgress)
	if err != nil {
		return nil, Cost{}, err
	}
	cost := Cost{DurationS: time.Since(startTime).Seconds()}
	for _, count := range counts {
		cost.KeyCount += count
	}
	after := m.ReadUsage(ctx)
	for range maxSettleCount {
		if err := wait.Sleep(ctx, settleInterval); err != nil {
			return nil, Cost{}, err
		}
		latest := m.ReadUsage(ctx)
		if latest.GeneratedKeys == after.GeneratedKeys {
			break
		}
		after = latest
	}
	if usage := after.Subtract(before); 2*usage.GeneratedKeys >= cost.KeyCount {
		cost.NodeCPUS = usage.CPUTime.Seconds()
	}
	return keys, cost, nil
}

// MeasureRefresh is RefreshShards with its cost.
func (m *Meter) MeasureRefresh(ctx context.Context, service Service, keys KeySet, shardCount int) (Cost, error) {
	before, startTime := m.ReadUsage(ctx), time.Now()
	if err := RefreshShards(ctx, service, keys, shardCount); err != nil {
		return Cost{}, err
	}
	duration := time.Since(startTime)
	// A refresh returns after 4 members, and a node publishes its counters with a delay.
	if err := wait.Sleep(ctx, settleInterval); err != nil {
		return Cost{}, err
	}
	usage := m.ReadUsage(ctx).Subtract(before)
	return Cost{KeyCount: usage.RefreshedKeys, DurationS: duration.Seconds(), NodeCPUS: usage.CPUTime.Seconds()}, nil
}

// MeasureRun is Run with the nodes' CPU time and share age. It sets config.OnLoadEnd.
func (m *Meter) MeasureRun(ctx context.Context, config Config) (*Result, error) {
	if err := wait.Sleep(ctx, time.Until(config.StartTime.Add(-startMargin))); err != nil {
		return nil, err
	}
	before := m.ReadUsage(ctx)
	var usage Usage
	var maxShareAge time.Duration
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	stopPolling := m.StartPolling(pollContext)
	config.OnLoadEnd = func() {
		maxShareAge = stopPolling()
		usage = m.ReadUsage(ctx).Subtract(before)
	}
	result, err := Run(ctx, config)
	if err != nil {
		return nil, err
	}
	result.NodeCPUS, result.MaxShareAgeS = usage.CPUTime.Seconds(), maxShareAge.Seconds()
	return result, nil
}

// CheckStartTime returns an error if startTime is set and too near for MeasureRun.
func CheckStartTime(startTime time.Time) error {
	if remaining := time.Until(startTime); !startTime.IsZero() && remaining < startMargin {
		return fmt.Errorf("the start time is %v away, expected at least %v when the generator is ready; choose a later --start-at",
			remaining.Round(time.Millisecond), startMargin)
	}
	return nil
}
