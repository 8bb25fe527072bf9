package startup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
)

// Witness is memory that no restore of a disk changes, and that ends with the
// machine's boot. It holds the tag of the last Sync of a proven member's store.
type Witness interface {
	// LoadTag returns the stored tag, or 0 if there is none.
	LoadTag() uint64
	// StoreTag replaces the tag. After a nil error, LoadTag returns tag or 0.
	StoreTag(tag uint64) error
}

// isWitnessed accepts a store that is one Sync ahead, after a crash between the two writes. Nothing has depended on that Sync.
func isWitnessed(store Store, witnessedTag uint64) bool {
	last, previous := store.GetTags()
	return witnessedTag != 0 && (witnessedTag == last || witnessedTag == previous)
}

func attachWitness(store Store, witness Witness) {
	last, _ := store.GetTags()
	store.RecordError(witness.StoreTag(last))
	store.ObserveTags(witness.StoreTag)
}

// KeepWitness makes a witness that proves the store follow its next syncs, for a member that has no Check yet.
// The store remains the last one that this machine has used, so a later NewCheck must find the same proof.
func KeepWitness(store Store, witness Witness) {
	if isWitnessed(store, witness.LoadTag()) {
		attachWitness(store, witness)
	}
}

// DiscardWitness precedes each step after which the store may lack something that the member has acknowledged.
func DiscardWitness(store Store, witness Witness) {
	store.ObserveTags(nil)
	store.RecordError(witness.StoreTag(0))
}

// MemoryWitness is a Witness that ends with its process.
type MemoryWitness struct{ tag uint64 }

// LoadTag implements Witness.
func (w *MemoryWitness) LoadTag() uint64 { return w.tag }

// StoreTag implements Witness.
func (w *MemoryWitness) StoreTag(tag uint64) error {
	w.tag = tag
	return nil
}

const witnessFormat = 1

// FileWitness is a Witness in a file on tmpfs. Every copy of a node's directory
// uses the same file, so only the copy that ran last is proven by it.
//
//	0                  8                                                        40
//	| tag, big-endian  | digest of format, file name, kernel's boot ID and tag  |
type FileWitness struct {
	directory           *os.Root
	name, machineBootID string
}

// GetDefaultWitnessDirectory returns the directory of this user's witnesses. It is
// the same in a shell and under systemd: a witness that missed a run would prove an outdated disk.
func GetDefaultWitnessDirectory() string { return fmt.Sprintf("/dev/shm/dilmun-%d", os.Geteuid()) }

// GetWitnessName returns the name of a node's file in the witness directory.
func GetWitnessName(clusterID string, node int) string {
	return fmt.Sprintf("%s-%d.witness", url.PathEscape(clusterID), node)
}

// OpenFileWitness creates directory if it is missing. It fails unless directory
// is on tmpfs, and only this user can write to it.
func OpenFileWitness(directory, clusterID string, node int) (*FileWitness, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	w := &FileWitness{directory: root, name: GetWitnessName(clusterID, node)}
	if err = checkWitnessDirectory(root); err == nil {
		w.machineBootID, err = readMachineBootID()
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return w, nil
}

func checkWitnessDirectory(root *os.Root) error {
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	info, err := directory.Stat()
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("%s has owner %d and mode %#o, expected owner %d and no write permission for other users",
			root.Name(), owner, info.Mode().Perm(), os.Geteuid())
	}
	isVolatile, err := isOnTmpfs(directory)
	if err == nil && !isVolatile {
		err = fmt.Errorf("%s is not on tmpfs, so a restore of the disk could restore the witness too", root.Name())
	}
	return err
}

func (w *FileWitness) encodeTag(tag uint64) []byte {
	digest := codec.ComputeDigest("witness", witnessFormat, w.name, w.machineBootID, tag)
	return append(binary.BigEndian.AppendUint64(nil, tag), digest[:]...)
}

// LoadTag implements Witness. An unreadable file, and one of another boot, holds no tag.
func (w *FileWitness) LoadTag() uint64 {
	content, err := w.directory.ReadFile(w.name)
	if err != nil || len(content) < 8 {
		return 0
	}
	if tag := binary.BigEndian.Uint64(content); bytes.HasPrefix(content, w.encodeTag(tag)) {
		return tag
	}
	return 0
}

// StoreTag implements Witness. If the write fails, as on a full tmpfs, it removes the file.
func (w *FileWitness) StoreTag(tag uint64) error {
	// One write without truncation, so that a killed process leaves one of the two tags.
	file, err := w.directory.OpenFile(w.name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(w.encodeTag(tag))
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		return nil
	}
	if removeErr := w.directory.Remove(w.name); removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist) {
		return fmt.Errorf("update the witness in %s: %w", w.directory.Name(), errors.Join(err, removeErr))
	}
	return nil
}

// GetPath returns the path of the file.
func (w *FileWitness) GetPath() string { return filepath.Join(w.directory.Name(), w.name) }

// Close releases the directory. The file stays.
func (w *FileWitness) Close() error { return w.directory.Close() }
