package memberkey

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// fixture is seat 0 of a group, and its keystore.
type fixture struct {
	*Keys
	state                     *groupstate.State
	storedCurrent, storedNext ed25519.PrivateKey
	uptime                    time.Duration
}

func (f *fixture) GetMemberKeys() (current, pending ed25519.PrivateKey) {
	return slices.Clone(f.storedCurrent), slices.Clone(f.storedNext)
}

func (f *fixture) SetMemberKeys(current, pending ed25519.PrivateKey) error {
	f.storedCurrent, f.storedNext = slices.Clone(current), slices.Clone(pending)
	return nil
}

func newFixture(t *testing.T) *fixture {
	g := exchangetest.NewGroup(t, roster.Scope{ClusterID: "cluster"})
	f := &fixture{state: g.State, storedCurrent: g.Members[0].Key}
	f.state.TickIndex = 1
	f.Keys = Load(Config{Keystore: f, GetUptime: func() time.Duration { return f.uptime }, OnChange: func() {}})
	return f
}

func TestRotationStartsOnlyWithAReasonAndAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		conditions   Conditions
		requestIndex uint64
		isExpected   bool
	}{
		"a young key":       {conditions: Conditions{IsVoting: true, HasQuorum: true}},
		"an old key":        {conditions: Conditions{IsVoting: true, HasQuorum: true, IsOld: true}, isExpected: true},
		"a refresh request": {conditions: Conditions{IsVoting: true, HasQuorum: true}, requestIndex: 1, isExpected: true},
		"no quorum":         {conditions: Conditions{IsVoting: true, IsOld: true}},
		"not voting":        {conditions: Conditions{HasQuorum: true, IsOld: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.state.RefreshRequestIndex = test.requestIndex
			commands, err := f.Advance(f.state, 0, test.conditions)
			require.NoError(t, err)
			require.Empty(t, commands)
			require.Equal(t, test.isExpected, f.storedNext != nil)
		})
	}
}

func TestBothKeysOverlapBeforeAndAfterTheRotation(t *testing.T) {
	f := newFixture(t)
	f.state.RefreshRequestIndex = 1
	oldKey := f.GetCurrentKey()
	advanceTime := func(duration time.Duration) []*groupstate.Command {
		f.uptime += duration
		commands, err := f.Advance(f.state, 0, Conditions{IsVoting: true, HasQuorum: true})
		require.NoError(t, err)
		return commands
	}
	require.Empty(t, advanceTime(0))
	require.Empty(t, advanceTime(keyOverlap-1))
	rotation := advanceTime(1)[0].Rotation
	require.True(t, oldKey.Verify(rotation.ComputeDigest(f.state.Scope, f.state.KeyAnchors[rotation.Seat]), rotation.Signature))

	f.state.Roster.Keys[0] = rotation.NewKey
	origin := advanceTime(0)[0].KeyOrigin
	require.EqualValues(t, 1, origin.Index)
	require.True(t, rotation.NewKey.Verify(origin.ComputeDigest(f.state.Scope), origin.Signature))
	advanceTime(keyOverlap - 1)
	require.True(t, f.HasKey(oldKey))
	advanceTime(1)
	require.False(t, f.HasKey(oldKey))
	require.Equal(t, rotation.NewKey, roster.GetPublicKey(f.storedCurrent))
	require.Nil(t, f.storedNext)
}

func TestRotationWaitsForTheRenewalOfConnections(t *testing.T) {
	f := newFixture(t)
	conditions := Conditions{IsVoting: true, HasQuorum: true, IsOld: true, RenewalTime: 4 * time.Second}
	for _, f.uptime = range []time.Duration{0, keyOverlap + conditions.RenewalTime - 1, keyOverlap + conditions.RenewalTime} {
		commands, err := f.Advance(f.state, 0, conditions)
		require.NoError(t, err)
		require.Equal(t, f.uptime == keyOverlap+conditions.RenewalTime, len(commands) > 0)
	}
}

func TestKeysAgeWhileTheGroupTimeStandsStill(t *testing.T) {
	f := newFixture(t)
	f.ObserveRoster(f.state.Roster)
	require.Zero(t, f.FilterOlderThan(time.Minute, f.state, 0))
	f.uptime += time.Minute + 1
	f.state.Roster.Keys[2][0]++
	require.Equal(t, seat.Full.Without(2), f.FilterOlderThan(time.Minute, f.state, 0))
}

func TestShareAgeAlertKeepsTheWindowWithinTheInterval(t *testing.T) {
	for _, interval := range []time.Duration{MinHealingInterval, time.Hour, 4 * time.Hour, 24 * time.Hour} {
		settings := topology.Settings{RefreshIntervalMS: interval.Milliseconds()}
		require.Less(t, GetMaxShareAge(settings)+3*GetLifetime(settings), interval)
		require.Greater(t, GetMaxShareAge(settings), interval/100*(refresh.CyclePercent+5), "the age at which the leader hurries")
	}
}
