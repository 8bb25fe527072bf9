package simulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const (
	// loadCPUCount is the number of CPUs that the 7 members share. The group then signs 4,500 times
	// per second for coordinating clients, and 1,100 times for others.
	loadCPUCount         = 2
	usualLoad, surgeLoad = 0.8, 2
	warmUpTime           = 500 * time.Millisecond
	// Service must be normal for recoveryCheckTime, from recoveryTime after the end of a fault (P9).
	recoveryTime      = 2 * time.Second
	recoveryCheckTime = time.Second
	// normalLatency bounds 99% of the requests of a normal service.
	normalLatency = 100 * time.Millisecond
	// A client without an SDK repeats a failed request on any member after naiveRetryDelay, whatever the error.
	naiveRetryCount = 2
	naiveRetryDelay = 50 * time.Millisecond
	// NaiveTimeout is the deadline of `dilmun bench --naive-attempts`.
	NaiveTimeout = 2 * time.Second
)

// LoadFault is the cause of the outage in a load test.
type LoadFault string

// The faults. The first three affect LoadScenario.Seats.
const (
	LoadPause     LoadFault = "pause"
	LoadKill      LoadFault = "kill"
	LoadPartition LoadFault = "partition"
	// LoadSurge offers twice the capacity.
	LoadSurge LoadFault = "surge"
	// LoadCorruption makes LoadScenario.Seats corrupt, and does not end.
	LoadCorruption LoadFault = "corruption"
	LoadNoFault    LoadFault = "none"
)

// LoadFaults lists the faults that end.
var LoadFaults = []LoadFault{LoadPause, LoadKill, LoadPartition, LoadSurge}

// LoadScenario is one fault of a group that signs at 80% of its capacity.
type LoadScenario struct {
	// CoordinatorCount is the number of clients that coordinate as the Go SDK does.
	// With 0, members coordinate, and their clients retry naively.
	CoordinatorCount int
	Fault            LoadFault
	Seats            seat.Set
	Duration         time.Duration
	// Timeout, unless it is 0, ends the retries of a request to the members. Without one, every request
	// of a pause gets all its attempts afterwards, so the time to recover grows with the pause.
	Timeout time.Duration

	// The zero values of the following fields select Ed25519 on one network, with loadCPUCount, usualLoad and normalLatency.

	Scheme keyid.Scheme
	// Capacity slows the CPUs to that many signatures per second.
	Capacity float64
	// Load is the offered fraction of the capacity.
	Load       float64
	MaxLatency time.Duration
	// HasRegions adds signingtest.GetRegionDelay to each message.
	HasRegions bool
	// HasHandshakes makes each connection of a client cost round trips and CPU time.
	HasHandshakes bool
	// Deviation is what Seats do during LoadCorruption.
	Deviation signingtest.Deviation
	// KnownIssue, unless it is empty, is the title of the open bug by which requests fail after recoveryTime.
	KnownIssue string
}

// loadResult is the end of one request, with all its retries.
type loadResult struct {
	startedAt, latency time.Duration
	err                error
}

// load sends requests at random times, whatever the group answers.
type load struct {
	*run
	LoadScenario
	clients []*directClient
	// offeredLoad is a multiple of capacity, which is in signatures per second.
	offeredLoad, capacity float64
	results               []loadResult
	corruptSeats          seat.Set
}

// RunLoadScenario requires normal service within recoveryTime of the fault's end, in a simulation that charges CPU time.
func RunLoadScenario(t *testing.T, seed uint64, scenario LoadScenario) *Group {
	l, checkAt := runLoad(t, seed, scenario)
	l.requireNormalService(checkAt)
	l.CountMark("recovery under load: " + string(scenario.Fault))
	return l.Group
}

// CheckRecoveryLatency runs scenario, and returns an error if the p99 latency from recoveryTime after the fault exceeds normalLatency.
func CheckRecoveryLatency(t *testing.T, seed uint64, scenario LoadScenario) error {
	l, checkAt := runLoad(t, seed, scenario)
	if _, _, p99 := l.summarizeResults(checkAt, l.now); p99 > normalLatency {
		return fmt.Errorf("the p99 latency of seed %d is %s, expected at most %s", seed, p99, normalLatency)
	}
	return nil
}

// runLoad returns the time from which service must be normal.
func runLoad(t *testing.T, seed uint64, scenario LoadScenario) (*load, time.Duration) {
	g := StartGroup(t, Options{Seed: seed, Settings: topology.Settings{ShardSize: 16}})
	g.Logf("scenario %+v", scenario)
	scenario.Scheme, scenario.Load = cmp.Or(scenario.Scheme, keyid.Ed25519), cmp.Or(scenario.Load, usualLoad)
	g.Nodes[0].CreateKeys(scenario.Scheme, 8)
	g.WaitForConvergence(convergenceTimeout)
	l := &load{run: &run{Group: g}, LoadScenario: scenario, offeredLoad: scenario.Load}
	l.connectClients()
	signatureCost := directSignatureCost
	if scenario.Scheme == keyid.ECDSA {
		signatureCost = ecdsaSignatureCost
	}
	if scenario.CoordinatorCount == 0 {
		signatureCost += memberSignatureCost - directSignatureCost
	}
	g.CPUSlowdown, l.capacity = float64(seat.Count)/loadCPUCount, loadCPUCount/signatureCost.Seconds()
	if scenario.Capacity > 0 {
		g.CPUSlowdown, l.capacity = g.CPUSlowdown*l.capacity/scenario.Capacity, scenario.Capacity
	}
	l.scheduleRequest()
	g.AdvanceTime(warmUpTime)

	undo := l.injectLoadFault()
	g.AdvanceTime(scenario.Duration)
	undo()
	g.Logf("the fault ends")
	checkAt := g.now + recoveryTime
	g.AdvanceTime(checkAt - g.now + recoveryCheckTime)
	l.offeredLoad = 0
	g.WaitUntil(callTimeout, "answers to all requests", func() bool { return l.openCallCount == 0 })
	return l, checkAt
}

// connectClients creates the clients, and applies the scenario's regions and corruption to all messages.
func (l *load) connectClients() {
	l.Intercept = func(p *Packet) bool {
		if l.HasRegions {
			p.Delay += signingtest.GetRegionDelay(p.From.Seat, p.To.Seat)
		}
		if p.IsSigning {
			p.Payload = l.alterPayload(p.From.Seat, p.Payload)
		}
		return p.Payload != nil
	}
	for range l.CoordinatorCount {
		c := l.newDirectClient()
		l.clients, c.hasHandshakes, c.alterPayload = append(l.clients, c), l.HasHandshakes, l.alterPayload
		for index, node := range l.Nodes {
			if l.HasRegions {
				c.delays[index] = signingtest.GetRegionDelay(clientSeat, node.Seat)
			}
			if l.HasHandshakes {
				l.ScheduleTask(l.DrawDuration(0, redialInterval), func() { c.maintainConnection(node) })
			}
		}
	}
	if l.HasHandshakes {
		l.AdvanceTime(2 * redialInterval)
	}
}

// alterPayload charges the sender of an ECDSA message, and applies the deviation of a corrupt one.
func (l *load) alterPayload(from seat.Index, payload []byte) []byte {
	var m wire.Message
	if l.Scheme != keyid.ECDSA || !l.Nodes[from].IsRunning() || wire.IsPrecomputation(payload) || !m.Decode(slices.Clone(payload)) {
		return payload
	}
	if l.Nodes[from].process.chargeMessage(&m); l.corruptSeats.Has(from) {
		if _, isSent := l.Deviation.AlterMessage(&m); !isSent {
			return nil
		}
	}
	return m.Encode()
}

func drawLoadScenario(random *rand.Rand) LoadScenario {
	scenario := LoadScenario{
		CoordinatorCount: []int{0, 1, 20}[random.IntN(3)], Fault: LoadFaults[random.IntN(len(LoadFaults))],
		Duration: 100*time.Millisecond + time.Duration(random.Int64N(int64(3*time.Second))),
	}
	if scenario.CoordinatorCount == 0 {
		scenario.Timeout = NaiveTimeout
	}
	for _, index := range random.Perm(seat.Count)[random.IntN(seat.Count):] {
		scenario.Seats = scenario.Seats.With(seat.Index(index))
	}
	return scenario
}

func (l *load) injectLoadFault() (undo func()) {
	forEachNode := func(action func(*Node)) {
		for index := range l.Seats.All() {
			action(l.Nodes[index])
		}
	}
	switch l.Fault {
	case LoadPause:
		forEachNode((*Node).Pause)
		return func() { forEachNode((*Node).Resume) }
	case LoadKill:
		forEachNode((*Node).Kill)
		return func() { forEachNode((*Node).Start) }
	case LoadPartition:
		l.IsolateSeats(l.Seats)
		l.BlockedFromClients = l.Seats
		return l.HealPartitions
	case LoadSurge:
		l.offeredLoad = surgeLoad
	case LoadCorruption:
		l.corruptSeats = l.Seats
	}
	return func() { l.offeredLoad = l.Load }
}

func (l *load) scheduleRequest() {
	l.ScheduleTask(time.Duration(l.Random.ExpFloat64()/(l.offeredLoad*l.capacity)*float64(time.Second)), func() {
		if l.offeredLoad > 0 {
			l.sendLoadRequest()
			l.scheduleRequest()
		}
	})
}

func (l *load) sendLoadRequest() {
	// The first keys are the busiest.
	key := l.AcknowledgedKeys[l.Random.IntN(1+l.Random.IntN(len(l.AcknowledgedKeys)))]
	request, startedAt := l.NewSignRequest(key.ID), l.now
	l.openCallCount++
	finish := func(err error) {
		l.openCallCount--
		l.results = append(l.results, loadResult{startedAt: startedAt, latency: l.now - startedAt, err: err})
	}
	if len(l.clients) == 0 {
		l.sendToMembers(request, startedAt, naiveRetryCount, finish)
		return
	}
	// As in the SDK, a request ends with the first signature of the signers and the fallback, or when both have failed.
	client, openCount := drawElement(l.run, l.clients), 1
	var cancel func()
	finishPath := func(err error) {
		if openCount--; openCount == 0 || openCount > 0 && err == nil {
			openCount = 0
			finish(err)
			cancel()
		}
	}
	call, cancel := client.startCall(request, func() {
		openCount++
		l.CountMark("fallback to a member")
		l.sendToMembers(request, startedAt, 0, func(err error) {
			client.budget.EndFallback(err)
			finishPath(err)
		})
	})
	call.OnDone = func() { finishPath(call.Err) }
}

func (l *load) sendToMembers(request *auth.Request, startedAt time.Duration, retryCount int, finish func(error)) {
	call := l.Nodes[l.drawSeat()].StartCall(request)
	call.OnDone = func() {
		if call.Err == nil || retryCount == 0 || l.Timeout > 0 && l.now+naiveRetryDelay >= startedAt+l.Timeout {
			finish(call.Err)
		} else {
			l.ScheduleTask(naiveRetryDelay, func() { l.sendToMembers(request, startedAt, retryCount-1, finish) })
		}
	}
}

// summarizeResults returns the errors and the p99 latency of the requests that started in an interval.
func (l *load) summarizeResults(from, until time.Duration) (count int, errs []error, p99 time.Duration) {
	var latencies []time.Duration
	for _, result := range l.results {
		if result.startedAt >= from && result.startedAt < until {
			if latencies = append(latencies, result.latency); result.err != nil {
				errs = append(errs, result.err)
			}
		}
	}
	slices.Sort(latencies)
	if len(latencies) > 0 {
		p99 = latencies[len(latencies)*99/100].Round(time.Millisecond)
	}
	return len(latencies), errs, p99
}

// requireNormalService requires a signature for every request from checkAt on, and 99% of them within normalLatency.
func (l *load) requireNormalService(checkAt time.Duration) {
	for from := l.results[0].startedAt; from < checkAt+recoveryCheckTime; from += warmUpTime {
		count, errs, p99 := l.summarizeResults(from, from+warmUpTime)
		l.Logf("load from %s: %d requests, %d failed, p99 %s", from.Round(time.Millisecond), count, len(errs), p99)
	}
	maxLatency := cmp.Or(l.MaxLatency, normalLatency)
	count, errs, p99 := l.summarizeResults(checkAt, l.now)
	totalCount, allErrs, _ := l.summarizeResults(0, l.now)
	l.t.Logf("%d of all %d requests failed; after the recovery time %d of %d, with a p99 of %s", len(allErrs), totalCount, len(errs), count, p99)
	if l.KnownIssue != "" {
		testenv.ExpectFailure(l.t, l.KnownIssue, func(t require.TestingT) { require.Zero(t, len(errs)) })
	} else if len(errs) > 0 || p99 > maxLatency {
		l.Failf("P9: %s after %+v, %d of %d requests failed and the p99 latency is %s, expected 0 and at most %s: %v",
			recoveryTime, l.LoadScenario, len(errs), count, p99, maxLatency, errs[:min(len(errs), 1)])
	}
}
