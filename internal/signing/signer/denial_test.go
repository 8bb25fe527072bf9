package signer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The new machine in seat 0 and seats 4 to 6 have enabled the keys. The client reaches only the former machine and seats 1 to 3.
func TestFormerMachineConfirmsNoDenial(t *testing.T) {
	const scheme = keyid.Ed25519
	g := signingtest.NewGroup(t, 1)
	c, disabled := g.ConnectClient(), keyring.Slot{Scheme: scheme, State: keyring.KeyDisabled}
	g.Killed, g.Shards[scheme].Keys.Slots = seat.NewSet(4, 5, 6), keyring.NewSlots(disabled, disabled)
	g.RefreshShard(scheme, seat.Full)
	publishReplacement(g, scheme, seat.NewSet(3), 0)
	dropFormerMachine(g, seat.NewSet(3))
	err := g.AwaitOutcome(c.StartRequest(scheme)).Err
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), err)
}

func TestFourOtherMembersConfirmADenialBesideAFormerMachine(t *testing.T) {
	runReplacementTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome) {
		disabled := keyring.Slot{Scheme: scheme, State: keyring.KeyDisabled}
		g.Killed, g.Shards[scheme].Keys.Slots = seat.NewSet(5, 6), keyring.NewSlots(disabled, disabled)
		g.RefreshShard(scheme, seat.Full)
		publishReplacement(g, scheme, seat.Full.Without(0), 0)
		require.Equal(t, apierror.KeyDisabled, apierror.GetCode(sign().Err))
	})
}
