package groupstate

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// shardsPerHeaderChunk is part of the format. A refresh rewrites one such chunk.
const shardsPerHeaderChunk = 32

// manifest is the root chunk of a snapshot. It depends only on the log, so it is the same on every member.
type manifest struct {
	Format int `cbor:"1,keyasint"`
	// Core is the State without what the other chunks hold.
	Core chunkstore.Ref `cbor:"2,keyasint"`
	// Topology is State.TopologyDocument as a byte string.
	Topology chunkstore.Ref `cbor:"3,keyasint"`
	// Headers holds the shards without their keyRecords.
	Headers []chunkstore.Ref `cbor:"4,keyasint"`
	// Records and PublicKeys have one chunk per shard.
	Records    []chunkstore.Ref `cbor:"5,keyasint"`
	PublicKeys []chunkstore.Ref `cbor:"6,keyasint"`
	// Names has one chunk per nameSegment.
	Names []chunkstore.Ref `cbor:"7,keyasint"`
	// Outcomes has one chunk per outcomeSegment.
	Outcomes []chunkstore.Ref `cbor:"8,keyasint,omitempty"`
}

func (m *manifest) listChunks() []chunkstore.Ref {
	return slices.Concat([]chunkstore.Ref{m.Core, m.Topology}, m.Headers, m.Records, m.PublicKeys, m.Names, m.Outcomes)
}

// keyRecords is the part of a Shard that grows with its keys. Each field is immutable once published.
type keyRecords struct {
	Slots      keyring.Slots             `cbor:"1,keyasint,omitempty"`
	Bindings   packedBindings            `cbor:"2,keyasint,omitempty"`
	Recoveries map[int]*keyring.Recovery `cbor:"3,keyasint,omitempty"`
	// DeletionDelays and RecentDeletions are the shard's parts of the state's, from format 6 on. A rule that changes one also changes Slots, or clears shardChunks.recordsChunk.
	DeletionDelays  map[uint64]int64          `cbor:"8,keyasint,omitempty"`
	RecentDeletions map[uint64]RecentDeletion `cbor:"9,keyasint,omitempty"`
}

func (shard *Shard) getRecords() keyRecords {
	return keyRecords{Slots: shard.Slots, Bindings: packedBindings(shard.Bindings), Recoveries: shard.Recoveries}
}

func (shard *Shard) setRecords(records keyRecords) {
	shard.Slots, shard.Bindings, shard.Recoveries = records.Slots, keyring.Bindings(records.Bindings), records.Recoveries
}

func (r keyRecords) encode() []byte { return codec.Marshal(r) }

// isIdentical reads no record, because a change appends to a slice or replaces it.
func (r keyRecords) isIdentical(other keyRecords) bool {
	return r.Slots.IsIdentical(other.Slots) && isSameSlice(r.Bindings, other.Bindings) && maps.Equal(r.Recoveries, other.Recoveries)
}

func isSameSlice[Element any](a, b []Element) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

// shardChunks holds a shard's chunks in the last snapshot. recordsChunk encodes records.
type shardChunks struct {
	records                       keyRecords
	recordsChunk, publicKeysChunk *chunkstore.Chunk
}

// stateChunks holds the chunks of the last snapshot that belong to no shard or name. topologyChunk encodes document.
type stateChunks struct {
	document      []byte
	topologyChunk *chunkstore.Chunk
	headers       []headerChunk
}

// headerChunk is the encoding of headers.
type headerChunk struct {
	headers []Shard
	chunk   *chunkstore.Chunk
}

func encodeLater(value any) func() []byte { return func() []byte { return codec.Marshal(value) } }

// CaptureSnapshot returns the state as a tree that later entries do not change. It encodes the core and the changed headers of shards.
// Key records, names and outcomes are encoded when the tree is used, on any goroutine, and unchanged ones keep the chunks of the last snapshot.
func (s *State) CaptureSnapshot() *chunkstore.Tree {
	core, format := *s, s.Format
	core.Shards, core.Placements, core.TopologyDocument = nil, NameTable{}, nil
	if s.splitsSnapshotCore() {
		core.Outcomes, core.DeletionDelays, core.RecentDeletions = nil, nil, nil
	}
	coreChunk := chunkstore.WrapBytes(codec.Marshal(&core))
	if c := &s.chunks; c.topologyChunk == nil || !isSameSlice(c.document, s.TopologyDocument) {
		c.document, c.topologyChunk = s.TopologyDocument, chunkstore.NewChunk(encodeLater(s.TopologyDocument))
	}
	topologyChunk, headers, names, outcomes := s.chunks.topologyChunk, s.captureHeaders(), s.Placements.captureSegments(), s.captureOutcomes()
	records, publicKeys := make([]*chunkstore.Chunk, len(s.Shards)), make([]*chunkstore.Chunk, len(s.Shards))
	for number := range s.Shards {
		records[number], publicKeys[number] = s.captureKeys(uint32(number))
	}
	root := chunkstore.NewChunk(func() []byte {
		return codec.Marshal(manifest{
			Format: format, Core: coreChunk.GetRef(), Topology: topologyChunk.GetRef(),
			Headers: listRefs(headers), Records: listRefs(records), PublicKeys: listRefs(publicKeys), Names: listRefs(names), Outcomes: listRefs(outcomes),
		})
	})
	return &chunkstore.Tree{Root: root, Children: slices.Concat([]*chunkstore.Chunk{coreChunk, topologyChunk}, headers, records, publicKeys, names, outcomes)}
}

func listRefs(chunks []*chunkstore.Chunk) []chunkstore.Ref {
	refs := make([]chunkstore.Ref, len(chunks))
	for i, chunk := range chunks {
		refs[i] = chunk.GetRef()
	}
	return refs
}

// getHeader returns a shallow copy of the fields that belong to a headerChunk.
func (shard *Shard) getHeader() Shard {
	header := *shard
	header.setRecords(keyRecords{})
	header.PublicKeys, header.keyCache, header.chunks, header.unerasableSlots, header.deadlines = nil, nil, shardChunks{}, keyring.Slots{}, deadlineCache{}
	return header
}

func copyHeaders(shards []*Shard) []Shard {
	headers := make([]Shard, len(shards))
	for i, shard := range shards {
		headers[i] = shard.getHeader()
	}
	return headers
}

// hasHeaders compares memory, so that no rule has to report what it changes. That suffices because no rule modifies what a Shard refers to.
// Different padding would only repeat an encoding.
func (c *headerChunk) hasHeaders(shards []*Shard) bool {
	type memory = [unsafe.Sizeof(Shard{})]byte
	for i := range min(len(shards), len(c.headers)) {
		if header := shards[i].getHeader(); *(*memory)(unsafe.Pointer(&header)) != *(*memory)(unsafe.Pointer(&c.headers[i])) {
			return false
		}
	}
	return len(shards) == len(c.headers)
}

func (s *State) captureHeaders() (chunks []*chunkstore.Chunk) {
	previous := s.chunks.headers
	s.chunks.headers = nil
	for shards := range slices.Chunk(s.Shards, shardsPerHeaderChunk) {
		var next headerChunk
		if index := len(chunks); index < len(previous) && previous[index].hasHeaders(shards) {
			next = previous[index]
		} else {
			next.headers = copyHeaders(shards)
			next.chunk = chunkstore.WrapBytes(codec.Marshal(next.headers))
		}
		s.chunks.headers, chunks = append(s.chunks.headers, next), append(chunks, next.chunk)
	}
	return chunks
}

func (s *State) captureKeys(number uint32) (records, publicKeys *chunkstore.Chunk) {
	shard := s.Shards[number]
	c := &shard.chunks
	if current := shard.getRecords(); c.recordsChunk == nil || !c.records.isIdentical(current) {
		if s.splitsSnapshotCore() {
			current.DeletionDelays, current.RecentDeletions = selectPending(s.DeletionDelays, number, shard), selectPending(s.RecentDeletions, number, shard)
		}
		c.records, c.recordsChunk = current, chunkstore.NewChunk(current.encode)
	}
	if c.publicKeysChunk == nil {
		c.publicKeysChunk = chunkstore.WrapBytes(shard.PublicKeys)
	}
	return c.recordsChunk, c.publicKeysChunk
}

func decodeManifest(root []byte) (*manifest, error) {
	var m manifest
	if err := codec.UnmarshalTrusted(root, &m); err != nil {
		return nil, fmt.Errorf("decode the snapshot's manifest: %w", err)
	}
	if m.Format < EntryFormat || m.Format > FormatVersion || len(m.Records) != len(m.PublicKeys) {
		return nil, fmt.Errorf("the snapshot's manifest has format %d and chunks for %d and %d shards, expected format %d to %d and equal counts",
			m.Format, len(m.Records), len(m.PublicKeys), EntryFormat, FormatVersion)
	}
	return &m, nil
}

// ListChunks returns the chunks that the content of a root chunk names.
func ListChunks(root []byte) ([]chunkstore.Ref, error) {
	m, err := decodeManifest(root)
	if err != nil {
		return nil, err
	}
	return m.listChunks(), nil
}

// snapshotLoader collects the chunks of a snapshot while it decodes them.
type snapshotLoader struct {
	readChunk chunkstore.ReadFunc
	tree      chunkstore.Tree
}

func (l *snapshotLoader) decodeChunk(ref chunkstore.Ref, target any) ([]byte, error) {
	data, err := l.readChunk(ref)
	if err != nil {
		return nil, err
	}
	if err := codec.UnmarshalTrusted(data, target); err != nil {
		return nil, fmt.Errorf("decode chunk %s: %w", ref.GetFileName(), err)
	}
	return data, nil
}

func (l *snapshotLoader) addChunk(ref chunkstore.Ref, encode func() []byte) *chunkstore.Chunk {
	chunk := chunkstore.NewDecodedChunk(ref, encode)
	l.tree.Children = append(l.tree.Children, chunk)
	return chunk
}

func (l *snapshotLoader) addBytes(ref chunkstore.Ref, data []byte) *chunkstore.Chunk {
	return l.addChunk(ref, func() []byte { return data })
}

// LoadSnapshot returns the state of an authenticated root chunk, and the snapshot's tree.
func LoadSnapshot(root []byte, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*State, *chunkstore.Tree, error) {
	m, err := decodeManifest(root)
	if err != nil {
		return nil, nil, err
	}
	s, l := &State{operatorKey: operatorKey}, &snapshotLoader{readChunk: readChunk, tree: chunkstore.Tree{Root: chunkstore.WrapBytes(root)}}
	for _, loadPart := range []func(*snapshotLoader, *manifest) error{s.loadCore, s.loadTopology, s.loadHeaders, s.loadKeys, s.Placements.loadSegments, s.loadOutcomes} {
		if err := loadPart(l, m); err != nil {
			return nil, nil, err
		}
	}
	s.updateCapacity()
	return s, &l.tree, nil
}

// LoadSnapshotCore is LoadSnapshot without the shards, the names and the outcomes.
func LoadSnapshotCore(root []byte, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*State, error) {
	m, err := decodeManifest(root)
	if err != nil {
		return nil, err
	}
	s, l := &State{operatorKey: operatorKey}, &snapshotLoader{readChunk: readChunk}
	if err := s.loadCore(l, m); err != nil {
		return nil, err
	}
	return s, s.loadTopology(l, m)
}

func (s *State) loadCore(l *snapshotLoader, m *manifest) error {
	data, err := l.decodeChunk(m.Core, s)
	if err != nil {
		return err
	}
	if s.Format != m.Format || len(s.Shards) > 0 || !s.Placements.IsZero() || s.Outcomes == nil || slices.Contains(slices.Collect(maps.Values(s.Outcomes)), nil) {
		return errors.New("the snapshot's core has another format than its manifest, a shard, a name or a null outcome")
	}
	l.addBytes(m.Core, data)
	s.Roster.Authority, s.Roster.KeyAnchors, s.Roster.WithdrawnSerials = s.Authority, s.KeyAnchors, s.WithdrawnSerials
	s.Roster.HasLatestRules = s.HasLatestRules()
	return nil
}

func (s *State) loadTopology(l *snapshotLoader, m *manifest) error {
	if _, err := l.decodeChunk(m.Topology, &s.TopologyDocument); err != nil {
		return err
	}
	s.chunks.document, s.chunks.topologyChunk = s.TopologyDocument, l.addChunk(m.Topology, encodeLater(s.TopologyDocument))
	if len(s.TopologyDocument) == 0 {
		return nil
	}
	signed, err := topology.Parse(s.TopologyDocument, s.operatorKey)
	if err == nil {
		s.setTopology(signed)
	}
	return err
}

func (s *State) loadHeaders(l *snapshotLoader, m *manifest) error {
	for _, ref := range m.Headers {
		var shards []*Shard
		data, err := l.decodeChunk(ref, &shards)
		if err != nil {
			return err
		} else if slices.Contains(shards, nil) {
			return errors.New("the snapshot has a null shard")
		}
		s.Shards, s.chunks.headers = append(s.Shards, shards...), append(s.chunks.headers, headerChunk{copyHeaders(shards), l.addBytes(ref, data)})
	}
	if len(s.Shards) != len(m.Records) {
		return fmt.Errorf("the snapshot has headers of %d shards and records of %d", len(s.Shards), len(m.Records))
	}
	return nil
}

func (s *State) loadKeys(l *snapshotLoader, m *manifest) error {
	for number, shard := range s.Shards {
		var records keyRecords
		if _, err := l.decodeChunk(m.Records[number], &records); err != nil {
			return err
		}
		publicKeys, err := l.readChunk(m.PublicKeys[number])
		if err == nil {
			err = shard.SetPublicKeys(publicKeys)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
		shard.setRecords(records)
		for key, delayMS := range records.DeletionDelays {
			s.setDeletionDelay(key, delayMS)
		}
		for key, deletion := range records.RecentDeletions {
			s.setRecentDeletion(key, deletion)
		}
		shard.chunks = shardChunks{records, l.addChunk(m.Records[number], records.encode), l.addBytes(m.PublicKeys[number], publicKeys)}
	}
	return nil
}
