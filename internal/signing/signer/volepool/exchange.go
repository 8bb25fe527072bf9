package volepool

import (
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

type source uint8

const (
	sourceHelpers source = iota
	sourceOT
	sourceCount
)

const (
	// exchangeTimeout bounds a whole batch from helpers, and each wait of an OT setup.
	exchangeTimeout = time.Second
	// After reorderTimeout, a message that another has overtaken is lost.
	reorderTimeout = retry.MinFailoverTimeout
	// startBudget bounds a member's offers, invitations and setup requests, per partner and second.
	startBudget = 64
)

// party is this member's passive state in an exchange: an *assisted.Party or an *otParty.
type party interface {
	HandleMessage(from seat.Index, kind assisted.Kind, body []byte) ([]assisted.Message, []vole.Half, error)
	// IsFinished reports whether the party waits for no message.
	IsFinished() bool
	Erase()
}

// exchange is one batch from helpers, or one OT setup with all its VOLEs. A lost message ends it.
type exchange struct {
	exchangeName
	source source

	// These fields are guarded by Pool.mutex. generation was active before the party drew any secret.
	generation uint64
	// servedShards is nil unless the source is OT.
	servedShards map[uint32]bool
	// requestedCount - storedCount VOLEs of R are in flight.
	requestedCount, storedCount uint64
	// deadline is zero unless the party waits for a message, which is probably lost after stallTime.
	deadline, stallTime time.Time
	timer               scheduler.Timer
	// An obsolete setup gets no further request, and a retired exchange ends after its queued tasks.
	isObsolete, isRetired, isEnded bool

	// party belongs to the tasks of serializer. No two checks overlap, so nothing is answered after the first has failed.
	serializer scheduler.Serializer
	party      party
}

func (n exchangeName) getSource() source {
	if n.Count == 0 {
		return sourceOT
	}
	return sourceHelpers
}

// countInFlight returns the number of VOLEs that R has requested from an OT setup, which may be nil, and has not stored.
func (e *exchange) countInFlight() int {
	if e == nil {
		return 0
	}
	return int(e.requestedCount - e.storedCount)
}

// findExchangeLocked ignores name.Count, which the channel keys of a batch cover.
func (p *Pool) findExchangeLocked(name exchangeName) *exchange {
	for _, e := range p.exchanges {
		if e.ID == name.ID && e.Receiver == name.Receiver && e.Sender == name.Sender {
			return e
		}
	}
	return nil
}

// isBlockedLocked reports whether a peer has failed too many checks to get a new setup.
func (p *Pool) isBlockedLocked(peer seat.Index) bool {
	return p.links[peer].failuresExpireAt.Sub(p.getTime()) > (maxFailureBurst-1)*failureInterval
}

// addExchangeLocked replaces the exchange of the same ordered pair and source.
func (p *Pool) addExchangeLocked(name exchangeName) *exchange {
	e := &exchange{exchangeName: name, source: name.getSource(), generation: p.activeGeneration}
	for _, other := range p.exchanges {
		if other.Receiver == e.Receiver && other.Sender == e.Sender && other.source == e.source {
			p.retireExchangeLocked(other)
		}
	}
	p.exchanges = append(p.exchanges, e)
	if e.Receiver == p.host.Seat {
		p.links[e.Sender].exchanges[e.source] = e
	}
	if e.source == sourceOT {
		e.servedShards = map[uint32]bool{}
	}
	p.setDeadlineLocked(e, exchangeTimeout)
	p.submitStepLocked(e, func() (messages []assisted.Message, _ []vole.Half, _ error) {
		group := codec.ComputeDigest("ecdsa-group", p.host.GetTopology().ClusterID, p.host.Ring.GetGroup())
		if e.source == sourceOT {
			e.party, messages = newOTParty(group, name, p.host.Seat)
		} else {
			e.party, messages = assisted.NewParty(assisted.Batch{Group: group, Sender: e.Sender, Receiver: e.Receiver, ID: e.ID, Count: int(e.Count)}, p.host.Seat)
		}
		return messages, nil, nil
	}, false)
	return e
}

func (p *Pool) startExchangeLocked(peer seat.Index, count int) *exchange {
	return p.addExchangeLocked(exchangeName{p.host.Seat, peer, wire.GenerateID(), uint16(count)})
}

// submitMessageLocked queues a message, unless it exceeds its author's memory budget. The transport reuses body.
func (p *Pool) submitMessageLocked(e *exchange, from seat.Index, kind assisted.Kind, body []byte) {
	if !p.host.ChargeMemory(from, len(body)) {
		return
	}
	copied := append(bufferpool.Get(len(body))[:0], body...)
	p.submitStepLocked(e, func() ([]assisted.Message, []vole.Half, error) { return e.party.HandleMessage(from, kind, copied) }, true)
	p.submitTaskLocked(e, func() {
		p.host.ReleaseMemory(from, len(copied))
		bufferpool.Put(copied)
	})
}

// submitTaskLocked queues task under the mutex, which orders the tasks, and wakes a worker outside it.
func (p *Pool) submitTaskLocked(e *exchange, task func()) {
	e.serializer.DelegateTask(p.host.Scheduler, func(drainTasks func()) { p.addEffectLocked(func() { p.host.Scheduler.SubmitBackground(drainTasks) }) }, task)
}

// submitStepLocked runs step on a worker, unless the exchange has ended by then, and applies its result.
func (p *Pool) submitStepLocked(e *exchange, step func() ([]assisted.Message, []vole.Half, error), isMessage bool) {
	p.submitTaskLocked(e, func() {
		var isEnded bool
		// After a pause of this process, a message can precede the timer.
		if p.updateState(func() { isEnded = p.expireExchangeLocked(e) }); isEnded {
			return
		}
		var messages []assisted.Message
		var halves []vole.Half
		var err error
		erase.CallFrequent(func() { messages, halves, err = step() })
		p.updateState(func() {
			if err != nil || e.isEnded {
				clear(halves)
			}
			switch {
			case errors.Is(err, assisted.ErrInvalid):
			case errors.Is(err, errLostMessage):
				p.endExchangeLocked(e)
			case err != nil:
				p.failPeerLocked(e.getPartner(p.host.Seat), err)
			case !e.isEnded:
				p.applyStepLocked(e, messages, halves, isMessage)
			}
		})
	})
}

func (p *Pool) applyStepLocked(e *exchange, messages []assisted.Message, halves []vole.Half, isMessage bool) {
	for _, message := range messages {
		if e.source == sourceOT {
			p.sendFrameLocked(message.To, message.Kind, e.exchangeName, message.Body)
		} else {
			p.sendMessageLocked(message.To, message.Kind, e.exchangeName, message.Body)
		}
	}
	setup, _ := e.party.(*otParty)
	switch isFinished := e.party.IsFinished(); {
	case setup != nil && len(setup.earlyMessages) > 0:
		p.setDeadlineLocked(e, reorderTimeout)
	case isFinished && e.source == sourceHelpers:
		p.removeExchangeLocked(e)
	case isFinished:
		e.deadline = time.Time{}
	case e.deadline.IsZero() || isMessage && e.source == sourceOT:
		p.setDeadlineLocked(e, exchangeTimeout)
	}
	if len(halves) > 0 {
		p.storeHalvesLocked(e, halves)
	}
}

func (p *Pool) setDeadlineLocked(e *exchange, timeout time.Duration) {
	if e.timer != nil {
		e.timer.Stop()
	}
	e.deadline, e.stallTime = p.getTime().Add(timeout), p.getTime().Add(timeout/4)
	e.timer = p.host.Scheduler.AfterFunc(timeout, func() { p.updateState(func() { p.expireExchangeLocked(e) }) })
}

// expireExchangeLocked ends an exchange after its deadline, and reports whether it has ended.
func (p *Pool) expireExchangeLocked(e *exchange) bool {
	if !e.deadline.IsZero() && !p.getTime().Before(e.deadline) {
		p.endExchangeLocked(e)
	}
	return e.isEnded
}

// retireExchangeLocked ends an exchange after the messages that it has received.
func (p *Pool) retireExchangeLocked(e *exchange) {
	if !e.isRetired {
		e.isRetired = true
		p.addEffectLocked(func() { e.serializer.RunTask(func() { p.updateState(func() { p.endExchangeLocked(e) }) }) })
	}
}

func (p *Pool) endExchangesLocked(isSelected func(*exchange) bool) {
	for _, e := range slices.Clone(p.exchanges) {
		if isSelected(e) {
			p.endExchangeLocked(e)
		}
	}
}

// endExchangeLocked gives up an exchange, and tells the partner. Its stored VOLEs stay.
func (p *Pool) endExchangeLocked(e *exchange) {
	if e.isEnded {
		return
	}
	p.removeExchangeLocked(e)
	partner := e.getPartner(p.host.Seat)
	if partner == p.host.Seat {
		return
	}
	isFailedBatch := e.Receiver == p.host.Seat && e.source == sourceHelpers
	if isFailedBatch {
		p.links[partner].helperFailureTime = p.getTime()
	}
	p.sendEndLocked(e.exchangeName, e.storedCount)
	p.scheduleSweepLocked(sweepDelay)
	// The caller may be erasing more, so the leases wait until it has finished.
	p.addEffectLocked(func() {
		p.updateState(func() {
			if p.supplyLeasesLocked(partner); isFailedBatch {
				p.maintainLinkLocked(partner)
			}
		})
	})
}

// removeExchangeLocked erases the party. A step that is using it finishes first, and its result is dropped.
func (p *Pool) removeExchangeLocked(e *exchange) {
	e.isEnded, p.exchanges = true, slices.DeleteFunc(p.exchanges, func(other *exchange) bool { return other == e })
	if current := &p.links[e.Sender].exchanges[e.source]; *current == e {
		*current = nil
	}
	if e.timer != nil {
		e.timer.Stop()
	}
	p.addEffectLocked(func() {
		e.serializer.RunTask(func() {
			if e.party != nil {
				e.party.Erase()
				e.party = nil
			}
		})
	})
}
