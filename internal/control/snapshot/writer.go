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

// listChunks returns each chunk once.
func (c *Copy) listChunks() (chunks []*chunkstore.Chunk) {
	isListed := map[*chunkstore.Chunk]bool{}
	for _, tree := range c.trees {
		for chunk := range tree.All() {
			if !isListed[chunk] {
				isListed[chunk], chunks = true, append(chunks, chunk)
			}
		}
	}
	if c.signed != nil {
		chunks = append(chunks, c.signed.links...)
	}
	return chunks
}

// RestoreFiles reads the chunks and the pointer file from the device, and durably writes those that are missing or damaged. Nothing else may use chunks meanwhile.
func (c *Copy) RestoreFiles(chunks *chunkstore.Store) error {
	for _, chunk := range c.listChunks() {
		_ = chunks.VerifyChunk(chunk.GetRef()) // After any error, writeFiles writes the chunk.
	}
	listing, err := chunks.ListFiles()
	if err == nil {
		_, err = (&writer{chunks: chunks}).writeFiles(c, listing)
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
	// pointerNames holds the pointer files of the last listing.
	pointerNames []string
	// pointedChunks caches the chunks of the other pointer files, by name.
	pointedChunks map[string][]chunkstore.Ref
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
	var live map[[32]byte]bool
	listing, err := w.listFiles(j)
	if err == nil {
		live, err = w.writeFiles(&j.Copy, listing)
	}
	if err == nil {
		w.pointerNames = listing.PointerNames
		err = w.removeGarbage(listing, live)
	}
	if err == nil && j.scrub != skipScrub {
		err = w.scrubChunks(j, live)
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

// listFiles reads the directory, which has thousands of files, only for a job that looks for lost ones, or until this writer has saved the pointer file.
func (w *writer) listFiles(j *job) (*chunkstore.Listing, error) {
	if j.scrub == skipScrub && w.saved != nil && slices.Contains(w.pointerNames, PointerName) {
		return w.chunks.ListKnownFiles(w.pointerNames), nil
	}
	return w.chunks.ListFiles()
}

// writeFiles writes what listing lacks. It returns the hashes of the expected chunks.
func (w *writer) writeFiles(expected *Copy, listing *chunkstore.Listing) (live map[[32]byte]bool, err error) {
	live = map[[32]byte]bool{}
	for _, chunk := range expected.listChunks() {
		if w.isCancelled.Load() {
			return nil, errCancelled
		}
		if err := w.chunks.WriteChunk(chunk); err != nil {
			return nil, err
		}
		live[chunk.GetRef().Hash] = true
	}
	if err := w.chunks.Sync(); err != nil {
		return nil, err
	}
	if signed := expected.signed; signed != nil && (signed != w.saved || !slices.Contains(listing.PointerNames, PointerName)) {
		err = w.writePointer(signed, listing)
	}
	return live, err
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

func (w *writer) removeGarbage(listing *chunkstore.Listing, live map[[32]byte]bool) error {
	for _, name := range listing.PointerNames {
		if !strings.HasPrefix(name, ArchivePrefix) && (name != PointerName || w.saved != nil) {
			continue
		}
		if w.pointedChunks[name] == nil {
			pointer, err := ReadPointer(w.chunks, name)
			if pointer != nil {
				w.pointedChunks[name], err = pointer.listChunks(w.chunks)
			}
			if err != nil {
				return err
			}
		}
		for _, ref := range w.pointedChunks[name] {
			live[ref.Hash] = true
		}
	}
	return w.chunks.RemoveGarbage(listing, live)
}

// scrubChunks reads the next chunks from the device, and rewrites the damaged ones from memory.
func (w *writer) scrubChunks(j *job, live map[[32]byte]bool) error {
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
		if w.unscrubbed[0], w.unscrubbed = nil, w.unscrubbed[1:]; !live[chunk.GetRef().Hash] {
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
