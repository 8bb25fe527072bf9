package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// minShadowFreeBytes is the free space that a Shadow leaves on its volume. It exceeds the space below which a member refuses changes.
const minShadowFreeBytes = 512 << 20

var (
	// ErrOverwritten reports a file of a Mirror that is damaged, or lacks the last commit of its Shadow.
	ErrOverwritten = errors.New("the log file was overwritten or damaged while it was open")

	errLowSpace = fmt.Errorf("the volume has less than %d MiB of free space beside it", minShadowFreeBytes>>20)
)

// Shadow is a third file of a Mirror that has no name, so that no `cp` can overwrite it. It is never synced, and ends with the process.
// It has each commit that the Mirror has acknowledged. The zero value has no file. No method may run during a commit.
type Shadow struct {
	// SpareDirectory, if set, takes the file when the Mirror's volume lacks the space. It must keep the space for two further logs.
	SpareDirectory string
	// store is nil without a file.
	store  *boltStore
	logger *slog.Logger
	// version is that of store. startedVersion is that of the last commit that the Mirror has started, which its files may have after a failure.
	version, startedVersion []byte
}

// AttachShadow precedes the first Commit. It returns ErrOverwritten unless m has the last commit of shadow.
// If the file of shadow cannot be written, now or later, m logs that and continues without it.
func (m *Mirror) AttachShadow(shadow *Shadow, logger *slog.Logger) error {
	source := m.files[0].getBolt()
	if shadow.HasFile() && !shadow.isLastVersion(m.version) {
		return &fs.PathError{Op: "open", Path: source.path, Err: ErrOverwritten}
	}
	if !shadow.HasFile() || !bytes.Equal(shadow.version, m.version) {
		shadow.Close()
		shadow.logger, shadow.version, shadow.startedVersion = logger, m.version, m.version
		err := shadow.copyFile(source, source.path, 1)
		if errors.Is(err, errLowSpace) {
			err = shadow.copyToSpareDirectory(source)
		}
		shadow.closeAfterError(err)
	} else {
		shadow.closeIfSpaceIsLow()
	}
	m.shadow = shadow
	return nil
}

func checkShadowSpace(path string, size int64) error {
	// A directory that has been moved gives an error, and is no reason to close the shadow.
	if freeBytes, err := vfs.GetFreeBytes(filepath.Dir(path)); err == nil && freeBytes-size < minShadowFreeBytes {
		return errLowSpace
	}
	return nil
}

// copyToSpareDirectory returns errLowSpace if that directory is on a full volume too.
func (s *Shadow) copyToSpareDirectory(source *boltStore) error {
	if s.SpareDirectory == "" {
		return errLowSpace
	}
	if err := (vfs.OS{}).MakeDirectory(s.SpareDirectory); err != nil {
		return errors.Join(errLowSpace, err)
	}
	return s.copyFile(source, filepath.Join(s.SpareDirectory, "log"), 3)
}

// copyFile replaces the file of s with a copy of source beside basePath, if that volume has the space for copyCount copies.
func (s *Shadow) copyFile(source *boltStore, basePath string, copyCount int64) error {
	size, err := vfs.WrapFile(source.file).GetSize()
	if err = errors.Join(err, checkShadowSpace(basePath, copyCount*size)); err != nil {
		return err
	}
	path := basePath + ".shadow" + vfs.TemporarySuffix
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = os.Remove(path); err == nil {
		_, err = io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(source.file, 0, size), make([]byte, faultSize))
	}
	// The source may have been overwritten during the copy, and bbolt trusts its file.
	if err == nil {
		err = s.verifyFile(file)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.Close()
	s.store, err = openBoltStore(path, file)
	return err
}

func (s *Shadow) closeAfterError(err error) {
	if err != nil {
		s.logger.Warn("keeping no third copy of the log store until it is reopened, so a copy over both its files would lose them", "error", err)
		s.Close()
	}
}

// closeIfSpaceIsLow keeps a copy in SpareDirectory if it can. It also runs while the Mirror is idle, so that the shadow keeps no member within its disk reserve.
func (s *Shadow) closeIfSpaceIsLow() {
	if s.HasFile() && checkShadowSpace(s.store.path, 0) != nil {
		s.closeAfterError(s.copyToSpareDirectory(s.store))
	}
}

// commitWrites follows a commit that both files of the Mirror have.
func (s *Shadow) commitWrites(writes []Write) {
	if s.closeIfSpaceIsLow(); s.HasFile() {
		s.version = s.startedVersion
		s.closeAfterError(s.store.Commit(writes))
	}
}

func (s *Shadow) isLastVersion(version []byte) bool {
	return bytes.Equal(version, s.version) || bytes.Equal(version, s.startedVersion)
}

func (s *Shadow) verifyFile(file *os.File) error {
	size, err := vfs.WrapFile(file).GetSize()
	if err != nil {
		return err
	}
	var version []byte
	err = verifyBoltEntries(file, size, func(key, stored []byte) (err error) {
		if bytes.Equal(key, versionKey) {
			version, err = decodeValue(key, bytes.Clone(stored))
		}
		return err
	})
	if err == nil && !s.isLastVersion(version) {
		return newCorruptError("the file lacks the last commit")
	}
	return err
}

// IsMissingFrom reads a whole file of the Mirror, and reports whether it is damaged or lacks the last commit. A read error shows neither.
func (s *Shadow) IsMissingFrom(file *os.File) bool {
	if !s.HasFile() {
		return false
	}
	err := s.verifyFile(file)
	return errors.Is(err, ErrCorrupt) || errors.Is(err, io.EOF)
}

// HasFile reports whether s has the content of a Mirror.
func (s *Shadow) HasFile() bool { return s.store != nil }

// GetFile requires HasFile. The result is valid until Close.
func (s *Shadow) GetFile() *os.File { return s.store.file }

// Close deletes the file, if there is one.
func (s *Shadow) Close() {
	if s.HasFile() {
		_ = s.store.Close() // Nothing in the file is durable.
		s.store = nil
	}
}
