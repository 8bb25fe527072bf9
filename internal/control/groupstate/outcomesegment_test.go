package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// applyChanges applies count different requests, and returns the last.
func (f *fixture) applyChanges(count int) (last groupstate.Command) {
	for ; count > 0; count -= groupstate.MaxCommandCount {
		var commands []groupstate.Command
		for range min(count, groupstate.MaxCommandCount) {
			last = f.buildKeyRequest(auth.DisableKey)
			commands = append(commands, last)
		}
		require.Empty(f.t, f.State.ApplyEntry(groupstate.EncodeEntry(nil, commands), [32]byte{}).Errors)
	}
	return last
}

// measureNextSnapshot returns the size of the chunks that a snapshot adds after one more change.
func (f *fixture) measureNextSnapshot() (size uint64) {
	isStored := map[chunkstore.Ref]bool{}
	for _, chunk := range f.State.CaptureSnapshot().Children {
		isStored[chunk.GetRef()] = true
	}
	f.applyChanges(1)
	for _, chunk := range f.State.CaptureSnapshot().Children {
		if !isStored[chunk.GetRef()] {
			size += chunk.GetRef().Size
		}
	}
	return size
}

func TestSnapshotAfterAMassChangeEncodesNoEarlierOutcome(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		initialSize := f.measureNextSnapshot()
		f.applyChanges(4096)
		require.Equal(t, isLatest, f.measureNextSnapshot() < 2*initialSize)
		require.Equal(t, codec.Marshal(f.State), codec.Marshal(f.cloneState(t)))
	})
}

func TestSnapshotEncodesNoPendingDeletionOfAnUnchangedShard(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		getCoreSize := func() uint64 { return f.State.CaptureSnapshot().Children[0].GetRef().Size }
		f.AddShard(curve.Secp256k1)
		f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: exchangetest.SlotCount}), f.buildKeyRequest(auth.DisableKey))
		initialSize := getCoreSize()
		for index := range exchangetest.SlotCount {
			f.requireCommands(f.buildDeletion(f.State.GetShardKeys(1).GetKey(index).ID))
		}
		require.Len(t, f.cloneState(t).DeletionDelays, exchangetest.SlotCount)
		require.Equal(t, isLatest, getCoreSize() == initialSize)
	})
}

// One state crosses the barrier early, and restarts after each entry. The other keeps all outcomes in one map.
func TestSegmentsForgetEachOutcomeAtTheSameTickAsFormat5(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	f.requireCommands(f.buildDeletion(f.keyID), f.buildKeyRequest(auth.CancelDeletion))
	retried := *f.applyChanges(3).Request
	reference := f.cloneState(t)
	reference.ApplyEntry(nil, [32]byte{})
	f.crossBarrier()
	live := f.cloneState(t)
	for minute := range 30 {
		f.advanceClocks(time.Minute.Milliseconds())
		live.DelayClockMS = f.State.DelayClockMS
		commands := []groupstate.Command{f.buildTick(seat.Full)}
		if minute < 12 {
			commands = append(commands, f.buildKeyRequest(auth.DisableKey))
		}
		if minute == 3 {
			commands = append(commands, f.buildRequest(retried))
		}
		f.requireCommands(commands...)
		for _, state := range []*groupstate.State{reference, live} {
			applyCommands(t, state, groupstate.FormatVersion, commands...)
		}
		f.State = f.cloneState(t)
		require.Equal(t, codec.Marshal(reference.Outcomes), codec.Marshal(f.State.Outcomes), "minute %d", minute)
		require.Equal(t, live.CaptureSnapshot().Root.GetRef(), f.State.CaptureSnapshot().Root.GetRef(), "minute %d", minute)
	}
	require.Empty(t, f.State.Outcomes)
}
