package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The credential signs only the statement, which no SDK does.
func TestCopyWithoutTheOwnersSignatureVoidsNoChangeOfOwner(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		f.requireCommands(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "phone"), "phone", "backup", "phone"))
		stripOwner, stripNewOwner := func(r *auth.Request) { r.OwnerSignature = nil }, func(r *auth.Request) { r.NewOwnerSignatures = nil }
		for _, test := range []struct {
			change    groupstate.Command
			alterCopy func(*auth.Request)
		}{
			{f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "tablet"), "phone", "tablet"), stripOwner},
			{f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "tablet"), "phone", "tablet"), stripNewOwner},
			{f.buildRecoveryRequest("tablet"), stripNewOwner},
			{f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone"), stripOwner},
		} {
			altered, state := *test.change.Request, f.cloneState(t)
			test.alterCopy(&altered)
			state.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Request: &altered}, test.change}), [32]byte{})
			require.Equal(t, isLatest, state.FindDecision(test.change.Request).Outcome != nil, "%v", altered.Operation)
		}
	})
}

// requireOwnerDenial requires that the log denies a request for its owners' signatures, and rejects it only once the credential has signed those.
func (f *fixture) requireOwnerDenial(command groupstate.Command) {
	f.t.Helper()
	var unlogged *groupstate.UnloggedDenialError
	require.ErrorAs(f.t, f.requireNoEffect(nil, command), &unlogged)
	require.Equal(f.t, apierror.PermissionDenied, apierror.GetCode(unlogged.Denial))
	command.Request.SignWithOwnerSignatures(testScope.ClusterID, credentialKey)
	f.requireRejection(apierror.PermissionDenied, command)
}
