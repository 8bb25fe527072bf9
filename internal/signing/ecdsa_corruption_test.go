package signing

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// In these tests the corrupt seat alters its messages to the target, which coordinates.
const (
	targetSeat, corruptSeat seat.Index = 0, 1
	pairHeaderSize                     = 1 + len(setupID{}) + 1
)

// alteration flips one bit of each selected message.
type alteration struct {
	name       string
	kind       messageKind
	firstByte  byte
	offset     int
	isPairwise bool
}

func (a alteration) alterMessage(e *envelope) bool {
	isSelected := e.from == corruptSeat && e.to == targetSeat && e.kind == a.kind && e.scheme == keyid.ECDSA &&
		len(e.payload) > a.offset && (a.kind == kindReply || e.payload[0] == a.firstByte)
	if isSelected {
		e.payload[a.offset] ^= 1
	}
	return isSelected
}

// listFieldEnds returns the offset of the last byte of each byte array and
// integer in a message of appendFixed that begins at the given offset.
func listFieldEnds(ends map[int]string, name string, fieldType reflect.Type, offset int) int {
	switch {
	case fieldType.Kind() == reflect.Struct:
		for field := range fieldType.Fields() {
			offset = listFieldEnds(ends, field.Name, field.Type, offset)
		}
	case fieldType.Kind() == reflect.Array && fieldType.Elem().Kind() == reflect.Array:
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
	pairwiseFields := []string{"Round", "Salt", "Points0", "Points1", "Offsets0", "Offsets1", "Gammas0", "Gammas1"}
	for round, message := range []any{roundCommitment: commitmentMessage{}, roundOpening: dkls.Opening{}, 0: dkls.Partial{}} {
		kind, ends := kindRound, map[int]string{0: "Round"}
		if round == 0 {
			kind, ends = kindReply, map[int]string{}
		}
		size := listFieldEnds(ends, "", reflect.TypeOf(message), len(ends))
		for offset := range size {
			if name, isEnd := ends[offset]; isEnd {
				label := fmt.Sprintf("%s/%s", reflect.TypeOf(message).Name(), name)
				alterations = append(alterations, alteration{label, kind, byte(round), offset, slices.Contains(pairwiseFields, name)})
			}
		}
	}
	return alterations
}

// listPairAlterations marks the fields that a check of the OT or the VOLE covers.
// A change to any other makes the message look stale or misrouted.
func listPairAlterations() (alterations []alteration) {
	responseSize, requestSize := voleVariant.GetResponseSize(), voleVariant.GetRequestSize()
	for _, field := range []struct {
		kind       byte
		name       string
		offset     int
		isPairwise bool
	}{
		{pairInvitation, "BootID", 0, false},
		{pairInvitation, "IsPrepared", 8, false},
		{pairInvitation, "Shard", 12, false},
		{pairSetupRequest, "R0", 1, true},
		{pairSetupRequest, "R1", 33, true},
		{pairSetupResponse, "Echo", 0, false},
		{pairSetupResponse, "B", requestEchoSize + 1, true},
		{pairSetupResponse, "Sum0", requestEchoSize + 32, true},
		{pairSetupResponse, "Sum1", requestEchoSize + 64, true},
		{pairSetupResponse, "TagSum", requestEchoSize + softspoken.SetupResponseSize - 64, true},
		{pairSetupResponse, "Proof", requestEchoSize + softspoken.SetupResponseSize - 32, true},
		{pairVOLERequest, "Sequence", 6, true},
		{pairVOLERequest, "Correction", 8, true},
		{pairVOLERequest, "ChoiceHash", requestSize - 48, true},
		{pairVOLERequest, "ColumnDigest", requestSize - 32, true},
		{pairVOLEResponse, "Sequence", 6, false},
		{pairVOLEResponse, "Correction0", 8, true},
		{pairVOLEResponse, "Correction1", 8 + 32, true},
		{pairVOLEResponse, "Correction2", 8 + 64, true},
		{pairVOLEResponse, "Eta", 8 + responseSize - 64, true},
		{pairVOLEResponse, "MuDigest", 8 + responseSize - 32, true},
	} {
		name := fmt.Sprintf("%d/%s", field.kind, field.name)
		alterations = append(alterations, alteration{name, kindProtocol, field.kind, pairHeaderSize + field.offset, field.isPairwise})
	}
	for kind := byte(pairInvitation); kind <= pairDiscard; kind++ {
		for offset, name := range []string{"Kind", "SetupID"} {
			alterations = append(alterations, alteration{fmt.Sprintf("%d/%s", kind, name), kindProtocol, kind, offset, false})
		}
	}
	return alterations
}

// preferSigners makes the target choose the first 4 seats next.
func (g *testGroup) preferSigners() {
	health := &g.services[targetSeat].health
	health.peers = [seat.Count]peerHealth{}
	health.penalizePeers(seat.Full&^firstSigners, g.Now())
}

func TestECDSAEachAlteredSessionField(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners.With(4))
	alterations := listSessionAlterations()
	require.Len(t, alterations, 19)
	for _, a := range alterations {
		g.intercept = nil
		g.preferSigners()
		require.Equal(t, firstSigners, g.requireECDSA(targetSeat).Signers)
		g.advanceTime(time.Second)
		affected := g.listReadySetups(seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
		honest := g.listReadySetups(seat.NewSet(targetSeat), seat.NewSet(2, 3))
		require.Len(t, affected, 2)

		alteredCount := 0
		g.watchSecretReuse()
		watchReuse := g.intercept
		g.intercept = func(e *envelope) bool {
			watchReuse(e)
			if a.alterMessage(e) {
				alteredCount++
			}
			return true
		}
		g.preferSigners()
		outcome := g.requireECDSA(targetSeat)
		require.Positive(t, alteredCount, a.name)
		require.False(t, outcome.Signers.Has(targetSeat) && outcome.Signers.Has(corruptSeat), a.name)
		if a.isPairwise {
			requireErased(t, affected)
		}
		require.True(t, slices.Equal(honest, g.listReadySetups(seat.NewSet(targetSeat), seat.NewSet(2, 3))), a.name)
		g.requireECDSAIdle()
	}
}

func TestECDSAEachAlteredPairwiseField(t *testing.T) {
	members := firstSigners.With(4)
	g := newECDSAGroup(t, 1, members)
	pool := g.getPool(targetSeat)
	for _, a := range listPairAlterations() {
		var affected []*pairSetup
		alteredCount, faultCount := 0, readCounter(g.services[targetSeat].metrics.faults[corruptSeat])
		g.intercept = func(e *envelope) bool {
			if a.alterMessage(e) {
				alteredCount++
				if setup := pool.findSetupLocked(corruptSeat, setupID(e.payload[1:])); setup != nil && len(affected) == 0 {
					affected = append(affected, setup)
				}
			}
			return true
		}
		// The request must then create the pair's setups.
		for _, pair := range [][2]seat.Index{{corruptSeat, targetSeat}, {targetSeat, corruptSeat}} {
			g.getPool(pair[0]).updateState(func() {
				g.getPool(pair[0]).destroySetupsLocked(pair[1], func(*pairSetup) bool { return true })
			})
		}
		g.preferSigners()
		outcome := g.requireECDSA(targetSeat)
		require.Positive(t, alteredCount, a.name)
		if a.isPairwise {
			require.False(t, outcome.Signers.Has(targetSeat) && outcome.Signers.Has(corruptSeat), a.name)
			require.NotEmpty(t, affected, a.name)
			requireErased(t, affected)
			// A change to R0 or R1 may fail the check of the corrupt seat's own sender instead.
			if a.firstByte != pairSetupRequest {
				require.Greater(t, readCounter(g.services[targetSeat].metrics.faults[corruptSeat]), faultCount, a.name)
			}
		}
		g.intercept = nil
		g.requireECDSAIdle()
	}
	g.preferSigners()
	g.killed = seat.Full &^ firstSigners
	g.requireECDSA(targetSeat)
}

func TestECDSAFailedOTCheckAbortsRunningSessions(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	affected := g.listReadySetups(seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	g.intercept = func(e *envelope) bool { return e.kind != kindRound || e.payload[0] != roundOpening }
	g.startRequest(2, g.newRequest(keyid.ECDSA, 0))
	g.advanceTime(3 * linkDelay)
	running := slices.Clone(g.getPool(targetSeat).leases)
	require.Len(t, running, 1)

	sender := affected[slices.IndexFunc(affected, func(setup *pairSetup) bool { return !setup.isReceiver })]
	request := appendUint64s(make([]byte, 0, voleVariant.GetRequestSize()), sender.sender.GetSequence())
	g.getPool(targetSeat).receivePayload(corruptSeat, append(appendPairHeader(nil, pairVOLERequest, sender.id, false), request[:cap(request)]...))
	g.advanceTime(0)
	requireErased(t, affected)
	g.advanceTime(0)
	require.Empty(t, g.getPool(targetSeat).leases)
	require.Zero(t, *running[0].received[corruptSeat])
}

func TestECDSAInvitationsAreBounded(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.NewSet(targetSeat))
	pool := g.getPool(targetSeat)
	for i := range 100 {
		pool.receivePayload(corruptSeat, appendFixed(appendPairHeader(nil, pairInvitation, setupID{byte(i)}, false), invitation{BootID: 1}))
		g.advanceTime(slicePause)
		require.LessOrEqual(t, len(pool.links[corruptSeat].setups), 2*maxSetupCount)
		require.LessOrEqual(t, len(pool.links[corruptSeat].runner.jobs), maxSetupCount)
	}
}

// FuzzECDSAPayloads replaces or patches one message between two members that
// have just started, which covers every decoder in the state that reads it.
func FuzzECDSAPayloads(f *testing.F) {
	f.Add(uint8(0), uint32(3), []byte{0xff}, false)
	f.Add(uint8(7), uint32(20), []byte{pairVOLEResponse}, true)
	f.Fuzz(func(t *testing.T, messageIndex uint8, offset uint32, patch []byte, isTruncated bool) {
		g := newECDSAGroup(t, 1, 0)
		g.killed = seat.Full &^ firstSigners
		seenCount := 0
		g.intercept = func(e *envelope) bool {
			if e.from == corruptSeat && e.to == targetSeat && e.scheme == keyid.ECDSA && len(e.payload) > 0 {
				if seenCount++; seenCount-1 == int(messageIndex%24) {
					start := int(offset) % len(e.payload)
					if copy(e.payload[start:], patch); isTruncated {
						e.payload = append(e.payload[:start], patch...)
					}
				}
			}
			return true
		}
		g.requireECDSA(targetSeat)
		g.requireECDSAIdle()
	})
}
