package groupstate_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// applyHashedTick applies one tick, whose log hash differs from all others.
func (f *fixture) applyHashedTick(duration time.Duration) {
	f.advanceClocks(duration.Milliseconds())
	entry := groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTick(quorum)})
	require.Empty(f.t, f.State.ApplyEntry(entry, sha256.Sum256(fmt.Append(nil, f.State.Index))).Errors)
}

// getReplyKey returns the key as in the reply to a request.
func (f *fixture) getReplyKey() *keyring.Key {
	return &f.State.ListReplyKeys(&groupstate.Outcome{Slots: []groupstate.SlotRange{{Count: 1}}})[0]
}

func (f *fixture) getSessionGeneration() []byte { return f.getReplyKey().GetSessionGeneration() }

// delegateSession has "phone" sign a certificate, and returns the function that verifies a request with it at the group's time.
func (f *fixture) delegateSession(generation []byte, lifetime time.Duration) (verifyRequest func() error) {
	return f.delegateSessionAs(generation, generation, lifetime)
}

// delegateSessionAs is delegateSession for a certificate that has namedGeneration in place of the signed generation.
func (f *fixture) delegateSessionAs(generation, namedGeneration []byte, lifetime time.Duration) (verifyRequest func() error) {
	sessionKey := exchangetest.DeriveKey("session")
	certificate := auth.SessionCertificate{ExpiresAtMS: f.State.TimeMS + lifetime.Milliseconds(), Generation: generation, PublicKey: auth.Owner(sessionKey[ed25519.SeedSize:])}
	require.NoError(f.t, certificate.SignAsOwner(testScope.ClusterID, f.keyID, exchangetest.DeriveKey("phone")))
	certificate.Generation = namedGeneration
	request := &auth.Request{Operation: auth.Sign, KeyID: f.keyID, Message: []byte("transfer")}
	request.OwnerSignature = append(certificate.Encode(), ed25519.Sign(sessionKey, request.BuildStatement(testScope.ClusterID))...)
	return func() error {
		key := f.getReplyKey()
		_, err := new(ownership.SessionVerifier).VerifySigner(request, testScope.ClusterID, key.Owner, key.FindSessionLimits, time.UnixMilli(f.State.TimeMS))
		return err
	}
}

func TestPostdatedCertificateNeverBecomesValid(t *testing.T) {
	f := newRecoveryFixture(t)
	f.applyHashedTick(time.Hour)
	var postdated []func() error
	for _, generation := range [][]byte{nil, f.getSessionGeneration()} {
		postdated = append(postdated, f.delegateSession(generation, auth.MaxSessionLifetime+3*time.Hour), f.delegateSession(generation, 45*day))
	}
	for range 46 * 24 {
		for _, verifyRequest := range postdated {
			require.Error(t, verifyRequest())
		}
		f.applyHashedTick(time.Hour)
	}
	require.NoError(t, f.delegateSession(f.getSessionGeneration(), time.Hour)())
}

func TestSessionSignsUntilItsExpiryAndNoLongerThan30Days(t *testing.T) {
	f := newRecoveryFixture(t)
	f.applyHashedTick(time.Hour)
	generation := f.getSessionGeneration()
	f.applyHashedTick(auth.SessionBeaconPeriod - time.Second)
	require.Equal(t, generation, f.getSessionGeneration())
	verifyLongest := f.delegateSession(generation, auth.MaxSessionLifetime)
	// The owner signs these one period after the next beacon, and just later.
	verifyLatest := f.delegateSession(generation, auth.MaxSessionLifetime+auth.SessionBeaconPeriod+time.Second)
	verifyPostdated := f.delegateSession(generation, auth.MaxSessionLifetime+auth.SessionBeaconPeriod+2*time.Second)
	require.ErrorContains(t, verifyLatest(), "more than 30 days")
	f.applyHashedTick(time.Second)
	for range auth.MaxSessionLifetime/auth.SessionBeaconPeriod - 1 {
		require.NoError(t, verifyLongest())
		require.ErrorContains(t, verifyPostdated(), "more than 30 days")
		f.applyHashedTick(auth.SessionBeaconPeriod)
		require.NotEqual(t, generation, f.getSessionGeneration())
	}
	f.State = f.cloneState(t)
	require.NoError(t, f.delegateSession(generation, time.Minute)(), "an old record serves a short session")
	f.applyHashedTick(auth.SessionBeaconPeriod - 2*time.Second)
	require.NoError(t, verifyLongest())
	f.applyHashedTick(2 * time.Second)
	require.ErrorContains(t, verifyLongest(), "expired")
	f.applyHashedTick(auth.SessionBeaconPeriod - time.Millisecond)
	require.NoError(t, verifyLatest())
	require.ErrorContains(t, verifyPostdated(), "more than 30 days")
}

func TestSlightlyPostdatedCertificateNeverBecomesValid(t *testing.T) {
	f := newRecoveryFixture(t)
	f.applyHashedTick(time.Hour)
	verifyRequest := f.delegateSession(f.getSessionGeneration(), auth.MaxSessionLifetime+time.Minute)
	require.Error(t, verifyRequest())
	f.applyHashedTick(time.Minute)
	testenv.ExpectFailure(t, "A session certificate can be postdated by 100 minutes", func(t require.TestingT) { require.Error(t, verifyRequest()) })
}

func TestCertificateOfFormat5OutlastsTheUpgradeUnlessItIsPostdated(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	f.requireCommands(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "phone"), "phone", "phone"))
	f.applyHashedTick(time.Hour)
	require.Empty(t, f.getSessionGeneration())
	verifyLongest, verifyPostdated := f.delegateSession(nil, auth.MaxSessionLifetime), f.delegateSession(nil, auth.MaxSessionLifetime+time.Minute)
	f.crossBarrier()
	f.applyHashedTick(time.Second)
	f.applyHashedTick(auth.MaxSessionLifetime - time.Minute)
	require.NoError(t, verifyLongest())
	require.ErrorContains(t, verifyPostdated(), "more than 30 days")
}

func TestWrongClocksEndNoSession(t *testing.T) {
	for _, offset := range []time.Duration{365 * day, -365 * day} {
		f := newRecoveryFixture(t)
		f.applyHashedTick(time.Hour)
		verifyRequest := f.delegateSession(f.getSessionGeneration(), 29*day)
		f.applyHashedTick(offset)
		f.applyHashedTick(-offset)
		require.NoError(t, verifyRequest())
		require.NoError(t, f.delegateSession(f.getSessionGeneration(), 29*day)())
	}
}
