package scheduler

import "sync"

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
		s.drainTasks(task)
	}
}

// SubmitTask is RunTask on one of workers.
func (s *Serializer) SubmitTask(workers Scheduler, task func()) {
	s.DelegateTask(workers.Submit, task)
}

// DelegateTask is RunTask on the goroutine to which submit passes its argument.
func (s *Serializer) DelegateTask(submit func(task func()), task func()) {
	if s.acquireOrEnqueue(task) {
		submit(func() { s.drainTasks(task) })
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

func (s *Serializer) drainTasks(task func()) {
	for {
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
}
