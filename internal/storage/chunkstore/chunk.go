package chunkstore

import (
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"sync/atomic"
)

// Ref names a chunk by its content.
type Ref struct {
	_ struct{} `cbor:",toarray"`
	// Hash is the SHA-256 of the content, which has Size bytes.
	Hash [32]byte
	Size uint64
}

// ComputeRef returns the Ref of data.
func ComputeRef(data []byte) Ref { return Ref{Hash: sha256.Sum256(data), Size: uint64(len(data))} }

// GetFileName returns the name of the chunk's file.
func (r Ref) GetFileName() string { return hex.EncodeToString(r.Hash[:]) }

// ReadFunc returns the verified content of a chunk, or an error that matches ErrDamaged if it is not available.
type ReadFunc func(Ref) ([]byte, error)

// Chunk is a chunk whose content can be encoded from immutable memory. It is safe for concurrent use.
type Chunk struct {
	encode func() []byte
	// ref is nil until the first encoding.
	ref atomic.Pointer[Ref]
}

// NewChunk returns a chunk without calling encode, which must always return the same bytes, on any goroutine.
func NewChunk(encode func() []byte) *Chunk { return &Chunk{encode: encode} }

// NewDecodedChunk is NewChunk for values that were decoded from the chunk ref.
func NewDecodedChunk(ref Ref, encode func() []byte) *Chunk {
	chunk := NewChunk(encode)
	chunk.ref.Store(&ref)
	return chunk
}

// WrapBytes returns the chunk of data, which must not be modified afterwards.
func WrapBytes(data []byte) *Chunk { return NewChunk(func() []byte { return data }) }

// Encode returns the content. The caller must not modify it.
func (c *Chunk) Encode() []byte {
	data := c.encode()
	if c.ref.Load() == nil {
		c.ref.Store(new(ComputeRef(data)))
	}
	return data
}

// GetRef encodes and hashes the chunk, unless an earlier call has.
func (c *Chunk) GetRef() Ref {
	if c.ref.Load() == nil {
		c.Encode()
	}
	return *c.ref.Load()
}

// Tree is a root chunk and the chunks that its content names. It is immutable.
type Tree struct {
	Root     *Chunk
	Children []*Chunk
}

// All yields the children, and then the root.
func (t *Tree) All() iter.Seq[*Chunk] {
	return func(yield func(*Chunk) bool) {
		for _, child := range t.Children {
			if !yield(child) {
				return
			}
		}
		yield(t.Root)
	}
}

// IndexChunks returns a ReadFunc that encodes the tree's chunks from memory, and passes any other Ref to readOther.
func (t *Tree) IndexChunks(readOther ReadFunc) ReadFunc {
	chunks := map[Ref]*Chunk{}
	for chunk := range t.All() {
		chunks[chunk.GetRef()] = chunk
	}
	return func(ref Ref) ([]byte, error) {
		if chunk := chunks[ref]; chunk != nil {
			return chunk.Encode(), nil
		}
		return readOther(ref)
	}
}
