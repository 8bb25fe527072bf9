package signing_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestEverySetOfFourSigns(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		require.Len(t, seat.ListSets(seat.Threshold), 35)
		for _, signers := range seat.ListSets(seat.Threshold) {
			g.Killed = seat.Full &^ signers
			epoch := g.RefreshShard(scheme, signers)
			for slot := range signingtest.SlotCount {
				if scheme == keyid.BIP340 {
					require.EqualValues(t, 2+slot, g.GetKey(scheme, slot).PublicKey[0])
				}
				outcome := g.RequireSignature(signingtest.GetFirstSeat(signers), g.NewRequest(scheme, slot))
				require.Equal(t, signers, outcome.Signers)
				require.Equal(t, epoch, outcome.Epoch)
			}
		}
	})
}

func TestSigningTakesOneRoundTripAndSpreadsLoad(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		var used seat.Set
		for range 30 {
			outcome := g.RequireSignature(0, g.NewRequest(scheme, 0))
			require.Equal(t, signingtest.RoundTripTime, outcome.Latency)
			require.True(t, outcome.Signers.Has(0))
			used |= outcome.Signers
		}
		require.Equal(t, seat.Full, used)
	})
}

func TestEmptyPoolCostsSecondRoundTrip(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		g.RestartMember(0)
		require.Equal(t, 2*signingtest.RoundTripTime, g.RequireSignature(0, g.NewRequest(scheme, 0)).Latency)
		// The pools grow to the concurrency of a burst, so its repetition does not wait.
		for _, expected := range []time.Duration{2 * signingtest.RoundTripTime, signingtest.RoundTripTime} {
			var outcomes []*signingtest.Outcome
			for range 40 {
				outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(scheme, 0)))
			}
			var slowest time.Duration
			for _, outcome := range outcomes {
				slowest = max(slowest, g.AwaitSignature(outcome).Latency)
			}
			require.Equal(t, expected, slowest)
		}
	})
}

func TestEd25519MessageSizes(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	for _, size := range []int{0, 1, 127, 128, auth.MaxMessageSize} {
		g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0, func(r *auth.Request) { r.Message = make([]byte, size) }))
	}
	tooLong := g.NewRequest(keyid.Ed25519, 0, func(r *auth.Request) { r.Message = make([]byte, auth.MaxMessageSize+1) })
	g.RequireRefusal(0, tooLong, apierror.InvalidArgument)
}

// computeTaprootKey derives the compressed output key of BIP-341 with btcec.
func computeTaprootKey(t *testing.T, internalKey, merkleRoot []byte) []byte {
	evenKey, err := schnorr.ParsePubKey(internalKey[1:])
	require.NoError(t, err)
	tag := sha256.Sum256([]byte("TapTweak"))
	digest := sha256.Sum256(slices.Concat(tag[:], tag[:], internalKey[1:], merkleRoot))
	var tweak btcec.ModNScalar
	tweak.SetBytes(&digest)
	var point, offset, sum btcec.JacobianPoint
	evenKey.AsJacobian(&point)
	btcec.ScalarBaseMultNonConst(&tweak, &offset)
	btcec.AddNonConst(&point, &offset, &sum)
	sum.ToAffine()
	return btcec.NewPublicKey(&sum.X, &sum.Y).SerializeCompressed()
}

// TestTaprootParities signs until every combination of internal key parity,
// output key parity, nonce parity and script tree has occurred.
func TestTaprootParities(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	var start wire.Message
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			start = e.Message
		}
		return true
	}
	seen := map[[4]byte]bool{}
	for iteration := 0; len(seen) < 16; iteration++ {
		require.Less(t, iteration, 500)
		slot, path := iteration%signingtest.SlotCount, []uint32{uint32(iteration), 5}
		var merkleRoot []byte
		if iteration/2%2 == 1 {
			merkleRoot = bytes.Repeat([]byte{byte(iteration)}, 32)
		}
		request := g.NewRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Taproot, r.MerkleRoot, r.Path = true, merkleRoot, path })
		outcome := g.RequireSignature(0, request)
		internalKey := signingtest.DeriveKey(t, g, slot, path)
		outputKey := computeTaprootKey(t, internalKey, merkleRoot)
		require.Equal(t, outputKey[1:], outcome.PublicKey)
		nonce := computeNoncePoint(t, &start, outputKey[1:], internalKey[0]^outputKey[0])
		require.Equal(t, nonce[1:], outcome.Signature[:32])
		seen[[4]byte{internalKey[0], outputKey[0], nonce[0], byte(len(merkleRoot))}] = true
	}
}

// computeNoncePoint returns R1 + b * R2 for the start of a BIP-340 session.
func computeNoncePoint(t *testing.T, start *wire.Message, publicKey []byte, shareNegated byte) []byte {
	aggregate, tag := start.Payload[16:], sha256.Sum256([]byte("BIP0445/noncecoef"))
	input := slices.Concat(tag[:], tag[:], []byte{0, 0, 0, 4})
	for signer := range start.Signers.All() {
		input = append(input, 0, 0, 0, byte(signer))
	}
	var binding curve.Scalar
	var first, second curve.Point
	require.NoError(t, first.DecodeUncompressed(curve.Secp256k1, aggregate[:64]))
	require.NoError(t, second.DecodeUncompressed(curve.Secp256k1, aggregate[64:]))
	digest := sha256.Sum256(slices.Concat(input, first.Encode(), second.Encode(), publicKey, []byte{shareNegated}, start.Request.Message))
	require.NoError(t, binding.Decode(curve.Secp256k1, digest[:]))
	return first.Add(&first, second.Multiply(&binding, &second)).Encode()
}

func TestTaprootAndDerivedKeysSurviveRefresh(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	path := []uint32{0, 5}
	for range 3 {
		for slot := range signingtest.SlotCount {
			tweaked := g.RequireSignature(0, g.NewRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Taproot = true }))
			require.Equal(t, computeTaprootKey(t, g.GetKey(keyid.BIP340, slot).PublicKey, nil)[1:], tweaked.PublicKey)
			derived := g.RequireSignature(0, g.NewRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Path = path }))
			require.Equal(t, signingtest.DeriveKey(t, g, slot, path)[1:], derived.PublicKey)
		}
		g.RefreshShard(keyid.BIP340, seat.Full)
	}
}

func TestLeadingZeros(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		// The most significant byte of both halves of the signature.
		offset := 0
		if scheme == keyid.Ed25519 {
			offset = 31
		}
		var hasShortR, hasShortS bool
		for iteration := 0; !hasShortR || !hasShortS; iteration++ {
			require.Less(t, iteration, 5000)
			signature := g.RequireSignature(0, g.NewRequest(scheme, iteration%signingtest.SlotCount)).Signature
			require.Len(t, signature, 64)
			hasShortR, hasShortS = hasShortR || signature[offset] == 0, hasShortS || signature[32+offset] == 0
		}
	})
}

func TestSameSeedGivesSameMessages(t *testing.T) {
	computeTraceHash := func(seed uint64) (digest []byte) {
		t.Run("run", func(t *testing.T) {
			g, trace := signingtest.NewGroup(t, seed), sha256.New()
			g.Silent = seat.NewSet(2)
			g.Intercept = func(e *signingtest.Envelope) bool {
				trace.Write(append(e.Encode(), byte(e.From), byte(e.To)))
				return true
			}
			for iteration := range 40 {
				scheme := signingtest.SchnorrSchemes[iteration%2]
				g.StartRequest(seat.Index(iteration%seat.Count), g.NewRequest(scheme, 0))
				if g.AdvanceTime(300 * time.Microsecond); iteration%10 == 0 {
					g.RefreshShard(scheme, seat.Full)
				}
			}
			g.RequireIdle()
			digest = trace.Sum(nil)
		})
		return digest
	}
	require.Equal(t, computeTraceHash(1), computeTraceHash(1))
	require.NotEqual(t, computeTraceHash(1), computeTraceHash(2))
}

// TestConcurrentRequestsDuringRefresh runs the default Scheduler, for the race detector.
func TestConcurrentRequestsDuringRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := signingtest.StartGroup(t, nil, scheduler.System{})
		var clients sync.WaitGroup
		for client := range 28 {
			clients.Go(func() {
				for range 8 {
					request := g.NewRequest(signingtest.SchnorrSchemes[client%2], client/2%signingtest.SlotCount)
					result, err := g.Services[client%seat.Count].Sign(t.Context(), request)
					if assert.NoError(t, err) {
						assert.NoError(t, g.VerifyResult(request, result))
					}
				}
			})
		}
		for iteration := range 6 {
			scheme := signingtest.SchnorrSchemes[iteration%2]
			epoch := g.Shards[scheme].DealEpoch()
			for index := range seat.Full.All() {
				g.InstallEpoch(scheme, epoch, seat.NewSet(index))
				time.Sleep(signingtest.LinkDelay)
			}
		}
		clients.Wait()

		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := g.Services[0].Sign(cancelled, g.NewRequest(keyid.Ed25519, 0))
		require.Equal(t, apierror.Unavailable, apierror.GetCode(err))
		time.Sleep(signingtest.IdleDelay)
	})
}

func TestCloseFailsRunningRequests(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	running := g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0))
	g.Services[0].Close()
	require.Equal(t, apierror.Unavailable, apierror.GetCode(running.Err))
	g.RequireRefusal(0, g.NewRequest(keyid.Ed25519, 0), apierror.Unavailable)
	g.RequireIdle()
}

// BenchmarkSign measures all members' work for one signature, without TLS and
// the coordinator's check of the credential.
func BenchmarkSign(b *testing.B) {
	for _, scheme := range signingtest.SchnorrSchemes {
		b.Run(scheme.String(), func(b *testing.B) {
			queue := signingtest.NewEventQueue()
			g := signingtest.StartGroup(b, queue, queue)
			g.AdvanceTime(time.Second)
			request := g.NewRequest(scheme, 0, func(r *auth.Request) { r.ExpiresAtMS = g.Now().Add(auth.MaxLifetime).UnixMilli() })
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, g.AwaitOutcome(g.StartRequest(0, request)).Err)
			}
		})
	}
}
