package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestByteOrderMarkAndTextUserHandleAreAcceptedFromFormat4On(t *testing.T) {
	for _, variant := range []struct{ prefix, userHandle string }{{prefix: "\uFEFF"}, {userHandle: "user@example.com"}} {
		passkey := exchangetest.NewPasskey(t, "example.com")
		buildCommand := func(f *fixture) groupstate.Command {
			command := f.buildRequest(auth.Request{Operation: auth.SetOwner, KeyID: f.keyID, Owner: passkey.Owner})
			assertion, err := passkey.BuildAssertion(command.Request.BuildStatement(testScope.ClusterID))
			require.NoError(t, err)
			if len(f.getKey().Owner) == 0 {
				command.Request.NewOwnerSignatures = [][]byte{assertion}
			} else {
				command.Request.OwnerSignature = assertion
			}
			return command
		}
		// The first request has the assertion of a new owner, and the second that of the current one.
		current := newFixture(t, testScope)
		for range 2 {
			passkey.ClientDataPrefix, passkey.UserHandle = variant.prefix, variant.userHandle
			command := buildCommand(current)
			current.requireCommands(command)
			require.Nil(t, current.State.FindDecision(command.Request).Err)
			require.EqualValues(t, passkey.Owner, current.getKey().Owner)
		}
		passkey.ClientDataPrefix = "\uFEFF\uFEFF"
		command := buildCommand(current)
		command.Request.SignWithOwnerSignatures(testScope.ClusterID, credentialKey)
		current.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{})
		require.Equal(t, apierror.PermissionDenied, current.State.FindDecision(command.Request).Err.Code)
	}
}
