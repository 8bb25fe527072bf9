package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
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
			for range format4.MaxRejectionCount + 1 {
				f.ClockMS++
				f.State.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{f.buildRequest(refused)}), [32]byte{})
			}
			f.requireCommands(change)
			require.NotNil(t, f.State.FindOutcome(change.Request))
			require.ErrorIs(t, f.requireNoEffect(nil, earlyLookup), format4.ErrAlreadyDecided)
			require.Equal(t, &format4.Decision{Flags: format4.StepFlags{IsOpen: true}}, f.State.FindDecision(earlyLookup.Request))
			for _, history := range f.State.RequestHistories {
				require.LessOrEqual(t, len(history.Rejections), format4.MaxRejectionCount)
			}
		})
	}
}

func (f *fixture) applyFormat3(commands ...format4.Command) []error {
	f.State.Format, f.State.Format4Index = 3, 0
	return f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 3, Commands: commands}), [32]byte{}).Errors
}

func TestFormat3IgnoresStepOptions(t *testing.T) {
	f := newFixture(t, testScope)
	command := f.buildStep(auth.Route{})
	command.Request.StepOptions = auth.StepOptions{Names: auth.LabelOnly, IsQuery: true}
	require.Empty(t, f.applyFormat3(command))
	require.Len(t, f.State.FindOutcome(f.buildStep(auth.Route{}).Request).Slots, 1)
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
	f.State.Format = 1
	require.Empty(t, f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 1, Commands: []format4.Command{f.buildRequest(creation)}}), [32]byte{}).Errors)
	f.requireCommands()
	for _, creation.Label = range []string{"", "user"} {
		require.ErrorContains(t, f.requireNoEffect(nil, f.buildRequest(creation)), "lacks IsFormat1")
	}
	creation.Route = &auth.Route{BatchSize: 1, IsFormat1: true}
	f.requireCommands(f.buildRequest(creation))
	require.Equal(t, []format4.SlotRange{{FirstSlot: 1, Count: 1}}, f.State.FindOutcome(f.buildRequest(creation).Request).Slots)
}
