package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// bbolt trusts its file: bbolt.Open and Tx.Check follow page numbers and offsets
// through a memory map in their own goroutines, where a fault ends the process.
// This file therefore verifies the tree with bounds-checked reads first.
//
// Layout of bbolt's format version 2, in the machine's byte order:
//
//	page    number u64 | flags u16 | element count u16 | overflow page count u32 | elements
//	branch  key offset u32 | key size u32 | child page u64      (offsets are relative
//	leaf    flags u32 | key offset u32 | key size u32 | value size u32   to the element)
//	bucket  root page u64, 0 if a leaf page follows inline | sequence u64
//	meta    magic u32 | version u32 | page size u32 | flags u32 | root bucket |
//	        freelist page u64 | page count u64 | transaction u64 | FNV-1a u64
const (
	pageHeaderSize   = 16
	elementSize      = 16
	bucketHeaderSize = 16
	metaPageCount    = 2
	boltMagic        = 0xed0cdaed
	boltVersion      = 2
	branchPageFlag   = 1
	leafPageFlag     = 2
	bucketLeafFlag   = 1
	maxTreeDepth     = 64
)

var nativeOrder = binary.NativeEndian

type boltMeta struct {
	Magic, Version, PageSize, Flags                   uint32
	RootPage, Sequence, FreelistPage, PageCount, TxID uint64
	Checksum                                          uint64
}

type treeVerifier struct {
	file io.ReaderAt
	// isUsed has one element per allocated page.
	isUsed []bool
	// buffers holds those that no page on the present path uses.
	buffers [][]byte
	// startKey, if set, skips the pages of the bucket that end before it, and the checksum total.
	startKey []byte
	// visitEntry may be nil. It gets each verified entry of the bucket from startKey on, and ends the traversal with an error.
	visitEntry func(key, stored []byte) error
}

// treeScan is the state of the traversal of one bucket.
type treeScan struct {
	visitEntry  func(flags uint32, key, value []byte) error
	previousKey []byte
	startKey    []byte
}

func newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// verifyBoltFile verifies the durable content of path. It holds the lock that bbolt
// uses, so that another process's commits cannot appear as damage.
func verifyBoltFile(path string) error {
	lock, err := vfs.OS{}.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := vfs.OS{}.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := vfs.Reload(file); err != nil {
		return err
	}
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	return verifyBoltData(file, size)
}

func verifyBoltData(file io.ReaderAt, size int64) error { return verifyBoltEntries(file, size, nil) }

// verifyBoltEntries takes treeVerifier.visitEntry.
func verifyBoltEntries(file io.ReaderAt, size int64, visitEntry func(key, stored []byte) error) error {
	if size < metaPageCount*pageSize {
		return newCorruptError("the file has only %d bytes", size)
	}
	meta, err := readNewestMeta(file)
	if err != nil {
		return err
	}
	if meta.FreelistPage != math.MaxUint64 || meta.PageCount > uint64(size/pageSize) {
		return newCorruptError("the meta page names %d pages and freelist page %d in a file of %d bytes", meta.PageCount, meta.FreelistPage, size)
	}
	verifier := treeVerifier{file: file, isUsed: make([]bool, meta.PageCount), visitEntry: visitEntry}
	return verifier.verifyRoot(meta.RootPage)
}

func (v *treeVerifier) verifyRoot(rootPage uint64) error {
	bucketCount := 0
	err := v.verifyPage(rootPage, nil, 0, &treeScan{visitEntry: func(flags uint32, name, value []byte) error {
		bucketCount++
		version, err := decodeValue(nil, name)
		if err != nil || flags != bucketLeafFlag || len(value) < bucketHeaderSize {
			return newCorruptError("the root page has an invalid bucket")
		}
		if !bytes.Equal(name, bucketName) {
			return fmt.Errorf("unsupported format %q; %w", version, release.ErrUnknownFormat)
		}
		return v.verifyBucket(value)
	}})
	if err == nil && bucketCount != 1 {
		return newCorruptError("the file has %d buckets, expected 1", bucketCount)
	}
	return err
}

// readNewestMeta selects the meta page as bbolt does: the valid one with the
// higher transaction number.
func readNewestMeta(file io.ReaderAt) (*boltMeta, error) {
	var newest *boltMeta
	for pageNumber := range int64(metaPageCount) {
		meta := new(boltMeta)
		data := make([]byte, binary.Size(meta))
		if _, err := file.ReadAt(data, pageNumber*pageSize+pageHeaderSize); err != nil {
			return nil, err
		}
		if _, err := binary.Decode(data, nativeOrder, meta); err != nil {
			return nil, err
		}
		hash := fnv.New64a()
		hash.Write(data[:len(data)-hash.Size()])
		if meta.Magic != boltMagic || meta.Version != boltVersion || meta.Checksum != hash.Sum64() {
			continue
		}
		if meta.PageSize != pageSize {
			return nil, newCorruptError("the page size is %d, expected %d", meta.PageSize, pageSize)
		}
		if newest == nil || meta.TxID > newest.TxID {
			newest = meta
		}
	}
	if newest == nil {
		return nil, newCorruptError("both meta pages are invalid")
	}
	return newest, nil
}

func (v *treeVerifier) verifyBucket(header []byte) (err error) {
	var checksumTotal uint64
	scan := &treeScan{startKey: v.startKey, visitEntry: func(flags uint32, key, stored []byte) error {
		if flags != 0 {
			return newCorruptError("an entry has flags %#x", flags)
		}
		checksumTotal += getStoredChecksum(stored)
		if _, err := decodeValue(key, stored); err != nil || v.visitEntry == nil || bytes.Compare(key, v.startKey) < 0 {
			return err
		}
		return v.visitEntry(key, stored)
	}}
	inlinePage := header[bucketHeaderSize:]
	switch rootPage := nativeOrder.Uint64(header); {
	case rootPage != 0:
		err = v.verifyPage(rootPage, nil, 0, scan)
	case len(inlinePage) < pageHeaderSize || nativeOrder.Uint64(inlinePage) != 0 || nativeOrder.Uint16(inlinePage[8:]) != leafPageFlag:
		err = newCorruptError("the inline page is invalid")
	default:
		err = v.verifyElements(inlinePage, nil, 0, scan)
	}
	if err == nil && v.startKey == nil && checksumTotal != nativeOrder.Uint64(header[8:]) {
		return newCorruptError("the entries do not match the checksum total")
	}
	return err
}

// verifyPage verifies the subtree at pageNumber. firstKey is its key in the parent
// page, or nil for a root.
func (v *treeVerifier) verifyPage(pageNumber uint64, firstKey []byte, depth int, scan *treeScan) error {
	pageCount := uint64(len(v.isUsed))
	if pageNumber < metaPageCount || pageNumber >= pageCount || depth > maxTreeDepth {
		return newCorruptError("reference to page %d of %d at depth %d", pageNumber, pageCount, depth)
	}
	var header [pageHeaderSize]byte
	if _, err := v.file.ReadAt(header[:], int64(pageNumber)*pageSize); err != nil {
		return err
	}
	endPage := pageNumber + 1 + uint64(nativeOrder.Uint32(header[12:]))
	if nativeOrder.Uint64(header[:]) != pageNumber || endPage > pageCount {
		return newCorruptError("page %d has an invalid header", pageNumber)
	}
	for index := pageNumber; index < endPage; index++ {
		if v.isUsed[index] {
			return newCorruptError("page %d is referenced twice", index)
		}
		v.isUsed[index] = true
	}
	var page []byte
	if last := len(v.buffers) - 1; last >= 0 {
		page, v.buffers = v.buffers[last], v.buffers[:last]
	}
	size := int(endPage-pageNumber) * pageSize
	page = slices.Grow(page[:0], size)[:size]
	defer func() { v.buffers = append(v.buffers, page) }()
	if _, err := v.file.ReadAt(page, int64(pageNumber)*pageSize); err != nil {
		return err
	}
	return v.verifyElements(page, firstKey, depth, scan)
}

func (v *treeVerifier) verifyElements(page, firstKey []byte, depth int, scan *treeScan) error {
	flags, count := nativeOrder.Uint16(page[8:]), int(nativeOrder.Uint16(page[10:]))
	isLeaf := flags == leafPageFlag
	if (!isLeaf && flags != branchPageFlag) || pageHeaderSize+count*elementSize > len(page) || (count == 0 && (!isLeaf || depth > 0)) {
		return newCorruptError("a page has flags %#x and %d elements", flags, count)
	}
	for index := range count {
		element, err := decodeElement(page, index, isLeaf)
		if err != nil {
			return err
		}
		if (index == 0 && firstKey != nil && !bytes.Equal(element.key, firstKey)) || bytes.Compare(element.key, scan.previousKey) <= 0 {
			return newCorruptError("the keys are not in order")
		}
		if isLeaf {
			scan.previousKey = append(scan.previousKey[:0], element.key...)
			err = scan.visitEntry(element.flags, element.key, element.value)
		} else if index+1 == count || !scan.isChildSkipped(page, index) {
			err = v.verifyPage(element.childPage, element.key, depth+1, scan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isChildSkipped reports whether all keys below the branch element at index, which is not the last, precede startKey.
func (s *treeScan) isChildSkipped(page []byte, index int) bool {
	next, err := decodeElement(page, index+1, false)
	return err == nil && bytes.Compare(next.key, s.startKey) <= 0
}

// pageElement has flags and value in a leaf page, and childPage in a branch page.
type pageElement struct {
	key, value []byte
	flags      uint32
	childPage  uint64
}

func decodeElement(page []byte, index int, isLeaf bool) (pageElement, error) {
	element := page[pageHeaderSize+index*elementSize:]
	getField := func(fieldIndex int) uint64 { return uint64(nativeOrder.Uint32(element[4*fieldIndex:])) }
	keyOffset, keySize, valueSize := getField(0), getField(1), uint64(0)
	if isLeaf {
		keyOffset, keySize, valueSize = getField(1), getField(2), getField(3)
	}
	if keySize == 0 || keyOffset+keySize+valueSize > uint64(len(element)) {
		return pageElement{}, newCorruptError("an element exceeds its page")
	}
	return pageElement{
		key: element[keyOffset:][:keySize], value: element[keyOffset+keySize:][:valueSize], flags: uint32(getField(0)), childPage: nativeOrder.Uint64(element[8:]),
	}, nil
}
