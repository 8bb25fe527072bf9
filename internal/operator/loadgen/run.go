// Package loadgen sends open-loop load to a cluster, applies faults to a local
// one, verifies every signature and summarizes the latencies.
//
// Start at Run. Its events come from a history.Trace or from a Workload. A
// request is sent at its scheduled time whatever the state of earlier requests,
// and its latency counts from that time.
package loadgen

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// Error codes that the generator itself records.
const (
	// CodeGeneratorSaturated means that maxWorkerCount requests were in progress.
	CodeGeneratorSaturated apierror.Code = "generator_saturated"
	// CodeKeyNotCreated means that the creation of the request's key failed.
	CodeKeyNotCreated apierror.Code = "key_not_created"
)

const (
	// maxWorkerCount bounds the requests in progress: 2 s at 50,000 per second.
	maxWorkerCount = 100_000
	// maxSleep bounds the time for which the dispatcher ignores cancellation.
	maxSleep = 50 * time.Millisecond
)

// Service is the part of client.Client that a run uses.
type Service interface {
	CreateKeys(ctx context.Context, scheme keyid.Scheme, count int, options client.CreateOptions) ([]client.Key, error)
	Sign(ctx context.Context, keyID string, message []byte, options client.SignOptions) (*client.Signature, error)
	RefreshKey(ctx context.Context, keyID string) (*client.Key, error)
}

// Config describes one run.
type Config struct {
	Service Service
	// Keys exist before the run. A create_key event appends to them.
	Keys KeySet
	// Wallets says what the key of a create_key event gets.
	Wallets WalletOptions
	// Events must be in time order, and name only keys that exist or were created earlier.
	Events iter.Seq[history.Event]
	// ApplyFault is needed if Events has a fault. Calls for different nodes are concurrent.
	ApplyFault func(ctx context.Context, action history.Action, node int) error
	// StartTime is time 0 of Events; the zero value means now.
	StartTime time.Time
	// Duration is the divisor of rates; 0 means the time of the last event.
	Duration time.Duration
	// VerifyBacklog is the number of signatures that may wait for verification until
	// the run ends. Beyond it, verification competes with the requests for the CPU.
	VerifyBacklog int
	// History, if not nil, receives one history.Record per request.
	History io.Writer
	// Meter measures the nodes until the last answer.
	Meter Meter
	Floor Floor
}

// request is an event on its way to a worker.
type request struct {
	history.Event
	// sequence numbers the events, and determines the message.
	sequence uint64
	// key is filled in by the creation, if there is one.
	key *Key
	// creation is set if an event of this run creates key.
	creation *creation
}

// creation is the state of a create_key event. Closing done publishes the other fields.
type creation struct {
	done   chan struct{}
	key    Key
	doneUS int64
}

type runner struct {
	Config
	abort    context.CancelCauseFunc
	verifier *verifier
	// tasks counts the workers and the faults in progress.
	tasks sync.WaitGroup

	// Only the dispatcher uses these fields.
	idleWorkers chan request
	workerCount int
	creations   map[keyid.Scheme][]*creation
	// lastFaults holds, per node, a channel that is closed when its latest fault has been applied.
	lastFaults map[int]chan struct{}

	mutex  sync.Mutex
	result *Result
	// history is nil unless Config.History is set.
	history *json.Encoder
}

// Run sends the events, waits for all answers and verifies all signatures.
// Refusals and invalid signatures are part of the result. An error means that
// ctx ended, a fault could not be applied or the history could not be written.
func Run(ctx context.Context, config Config) (*Result, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	defer timer.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if err := wait.Sleep(ctx, time.Until(config.StartTime.Add(-startMargin))); err != nil {
		return nil, err
	}
	stopPolling := config.Meter.startPolling(ctx)
	now := time.Now()
	// The sum has a monotonic clock reading, so a step of the wall clock changes no latency.
	config.StartTime = now.Add(cmp.Or(config.StartTime, now).Sub(now))
	r := &runner{
		Config:      config,
		abort:       abort,
		verifier:    newVerifier(ctx, config.VerifyBacklog),
		idleWorkers: make(chan request),
		creations:   map[keyid.Scheme][]*creation{},
		lastFaults:  map[int]chan struct{}{},
		result:      &Result{Version: resultVersion, StartUnixMS: config.StartTime.UnixMilli(), DurationS: config.Duration.Seconds()},
	}
	historyBuffer := bufio.NewWriterSize(config.History, 1<<16)
	if config.History != nil {
		r.history = json.NewEncoder(historyBuffer)
	}
	cpuAtStart, stopFloor := processors.GetCPUTime(), r.startFloor(ctx)
	if err := r.dispatchEvents(ctx, timer); err != nil {
		abort(err)
	}
	close(r.idleWorkers)
	r.tasks.Wait()
	stopFloor()
	r.result.GeneratorCPUS = (processors.GetCPUTime() - cpuAtStart).Seconds()
	nodeUsage := stopPolling()
	r.result.NodeCPUS, r.result.MaxShareAgeS = nodeUsage.cpuTime.Seconds(), nodeUsage.maxShareAge.Seconds()
	r.result.InvalidCount, r.result.FirstInvalid = r.verifier.finishVerification()
	if err := cmp.Or(context.Cause(ctx), historyBuffer.Flush()); err != nil {
		return nil, err
	}
	return r.result, nil
}

func (r *runner) getTimeUS() int64 { return time.Since(r.StartTime).Microseconds() }

func (r *runner) dispatchEvents(ctx context.Context, timer *preciseTimer) error {
	var sequence uint64
	for event := range r.Events {
		for ctx.Err() == nil {
			remaining := time.Duration(event.AtUS-r.getTimeUS()) * time.Microsecond
			if remaining <= 0 {
				break
			}
			if err := timer.sleepFor(min(remaining, maxSleep)); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if r.Duration == 0 {
			r.result.DurationS = float64(event.AtUS) / 1e6
		}
		if event.Operation == history.OperationFault {
			r.dispatchFault(ctx, event)
			continue
		}
		request := request{Event: event, sequence: sequence}
		if err := r.resolveKey(&request); err != nil {
			return err
		}
		r.dispatchRequest(ctx, request)
		sequence++
	}
	return nil
}

func (r *runner) resolveKey(request *request) error {
	existing, created := r.Keys[request.Scheme], r.creations[request.Scheme]
	switch index := request.KeyIndex; {
	case request.Operation == history.OperationCreateKey:
		request.creation = &creation{done: make(chan struct{})}
		r.creations[request.Scheme] = append(created, request.creation)
	case index < 0 || index >= len(existing)+len(created):
		return fmt.Errorf("key_index is %d, but %d %s keys exist", index, len(existing)+len(created), request.Scheme)
	case index < len(existing):
		request.key = &existing[index]
		return nil
	default:
		request.creation = created[index-len(existing)]
	}
	request.key = &request.creation.key
	return nil
}

// dispatchRequest never blocks. Workers are reused, because growing a new
// goroutine's stack through the HTTP client costs more than the channel send.
func (r *runner) dispatchRequest(ctx context.Context, first request) {
	select {
	case r.idleWorkers <- first:
		return
	default:
	}
	if r.workerCount == maxWorkerCount {
		if first.creation != nil {
			first.key = &Key{} // The request has not waited for the creation that writes its key.
		}
		r.finishRequest(&first, &history.Record{}, r.getTimeUS(),
			apierror.New(CodeGeneratorSaturated, "%d requests are in progress", maxWorkerCount))
		return
	}
	r.workerCount++
	r.tasks.Go(func() {
		r.sendRequest(ctx, &first)
		for next := range r.idleWorkers {
			r.sendRequest(ctx, &next)
		}
	})
}

// dispatchFault keeps the order of the faults of one node, and lets different nodes proceed in parallel.
func (r *runner) dispatchFault(ctx context.Context, event history.Event) {
	for _, node := range event.Nodes {
		previous, done := r.lastFaults[node], make(chan struct{})
		r.lastFaults[node] = done
		r.tasks.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if ctx.Err() != nil {
				return
			}
			if err := r.ApplyFault(ctx, event.Action, node); err != nil {
				r.abort(err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.result.MaxFaultDelayUS = max(r.result.MaxFaultDelayUS, r.getTimeUS()-event.AtUS)
		})
	}
}
