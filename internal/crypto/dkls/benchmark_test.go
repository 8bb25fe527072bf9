package dkls

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// BenchmarkSignature runs all four signers on one core, without a network. It
// times ed25519.Verify between the signatures, as a unit that follows the
// machine's varying speed.
func BenchmarkSignature(b *testing.B) {
	const verifyCount = 20
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 32)
	publicKey, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, message)
	pairSize := vole.RequestSize + vole.ResponseSize + len(vole.Seed{}) + binary.Size(transcript.Commitment{}) + binary.Size(transcript.Opening{})
	g := newTestGroup(b)
	g.createSetups(firstSigners)
	var onlineTime, verifyTime time.Duration
	for b.Loop() {
		s := g.newSession(g.newStatement(firstSigners))
		s.precomputeSecrets()
		start := time.Now()
		s.runCommitRound()
		require.NoError(b, s.runOpenRound())
		require.NoError(b, s.runFinishRound())
		_, err := transcript.Combine(s.statement, &s.partials)
		require.NoError(b, err)
		end := time.Now()
		for range verifyCount {
			require.True(b, ed25519.Verify(publicKey, message, signature))
		}
		onlineTime, verifyTime = onlineTime+end.Sub(start), verifyTime+time.Since(end)
	}
	signingTime := float64(b.Elapsed() - verifyTime)
	b.ReportMetric(signingTime/float64(b.N), "ns/op")
	b.ReportMetric(float64(onlineTime)/float64(b.N), "online-ns/op")
	b.ReportMetric(float64(verifyTime)/float64(b.N*verifyCount), "ns/verify")
	b.ReportMetric(signingTime/float64(verifyTime)*verifyCount, "verifies/op")
	b.ReportMetric(float64(12*pairSize+3*binary.Size(transcript.Partial{})), "wire-B/op")
}

// BenchmarkRounds times what the four signers compute after their VOLEs and nonces exist. It repeats one session.
func BenchmarkRounds(b *testing.B) {
	g := newTestGroup(b)
	prepared := g.newSession(g.newStatement(firstSigners))
	prepared.precomputeSecrets()
	var halves [seat.Count][seat.Count][2]vole.Half
	var durations []time.Duration
	for b.Loop() {
		s := *prepared
		visitPairs(firstSigners, func(from, to seat.Index) {
			pair, copies := &s.pairs[from][to], &halves[from][to]
			copies[0], copies[1], pair.Sent, pair.Received = *pair.Sent, *pair.Received, &copies[0], &copies[1]
		})
		start := time.Now()
		for signer := range firstSigners.All() {
			s.nonces[signer] = new(*prepared.nonces[signer])
		}
		s.runCommitRound()
		require.NoError(b, s.runOpenRound())
		require.NoError(b, s.runFinishRound())
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/100]), "first-percentile-ns/op")
}
