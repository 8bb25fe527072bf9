// Command independent checks the promises of the docs from outside. It starts a local cluster of 14 nodes, grows it to 21, records
// every request and result while it injects faults, and checks the record. It was written without reading the
// product's code; see journal/independent-check.md.
//
//	go run ./test/independent --binary ./dilmun --seed 1 --duration 6m
//
// With --fleet it uses nodes that run elsewhere, and injects no fault.
//
// The exit code is 0 without findings, 1 after a violation, 2 if the run failed, and 3 if the only findings
// coincide with stalls of this process.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type options struct {
	binary, outputDirectory         string
	seed                            uint64
	duration                        time.Duration
	ratePerSecond                   int
	scenarioNames, operatorKeyPaths []string
	fleetDirectory                  string
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "", "path of the dilmun binary")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the fault schedule and the workload")
	flag.DurationVar(&o.duration, "duration", 6*time.Minute, "minimum duration of the faults; every scenario runs at least once")
	flag.IntVar(&o.ratePerSecond, "rate", 120, "sign calls per second in the open loop")
	flag.StringVar(&o.outputDirectory, "output-directory", "", "new directory for the cluster and history.jsonl (default: a temporary one)")
	flag.Func("scenario", "run only this scenario, without the growth and the overload; repeatable", func(name string) error {
		if !slices.ContainsFunc(slices.Concat(scenarios, dataLossScenarios), func(s scenario) bool { return s.name == name }) {
			return errors.New("no scenario has this name")
		}
		o.scenarioNames = append(o.scenarioNames, name)
		return nil
	})
	flag.StringVar(&o.fleetDirectory, "fleet", "", "operator directory of a running test fleet, whose faults are injected from outside during --duration")
	flag.Func("operator-key", "with --fleet, the key file of an operator; repeat it for a quorum", func(path string) error {
		o.operatorKeyPaths = append(o.operatorKeyPaths, path)
		return nil
	})
	historyPath := flag.String("history", "", "check this history.jsonl instead of running a cluster")
	flag.Parse()
	log.SetFlags(log.Ltime | log.LUTC)

	var events []event
	var err error
	if *historyPath != "" {
		events, err = readHistory(*historyPath)
	} else {
		events, err = recordHistory(o)
	}
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	os.Exit(checkHistory(events).printReport(os.Stdout))
}

func recordHistory(o options) (events []event, err error) {
	if o.binary == "" || o.ratePerSecond <= 0 {
		return nil, errors.New("--binary is required, and --rate must be positive")
	}
	if o.fleetDirectory == "" {
		if err := enterNetworkNamespace(); err != nil {
			return nil, fmt.Errorf("enter a network namespace: %w", err)
		}
	}
	if o.outputDirectory == "" {
		o.outputDirectory, err = os.MkdirTemp("", "dilmun-independent-")
	} else {
		err = os.Mkdir(o.outputDirectory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(cmp.Or(o.fleetDirectory, filepath.Join(o.outputDirectory, "cluster")))
	if err != nil {
		return nil, err
	}
	log.Printf("seed %d, output in %s", o.seed, o.outputDirectory)
	c := &cluster{recorder: &recorder{}, binary: o.binary, directory: directory, isExternal: o.fleetDirectory != "", approvers: o.operatorKeyPaths,
		shardVersions: map[shardLocation]map[uint64]shardVersion{}}
	defer c.killCluster()
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-interrupts
		c.killCluster()
		os.Exit(2)
	}()
	if c.isExternal {
		c.addEvent(event{Op: "external"})
		err = checkFleetSettings(directory)
	} else {
		err = c.startCluster(initialGroupCount)
	}
	if err != nil {
		return nil, err
	}
	w, err := newWorkload(c)
	if err != nil {
		return nil, err
	}
	if !c.isExternal {
		defer w.removeWitnesses()
	}
	w.runPhases(o)
	events = c.copyEvents()
	return events, writeHistory(filepath.Join(o.outputDirectory, "history.jsonl"), events)
}

// newWorkload adds the credentials, and creates the owners and the first keys.
func newWorkload(c *cluster) (w *workload, err error) {
	w = &workload{sender: &sender{cluster: c}}
	if w.api, err = newJSONClient(c.directory, c.isExternal); err != nil {
		return nil, err
	}
	if w.admin, err = w.addCredential("checker", "create,sign,read,operate"); err != nil {
		return nil, err
	}
	if w.reader, err = w.addCredential("reader", "read"); err != nil {
		return nil, err
	}
	if w.creator, err = w.addCredential("creator", "create,read"); err != nil {
		return nil, err
	}
	if w.importer, err = w.addCredential("importer", "import,read"); err != nil {
		return nil, err
	}
	if w.tenant, err = w.addCredential("tenant", "create,sign,read,operate", "--namespace", tenantNamespace); err != nil {
		return nil, err
	}
	if err := w.writeOldProfile(); err != nil {
		return nil, err
	}
	for index, ownerType := range []string{ownerEd25519, ownerP256, ownerEd25519, ownerP256, ownerPasskey, ownerPasskey, ownerEd25519, ownerP256, ownerPasskey} {
		owner, err := newOwnerKey(c.directory, index, ownerType)
		if err != nil {
			return nil, err
		}
		w.owners = append(w.owners, owner)
	}
	w.owners, w.recoveryOwners = w.owners[:6], w.owners[6:]
	for _, owner := range [][]byte{nil, w.owners[1].publicKey} {
		for group := range initialGroupCount {
			for _, scheme := range schemes {
				result := w.sendRequest(event{Op: "create_keys", Route: routeJSON, Group: group, Scheme: scheme, Count: 1, NewOwner: owner})
				if result.Code != "" {
					return nil, fmt.Errorf("creating a %s key in group %d: %s", scheme, group, result.Detail)
				}
				w.storeKeys(result.Keys, true)
			}
		}
	}
	return w, nil
}

func (w *workload) runPhases(o options) {
	var streamCount uint64
	newRandom := func() *rand.Rand {
		streamCount++
		return rand.New(rand.NewPCG(o.seed, streamCount))
	}
	var observers, clients sync.WaitGroup
	observerContext, stopObservers := context.WithCancel(context.Background())
	observers.Go(func() { w.measureStalls(observerContext) })
	ctx, stopClients := context.WithCancel(context.Background())
	startClient := func(run func(*rand.Rand)) {
		random := newRandom()
		clients.Go(func() { run(random) })
	}
	order := slices.Clone(scenarios)
	newRandom().Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	isComplete := len(o.scenarioNames) == 0
	isExcluded := func(s scenario) bool { return !isComplete && !slices.Contains(o.scenarioNames, s.name) }
	order = slices.DeleteFunc(order, isExcluded)
	// Each group starts at another part of the order, so together they run all scenarios.
	partSize := (len(order) + groupCount - 1) / groupCount
	var injectors []*injector
	startGroup := func(group int) {
		for _, node := range listMembers(group) {
			observers.Go(func() { w.pollStatus(observerContext, node) })
		}
		startClient(func(random *rand.Rand) { w.runCreation(ctx, random, group) })
		startClient(func(random *rand.Rand) { w.runRefreshes(ctx, random) })
		startClient(func(random *rand.Rand) { w.runDeletion(ctx, random, group) })
		startClient(func(random *rand.Rand) { w.runSessions(ctx, random, group) })
		for range 4 {
			startClient(func(random *rand.Rand) { w.runLifecycle(ctx, random, group) })
		}
		for _, ending := range recoveryEndings {
			startClient(func(random *rand.Rand) { w.runRecovery(ctx, random, group, ending) })
		}
		injectors = append(injectors, &injector{workload: w, random: newRandom(), group: group,
			schedule: slices.Concat(order[group*partSize:], order[:group*partSize])})
	}

	w.exceedRateLimit(newRandom())
	var signing sync.WaitGroup
	signingContext, stopSigning := context.WithCancel(context.Background())
	signingRandom := newRandom()
	signing.Go(func() { w.runSigning(signingContext, signingRandom, o.ratePerSecond) })
	startClient(func(random *rand.Rand) { w.runRevocation(ctx, random) })
	startClient(func(random *rand.Rand) { w.runLabels(ctx, random) })
	startClient(func(random *rand.Rand) { w.runOwnerProbes(ctx, random) })
	startClient(func(random *rand.Rand) { w.runImports(ctx, random) })
	startClient(func(random *rand.Rand) { w.runNamespaces(ctx, random) })
	if !w.isExternal {
		startClient(func(random *rand.Rand) { w.runOperatorChanges(ctx, random) })
	}
	for group := range initialGroupCount {
		startGroup(group)
	}
	time.Sleep(5 * time.Second)
	deadline := time.Now().Add(o.duration)
	var isHealthy bool
	if w.isExternal {
		log.Printf("recording; end all faults by %s", deadline.UTC().Format(time.TimeOnly))
		time.Sleep(o.duration)
		isHealthy = w.expectCurrent(w.listNodes()...)
	} else if len(order) == 0 {
		time.Sleep(o.duration)
		isHealthy = true
	} else if !isComplete {
		isHealthy = runInjectors(injectors, len(order), deadline)
	} else if isHealthy = runInjectors(injectors, 2, time.Now().Add(o.duration/5)) && w.addGroups(newRandom()); isHealthy {
		for group := initialGroupCount; group < groupCount; group++ {
			startGroup(group)
		}
		isHealthy = w.overloadGroup(newRandom()) && runInjectors(injectors, partSize, deadline)
	}
	stopClients()
	clients.Wait()
	if lossOrder := slices.DeleteFunc(slices.Clone(dataLossScenarios), isExcluded); isHealthy && !w.isExternal && len(lossOrder) > 0 {
		isHealthy = runDataLossScenarios(injectors, lossOrder, newRandom())
	}
	stopSigning()
	signing.Wait()

	if isHealthy {
		log.Printf("signing with all %d keys", len(w.copyKeys()))
		w.repeatAllCreations(newRandom())
		finalImport := w.newImportRequest(newRandom())
		w.expectWithin(ruleImport, "an import succeeds while all members run", 30*time.Second, func() bool { return w.importKey(finalImport) })
		w.signWithAllKeys(newRandom())
		w.exceedWaitLimit(newRandom())
	}
	stopObservers()
	observers.Wait()
	if w.isExternal {
		return
	}
	for _, groupInjector := range injectors {
		w.stopNodes(listMembers(groupInjector.group)...)
	}
	for node := range len(injectors) * groupSize {
		w.collectAuditLog(node)
		output, err := os.ReadFile(w.getNodePath(node, "node.log"))
		w.requireSuccess(err)
		w.addEvent(event{Op: "expectation", Rule: ruleProcess, Node: node, Label: "stack traces in node.log",
			Expected: "0", Observed: strconv.Itoa(strings.Count(string(output), "\ngoroutine "))})
	}
}

// runDataLossScenarios runs each scenario once, on the groups in turn, and reports whether they recovered.
func runDataLossScenarios(injectors []*injector, order []scenario, random *rand.Rand) bool {
	firstGroup := random.IntN(len(injectors))
	for index, next := range order {
		groupInjector := injectors[(firstGroup+index)%len(injectors)]
		if groupInjector.schedule = []scenario{next}; !groupInjector.runSchedule(groupInjector.runCount+1, time.Time{}) {
			return false
		}
	}
	return true
}

// runInjectors runs the schedules concurrently, and reports whether every group recovered.
func runInjectors(injectors []*injector, minCount int, deadline time.Time) bool {
	var schedules sync.WaitGroup
	var hasFailed atomic.Bool
	for _, groupInjector := range injectors {
		schedules.Go(func() {
			if !groupInjector.runSchedule(minCount, deadline) {
				hasFailed.Store(true)
			}
		})
	}
	schedules.Wait()
	return !hasFailed.Load()
}
