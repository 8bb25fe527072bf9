package ecdsa

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

const corruptSeat = 1

// collectReports runs a request of seat 0, whose rounds from corruptSeat pass through editRound. It returns
// the payloads of the stall reports and aborts of the first attempt, by sender.
func collectReports(t *testing.T, hasTickets bool, editRound func(*signingtest.Envelope) bool) map[seat.Index][]byte {
	g := signingtest.NewECDSAGroup(t, 1, signingtest.FirstSigners, Register)
	for i := 0; hasTickets && i < 3; i++ {
		g.RequireECDSA(0)
	}
	var attemptID uint64
	reports := map[seat.Index][]byte{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart && attemptID == 0 && e.Signers == signingtest.FirstSigners {
			attemptID = e.AttemptID
		}
		if e.AttemptID == attemptID && (e.Kind == wire.KindStallReport || e.Kind == wire.KindReply && e.Status == wire.StatusAborted) {
			reports[e.From] = e.Payload
		}
		if attemptID != 0 && e.From == corruptSeat && (e.Kind == wire.KindProbe || e.Kind == wire.KindProbeReply) {
			return false // A probe would end its silence.
		}
		return e.Kind != wire.KindRound || e.From != corruptSeat || editRound(e)
	}
	g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0))
	g.AdvanceTime(5 * signingtest.LinkDelay)
	query := wire.Message{Kind: wire.KindStallQuery, Scheme: keyid.ECDSA, AttemptID: attemptID}
	for _, signer := range []seat.Index{2, 3} {
		g.Services[signer].Receive(0, query.Encode())
	}
	g.AdvanceTime(time.Millisecond)
	delete(reports, corruptSeat)
	return reports
}

func TestStallReportNamesThePeerThatOmitsRoundTwo(t *testing.T) {
	for _, hasTickets := range []bool{false, true} {
		reports := collectReports(t, hasTickets, func(e *signingtest.Envelope) bool {
			if opening := new(wire.ECDSAOpening); e.Payload[0] == wire.RoundOpening && wire.DecodeFixed(e.Payload[1:], opening) {
				e.Payload = wire.AppendFixed([]byte{wire.RoundCommitment}, &wire.ECDSACommitment{VOLE: opening.VOLE})
			}
			return true
		})
		expected := []byte{byte(seat.NewSet(corruptSeat)), wire.RoundOpening}
		require.Equal(t, map[seat.Index][]byte{2: expected, 3: expected}, reports)
	}
}

// The round lets the coordinator see that seat 2 is late because of the corrupt seat.
func TestStallReportOfABlockedSignerHasTheEarlierRound(t *testing.T) {
	reports := collectReports(t, false, func(e *signingtest.Envelope) bool { return e.To != 2 })
	require.Equal(t, map[seat.Index][]byte{
		2: {byte(seat.NewSet(corruptSeat)) | wire.FlagPeersSilent, wire.RoundCommitment},
		3: {byte(seat.NewSet(2)), wire.RoundOpening},
	}, reports)
}

// Without tickets, a third signer can cause the difference by sending two commitments.
func TestAlteredViewIsNamedOnlyWithTickets(t *testing.T) {
	for hasTickets, expected := range map[bool]seat.Set{false: 0, true: seat.NewSet(corruptSeat)} {
		reports := collectReports(t, hasTickets, func(e *signingtest.Envelope) bool {
			if opening := new(wire.ECDSAOpening); e.Payload[0] == wire.RoundOpening && wire.DecodeFixed(e.Payload[1:], opening) {
				opening.Opening.View[0] ^= 1
				e.Payload = wire.AppendFixed([]byte{wire.RoundOpening}, opening)
			}
			return true
		})
		require.Equal(t, map[seat.Index][]byte{2: {byte(expected)}, 3: {byte(expected)}}, reports)
	}
}
