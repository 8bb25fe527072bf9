package nodestore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// Key generation needs all 7 seats. So each shard that a group had when it replaced a machine was generated with that
// machine, and 4 holders make its share redundant. A shard that is declared lost has fewer, although all members are current.
// Only lost logs had the shards that it has beyond those.

// ArchivePrefix starts the names of the subdirectories that keep the keystore and the data of a seat's former machine.
const ArchivePrefix = "abandoned-"

const (
	// erasableMarkerName is in an archive of the successor's keystore directory. It is empty, or holds the path of the archive with the keystore.
	erasableMarkerName = "erase-when-current"
	// lostShardsMarkerName is beside a keystore that has only the keys of shards that the group lacks. It holds the
	// first shardCount of EraseHeldShares, or is empty for 0, because later shards may reuse the higher numbers.
	lostShardsMarkerName = "has-lost-shards"
)

// FormerMachine names the closed files of a machine that its group has replaced.
type FormerMachine struct {
	KeystoreDirectory, DataDirectory string
	// Identity is that of shardstore.Open.
	Identity []byte
	// RescueDirectory is that of Config, or empty if it is unknown: its default depends on the environment of the node's process.
	RescueDirectory string
}

// MarkErasable records in the successor's keystoreDirectory that archiveDirectory is from the seat's present replacement.
func MarkErasable(keystoreDirectory, archiveDirectory string) (err error) {
	var content string
	markerDirectory := filepath.Join(keystoreDirectory, filepath.Base(archiveDirectory))
	if archiveDirectory != markerDirectory {
		if content, err = filepath.Abs(archiveDirectory); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(vfs.OS{}, filepath.Join(markerDirectory, erasableMarkerName), []byte(content))
}

// EraseHeldShares erases the keystore, given that 4 members hold each of the shardCount shards that the group had at the replacement, except lostShards.
// If the machine may have shares of lostShards or of later shards, it erases only the sealing keys of the held ones, and reports isKept.
func (m FormerMachine) EraseHeldShares(shardCount int, lostShards ...uint32) (isKept bool, err error) {
	if !hasKeystore(m.KeystoreDirectory) {
		return false, keystore.EraseFile(m.KeystoreDirectory)
	}
	markerPath := filepath.Join(m.KeystoreDirectory, lostShardsMarkerName)
	marker, err := os.ReadFile(markerPath)
	hasMarker := err == nil
	if hasMarker {
		markedCount, _ := strconv.ParseUint(string(marker), 10, 16) // It is 0 for an empty marker.
		shardCount = min(shardCount, int(markedCount))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	keys, err := keystore.Open(vfs.OS{}, m.KeystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	// The sealing keys of a corrupt keystore may be intact.
	if isKeystoreLost(err) && (hasMarker || len(lostShards) > 0) {
		return true, nil
	} else if isKeystoreLost(err) {
		return false, keystore.EraseFile(m.KeystoreDirectory)
	} else if err != nil {
		return true, err
	}
	if isKept = slices.ContainsFunc(lostShards, func(shard uint32) bool { return keys.CountUsedSlots(shard) > 0 }); !isKept {
		isKept, err = m.hasOtherShares(keys, shardCount)
		// The held shards are redundant whatever an unreadable directory has.
		isKept = isKept || err != nil
	}
	for shard := range uint32(shardCount) {
		if isKept && !slices.Contains(lostShards, shard) {
			err = errors.Join(err, keys.EraseSealingKeys(shard))
		}
	}
	if err = errors.Join(err, keys.Close()); err != nil {
		return true, err
	} else if isKept {
		return true, vfs.ReplaceFile(vfs.OS{}, markerPath, strconv.AppendInt(nil, int64(shardCount), 10))
	}
	return false, keystore.EraseFile(m.KeystoreDirectory)
}

// hasOtherShares counts every archive, and every sealing key from shardCount on, unless its file opens and belongs to an unfinished key generation.
func (m FormerMachine) hasOtherShares(keys keystore.Keystore, shardCount int) (_ bool, err error) {
	// The rescue copy may have the only file of an archive, and no keystore.
	if m.RescueDirectory == "" {
		return true, nil
	}
	directory := filepath.Join(m.DataDirectory, ShardDirectoryName)
	copyDirectory := Config{RescueDirectory: m.RescueDirectory}.getCopyDirectory(keys)
	for _, shardDirectory := range []string{directory, filepath.Join(copyDirectory, dataPartName, ShardDirectoryName)} {
		if hasArchives, err := shardstore.HasArchiveFiles(vfs.OS{}, shardDirectory); hasArchives || err != nil {
			return hasArchives, err
		}
	}
	return m.hasSealingKey(keys, shardCount, func(shards *shardstore.Store, shard uint32) bool { return shards.HasNoShares(shard) })
}

// hasSealingKey reports whether a shard from firstShard on has a sealing key, and either the shard files are missing or isExempt is false.
func (m FormerMachine) hasSealingKey(keys keystore.Keystore, firstShard int, isExempt func(*shardstore.Store, uint32) bool) (_ bool, err error) {
	var shards *shardstore.Store
	if directory := filepath.Join(m.DataDirectory, ShardDirectoryName); shardstore.HasIdentity(vfs.OS{}, directory, m.Identity) {
		if shards, err = shardstore.Open(vfs.OS{}, directory, keys, m.Identity); err != nil {
			return false, err
		}
	}
	for shard := uint32(firstShard); shard < keystore.MaxShardCount; shard++ {
		if keys.CountUsedSlots(shard) > 0 && (shards == nil || !isExempt(shards, shard)) {
			return true, nil
		}
	}
	return false, nil
}

// MayHaveOtherShares reports whether the keystore may open shares that are in none of the group's shardCount shards, which is 0 if it is unknown.
// It needs no RescueDirectory: a shard's archive precedes its next sealing key, so a directory with a file for every key has had every archive.
func (m FormerMachine) MayHaveOtherShares(shardCount int) bool {
	if !hasKeystore(m.KeystoreDirectory) {
		return false
	}
	keys, err := keystore.Open(vfs.OS{}, m.KeystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	if err != nil {
		// The erasure refuses a locked keystore too.
		return !isKeystoreLost(err) && !errors.Is(err, vfs.ErrLocked)
	}
	defer keys.Close()
	hasArchives, archiveErr := shardstore.HasArchiveFiles(vfs.OS{}, filepath.Join(m.DataDirectory, ShardDirectoryName))
	hasOtherKey, err := m.hasSealingKey(keys, 0, func(shards *shardstore.Store, shard uint32) bool {
		epoch, isReadable := shards.LoadEpoch(shard)
		return isReadable && (epoch == 0 || shardCount == 0 || int(shard) < shardCount)
	})
	return hasArchives || hasOtherKey || errors.Join(archiveErr, err) != nil
}

// EraseFormerKeystores applies EraseHeldShares to the archives in the keystore directory, and to the rescue copies of other keystores.
// It logs each result, because an operator has to erase what it cannot.
func (f *Files) EraseFormerKeystores(replacementSerial uint64, shardCount int, lostShards ...uint32) {
	eraseShares := func(keystoreDirectory, dataDirectory string) (isErased bool) {
		logger := f.config.Logger.With("directory", keystoreDirectory)
		isKept, err := FormerMachine{keystoreDirectory, dataDirectory, f.config.Identity, f.config.RescueDirectory}.EraseHeldShares(shardCount, lostShards...)
		switch {
		case err != nil:
			logger.Error("cannot erase the keystore of a former machine; shred it unless it has shards that the group lacks", "error", err)
		case isKept:
			logger.Warn("the keystore of a former machine stays, with only the shares of shards that the group lacks")
		default:
			logger.Info("erased the keystore of a former machine")
		}
		return err == nil && !isKept
	}
	archives, archiveErr := f.listArchives(replacementSerial)
	// A copy without a keystore may have the only shard files that a remaining keystore opens, here or on another volume.
	needsShardFiles := archiveErr != nil || len(lostShards) > 0
	for _, archive := range archives {
		needsShardFiles = !eraseShares(archive, f.getDataPath(filepath.Base(archive))) || needsShardFiles
	}
	copies, err := f.config.listCopies()
	for _, directory := range copies {
		keystoreDirectory, dataDirectory := filepath.Join(directory, keystorePartName), filepath.Join(directory, dataPartName)
		_, dataErr := os.Stat(dataDirectory)
		if directory == f.copyDirectory || needsShardFiles && !hasKeystore(keystoreDirectory) && !errors.Is(dataErr, fs.ErrNotExist) {
			continue
		}
		if eraseShares(keystoreDirectory, dataDirectory) {
			err = errors.Join(err, eraseCopy(directory))
		}
	}
	if err = errors.Join(archiveErr, err); err != nil {
		f.config.Logger.Error("cannot list or remove the files of former machines", "error", err)
	}
}

// listArchives returns the archives with a keystore. It omits one that is linked to this node's, as it may be after the reversal of a replacement.
func (f *Files) listArchives(replacementSerial uint64) (archives []string, err error) {
	own, err := os.Stat(filepath.Join(f.config.KeystoreDirectory, keystore.FileName))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(f.config.KeystoreDirectory)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), ArchivePrefix) {
			continue
		}
		path := filepath.Join(f.config.KeystoreDirectory, entry.Name())
		marker, markerErr := os.ReadFile(filepath.Join(path, erasableMarkerName))
		if filepath.Base(string(marker)) == entry.Name() {
			path = string(marker)
		}
		switch archived, err := os.Lstat(filepath.Join(path, keystore.FileName)); {
		case err != nil || !archived.Mode().IsRegular() || os.SameFile(own, archived):
		// Earlier releases marked no archive of an abandonment. It may precede the last replacement, whose shard count then does not apply.
		case markerErr != nil && replacementSerial != 1:
			f.config.Logger.Warn("the keystore of an unknown former machine stays; shred it unless it has shards that the group lacks", "directory", path)
		default:
			archives = append(archives, path)
		}
	}
	return archives, err
}
