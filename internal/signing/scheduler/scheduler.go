// Package scheduler supplies the signing plane with time and concurrency.
package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
)

// Scheduler is the signing plane's only source of time and concurrency. A simulator
// that implements it with one event queue, seeds crypto/rand and calls
// StartSign runs it deterministically on a single goroutine.
type Scheduler interface {
	Now() time.Time
	// AfterFunc runs task after delay, unless the timer is stopped first.
	AfterFunc(delay time.Duration, task func()) Timer
	// Submit runs a CPU-bound task soon. It neither blocks nor runs task itself.
	Submit(task func())
	// SubmitBackground is Submit for a precomputation, which the other tasks may overtake. A long one calls processors.YieldToForeground between its steps.
	SubmitBackground(task func())
}

// Timer is a pending call of Scheduler.AfterFunc.
type Timer interface {
	Stop() bool
}

// System uses the system clock, and a new goroutine per task.
type System struct{}

func (System) Now() time.Time { return time.Now() }

func (System) AfterFunc(delay time.Duration, task func()) Timer {
	return time.AfterFunc(delay, task)
}

func (System) Submit(task func()) { go task() }

func (System) SubmitBackground(task func()) { go task() }

// workerQueueLength exceeds the number of tasks that the peers' memory budgets admit.
const workerQueueLength = 1 << 15

// WriteBatch is transport.WriteBatch.
type WriteBatch interface {
	HoldWrites()
	ReleaseWrites()
}

// WorkerPool is the default Scheduler. A fixed number of workers keeps signing in FIFO order and leaves the runtime's queues
// short for the network readers. Background tasks may use every CPU, because they yield it to all other goroutines.
type WorkerPool struct {
	System
	// Writes may be set before the first task.
	Writes                             WriteBatch
	tasks, backgroundTasks             chan func()
	stopped                            chan struct{}
	workers                            sync.WaitGroup
	workerCount, backgroundWorkerCount atomic.Int64
}

// StartWorkerPool starts the workers. The caller must call StopWorkers.
func StartWorkerPool() *WorkerPool {
	pool := &WorkerPool{tasks: make(chan func(), workerQueueLength), backgroundTasks: make(chan func(), workerQueueLength), stopped: make(chan struct{})}
	pool.addWorkers()
	return pool
}

// addWorkers starts one worker per CPU, and the background workers. It also follows a CPU quota that is raised later.
func (p *WorkerPool) addWorkers() {
	for count := p.workerCount.Load(); count < int64(processors.GetMaxCount()) && p.workerCount.CompareAndSwap(count, count+1); count++ {
		p.workers.Go(p.runWorker)
	}
	for count := p.backgroundWorkerCount.Load(); count < getMaxBackgroundWorkerCount() && p.backgroundWorkerCount.CompareAndSwap(count, count+1); count++ {
		p.workers.Go(p.runBackgroundWorker)
	}
}

// getMaxBackgroundWorkerCount follows the processors that run now. A single one polls the network only after every worker has yielded, so it gets one.
// Several get spare workers, because a thread that finds no goroutine sleeps, and the kernel may then wake it on a busy core.
func getMaxBackgroundWorkerCount() int64 { return 2*int64(runtime.GOMAXPROCS(0)) - 1 }

func (p *WorkerPool) runTask(task func()) {
	task()
	processors.ObserveLoad()
	p.addWorkers()
}

// runBatchedTask holds the writes of a task of Submit while others wait. The worker that runs the last one releases them.
func (p *WorkerPool) runBatchedTask(task func()) {
	if p.Writes != nil && len(p.tasks) > 0 {
		p.Writes.HoldWrites()
	}
	p.runTask(task)
	if p.Writes != nil && len(p.tasks) == 0 {
		p.Writes.ReleaseWrites()
	}
}

func (p *WorkerPool) runWorker() {
	for {
		select {
		case task := <-p.tasks:
			p.runBatchedTask(task)
		case <-p.stopped:
			return
		}
	}
}

func (p *WorkerPool) runBackgroundWorker() {
	for {
		select {
		case task := <-p.backgroundTasks:
			processors.YieldToForeground()
			p.runTask(task)
			if count := p.backgroundWorkerCount.Load(); count > getMaxBackgroundWorkerCount() && p.backgroundWorkerCount.CompareAndSwap(count, count-1) {
				return
			}
		case <-p.stopped:
			return
		}
	}
}

// StopWorkers runs the queued tasks, which erase the secrets of their sessions.
func (p *WorkerPool) StopWorkers() {
	close(p.stopped)
	if p.workers.Wait(); p.Writes != nil {
		p.Writes.ReleaseWrites()
	}
	for len(p.tasks)+len(p.backgroundTasks) > 0 {
		select {
		case task := <-p.tasks:
			task()
		case task := <-p.backgroundTasks:
			task()
		}
	}
}

func (p *WorkerPool) Submit(task func()) {
	select {
	case p.tasks <- task:
	default:
		go task()
	}
}

func (p *WorkerPool) SubmitBackground(task func()) {
	select {
	case p.backgroundTasks <- task:
	default:
		go task()
	}
}
