package loadgen

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

const (
	// verifyBatchSize is the number of signatures that a worker takes at once.
	verifyBatchSize = 256
	// minMessageBytes is the size from which all messages of a run are distinct.
	minMessageBytes = 8
)

// pendingSignature has no pointer, so the garbage collector does not scan the backlog.
type pendingSignature struct {
	key         Key
	signature   [history.SignatureSize]byte
	recoveryID  byte
	messageSize uint32
	sequence    uint64
}

// verifier checks every signature of a run. So that it takes no CPU from a
// measurement, it checks only what exceeds its backlog before the run ends.
type verifier struct {
	ctx context.Context
	// seed determines the messages, so that the backlog need not store them and no two runs sign the same one.
	seed          [32]byte
	maxBatchCount int
	workers       errgroup.Group

	mutex        sync.Mutex
	batch        []pendingSignature
	backlog      [][]pendingSignature
	invalidCount int64
	firstInvalid string
}

func newVerifier(ctx context.Context, maxBacklogSize int) *verifier {
	v := &verifier{ctx: ctx, maxBatchCount: maxBacklogSize / verifyBatchSize}
	cryptorand.Read(v.seed[:])
	v.workers.SetLimit(runtime.GOMAXPROCS(0))
	return v
}

// makeMessage returns pseudorandom bytes that start with the sequence number
// plus an offset, in little-endian order.
func (v *verifier) makeMessage(sequence uint64, size int) []byte {
	seed, message := v.seed, make([]byte, size)
	binary.LittleEndian.PutUint64(seed[:], binary.LittleEndian.Uint64(seed[:])+sequence)
	_, _ = rand.NewChaCha8(seed).Read(message) // ChaCha8.Read never fails.
	copy(message, seed[:minMessageBytes])
	return message
}

// addSignature queues a successful sign request. It blocks while the backlog is full and all workers are busy.
func (v *verifier) addSignature(key *Key, sequence uint64, record *history.Record) {
	if len(record.Signature) != history.SignatureSize {
		v.verifySignature(key, record.Message, record.Signature, 0)
		return
	}
	pending := pendingSignature{*key, [history.SignatureSize]byte(record.Signature), *cmp.Or(record.RecoveryID, new(byte)), uint32(len(record.Message)), sequence}
	var excess []pendingSignature
	v.mutex.Lock()
	if v.batch = append(v.batch, pending); len(v.batch) == verifyBatchSize {
		excess, v.batch = v.batch, make([]pendingSignature, 0, verifyBatchSize)
		if len(v.backlog) < v.maxBatchCount {
			v.backlog, excess = append(v.backlog, excess), nil
		}
	}
	v.mutex.Unlock()
	if excess != nil {
		v.startBatch(excess)
	}
}

func (v *verifier) startBatch(batch []pendingSignature) {
	v.workers.Go(func() error {
		for i := 0; i < len(batch) && v.ctx.Err() == nil; i++ {
			pending := &batch[i]
			v.verifySignature(&pending.key, v.makeMessage(pending.sequence, int(pending.messageSize)), pending.signature[:], pending.recoveryID)
		}
		return nil
	})
}

func (v *verifier) verifySignature(key *Key, message, signature []byte, recoveryID byte) {
	if err := history.VerifySignature(key.ID.Scheme, key.GetPublicKey(), message, signature, recoveryID); err != nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.invalidCount++
		v.firstInvalid = cmp.Or(v.firstInvalid, fmt.Sprintf("key %s, message %.256x, signature %.256x: %v", key.ID, message, signature, err))
	}
}

// finishVerification verifies the backlog. All calls of addSignature must have returned.
func (v *verifier) finishVerification() (invalidCount int64, firstInvalid string) {
	for _, batch := range append(v.backlog, v.batch) {
		v.startBatch(batch)
	}
	_ = v.workers.Wait() // No worker fails.
	return v.invalidCount, v.firstInvalid
}
