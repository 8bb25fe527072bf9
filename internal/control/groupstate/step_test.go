package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestRefusalsOfOtherOperationsVoidNoChange(t *testing.T) {
	lookup := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: "unused", FindOnly: true}
	for name, refused := range map[string]auth.Request{
		"lookup":        lookup,
		"invalid route": {Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Route: &auth.Route{BatchIndex: 5, BatchSize: 1}},
		"no capacity":   {Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 100},
		"no change":     {Operation: auth.ListKeys},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			change, earlyLookup := f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: f.keyID}), f.buildRequest(lookup)
			for range groupstate.MaxRejectionCount + 1 {
				f.ClockMS++
				f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildRequest(refused)}), [32]byte{})
			}
			f.requireCommands(change)
			require.NotNil(t, f.State.FindOutcome(change.Request))
			require.ErrorIs(t, f.requireNoEffect(nil, earlyLookup), groupstate.ErrAlreadyDecided)
			require.Equal(t, &groupstate.Decision{Flags: groupstate.StepFlags{IsOpen: true}}, f.State.FindDecision(earlyLookup.Request))
			for _, history := range f.State.RequestHistories {
				require.LessOrEqual(t, len(history.Rejections), groupstate.MaxRejectionCount)
			}
		})
	}
}

func TestEachStepHasItsOwnPlacement(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildStep(auth.Route{Step: 16, NextGroup: 1}))
	for _, step := range []uint32{0, 15, 17, 16 + 1<<31, 1<<32 - 1} {
		require.Nil(t, f.State.FindDecision(f.buildStep(auth.Route{Step: step}).Request), step)
	}
}

func TestRequestIDOfFormat1GetsNoSecondKey(t *testing.T) {
	f := newFixture(t, testScope)
	creation := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: "released"}
	exchangetest.ApplyEarlierEntry(t, f.State, 1, f.buildRequest(creation))
	f.requireCommands()
	require.Empty(t, f.State.Outcomes)
	require.ErrorIs(t, f.requireNoEffect(nil, f.buildRequest(creation)), groupstate.ErrAlreadyDecided)
	creation.Label = "user"
	f.requireCommands(f.buildRequest(creation))
	require.Equal(t, []groupstate.SlotRange{{FirstSlot: 1, Count: 1}}, f.State.FindOutcome(f.buildRequest(creation).Request).Slots)
}

// Before format 4, a corrupt member could record a first step for a request ID that had keys of format 1 in its home.
func TestConversionPrefersKeysOfFormat1ToALaterStep(t *testing.T) {
	for nextGroup := range uint16(2) {
		f := newFixture(t, testScope)
		creation := f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: "released"}).Request
		digest, expected := creation.GetBodyDigest(), []groupstate.SlotRange{{Count: 1}}
		f.State.Outcomes[groupstate.GetRequestKey(creation)] = &groupstate.Outcome{BodyDigest: [16]byte(digest[:]), Index: f.State.Index, Slots: expected}
		exchangetest.ApplyEarlierEntry(t, f.State, 3, groupstate.Command{Request: creation.WithRoute(auth.Route{BatchSize: 1, NextGroup: nextGroup})})
		require.Equal(t, expected, f.State.FindOutcome(creation).Slots)
	}
}
