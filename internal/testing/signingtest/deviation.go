package signingtest

import "github.com/dilmun-keyvault/dilmun/internal/signing/wire"

// Deviation is a way in which a corrupt ECDSA signer spoils an attempt without sending provably invalid data.
type Deviation string

// The deviations.
const (
	// OmitOpening sends round 1 in place of round 2.
	OmitOpening Deviation = "omit-opening"
	// AlterPsi makes the combined signature invalid.
	AlterPsi   Deviation = "alter-psi"
	OmitOutput Deviation = "omit-output"
	// AccusePeers aborts, and names all other members as suspects.
	AccusePeers Deviation = "accuse-peers"
)

// ECDSADeviations lists every Deviation.
var ECDSADeviations = []Deviation{OmitOpening, AlterPsi, OmitOutput, AccusePeers}

// AlterMessage applies d to a message of a corrupt signer.
func (d Deviation) AlterMessage(m *wire.Message) (isAltered, isSent bool) {
	var opening wire.ECDSAOpening
	isOpening := m.Kind == wire.KindRound && m.Payload[0] == wire.RoundOpening && wire.DecodeFixed(m.Payload[1:], &opening)
	isOutput := m.Kind == wire.KindReply && m.Status == wire.StatusSigned
	switch {
	case d == OmitOpening && isOpening:
		m.Payload = wire.AppendFixed([]byte{wire.RoundCommitment}, &wire.ECDSACommitment{VOLE: opening.VOLE})
	case d == AlterPsi && isOpening:
		m.Payload[len(m.Payload)-1] ^= 1
	case d == OmitOutput && isOutput:
		return true, false
	case d == AccusePeers && isOutput:
		m.Status, m.Payload = wire.StatusAborted, []byte{0x7f}
	default:
		return false, true
	}
	return true, true
}
