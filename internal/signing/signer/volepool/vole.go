package volepool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// A receiver keeps poolDepth unused VOLEs per setup, and depthPerSession more for
	// each open session with the peer, up to maxPoolDepth. The open sessions measure
	// rate times round trip, and so what is consumed during a refill. Those below
	// longSessionAge do not count: their number varies so fast that refills would come in bursts.
	poolDepth       = 2 * voleBatchSize
	depthPerSession = 4
	maxPoolDepth    = 64
	longSessionAge  = 15 * time.Millisecond
	// voleBatchSize VOLEs share a request and a response, which saves system calls,
	// wake-ups and cache misses.
	voleBatchSize = 8
	// maxInFlightCount responses of 15 kB bound the burst that other traffic may wait behind in the network.
	maxInFlightCount = 3 * voleBatchSize
	// After stallTimeout without a response, one more request finds out whether
	// the others were lost. At maxUnansweredCount the setup is given up.
	stallTimeout       = 200 * time.Millisecond
	maxUnansweredCount = maxInFlightCount + 24
	// maxSentCount bounds the sender's VOLEs of 7 kB, which the receiver may never name.
	maxSentCount = maxReservedCount + 256
	sequenceSize = 8
)

var errBatchSize = errors.New("VOLE request has more elements than voleBatchSize")

func compareSequence[Pending interface{ GetSequence() uint64 }](pending Pending, sequence uint64) int {
	return cmp.Compare(pending.GetSequence(), sequence)
}

// refillSetupLocked requests the VOLEs that a receiver's setup lacks.
func (p *Pool) refillSetupLocked(setup *pairSetup, waitingCount int) {
	if setup.state != setupReady {
		return
	}
	now, inFlightCount := p.host.Scheduler.Now(), int(setup.requestedCount-setup.answeredCount)
	// A setup that has served nothing keeps one batch, because the next refresh erases it.
	depth := voleBatchSize
	if waitingCount > 0 || len(setup.servedShards) > 0 {
		depth = p.computeDepthLocked(setup.peer) + waitingCount
	}
	count := min(depth-len(setup.received), maxInFlightCount) - inFlightCount
	if waitingCount == 0 {
		count -= count % voleBatchSize
	}
	if inFlightCount == 0 {
		setup.progressTime = now
	} else if now.Sub(setup.progressTime) >= stallTimeout {
		setup.progressTime, count = now, max(count, 1)
	}
	if inFlightCount+count > maxUnansweredCount {
		p.destroySetupLocked(setup)
		p.revokeWaitingLeasesLocked(setup.peer)
		return
	}
	for ; count > 0; count -= voleBatchSize {
		batchSize := min(count, voleBatchSize)
		setup.requestedCount += uint64(batchSize)
		p.addEffectLocked(func() { setup.serializer.SubmitTask(p.host.Scheduler, func() { p.requestVOLEs(setup, batchSize) }) })
	}
}

// submitVOLETaskLocked queues the work for a copy of a peer's message, within its memory budget.
func (p *Pool) submitVOLETaskLocked(setup *pairSetup, body []byte, task func(setup *pairSetup, body []byte)) {
	if !p.host.ChargeMemory(setup.peer, len(body)) {
		return
	}
	p.addEffectLocked(func() {
		copied := append(bufferpool.Get(len(body))[:0], body...)
		setup.serializer.SubmitTask(p.host.Scheduler, func() {
			defer p.host.ReleaseMemory(setup.peer, len(copied))
			if p.isSetupReady(setup) {
				task(setup, copied)
			}
			bufferpool.Put(copied)
		})
	})
}

func (p *Pool) isSetupReady(setup *pairSetup) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return setup.state == setupReady
}

// startVOLEMessage returns the headers of an encoded message, with the capacity for bodySize more bytes.
func startVOLEMessage(kind byte, id wire.SetupID, bodySize int) []byte {
	m := wire.Message{Kind: wire.KindPairwise, Scheme: keyid.ECDSA, Payload: appendPairHeader(nil, kind, id, false)}
	headers := m.Encode()
	return append(bufferpool.Get(len(headers) + bodySize)[:0], headers...)
}

func (p *Pool) requestVOLEs(setup *pairSetup, count int) {
	payload := startVOLEMessage(pairVOLERequest, setup.id, count*vole.RequestSize)
	var err error
	erase.CallFrequent(func() {
		for range count {
			var pending *vole.PendingReceiver
			if pending, payload, err = vole.Start(payload, setup.receiver); err != nil {
				return // The setup is destroyed.
			}
			setup.pending = append(setup.pending, pending)
		}
	})
	if err == nil && !p.host.SendEncoded(setup.peer, payload) {
		p.updateState(func() { p.revokeWaitingLeasesLocked(setup.peer) })
	}
}

func (p *Pool) answerVOLERequests(setup *pairSetup, body []byte) {
	if len(body) > voleBatchSize*vole.RequestSize {
		p.FailPeer(setup.peer, errBatchSize)
		return
	}
	payload := startVOLEMessage(pairVOLEResponse, setup.id, len(body)/vole.RequestSize*(sequenceSize+vole.ResponseSize))
	erase.CallFrequent(func() { payload = p.appendResponses(payload, setup, body) })
	if payload != nil {
		p.host.SendEncoded(setup.peer, payload)
	}
}

// appendResponses returns nil if there is nothing to send.
func (p *Pool) appendResponses(payload []byte, setup *pairSetup, body []byte) (answer []byte) {
	for request := range slices.Chunk(body, vole.RequestSize) {
		// A request begins with its sequence number. An old one is a duplicate or was overtaken.
		fields := wire.Reader{Data: request}
		sequence := fields.ReadUint64()
		if sequence < setup.sender.GetSequence() {
			continue
		}
		output, extended, err := vole.Respond(wire.AppendUint64s(payload, sequence), setup.sender, request)
		if err != nil {
			p.FailPeer(setup.peer, err)
			return nil
		}
		if !p.storeSenderOutput(setup, output) {
			return nil
		}
		payload, answer = extended, extended
	}
	return answer
}

// storeSenderOutput erases output and returns false if the setup has been destroyed.
func (p *Pool) storeSenderOutput(setup *pairSetup, output *vole.PendingSender) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if setup.state != setupReady {
		output.Erase()
		return false
	}
	if len(setup.sent) == maxSentCount {
		setup.sent[0].Erase()
		setup.sent = setup.sent[1:]
	}
	setup.sent = append(setup.sent, output)
	return true
}

func (p *Pool) finishVOLEs(setup *pairSetup, body []byte) {
	erase.CallFrequent(func() {
		for isReady := true; isReady && len(body) > 0; {
			size := min(len(body), sequenceSize+vole.ResponseSize)
			isReady, body = p.finishVOLE(setup, body[:size]), body[size:]
		}
	})
}

// finishVOLE reports whether the setup may check another response.
func (p *Pool) finishVOLE(setup *pairSetup, response []byte) (isReady bool) {
	fields := wire.Reader{Data: response}
	index, isFound := slices.BinarySearchFunc(setup.pending, fields.ReadUint64(), compareSequence)
	if !isFound {
		return true
	}
	output, err := setup.pending[index].Finish(fields.ReadRest())
	for _, lost := range setup.pending[:index] {
		lost.Erase()
	}
	setup.pending = slices.Delete(setup.pending, 0, index+1)
	if err != nil {
		p.FailPeer(setup.peer, err)
		return false
	}
	p.updateState(func() {
		if isReady = setup.state == setupReady; !isReady {
			output.Erase()
			return
		}
		setup.received = append(setup.received, output)
		setup.answeredCount, setup.progressTime = output.Sequence+1, p.host.Scheduler.Now()
		p.supplyLeasesLocked(setup.peer)
		p.refillSetupLocked(setup, 0)
	})
	return isReady
}
