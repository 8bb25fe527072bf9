package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

var discardLogger = slog.New(slog.DiscardHandler)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
}

// fakePlane counts the driver's calls, and fails while isDiskFull is set.
type fakePlane struct {
	controlPlane
	isDiskFull                                   atomic.Bool
	receivedCount, shutdownCount, remainingSteps atomic.Int64
	largestBatchSize                             atomic.Int64
	batchSize                                    int64
}

func (p *fakePlane) open() (controlPlane, error) {
	if p.isDiskFull.Load() {
		return nil, syscall.ENOSPC
	}
	return p, nil
}

func (p *fakePlane) Tick()          {}
func (p *fakePlane) IsIdle() bool   { return false }
func (p *fakePlane) Shutdown(error) { p.shutdownCount.Add(1) }

func (p *fakePlane) Receive(member.Envelope) {
	p.batchSize++
	p.receivedCount.Add(1)
}

func (p *fakePlane) Flush() (bool, error) {
	p.largestBatchSize.Store(max(p.largestBatchSize.Load(), p.batchSize))
	p.batchSize = 0
	if p.isDiskFull.Load() {
		return false, syscall.ENOSPC
	}
	return p.remainingSteps.Add(-1) > 0, nil
}

func (p *fakePlane) GetStatus() member.Status {
	status := member.Status{ShardCount: 1}
	status.Seats[0].State, status.Seats[1].State = member.StateCurrent, member.StateCurrent
	return status
}

func openFakeDriver(t *testing.T) (*driver, *fakePlane) {
	plane := &fakePlane{}
	d := newDriver(0, plane.open, func(member.Envelope) {}, discardLogger)
	d.reopenInterval = member.TickInterval
	require.NoError(t, d.tryOpenPlane())
	return d, plane
}

func callNoOperation(ctx context.Context, d *driver) error {
	_, err := callControlPlane(ctx, d, func(_ controlPlane, finish func(int, error)) { finish(0, nil) })
	return err
}

func TestStorageErrorIsReportedAndRetried(t *testing.T) {
	d, plane := openFakeDriver(t)
	d.start()
	plane.isDiskFull.Store(true)
	waitUntil(t, func() bool { return d.storageErrorCount.Load() >= 3 })

	status := d.getStatus()
	require.Equal(t, member.StateStorageFailed, status.Seats[0].State)
	require.Equal(t, member.StateUnreachable, status.Seats[1].State)
	require.Equal(t, []member.Alert{{Name: AlertStorageFailed, Message: syscall.ENOSPC.Error()}}, status.Alerts)
	require.Equal(t, apierror.Unavailable, apierror.GetCode(callNoOperation(t.Context(), d)))
	require.EqualValues(t, 1, plane.shutdownCount.Load())

	plane.isDiskFull.Store(false)
	waitUntil(t, func() bool { return d.getStatus().Seats[0].State == member.StateCurrent })
	require.NoError(t, callNoOperation(t.Context(), d))
	d.stop()
	require.EqualValues(t, 2, plane.shutdownCount.Load())
	require.Equal(t, apierror.Unavailable, apierror.GetCode(callNoOperation(t.Context(), d)))
}

func TestOnePeerCannotFillTheMessageQueue(t *testing.T) {
	d, plane := openFakeDriver(t)
	const quota = maxQueuedBytesPerPeer / minMessageCost
	for range 10 * quota {
		d.enqueueMessage(member.Envelope{From: 1, Payload: []byte{1}})
	}
	for range 3 {
		d.enqueueMessage(member.Envelope{From: 2, Payload: make([]byte, member.MaxMessageSize)})
	}
	require.EqualValues(t, 9*quota+1, d.droppedMessageCount.Load())

	d.start()
	waitUntil(t, func() bool { return plane.receivedCount.Load() == quota+2 })
	d.stop()
	require.Zero(t, d.queuedBytes[1].Load())
	require.InDelta(t, maxBatchSize, plane.largestBatchSize.Load(), 1)
}

func TestFlushIsRepeatedWithoutInput(t *testing.T) {
	d, plane := openFakeDriver(t)
	// At one step per tick, this would take longer than waitUntil allows.
	plane.remainingSteps.Store(10_000)
	d.start()
	defer d.stop()
	waitUntil(t, func() bool { return plane.remainingSteps.Load() <= 0 })
}

func TestStalledDriverDoesNotBlockReaders(t *testing.T) {
	d, _ := openFakeDriver(t)
	d.snapshot.Load().time = time.Now().Add(-stallTimeout)
	status := d.getStatus()
	require.Equal(t, AlertControlPlaneStalled, status.Alerts[0].Name)
	require.Equal(t, StateStalled, status.Seats[0].State)
	require.GreaterOrEqual(t, status.OldestShareAge, stallTimeout)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxQueuedCalls {
		require.ErrorIs(t, callNoOperation(ctx, d), context.Canceled)
	}
	require.Equal(t, apierror.Overloaded, apierror.GetCode(callNoOperation(t.Context(), d)))
}
