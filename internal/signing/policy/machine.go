// Package policy decides, for one coordinator and one group, which requests start, which signers each
// attempt has, when an attempt is hedged or replaced, and why a request is refused.
//
// A Machine is passive: it has no timer, goroutine, cryptography or I/O. Package coordinator feeds it events
// and executes its actions. journal/signing-policy.md lists each rule with the test that fails without it.
package policy

import (
	"container/heap"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// RequestTimeout is admission.RequestTimeout.
const RequestTimeout = admission.RequestTimeout

// minPauseDuration exceeds the scheduling delay of a busy process.
const minPauseDuration = retry.MaxHedgeDelay

// Config holds the parameters of a Machine.
type Config struct {
	// OwnSeat is empty on a client.
	OwnSeat seat.Set
	// Seed is random. It makes coordinators prefer different signers, and keeps a reply to an earlier boot from matching an attempt.
	Seed uint64
	// Budget pays for hedges and fallbacks.
	Budget *retry.Budget
}

// Machine is the state of the policy. It is not safe for concurrent use.
type Machine struct {
	// outageTime is the last time at which a request waited while 4 members were missing.
	outageTime time.Time
	// resumeTime is the end of this coordinator's last pause. watchTime, unless it is zero, is a member's Tick after its last request, whose delay shows one.
	resumeTime, watchTime time.Time
	pauseDuration         time.Duration
	// fallbackTime is that of the last fallback.
	fallbackTime time.Time

	config Config
	// now and actions belong to the running call of HandleEvent.
	now     time.Time
	actions []Action
	// lastID numbers attempts and probes.
	lastID uint64

	peers     [seat.Count]peer
	failures  failureTable
	estimates [keyid.ECDSA + 1]estimate
	// lastSigners gave the last signature that had rounds. ticketSigners, unless it is empty, is the distant set whose tickets the coordinator holds.
	lastSigners, ticketSigners seat.Set

	// runningCounts holds, by signer set, the attempts that are not over.
	runningCounts [seat.Full + 1]int

	// flows grows only with the credentials that the operator has signed.
	flows    map[flowID]*flow
	requests map[uint64]*request
	attempts map[uint64]*attempt
	schedule requestHeap
}

// NewMachine returns a Machine that knows nothing about the members.
func NewMachine(config Config) *Machine {
	return &Machine{config: config, lastID: config.Seed >> 1, flows: map[flowID]*flow{}, requests: map[uint64]*request{}, attempts: map[uint64]*attempt{}}
}

// HandleEvent returns the actions that the caller must execute, in order. now must not decrease.
func (m *Machine) HandleEvent(now time.Time, event Event) []Action {
	m.now, m.actions = now, nil
	m.detectPause()
	event.applyTo(m)
	for len(m.schedule) > 0 && !m.schedule[0].wakeTime.After(now) {
		m.advanceRequest(m.schedule[0])
	}
	return m.actions
}

// detectPause takes a Tick that is overdue for a pause of this process, in which it could not hear the members.
func (m *Machine) detectPause() {
	if deadline := m.GetNextDeadline(); !deadline.IsZero() && m.now.Sub(deadline) >= minPauseDuration {
		m.resumeTime, m.pauseDuration = m.now, m.now.Sub(deadline)
		for index := range m.GetSilentMembers(0).All() {
			m.peers[index].silentSince = m.peers[index].silentSince.Add(m.pauseDuration)
		}
	}
	if !m.now.Before(m.watchTime) {
		m.watchTime = time.Time{}
	}
}

// GetNextDeadline returns the time of the next Tick, or the zero time if none is needed.
func (m *Machine) GetNextDeadline() time.Time {
	if len(m.schedule) == 0 {
		return m.watchTime
	}
	return m.schedule[0].wakeTime
}

// IsRunning reports whether an attempt can still give a signature.
func (m *Machine) IsRunning(attemptID uint64) bool {
	return m.attempts[attemptID] != nil && !m.attempts[attemptID].isOver
}

// Usage is what a Machine holds for its requests. It is zero when none is in progress.
type Usage struct{ RequestCount, AttemptCount, PendingReplyCount int }

// GetUsage returns the current Usage.
func (m *Machine) GetUsage() Usage {
	usage := Usage{RequestCount: len(m.requests), AttemptCount: len(m.attempts)}
	for index := range m.peers {
		usage.PendingReplyCount += m.peers[index].load
	}
	return usage
}

func (m *Machine) addAction(action Action) { m.actions = append(m.actions, action) }

func (m *Machine) generateID() uint64 {
	m.lastID++
	return m.lastID
}

func (Tick) applyTo(*Machine) {}

func (e Cancellation) applyTo(m *Machine) {
	if r := m.requests[e.RequestID]; r != nil {
		m.finishRequest(r, 0, apierror.New(apierror.Unavailable, "the request was cancelled or this node is shutting down; use another member of the group"))
	}
}

func (e Message) applyTo(m *Machine) {
	switch e.Kind {
	case wire.KindReply:
		m.handleReply(e.From, e.Message)
	case wire.KindStart:
		if f := m.flows[flowID{e.Request.CredentialID, e.Scheme}]; f != nil && e.HasShed && !m.config.OwnSeat.Has(e.From) {
			f.recordPeerOverload(e.From, m.now)
		}
	case wire.KindStallReport:
		m.handleStallReport(e.From, e.Message)
	}
	m.recordMessage(e.From, e.Message)
}

func (e Fault) applyTo(m *Machine) {
	for member := range e.Members.All() {
		m.failures.addFailure(seat.NewSet(member), FlagPeriod, m.now)
	}
	m.failAttempt(e.AttemptID, e.Members)
}

func (e Disconnection) applyTo(m *Machine) {
	m.peers[e.Member].recordDisconnection(m.now)
	m.failAttempt(e.AttemptID, seat.NewSet(e.Member))
}

// wakeRequest makes advanceRequest run at wakeTime, or at the end of a survey before it.
func (m *Machine) wakeRequest(r *request, wakeTime time.Time) {
	if r.wakeTime = wakeTime; m.now.Before(m.failures.surveyTime) && m.failures.surveyTime.Before(wakeTime) {
		r.wakeTime = m.failures.surveyTime
	}
	heap.Fix(&m.schedule, r.heapIndex)
}

// requestHeap holds all requests, by wakeTime and then by ID.
type requestHeap []*request

func (h requestHeap) Len() int { return len(h) }

func (h requestHeap) Less(i, j int) bool {
	return h[i].wakeTime.Before(h[j].wakeTime) || h[i].wakeTime.Equal(h[j].wakeTime) && h[i].ID < h[j].ID
}

func (h requestHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *requestHeap) Push(element any) {
	r, _ := element.(*request)
	r.heapIndex, *h = len(*h), append(*h, r)
}

func (h *requestHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}
