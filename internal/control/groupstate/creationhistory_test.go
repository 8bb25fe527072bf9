package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestForgottenChangeRefusesNoCreation(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		f.moveClocks(time.Second)
		f.requireCommands(f.buildKeyRequest(auth.DisableKey))
		creation := f.buildNamedStep("signup", "", 0)
		f.moveClocks(time.Hour)
		f.moveClocks(-time.Hour)
		require.Equal(t, isLatest, f.State.FindDecision(creation.Request) == nil)
	})
}

// Before format 4, a credential had one history.
func TestCreationThatAnEarlierFormatRejectedStaysVoidAfterTheBarrier(t *testing.T) {
	for _, isForgotten := range []bool{false, true} {
		f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
		f.moveClocks(time.Second)
		creation := f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: 1, Route: &auth.Route{BatchSize: 1}})
		exchangetest.ApplyEarlierEntry(t, f.State, 3, creation)
		expected := apierror.NoCapacity
		if isForgotten {
			expected = apierror.RequestExpired
			f.moveClocks(time.Hour)
			f.moveClocks(-time.Hour)
		}
		require.Equal(t, expected, f.State.FindDecision(creation.Request).Err.Code)
		f.crossBarrier()
		require.Equal(t, expected, f.State.FindDecision(creation.Request).Err.Code)
	}
}
