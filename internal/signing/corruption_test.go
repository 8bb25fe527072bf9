package signing

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (g *testGroup) getFlaggedSeats(coordinator seat.Index) seat.Set {
	return seat.Full.Filter(func(index seat.Index) bool { return readCounter(g.services[coordinator].metrics.faults[index]) > 0 })
}

// listInvalidPoints returns the identity, points of small order and bytes that are no point.
func listInvalidPoints(t *testing.T, c curve.ID) [][]byte {
	offCurve := new(curve.Point).SetGenerator(c).AppendUncompressed(nil)
	offCurve[16] ^= 1
	points := [][]byte{new(curve.Point).SetIdentity(c).AppendUncompressed(nil), offCurve, bytes.Repeat([]byte{0xff}, curve.UncompressedPointSize)}
	if c == curve.Ed25519 {
		torsion := curvetest.ListTorsionPoints(t)
		for _, multiple := range []int{1, 2, 4} { // The orders are 8, 4 and 2.
			points = append(points, torsion[multiple-1].AppendUncompressed(nil))
		}
	}
	return points
}

func TestInvalidPartialIsIdentified(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		corruptions := map[string]func([]byte) []byte{
			"wrong value":  func(partial []byte) []byte { partial[16] ^= 1; return partial },
			"out of range": func(output []byte) []byte { return append(bytes.Repeat([]byte{0xff}, 32), output[32:]...) },
			"wrong nonce":  func(output []byte) []byte { output[48] ^= 1; return output },
			"too short":    func(partial []byte) []byte { return partial[1:] },
		}
		for _, name := range slices.Sorted(maps.Keys(corruptions)) {
			for faultySigner := range seat.NewSet(1, 2, 3, 4).All() {
				g.killed = seat.NewSet(5, 6)
				g.restartMember(0)
				g.intercept = func(e *envelope) bool {
					if e.from == faultySigner && e.kind == kindReply && e.status == statusSigned {
						e.payload = corruptions[name](e.payload)
					}
					return true
				}
				for range 8 {
					request := g.newRequest(scheme, 1, func(r *auth.Request) { r.Taproot = scheme == keyid.BIP340 })
					require.False(t, g.requireSignature(0, request).Signers.Has(faultySigner))
				}
				require.Equal(t, seat.NewSet(faultySigner), g.getFlaggedSeats(0), name)
				// With no set of 4 honest members, the answer is a refusal.
				if faultySigner == 1 {
					g.killed = seat.NewSet(4, 5, 6)
					g.requireRefusal(0, g.newRequest(scheme, 0), apierror.NoQuorum)
				}
			}
		}
	})
}

func TestThreeMembersWithWrongShares(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		corrupt, shard := seat.NewSet(0, 2, 5), g.shards[scheme]
		for index := range corrupt.All() {
			g.rings[index].InstallShares(shard.keys.Shard, 0, shard.shares[0][(index+1)%seat.Count])
		}
		for range 6 {
			require.Equal(t, seat.Full&^corrupt, g.requireSignature(0, g.newRequest(scheme, 0)).Signers)
		}
		require.Equal(t, corrupt, g.getFlaggedSeats(0))
	})
}

func TestCoordinatorRefusesInvalidCommitments(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		c := scheme.GetCurve()
		for half, point := range listInvalidPoints(t, c) {
			g.restartMember(0)
			g.intercept = func(e *envelope) bool {
				if e.from == 1 && e.scheme == scheme && e.kind == kindProtocol && len(e.payload) > frost.CommitmentSize {
					copy(e.payload[33+half%2*len(point):], point)
				}
				return true
			}
			for range 8 {
				require.False(t, g.requireSignature(0, g.newRequest(scheme, 0)).Signers.Has(1))
			}
			require.Equal(t, seat.NewSet(1), g.getFlaggedSeats(0))
		}
	})
}

// TestFalseRepliesCostOnlyTime lets one signer give each false reply to every attempt.
func TestFalseRepliesCostOnlyTime(t *testing.T) {
	for name, falsify := range map[string]func(*message){
		"next epoch":   func(m *message) { m.status, m.epoch = statusAhead, m.epoch+1 },
		"far epoch":    func(m *message) { m.status, m.epoch = statusAhead, 1<<64-1 },
		"same epoch":   func(m *message) { m.status = statusAhead },
		"old epoch":    func(m *message) { m.status, m.epoch = statusBehind, 0 },
		"output epoch": func(m *message) { m.epoch++ },
		"retry":        func(m *message) { m.status = statusRetry },
		"accepted":     func(m *message) { m.status = statusAccepted },
		"overloaded":   func(m *message) { m.status = statusOverloaded },
		"denial":       func(m *message) { m.status, m.payload = statusDenied, []byte("key_deleted \xff") },
		"accusation":   func(m *message) { m.status, m.payload = statusAborted, []byte{0xfd} },
		"attempt":      func(m *message) { m.attemptID++ },
		"scheme":       func(m *message) { m.scheme = keyid.Ed25519 },
	} {
		t.Run(name, func(t *testing.T) {
			g, falseCount := newTestGroup(t, 1), 0
			epoch := g.refreshShard(keyid.BIP340, seat.Full)
			g.silent = seat.NewSet(5, 6)
			g.intercept = func(e *envelope) bool {
				if e.from == 1 && e.kind == kindReply {
					falseCount++
					falsify(&e.message)
				}
				return true
			}
			for range 8 {
				outcome := g.requireSignature(0, g.newRequest(keyid.BIP340, 0))
				require.Equal(t, seat.NewSet(0, 2, 3, 4), outcome.Signers)
				require.Equal(t, epoch, outcome.Epoch)
				require.Less(t, outcome.latency, 500*time.Millisecond)
			}
			require.Positive(t, falseCount)
			g.requireIdle()
		})
	}
}

func TestCoordinatorWithoutRecordRefusesFalseChainCode(t *testing.T) {
	g, path := newTestGroup(t, 1), []uint32{1}
	g.createService(0)
	g.intercept = func(e *envelope) bool {
		if e.from == 1 && len(e.keyRecord) > 0 {
			e.keyRecord[0] ^= 1
		}
		return true
	}
	for range 8 {
		outcome := g.requireSignature(0, g.newRequest(keyid.BIP340, 0, func(r *auth.Request) { r.Path = path }))
		require.Equal(t, deriveTestKey(t, g, 0, path)[1:], outcome.PublicKey)
	}
	require.Positive(t, readCounter(g.services[0].metrics.invalidSignatures))
}
