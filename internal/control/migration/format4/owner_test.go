package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestFormat1EntriesKeepTheirRulesForRequests(t *testing.T) {
	f := newFixture(t, testScope)
	f.setRoles(topology.RoleSign)
	owner, err := auth.NewOwner(exchangetest.DeriveKey("owner").Public())
	require.NoError(t, err)
	setOwner := auth.Request{Operation: auth.SetOwner, KeyID: f.keyID, Owner: owner}
	f.requireRejection(apierror.PermissionDenied, f.buildRequest(setOwner))

	applyFormat1 := func(command format4.Command) []error {
		f.State.Format, f.State.RequestHistories = 1, nil
		errs := f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 1, Commands: []format4.Command{command}}), [32]byte{}).Errors
		require.Empty(t, f.State.RequestHistories)
		return errs
	}
	require.Empty(t, applyFormat1(f.buildRequest(setOwner)))
	require.EqualValues(t, owner, f.getKey().Owner)

	f.setRoles(topology.AllRoles...)
	cancellation := f.buildKeyRequest(auth.CancelDeletion)
	require.Len(t, applyFormat1(cancellation), 1)
	deletion := f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: 1000})
	require.NoError(t, deletion.Request.SignAsOwner(testScope.ClusterID, exchangetest.DeriveKey("owner")))
	require.Empty(t, applyFormat1(deletion))
	require.Equal(t, f.State.TimeMS+f.topology.Settings.GetTickPeriod().Milliseconds()+1000, f.getKey().DeleteAtMS)
	require.Empty(t, applyFormat1(cancellation))
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}
