package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	pageSize = vfs.BlockSize
	// growthSize is the step in bytes by which the file grows; each step costs one fsync.
	growthSize  = 1 << 20
	lockTimeout = time.Second
	// About maxResidentSize bytes of the memory map are resident. Linux maps faultSize bytes at each page fault.
	maxResidentSize = 32 << 20
	faultSize       = 64 << 10
	// corruptSuffix marks the file that MoveCorruptBolt keeps.
	corruptSuffix = ".corrupt"
	// replacedSuffix marks an intact file that a Mirror has replaced with the other one.
	replacedSuffix = ".replaced"
)

// bucketName carries the format version. Its checksum distinguishes another
// version from a damaged name.
var bucketName = encodeValue(nil, []byte("dilmun-kv-v1"))

// openMutex keeps two files from being resident at once, because bbolt maps every page of a file that it opens.
var openMutex sync.Mutex

type boltStore struct {
	database *bbolt.DB
	path     string
	// file is the descriptor that database owns and locks.
	file *os.File
	// isUnnamed is set for the file of a Shadow.
	isUnnamed bool
	// isAbandoned is set by a panic in Begin or Rollback, after which bbolt still holds its mutexes, so that every call would block.
	isAbandoned atomic.Bool
	// unlockedSize is the size of the map in the last call of unlockMap.
	unlockedSize atomic.Int64
	// readCost is the sum of the arguments of recordRead since the map's pages were last released.
	readCost atomic.Int64
	// committedID is the transaction ID of the last commit.
	committedID atomic.Int64
	// openedTotal is the checksum total at OpenBolt.
	openedTotal uint64

	commitMutex sync.Mutex
	// commitError is the first failure of a transaction. After a failed fdatasync
	// the page cache differs from the device, so no commit may build on it.
	commitError error
}

// OpenBolt opens the bbolt file at path, and creates it and its directory if they
// are missing. It verifies the whole file first and returns ErrCorrupt for a
// damaged one. A commit costs two fdatasync calls.
func OpenBolt(path string) (Store, error) {
	err := verifyBoltFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = createBoltFile(path)
	}
	if err == nil {
		err = vfs.OS{}.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return nil, fmt.Errorf("open log store %s: %w", path, err)
	}
	store, err := openBoltStore(path, nil)
	if err != nil {
		return nil, err
	}
	return store, nil
}

// openBoltStore opens the verified file at path, or takes over unnamedFile unless that is nil.
func openBoltStore(path string, unnamedFile *os.File) (*boltStore, error) {
	openMutex.Lock()
	defer openMutex.Unlock()
	database, file, err := openDatabase(path, unnamedFile, newCommitLogger())
	if err != nil {
		return nil, fmt.Errorf("open log store %s: %w", path, err)
	}
	store := &boltStore{database: database, path: path, file: file, isUnnamed: unnamedFile != nil}
	if err := store.runTransaction(false, func(bucket *bbolt.Bucket) error {
		store.committedID.Store(int64(bucket.Tx().ID()))
		store.openedTotal = bucket.Sequence()
		// bbolt has just read the whole tree.
		store.recordRead(bucket, maxResidentSize)
		return nil
	}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// MoveCorruptBolt durably renames the closed file at path, so that OpenBolt creates
// an empty one, and returns the new path. It replaces the previously moved file.
func MoveCorruptBolt(path string) (string, error) {
	fileSystem := vfs.OS{}
	lock, err := fileSystem.Lock(path)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := fileSystem.Rename(path, path+corruptSuffix); err != nil {
		return "", err
	}
	return path + corruptSuffix, fileSystem.SyncDirectory(filepath.Dir(path))
}

// IsDiscardedFile reports whether this package has renamed file since it was opened, because it was corrupt or outdated.
func IsDiscardedFile(file *os.File) bool {
	info, _ := file.Stat() // A nil value matches no file.
	return slices.ContainsFunc([]string{corruptSuffix, replacedSuffix}, func(suffix string) bool {
		discarded, err := os.Stat(file.Name() + suffix)
		return err == nil && os.SameFile(discarded, info)
	})
}

func openDatabase(path string, unnamedFile *os.File, logger bbolt.Logger) (database *bbolt.DB, file *os.File, err error) {
	database, err = bbolt.Open(path, 0o600, &bbolt.Options{
		OpenFile: func(name string, flags int, mode fs.FileMode) (_ *os.File, err error) {
			if file = unnamedFile; file == nil {
				file, err = os.OpenFile(name, flags, mode)
			}
			return file, err
		},
		NoSync:     unnamedFile != nil,
		NoGrowSync: unnamedFile != nil,
		Timeout:    lockTimeout,
		PageSize:   pageSize,
		// A stored freelist is rewritten by every commit, and stays long after
		// a large range delete. Open rebuilds it from the tree instead.
		NoFreelistSync: true,
		// The array allocates the lowest free pages, which limits fragmentation.
		FreelistType: bbolt.FreelistArrayType,
		NoStatistics: true,
		Logger:       logger,
	})
	if err != nil {
		return nil, nil, err
	}
	database.AllocSize = growthSize
	return database, file, nil
}

// createBoltFile initializes a temporary file and renames it, so that a crash
// cannot leave a partial file at path.
func createBoltFile(path string) error {
	fileSystem, temporaryPath := vfs.OS{}, path+vfs.TemporarySuffix
	if err := fileSystem.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	lock, err := fileSystem.Lock(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := vfs.CheckAbsent(fileSystem, path); err != nil {
		return errors.Join(vfs.ErrLocked, err) // Another process created path first.
	}
	if err := fileSystem.Remove(temporaryPath); err != nil {
		return err
	}
	database, _, err := openDatabase(temporaryPath, nil, nil)
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucket(bucketName)
		return err
	})
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, path)
}

// runTransaction calls use in a transaction, and commits it if isWritable. The file can
// be damaged after OpenBolt verified it, so bbolt's panics and faults in the
// memory map become ErrCorrupt.
func (s *boltStore) runTransaction(isWritable bool, use func(*bbolt.Bucket) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if failure, isCommitFailure := cause.(commitFailure); isCommitFailure {
			err = failure.err
		} else if cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
		if err != nil {
			err = fmt.Errorf("log store %s: %w", s.path, err)
		}
	}()
	minID := s.committedID.Load()
	transaction, err := s.beginTransaction(isWritable)
	if err != nil {
		return err
	}
	// After a panic, DB.Update would instead traverse the damaged tree in a new goroutine, where no panic can be recovered.
	defer s.abandonOnPanic(func() { _ = transaction.Rollback() })
	// bbolt takes a damaged meta page for a torn one, and would continue without its commit. A copy over the file can also raise the ID.
	id := int64(transaction.ID())
	if id < minID || isWritable && id != minID+1 {
		return newCorruptError("the meta page of transaction %d was damaged while the file was open", minID)
	}
	s.unlockMap(transaction)
	if err := use(transaction.Bucket(bucketName)); err != nil || !isWritable {
		return err
	}
	processors.PrepareLongTask()
	if err := transaction.Commit(); err != nil {
		return err
	}
	if s.committedID.Store(id); s.isUnnamed {
		return nil
	}
	return vfs.WrapFile(s.file).CheckLinked()
}

// recordRead follows an access to a value of valueSize bytes. The pages that were read would stay
// resident until the kernel needs memory, and a retained log can be as large as the rest of the process.
func (s *boltStore) recordRead(bucket *bbolt.Bucket, valueSize int) {
	if s.readCost.Add(int64(valueSize)+faultSize) >= maxResidentSize {
		s.readCost.Store(0)
		s.releaseMap(bucket.Tx())
	}
}

func (s *boltStore) beginTransaction(isWritable bool) (transaction *bbolt.Tx, err error) {
	if s.isAbandoned.Load() {
		return nil, newCorruptError("the file was damaged while it was open")
	}
	s.abandonOnPanic(func() { transaction, err = s.database.Begin(isWritable) })
	return transaction, err
}

// abandonOnPanic sets isAbandoned unless call returns. It does not recover.
func (s *boltStore) abandonOnPanic(call func()) {
	hasReturned := false
	defer func() {
		if !hasReturned {
			s.isAbandoned.Store(true)
		}
	}()
	call()
	hasReturned = true
}

func (s *boltStore) Get(key []byte) (value []byte, err error) {
	err = s.runTransaction(false, func(bucket *bbolt.Bucket) (err error) {
		if stored := bucket.Get(key); stored != nil {
			value, err = decodeValue(key, stored)
			value = bytes.Clone(value)
		}
		s.recordRead(bucket, len(value))
		return err
	})
	return value, err
}

func (s *boltStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	// A panic in visit is the caller's, and must not be reported as ErrCorrupt.
	var visitPanic any
	callVisit := func(key, value []byte) bool {
		defer func() { visitPanic = recover() }()
		return visit(key, value)
	}
	err := s.runTransaction(false, func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, stored := cursor.Seek(start); isBeforeEnd(key, end); key, stored = cursor.Next() {
			s.recordRead(bucket, len(stored))
			value, err := decodeValue(key, stored)
			if err != nil || !callVisit(bytes.Clone(key), bytes.Clone(value)) {
				return err
			}
		}
		return nil
	})
	if visitPanic != nil {
		panic(visitPanic)
	}
	return err
}

// listDifference returns the writes that make s equal to source. It reads both in order of keys, and copies only the values that differ.
func (s *boltStore) listDifference(source *boltStore) (writes []Write, err error) {
	err = s.runTransaction(false, func(bucket *bbolt.Bucket) error {
		return source.runTransaction(false, func(sourceBucket *bbolt.Bucket) error {
			cursor, sourceCursor := bucket.Cursor(), sourceBucket.Cursor()
			key, stored := cursor.First()
			for sourceKey, sourceStored := sourceCursor.First(); ; sourceKey, sourceStored = sourceCursor.Next() {
				for ; isBeforeEnd(key, sourceKey); key, stored = cursor.Next() {
					writes = append(writes, Write{Key: bytes.Clone(key)})
				}
				if sourceKey == nil {
					return nil
				}
				hasKey := bytes.Equal(key, sourceKey)
				if !hasKey || !bytes.Equal(stored, sourceStored) {
					value, err := decodeValue(sourceKey, sourceStored)
					if err != nil {
						return err
					}
					writes = append(writes, Write{Key: bytes.Clone(sourceKey), Value: bytes.Clone(value)})
				}
				if hasKey {
					key, stored = cursor.Next()
				}
				s.recordRead(bucket, len(sourceStored))
				source.recordRead(sourceBucket, len(sourceStored))
			}
		})
	})
	return writes, err
}

func isBeforeEnd(key, end []byte) bool {
	return key != nil && (end == nil || bytes.Compare(key, end) < 0)
}

func (s *boltStore) Commit(writes []Write) error {
	if err := ValidateWrites(writes); err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.commitError != nil {
		return fmt.Errorf("%w: %w", ErrCommitFailed, s.commitError)
	}
	if len(writes) == 0 {
		return vfs.WrapFile(s.file).CheckLinked()
	}
	s.commitError = s.runTransaction(true, func(bucket *bbolt.Bucket) error {
		checksumTotal := bucket.Sequence()
		for _, write := range writes {
			change, err := s.applyWrite(bucket, write)
			if err != nil {
				return err
			}
			checksumTotal += change
			s.recordRead(bucket, len(write.Value))
		}
		return bucket.SetSequence(checksumTotal)
	})
	return s.commitError
}

// applyWrite returns the change of the checksum total, modulo 2^64.
func (s *boltStore) applyWrite(bucket *bbolt.Bucket, write Write) (change uint64, err error) {
	if write.DeleteEnd != nil {
		cursor := bucket.Cursor()
		// Cursor.Next skips an entry after Delete, so each iteration seeks.
		for key, stored := cursor.Seek(write.Key); isBeforeEnd(key, write.DeleteEnd); key, stored = cursor.Seek(key) {
			change -= getStoredChecksum(stored)
			s.recordRead(bucket, len(stored))
			if err := cursor.Delete(); err != nil {
				return 0, err
			}
		}
		return change, nil
	}
	change -= getStoredChecksum(bucket.Get(write.Key))
	if write.Value == nil {
		return change, bucket.Delete(write.Key)
	}
	stored := encodeValue(write.Key, write.Value)
	return change + getStoredChecksum(stored), bucket.Put(write.Key, stored)
}

func (s *boltStore) Close() error {
	if s.isAbandoned.Load() {
		// The memory map stays until the process ends, and would keep the lock.
		return errors.Join(unix.Flock(int(s.file.Fd()), unix.LOCK_UN), s.file.Close())
	}
	return s.database.Close()
}
