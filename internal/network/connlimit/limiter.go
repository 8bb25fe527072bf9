// Package connlimit bounds the descriptors, memory and CPU time that accepted
// connections use before they authenticate. A node or an agent has one Limiter for all its
// listeners. journal/connection-limits.md has the reasons and the measurements.
//
// The Limiter evicts instead of refusing, so a client that authenticates
// promptly never waits for one that does not. It never evicts or delays an
// authenticated connection.
package connlimit

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
)

const (
	// maxTotalSize bounds the estimated memory of all unauthenticated connections, in bytes.
	// It must exceed the charge for the largest request, a topology in JSON.
	maxTotalSize = 16 << 20
	// A connection is not evicted for a newer one of its listener before these ages. A
	// client sends its first bytes at once, and needs a round trip after the answer.
	minAcceptedLifetime = 25 * time.Millisecond
	minAnsweredLifetime = 250 * time.Millisecond
	// cpuShare is the part of the CPUs that the handshakes of one listener may use, and likewise the other work of its unauthenticated connections.
	cpuShare = 0.2
	// maxBurstTime is the CPU time that an idle listener may use at once.
	maxBurstTime = 50 * time.Millisecond
)

// Limiter is safe for concurrent use. Its zero value is ready to use.
type Limiter struct {
	// GetDescriptorLimit replaces the process's RLIMIT_NOFILE unless it is nil. Unauthenticated
	// connections get a quarter of it, and the authenticated ones of a listener half.
	GetDescriptorLimit func() int

	mutex        sync.Mutex
	queues       []*queue
	evictedCount uint64
}

// queue holds the unauthenticated connections of one listener at one stage.
type queue struct {
	// connections holds *Conn values, oldest first.
	connections list.List
	size        int
	minLifetime time.Duration
}

type listener struct {
	net.Listener
	limiter *Limiter
	// cpuBudget has one token per microsecond. Accepts and reads wait for it in one order. Key exchanges
	// have their own, so that a client which waits for one is accepted and hears of the node.
	cpuBudget *rate.Limiter
	// An HTTP/1.1 client opens a connection for each request that finds none idle, so those wait apart from the others.
	multiplexedHandshakes, http1Handshakes handshakeQueue
	decoding                               *semaphore.Weighted
	// The Limiter's mutex guards the fields below. A connection moves from accepted to
	// answered at the first write, so silent connections do not displace handshakes.
	accepted, answered queue
	authenticatedCount int
}

// LimitListener returns a listener whose connections are *Conn values. inner must be a TCP or Unix listener.
func (l *Limiter) LimitListener(inner net.Listener) net.Listener {
	limited := &listener{Listener: inner, limiter: l, decoding: semaphore.NewWeighted(maxDecodingSize), cpuBudget: newCPUBudget()}
	limited.http1Handshakes.budget = newCPUBudget()
	limited.multiplexedHandshakes.budget = limited.http1Handshakes.budget
	limited.accepted.minLifetime, limited.answered.minLifetime = minAcceptedLifetime, minAnsweredLifetime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queues = append(l.queues, &limited.accepted, &limited.answered)
	return limited
}

func newCPUBudget() *rate.Limiter {
	tokensPerSecond := cpuShare * float64(processors.GetMaxCount()) * float64(time.Second.Microseconds())
	return rate.NewLimiter(rate.Limit(tokensPerSecond), int(maxBurstTime.Microseconds()))
}

// GetCounts returns the number of unauthenticated connections that are open, and of those that were evicted.
func (l *Limiter) GetCounts() (openCount int, evictedCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, q := range l.queues {
		openCount += q.connections.Len()
	}
	return openCount, l.evictedCount
}

func (l *Limiter) getDescriptorLimit() int {
	if l.GetDescriptorLimit != nil {
		return l.GetDescriptorLimit()
	}
	return GetProcessDescriptorLimit()
}

// GetProcessDescriptorLimit returns RLIMIT_NOFILE.
func GetProcessDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}

// findVictim returns nil if the unauthenticated connections are within both limits. Otherwise it
// returns the oldest connection of the queue that uses most of the exceeded one. It needs the mutex.
func (l *Limiter) findVictim(maxCount int) *Conn {
	count, size, longest, largest := 0, 0, l.queues[0], l.queues[0]
	for _, q := range l.queues {
		count, size = count+q.connections.Len(), size+q.size
		if q.connections.Len() > longest.connections.Len() {
			longest = q
		}
		if q.size > largest.size {
			largest = q
		}
	}
	switch {
	case size > maxTotalSize:
		return largest.connections.Front().Value.(*Conn)
	case count > maxCount:
		return longest.connections.Front().Value.(*Conn)
	}
	return nil
}

// evictConnections returns when the limits hold. It waits for a victim of
// acceptor, which may be nil, to reach its minLifetime; the kernel's backlog holds newer connections meanwhile.
func (l *Limiter) evictConnections(acceptor *listener, maxCount int) {
	for {
		l.mutex.Lock()
		victim := l.findVictim(maxCount)
		isSpared := victim != nil && victim.listener == acceptor && time.Since(victim.acceptTime) < victim.queue.minLifetime
		l.mutex.Unlock()
		switch {
		case victim == nil:
			return
		case isSpared:
			time.Sleep(time.Millisecond)
		default:
			victim.evict()
		}
	}
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	time.Sleep(l.chargeTime(systemCallTime))
	c := &Conn{socket: inner.(socket), listener: l, acceptTime: time.Now(), size: acceptedSize}
	c.queued, c.endQueued = context.WithCancel(context.Background())
	l.limiter.mutex.Lock()
	c.joinQueue(&l.accepted)
	l.limiter.mutex.Unlock()
	l.limiter.evictConnections(l, l.limiter.getDescriptorLimit()/4)
	return c, nil
}

// chargeTime returns the delay after which the listener's share of the CPUs covers cpuTime.
func (l *listener) chargeTime(cpuTime time.Duration) time.Duration {
	return l.cpuBudget.ReserveN(time.Now(), int(min(cpuTime, maxBurstTime).Microseconds())).Delay()
}
