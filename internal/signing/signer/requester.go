package signer

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// memoryBudget bounds the bytes of the queued or buffered messages of one member, or of all connections of one credential.
const memoryBudget = 32 << 20

// accounts hold what one member or credential uses, so that it cannot use up what belongs to another.
type accounts struct {
	// Rounds that precede their start have accounts of their own, because a coordinator can make an honest signer send them.
	chargedBytes, earlyRoundBytes          admission.Account
	startedSessionCount, earlySessionCount admission.Account
	// The limiters of requests for nonces and for tickets are nil for a member.
	offerLimiter, ticketLimiter *rate.Limiter
}

// requester is the signer's state for one coordinator, which is not trusted: a member or a Client.
type requester struct {
	*accounts
	owner  *Signer
	id     CoordinatorID
	origin wire.Origin
	// send takes a value, because a pointer would move each message to the heap.
	send func(wire.Message)

	// batches is indexed by scheme, and belongs to the goroutine of a Client.
	batches [keyid.ECDSA + 1]Batch

	mutex sync.Mutex
	// sessions holds the open sessions that have rounds, by attempt ID.
	sessions map[uint64]*Session
}

// handleMessage reports whether a coordinator may send m, which had size bytes.
func (r *requester) handleMessage(m *wire.Message, size int) (isValid bool) {
	protocol := r.owner.protocols[m.Scheme]
	issuer, isIssuer := protocol.(Issuer)
	switch {
	case m.Kind == wire.KindProbe:
		r.send(wire.Message{Kind: wire.KindProbeReply, AttemptID: m.AttemptID})
	case protocol == nil:
		return false
	case m.Kind == wire.KindStart && m.Signers.Has(r.owner.Seat):
		r.receiveStart(m, size)
	case m.Kind == wire.KindCancel, m.Kind == wire.KindStallQuery:
		r.mutex.Lock()
		target, kind := r.sessions[m.AttemptID], m.Kind
		r.mutex.Unlock()
		if target != nil {
			r.submitTask(&target.serializer, m.Scheme, 0, func() { target.handleControl(kind) })
		}
	case m.Kind == wire.KindOfferRequest && isIssuer:
		// This is not queued, so it needs no memory budget. A full signer can then refuse the start.
		if !r.owner.IsClosed() {
			issuer.SendOffers(r.id, int(m.Payload[0]))
		}
	default:
		return false
	}
	return true
}

func (r *requester) receiveStart(m *wire.Message, size int) {
	id := sessionID{origin: r.origin, scheme: m.Scheme, attemptID: m.AttemptID}
	if r.origin == wire.OriginClient && wire.HasRounds(m.Scheme) {
		id.binding = m.ComputeBinding()
	}
	target := r.owner.openSession(id, &r.startedSessionCount)
	if target == nil || !r.chargeMemory(size) {
		r.refuseStart(m, wire.StatusOverloaded, nil)
		return
	}
	start, receiveTime := *m, r.owner.Scheduler.Now()
	r.runTask(&target.serializer, m.Scheme, func() {
		if target.isEnded || target.Request != nil || r.owner.IsClosed() {
			r.releaseMemory(size)
			return
		}
		target.requester, target.start, target.startSize, target.receiveTime = r, start, size, receiveTime
		target.Request, target.Epoch, target.Signers = start.Request, start.Epoch, start.Signers
		// Such a task runs on the caller's goroutine.
		if r.id.IsClient() && !wire.HasRounds(start.Scheme) {
			target.Batch = &r.batches[start.Scheme]
		}
		target.verifyStart()
		target.Batch = nil
	})
}

// refuseStart answers a start for which no session begins.
func (r *requester) refuseStart(start *wire.Message, status wire.Status, payload []byte) {
	(&Session{owner: r.owner, id: sessionID{scheme: start.Scheme, attemptID: start.AttemptID}, requester: r}).sendReply(status, payload)
}

// runTask runs the work of Schnorr on the connection's reader, which saves a goroutine switch, and limits a connection to
// one core. This member's own part goes to a worker, so that the starts of the other signers leave first.
func (r *requester) runTask(serializer *scheduler.Serializer, scheme keyid.Scheme, task func()) {
	// The caller of Client.Receive restores the stocks itself. A protocol with rounds takes nothing from them.
	if work := task; !r.id.IsClient() && !wire.HasRounds(scheme) {
		task = func() {
			work()
			r.owner.RestoreStocks()
		}
	}
	if wire.HasRounds(scheme) || r.id == CoordinatorID(r.owner.Seat) {
		serializer.SubmitTask(r.owner.Scheduler, task)
	} else {
		serializer.RunTask(task)
	}
}

// verifyCredential accepts what Client.Receive has authorized, or this member's API server has verified.
func (r *requester) verifyCredential(request *auth.Request) error {
	if r.id.IsClient() || r.id == CoordinatorID(r.owner.Seat) {
		return nil
	}
	return request.VerifyCredential(r.owner.GetTopology())
}

// submitTask runs task, unless the message of size bytes that caused it exceeds the memory budget.
func (r *requester) submitTask(serializer *scheduler.Serializer, scheme keyid.Scheme, size int, task func()) {
	if r.chargeMemory(size) {
		r.runTask(serializer, scheme, func() {
			defer r.releaseMemory(size)
			if !r.owner.IsClosed() {
				task()
			}
		})
	}
}

func (r *requester) chargeMemory(size int) bool {
	return r.owner.chargeAccount(&r.chargedBytes, size+admission.MessageOverhead, memoryBudget)
}

func (r *requester) releaseMemory(size int) { r.chargedBytes.Release(size + admission.MessageOverhead) }
