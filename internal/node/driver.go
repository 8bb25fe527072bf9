package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/base/wakeup"
	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// maxQueuedBytesPerPeer bounds the control messages of one peer that wait for
	// the driver. Each counts as at least minMessageCost, which bounds their number.
	maxQueuedBytesPerPeer = 2 * member.MaxMessageSize
	minMessageCost        = 16 << 10
	maxQueuedCalls        = 1024
	// maxBatchSize bounds the inputs that share one Flush.
	maxBatchSize = 256
	// maxHeartbeatSize exceeds the messages of an idle group. A larger one may start milliseconds of work.
	maxHeartbeatSize = 512

	statusInterval = 100 * time.Millisecond
)

// controlPlane is an open member.Member with its stores.
type controlPlane interface {
	eventloop.Member
	Receive(member.Envelope)
	Submit(context.Context, *auth.Request, func(member.Reply))
	GetState() (*groupstate.State, error)
	ProposeCommand(*groupstate.Command)
	GetStatus() member.Status
	CheckShardHolders() (lostShards []uint32, areOthersHeld bool)
	AdoptSignedTopology(*topology.Signed) error
	ProposeCandidate(*topology.Signed)
	ProposeGroupStart(group uint16)
	CompareBranch(*groupstate.RestorePart) (groupstate.RestoreComparison, error)
	SyncTopology() (topology.Receipt, error)
	ListRosterLinks(afterVersion uint64) ([]roster.Link, error)
	ProveRoster(memberKey roster.Key) (*rosterproof.Part, error)
	ReleaseShares(*auth.Request, *roster.Signatures) (*importshare.Release, error)
	Attest(digest [32]byte) (rosterVersion uint64, signature []byte, err error)
	// Shutdown closes the member and its stores. cause is the error that Flush returned, or nil.
	Shutdown(cause error)
}

// driver owns the one goroutine that uses the control plane. It queues the inputs, and runs the event loop in real time.
type driver struct {
	seat      seat.Index
	openPlane func() (controlPlane, error)
	// observeMessage receives the messages while plane is nil.
	observeMessage func(member.Envelope)
	logger         *slog.Logger
	reopenInterval time.Duration

	messages    chan member.Envelope
	queuedBytes [seat.Count]atomic.Int64
	// calls receive nil while the control plane is closed.
	calls             chan func(controlPlane)
	stopping, stopped chan struct{}

	snapshot                               atomic.Pointer[statusSnapshot]
	droppedMessageCount, storageErrorCount atomic.Uint64
	stepDurations                          prometheus.Histogram

	// The fields below belong to the goroutine. plane is nil after a storage error.
	loop      *eventloop.Loop
	plane     controlPlane
	lastError error
	// rescueError is set while files are missing, and the last update of their rescue copy has failed.
	rescueError error
}

func newDriver(self seat.Index, openPlane func() (controlPlane, error), observeMessage func(member.Envelope), logger *slog.Logger) *driver {
	d := &driver{
		seat: self, openPlane: openPlane, observeMessage: observeMessage, logger: logger, reopenInterval: eventloop.ReopenInterval,
		messages: make(chan member.Envelope, seat.Count*maxQueuedBytesPerPeer/minMessageCost),
		calls:    make(chan func(controlPlane), maxQueuedCalls),
		stopping: make(chan struct{}), stopped: make(chan struct{}),
		stepDurations: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "dilmun_control_step_seconds", Help: "Time in which the control plane handled one batch of inputs, and no other.", Buckets: []float64{0.01, 0.03, 0.1, 0.3, 1, 3},
		}),
	}
	d.snapshot.Store(&statusSnapshot{time: time.Now()})
	return d
}

// tryOpenPlane opens the control plane. After an error, the running driver tries again.
func (d *driver) tryOpenPlane() error {
	d.loop = eventloop.New(eventloop.Config{
		GetUptime: systemClock{}.GetUptime, OpenMember: d.openMember, OnFailure: d.handleFailure, ReopenInterval: d.reopenInterval,
		ExtendInterval: wakeup.ExtendInterval,
	})
	return d.loop.OpenMember()
}

func (d *driver) openMember() (eventloop.Member, error) {
	plane, err := d.openPlane()
	if err != nil {
		return nil, err
	}
	if d.lastError != nil {
		d.logger.Info("reopened the stores")
	}
	d.plane = plane
	d.publishStatus()
	return plane, nil
}

func (d *driver) handleFailure(err error) {
	if d.plane != nil {
		d.plane.Shutdown(err)
	}
	if d.lastError == nil || d.lastError.Error() != err.Error() {
		d.logger.Error("storage failed; this node takes no part in its group's log until its stores reopen", "error", err)
	}
	d.storageErrorCount.Add(1)
	d.plane, d.lastError = nil, err
	d.publishStatus()
}

func (d *driver) start() { go d.run() }

// startTask implements member.Config.StartTask.
func (d *driver) startTask(task func()) {
	go func() {
		task()
		select {
		case d.calls <- func(controlPlane) {}:
		default: // The queued calls cause a Flush too.
		}
	}()
}

// stop ends the goroutine and closes the control plane.
func (d *driver) stop() {
	close(d.stopping)
	<-d.stopped
}

func (d *driver) run() {
	defer close(d.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	stepStart := time.Now()
	for {
		timer.Reset(d.loop.RunIteration() - systemClock{}.GetUptime())
		processors.ObserveLoad()
		if d.plane != nil && time.Since(d.snapshot.Load().time) >= statusInterval {
			d.publishStatus()
		}
		d.stepDurations.Observe(time.Since(stepStart).Seconds())
		select {
		case <-d.stopping:
			if d.plane != nil {
				d.plane.Shutdown(nil)
				d.plane = nil
			}
			return
		case <-timer.C:
			stepStart = time.Now()
		case envelope := <-d.messages:
			stepStart = time.Now()
			d.deliverMessage(envelope)
		case call := <-d.calls:
			stepStart = time.Now()
			call(d.plane)
		}
		d.drainInputs()
	}
}

func (d *driver) drainInputs() {
	for range maxBatchSize {
		select {
		case envelope := <-d.messages:
			d.deliverMessage(envelope)
		case call := <-d.calls:
			call(d.plane)
		default:
			return
		}
	}
}

func getMessageCost(envelope member.Envelope) int64 {
	return int64(max(len(envelope.Payload), minMessageCost))
}

// enqueueMessage never blocks. It drops the message if its sender has used up its quota.
func (d *driver) enqueueMessage(envelope member.Envelope) {
	if cost := getMessageCost(envelope); d.queuedBytes[envelope.From].Add(cost) > maxQueuedBytesPerPeer {
		d.queuedBytes[envelope.From].Add(-cost)
		d.droppedMessageCount.Add(1)
		return
	}
	d.messages <- envelope
}

func (d *driver) deliverMessage(envelope member.Envelope) {
	d.queuedBytes[envelope.From].Add(-getMessageCost(envelope))
	if len(envelope.Payload) > maxHeartbeatSize {
		processors.PrepareLongTask()
	}
	if d.plane != nil {
		d.plane.Receive(envelope)
	} else {
		d.observeMessage(envelope)
	}
}

// callControlPlane runs operation on the driver's goroutine and waits until it
// calls finish, which it must do exactly once. If ctx ends first, the operation
// may still take effect.
func callControlPlane[T any](ctx context.Context, d *driver, operation func(plane controlPlane, finish func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	var zero T
	outcomes := make(chan outcome, 1)
	call := func(plane controlPlane) {
		switch {
		case ctx.Err() != nil:
		case plane == nil:
			outcomes <- outcome{err: apierror.New(apierror.Unavailable, "the storage of this node has failed; use another member of the group")}
		default:
			operation(plane, func(value T, err error) { outcomes <- outcome{value, err} })
		}
	}
	select {
	case d.calls <- call:
	default:
		return zero, apierror.New(apierror.Overloaded, "%d requests wait for the control plane of this node; retry later", maxQueuedCalls)
	}
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		return zero, ctx.Err()
	case <-d.stopped:
		return zero, apierror.New(apierror.Unavailable, "this node is stopping; use another member of the group")
	}
}
