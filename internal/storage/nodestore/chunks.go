package nodestore

import (
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// chunkDirectoryName is in the shard directory, because shares are unusable without the records of their keys.
var chunkDirectoryName = filepath.Join(ShardDirectoryName, chunkstore.DirectoryName)

// OpenChunks returns the chunk store of a data directory. It does no I/O.
func OpenChunks(dataDirectory string) *chunkstore.Store {
	return chunkstore.New(vfs.OS{}, filepath.Join(dataDirectory, chunkDirectoryName))
}

// checkedFS creates no file after an error of check.
type checkedFS struct {
	vfs.OS
	check func() error
}

func (c checkedFS) CreateFile(path string) (vfs.File, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	return c.OS.CreateFile(path)
}

// openCheckedChunks is OpenChunks for a store whose writes fail with the error of check.
func openCheckedChunks(dataDirectory string, check func() error) *chunkstore.Store {
	return chunkstore.New(checkedFS{check: check}, filepath.Join(dataDirectory, chunkDirectoryName))
}

// ChunkCopy holds the content of a chunk store in memory.
type ChunkCopy interface {
	// RestoreFiles durably writes what chunks lacks.
	RestoreFiles(chunks *chunkstore.Store) error
}

// SetChunkCopy sets the chunks that RepairFiles and WriteRescueCopy write. It is nil while a member keeps them itself.
func (f *Files) SetChunkCopy(chunks ChunkCopy) { f.chunkCopy = chunks }
