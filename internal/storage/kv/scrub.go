package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// A step keeps a read transaction open, for which a commit waits if it must enlarge the memory map.
// So a pass has up to maxScrubStepCount steps, each of at least minScrubStepSize bytes per file.
const (
	maxScrubStepCount = 60
	minScrubStepSize  = 1 << 20
)

var errEndOfRange = errors.New("end of the key range")

// scrubTask is the goroutine of StartScrub. Its methods accept a nil receiver.
type scrubTask struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
	err     atomic.Pointer[error]
}

func (t *scrubTask) getError() error {
	if t == nil || t.err.Load() == nil {
		return nil
	}
	return *t.err.Load()
}

func (t *scrubTask) stopTask() {
	if t != nil {
		t.cancel()
		t.running.Wait()
	}
}

// StartScrub reads both files from the device once per passInterval, until Close. After it has
// found damage, a Commit without writes fails. The next OpenMirror then decides which file to restore.
func (m *Mirror) StartScrub(passInterval time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	task := &scrubTask{cancel: cancel}
	m.scrub = task
	task.running.Go(func() {
		// OpenMirror has just verified both files.
		for passAt := time.Now().Add(passInterval); wait.Sleep(ctx, time.Until(passAt)) == nil; {
			passAt = time.Now().Add(passInterval)
			if err := m.scrubFiles(ctx, passInterval/maxScrubStepCount); err != nil {
				// The error must not match ErrCorrupt: only a verification of the closed file may discard it.
				task.err.Store(new(errors.New("scrub of the log store: " + err.Error())))
				return
			}
		}
	})
}

func (m *Mirror) scrubFiles(ctx context.Context, stepInterval time.Duration) error {
	// The start key is not nil, which would make the verifier check the total of all entries.
	for startKey := []byte{}; ; {
		endKey, err := m.scrubRange(startKey)
		if err != nil || endKey == nil || wait.Sleep(ctx, stepInterval) != nil {
			return err
		}
		startKey = endKey
	}
}

// scrubRange verifies one step's entries from startKey on in both files, at the same commit. It returns the next startKey, or nil.
func (m *Mirror) scrubRange(startKey []byte) (endKey []byte, err error) {
	m.commitMutex.Lock()
	unlockCommits := sync.OnceFunc(m.commitMutex.Unlock)
	defer unlockCommits()
	if m.commitError != nil {
		return nil, nil
	}
	first, second := m.files[0].getBolt(), m.files[1].getBolt()
	err = first.runTransaction(false, func(firstBucket *bbolt.Bucket) error {
		return second.runTransaction(false, func(secondBucket *bbolt.Bucket) error {
			unlockCommits()
			remainingSize := max(minScrubStepSize, firstBucket.Tx().Size()/maxScrubStepCount)
			firstTotal, err := first.verifyRange(firstBucket, startKey, func(key, stored []byte) bool {
				if remainingSize <= 0 {
					endKey = bytes.Clone(key)
				}
				remainingSize -= int64(elementSize + len(key) + len(stored))
				return endKey == nil
			})
			if err != nil {
				return err
			}
			secondTotal, err := second.verifyRange(secondBucket, startKey, func(key, _ []byte) bool { return isBeforeEnd(key, endKey) })
			// The totals show an entry that one file has lost.
			if err == nil && firstTotal != secondTotal {
				return errDiverged
			}
			return err
		})
	})
	return endKey, err
}

// verifyRange verifies the entries from startKey on while isIncluded holds, and returns the sum of their checksums. An empty startKey
// begins a pass, which drops the file's cache. The open transaction of bucket keeps commits from reusing the pages.
func (s *boltStore) verifyRange(bucket *bbolt.Bucket, startKey []byte, isIncluded func(key, stored []byte) bool) (checksumTotal uint64, err error) {
	transaction, file := bucket.Tx(), vfs.WrapFile(s.file)
	if len(startKey) == 0 {
		s.releaseMap(transaction)
		if err := file.DropCache(); err != nil {
			return 0, err
		}
	}
	verifier := treeVerifier{file: file, isUsed: make([]bool, transaction.Size()/pageSize), startKey: startKey, visitEntry: func(key, stored []byte) error {
		if !isIncluded(key, stored) {
			return errEndOfRange
		}
		checksumTotal += getStoredChecksum(stored)
		return nil
	}}
	if err := verifier.verifyRoot(uint64(transaction.Cursor().Bucket().Root())); err != nil && !errors.Is(err, errEndOfRange) {
		return 0, fmt.Errorf("read %s: %w", s.path, err)
	}
	return checksumTotal, nil
}
