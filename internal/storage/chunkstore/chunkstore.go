// Package chunkstore keeps immutable files, called chunks, under the hashes of
// their contents, and a few replaceable pointer files that say which chunks matter.
//
// Start with Store. A chunk gets its name only after its content is durable, so
// a crash leaves it whole or absent. Deleted chunks stay in free blocks, so never store a secret.
package chunkstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// DirectoryName is the name of the store's directory within the shard directory.
	DirectoryName = "chunks"
	// MaxChunkSize bounds a chunk in bytes. A snapshot of a log format before 5 is one chunk.
	MaxChunkSize   = 1 << 30
	maxPointerSize = 16 << 20
)

// ErrDamaged is returned for a chunk or pointer file that is missing or does not match its hash, and together with vfs.ErrUnreadable.
var ErrDamaged = errors.New("the file is missing or damaged")

// Store is a directory of chunks. Only ReadRange may run concurrently with another method.
type Store struct {
	fileSystem vfs.FS
	directory  string
	// intact holds the chunks that this Store has read or written, and not found to be missing or damaged since.
	intact map[[32]byte]bool
}

// New returns the store in directory, and does no I/O. The first write creates directory, whose parent must exist.
func New(fileSystem vfs.FS, directory string) *Store {
	return &Store{fileSystem: fileSystem, directory: directory, intact: map[[32]byte]bool{}}
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Store) readFile(name string, maxSize uint64) ([]byte, error) {
	data, err := vfs.ReadFile(s.fileSystem, s.getPath(name), int64(min(maxSize, MaxChunkSize)))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrTooLarge) {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, s.getPath(name))
	} else if errors.Is(err, vfs.ErrUnreadable) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, err
}

// ReadChunk implements ReadFunc.
func (s *Store) ReadChunk(ref Ref) ([]byte, error) {
	delete(s.intact, ref.Hash)
	data, err := s.readFile(ref.GetFileName(), ref.Size)
	if err != nil {
		return nil, err
	}
	if ComputeRef(data) != ref {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, s.getPath(ref.GetFileName()))
	}
	s.intact[ref.Hash] = true
	return data, nil
}

// IsKnownIntact reports whether this Store has read or written the chunk, and has seen no damage since. It does no I/O.
func (s *Store) IsKnownIntact(ref Ref) bool { return s.intact[ref.Hash] }

// VerifyChunk reads a chunk from the device, and returns the error of ReadChunk.
func (s *Store) VerifyChunk(ref Ref) error {
	if err := vfs.DropFileCache(s.fileSystem, s.getPath(ref.GetFileName())); err != nil {
		return err
	}
	_, err := s.ReadChunk(ref)
	return err
}

// ReadRange returns up to maxSize unverified bytes of a chunk from offset, or nil if the store lacks them.
func (s *Store) ReadRange(ref Ref, offset, maxSize uint64) ([]byte, error) {
	file, err := s.fileSystem.OpenFile(s.getPath(ref.GetFileName()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil || uint64(size) != ref.Size || offset >= ref.Size {
		return nil, err
	}
	data := make([]byte, min(maxSize, ref.Size-offset))
	if _, err := file.ReadAt(data, int64(offset)); err != nil {
		return nil, err
	}
	return data, nil
}

// encodeIfMissing returns the content of a chunk, unless it is known to be intact.
func (s *Store) encodeIfMissing(chunk *Chunk) (data []byte, isMissing bool, err error) {
	known := chunk.ref.Load()
	if known != nil && s.intact[known.Hash] {
		return nil, false, nil
	}
	data = chunk.Encode()
	ref := chunk.GetRef()
	switch {
	case s.intact[ref.Hash]:
		return nil, false, nil
	case known != nil && ComputeRef(data) != ref:
		return nil, false, fmt.Errorf("chunk %s has changed in memory", ref.GetFileName())
	}
	return data, true, nil
}

// WriteChunk writes a chunk unless it is known to be intact. Its name is durable after Sync or WritePointer.
func (s *Store) WriteChunk(chunk *Chunk) error {
	data, isMissing, err := s.encodeIfMissing(chunk)
	if !isMissing {
		return err
	}
	if err := s.writeFile(chunk.GetRef().GetFileName(), data); err != nil {
		return err
	}
	s.intact[chunk.GetRef().Hash] = true
	return nil
}

// WriteChunks is WriteChunk for many chunks, which it syncs concurrently.
func (s *Store) WriteChunks(chunks []*Chunk) error {
	writes, ctx := errgroup.WithContext(context.Background())
	writes.SetLimit(vfs.MaxConcurrentSyncCount)
	started := map[[32]byte]bool{}
	for _, chunk := range chunks {
		data, isMissing, err := s.encodeIfMissing(chunk)
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, writes.Wait())
		}
		// Two chunks can have one content, and so one temporary file.
		if ref := chunk.GetRef(); isMissing && !started[ref.Hash] {
			started[ref.Hash] = true
			writes.Go(func() error { return s.writeFile(ref.GetFileName(), data) })
		}
	}
	err := writes.Wait()
	if err == nil {
		maps.Copy(s.intact, started)
	}
	return err
}

// WriteTree durably writes the chunks of tree that are not known to be intact.
func (s *Store) WriteTree(tree *Tree) error {
	for chunk := range tree.All() {
		if err := s.WriteChunk(chunk); err != nil {
			return err
		}
	}
	return s.Sync()
}

func (s *Store) writeFile(name string, data []byte) error {
	path := s.getPath(name)
	file, err := s.fileSystem.CreateFile(path + vfs.TemporarySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.createDirectory(); err == nil {
			file, err = s.fileSystem.CreateFile(path + vfs.TemporarySuffix)
		}
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return s.fileSystem.Rename(path+vfs.TemporarySuffix, path)
}

// createDirectory creates no parent, because a missing one may be on an unmounted volume.
func (s *Store) createDirectory() error {
	if _, err := s.fileSystem.ListDirectory(filepath.Dir(s.directory)); err != nil {
		return err
	}
	return s.fileSystem.MakeDirectory(s.directory)
}

// Sync makes the names of all written chunks durable, also those from an earlier process.
func (s *Store) Sync() error { return s.fileSystem.SyncDirectory(s.directory) }

// ScrubChunk reads a chunk from the device, and durably rewrites it if that fails. It reports whether it has.
func (s *Store) ScrubChunk(chunk *Chunk) (isRewritten bool, err error) {
	if s.VerifyChunk(chunk.GetRef()) == nil {
		return false, nil
	}
	delete(s.intact, chunk.GetRef().Hash)
	if err := s.WriteChunk(chunk); err != nil {
		return false, err
	}
	return true, s.Sync()
}

// WritePointer atomically and durably sets the pointer file name, which is no hexadecimal hash. The chunks
// that were written before are durable first. The file has data, and then its SHA-256.
func (s *Store) WritePointer(name string, data []byte) error {
	if err := s.Sync(); err != nil {
		return err
	}
	checksum := sha256.Sum256(data)
	return vfs.ReplaceFile(s.fileSystem, s.getPath(name), slices.Concat(data, checksum[:]))
}

// ReadPointer returns the data of WritePointer from the device, or ErrDamaged.
func (s *Store) ReadPointer(name string) ([]byte, error) {
	if err := vfs.DropFileCache(s.fileSystem, s.getPath(name)); err != nil {
		return nil, err
	}
	content, err := s.readFile(name, maxPointerSize)
	if err != nil {
		return nil, err
	}
	size := len(content) - sha256.Size
	if size < 0 || sha256.Sum256(content[:size]) != [32]byte(content[size:]) {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, s.getPath(name))
	}
	return content[:size], nil
}

// RenamePointer durably renames a pointer file, without reading it.
func (s *Store) RenamePointer(name, newName string) error {
	if err := s.fileSystem.Rename(s.getPath(name), s.getPath(newName)); err != nil {
		return err
	}
	return s.Sync()
}

// Listing is the content of a store's directory at one time.
type Listing struct {
	// PointerNames is sorted.
	PointerNames []string
	chunks       map[[32]byte]bool
	temporaries  []string
}

// ListFiles reads the directory. A chunk that it lacks is no longer known to be intact, so WriteChunk writes it again.
func (s *Store) ListFiles() (*Listing, error) {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listing := &Listing{chunks: make(map[[32]byte]bool, len(names))}
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TemporarySuffix) {
			listing.temporaries = append(listing.temporaries, name)
		} else if hash, err := hex.DecodeString(name); err == nil && len(hash) == sha256.Size {
			listing.chunks[[32]byte(hash)] = true
		} else {
			listing.PointerNames = append(listing.PointerNames, name)
		}
	}
	for hash := range s.intact {
		if !listing.chunks[hash] {
			delete(s.intact, hash)
		}
	}
	return listing, nil
}

// AddChunk adds a chunk that was written before, so that RemoveGarbage can delete it without a call of ListFiles.
func (l *Listing) AddChunk(hash [32]byte) {
	if l.chunks == nil {
		l.chunks = map[[32]byte]bool{}
	}
	l.chunks[hash] = true
}

// ListChunks returns the chunks of the listing, without their sizes.
func (l *Listing) ListChunks() (refs []Ref) {
	for hash := range l.chunks {
		refs = append(refs, Ref{Hash: hash})
	}
	return refs
}

// RemoveGarbage deletes the temporary files of listing, and its chunks for which isUsed is false. It need not be durable.
func (s *Store) RemoveGarbage(listing *Listing, isUsed func(hash [32]byte) bool) error {
	names := slices.Clone(listing.temporaries)
	for hash := range listing.chunks {
		if !isUsed(hash) {
			delete(s.intact, hash)
			names = append(names, Ref{Hash: hash}.GetFileName())
		}
	}
	// The order is fixed, so that a simulated fault is reproducible.
	slices.Sort(names)
	for _, name := range names {
		if err := s.fileSystem.Remove(s.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}
