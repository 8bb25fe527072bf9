package migration

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// A snapshot from before the barrier is one encoded state, which has the hashes of the shards' public keys. It is therefore a
// root chunk whose children are those keys, and the signatures of its hash stay valid.

// CaptureSnapshot is groupstate.State.CaptureSnapshot on either side of the barrier. Before it, the whole state is encoded at once.
func (a *Applier) CaptureSnapshot() *chunkstore.Tree {
	if a.earlier == nil {
		return a.State.CaptureSnapshot()
	}
	return buildEarlierTree(a.earlier, a.earlier.EncodeSnapshot())
}

func buildEarlierTree(earlier *format4.State, root []byte) *chunkstore.Tree {
	tree := &chunkstore.Tree{Root: chunkstore.WrapBytes(root)}
	for _, shard := range earlier.Shards {
		tree.Children = append(tree.Children, chunkstore.WrapBytes(shard.PublicKeys))
	}
	return tree
}

func isEarlierSnapshot(root []byte) (bool, error) {
	format, _ := codec.ReadFormat(root)
	if format > groupstate.FormatVersion {
		return false, fmt.Errorf("the state snapshot has format %d, expected 1 to %d; %w", format, groupstate.FormatVersion, release.ErrUnknownFormat)
	}
	return format < groupstate.EntryFormat, nil
}

func listPublicKeyChunks(shards []*format4.Shard) (refs []chunkstore.Ref, err error) {
	for number, shard := range shards {
		if shard == nil || shard.Curve.Validate() != nil {
			return nil, fmt.Errorf("shard %d of the state snapshot has no valid curve", number)
		}
		refs = append(refs, chunkstore.Ref{Hash: shard.PublicKeysHash, Size: uint64(shard.SlotCount * shard.Curve.GetPointSize())})
	}
	return refs, nil
}

// ListChunks is groupstate.ListChunks for a snapshot of any format.
func ListChunks(root []byte) ([]chunkstore.Ref, error) {
	if isEarlier, err := isEarlierSnapshot(root); err != nil {
		return nil, err
	} else if !isEarlier {
		return groupstate.ListChunks(root)
	}
	var earlier struct {
		Shards []*format4.Shard `cbor:"6,keyasint"`
	}
	if err := codec.UnmarshalTrusted(root, &earlier); err != nil {
		return nil, fmt.Errorf("decode the state snapshot: %w", err)
	}
	return listPublicKeyChunks(earlier.Shards)
}

// LoadSnapshot is groupstate.LoadSnapshot for a snapshot of any format.
func LoadSnapshot(ref chunkstore.Ref, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*Applier, *chunkstore.Tree, error) {
	root, err := readChunk(ref)
	if err != nil {
		return nil, nil, err
	}
	isEarlier, err := isEarlierSnapshot(root)
	if err != nil {
		return nil, nil, err
	}
	if isEarlier {
		return loadEarlierSnapshot(root, readChunk, operatorKey)
	}
	state, tree, err := groupstate.LoadSnapshot(root, readChunk, operatorKey)
	if err != nil {
		return nil, nil, err
	}
	return &Applier{State: state}, tree, nil
}

// LoadSnapshotCore is groupstate.LoadSnapshotCore for a snapshot of any format.
func LoadSnapshotCore(ref chunkstore.Ref, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*groupstate.State, error) {
	root, err := readChunk(ref)
	if err != nil {
		return nil, err
	}
	if isEarlier, err := isEarlierSnapshot(root); err != nil {
		return nil, err
	} else if !isEarlier {
		return groupstate.LoadSnapshotCore(root, readChunk, operatorKey)
	}
	applier, _, err := loadEarlierSnapshot(root, readChunk, operatorKey)
	if err != nil {
		return nil, err
	}
	return applier.State, nil
}

func loadEarlierSnapshot(root []byte, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*Applier, *chunkstore.Tree, error) {
	earlier, err := format4.DecodeSnapshot(root, operatorKey)
	if err != nil {
		return nil, nil, err
	}
	refs, err := listPublicKeyChunks(earlier.Shards)
	if err != nil {
		return nil, nil, err
	}
	for number, ref := range refs {
		publicKeys, err := readChunk(ref)
		if err == nil {
			err = earlier.Shards[number].SetPublicKeys(publicKeys)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("shard %d: %w", number, err)
		}
	}
	return newEarlierApplier(earlier, operatorKey), buildEarlierTree(earlier, root), nil
}
