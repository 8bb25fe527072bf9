package wire

import (
	"bytes"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The payloads of an ECDSA session. A start of any other length has no tickets and asks for none.
//
//	start   | ECDSAStart |
//	round 1 | 1 | ECDSACommitment |
//	round 2 | 2 | ECDSAOpening |
//	output  | transcript.Partial |
//	offer   | ECDSAOffer |
const (
	RoundCommitment = 1
	RoundOpening    = 2
)

// VOLEID names one precomputed VOLE between two members. Exchange is the ID of its batch or OT setup.
type VOLEID struct{ Exchange, Index uint64 }

// VOLEToken names a VOLE that its receiver has reserved for the coordinator that holds the token.
// Only the VOLE's two holders can compute Tag. The zero value names none.
type VOLEToken struct {
	ID  VOLEID
	Tag [16]byte
}

// ECDSAStart relays what the signers would send in round 1.
type ECDSAStart struct {
	// HasAlternative asks a signer to abort, and name the peers, if it would have to wait for its first VOLEs with them.
	HasAlternative bool
	// Signers is in order of seat. Any field may be zero: the signers then exchange it themselves, in one more message delay.
	Signers [seat.Threshold]struct {
		Ticket transcript.Commitment
		// Sent and Received are the VOLEs with this signer in which the start's recipient is the sender and the receiver.
		Sent, Received VOLEToken
	}
}

// ECDSAOffer replaces what one attempt has used of a signer's ticket and tokens.
type ECDSAOffer struct {
	// Series changes with the signer's boot and generation.
	Series uint64
	Ticket transcript.Commitment
	Tokens [seat.Threshold - 1]struct {
		Sender seat.Index
		Token  VOLEToken
	}
}

// ECDSACommitment and ECDSAOpening name the VOLE in which their author is the receiver.
type (
	ECDSACommitment struct {
		VOLE       VOLEID
		Commitment transcript.Commitment
	}
	ECDSAOpening struct {
		VOLE    VOLEID
		Opening transcript.Opening
	}
)

// BuildECDSAStatement has no Group and no Context, which only the signers need.
func BuildECDSAStatement(request *auth.Request, key *DerivedKey, signers seat.Set) *transcript.Statement {
	statement := &transcript.Statement{Signers: signers, PublicKey: key.Child}
	copy(statement.Tweak[:], key.Tweak)
	copy(statement.Digest[:], request.Message)
	return statement
}

// IsPrecomputation reports whether an encoded message belongs to ECDSA's pairwise
// exchanges. Those reach 120 kB, so they should not share a connection with the others.
func IsPrecomputation(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte{Version, byte(KindPairwise), byte(keyid.ECDSA)})
}
