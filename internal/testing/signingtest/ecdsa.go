package signingtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const (
	ECDSAShard = uint32(keyid.ECDSA)
	// ECDSALatency is that of a signature whose VOLEs are precomputed, and TicketLatency that with tickets and tokens.
	ECDSALatency  = 4 * LinkDelay
	TicketLatency = 3 * LinkDelay
)

var FirstSigners = seat.NewSet(0, 1, 2, 3)

// NewECDSAGroup returns a group in which only the given members are up. Their
// setups are complete, and their pools are full.
func NewECDSAGroup(t *testing.T, seed uint64, members seat.Set, registerECDSA func(*signer.Signer), options ...func(*Group)) *Group {
	if testenv.HasRaceDetector() {
		t.Skip("this group runs on one goroutine, and its base OTs take minutes under the race detector; run it without -race")
	}
	g := NewGroup(t, seed, func(g *Group) {
		g.Protocols = append(g.Protocols, registerECDSA)
		for _, option := range options {
			option(g)
		}
		g.Intercept = func(e *Envelope) bool {
			return members.Has(e.From) && members.Has(e.To) || reachesKilledMembers(e.Encode())
		}
	})
	g.Killed, g.Intercept = seat.Full&^members, nil
	return g
}

// VerifyECDSA recovers the public key with btcec.
func (g *Group) VerifyECDSA(request *auth.Request, result *coordinator.Result) {
	g.T.Helper()
	key := g.GetKey(keyid.ECDSA, int(request.KeyID.Slot))
	root, err := bip32.NewRoot(key.PublicKey, key.GetChainCode())
	require.NoError(g.T, err)
	child, _, err := root.Derive(request.Path)
	require.NoError(g.T, err)
	require.Equal(g.T, child.PublicKey[:], result.PublicKey)
	require.NoError(g.T, history.VerifySignature(keyid.ECDSA, child.PublicKey[:], request.Message, result.Signature, result.RecoveryID))
}

func (g *Group) AwaitECDSA(outcome *Outcome) *Outcome {
	g.T.Helper()
	require.NoError(g.T, g.AwaitOutcome(outcome).Err)
	g.VerifyECDSA(outcome.Request, outcome.Result)
	return outcome
}

func (g *Group) RequireECDSA(coordinator seat.Index, edits ...func(*auth.Request)) *Outcome {
	g.T.Helper()
	return g.AwaitECDSA(g.StartRequest(coordinator, g.NewRequest(keyid.ECDSA, g.RequestCount%SlotCount, edits...)))
}

func (g *Group) CountFaults() (faultCount int) {
	for _, service := range g.Services {
		for index := range seat.Full.All() {
			faultCount += int(service.Coordinator.Counters.Faults[index].Load())
		}
	}
	return faultCount
}

func (g *Group) PrepareShard(shard uint32, members seat.Set) {
	for index := range members.All() {
		g.Rings[index].PrepareShard(shard)
		g.AdvanceTime(LinkDelay)
	}
}
