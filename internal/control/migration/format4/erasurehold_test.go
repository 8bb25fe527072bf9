package format4_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// buildForkTick returns a tick of quorum in which seat 0 suspects a fork.
func (f *fixture) buildForkTick() format4.Command {
	tick := f.buildTick(quorum)
	tick.Tick[0].SuspectsFork = true
	tick.Tick[0].Signature = f.Members[0].SignAsMember(tick.Tick[0].ComputeDigest(f.State.Scope))
	return tick
}

func TestErasureOfASlotThatAnotherBranchMayUseIsPostponed(t *testing.T) {
	for name, reportFork := range map[string]func(f *fixture, sharedIndex uint64){
		"a report": func(f *fixture, _ uint64) { f.requireCommands(f.buildForkTick()) },
		"a report that the leader omits once": func(f *fixture, _ uint64) {
			f.requireCommands(f.buildTick(seat.Full.Without(0)))
			f.requireCommands(f.buildForkTick())
		},
		"an order": func(f *fixture, sharedIndex uint64) {
			f.requireCommands(f.buildTopology(func(group *topology.Group) {
				group.Members[0].Adoption.State = topology.StateID{Index: sharedIndex, Digest: strings.Repeat("1", 64)}
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			f.requireCommands(f.buildTick(seat.Full))
			sharedIndex := f.State.Index
			f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}))
			reportFork(f, sharedIndex)
			f.requireCommands(f.buildDeletion(f.keyID), f.buildDeletion(f.State.GetShardKeys(0).GetKey(1).ID))
			f.runTicks(format4.ErasureHoldDuration-day, seat.Full)
			f.State = f.cloneState(t)
			f.requireRefreshErases(0, 0)
			keyCount, _ := f.State.CountPostponedErasures()
			require.Equal(t, 1, keyCount)

			// Neither an outage nor a clock jump counts.
			f.ClockMS += (10 * day).Milliseconds()
			f.requireCommands(f.buildTick(seat.Full))
			f.requireRefreshErases(0, 0)
			f.runTicks(2*day, seat.Full)
			f.requireRefreshErases(0, 0, 1)
		})
	}
}

func TestForkFlagIsSignedAndNeedsFormat4(t *testing.T) {
	f := newFixture(t, testScope)
	tick := f.buildForkTick()
	_, err := format4.DecodeEntry(codec.Marshal(format4.Entry{Format: 3, Commands: []format4.Command{tick}}))
	require.Error(t, err)
	tick.Tick[0].SuspectsFork, tick.Tick[0].HasMissingShards = false, true
	require.Error(t, f.State.CheckCommand(&tick))
	tick.Tick[0].HasMissingShards = false
	require.Error(t, f.State.CheckCommand(&tick))
}

func TestLaterForkReportRenewsNoEarlierHold(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildForkTick())
	f.requireCommands(f.buildDeletion(f.keyID))
	f.runTicks(format4.ErasureHoldDuration-day, seat.Full)
	f.requireCommands(f.buildForkTick())
	keyCount, _ := f.State.CountPostponedErasures()
	require.Equal(t, 1, keyCount)
	f.runTicks(2*day, seat.Full)
	f.requireRefreshErases(0, 0)
}

func TestForkReportsCauseABoundedNumberOfNewShards(t *testing.T) {
	f := newFixture(t, testScope)
	f.topology.Settings.SpareShards, f.topology.Settings.ShardSize = 1, 1
	f.requireCommands(f.buildTopology(func(*topology.Group) {}))
	require.False(t, f.State.NeedsUnheldSlots(curve.Ed25519, 1))
	for range 20 {
		if f.requireCommands(f.buildForkTick()); f.State.NeedsUnheldSlots(curve.Ed25519, 1) {
			f.AddShard(curve.Ed25519)
		}
	}
	require.Greater(t, len(f.State.Shards), 1)
	require.LessOrEqual(t, len(f.State.Shards), 9)
}
