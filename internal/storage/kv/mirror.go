package kv

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// versionKey is reserved. Its value is the big-endian number of the last commit, and 8 random bytes that tell diverged files apart.
var versionKey = []byte("\x00mirror")

const versionSize = 16

// errDiverged is no ErrCorrupt, because it does not show which file is damaged. The next OpenMirror verifies both.
var errDiverged = errors.New("the two files of the log store differ")

// Mirror is a Store in two bbolt files, either of which restores the other. It reads the first.
type Mirror struct {
	files [2]mirrorFile

	commitMutex sync.Mutex
	// commitError ends all commits, because the files may differ by the failed one.
	commitError error
	commitCount uint64
	// version is that of the last commit in both files, or nil.
	version []byte
	shadow  *Shadow

	// scrub is nil until StartScrub.
	scrub *scrubTask
}

type mirrorFile struct {
	path string
	// store is nil if the file is missing or damaged.
	store   Store
	version []byte
	// isExpected is the result of OpenMirror's checkContent.
	isExpected bool
	// isDamaged is set once the file has given ErrCorrupt.
	isDamaged atomic.Bool
}

// OpenMirror opens the files at path and copyPath. If they differ, it copies one over the other: the only intact one, or
// the only one whose content checkContent expects, or else the later of two expected ones, or else the one at path.
// A file that gives EIO counts as damaged if the other is expected. Any other error but ErrCorrupt, also from checkContent, changes neither file.
func OpenMirror(path, copyPath string, checkContent func(Store) (isExpected bool, err error), logger *slog.Logger) (*Mirror, error) {
	m := &Mirror{shadow: &Shadow{}}
	err := m.openFiles(path, copyPath, checkContent)
	if err == nil {
		err = m.synchronizeFiles(logger)
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// RestoreFile replaces the closed file at path with the one at sourcePath if OpenMirror would prefer that, or if both are the same expected version.
// The result is a new inode, because a stalled `cp` may still have the previous one open.
func RestoreFile(path, sourcePath string, checkContent func(Store) (isExpected bool, err error), logger *slog.Logger) error {
	m := &Mirror{}
	err := m.openFiles(path, sourcePath, checkContent)
	target, source := &m.files[0], &m.files[1]
	// The removal loses nothing that the verified source lacks, and frees the space for the new file.
	if err == nil && target.isExpected && source.isExpected && (m.isCopyPreferred() || bytes.Equal(target.version, source.version)) {
		err = errors.Join(target.store.Close(), vfs.OS{}.Remove(path))
		target.store, target.version, target.isExpected = nil, nil, false
	}
	if err == nil && m.isCopyPreferred() {
		err = m.synchronizeFiles(logger)
	}
	return errors.Join(err, m.Close())
}

func (m *Mirror) openFiles(path, copyPath string, checkContent func(Store) (bool, error)) error {
	m.files[0].path, m.files[1].path = path, copyPath
	// Each file is verified whole, and a member's absence can make it as large as a gigabyte.
	var stores [2]Store
	errs := make([]error, len(m.files))
	var tasks sync.WaitGroup
	for i := range m.files {
		tasks.Go(func() { stores[i], errs[i] = openExistingBolt(m.files[i].path) })
	}
	tasks.Wait()
	for i := range m.files {
		errs[i] = m.files[i].adoptStore(stores[i], errs[i], checkContent)
	}
	for i, err := range errs {
		if errors.Is(err, syscall.EIO) && m.files[1-i].isExpected {
			m.files[i].isDamaged.Store(true)
			return nil
		}
	}
	return errors.Join(errs...)
}

// openExistingBolt returns neither a store nor an error if the file is missing.
func openExistingBolt(path string) (Store, error) {
	if err := vfs.CheckAbsent(vfs.OS{}, path); !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return OpenBolt(path)
}

// adoptStore takes the results of openExistingBolt.
func (f *mirrorFile) adoptStore(store Store, err error, checkContent func(Store) (bool, error)) error {
	if store != nil {
		var checkErr error
		f.isExpected, checkErr = checkContent(store)
		f.version, err = store.Get(versionKey)
		if err = errors.Join(err, checkErr); err == nil {
			f.store = store
			return nil
		}
		f.isExpected, f.version, err = false, nil, errors.Join(err, store.Close())
	}
	if errors.Is(f.recordDamage(err), ErrCorrupt) {
		return nil
	}
	return err
}

func (f *mirrorFile) recordDamage(err error) error {
	if errors.Is(err, ErrCorrupt) {
		f.isDamaged.Store(true)
	}
	return err
}

func (f *mirrorFile) getCommitCount() uint64 {
	if len(f.version) != versionSize {
		return 0
	}
	return binary.BigEndian.Uint64(f.version)
}

// isCopyPreferred compares commit counts only between expected files, because the count restarts with each new store.
func (m *Mirror) isCopyPreferred() bool {
	first, second := &m.files[0], &m.files[1]
	if first.store == nil || second.store == nil {
		return second.store != nil
	}
	return second.isExpected && (!first.isExpected || second.getCommitCount() > first.getCommitCount())
}

func (m *Mirror) synchronizeFiles(logger *slog.Logger) error {
	source, target := &m.files[0], &m.files[1]
	if m.isCopyPreferred() {
		source, target = target, source
	}
	hasSameVersion := source.version != nil && bytes.Equal(source.version, target.version)
	m.commitCount, m.version = source.getCommitCount(), source.version
	if hasSameVersion && source.isExpected == target.isExpected && source.getBolt().openedTotal == target.getBolt().openedTotal {
		return nil
	}
	err := m.moveDamagedFiles(logger)
	if err == nil && source.store == nil {
		source.store, err = OpenBolt(source.path)
	}
	if err != nil {
		return err
	}
	if source.version != nil {
		logger.Warn("restoring a file of the log store from the other", "path", target.path, "source", source.path)
	}
	if target.isExpected && !hasSameVersion {
		return target.commitDifference(source)
	}
	err = target.copyFrom(source)
	// A verified file that matches the keystore makes the corrupt ones redundant.
	if source.isExpected && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		logger.Warn("deleting the corrupt files of the log store, because the copy needs their space", "error", err)
		if err = errors.Join(target.removeCorruptFile(), source.removeCorruptFile()); err == nil {
			err = target.copyFrom(source)
		}
	}
	return err
}

func (f *mirrorFile) getBolt() *boltStore { return f.store.(*boltStore) }

// removeCorruptFile truncates the file first, because an open descriptor or a memory map would keep its blocks.
func (f *mirrorFile) removeCorruptFile() error {
	if err := os.Truncate(f.path+corruptSuffix, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(vfs.OS{}.Remove(f.path+corruptSuffix), vfs.OS{}.SyncDirectory(filepath.Dir(f.path)))
}

// commitDifference follows a crash or a full disk within Commit. It needs no space for a third file, and f stays intact if it fails.
func (f *mirrorFile) commitDifference(source *mirrorFile) error {
	writes, err := f.getBolt().listDifference(source.getBolt())
	if err != nil {
		return err
	}
	return f.store.Commit(writes)
}

// copyFrom keeps the previous file under another name.
func (f *mirrorFile) copyFrom(source *mirrorFile) (err error) {
	fileSystem := vfs.OS{}
	if f.store != nil {
		err, f.store = f.store.Close(), nil
		if err == nil {
			err = fileSystem.Rename(f.path, f.path+replacedSuffix)
		}
		if err != nil {
			return err
		}
	}
	content, err := fileSystem.OpenFile(source.path)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := vfs.CopyOpenFile(fileSystem, f.path, content); err != nil {
		return fmt.Errorf("copy the log store to %s: %w", f.path, err)
	}
	f.store, err = OpenBolt(f.path)
	return err
}

func (m *Mirror) moveDamagedFiles(logger *slog.Logger) error {
	for i := range m.files {
		if f := &m.files[i]; f.isDamaged.Swap(false) {
			path, err := MoveCorruptBolt(f.path)
			if err != nil {
				return err
			}
			logger.Error("moved the corrupt log store aside", "path", path)
		}
	}
	return nil
}

// AreFilesIntact follows Close. It reports whether both files pass the verification of OpenMirror.
func (m *Mirror) AreFilesIntact() bool {
	return verifyBoltFile(m.files[0].path) == nil && verifyBoltFile(m.files[1].path) == nil
}

// MoveCorruptFiles follows Close, for an ErrCorrupt that recurs although AreFilesIntact holds. OpenMirror moves any other damaged file.
// It moves aside the only file that gave the error, which the other restores, or both if the caller found their common content invalid.
// If both gave the error it moves neither: a passing read error in the memory maps is ErrCorrupt too, and nothing would restore them.
func (m *Mirror) MoveCorruptFiles(logger *slog.Logger) error {
	switch isFirstDamaged, isSecondDamaged := m.files[0].isDamaged.Load(), m.files[1].isDamaged.Load(); {
	case isFirstDamaged && isSecondDamaged:
		return nil
	case !isFirstDamaged && !isSecondDamaged:
		m.files[0].isDamaged.Store(true)
		m.files[1].isDamaged.Store(true)
	}
	return m.moveDamagedFiles(logger)
}

// Get implements Store. A damaged key makes bbolt miss its entry without an error, so both files must agree on an absence.
func (m *Mirror) Get(key []byte) ([]byte, error) {
	value, err := m.getConfirmedValue(key)
	if !errors.Is(err, errDiverged) {
		return value, err
	}
	// A running commit may have reached only one file.
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	return m.getConfirmedValue(key)
}

func (m *Mirror) getConfirmedValue(key []byte) ([]byte, error) {
	value, err := m.files[0].getValue(key)
	if value != nil || err != nil {
		return value, err
	}
	if value, err = m.files[1].getValue(key); value == nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %s lacks the key %x", errDiverged, m.files[0].path, key)
}

func (f *mirrorFile) getValue(key []byte) ([]byte, error) {
	value, err := f.store.Get(key)
	return value, f.recordDamage(err)
}

// Scan implements Store.
func (m *Mirror) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return m.files[0].recordDamage(m.files[0].store.Scan(start, end, func(key, value []byte) bool {
		return bytes.Equal(key, versionKey) || visit(key, value)
	}))
}

// Commit implements Store. It writes both files concurrently, so after a crash either may be one commit ahead.
func (m *Mirror) Commit(writes []Write) error {
	if err := ValidateWrites(writes); err != nil {
		return err
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	first, second := &m.files[0], &m.files[1]
	if m.commitError != nil {
		return fmt.Errorf("%w: %w", ErrCommitFailed, m.commitError)
	} else if len(writes) == 0 {
		err := errors.Join(first.checkVersion(m.version), second.checkVersion(m.version), m.scrub.getError())
		// After an error, the shadow may be the only intact file.
		if err == nil {
			m.shadow.closeIfSpaceIsLow()
		}
		return err
	}
	m.commitCount++
	version := make([]byte, versionSize)
	_, _ = rand.Read(version) // It never fails.
	binary.BigEndian.PutUint64(version, m.commitCount)
	writes = append(slices.Clip(writes), Write{Key: versionKey, Value: version})
	m.shadow.startedVersion = version
	secondResult := make(chan error, 1)
	go func() { secondResult <- second.recordDamage(second.store.Commit(writes)) }()
	m.commitError = errors.Join(first.recordDamage(first.store.Commit(writes)), <-secondResult)
	if m.commitError == nil {
		m.version = version
		m.shadow.commitWrites(writes)
	}
	return m.commitError
}

// checkVersion lets an idle store notice that its file was removed or overwritten.
func (f *mirrorFile) checkVersion(expected []byte) error {
	if err := f.store.Commit(nil); err != nil {
		return err
	}
	// The error must not match ErrCorrupt, as in StartScrub.
	if version, err := f.store.Get(versionKey); err != nil || !bytes.Equal(version, expected) {
		return &fs.PathError{Op: "check", Path: f.path, Err: ErrOverwritten}
	}
	return nil
}

// Close implements Store.
func (m *Mirror) Close() (err error) {
	m.scrub.stopTask()
	for i := range m.files {
		if store := m.files[i].store; store != nil {
			err = errors.Join(err, store.Close())
		}
	}
	return err
}
