package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func (f *fixture) buildKeyRequest(operation auth.Operation) format4.Command {
	request := auth.Request{Operation: operation, KeyID: f.keyID}
	if operation == auth.ScheduleDeletion {
		request.DeletionDelayMS = day.Milliseconds()
	}
	return f.buildRequest(request)
}

func (f *fixture) setRoles(roles ...topology.Role) {
	f.topology.Credentials[0].Roles = roles
	f.requireCommands(f.buildTopology(func(*topology.Group) {}))
}

func TestRejectedChangeStaysRejectedWhenItsCauseEnds(t *testing.T) {
	// Each case returns a request that is rejected, and the step after which a new one would succeed.
	for name, test := range map[string]struct {
		code    apierror.Code
		prepare func(*fixture) (format4.Command, func())
	}{
		"pending deletion": {apierror.Conflict, func(f *fixture) (format4.Command, func()) {
			f.requireCommands(f.buildKeyRequest(auth.ScheduleDeletion))
			return f.buildKeyRequest(auth.EnableKey), func() { f.requireCommands(f.buildKeyRequest(auth.CancelDeletion)) }
		}},
		"no pending deletion": {apierror.Conflict, func(f *fixture) (format4.Command, func()) {
			return f.buildKeyRequest(auth.CancelDeletion), func() { f.requireCommands(f.buildKeyRequest(auth.ScheduleDeletion)) }
		}},
		"missing role": {apierror.PermissionDenied, func(f *fixture) (format4.Command, func()) {
			f.setRoles(topology.RoleRead)
			return f.buildKeyRequest(auth.DisableKey), func() { f.setRoles(topology.AllRoles...) }
		}},
		"no free slots": {apierror.NoCapacity, func(f *fixture) (format4.Command, func()) {
			request := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: exchangetest.SlotCount}
			return f.buildRequest(request), func() { f.AddShard(curve.Ed25519) }
		}},
		"unassigned key": {apierror.KeyNotFound, func(f *fixture) (format4.Command, func()) {
			creation, later := f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}), f.cloneState(f.t)
			later.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{creation}), [32]byte{})
			return f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: later.GetShardKeys(0).GetKey(1).ID}), func() { f.requireCommands(creation) }
		}},
		"clocks ahead": {apierror.RequestExpired, func(f *fixture) (format4.Command, func()) {
			command := f.buildKeyRequest(auth.DisableKey)
			f.runTicks(2*time.Minute, seat.Full)
			return command, func() { f.runTicks(-2*time.Minute, seat.Full) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			command, endCause := test.prepare(f)
			f.requireRejection(test.code, command)
			endCause()
			require.ErrorIs(t, f.requireNoEffect(nil, command), format4.ErrAlreadyDecided)
			f.ClockMS--
			require.ErrorIs(t, f.requireNoEffect(nil, f.buildRequest(*command.Request)), format4.ErrAlreadyDecided, "an earlier copy")

			f.ClockMS += 2
			attempt := f.buildRequest(*command.Request)
			f.requireCommands(attempt)
			require.NotNil(t, f.State.FindDecision(attempt.Request).Outcome, "a later expiry makes a new attempt")
		})
	}
}

func TestConflictingRequestIDStaysRejectedAfterTheFirstOutcomeIsForgotten(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.EnableKey, KeyID: f.keyID, RequestID: "reused"}))
	f.runTicks(11*time.Minute-20*time.Second, seat.Full)
	disable := f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: f.keyID, RequestID: "reused"})
	f.requireRejection(apierror.Conflict, disable)
	f.runTicks(40*time.Second, seat.Full)
	require.Empty(t, f.State.Outcomes)
	require.ErrorIs(t, f.requireNoEffect(nil, disable), format4.ErrAlreadyDecided)
}

func TestLateRetryOfAnAcknowledgedChangeIsNotAppliedAgain(t *testing.T) {
	f := newFixture(t, testScope)
	disable := f.buildKeyRequest(auth.DisableKey)
	f.requireCommands(disable, f.buildKeyRequest(auth.EnableKey))
	f.runTicks(11*time.Minute-20*time.Second, seat.Full)
	retry := f.buildRequest(*disable.Request)
	require.Nil(t, f.State.FindDecision(retry.Request), "the retry would outlive the outcome")
	f.requireCommands(retry)
	f.runTicks(40*time.Second, seat.Full)
	require.ErrorIs(t, f.requireNoEffect(nil, retry), format4.ErrAlreadyDecided)
	require.NotNil(t, f.State.FindDecision(retry.Request).Outcome)
	require.Equal(t, keyring.KeyEnabled, f.getKey().State)
}

func TestRejectionsAreBoundedAndStayVoidWhenDiscarded(t *testing.T) {
	f := newFixture(t, testScope)
	first := f.buildKeyRequest(auth.CancelDeletion)
	f.requireRejection(apierror.Conflict, first)
	for range format4.MaxRejectionCount {
		f.ClockMS++
		f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
	}
	require.Len(t, f.State.RequestHistories["client"].Rejections, format4.MaxRejectionCount)
	f.requireCommands(f.buildKeyRequest(auth.ScheduleDeletion))
	require.ErrorIs(t, f.requireNoEffect(nil, first), format4.ErrAlreadyDecided)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.runTicks(time.Hour, seat.Full)
	require.Empty(t, f.State.RequestHistories["client"].Rejections)
}

func TestUnauthenticatedRequestLeavesNoRecord(t *testing.T) {
	f := newFixture(t, testScope)
	command := f.buildKeyRequest(auth.DisableKey)
	command.Request.Signature[0]++
	require.Equal(t, apierror.Unauthenticated, apierror.GetCode(f.requireNoEffect(nil, command)))
}

func TestDeletionDelayUnderFiveMinutesIsRefused(t *testing.T) {
	f := newFixture(t, testScope)
	command := f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: 299_999})
	require.ErrorContains(t, f.requireNoEffect(nil, command), "deletion_delay_ms is 299999")
}
