package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

const maxGroupKeyCount = groupstate.MaxShardCount * topology.MaxShardSize

// benchSession is the state that the phases of one benchmark share.
type benchSession struct {
	*benchCommand
	app     *application
	clients *loadgen.ClientSet
	// injector is nil unless the benchmark has faults.
	injector *loadgen.Injector
	config   loadgen.Config
	creation loadgen.Cost
	// keys holds all keys of the key file, and all that the benchmark has created.
	keys loadgen.KeySet
}

func (c *benchCommand) runBenchmark(ctx context.Context, app *application) (result *loadgen.Result, err error) {
	if c.Concurrency < 1 || c.Concurrency > maxBenchConcurrency {
		return nil, fmt.Errorf("--concurrency is %d, expected 1 to %d", c.Concurrency, maxBenchConcurrency)
	}
	profile, err := app.loadProfile()
	if err != nil {
		return nil, err
	}
	clients, err := loadgen.OpenClients(ctx, loadgen.ClientConfig{
		Profile: profile, Interface: c.Interface, AgentSocket: c.Agent, ClientCount: c.Clients, NaiveAttemptCount: int(c.NaiveAttempts),
	})
	if err != nil {
		return nil, err
	}
	s := &benchSession{benchCommand: c, app: app, clients: clients}
	s.config = loadgen.Config{Service: clients, VerifyBacklog: c.VerifyBacklog, Meter: loadgen.NewMeter(clients.GetNodeCount(), clients.GetNodeStatus)}
	s.config.Wallets = loadgen.WalletOptions{Owner: c.Owner, HasLabel: c.Labels, HasRequestID: c.RequestIDs}
	if s.config.Floor.RatePerS = c.FloorRate; c.FloorRate > 0 {
		if s.config.Floor.Topology, err = loadgen.ReadTopology(profile); err != nil {
			return nil, err
		}
	}
	if c.StartAt != 0 {
		s.config.StartTime = time.Unix(c.StartAt, 0)
	}
	if err := cmp.Or(loadgen.CheckStartTime(s.config.StartTime), s.checkKill()); err != nil {
		return nil, err
	}
	if s.keys, err = readFileWith(s.KeyFile, loadgen.ReadKeys); errors.Is(err, fs.ErrNotExist) {
		s.keys, err = loadgen.KeySet{}, checkWritable(s.KeyFile)
	}
	if err != nil {
		return nil, err
	}
	prepareRun := s.prepareWorkload
	if c.Trace != "" {
		prepareRun = s.prepareTrace
	}
	if err := prepareRun(ctx); err != nil {
		return nil, err
	}
	if s.injector != nil {
		defer func() { err = errors.Join(err, s.injector.Close()) }()
	}
	return s.measureRun(ctx)
}

func (s *benchSession) checkKill() error {
	for _, node := range s.Kill {
		if nodeCount := s.clients.GetNodeCount(); node < 0 || node >= nodeCount {
			return fmt.Errorf("--kill names node %d, expected 0 to %d", node, nodeCount-1)
		}
	}
	switch {
	case s.KillAt != 0 && (len(s.Kill) == 0 || s.Trace != ""):
		return errors.New("--kill-at needs --kill, and does not apply to --trace")
	case s.KillAt == 0 && (s.Fault != history.ActionKill || s.FaultDuration != 0):
		return errors.New("--fault and --fault-duration need --kill-at")
	case len(s.Kill) > 0:
		return s.openInjector()
	}
	return nil
}

func (s *benchSession) openInjector() error {
	cluster, err := s.app.openLocalCluster()
	if err != nil {
		return fmt.Errorf("faults need a local cluster: %w", err)
	}
	s.injector = loadgen.NewInjector(cluster)
	s.config.ApplyFault = s.injector.ApplyFault
	return nil
}

func (s *benchSession) prepareTrace(ctx context.Context) error {
	trace, err := readFileWith(s.Trace, history.ReadTrace)
	if err != nil {
		return err
	}
	if nodeCount := s.clients.GetNodeCount(); trace.Header.NodeCount != nodeCount {
		return fmt.Errorf("the trace has node_count %d, but the cluster has %d nodes; use `dilmun cluster up --nodes %[1]d`", trace.Header.NodeCount, nodeCount)
	}
	if trace.HasFaults() {
		if err := s.openInjector(); err != nil {
			return err
		}
	}
	if trace.HasAction(history.ActionIsolate) {
		if err := loadgen.CheckIsolation(); err != nil {
			return err
		}
	}
	s.config.Events = slices.Values(trace.Events)
	return s.selectKeys(ctx, trace.Header.KeyCounts)
}

func (s *benchSession) newWorkload() (*loadgen.Workload, error) {
	workload := &loadgen.Workload{
		Schedule: loadgen.NewConstantSchedule(s.Rate, s.Duration), Mix: s.Mix, SurgeOntoIdleKeys: s.SurgeOntoIdle,
		HotKeyRatePerS: s.HotKeyRate, HotKeyScheme: s.HotKeyScheme, CreateRatePerS: s.CreateRate, MessageBytes: s.MessageBytes, KillNodes: s.Kill, KillAt: s.KillAt,
		Fault: s.Fault, FaultDuration: s.FaultDuration,
		Seed: s.Seed, GeneratorIndex: s.GeneratorIndex, GeneratorCount: s.GeneratorCount,
	}
	if s.Distribution == "zipf" {
		workload.ZipfExponent = s.ZipfExponent
	}
	if s.Scheme != 0 {
		workload.Mix = loadgen.Mix{s.Scheme: 1}
	} else if len(s.Mix) == 0 {
		workload.Mix = loadgen.NewDefaultMix(keyid.Schemes)
	}
	if s.Keys < 0 || s.Keys > history.MaxKeyCount {
		return nil, fmt.Errorf("--keys is %d, expected 1 to %d", s.Keys, history.MaxKeyCount)
	}
	if s.Schedule != "" {
		var err error
		if workload.Schedule, err = loadgen.ParseSchedule(s.Schedule); err != nil {
			return nil, err
		}
	}
	return workload, workload.Validate()
}

func (s *benchSession) prepareWorkload(ctx context.Context) error {
	workload, err := s.newWorkload()
	if err != nil {
		return err
	}
	if isDefaultMix := s.Scheme == 0 && len(s.Mix) == 0; isDefaultMix && len(s.keys) > 0 {
		workload.Mix = loadgen.NewDefaultMix(slices.Collect(maps.Keys(s.keys)))
	}
	counts := workload.Mix.SplitKeys(cmp.Or(s.Keys, defaultBenchKeyCount))
	if len(s.keys) > 0 && s.Keys == 0 {
		for scheme := range counts {
			counts[scheme] = max(len(s.keys[scheme]), 1)
		}
	}
	if err := s.selectKeys(ctx, counts); err != nil {
		return err
	}
	s.config.Events, s.config.Duration = workload.GenerateEvents(counts), workload.Schedule.GetDuration()
	if s.Warmup <= 0 {
		return nil
	}
	warmup := *workload
	warmup.Schedule, warmup.KillNodes = loadgen.NewConstantSchedule(workload.Schedule[0].RatePerS, s.Warmup), nil
	result, err := loadgen.Run(ctx, loadgen.Config{Service: s.config.Service, Keys: s.config.Keys, Wallets: s.config.Wallets, Events: warmup.GenerateEvents(counts)})
	if err != nil {
		return err
	}
	s.keys.AddKeys(result.CreatedKeys...)
	return checkValid(result)
}

// selectKeys sets config.Keys to the first keys of each scheme, and creates those that the key file lacks.
func (s *benchSession) selectKeys(ctx context.Context, counts map[keyid.Scheme]int) error {
	missingCounts, totalCount, totalMissingCount := map[keyid.Scheme]int{}, 0, 0
	for scheme, count := range counts {
		missingCounts[scheme] = max(count-len(s.keys[scheme]), 0)
		totalCount, totalMissingCount = totalCount+count, totalMissingCount+missingCounts[scheme]
	}
	s.clients.Connect(ctx)
	if groupCount := s.clients.GetGroupCount(); totalCount > groupCount*maxGroupKeyCount {
		return fmt.Errorf("the benchmark needs %d keys, but %d groups hold at most %d; use fewer keys or more groups", totalCount, groupCount, groupCount*maxGroupKeyCount)
	}
	if totalMissingCount > 0 {
		if err := s.createKeys(ctx, missingCounts, totalMissingCount); err != nil {
			return err
		}
	}
	s.config.Keys = loadgen.KeySet{}
	for scheme, count := range counts {
		s.config.Keys[scheme] = s.keys[scheme][:count]
	}
	reduceCollections()
	return nil
}

func (s *benchSession) createKeys(ctx context.Context, counts map[keyid.Scheme]int, totalCount int) (err error) {
	if s.GeneratorCount > 1 && s.KeyFile != "" {
		return fmt.Errorf("%s lacks %d keys; create them with one generator first", s.KeyFile, totalCount)
	}
	bar := s.app.newProgressBar(totalCount, "creating keys")
	defer bar.Close()
	creator := &loadgen.Creator{Service: s.clients, Wallets: s.config.Wallets, Concurrency: s.Concurrency, OnProgress: func(keyCount int) { _ = bar.Add(keyCount) }}
	if s.KeyFile != "" {
		var file *os.File
		if file, err = os.OpenFile(s.KeyFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		creator.KeyFile = file
	}
	s.creation, err = s.config.Meter.MeasureCreation(ctx, totalCount, func() error { return creator.CreateKeys(ctx, s.keys, counts) })
	if len(creator.Latencies.Buckets) > 0 {
		s.creation.Latencies = &creator.Latencies
	}
	return err
}

func (s *benchSession) measureRun(ctx context.Context) (result *loadgen.Result, err error) {
	var refresh loadgen.Cost
	if s.RefreshShards > 0 {
		if refresh, err = s.config.Meter.MeasureRefresh(ctx, s.clients, s.config.Keys, s.RefreshShards); err != nil {
			return nil, err
		}
	}
	if s.KillAt == 0 {
		for _, node := range s.Kill {
			if err := s.injector.ApplyFault(ctx, history.ActionKill, node); err != nil {
				return nil, err
			}
		}
	}
	if s.History != "" {
		var file *os.File
		if file, err = os.Create(s.History); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		s.config.History = file
	}
	if err := loadgen.CheckStartTime(s.config.StartTime); err != nil {
		return nil, err
	}
	if s.GeneratorIndex != 0 {
		s.config.Meter = loadgen.Meter{}
	}
	if result, err = loadgen.Run(ctx, s.config); err != nil {
		return nil, err
	}
	result.Creation, result.Refresh = s.creation, refresh
	if s.CheckKeys {
		s.keys.AddKeys(result.CreatedKeys...)
		result.KeyCheck, err = loadgen.CheckKeys(ctx, s.clients, s.keys, s.Concurrency)
	}
	return result, err
}
