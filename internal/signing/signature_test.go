package signing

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

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestEverySetOfFourSigns(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		require.Len(t, signerSets, 35)
		for _, signers := range signerSets {
			g.killed = seat.Full &^ signers
			epoch := g.refreshShard(scheme, signers)
			for slot := range testSlotCount {
				if scheme == keyid.BIP340 {
					require.EqualValues(t, 2+slot, g.getKey(scheme, slot).PublicKey[0])
				}
				outcome := g.requireSignature(getFirstSeat(signers), g.newRequest(scheme, slot))
				require.Equal(t, signers, outcome.Signers)
				require.Equal(t, epoch, outcome.Epoch)
			}
		}
	})
}

func TestSigningTakesOneRoundTripAndSpreadsLoad(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		var used seat.Set
		for range 30 {
			outcome := g.requireSignature(0, g.newRequest(scheme, 0))
			require.Equal(t, roundTripTime, outcome.latency)
			require.True(t, outcome.Signers.Has(0))
			used |= outcome.Signers
		}
		require.Equal(t, seat.Full, used)
	})
}

func TestEmptyPoolCostsSecondRoundTrip(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		g.restartMember(0)
		require.Equal(t, 2*roundTripTime, g.requireSignature(0, g.newRequest(scheme, 0)).latency)
		// The pools grow to the concurrency of a burst, so its repetition does not wait.
		for _, expected := range []time.Duration{2 * roundTripTime, roundTripTime} {
			var outcomes []*testOutcome
			for range 40 {
				outcomes = append(outcomes, g.startRequest(0, g.newRequest(scheme, 0)))
			}
			var slowest time.Duration
			for _, outcome := range outcomes {
				slowest = max(slowest, g.awaitSignature(outcome).latency)
			}
			require.Equal(t, expected, slowest)
		}
	})
}

func TestEd25519MessageSizes(t *testing.T) {
	g := newTestGroup(t, 1)
	for _, size := range []int{0, 1, 127, 128, auth.MaxMessageSize} {
		g.requireSignature(0, g.newRequest(keyid.Ed25519, 0, func(r *auth.Request) { r.Message = make([]byte, size) }))
	}
	tooLong := g.newRequest(keyid.Ed25519, 0, func(r *auth.Request) { r.Message = make([]byte, auth.MaxMessageSize+1) })
	g.requireRefusal(0, tooLong, apierror.InvalidArgument)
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
	g := newTestGroup(t, 1)
	var start message
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart {
			start = e.message
		}
		return true
	}
	seen := map[[4]byte]bool{}
	for iteration := 0; len(seen) < 16; iteration++ {
		require.Less(t, iteration, 500)
		slot, path := iteration%testSlotCount, []uint32{uint32(iteration), 5}
		var merkleRoot []byte
		if iteration/2%2 == 1 {
			merkleRoot = bytes.Repeat([]byte{byte(iteration)}, 32)
		}
		request := g.newRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Taproot, r.MerkleRoot, r.Path = true, merkleRoot, path })
		outcome := g.requireSignature(0, request)
		internalKey := deriveTestKey(t, g, slot, path)
		outputKey := computeTaprootKey(t, internalKey, merkleRoot)
		require.Equal(t, outputKey[1:], outcome.PublicKey)
		nonce := computeNoncePoint(t, &start, outputKey[1:])
		require.Equal(t, nonce[1:], outcome.Signature[:32])
		seen[[4]byte{internalKey[0], outputKey[0], nonce[0], byte(len(merkleRoot))}] = true
	}
}

func deriveTestKey(t *testing.T, g *testGroup, slot int, path []uint32) []byte {
	key := g.getKey(keyid.BIP340, slot)
	root, err := bip32.NewRoot(key.PublicKey, key.GetChainCode())
	require.NoError(t, err)
	child, _, err := root.Derive(path)
	require.NoError(t, err)
	return child.PublicKey[:]
}

// computeNoncePoint returns R1 + b * R2 for the start of a BIP-340 session.
func computeNoncePoint(t *testing.T, start *message, publicKey []byte) []byte {
	aggregate, tag := start.payload[16:], sha256.Sum256([]byte("BIP0445/noncecoef"))
	input := slices.Concat(tag[:], tag[:])
	for signer := range start.signers.All() {
		input = append(input, 0, 0, 0, byte(signer))
	}
	var binding curve.Scalar
	var first, second curve.Point
	require.NoError(t, first.DecodeUncompressed(curve.Secp256k1, aggregate[:64]))
	require.NoError(t, second.DecodeUncompressed(curve.Secp256k1, aggregate[64:]))
	digest := sha256.Sum256(slices.Concat(input, first.Encode(), second.Encode(), publicKey, start.request.Message))
	require.NoError(t, binding.Decode(curve.Secp256k1, digest[:]))
	return first.Add(&first, second.Multiply(&binding, &second)).Encode()
}

func TestTaprootAndDerivedKeysSurviveRefresh(t *testing.T) {
	g := newTestGroup(t, 1)
	path := []uint32{0, 5}
	for range 3 {
		for slot := range testSlotCount {
			tweaked := g.requireSignature(0, g.newRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Taproot = true }))
			require.Equal(t, computeTaprootKey(t, g.getKey(keyid.BIP340, slot).PublicKey, nil)[1:], tweaked.PublicKey)
			derived := g.requireSignature(0, g.newRequest(keyid.BIP340, slot, func(r *auth.Request) { r.Path = path }))
			require.Equal(t, deriveTestKey(t, g, slot, path)[1:], derived.PublicKey)
		}
		g.refreshShard(keyid.BIP340, seat.Full)
	}
}

func TestLeadingZeros(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		// The most significant byte of both halves of the signature.
		offset := 0
		if scheme == keyid.Ed25519 {
			offset = 31
		}
		var hasShortR, hasShortS bool
		for iteration := 0; !hasShortR || !hasShortS; iteration++ {
			require.Less(t, iteration, 5000)
			signature := g.requireSignature(0, g.newRequest(scheme, iteration%testSlotCount)).Signature
			require.Len(t, signature, 64)
			hasShortR, hasShortS = hasShortR || signature[offset] == 0, hasShortS || signature[32+offset] == 0
		}
	})
}

func TestSameSeedGivesSameMessages(t *testing.T) {
	computeTraceHash := func(seed uint64) (digest []byte) {
		t.Run("run", func(t *testing.T) {
			g, trace := newTestGroup(t, seed), sha256.New()
			g.silent = seat.NewSet(2)
			g.intercept = func(e *envelope) bool {
				trace.Write(append(e.encode(), byte(e.from), byte(e.to)))
				return true
			}
			for iteration := range 40 {
				scheme := schnorrSchemes[iteration%2]
				g.startRequest(seat.Index(iteration%seat.Count), g.newRequest(scheme, 0))
				if g.advanceTime(300 * time.Microsecond); iteration%10 == 0 {
					g.refreshShard(scheme, seat.Full)
				}
			}
			g.requireIdle()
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
		g := startTestGroup(t, nil, &workerPool{})
		var clients sync.WaitGroup
		for client := range 28 {
			clients.Go(func() {
				for range 8 {
					request := g.newRequest(schnorrSchemes[client%2], client/2%testSlotCount)
					result, err := g.services[client%seat.Count].Sign(t.Context(), request)
					if assert.NoError(t, err) {
						assert.NoError(t, g.verifyResult(request, result))
					}
				}
			})
		}
		for iteration := range 6 {
			scheme := schnorrSchemes[iteration%2]
			epoch := g.shards[scheme].dealEpoch()
			for index := range seat.Full.All() {
				g.installEpoch(scheme, epoch, seat.NewSet(index))
				time.Sleep(linkDelay)
			}
		}
		clients.Wait()

		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := g.services[0].Sign(cancelled, g.newRequest(keyid.Ed25519, 0))
		require.Equal(t, apierror.Unavailable, apierror.GetCode(err))
		time.Sleep(2 * sessionTimeout)
	})
}

func TestCloseFailsRunningRequests(t *testing.T) {
	g := newTestGroup(t, 1)
	running := g.startRequest(0, g.newRequest(keyid.Ed25519, 0))
	g.services[0].Close()
	require.Equal(t, apierror.Unavailable, apierror.GetCode(running.err))
	g.requireRefusal(0, g.newRequest(keyid.Ed25519, 0), apierror.Unavailable)
	g.requireIdle()
}

// BenchmarkSign measures all members' work for one signature, without TLS and
// the coordinator's check of the credential.
func BenchmarkSign(b *testing.B) {
	for _, scheme := range schnorrSchemes {
		b.Run(scheme.String(), func(b *testing.B) {
			queue := &eventQueue{now: time.Now()}
			g := startTestGroup(b, queue, queue)
			g.advanceTime(time.Second)
			request := g.newRequest(scheme, 0, func(r *auth.Request) { r.ExpiresAtMS = g.Now().Add(auth.MaxLifetime).UnixMilli() })
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, g.awaitOutcome(g.startRequest(0, request)).err)
			}
		})
	}
}
