package audit

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// rowKeyPrefix precedes the Sequence in the key of a batch. Each grouplog.Table is a letter.
const rowKeyPrefix = 0x01

// changeStore is a member's log store that also holds the unsynced batches of a Log.
type changeStore struct {
	kv.Store
	log *Log

	mutex sync.Mutex
	// The rows have a Sequence from firstSequence to lastSequence. Both are 0 if there is none.
	firstSequence, lastSequence uint64
}

func buildRowKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{rowKeyPrefix}, sequence)
}

// WrapStore queues the changes that store holds and the files lack. It must precede the changes of the member that uses store.
//
// Each Commit of the result also stores the changes that are not yet synced. A restart can derive a change again until
// a later snapshot or topology is committed, so no crash loses one, and the member never waits for the audit disk.
func (l *Log) WrapStore(store kv.Store) (kv.Store, error) {
	var stored []*batch
	var decodingErr error
	err := store.Scan(buildRowKey(0), buildRowKey(math.MaxUint64), func(key, value []byte) bool {
		stored = append(stored, &batch{})
		if err := codec.UnmarshalTrusted(value, stored[len(stored)-1]); err != nil {
			decodingErr = fmt.Errorf("%w: audit row %x: %w", kv.ErrCorrupt, key, err)
		}
		return decodingErr == nil
	})
	if err = cmp.Or(err, decodingErr); err != nil {
		return nil, err
	}
	l.isCursorHeld = false
	l.restoreBatches(stored)
	l.loadSpool()
	wrapper := &changeStore{Store: store, log: l}
	if len(stored) > 0 {
		wrapper.firstSequence, wrapper.lastSequence = stored[0].Sequence, stored[len(stored)-1].Sequence
	}
	return wrapper, nil
}

func (l *Log) restoreBatches(stored []*batch) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	for _, restored := range selectBatchesAfter(stored, l.cursor.sequence) {
		l.cursor.logIndex, l.cursor.sequence = restored.LogIndex, restored.Sequence
		if next := new(topology.Topology); json.Unmarshal(restored.Topology, next) == nil {
			l.cursor.topology = next
		}
		restored.isRestored = true
		l.enqueueBatch(restored)
		l.scheduleFlush()
	}
}

// Commit implements kv.Store.
func (s *changeStore) Commit(writes []kv.Write) error {
	if len(writes) == 0 {
		return s.Store.Commit(writes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.queueMutex.Lock()
	batches := s.log.batches
	s.log.queueMutex.Unlock()

	var firstSequence, lastSequence uint64
	syncedEnd := uint64(math.MaxUint64)
	if len(batches) > 0 {
		firstSequence, lastSequence = batches[0].Sequence, batches[len(batches)-1].Sequence
		syncedEnd = firstSequence
	}
	writes = slices.Clip(writes)
	if s.firstSequence != 0 && s.firstSequence < syncedEnd {
		writes = append(writes, kv.Write{Key: buildRowKey(0), DeleteEnd: buildRowKey(syncedEnd)})
	}
	for _, unstored := range selectBatchesAfter(batches, s.lastSequence) {
		writes = append(writes, kv.Write{Key: buildRowKey(unstored.Sequence), Value: codec.Marshal(unstored)})
	}
	if err := s.Store.Commit(writes); err != nil {
		return err
	}
	s.firstSequence, s.lastSequence = firstSequence, lastSequence
	return nil
}
