package volepool

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// A receiver keeps minPoolDepth unused VOLEs per setup, and as many more as the sessions of about the
	// last demandPeriod have used, up to maxPoolDepth. That outlasts a slow refill, and a refresh erases few.
	minPoolDepth = 4
	maxPoolDepth = 128
	demandPeriod = 500 * time.Millisecond
	// voleBatchSize VOLEs share a request and a response, which saves system calls,
	// wake-ups and cache misses.
	voleBatchSize = 8
	// maxInFlightCount responses of 15 kB bound the burst that other traffic may wait behind in the network.
	maxInFlightCount = 3 * voleBatchSize
	// maxSentCount bounds the sender's VOLEs of 7 kB, which the receiver may never name.
	maxSentCount = maxReservedCount + 2*maxPoolDepth
	sequenceSize = 8
)

var errBatchSize = errors.New("VOLE request has more elements than voleBatchSize")

func compareSequence[Pending interface{ GetSequence() uint64 }](pending Pending, sequence uint64) int {
	return cmp.Compare(pending.GetSequence(), sequence)
}

// addDemand counts new sessions with the peer, and returns the number of unused VOLEs to keep for it.
func (l *pairLink) addDemand(sessionCount float64, now time.Time) (depth int) {
	l.demand, l.demandTime = l.demand*math.Exp(-now.Sub(l.demandTime).Abs().Seconds()/demandPeriod.Seconds())+sessionCount, now
	return min(minPoolDepth+int(l.demand), maxPoolDepth)
}

// refillSetupLocked requests the VOLEs that a receiver's setup lacks.
func (p *Pool) refillSetupLocked(setup *pairSetup) {
	if setup.state != setupReady {
		return
	}
	now, inFlightCount := p.host.Scheduler.Now(), int(setup.requestedCount-setup.answeredCount)
	depth := p.links[setup.peer].addDemand(0, now)
	batchSize, missingCount := min(depth/2, voleBatchSize), min(depth-len(setup.received), maxInFlightCount)-inFlightCount
	if inFlightCount == 0 {
		setup.progressTime = now
	} else if now.Sub(setup.progressTime) >= repeatInterval {
		// One more request finds out whether the others were lost.
		setup.progressTime, batchSize, missingCount = now, 1, 1
	}
	if inFlightCount+missingCount > softspoken.MaxSequenceGap {
		p.destroySetupLocked(setup)
		p.revokeWaitingLeasesLocked(setup.peer)
		return
	}
	for range missingCount / batchSize {
		p.requestVOLEsLocked(setup, batchSize)
	}
}

func (p *Pool) requestVOLEsLocked(setup *pairSetup, count int) {
	setup.requestedCount += uint64(count)
	p.submitTaskLocked(setup, func() []byte {
		message := startMessage(pairVOLERequest, setup.id, count*vole.RequestSize)
		for range count {
			pending, extended, err := vole.Start(message, setup.receiver)
			if err != nil {
				return nil // The setup is destroyed.
			}
			setup.pending, message = append(setup.pending, pending), extended
		}
		return message
	})
}

func (p *Pool) answerVOLERequests(setup *pairSetup, body []byte) (answer []byte) {
	if len(body) > voleBatchSize*vole.RequestSize {
		p.FailPeer(setup.peer, errBatchSize)
		return nil
	}
	message := startMessage(pairVOLEResponse, setup.id, len(body)/vole.RequestSize*(sequenceSize+vole.ResponseSize))
	for request := range slices.Chunk(body, vole.RequestSize) {
		// A request begins with its sequence number. An old one is a duplicate or was overtaken.
		fields := wire.Reader{Data: request}
		sequence := fields.ReadUint64()
		if sequence < setup.sender.GetSequence() {
			continue
		}
		output, extended, err := vole.Respond(wire.AppendUint64s(message, sequence), setup.sender, request)
		if !p.updateSetup(setup, err, func() { setup.sent = appendBounded(setup.sent, output, maxSentCount) }) {
			if err == nil {
				output.Erase()
			}
			return nil
		}
		message, answer = extended, extended
	}
	return answer
}

// appendBounded erases and removes the oldest output if there are maxCount.
func appendBounded[Output interface{ Erase() }](outputs []Output, output Output, maxCount int) []Output {
	if len(outputs) == maxCount {
		outputs[0].Erase()
		outputs = outputs[1:]
	}
	return append(outputs, output)
}

func (p *Pool) finishVOLEs(setup *pairSetup, body []byte) []byte {
	for response := range slices.Chunk(body, sequenceSize+vole.ResponseSize) {
		fields := wire.Reader{Data: response}
		index, isFound := slices.BinarySearchFunc(setup.pending, fields.ReadUint64(), compareSequence)
		if !isFound {
			continue
		}
		output, err := setup.pending[index].Finish(fields.ReadRest())
		for _, lost := range setup.pending[:index] {
			lost.Erase()
		}
		setup.pending = slices.Delete(setup.pending, 0, index+1)
		if !p.updateSetup(setup, err, func() {
			setup.received = append(setup.received, output)
			setup.answeredCount, setup.progressTime = output.Sequence+1, p.host.Scheduler.Now()
			p.supplyLeasesLocked(setup.peer)
			p.refillSetupLocked(setup)
		}) {
			if err == nil {
				output.Erase()
			}
			break
		}
	}
	return nil
}
