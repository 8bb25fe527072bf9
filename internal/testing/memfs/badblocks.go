package memfs

import (
	"maps"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

type blockAddress struct {
	node  *inode
	index int
}

// MarkUnreadable makes each read of one block of the file at path fail with EIO until the block is written, as a bad sector does.
// The mark survives Restart, and not Clone.
func (f *FS) MarkUnreadable(path string, blockIndex int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findInode(path)
	if err != nil {
		return err
	}
	if f.faults.unreadableBlocks == nil {
		f.faults.unreadableBlocks = map[blockAddress]bool{}
	}
	f.faults.unreadableBlocks[blockAddress{node, blockIndex}] = true
	return nil
}

// ClearUnreadable makes all blocks readable again, with their previous content.
func (f *FS) ClearUnreadable() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.faults.unreadableBlocks)
}

func (f *file) overlapsBlock(address blockAddress, offset int64, size int) bool {
	start := int64(address.index) * vfs.BlockSize
	return address.node == f.node && offset < start+vfs.BlockSize && start < offset+int64(size)
}

func (f *file) hasUnreadableBlock(offset int64, size int) bool {
	for address := range f.fileSystem.faults.unreadableBlocks {
		if f.overlapsBlock(address, offset, size) {
			return true
		}
	}
	return false
}

func (f *file) remapBlocks(offset int64, size int) {
	maps.DeleteFunc(f.fileSystem.faults.unreadableBlocks, func(address blockAddress, _ bool) bool { return f.overlapsBlock(address, offset, size) })
}
