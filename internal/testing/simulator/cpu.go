package simulator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The CPU time of the steps of a Schnorr signature. The sums follow measurements: a signature
// costs a group about 0.45 ms with the client as coordinator, and 4 times as much with a member.
// The division among the steps is an estimate.
const (
	messageCost     = 20 * time.Microsecond
	shareCost       = 90 * time.Microsecond
	credentialCost  = 100 * time.Microsecond
	apiRequestCost  = 200 * time.Microsecond
	apiResponseCost = 700 * time.Microsecond

	directSignatureCost = seat.Threshold * (messageCost + shareCost)
	memberSignatureCost = apiRequestCost + apiResponseCost + seat.Threshold*(credentialCost+shareCost) + 2*(seat.Threshold-1)*messageCost

	// An ECDSA signature costs a group about 4 ms, of which the precomputation is half. Its 44 or more messages cost messageCost each.
	ecdsaStartCost     = 400 * time.Microsecond
	ecdsaOpeningCost   = 120 * time.Microsecond
	ecdsaSignatureCost = seat.Threshold*(ecdsaStartCost+shareCost+(seat.Threshold-1)*ecdsaOpeningCost) + 44*messageCost
	// handshakeCost is the server's part of TLS 1.3 and the credential's proof. With 16 nonces it takes 1 ms, of which a profile gives them 37%.
	handshakeCost = 630 * time.Microsecond
	nonceCost     = (time.Millisecond - handshakeCost) / 16
)

const timeSlice = 10 * time.Millisecond

// workQueue holds the tasks of one goroutine of a node: a connection's reader, an API request or the worker pool.
type workQueue struct{ tasks []func() }

// processor is the one CPU of a process's signing plane. As in Go's scheduler, a queue
// runs until it is empty or has used timeSlice, and then waits behind the others.
// Timers and the control plane cost nothing.
type processor struct {
	workerQueue workQueue
	peerQueues  [seat.Count]workQueue
	// runnable holds the queues that have a task.
	runnable []*workQueue
	isBusy   bool
	// chargedTime must pass before the next task.
	chargedTime time.Duration
	// sliceTime is how long the first runnable queue has run.
	sliceTime time.Duration
}

func (p *process) chargeCPU(cost time.Duration) {
	p.cpu.chargedTime += time.Duration(float64(cost) * p.node.group.CPUSlowdown)
}

// chargeShare is the signing plane's audit callback, which runs once for each output of a signer.
func (p *process) chargeShare(record signing.AuditRecord) {
	p.chargeCPU(shareCost)
	if record.Coordinator != wire.OriginClient && record.Coordinator != wire.GetMemberOrigin(p.node.Seat) {
		p.chargeCPU(credentialCost)
	}
}

// chargeOffer charges the nonces that a client gets with its connection or on request.
func (p *process) chargeOffer(payload []byte) {
	var m wire.Message
	var batch wire.NonceBatch
	if m.Decode(slices.Clone(payload)) && m.Kind == wire.KindOffer && !wire.HasRounds(m.Scheme) && batch.Decode(m.Payload) {
		p.chargeCPU(nonceCost * time.Duration(len(batch.Commitments)/frost.CommitmentSize))
	}
}

// chargeMessage charges the work that precedes a message of ECDSA, so that an attempt without an output costs time too.
func (p *process) chargeMessage(m *wire.Message) {
	switch {
	case m.Kind == wire.KindReply && m.Status == wire.StatusAccepted:
		p.chargeCPU(ecdsaStartCost)
	case m.Kind == wire.KindRound && m.Payload[0] == wire.RoundOpening:
		p.chargeCPU(ecdsaOpeningCost)
	}
}

// runWork runs task when the CPU reaches it, or at once if work costs no time. The caller runs in the process.
func (p *process) runWork(queue *workQueue, cost time.Duration, task func()) {
	if p.node.group.CPUSlowdown == 0 {
		task()
		return
	}
	if len(queue.tasks) == 0 {
		p.cpu.runnable = append(p.cpu.runnable, queue)
	}
	queue.tasks = append(queue.tasks, func() {
		p.chargeCPU(cost)
		task()
	})
	if !p.cpu.isBusy {
		p.cpu.isBusy = true
		p.runNextWork()
	}
}

func (p *process) runNextWork() {
	cpu := &p.cpu
	if cpu.isBusy = len(cpu.runnable) > 0; !cpu.isBusy {
		return
	}
	queue := cpu.runnable[0]
	task := queue.tasks[0]
	if queue.tasks = queue.tasks[1:]; len(queue.tasks) == 0 || cpu.sliceTime >= timeSlice {
		cpu.runnable, cpu.sliceTime = cpu.runnable[1:], 0
		if len(queue.tasks) > 0 {
			cpu.runnable = append(cpu.runnable, queue)
		}
	}
	task()
	p.AfterFunc(cpu.chargedTime, p.runNextWork)
	cpu.sliceTime, cpu.chargedTime = cpu.sliceTime+cpu.chargedTime, 0
}
