package format4_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const day = 24 * time.Hour

func TestTickNeedsFourSeatsAndIgnoresOneClock(t *testing.T) {
	f := newFixture(t, testScope)
	three := f.buildTick(quorum.Without(0))
	require.ErrorContains(t, f.requireNoEffect(nil, three), "3 reports")
	three.Tick = append(three.Tick, three.Tick[0])
	require.ErrorContains(t, f.requireNoEffect(nil, three), "twice")
	for _, clockMS := range []int64{math.MinInt64, math.MaxInt64} {
		tick := f.buildTick(quorum)
		tick.Tick[0] = f.buildReport(0, clockMS)
		f.requireCommands(tick)
		require.Equal(t, f.ClockMS, f.State.TimeMS)
	}
}

func TestExpiredSeatKeepsItsUpdatesUntilAnOrder(t *testing.T) {
	f := newShortAbsenceFixture(t)
	f.runPeriodicTicks(shortMaxAbsence, quorum)
	require.False(t, f.State.Seats[6].IsExpired)
	f.runPeriodicTicks(shortMaxAbsence/7, quorum)
	require.True(t, f.State.Seats[6].IsExpired)
	require.Less(t, f.State.GetCompactionIndex(), f.State.Shards[0].RecordIndex)
	require.NotEmpty(t, f.RequireRecord(f.State.GetSubject(0), quorum).Seals[0].Ciphertexts[6])

	tick := f.buildTick(quorum.With(6))
	report := &tick.Tick[seat.Threshold]
	report.SettledIndex = f.State.Seats[6].SettledIndex
	report.Signature = f.Members[6].SignAsMember(report.ComputeDigest(testScope))
	f.requireCommands(tick)
	require.True(t, f.State.Seats[6].IsExpired, "a report from before the last tick must not readmit its sender")
	f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Members[6].ReadmitSerial++ }))
	require.False(t, f.State.Seats[6].IsExpired)
	require.True(t, f.State.Seats[5].IsExpired)
}

func TestFirstTicksAfterAnOutageExpireNobody(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(quorum))
	f.ClockMS += (8 * day).Milliseconds()
	f.runTicks(time.Hour, quorum)
	require.False(t, f.State.Seats[6].IsExpired)
}

func TestReplacedKeyCanOnlyFenceItsSeat(t *testing.T) {
	f := newFixture(t, testScope)
	first := f.Members[0].Key
	f.rotateKey(0)
	second := f.Members[0].Key
	f.rotateKey(0)
	current := f.State.Roster.Keys[0]

	f.Members[0].Key = second
	require.Error(t, f.requireNoEffect(nil, f.buildFence(0, roster.GetPublicKey(first))), "an earlier key supersedes nothing")
	f.Members[0].Key = first
	for _, command := range []format4.Command{
		f.buildRotation(0, roster.Key{1}), f.buildRejoin(0), f.buildRepaired(0), f.buildTick(quorum), f.buildFence(0, roster.Key{1}),
	} {
		require.Error(t, f.requireNoEffect(nil, command))
	}
	f.requireCommands(f.buildFence(0, current))
	require.True(t, f.State.Seats[0].IsFenced)
}

func TestFencingLeavesFourSeats(t *testing.T) {
	f := newFixture(t, testScope)
	for i := range seat.Index(3) {
		f.requireCommands(f.buildFence(i, f.State.Roster.Keys[i]))
		require.Error(t, f.requireNoEffect(nil, f.buildRejoin(i)))
	}
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildFence(3, f.State.Roster.Keys[3])), "only a quorum remains")
}

// A member proves its pending key on every connection, and keeps it until it is certified.
func TestAnotherSeatCannotBlockARotation(t *testing.T) {
	f := newFixture(t, testScope)
	pending := roster.GetPublicKey(exchangetest.DeriveKey("pending"))
	f.requireCommands(f.buildRotation(1, pending))
	f.requireCommands(f.buildRotation(0, pending))
	require.Equal(t, pending, f.State.Roster.Keys[0])
}

func TestCreationIsRememberedPermanently(t *testing.T) {
	f := newFixture(t, testScope)
	request := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: exchangetest.SlotCount, RequestID: "creation"}
	f.requireRejection(apierror.NoCapacity, f.buildRequest(request))
	request.Count = 1
	// Of two copies in one entry, one takes effect.
	first := f.buildRequest(request)
	require.Len(t, f.State.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{first, first}), [32]byte{}).Errors, 1)
	f.runTicks(30*day, seat.Full)
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildRequest(request)), format4.ErrAlreadyDecided)
	require.Len(t, f.State.Shards[0].Slots, 2)

	outcome := f.State.FindOutcome(first.Request)
	require.Same(t, outcome, f.State.FindOutcome(f.buildRequest(request).Request))
	request.Count++
	require.Equal(t, apierror.Conflict, f.State.FindDecision(f.buildRequest(request).Request).Err.Code)
}

func TestReplayedDisableNeverUndoesALaterEnable(t *testing.T) {
	f := newFixture(t, testScope)
	disable := f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: f.keyID})
	f.requireCommands(disable, f.buildRequest(auth.Request{Operation: auth.EnableKey, KeyID: f.keyID}))
	require.ErrorIs(t, f.requireNoEffect(nil, disable), format4.ErrAlreadyDecided)
	f.runTicks(time.Hour, seat.Full)
	require.Len(t, f.State.Placements, 1)
	require.Empty(t, f.State.Outcomes)
	require.ErrorIs(t, f.requireNoEffect(nil, disable), format4.ErrAlreadyDecided)
	// Group time follows the clocks back to before the request's expiry.
	f.runTicks(-time.Hour, seat.Full)
	require.ErrorIs(t, f.requireNoEffect(nil, disable), format4.ErrAlreadyDecided)
	require.Equal(t, apierror.RequestExpired, f.State.FindDecision(disable.Request).Err.Code)
	require.False(t, apierror.IsRejected(f.State.FindDecision(disable.Request).Err), "the request did take effect")
}

func TestDeletionWaitsForItsDelayAndIsFinal(t *testing.T) {
	f := newFixture(t, testScope)
	schedule := auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: day.Milliseconds()}
	cancel := auth.Request{Operation: auth.CancelDeletion, KeyID: f.keyID}
	f.requireCommands(f.buildRequest(schedule), f.buildRequest(cancel))
	f.runTicks(2*day, seat.Full)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)

	// Group time is 8 days old when the request is applied.
	f.ClockMS += (8 * day).Milliseconds()
	f.requireCommands(f.buildRequest(schedule))
	f.runTicks(0, seat.Full)
	f.runTicks(day, seat.Full)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.runTicks(auth.MaxLifetime, seat.Full)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	f.requireRejection(apierror.KeyDeleted, f.buildRequest(cancel))
}
