package volepool

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// In these tests the corrupt seat alters its messages to the target, which coordinates.
const targetSeat, corruptSeat seat.Index = 0, 1

// alteration flips one bit of each selected message. A negative offset counts from its end.
type alteration struct {
	name       string
	kind       wire.Kind
	firstByte  assisted.Kind
	offset     int
	isPairwise bool
}

func (a alteration) alterMessage(e *signingtest.Envelope) bool {
	isSelected := e.From == corruptSeat && e.To == targetSeat && e.Kind == a.kind && e.Scheme == keyid.ECDSA &&
		len(e.Payload) > a.offset && (a.kind == wire.KindReply || e.Payload[0] == byte(a.firstByte))
	if isSelected {
		e.Payload[(a.offset+len(e.Payload))%len(e.Payload)] ^= 1
	}
	return isSelected
}

// listFieldEnds returns the offset of the last byte of each byte array and
// integer in a message of wire.AppendFixed that begins at the given offset.
func listFieldEnds(ends map[int]string, name string, fieldType reflect.Type, offset int) int {
	switch {
	case fieldType.Kind() == reflect.Struct:
		for field := range fieldType.Fields() {
			offset = listFieldEnds(ends, field.Name, field.Type, offset)
		}
	case fieldType.Kind() == reflect.Array && fieldType.Elem().Kind() != reflect.Uint8:
		for i := range fieldType.Len() {
			offset = listFieldEnds(ends, fmt.Sprint(name, i), fieldType.Elem(), offset)
		}
	default:
		offset += binary.Size(reflect.Zero(fieldType).Interface())
		ends[offset-1] = name
	}
	return offset
}

func listSessionAlterations() (alterations []alteration) {
	pairwiseFields := []string{"Round", "Salt", "Points0", "Points1", "Offsets0", "Offsets1", "Gamma"}
	for round, message := range []any{wire.RoundCommitment: wire.ECDSACommitment{}, wire.RoundOpening: wire.ECDSAOpening{}, 0: transcript.Partial{}} {
		kind, ends := wire.KindRound, map[int]string{0: "Round"}
		if round == 0 {
			kind, ends = wire.KindReply, map[int]string{}
		}
		size := listFieldEnds(ends, "", reflect.TypeOf(message), len(ends))
		for offset := range size {
			if name, isEnd := ends[offset]; isEnd {
				label := fmt.Sprintf("%s/%s", reflect.TypeOf(message).Name(), name)
				alterations = append(alterations, alteration{label, kind, assisted.Kind(round), offset, slices.Contains(pairwiseFields, name)})
			}
		}
	}
	return alterations
}

// listPairAlterations marks the fields that a check of the OT or the VOLE covers.
// A change to any other makes the message look stale or misrouted.
func listPairAlterations() (alterations []alteration) {
	responseSize, requestSize := vole.ResponseSize, vole.RequestSize
	for _, field := range []struct {
		kind       assisted.Kind
		name       string
		offset     int
		isPairwise bool
	}{
		{kindSetupRequest, "FirstPoint", 1, true},
		{kindSetupRequest, "SecondPoint", 66, true},
		{kindSetupResponse, "Echo", 0, false},
		{kindSetupResponse, "B", requestEchoSize + 1, true},
		{kindSetupResponse, "Sum0", -128 - headerSize, true},
		{kindSetupResponse, "Sum1", -96 - headerSize, true},
		{kindSetupResponse, "TagSum", -64 - headerSize, true},
		{kindSetupResponse, "Proof", -32 - headerSize, true},
		{kindVOLERequest, "Sequence", 6, false},
		{kindVOLERequest, "Correction", 8, true},
		{kindVOLERequest, "ChoiceHash", requestSize - 48, true},
		{kindVOLERequest, "ColumnDigest", requestSize - 32, true},
		{kindVOLEResponse, "Sequence", 6, false},
		{kindVOLEResponse, "Salt", 8, true},
		{kindVOLEResponse, "TreeSum", 8 + 16, true},
		{kindVOLEResponse, "Correction0", 8 + 400, true},
		{kindVOLEResponse, "Correction1", 8 + 432, true},
		{kindVOLEResponse, "Correction2", 8 + 464, true},
		{kindVOLEResponse, "Eta", 8 + responseSize - 64, true},
		{kindVOLEResponse, "MuDigest", 8 + responseSize - 32, true},
		{kindGadgetSeeds, "Sequence", 6, false},
		{kindGadgetSeeds, "Seed", 8, false},
	} {
		name := fmt.Sprintf("%d/%s", field.kind, field.name)
		alterations = append(alterations, alteration{name, wire.KindPairwise, field.kind, headerSize + field.offset, field.isPairwise})
	}
	ends := map[int]string{}
	listFieldEnds(ends, "", reflect.TypeFor[header](), 0)
	for kind := kindInvitation; kind <= kindEnd; kind++ {
		for offset := range headerSize {
			if name := ends[offset]; name == "Kind" || name == "ID" || name != "" && kind == kindInvitation {
				alterations = append(alterations, alteration{fmt.Sprintf("%d/%s", kind, name), wire.KindPairwise, kind, offset, false})
			}
		}
	}
	return alterations
}

// preferSigners makes the target choose the first 4 seats next.
func preferSigners(g *signingtest.Group) {
	for peer := range (seat.Full &^ signingtest.FirstSigners).All() {
		g.Services[targetSeat].Coordinator.RecordSendFailure(peer)
	}
}

func TestECDSAEachAlteredSessionField(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners.With(4))
	g.AdvanceTime(maxFailureBurst * failureInterval)
	alterations := listSessionAlterations()
	require.Len(t, alterations, 18)
	for _, a := range alterations {
		g.Intercept = nil
		preferSigners(g)
		require.Equal(t, signingtest.FirstSigners, g.RequireECDSA(targetSeat).Signers, a.name)
		g.AdvanceTime(time.Second)
		affected := listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
		honest := listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(2, 3))
		require.Len(t, affected, 2)

		alteredCount := 0
		watchSecretReuse(g)
		watchReuse := g.Intercept
		g.Intercept = func(e *signingtest.Envelope) bool {
			// Round 1 exists only without tickets.
			if e.Kind == wire.KindStart && a.kind == wire.KindRound && a.firstByte == wire.RoundCommitment {
				e.Payload = nil
			}
			watchReuse(e)
			if a.alterMessage(e) {
				alteredCount++
			}
			return true
		}
		preferSigners(g)
		outcome := g.RequireECDSA(targetSeat)
		require.Positive(t, alteredCount, a.name)
		require.False(t, outcome.Signers.Has(targetSeat) && outcome.Signers.Has(corruptSeat), a.name)
		if a.isPairwise {
			requireErased(t, affected)
		}
		require.True(t, slices.Equal(honest, listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(2, 3))), a.name)
		requireECDSAIdle(g)
	}
}

func TestECDSAEachAlteredPairwiseField(t *testing.T) {
	signingtest.UseDefaultSource(t)
	members := signingtest.FirstSigners.With(4)
	g := newECDSAGroup(t, 1, members)
	g.AdvanceTime(maxFailureBurst * failureInterval)
	for _, a := range listPairAlterations() {
		var affected []testSetup
		alteredCount, faultCount := 0, int(g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load())
		g.Intercept = func(e *signingtest.Envelope) bool {
			if a.alterMessage(e) {
				alteredCount++
				if len(affected) == 0 {
					affected = listSetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
				}
			}
			return true
		}
		// The request must then create the pair's setups.
		for _, pair := range [][2]seat.Index{{corruptSeat, targetSeat}, {targetSeat, corruptSeat}} {
			pool := getPool(g, pair[0])
			pool.updateState(func() { pool.eraseLinkLocked(pair[1]) })
			// The request must wait for them, although another set could sign.
			pool.links[pair[1]].isEstablished = true
		}
		preferSigners(g)
		outcome := g.RequireECDSA(targetSeat)
		require.Positive(t, alteredCount, a.name)
		if a.isPairwise {
			require.False(t, outcome.Signers.Has(targetSeat) && outcome.Signers.Has(corruptSeat), a.name)
			require.NotEmpty(t, affected, a.name)
			requireErased(t, affected)
			// A change to a point may fail the check of the corrupt seat's own sender instead.
			if a.firstByte != kindSetupRequest {
				require.Greater(t, int(g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load()), faultCount, a.name)
			}
		}
		g.Intercept = nil
		requireECDSAIdle(g)
	}
	preferSigners(g)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	g.RequireECDSA(targetSeat)
}

func TestECDSAFailedOTCheckAbortsRunningSessions(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	affected := listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	g.Intercept = func(e *signingtest.Envelope) bool {
		return e.Kind != wire.KindRound || e.Payload[0] != wire.RoundOpening
	}
	g.StartRequest(2, g.NewRequest(keyid.ECDSA, 0))
	g.AdvanceTime(3 * signingtest.LinkDelay)
	running := slices.Clone(getPool(g, targetSeat).leases)
	require.Len(t, running, 1)

	half, batches := running[0].Pairs[corruptSeat].Received, listBatches(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	sender := findSenderSetup(affected)
	request := wire.AppendUint64s(make([]byte, 0, vole.RequestSize), sender.secrets.sender.GetSequence())
	injectMessage(g, kindVOLERequest, sender.exchangeName, request[:cap(request)])
	g.AdvanceTime(0)
	g.AdvanceTime(0)
	requireErased(t, affected)
	require.Empty(t, getPool(g, targetSeat).leases)
	require.Zero(t, *half)
	requireErasedBatches(t, batches)
}

func TestECDSAInvitationsAreBounded(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.NewSet(targetSeat))
	for i := range 100 {
		injectMessage(g, kindInvitation, exchangeName{Receiver: corruptSeat, Sender: targetSeat, ID: uint64(i)}, nil)
		g.AdvanceTime(0)
		require.LessOrEqual(t, len(listSetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))), 2)
	}
}

// FuzzECDSAPayloads replaces or patches one message between two members that
// have just started, which covers every decoder in the state that reads it.
func FuzzECDSAPayloads(f *testing.F) {
	f.Add(uint8(0), uint32(3), []byte{0xff}, false)
	f.Add(uint8(7), uint32(20), []byte{byte(kindVOLEResponse)}, true)
	f.Add(uint8(130), uint32(1), []byte{0xff}, false)
	f.Fuzz(func(t *testing.T, messageIndex uint8, offset uint32, patch []byte, isTruncated bool) {
		g := newECDSAGroup(t, 1, 0)
		if g.Killed = 0; messageIndex < 128 {
			g.Killed = seat.Full &^ signingtest.FirstSigners
		}
		seenCount := 0
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.From == corruptSeat && e.To == targetSeat && e.Scheme == keyid.ECDSA && len(e.Payload) > 0 {
				if seenCount++; seenCount-1 == int(messageIndex%24) {
					start := int(offset) % len(e.Payload)
					if copy(e.Payload[start:], patch); isTruncated {
						e.Payload = append(e.Payload[:start], patch...)
					}
				}
			}
			return true
		}
		g.RequireECDSA(targetSeat)
		requireECDSAIdle(g)
	})
}
