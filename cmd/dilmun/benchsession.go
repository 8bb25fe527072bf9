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

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

// benchSession is the state that the phases of one benchmark share.
type benchSession struct {
	*benchCommand
	app     *application
	service loadgen.SDKService
	meter   *loadgen.Meter
	// injector is nil unless the benchmark has faults.
	injector *loadgen.Injector
	config   loadgen.Config
	creation loadgen.Cost
}

// addSenders gives clients the connections that no SDK can make.
func (c *benchCommand) addSenders(app *application, clients *loadgen.ClientSet) error {
	if c.Agent != "" {
		for range max(c.Clients, 1) {
			clients.Senders = append(clients.Senders, loadgen.NewAgentSender(c.Interface, c.Agent))
		}
	} else if c.Interface == "http1" {
		profile, err := app.loadProfile()
		if err != nil {
			return err
		}
		if clients.Senders, err = loadgen.NewNodeSenders(c.Interface, profile); err != nil {
			return err
		}
	}
	if clients.Senders != nil {
		clients.NaiveAttemptCount = max(clients.NaiveAttemptCount, 1)
	}
	return nil
}

func (c *benchCommand) runBenchmark(ctx context.Context, app *application) (result *loadgen.Result, err error) {
	reduceCollections()
	options := client.Options{SkipSignatureVerification: true, DisableDirectSigning: c.Interface != "direct", Protocol: benchProtocols[c.Interface]}
	if c.NaiveAttempts > 0 {
		// A generated client has no timeout per attempt.
		options.Timeout = 2 * loadgen.NaiveTimeout
	}
	clients := &loadgen.ClientSet{NaiveAttemptCount: int(c.NaiveAttempts), OpenClient: func(ctx context.Context) (*client.Client, error) {
		return app.openClientWith(ctx, options)
	}}
	sdk, err := clients.OpenClient(ctx)
	if err != nil {
		return nil, err
	}
	defer sdk.Close()
	s := &benchSession{benchCommand: c, app: app, service: loadgen.SDKService{Client: sdk}}
	s.meter = loadgen.NewMeter(sdk.GetNodeCount(), s.service.ReadNode)
	clients.SDKService = s.service
	if c.Clients > 0 {
		clients.Clients = append(clients.Clients, sdk)
	}
	if err := c.addSenders(app, clients); err != nil {
		return nil, err
	}
	for len(clients.Clients) < c.Clients && clients.Senders == nil {
		other, err := clients.OpenClient(ctx)
		if err != nil {
			return nil, err
		}
		defer other.Close()
		other.Connect(ctx)
		for node := range other.GetNodeCount() {
			_, _ = other.GetNodeStatus(ctx, node) // This authenticates the connection, if the node is up.
		}
		clients.Clients = append(clients.Clients, other)
	}
	s.config = loadgen.Config{Service: clients, VerifyBacklog: c.VerifyBacklog}
	if c.StartAt != 0 {
		s.config.StartTime = time.Unix(c.StartAt, 0)
	}
	defer func() {
		if s.injector != nil {
			err = errors.Join(err, s.injector.Close())
		}
	}()
	prepareRun := s.prepareWorkload
	if c.Trace != "" {
		prepareRun = s.prepareTrace
	}
	if err := cmp.Or(loadgen.CheckStartTime(s.config.StartTime), s.checkKill()); err != nil {
		return nil, err
	}
	if err := prepareRun(ctx); err != nil {
		return nil, err
	}
	return s.measureRun(ctx)
}

func (s *benchSession) checkKill() error {
	for _, node := range s.Kill {
		if nodeCount := s.service.Client.GetNodeCount(); node < 0 || node >= nodeCount {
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
	s.config.Faults = s.injector
	return nil
}

func (s *benchSession) prepareTrace(ctx context.Context) error {
	trace, err := readFileWith(s.Trace, history.ReadTrace)
	if err != nil {
		return err
	}
	if nodeCount := s.service.Client.GetNodeCount(); trace.Header.NodeCount != nodeCount {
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
	if err := s.readKeyFile(); err != nil {
		return err
	}
	return s.selectKeys(ctx, trace.Header.KeyCounts)
}

func (s *benchSession) newWorkload() (*loadgen.Workload, error) {
	workload := &loadgen.Workload{
		Schedule: loadgen.NewConstantSchedule(s.Rate, s.Duration), Mix: s.Mix, SurgeOntoIdleKeys: s.SurgeOntoIdle,
		HotKeyRatePerS: s.HotKeyRate, CreateRatePerS: s.CreateRate, MessageBytes: s.MessageBytes, KillNodes: s.Kill, KillAt: s.KillAt,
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
	if err := s.readKeyFile(); err != nil {
		return err
	}
	if isDefaultMix := s.Scheme == 0 && len(s.Mix) == 0; isDefaultMix && len(s.config.Keys) > 0 {
		workload.Mix = loadgen.NewDefaultMix(slices.Collect(maps.Keys(s.config.Keys)))
	}
	counts := workload.Mix.SplitKeys(cmp.Or(s.Keys, defaultBenchKeyCount))
	if s.config.Keys != nil && s.Keys == 0 {
		for scheme := range counts {
			counts[scheme] = max(len(s.config.Keys[scheme]), 1)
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
	result, err := loadgen.Run(ctx, loadgen.Config{Service: s.config.Service, Keys: s.config.Keys, Events: warmup.GenerateEvents(counts)})
	if err != nil {
		return err
	}
	return checkValid(result)
}

// readKeyFile leaves config.Keys nil if there is no key file yet.
func (s *benchSession) readKeyFile() (err error) {
	if s.config.Keys, err = readFileWith(s.KeyFile, loadgen.ReadKeys); errors.Is(err, fs.ErrNotExist) {
		return checkWritable(s.KeyFile)
	}
	return err
}

// selectKeys sets config.Keys to the given number of keys per scheme: the first
// ones of the key file, or new ones.
func (s *benchSession) selectKeys(ctx context.Context, counts map[keyid.Scheme]int) (err error) {
	s.service.Client.Connect(ctx)
	if fileKeys := s.config.Keys; fileKeys != nil {
		s.config.Keys = loadgen.KeySet{}
		for scheme, count := range counts {
			if len(fileKeys[scheme]) < count {
				return fmt.Errorf("%s has %d %s keys, expected at least %d; use fewer keys or a new key file", s.KeyFile, len(fileKeys[scheme]), scheme, count)
			}
			s.config.Keys[scheme] = fileKeys[scheme][:count]
		}
		return nil
	}
	totalCount := 0
	for _, count := range counts {
		totalCount += count
	}
	bar := s.app.newProgressBar(totalCount, "creating keys")
	defer bar.Close()
	s.config.Keys, s.creation, err = s.meter.MeasureCreation(ctx, s.service, counts, func(keyCount int) { _ = bar.Add(keyCount) })
	if err != nil {
		return err
	}
	return writeOptionalFile(s.KeyFile, s.config.Keys.WriteKeys)
}

func (s *benchSession) measureRun(ctx context.Context) (result *loadgen.Result, err error) {
	var refresh loadgen.Cost
	if s.RefreshShards > 0 {
		if refresh, err = s.meter.MeasureRefresh(ctx, s.service, s.config.Keys, s.RefreshShards); err != nil {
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
	if s.GeneratorIndex == 0 {
		result, err = s.meter.MeasureRun(ctx, s.config)
	} else {
		result, err = loadgen.Run(ctx, s.config)
	}
	if err != nil {
		return nil, err
	}
	result.Creation, result.Refresh = s.creation, refresh
	return result, nil
}
