package grouplog

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getRaftID returns a seat's Raft ID; Raft reserves 0.
func getRaftID(index seat.Index) uint64 { return uint64(index) + 1 }

// raftStorage presents a Store to the Raft library.
type raftStorage struct{ store *Store }

func (r raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	configuration := &raftpb.ConfState{}
	for index := range seat.Full.All() {
		configuration.Voters = append(configuration.Voters, getRaftID(index))
	}
	h := r.store.header
	return &raftpb.HardState{Term: &h.Term, Vote: &h.Vote, Commit: &h.Commit}, configuration, nil
}

func (r raftStorage) Entries(first, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if first <= r.store.GetBaseIndex() {
		return nil, raft.ErrCompacted
	}
	if end > r.store.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	for index := first; index < end; index++ {
		entry := r.store.GetEntry(index)
		if size += uint64(len(entry.Data)) + entryOverhead; len(entries) > 0 && size > maxSize {
			break
		}
		entries = append(entries, &raftpb.Entry{Term: &entry.Term, Index: &index, Data: entry.Data})
	}
	return entries, nil
}

func (r raftStorage) Term(index uint64) (uint64, error) {
	if index < r.store.GetBaseIndex() {
		return 0, raft.ErrCompacted
	}
	if index > r.store.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return r.store.GetAnchor(index).Term, nil
}

func (r raftStorage) LastIndex() (uint64, error) { return r.store.GetLastIndex(), nil }

func (r raftStorage) FirstIndex() (uint64, error) { return r.store.GetBaseIndex() + 1, nil }

// Snapshot is never available: a member that lacks compacted entries rejoins.
func (r raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
