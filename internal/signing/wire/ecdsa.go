package wire

import (
	"bytes"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The payloads of an ECDSA session. A start has none.
//
//	round 1 | 1 | setup ID 16 | sequence 8 | gadget seed 32 | transcript.Commitment |
//	round 2 | 2 | transcript.Opening |
//	output  | transcript.Partial |
const (
	RoundCommitment = 1
	RoundOpening    = 2
)

// SetupID names one directed OT setup between two members.
type SetupID [16]byte

// VOLEID names one precomputed VOLE between two members.
type VOLEID struct {
	Setup    SetupID
	Sequence uint64
	// Seed completes the half of the VOLE's sender.
	Seed [32]byte
}

// ECDSACommitment names the VOLE in which its sender is the receiver.
type ECDSACommitment struct {
	VOLE       VOLEID
	Commitment transcript.Commitment
}

// BuildECDSAStatement has no Context, which only the signers need.
func BuildECDSAStatement(request *auth.Request, key *DerivedKey, signers seat.Set) *transcript.Statement {
	statement := &transcript.Statement{Signers: signers, PublicKey: key.Child}
	copy(statement.Tweak[:], key.Tweak)
	copy(statement.Digest[:], request.Message)
	return statement
}

// IsPrecomputation reports whether an encoded message belongs to ECDSA's pairwise
// setups. Those reach 45 kB, so they should not share a connection with the others.
func IsPrecomputation(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte{Version, byte(KindPairwise), byte(keyid.ECDSA)})
}
