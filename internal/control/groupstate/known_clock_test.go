package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The log cannot tell the new request from the one that it has forgotten.
func TestCredentialChangesKeysAtTheTimeThatWrongClocksHaveShown(t *testing.T) {
	f := newFixture(t, testScope)
	f.moveClocks(day)
	f.requireCommands(f.buildKeyRequest(auth.DisableKey))
	f.moveClocks(time.Hour)
	f.moveClocks(-day)
	f.moveClocks(day - time.Hour)
	_, isApplied := f.tryChange(auth.EnableKey)
	testenv.ExpectFailure(t, "Clocks that were far ahead block a credential's changes at that date", func(t require.TestingT) { require.True(t, isApplied) })
	f.moveClocks(time.Second)
	_, isApplied = f.tryChange(auth.EnableKey)
	require.True(t, isApplied)
}
