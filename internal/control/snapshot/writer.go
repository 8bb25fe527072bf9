package snapshot

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// scrubSizePerJob is the number of bytes that one job reads again.
const scrubSizePerJob = 16 << 20

var errCancelled = errors.New("the job was cancelled")

// Copy holds in memory what a chunk store must have. It is immutable, and stays valid after its Keeper has been closed.
type Copy struct {
	trees []*chunkstore.Tree
	// signed may be nil. Its tree is among trees.
	signed *signedSnapshot
}

// listTrees includes one that holds the roster links.
func (c *Copy) listTrees() []*chunkstore.Tree {
	if c.signed == nil {
		return c.trees
	}
	return append(slices.Clip(c.trees), &chunkstore.Tree{Root: c.signed.tree.Root, Children: c.signed.links})
}

// listChunks returns each chunk once.
func (c *Copy) listChunks() (chunks []*chunkstore.Chunk) {
	isListed := map[*chunkstore.Chunk]bool{}
	for _, tree := range c.listTrees() {
		for chunk := range tree.All() {
			if !isListed[chunk] {
				isListed[chunk], chunks = true, append(chunks, chunk)
			}
		}
	}
	return chunks
}

// RestoreFiles reads the chunks and the pointer file from the device, and durably writes those that are missing or damaged. Nothing else may use chunks meanwhile.
func (c *Copy) RestoreFiles(chunks *chunkstore.Store) error {
	for _, chunk := range c.listChunks() {
		_ = chunks.VerifyChunk(chunk.GetRef()) // After any error, WriteChunks writes the chunk.
	}
	listing, err := chunks.ListFiles()
	if err == nil {
		err = chunks.WriteChunks(c.listChunks())
	}
	if err == nil {
		err = (&writer{chunks: chunks}).writeFiles(c.listTrees(), c.signed, listing)
	}
	return err
}

// scrubStep says what a job does to find damaged chunks.
type scrubStep uint8

const (
	skipScrub scrubStep = iota
	continueScrub
	// startScrub continues a running pass too, and restartScrub discards it.
	startScrub
	restartScrub
)

// job makes the chunk store equal to Copy, apart from the chunks of other pointer files. The log store durably names its signed snapshot.
type job struct {
	Copy
	// captured is nil, or the snapshot among the trees that no earlier job has written.
	captured *capture
	scrub    scrubStep

	// err and isScrubComplete are valid once isDone is true.
	err             error
	isScrubComplete bool
	isDone          atomic.Bool
}

// writer does all disk work of a Keeper, one job at a time.
type writer struct {
	chunks *chunkstore.Store
	logger *slog.Logger
	// mutex is held during a job, and guards chunks and the fields below isCancelled.
	mutex       sync.Mutex
	isCancelled atomic.Bool

	// saved is the content of the pointer file, or nil until this writer has written it.
	saved *signedSnapshot
	// trees are those of the last job, in which none occurs twice, and pointedChunks has the chunks of the other pointer files, by name.
	trees         []*chunkstore.Tree
	pointedChunks map[string][]chunkstore.Ref
	// useCounts counts the occurrences of each chunk in both. A chunk without any is garbage.
	useCounts map[[32]byte]int
	// unscrubbed holds the rest of the scrub pass.
	unscrubbed []*chunkstore.Chunk
}

func (w *writer) runJob(j *job) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer j.isDone.Store(true)
	if w.isCancelled.Load() {
		j.err = errCancelled
		return
	}
	err := w.updateFiles(j)
	if err == nil && j.scrub != skipScrub {
		err = w.scrubChunks(j)
	}
	j.err, j.isScrubComplete = err, len(w.unscrubbed) == 0
}

// cancelJobs returns once no job uses the store. A job that starts later does nothing.
func (w *writer) cancelJobs() {
	w.isCancelled.Store(true)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unscrubbed = nil
}

// updateFiles visits only the trees that differ from the last job's. It reads the directory, which has
// thousands of files, only for a job that looks for lost ones, or until this writer has saved the pointer file.
func (w *writer) updateFiles(j *job) (err error) {
	trees := j.listTrees()
	added, removed := subtractTrees(trees, w.trees), subtractTrees(w.trees, trees)
	unwritten, listing := added, &chunkstore.Listing{PointerNames: []string{PointerName}}
	isListed := j.scrub != skipScrub || w.saved == nil
	if isListed {
		if listing, err = w.chunks.ListFiles(); err != nil {
			return err
		}
		unwritten = trees
	}
	if err := w.writeFiles(unwritten, j.signed, listing); err != nil {
		return err
	}
	w.trees = trees
	for _, tree := range added {
		for chunk := range tree.All() {
			w.useCounts[chunk.GetRef().Hash]++
		}
	}
	for _, tree := range removed {
		for chunk := range tree.All() {
			w.releaseChunk(chunk.GetRef(), listing)
		}
	}
	if isListed {
		if err := w.updatePointedChunks(listing); err != nil {
			return err
		}
	}
	return w.chunks.RemoveGarbage(listing, w.isUsed)
}

func subtractTrees(trees, others []*chunkstore.Tree) []*chunkstore.Tree {
	return slices.DeleteFunc(slices.Clone(trees), func(tree *chunkstore.Tree) bool { return slices.Contains(others, tree) })
}

func (w *writer) isUsed(hash [32]byte) bool { return w.useCounts[hash] > 0 }

// releaseChunk adds a chunk to listing after its last use.
func (w *writer) releaseChunk(ref chunkstore.Ref, listing *chunkstore.Listing) {
	if w.useCounts[ref.Hash]--; !w.isUsed(ref.Hash) {
		delete(w.useCounts, ref.Hash)
		listing.AddChunk(ref.Hash)
	}
}

// writeFiles writes what listing lacks. signed may be nil.
func (w *writer) writeFiles(trees []*chunkstore.Tree, signed *signedSnapshot, listing *chunkstore.Listing) error {
	for _, tree := range trees {
		for chunk := range tree.All() {
			if w.isCancelled.Load() {
				return errCancelled
			}
			if err := w.chunks.WriteChunk(chunk); err != nil {
				return err
			}
		}
	}
	if err := w.chunks.Sync(); err != nil || signed == nil || signed == w.saved && slices.Contains(listing.PointerNames, PointerName) {
		return err
	}
	return w.writePointer(signed, listing)
}

// writePointer first archives a later snapshot, which an older log has replaced. listing then gets the archive's name.
func (w *writer) writePointer(signed *signedSnapshot, listing *chunkstore.Listing) error {
	if w.saved == nil {
		if err := archivePointer(w.chunks, func(stored Summary) bool { return stored.Anchor.Index > signed.summary.Anchor.Index }); err != nil {
			return err
		}
		current, err := w.chunks.ListFiles()
		if err != nil {
			return err
		}
		listing.PointerNames = current.PointerNames
	}
	if err := w.restorePointer(signed); err != nil {
		return err
	}
	w.saved = signed
	return nil
}

// restorePointer writes the pointer file, unless the device has it already.
func (w *writer) restorePointer(signed *signedSnapshot) error {
	expected := signed.encodePointer()
	if stored, err := w.chunks.ReadPointer(PointerName); err == nil && bytes.Equal(stored, expected) {
		return nil
	}
	return w.chunks.WritePointer(PointerName, expected)
}

// updatePointedChunks counts the chunks of the archives in listing, and of a pointer file that this writer has not replaced.
func (w *writer) updatePointedChunks(listing *chunkstore.Listing) error {
	names := slices.DeleteFunc(slices.Clone(listing.PointerNames), func(name string) bool {
		return !strings.HasPrefix(name, ArchivePrefix) && (name != PointerName || w.saved != nil)
	})
	for _, name := range names {
		if w.pointedChunks[name] != nil {
			continue
		}
		pointer, err := ReadPointer(w.chunks, name)
		if pointer != nil {
			w.pointedChunks[name], err = pointer.listChunks(w.chunks)
		}
		if errors.Is(err, vfs.ErrUnreadable) {
			// Any present chunk may be one of its own.
			w.pointedChunks[name] = listing.ListChunks()
		} else if err != nil {
			return err
		}
		for _, ref := range w.pointedChunks[name] {
			w.useCounts[ref.Hash]++
		}
	}
	for name, refs := range w.pointedChunks {
		if !slices.Contains(names, name) {
			delete(w.pointedChunks, name)
			for _, ref := range refs {
				w.releaseChunk(ref, listing)
			}
		}
	}
	return nil
}

// scrubChunks reads the next chunks from the device, and rewrites the damaged ones from memory.
func (w *writer) scrubChunks(j *job) error {
	if j.scrub == restartScrub || j.scrub == startScrub && len(w.unscrubbed) == 0 {
		w.unscrubbed = j.listChunks()
		if w.saved != nil {
			if err := w.restorePointer(w.saved); err != nil {
				return err
			}
		}
	}
	for size := uint64(0); len(w.unscrubbed) > 0 && size < scrubSizePerJob && !w.isCancelled.Load(); {
		chunk := w.unscrubbed[0]
		if w.unscrubbed[0], w.unscrubbed = nil, w.unscrubbed[1:]; !w.isUsed(chunk.GetRef().Hash) {
			continue
		}
		size += chunk.GetRef().Size
		if isRewritten, err := w.chunks.ScrubChunk(chunk); err != nil {
			return err
		} else if isRewritten {
			w.logger.Warn("rewrote a damaged chunk from memory", "chunk", chunk.GetRef().GetFileName())
		}
	}
	return nil
}
