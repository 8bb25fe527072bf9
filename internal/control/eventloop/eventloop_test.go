package eventloop

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
)

type fakeMember struct {
	isIdle, hasMore bool
	err             error
	tickCount       int
}

func (m *fakeMember) Tick()                { m.tickCount++ }
func (m *fakeMember) IsIdle() bool         { return m.isIdle }
func (m *fakeMember) Flush() (bool, error) { return m.hasMore, m.err }

func TestDeadlines(t *testing.T) {
	const busy, idle, failedAt = member.TickInterval, member.IdleTickInterval, time.Second
	var now time.Duration
	var fake fakeMember
	var failures []error
	loop := New(Config{
		GetUptime: func() time.Duration { return now }, OpenMember: func() (Member, error) { return &fake, fake.err },
		OnFailure: func(err error) { failures = append(failures, err) }, ReopenInterval: ReopenInterval,
	})
	for _, step := range []struct {
		name              string
		now               time.Duration
		member            fakeMember
		expectedDeadline  time.Duration
		expectedTickCount int
	}{
		{"an idle member ticks late", 0, fakeMember{isIdle: true}, idle, 0},
		{"an input moves the tick forward", 1, fakeMember{}, busy, 0},
		{"the tick stays when the member is idle again", 2, fakeMember{isIdle: true}, busy, 0},
		{"more work needs no input", 3, fakeMember{hasMore: true}, 3, 0},
		{"the tick is due", busy, fakeMember{isIdle: true}, busy + idle, 1},
		{"the flush fails", failedAt, fakeMember{err: syscall.EIO}, failedAt + ReopenInterval, 1},
		{"an input does not reopen the member", failedAt + 1, fakeMember{}, failedAt + ReopenInterval, 0},
		{"reopening fails", failedAt + ReopenInterval, fakeMember{err: syscall.ENOSPC}, failedAt + 2*ReopenInterval, 0},
		{"reopening succeeds", failedAt + 2*ReopenInterval, fakeMember{}, failedAt + 2*ReopenInterval + busy, 0},
	} {
		now, fake = step.now, step.member
		require.Equal(t, step.expectedDeadline, loop.RunIteration(), step.name)
		require.Equal(t, step.expectedTickCount, fake.tickCount, step.name)
	}
	require.Equal(t, []error{syscall.EIO, syscall.ENOSPC}, failures)
}
