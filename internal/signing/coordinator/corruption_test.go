package coordinator_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func getFlaggedSeats(g *signingtest.Group, coordinator seat.Index) seat.Set {
	return seat.Full.Filter(func(index seat.Index) bool {
		return int(g.Services[coordinator].Coordinator.Counters.Faults[index].Load()) > 0
	})
}

func TestInvalidPartialIsIdentified(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		corruptions := map[string]func([]byte) []byte{
			"wrong value":  func(partial []byte) []byte { partial[16] ^= 1; return partial },
			"out of range": func(output []byte) []byte { return append(bytes.Repeat([]byte{0xff}, 32), output[32:]...) },
			"wrong nonce":  func(output []byte) []byte { output[48] ^= 1; return output },
			"too short":    func(partial []byte) []byte { return partial[1:] },
		}
		for _, name := range slices.Sorted(maps.Keys(corruptions)) {
			for faultySigner := range seat.NewSet(1, 2, 3, 4).All() {
				g.Killed = seat.NewSet(5, 6)
				g.RestartMember(0)
				g.Intercept = func(e *signingtest.Envelope) bool {
					if e.From == faultySigner && e.Kind == wire.KindReply && e.Status == wire.StatusSigned {
						e.Payload = corruptions[name](e.Payload)
					}
					return true
				}
				for range 8 {
					request := g.NewRequest(scheme, 1, func(r *auth.Request) { r.Taproot = scheme == keyid.BIP340 })
					require.False(t, g.RequireSignature(0, request).Signers.Has(faultySigner))
				}
				require.Equal(t, seat.NewSet(faultySigner), getFlaggedSeats(g, 0), name)
				// With no set of 4 honest members, the answer is a refusal.
				if faultySigner == 1 {
					g.Killed = seat.NewSet(4, 5, 6)
					g.RequireRefusal(0, g.NewRequest(scheme, 0), apierror.NoQuorum)
				}
			}
		}
	})
}

func TestThreeMembersWithWrongShares(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		corrupt, shard := seat.NewSet(0, 2, 5), g.Shards[scheme]
		for index := range corrupt.All() {
			g.Rings[index].InstallShares(shard.Keys.Shard, 0, shard.Shares[0][(index+1)%seat.Count])
		}
		for range 6 {
			require.Equal(t, seat.Full&^corrupt, g.RequireSignature(0, g.NewRequest(scheme, 0)).Signers)
		}
		require.Equal(t, corrupt, getFlaggedSeats(g, 0))
	})
}

func TestCoordinatorRefusesInvalidCommitments(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		c := scheme.GetCurve()
		for half, point := range signingtest.ListInvalidPoints(t, c) {
			g.RestartMember(0)
			g.Intercept = func(e *signingtest.Envelope) bool {
				if e.From == 1 && e.Scheme == scheme && e.Kind == wire.KindOffer && len(e.Payload) > frost.CommitmentSize {
					copy(e.Payload[32+half%2*len(point):], point)
				}
				return true
			}
			for range 8 {
				require.False(t, g.RequireSignature(0, g.NewRequest(scheme, 0)).Signers.Has(1))
			}
			require.Equal(t, seat.NewSet(1), getFlaggedSeats(g, 0))
		}
	})
}

// TestFalseRepliesCostOnlyTime lets one signer give each false reply to every attempt.
func TestFalseRepliesCostOnlyTime(t *testing.T) {
	for name, falsify := range map[string]func(*wire.Message){
		"next epoch":   func(m *wire.Message) { m.Status, m.Epoch = wire.StatusAhead, m.Epoch+1 },
		"far epoch":    func(m *wire.Message) { m.Status, m.Epoch = wire.StatusAhead, 1<<64-1 },
		"same epoch":   func(m *wire.Message) { m.Status = wire.StatusAhead },
		"old epoch":    func(m *wire.Message) { m.Status, m.Epoch = wire.StatusBehind, 0 },
		"output epoch": func(m *wire.Message) { m.Epoch++ },
		"retry":        func(m *wire.Message) { m.Status = wire.StatusRetry },
		"accepted":     func(m *wire.Message) { m.Status = wire.StatusAccepted },
		"overloaded":   func(m *wire.Message) { m.Status = wire.StatusOverloaded },
		"denial":       func(m *wire.Message) { m.Status, m.Payload = wire.StatusDenied, []byte("key_deleted \xff") },
		"accusation":   func(m *wire.Message) { m.Status, m.Payload = wire.StatusAborted, []byte{0xfd} },
		"attempt":      func(m *wire.Message) { m.AttemptID++ },
		"scheme":       func(m *wire.Message) { m.Scheme = keyid.Ed25519 },
	} {
		t.Run(name, func(t *testing.T) {
			g, falseCount := signingtest.NewGroup(t, 1), 0
			epoch := g.RefreshShard(keyid.BIP340, seat.Full)
			g.Silent = seat.NewSet(5, 6)
			g.Intercept = func(e *signingtest.Envelope) bool {
				if e.From == 1 && e.Kind == wire.KindReply {
					falseCount++
					falsify(&e.Message)
				}
				return true
			}
			for range 8 {
				outcome := g.RequireSignature(0, g.NewRequest(keyid.BIP340, 0))
				require.Equal(t, seat.NewSet(0, 2, 3, 4), outcome.Signers)
				require.Equal(t, epoch, outcome.Epoch)
				require.Less(t, outcome.Latency, 500*time.Millisecond)
			}
			require.Positive(t, falseCount)
			g.RequireIdle()
		})
	}
}

func TestCoordinatorWithoutRecordRefusesFalseChainCode(t *testing.T) {
	g, path := signingtest.NewGroup(t, 1), []uint32{1}
	g.CreateService(0)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == 1 && len(e.KeyRecord) > 0 {
			e.KeyRecord[0] ^= 1
		}
		return true
	}
	for range 8 {
		outcome := g.RequireSignature(0, g.NewRequest(keyid.BIP340, 0, func(r *auth.Request) { r.Path = path }))
		require.Equal(t, signingtest.DeriveKey(t, g, 0, path)[1:], outcome.PublicKey)
	}
	require.Positive(t, int(g.Services[0].Coordinator.Counters.InvalidSignatures.Load()))
}
func TestSignerWithAFalseKeyRecordIsAvoided(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c, alteredCount := g.ConnectClient(), 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == 1 && len(e.KeyRecord) > 0 {
			alteredCount++
			e.KeyRecord[40] ^= 1
		}
		return true
	}
	for range 50 {
		c.RequireSignature(keyid.Ed25519)
	}
	require.Positive(t, int(c.Counters.Faults[1].Load()))
	require.LessOrEqual(t, alteredCount, 4)
}
