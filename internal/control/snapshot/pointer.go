package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// PointerName is the pointer file of the member's last signed snapshot.
	PointerName = "signed-snapshot"
	// ArchivePrefix begins the pointer files of snapshots that the member's log may not continue. Their chunks are never deleted.
	ArchivePrefix = "archived-snapshot-"
	pointerFormat = 1
	// linksPerChunk bounds the roster links that a rotation rewrites.
	linksPerChunk = 64
)

// Pointer is the content of a pointer file. With its chunks it can replace a lost log, as of the snapshot's entry.
type Pointer struct {
	Format     int               `cbor:"1,keyasint"`
	Summary    Summary           `cbor:"2,keyasint"`
	Signatures roster.Signatures `cbor:"3,keyasint"`
	// Links holds the roster links through Summary.RosterVersion, in ascending order. Their certificates differ between members.
	Links []chunkstore.Ref `cbor:"4,keyasint"`
}

// ReadPointer returns the pointer file name, or nil if it is missing or damaged. The error matches vfs.ErrUnreadable for a bad block.
func ReadPointer(chunks *chunkstore.Store, name string) (*Pointer, error) {
	data, err := chunks.ReadPointer(name)
	if isLostForGood(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if format, _ := codec.ReadFormat(data); format != pointerFormat {
		return nil, fmt.Errorf("the file %s has format %d, expected %d; %w", name, format, pointerFormat, release.ErrUnknownFormat)
	}
	var pointer Pointer
	if err := codec.UnmarshalTrusted(data, &pointer); err != nil {
		return nil, fmt.Errorf("decode the file %s: %w", name, err)
	}
	return &pointer, nil
}

func isLostForGood(err error) bool {
	return errors.Is(err, chunkstore.ErrDamaged) && !errors.Is(err, vfs.ErrUnreadable)
}

// listChunks returns all chunks of the pointer, or only those that it names itself if the root is damaged.
func (p *Pointer) listChunks(chunks *chunkstore.Store) ([]chunkstore.Ref, error) {
	refs := append(slices.Clone(p.Links), p.Summary.GetRoot())
	root, err := chunks.ReadChunk(p.Summary.GetRoot())
	if isLostForGood(err) {
		return refs, nil
	} else if err != nil {
		return nil, err
	}
	children, err := migration.ListChunks(root)
	return append(refs, children...), err
}

// archivePointer keeps the signed snapshot in chunks for good, if isArchived reports true for it.
func archivePointer(chunks *chunkstore.Store, isArchived func(Summary) bool) error {
	pointer, err := ReadPointer(chunks, PointerName)
	if errors.Is(err, vfs.ErrUnreadable) {
		return archiveUnreadablePointer(chunks)
	} else if pointer == nil || !isArchived(pointer.Summary) {
		return err
	}
	return chunks.WritePointer(fmt.Sprintf("%s%d-%x", ArchivePrefix, pointer.Summary.Anchor.Index, pointer.Summary.Hash[:8]), codec.Marshal(pointer))
}

// archiveUnreadablePointer renames the pointer file to an unused name, because nothing shows that the log continues it.
func archiveUnreadablePointer(chunks *chunkstore.Store) error {
	listing, err := chunks.ListFiles()
	if err != nil {
		return err
	}
	for number := 1; ; number++ {
		if name := fmt.Sprintf("%sunreadable-%d", ArchivePrefix, number); !slices.Contains(listing.PointerNames, name) {
			return chunks.RenamePointer(PointerName, name)
		}
	}
}

// signedSnapshot is the content of a pointer file and its chunks, in memory. It is immutable.
type signedSnapshot struct {
	summary    Summary
	signatures roster.Signatures
	tree       *chunkstore.Tree
	links      []*chunkstore.Chunk
}

func (s *signedSnapshot) encodePointer() []byte {
	pointer := Pointer{Format: pointerFormat, Summary: s.summary, Signatures: s.signatures}
	for _, chunk := range s.links {
		pointer.Links = append(pointer.Links, chunk.GetRef())
	}
	return codec.Marshal(pointer)
}

// linkChunks caches the chunks of a store's roster links, by the version of their last link.
type linkChunks map[uint64]*chunkstore.Chunk

// listChunks returns the chunks of the consecutive links that end at version, and forgets all others.
func (cache *linkChunks) listChunks(store *grouplog.Store, version uint64) (chunks []*chunkstore.Chunk) {
	previous := *cache
	*cache = linkChunks{}
	for last := version; last > 0 && store.HasRosterLink(last); last = (last - 1) / linksPerChunk * linksPerChunk {
		chunk := previous[last]
		if chunk == nil {
			first := last
			for first%linksPerChunk != 1 && store.HasRosterLink(first-1) {
				first--
			}
			chunk = chunkstore.WrapBytes(codec.Marshal(store.ListRosterLinks(first-1, int(last-first+1))))
		}
		(*cache)[last], chunks = chunk, append(chunks, chunk)
	}
	slices.Reverse(chunks)
	return chunks
}
