package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const backupEligibleFlag, backupStateFlag = 0x08, 0x10

func TestBackupStateWithoutEligibilityMakesNoOwnerFromFormat6On(t *testing.T) {
	for _, format := range []int{groupstate.EntryFormat, groupstate.FormatVersion} {
		for _, flags := range []byte{0, backupEligibleFlag, backupStateFlag, backupEligibleFlag | backupStateFlag} {
			f, passkey := newFixtureOfFormat(t, testScope, format), exchangetest.NewPasskey(t, "example.com")
			passkey.Flags = flags
			command := f.buildRequest(auth.Request{Operation: auth.SetOwner, KeyID: f.keyID, Owner: passkey.Owner})
			assertion, err := passkey.BuildAssertion(command.Request.BuildStatement(testScope.ClusterID))
			require.NoError(t, err)
			command.Request.NewOwnerSignatures = [][]byte{assertion}
			f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{})
			require.Equal(t, format == groupstate.EntryFormat || flags != backupStateFlag, len(f.getKey().Owner) > 0, "format %d, flags %#x", format, flags)
		}
	}
}

func TestOwnerWithInvalidBackupFlagsCanOnlyKeepOrTransferItsKey(t *testing.T) {
	passkey := exchangetest.NewPasskey(t, "example.com")
	passkey.Flags = backupStateFlag
	for operation, isAccepted := range map[auth.Operation]bool{
		auth.Sign: false, auth.ScheduleDeletion: false, auth.SetOwner: true, auth.CancelDeletion: true, auth.CancelRecovery: true, auth.RevokeSessions: true,
	} {
		request := &auth.Request{Operation: operation, RequestID: "id", CredentialID: "client"}
		var err error
		request.OwnerSignature, err = passkey.BuildAssertion(request.BuildStatement(testScope.ClusterID))
		require.NoError(t, err)
		if err := ownership.VerifyOwner(request, testScope.ClusterID, passkey.Owner); isAccepted {
			require.NoError(t, err, operation)
		} else {
			require.ErrorContains(t, err, "backup eligibility", operation)
		}
	}
}
