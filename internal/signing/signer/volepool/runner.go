package volepool

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
)

const (
	// sliceStepCount steps between two calls of a job's yield take about half a millisecond.
	sliceStepCount = 12
	// slicePause separates the slices of a peer's setups while no session waits.
	slicePause = 6 * time.Millisecond
)

// setupJob is the base OT computation for one setup message. It takes up to 3
// ms, so it runs as a coroutine, in slices between which other signing tasks run.
type setupJob struct {
	setup *pairSetup
	// compute runs without the mutex, and returns the function that stores its result under it.
	compute     func(yield func()) (storeLocked func())
	storeLocked func()
	runSlice    func() (struct{}, bool)
}

// setupRunner runs one peer's jobs, one at a time.
type setupRunner struct {
	// sliceMutex is held during a slice, and taken before Pool.mutex.
	sliceMutex sync.Mutex

	// These fields are guarded by Pool.mutex.
	jobs        []*setupJob
	current     *setupJob
	isScheduled bool
	// pauseTimer is set during a pause between slices.
	pauseTimer scheduler.Timer
}

func (p *Pool) queueSetupJobLocked(setup *pairSetup, compute func(yield func()) (storeLocked func())) {
	setup.state = setupComputing
	runner := &p.links[setup.peer].runner
	runner.jobs = append(runner.jobs, &setupJob{setup: setup, compute: compute})
	if !runner.isScheduled {
		p.scheduleSliceLocked(setup.peer)
	}
}

func (p *Pool) scheduleSliceLocked(peer seat.Index) {
	runner := &p.links[peer].runner
	runner.isScheduled = runner.current != nil || len(runner.jobs) > 0
	if !runner.isScheduled || p.isClosed {
		return
	}
	if p.isUrgentLocked(peer) {
		p.addEffectLocked(func() { p.submitSlice(peer) })
	} else {
		runner.pauseTimer = p.host.Scheduler.AfterFunc(slicePause, func() { p.submitSlice(peer) })
	}
}

func (p *Pool) submitSlice(peer seat.Index) {
	p.host.Scheduler.Submit(func() { erase.CallFrequent(func() { p.runSetupSlice(peer) }) })
}

// resumePriorityRunnersLocked ends the pause of each runner that has become urgent.
func (p *Pool) resumePriorityRunnersLocked() {
	for peer := range p.getPeers().All() {
		if runner := &p.links[peer].runner; runner.pauseTimer != nil && p.isUrgentLocked(peer) {
			if runner.pauseTimer.Stop() {
				p.addEffectLocked(func() { p.submitSlice(peer) })
			}
			runner.pauseTimer = nil
		}
	}
}

// isUrgentLocked reports whether a peer's jobs run without pauses.
func (p *Pool) isUrgentLocked(peer seat.Index) bool {
	return slices.ContainsFunc(p.links[peer].setups, func(setup *pairSetup) bool { return setup.isUrgent && setup.state == setupComputing })
}

func (p *Pool) runSetupSlice(peer seat.Index) {
	runner := &p.links[peer].runner
	runner.sliceMutex.Lock()
	p.mutex.Lock()
	if runner.current == nil && len(runner.jobs) > 0 {
		runner.current, runner.jobs = runner.jobs[0], runner.jobs[1:]
	}
	job := runner.current
	runner.pauseTimer = nil
	p.mutex.Unlock()
	isFinished := job != nil && !job.resumeJob()
	p.updateState(func() {
		if isFinished {
			runner.current = nil
			job.storeLocked()
		}
		p.scheduleSliceLocked(peer)
		runner.sliceMutex.Unlock()
	})
}

// drainSetupJob ends the coroutine of a closed pool, which erases its result.
func (p *Pool) drainSetupJob(peer seat.Index) {
	for isRunning := true; isRunning; {
		p.runSetupSlice(peer)
		p.updateState(func() { isRunning = p.links[peer].runner.current != nil })
	}
}

// resumeJob runs one slice, and reports whether the job needs another.
func (j *setupJob) resumeJob() bool {
	if j.runSlice == nil {
		// Every job runs to its end, so the coroutine needs no stop function.
		j.runSlice, _ = iter.Pull(func(yield func(struct{}) bool) {
			stepCount := 0
			// The coroutine is another goroutine, which the caller's erasure does not cover.
			erase.CallFrequent(func() {
				j.storeLocked = j.compute(func() {
					if stepCount++; stepCount%sliceStepCount == 0 {
						yield(struct{}{})
					}
				})
			})
		})
	}
	_, isRunning := j.runSlice()
	return isRunning
}
