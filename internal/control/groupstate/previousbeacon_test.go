package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// An agent that has not seen the first call of Delegate joins the owner's signature with the key's present generation.
func TestCertificateMayNameTheSuccessorOfItsSignedGeneration(t *testing.T) {
	f := newRecoveryFixture(t)
	f.applyHashedTick(time.Hour)
	signed := f.getSessionGeneration()
	f.applyHashedTick(auth.SessionBeaconPeriod)
	named := f.getSessionGeneration()
	verifyLongest := f.delegateSessionAs(signed, named, auth.MaxSessionLifetime)
	f.applyHashedTick(auth.SessionBeaconPeriod)
	require.NoError(t, verifyLongest())
	require.ErrorContains(t, f.delegateSessionAs(signed, f.getSessionGeneration(), time.Hour)(), "is not one for key")
	require.ErrorContains(t, f.delegateSessionAs(named, signed, time.Hour)(), "is not one for key")

	// The signed generation sets the last expiry.
	f.applyHashedTick(time.Second)
	require.NoError(t, f.delegateSession(named, auth.MaxSessionLifetime)())
	require.ErrorContains(t, f.delegateSessionAs(signed, named, auth.MaxSessionLifetime)(), "more than 30 days")
	f.applyHashedTick(auth.MaxSessionLifetime - auth.SessionBeaconPeriod - 2*time.Second)
	require.NoError(t, verifyLongest())
	f.applyHashedTick(time.Second)
	require.ErrorContains(t, verifyLongest(), "expired")
}

func TestSuccessorGenerationRevivesNoRevokedOrPostdatedCertificate(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	f.requireCommands(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "phone"), "phone", "phone"))
	plain := f.getSessionGeneration()
	f.crossBarrier()
	f.applyHashedTick(time.Hour)
	first := f.getSessionGeneration()
	verifyShort := f.delegateSessionAs(plain, first, day)
	require.NoError(t, verifyShort())
	f.applyHashedTick(time.Minute)
	require.ErrorContains(t, f.delegateSessionAs(plain, first, auth.MaxSessionLifetime)(), "more than 30 days")

	revocation := groupstate.EncodeEntry(nil, []groupstate.Command{f.buildOwnerRequest(auth.RevokeSessions, nil, "phone")})
	require.Empty(t, f.State.ApplyEntry(revocation, [32]byte{1}).Errors)
	require.ErrorContains(t, verifyShort(), "have ended")
	require.ErrorContains(t, f.delegateSessionAs(plain, f.getSessionGeneration(), day)(), "is not one for key")
	f.applyHashedTick(auth.SessionBeaconPeriod)
	require.ErrorContains(t, f.delegateSessionAs(first, f.getSessionGeneration(), day)(), "is not one for key")
}
