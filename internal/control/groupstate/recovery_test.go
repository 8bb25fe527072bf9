package groupstate_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// encodeOwners returns the set of the named keys, with a recovery delay of one day unless recoveryName is empty.
func (f *fixture) encodeOwners(recoveryName string, names ...string) []byte {
	var set auth.OwnerSet
	for _, name := range names {
		set.Owners = append(set.Owners, exchangetest.DeriveKey(name).Public().(ed25519.PublicKey))
	}
	if recoveryName != "" {
		set.RecoveryOwner, set.RecoveryDelay = f.encodeOwners("", recoveryName), day
	}
	encoded, err := set.Encode()
	require.NoError(f.t, err)
	return encoded
}

// buildOwnerRequest signs with the key approverName as the owner, and with the others as new owners.
func (f *fixture) buildOwnerRequest(operation auth.Operation, owner []byte, approverName string, newOwnerNames ...string) groupstate.Command {
	command := f.buildKeyRequest(operation)
	command.Request.Owner = owner
	return f.signOwnerRequest(command, approverName, newOwnerNames...)
}

func (f *fixture) signOwnerRequest(command groupstate.Command, approverName string, newOwnerNames ...string) groupstate.Command {
	request := command.Request
	request.Sign(testScope.ClusterID, "client", credentialKey)
	require.NoError(f.t, request.SignAsOwner(testScope.ClusterID, exchangetest.DeriveKey(approverName)))
	for _, name := range newOwnerNames {
		require.NoError(f.t, request.SignAsNewOwner(testScope.ClusterID, exchangetest.DeriveKey(name)))
	}
	return command
}

// newRecoveryFixture has a key with the owners "phone" and "laptop", and the recovery owner "backup".
func newRecoveryFixture(t *testing.T) *fixture {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "phone", "laptop"), "phone", "backup", "laptop", "phone"))
	require.Equal(t, f.encodeOwners("backup", "phone", "laptop"), f.getKey().Owner)
	return f
}

func (f *fixture) buildRecoveryRequest(name string) groupstate.Command {
	return f.buildOwnerRequest(auth.StartRecovery, f.encodeOwners("", name), "backup", name)
}

func TestRecoveryReplacesOnlyTheOwnersAtTheEndOfItsDelay(t *testing.T) {
	f := newRecoveryFixture(t)
	original, published := f.getKey().Owner, f.State.GetShardKeys(0)
	f.requireCommands(f.buildRecoveryRequest("mistake"))
	f.runTicks(day/2, seat.Full)
	start := f.buildRecoveryRequest("replacement")
	f.requireCommands(start, f.buildKeyRequest(auth.DisableKey))
	require.Nil(t, published.GetKey(0).Recovery, "a published view changed")
	f.runTicks(10*time.Minute, seat.Full)
	f.State = f.cloneState(t)
	recoverAtMS := start.Request.ExpiresAtMS + day.Milliseconds()
	require.Equal(t, recoverAtMS, f.getKey().Recovery.RecoverAtMS)

	f.advanceClocks(recoverAtMS - 1 - f.ClockMS)
	f.requireCommands(f.buildTick(seat.Full))
	require.Equal(t, original, f.getKey().Owner)
	f.ClockMS++
	effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTick(seat.Full)}), [32]byte{})
	key := f.getKey()
	require.Equal(t, []groupstate.KeyChange{{IsRecovery: true, Keys: []keyring.Key{key}}}, effects.KeyChanges)
	require.Contains(t, effects.ChangedShards, uint32(0))
	require.Equal(t, f.encodeOwners("backup", "replacement"), key.Owner)
	require.Nil(t, key.Recovery)
	require.Equal(t, keyring.KeyDisabled, key.State)
	f.requireOwnerDenial(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "phone"), "phone", "phone"))
}

// A leader applies a request 8 days after its expiry, before a tick that it collected in time.
func TestRecoveryThatIsAppliedLateIsPendingForItsWholeDelay(t *testing.T) {
	f := newRecoveryFixture(t)
	start, outdatedTick := f.buildRecoveryRequest("replacement"), f.buildTick(seat.Full)
	f.ClockMS += (8 * day).Milliseconds()
	f.requireCommands(start)
	f.requireCommands(outdatedTick)
	f.State = f.cloneState(t)
	f.requireCommands(f.buildTick(seat.Full))
	f.runTicks(day-20*time.Millisecond, seat.Full)
	require.NotNil(t, f.getKey().Recovery)
	f.runTicks(20*time.Millisecond, seat.Full)
	require.Equal(t, f.encodeOwners("backup", "replacement"), f.getKey().Owner)
}

func TestEachChangeByAnOwnerEndsARecoveryForGood(t *testing.T) {
	for _, operation := range []auth.Operation{auth.CancelRecovery, auth.SetOwner, auth.ScheduleDeletion} {
		f := newRecoveryFixture(t)
		original, start := f.getKey().Owner, f.buildRecoveryRequest("replacement")
		f.requireCommands(start)
		var owner []byte
		if operation == auth.SetOwner {
			owner = original
		}
		for _, signer := range []string{"backup", "replacement"} {
			if command := f.buildOwnerRequest(operation, owner, signer); operation == auth.CancelRecovery {
				require.ErrorContains(t, f.requireNoEffect(nil, command), "permission_denied")
			} else {
				f.requireOwnerDenial(command)
			}
		}
		f.requireCommands(f.buildOwnerRequest(operation, owner, "laptop"))
		require.ErrorIs(t, f.requireNoEffect(nil, start), groupstate.ErrAlreadyDecided)
		f.runTicks(2*day, seat.Full)
		require.Nil(t, f.getKey().Recovery, operation)
		require.Equal(t, original, f.getKey().Owner, operation)
	}
}

func TestOwnerChangesNeedTheirSignatures(t *testing.T) {
	f := newRecoveryFixture(t)
	for _, command := range []groupstate.Command{
		f.buildOwnerRequest(auth.StartRecovery, f.encodeOwners("", "tablet"), "phone", "tablet"),
		f.buildOwnerRequest(auth.StartRecovery, f.encodeOwners("", "tablet", "watch"), "backup", "tablet", "tablet"),
		f.buildOwnerRequest(auth.StartRecovery, f.encodeOwners("", "phone"), "backup"),
		f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "phone", "tablet"), "phone"),
		f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("paper", "phone"), "phone", "phone"),
		f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "laptop"), "phone"),
	} {
		f.requireOwnerDenial(command)
	}
	require.ErrorContains(t, f.requireNoEffect(nil, f.buildOwnerRequest(auth.StartRecovery, f.encodeOwners("paper", "tablet"), "backup", "paper", "tablet")), "only the owners")

	early := f.buildOwnerRequest(auth.CancelRecovery, nil, "phone")
	f.requireRejection(apierror.Conflict, early)
	f.requireCommands(f.buildRecoveryRequest("tablet"))
	require.ErrorIs(t, f.requireNoEffect(nil, early), groupstate.ErrAlreadyDecided)

	removal := f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "phone", "tablet"), "phone", "tablet")
	f.requireRejection(apierror.InvalidArgument, removal)
	removal.Request.RemoveRecoveryOwner, removal.Request.NewOwnerSignatures = true, nil
	f.requireCommands(f.signOwnerRequest(removal, "phone", "tablet"))
	require.Equal(t, f.encodeOwners("", "phone", "tablet"), f.getKey().Owner)
	f.requireOwnerDenial(f.buildRecoveryRequest("watch"))
	ownerless := newFixture(t, testScope)
	ownerless.requireOwnerDenial(ownerless.buildRecoveryRequest("watch"))
}

func TestCopyWithoutTheOwnersSignatureVoidsNoCancellation(t *testing.T) {
	for name, alterCopy := range map[string]func(*auth.Request){
		"removed":   func(r *auth.Request) { r.OwnerSignature = nil },
		"corrupted": func(r *auth.Request) { r.OwnerSignature = make([]byte, len(r.OwnerSignature)) },
		"added":     func(r *auth.Request) { r.NewOwnerSignatures = [][]byte{{1}} },
		"retyped":   func(r *auth.Request) { r.OwnerType = auth.OwnerEd25519 },
	} {
		f := newRecoveryFixture(t)
		f.requireCommands(f.buildRecoveryRequest("thief"))
		cancellation := f.buildOwnerRequest(auth.CancelRecovery, nil, "phone")
		altered := *cancellation.Request
		alterCopy(&altered)
		f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Request: &altered}, cancellation}), [32]byte{})
		require.Nil(t, f.getKey().Recovery, name)
	}
}
