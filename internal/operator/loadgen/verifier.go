package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// verifyBatchSize is the number of signatures that a worker takes at once.
const verifyBatchSize = 256

// pendingSignature has no pointer, so the garbage collector does not scan the backlog.
type pendingSignature struct {
	key         Key
	signature   [history.SignatureSize]byte
	recoveryID  byte
	messageSize uint32
	sequence    uint64
}

// verifier checks every signature of a run. It starts when the run ends or
// when its backlog is full, so that it takes no CPU from a measurement.
type verifier struct {
	batches      chan []pendingSignature
	startWorkers func()
	workers      sync.WaitGroup
	maxBatches   int

	mutex        sync.Mutex
	batch        []pendingSignature
	invalidCount int64
	firstInvalid string
}

func newVerifier(ctx context.Context, messages messageSource, backlog int) *verifier {
	workerCount := runtime.GOMAXPROCS(0)
	v := &verifier{maxBatches: max(backlog, 0) / verifyBatchSize}
	v.batches = make(chan []pendingSignature, v.maxBatches+4*workerCount)
	v.startWorkers = sync.OnceFunc(func() {
		for range workerCount {
			v.workers.Go(func() {
				for batch := range v.batches {
					if ctx.Err() == nil {
						v.verifyBatch(messages, batch)
					}
				}
			})
		}
	})
	return v
}

// addSignature queues a successful sign request. It blocks while the backlog is full.
func (v *verifier) addSignature(key *Key, sequence uint64, record *history.Record) {
	if len(record.Signature) != history.SignatureSize {
		v.reportInvalid(key, record.Message, record.Signature, fmt.Errorf("the signature has %d bytes", len(record.Signature)))
		return
	}
	pending := pendingSignature{key: *key, signature: [history.SignatureSize]byte(record.Signature), messageSize: uint32(len(record.Message)), sequence: sequence}
	if record.RecoveryID != nil {
		pending.recoveryID = *record.RecoveryID
	}
	var full []pendingSignature
	v.mutex.Lock()
	if v.batch = append(v.batch, pending); len(v.batch) == verifyBatchSize {
		full, v.batch = v.batch, make([]pendingSignature, 0, verifyBatchSize)
	}
	v.mutex.Unlock()
	if full != nil {
		if len(v.batches) >= v.maxBatches {
			v.startWorkers()
		}
		v.batches <- full
	}
}

func (v *verifier) verifyBatch(messages messageSource, batch []pendingSignature) {
	for i := range batch {
		pending := &batch[i]
		message := messages.makeMessage(pending.sequence, int(pending.messageSize))
		if err := history.VerifySignature(pending.key.ID.Scheme, pending.key.GetPublicKey(), message, pending.signature[:], pending.recoveryID); err != nil {
			v.reportInvalid(&pending.key, message, pending.signature[:], err)
		}
	}
}

func (v *verifier) reportInvalid(key *Key, message, signature []byte, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.invalidCount++
	v.firstInvalid = cmp.Or(v.firstInvalid, fmt.Sprintf("key %s, message %.256x, signature %.256x: %v", key.ID, message, signature, err))
}

// finishVerification verifies the backlog. All calls of addSignature must have returned.
func (v *verifier) finishVerification() (invalidCount int64, firstInvalid string) {
	v.startWorkers()
	v.batches <- v.batch
	close(v.batches)
	v.workers.Wait()
	return v.invalidCount, v.firstInvalid
}
