package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// This file uses a Pointer without a log.

// readLinks returns the roster links in the chunks that are intact.
func (p *Pointer) readLinks(chunks *chunkstore.Store) (links []roster.Link, err error) {
	for _, ref := range p.Links {
		data, err := chunks.ReadChunk(ref)
		if errors.Is(err, chunkstore.ErrDamaged) {
			continue
		}
		var part []roster.Link
		if err == nil {
			err = codec.UnmarshalTrusted(data, &part)
		}
		if err != nil {
			return nil, err
		}
		links = append(links, part...)
	}
	return links, nil
}

// FindFault reads every chunk of the pointer, and says which kind is missing or damaged.
func (p *Pointer) FindFault(chunks *chunkstore.Store) recovery.SnapshotFault {
	isDamaged := func(ref chunkstore.Ref) bool {
		_, err := chunks.ReadChunk(ref)
		return errors.Is(err, chunkstore.ErrDamaged)
	}
	refs, err := p.listChunks(chunks)
	switch {
	case err != nil || slices.ContainsFunc(refs[len(p.Links):], isDamaged):
		return recovery.SnapshotLacksChunks
	case slices.ContainsFunc(p.Links, isDamaged):
		return recovery.SnapshotLacksLinks
	}
	return 0
}

// RestoreLog is InstallSnapshot for the member's own pointer, whose signatures it verified before it wrote that. It also restores the roster links.
func (p *Pointer) RestoreLog(store *grouplog.Store, chunks *chunkstore.Store) {
	links, err := p.readLinks(chunks)
	store.RecordError(err)
	for i := range links {
		store.PutRosterLink(&links[i])
	}
	InstallSnapshot(store, chunks, Describe(p.Summary, p.Signatures))
}

// ReadPointedState returns the state of an untrusted pointer file, in the current format. It writes nothing.
// It verifies the signatures from checkpoint, or trusts the file if that is nil.
func ReadPointedState(
	chunks *chunkstore.Store, name string, scope roster.Scope, operatorKey roster.Key, checkpoint *roster.Roster, recoveries []roster.KeyRecovery,
) (*groupstate.State, error) {
	pointer, err := ReadPointer(chunks, name)
	if err != nil {
		return nil, err
	} else if pointer == nil {
		return nil, fmt.Errorf("%w: %s", chunkstore.ErrDamaged, name)
	}
	if checkpoint != nil {
		links, err := pointer.readLinks(chunks)
		if err != nil {
			return nil, err
		}
		links = slices.DeleteFunc(links, func(link roster.Link) bool { return link.Roster.Version <= checkpoint.Version })
		if err := Describe(pointer.Summary, pointer.Signatures).verifyChain(scope, *checkpoint, links, recoveries); err != nil {
			return nil, err
		}
	}
	loaded, err := LoadTree(pointer.Summary.GetRoot(), chunks.ReadChunk, operatorKey)
	if err != nil {
		return nil, err
	}
	if loaded.State.Scope != scope {
		return nil, fmt.Errorf("the snapshot is of group %d of cluster %q, expected group %d of %q", loaded.State.Scope.Group, loaded.State.Scope.ClusterID, scope.Group, scope.ClusterID)
	}
	loaded.CrossBarrier()
	return loaded.State, nil
}
