package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

const (
	// maxLaneCount bounds the chunks in flight.
	maxLaneCount = 8
	// maxCheckedSize bounds the bytes that one call of advance looks for on disk, so that heartbeats continue.
	maxCheckedSize = 16 << 20
)

// lane fetches one chunk at a time, with one request in flight.
type lane struct {
	// ref is zero while the lane is idle.
	ref chunkstore.Ref
	// received holds what each peer has sent of the chunk, so that a wrong hash identifies its sender.
	received [seat.Count][]byte
	// lacking holds the peers that have no intact copy of the chunk.
	lacking seat.Set
	timer   deadline.RequestTimer
}

func (l *lane) isActive() bool { return l.ref != chunkstore.Ref{} }

// download puts the chunks of one snapshot into the chunk store. That store is its progress, so any later download resumes it.
type download struct {
	config *Config
	root   chunkstore.Ref
	// unchecked holds the chunks that may be on disk, and missing those that are not and have no lane.
	unchecked, missing []chunkstore.Ref
	lanes              [maxLaneCount]lane
	// window is the number of lanes that may take a new chunk. It grows with each fast response, and is 1 on a slow link.
	window int
	// err is set if the root chunk is not a manifest.
	err error
}

func startDownload(config *Config, root chunkstore.Ref) *download {
	return &download{config: config, root: root, unchecked: []chunkstore.Ref{root}, window: 1}
}

func (d *download) isComplete() bool {
	return d.err == nil && len(d.unchecked)+len(d.missing) == 0 && !slices.ContainsFunc(d.lanes[:], func(l lane) bool { return l.isActive() })
}

// isPending reports whether a request has no response.
func (d *download) isPending() bool {
	return slices.ContainsFunc(d.lanes[:], func(l lane) bool { return l.isActive() && l.timer.IsPending() })
}

// getTimeout returns the longest timeout of a request.
func (d *download) getTimeout() (timeout time.Duration) {
	for i := range d.lanes {
		if l := &d.lanes[i]; i == 0 || l.isActive() {
			timeout = max(timeout, l.timer.GetTimeout())
		}
	}
	return timeout
}

// advance sends the requests that are due to sources. It reports whether it has looked for a chunk on disk, which counts as progress.
func (d *download) advance(sources seat.Set, now time.Duration) (hasProgress bool) {
	for size := uint64(0); len(d.unchecked) > 0 && size < maxCheckedSize; hasProgress = true {
		ref := d.unchecked[0]
		d.unchecked, size = d.unchecked[1:], size+ref.Size
		if data, err := d.config.Chunks.ReadChunk(ref); errors.Is(err, chunkstore.ErrDamaged) {
			d.missing = append(d.missing, ref)
		} else if d.config.Store.RecordError(err); err == nil {
			d.expandRoot(ref, data)
		}
	}
	for i := range d.lanes {
		l := &d.lanes[i]
		if !l.isActive() && i < d.window && len(d.missing) > 0 {
			l.ref, d.missing = d.missing[0], d.missing[1:]
		}
		if holders := sources &^ l.lacking; l.isActive() && holders != 0 && l.timer.IsDue(now) {
			var remainingCounts [seat.Count]int
			for peer, data := range l.received {
				remainingCounts[peer] = int((l.ref.Size - uint64(len(data))) / rangeSize)
			}
			source := l.timer.StartRequest(holders, remainingCounts, now)
			d.config.SendRequest(source, new(d.buildRequest(l, source)))
		}
	}
	return hasProgress
}

func (d *download) buildRequest(l *lane, source seat.Index) TransferRequest {
	return TransferRequest{Kind: TransferChunk, Position: uint64(len(l.received[source])), Chunk: l.ref, RootHash: d.root.Hash}
}

// expandRoot queues the chunks that the root names, each once. It ignores any other chunk.
func (d *download) expandRoot(ref chunkstore.Ref, data []byte) {
	if ref != d.root {
		return
	}
	var children []chunkstore.Ref
	children, d.err = migration.ListChunks(data)
	isQueued := map[chunkstore.Ref]bool{}
	for _, child := range children {
		if child.Size == 0 || child.Size > chunkstore.MaxChunkSize {
			d.err = fmt.Errorf("the snapshot names a chunk of %d bytes, expected 1 to %d", child.Size, chunkstore.MaxChunkSize)
			return
		}
		if !isQueued[child] {
			isQueued[child], d.unchecked = true, append(d.unchecked, child)
		}
	}
}

// receiveResponse stores a response to a lane's present request, also a late one, and ignores any other.
func (d *download) receiveResponse(from seat.Index, response *TransferResponse, now time.Duration) (hasProgress bool, err error) {
	index := slices.IndexFunc(d.lanes[:], func(l lane) bool { return l.isActive() && l.ref == response.Request.Chunk })
	if index < 0 || !d.lanes[index].timer.IsAwaited(from) || response.Request != d.buildRequest(&d.lanes[index], from) {
		return false, nil
	}
	l := &d.lanes[index]
	data := append(l.received[from], response.Data...)
	isWhole := uint64(len(data)) == l.ref.Size
	chunk := chunkstore.WrapBytes(data)
	if uint64(len(response.Data)) != min(rangeSize, l.ref.Size-response.Request.Position) || isWhole && chunk.GetRef() != l.ref {
		l.received[from], l.lacking = nil, l.lacking.With(from)
		l.timer.RecordFailure(from)
		return false, fmt.Errorf("the peer lacks an intact copy of chunk %s", l.ref.GetFileName())
	}
	l.received[from] = data
	l.timer.RecordResponse(from, now)
	if d.window = min(d.window+1, maxLaneCount); l.timer.GetTimeout() > deadline.MinRequestTimeout {
		d.window = 1
	}
	if isWhole {
		d.config.Store.RecordError(d.config.Chunks.WriteChunk(chunk))
		d.expandRoot(l.ref, data)
		*l = lane{timer: l.timer}
	}
	return true, nil
}
