package dkls

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
)

// schedule is one way to interleave the VOLE with the signing rounds.
type schedule struct {
	name          string
	variant       vole.Variant
	isPrecomputed bool
}

var schedules = []schedule{
	{"FewerOTs/precomputed", vole.FewerOTs, true},
	{"FewerOTs/inline", vole.FewerOTs, false},
	{"FewerRounds/precomputed", vole.FewerRounds, true},
	{"FewerRounds/inline", vole.FewerRounds, false},
}

// listRounds returns the work between message delays, after the request has reached the signers.
func (c schedule) listRounds(s *testSession) [][]func() {
	runOpen := func() { require.NoError(s.t, s.runOpenRound()) }
	runFinish := func() { require.NoError(s.t, s.runFinishRound()) }
	switch {
	case c.isPrecomputed:
		return [][]func(){{s.runCommitRound}, {runOpen}, {runFinish}}
	case c.variant == vole.FewerRounds:
		return [][]func(){{s.startVOLEs, s.runCommitRound}, {s.respondToVOLEs, runOpen}, {s.finishVOLEs, runFinish}}
	default:
		return [][]func(){{s.startVOLEs, s.runCommitRound}, {s.respondToVOLEs}, {s.finishVOLEs, runOpen}, {runFinish}}
	}
}

// runSession returns the processor time of all signers after the request has arrived.
func (c schedule) runSession(s *testSession) (*transcript.Signature, time.Duration) {
	if c.isPrecomputed {
		s.precomputeVOLEs()
	}
	start := time.Now()
	for _, steps := range c.listRounds(s) {
		for _, step := range steps {
			step()
		}
	}
	signature, err := transcript.Combine(s.statement, &s.partials)
	require.NoError(s.t, err)
	return signature, time.Since(start)
}

func TestEveryScheduleSigns(t *testing.T) {
	for _, c := range schedules {
		g := newTestGroup(t)
		s := g.newSession(g.newStatement(firstSigners), c.variant)
		signature, _ := c.runSession(s)
		requireValid(t, s.statement, signature)
	}
}

// BenchmarkSignature runs all four signers on one core, without a network. It
// times ed25519.Verify between the signatures, as a unit that follows the
// machine's varying speed.
func BenchmarkSignature(b *testing.B) {
	const verifyCount = 20
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 32)
	publicKey, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, message)
	roundBytes := 12*(binary.Size(transcript.Commitment{})+binary.Size(transcript.Opening{})) + 3*binary.Size(transcript.Partial{})
	for _, c := range schedules {
		b.Run(c.name, func(b *testing.B) {
			g := newTestGroup(b)
			g.createSetups(firstSigners)
			var s *testSession
			var onlineTime, verifyTime time.Duration
			for b.Loop() {
				s = g.newSession(g.newStatement(firstSigners), c.variant)
				_, duration := c.runSession(s)
				start := time.Now()
				for range verifyCount {
					require.True(b, ed25519.Verify(publicKey, message, signature))
				}
				onlineTime, verifyTime = onlineTime+duration, verifyTime+time.Since(start)
			}
			signingTime := float64(b.Elapsed() - verifyTime)
			b.ReportMetric(signingTime/float64(b.N), "ns/op")
			b.ReportMetric(float64(onlineTime)/float64(b.N), "online-ns/op")
			b.ReportMetric(float64(verifyTime)/float64(b.N*verifyCount), "ns/verify")
			b.ReportMetric(signingTime/float64(verifyTime)*verifyCount, "verifies/op")
			b.ReportMetric(float64(s.voleBytes+roundBytes), "wire-B/op")
			b.ReportMetric(float64(len(c.listRounds(s))), "rounds")
		})
	}
}
