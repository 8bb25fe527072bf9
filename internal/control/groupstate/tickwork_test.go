package groupstate_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// newFullShardsFixture has shardCount full shards after shard 0, which are copies of one that addDelays has changed.
func newFullShardsFixture(t testing.TB, format, shardCount int, addDelays func(*fixture, *groupstate.Shard)) *fixture {
	f := newFixtureOfFormat(t, testScope, format)
	f.CommitRecord(f.RequireRecord(f.State.GetKeygenSubject(curve.Secp256k1, topology.MaxShardSize), seat.Full))
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: topology.MaxShardSize}))
	addDelays(f, f.State.Shards[1])
	for range shardCount - 1 {
		f.State.Shards = append(f.State.Shards, new(*f.State.Shards[1]))
	}
	f.State = f.cloneState(t)
	return f
}

func addDeletions(f *fixture, shard *groupstate.Shard) {
	pending := map[int]keyring.Slot{}
	for index, slot := range shard.Slots.All() {
		slot.State, slot.DeleteAtMS = keyring.KeyPendingDeletion, f.ClockMS+day.Milliseconds()
		pending[index] = slot
	}
	shard.Slots = shard.Slots.Replace(pending)
}

func addRecoveries(f *fixture, shard *groupstate.Shard) {
	shard.Recoveries = map[int]*keyring.Recovery{}
	for index := range shard.Slots.Len() {
		shard.Recoveries[index] = &keyring.Recovery{
			Owner: f.encodeOwners("recovery", "new"), RecoverAtMS: f.ClockMS + day.Milliseconds(), DelayMS: day.Milliseconds(), RecentIndex: f.State.Index,
		}
	}
}

func (f *fixture) applyCommand(command groupstate.Command) groupstate.Effects {
	effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{})
	require.Empty(f.t, effects.Errors)
	return effects
}

// tickShardCount full shards exceed groupstate.MaxTickKeyCount by two shards.
const tickShardCount = groupstate.MaxTickKeyCount/topology.MaxShardSize + 2

var delayKinds = map[string]func(*fixture, *groupstate.Shard){"deletions": addDeletions, "recoveries": addRecoveries}

func newDueDelaysFixture(t *testing.T, format int, addDelays func(*fixture, *groupstate.Shard)) *fixture {
	f := newFullShardsFixture(t, format, tickShardCount, addDelays)
	f.applyCommand(f.buildTick(seat.Full))
	f.applyCommand(f.buildTick(seat.Full))
	f.advanceClocks(2 * day.Milliseconds())
	return f
}

func (f *fixture) countErasedSlots() (count int) {
	for _, shard := range f.State.Shards {
		count += len(shard.ErasureEpochs)
	}
	return count
}

func TestTickDefersTheDelaysBeyondItsLimit(t *testing.T) {
	for kind, addDelays := range delayKinds {
		t.Run(kind, func(t *testing.T) {
			f := newDueDelaysFixture(t, groupstate.FormatVersion, addDelays)
			effects := f.applyCommand(f.buildTick(seat.Full))
			require.Len(t, effects.KeyChanges, groupstate.MaxTickKeyCount)
			// Each change keeps the copy of the shard that its key was read from.
			require.LessOrEqual(t, len(effects.ChangedShards), 2*tickShardCount)
			f.State = f.cloneState(t)
			require.True(t, f.State.HasDeferredWork())
			require.Len(t, f.applyCommand(f.buildTick(seat.Full)).KeyChanges, 2*topology.MaxShardSize)
			require.False(t, f.State.HasDueDelay(f.ClockMS))
		})
	}
}

func TestTickOfFormat5DefersNothing(t *testing.T) {
	f := newDueDelaysFixture(t, groupstate.EntryFormat, addDeletions)
	require.Len(t, f.applyCommand(f.buildTick(seat.Full)).KeyChanges, tickShardCount*topology.MaxShardSize)
	require.False(t, f.State.HasDeferredWork())
}

func TestTickDefersTheErasuresBeyondItsLimit(t *testing.T) {
	f := newDueDelaysFixture(t, groupstate.FormatVersion, addDeletions)
	for range 3 {
		f.applyCommand(f.buildTick(quorum))
	}
	require.False(t, f.State.HasDeferredWork(), "a postponed erasure needs no early tick")
	require.Equal(t, tickShardCount*topology.MaxShardSize, f.State.PostponedErasureCount)
	f.applyCommand(f.buildTick(seat.Full))
	require.Equal(t, groupstate.MaxTickKeyCount, f.countErasedSlots())
	require.True(t, f.State.HasDeferredWork())
	require.Zero(t, f.State.PostponedErasureCount)
	f.applyCommand(f.buildTick(seat.Full))
	require.Equal(t, tickShardCount*topology.MaxShardSize, f.countErasedSlots())
	require.False(t, f.State.HasDeferredWork())
}

func TestNewDelaysOfEarlierShardsStarveNoDeferredShard(t *testing.T) {
	f := newDueDelaysFixture(t, groupstate.FormatVersion, addDeletions)
	pending := f.State.Shards[1].Slots
	f.applyCommand(f.buildTick(seat.Full))
	for _, shard := range f.State.Shards[1:] {
		shard.Slots = pending
	}
	f.applyCommand(f.buildTick(seat.Full))
	require.Empty(t, f.State.Shards[tickShardCount].Slots.ListPendingDeletions())
}

func TestDeferredDeletionCanBeCancelled(t *testing.T) {
	f := newDueDelaysFixture(t, groupstate.FormatVersion, addDeletions)
	f.applyCommand(f.buildTick(seat.Full))
	id := f.State.GetShardKeys(tickShardCount).GetKey(0).ID
	cancellation := f.buildRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: id})
	require.True(t, f.State.IsApplicableCancellation(cancellation.Request))
	f.applyCommand(cancellation)
	f.runTicks(0, seat.Full)
	require.Equal(t, keyring.KeyDisabled, f.requireKey(id).State)
	require.NotContains(t, f.State.Shards[tickShardCount].ErasureEpochs, 0)
}

// Each element of ChangedShards stands for one copy of a shard's records or recoveries.
func TestMassRecoveriesAndCancellationsCopyEachShardAFewTimes(t *testing.T) {
	const maxCopyCount = 2*tickShardCount + 1
	for kind, addDelays := range delayKinds {
		t.Run(kind, func(t *testing.T) {
			f := newFullShardsFixture(t, groupstate.FormatVersion, tickShardCount, addDelays)
			require.LessOrEqual(t, len(f.applyCommand(f.buildTick(seat.Full)).ChangedShards), maxCopyCount)
			effects := f.applyCommand(f.buildRecoveryOrder(topology.Recovery{LostLogs: seat.NewSet(6)}))
			require.LessOrEqual(t, len(effects.ChangedShards), maxCopyCount)
			require.False(t, f.State.HasDueDelay(math.MaxInt64))
			testenv.ExpectFailure(t, "An outage or a lost log visits every pending delay at once", func(t require.TestingT) {
				require.LessOrEqual(t, len(effects.KeyChanges), groupstate.MaxTickKeyCount)
			})
		})
	}
}

// BenchmarkLongestEntryOfMassDelays reports the longest time for which one entry and its snapshot occupy the control goroutine, with 102,400 delays.
func BenchmarkLongestEntryOfMassDelays(b *testing.B) {
	scenarios := map[string]func(*fixture){
		"due":    func(f *fixture) { f.advanceClocks(2 * day.Milliseconds()) },
		"outage": func(f *fixture) { f.ClockMS += time.Hour.Milliseconds() },
		"loss":   nil,
	}
	for kind, addDelays := range delayKinds {
		for name, moveClocks := range scenarios {
			b.Run(kind+"/"+name, func(b *testing.B) {
				var longest time.Duration
				for b.Loop() {
					f := newFullShardsFixture(b, groupstate.FormatVersion, 100, addDelays)
					for step := range 60 {
						command := f.buildTick(seat.Full)
						if step == 2 && moveClocks != nil {
							moveClocks(f)
							command = f.buildTick(seat.Full)
						} else if step == 2 {
							command = f.buildRecoveryOrder(topology.Recovery{LostLogs: seat.NewSet(6)})
						}
						start := time.Now()
						f.applyCommand(command)
						f.State.CaptureSnapshot()
						longest = max(longest, time.Since(start))
					}
				}
				b.ReportMetric(float64(longest.Milliseconds()), "ms/entry")
			})
		}
	}
}
