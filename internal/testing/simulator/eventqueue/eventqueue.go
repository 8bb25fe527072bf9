// Package eventqueue orders tasks by simulated time, and those of one instant
// by the order in which they were added. Only tests and the simulator may import it.
package eventqueue

import (
	"container/heap"
	"time"
)

// Event is a scheduled task. It implements scheduler.Timer.
type Event struct {
	Time   time.Duration
	serial uint64
	// task is nil once the event has run or was stopped.
	task func()
}

// NewTimer returns an event that belongs to no queue. The caller decides when it runs.
func NewTimer(task func()) *Event { return &Event{task: task} }

// Stop reports whether it prevented the task from running.
func (e *Event) Stop() bool {
	wasPending := e.task != nil
	e.task = nil
	return wasPending
}

// RunTask runs the task, unless the event was stopped.
func (e *Event) RunTask() {
	if task := e.task; e.Stop() {
		task()
	}
}

// Queue is empty as the zero value. It is not safe for concurrent use.
type Queue struct {
	events     eventHeap
	lastSerial uint64
}

// AddEvent schedules task for the time at.
func (q *Queue) AddEvent(at time.Duration, task func()) *Event {
	q.lastSerial++
	added := &Event{Time: at, serial: q.lastSerial, task: task}
	heap.Push(&q.events, added)
	return added
}

// PopEvent removes the first event, or returns nil if none is due by deadline.
func (q *Queue) PopEvent(deadline time.Duration) *Event {
	if len(q.events) == 0 || q.events[0].Time > deadline {
		return nil
	}
	return heap.Pop(&q.events).(*Event)
}

// eventHeap implements heap.Interface.
type eventHeap []*Event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*Event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].Time < h[j].Time || h[i].Time == h[j].Time && h[i].serial < h[j].serial
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
