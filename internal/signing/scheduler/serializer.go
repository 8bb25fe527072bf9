package scheduler

import "sync"

// maxTasksPerTurn tasks of one Serializer run before its worker serves others. A peer could otherwise keep that worker by sending messages.
const maxTasksPerTurn = 16

// Serializer runs tasks one at a time, in order, without a goroutine of its
// own. Unlike a mutex it never blocks, and a task may add further tasks.
type Serializer struct {
	mutex     sync.Mutex
	isRunning bool
	tasks     []func()
}

// RunTask runs task on this goroutine, or leaves it to the one that is running tasks.
func (s *Serializer) RunTask(task func()) {
	if s.acquireOrEnqueue(task) {
		s.drainTasks(nil, false, task)
	}
}

// SubmitTask is RunTask on one of workers.
func (s *Serializer) SubmitTask(workers Scheduler, task func()) {
	if s.acquireOrEnqueue(task) {
		workers.Submit(func() { s.drainTasks(workers, false, task) })
	}
}

// DelegateTask is SubmitTask in the background, for a caller that postpones the call: submit must pass its argument to workers.SubmitBackground.
func (s *Serializer) DelegateTask(workers Scheduler, submit func(task func()), task func()) {
	if s.acquireOrEnqueue(task) {
		submit(func() { s.drainTasks(workers, true, task) })
	}
}

func (s *Serializer) acquireOrEnqueue(task func()) (isAcquired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning {
		s.tasks = append(s.tasks, task)
		return false
	}
	s.isRunning = true
	return true
}

// drainTasks runs all tasks on this goroutine if workers is nil.
func (s *Serializer) drainTasks(workers Scheduler, isBackground bool, task func()) {
	for count := 0; workers == nil || count < maxTasksPerTurn; count++ {
		task()
		s.mutex.Lock()
		if len(s.tasks) == 0 {
			s.isRunning = false
			s.mutex.Unlock()
			return
		}
		task, s.tasks[0], s.tasks = s.tasks[0], nil, s.tasks[1:]
		s.mutex.Unlock()
	}
	nextTask := task // A closure over task would move it to the heap in every call.
	if nextTurn := func() { s.drainTasks(workers, isBackground, nextTask) }; isBackground {
		workers.SubmitBackground(nextTurn)
	} else {
		workers.Submit(nextTurn)
	}
}
