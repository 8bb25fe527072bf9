package memfs

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const sectorSize = 512

// blockData is immutable once stored, so clones share it. Nil is a hole.
type blockData = *[vfs.BlockSize]byte

var zeroBlock [vfs.BlockSize]byte

// block is one block of a file. If isDirty is false and cached differs from
// durable, a failed sync has lost the write.
type block struct {
	cached, durable blockData
	isDirty         bool
}

// inode is a regular file, or an Object if object is not nil.
type inode struct {
	size, durableSize int64
	blocks            []block
	// dirtyIndexes lists each block with isDirty once.
	dirtyIndexes []int
	object       Object
}

func (n *inode) clone() *inode {
	cloned := *n
	cloned.blocks = slices.Clone(n.blocks)
	cloned.dirtyIndexes = slices.Clone(n.dirtyIndexes)
	if n.object != nil {
		cloned.object = n.object.Clone()
	}
	return &cloned
}

func getBlockBytes(data blockData) []byte {
	if data == nil {
		return zeroBlock[:]
	}
	return data[:]
}

// readAt fills buffer up to the end of the file and returns the byte count.
func (n *inode) readAt(buffer []byte, offset int64) int {
	buffer = buffer[:max(0, min(int64(len(buffer)), n.size-offset))]
	for remaining := buffer; len(remaining) > 0; {
		count := copy(remaining, getBlockBytes(n.blocks[offset/vfs.BlockSize].cached)[offset%vfs.BlockSize:])
		remaining, offset = remaining[count:], offset+int64(count)
	}
	return len(buffer)
}

// writeAt returns the byte count, which is short if canAllocate is false and
// the range includes a hole.
func (n *inode) writeAt(data []byte, offset int64, canAllocate bool) int {
	writtenCount := 0
	for writtenCount < len(data) {
		index := int(offset / vfs.BlockSize)
		if !canAllocate && (index >= len(n.blocks) || n.blocks[index].cached == nil) {
			break
		}
		if index >= len(n.blocks) {
			n.blocks = append(n.blocks, make([]block, index+1-len(n.blocks))...)
		}
		target := &n.blocks[index]
		updated := new([vfs.BlockSize]byte)
		if target.cached != nil {
			*updated = *target.cached
		}
		count := copy(updated[offset%vfs.BlockSize:], data[writtenCount:])
		target.cached = updated
		if !target.isDirty {
			target.isDirty = true
			n.dirtyIndexes = append(n.dirtyIndexes, index)
		}
		writtenCount, offset = writtenCount+count, offset+int64(count)
		n.size = max(n.size, offset)
	}
	return writtenCount
}

// flushBlocks stores getDurableData's result for each dirty block and marks it clean.
func (n *inode) flushBlocks(getDurableData func(block) blockData) {
	for _, index := range n.dirtyIndexes {
		n.blocks[index].durable = getDurableData(n.blocks[index])
		n.blocks[index].isDirty = false
	}
	n.dirtyIndexes = n.dirtyIndexes[:0]
	n.durableSize = n.size
}

func getCachedData(source block) blockData { return source.cached }

func (n *inode) dropCache() {
	for index := range n.blocks {
		if target := &n.blocks[index]; !target.isDirty {
			target.cached = target.durable
		}
	}
}

// tearBlock draws the device's content after an interrupted write of source.
func (f *FS) tearBlock(source block) blockData {
	outcome := f.drawInteger(5)
	switch outcome {
	case 0:
		return source.durable
	case 1:
		return source.cached
	}
	torn := [vfs.BlockSize]byte(getBlockBytes(source.durable))
	switch outcome {
	case 2: // A subset of the sectors.
		for offset := 0; offset < vfs.BlockSize; offset += sectorSize {
			if f.drawInteger(2) == 0 {
				copy(torn[offset:offset+sectorSize], source.cached[offset:])
			}
		}
	case 3: // A short prefix, which splits a record inside one sector.
		copy(torn[:f.drawInteger(128)], source.cached[:])
	default: // Neither the old nor the new data.
		for index := range torn {
			torn[index] = byte(f.random.Uint64())
		}
	}
	return &torn
}

// crashInode discards the cache of node after a partial writeback.
func (f *FS) crashInode(node *inode) {
	if node.size != node.durableSize && f.drawInteger(2) == 0 {
		node.size = node.durableSize
	}
	node.flushBlocks(f.tearBlock)
	node.blocks = node.blocks[:(node.size+vfs.BlockSize-1)/vfs.BlockSize]
	if tailSize := node.size % vfs.BlockSize; tailSize != 0 {
		last := &node.blocks[len(node.blocks)-1]
		truncated := new([vfs.BlockSize]byte)
		copy(truncated[:tailSize], getBlockBytes(last.durable))
		last.durable = truncated
	}
	node.dropCache()
}
