//go:build linux

// Command authority measures the nodes' CPU time per BIP-340 signature for each way to authorize one. It alternates
// among them in short rounds, so that a change in the machine's speed affects all alike. authority.sh runs it.
//
// Usage: authority PROFILE NAMESPACE_PROFILE NODE_PID...
package main

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"log"
	"math"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

const keyCount, roundSize, concurrency = 300, 100, 8

// roundCounts is indexed by set. The first must resolve a difference of 1%.
var roundCounts = [...]int{500, 50}

type wallet struct {
	keyID  string
	signer crypto.Signer
}

type variant struct {
	name    string
	sdk     *client.Client
	wallets []wallet
	// costs holds the microseconds per signature of each round.
	costs []float64
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func generateP256Key() *ecdsa.PrivateKey {
	return requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
}

// newVariant gives each key a passkey if hasOwner is set. With a sessionKey, that signs in the passkey's place.
func newVariant(ctx context.Context, name, profilePath string, hasOwner bool, sessionKey func() crypto.Signer) *variant {
	v := &variant{name: name, sdk: requireValue(client.New(ctx, requireValue(client.LoadProfile(profilePath)), client.Options{}))}
	for range keyCount {
		var created wallet
		var options client.CreateOptions
		if hasOwner {
			created.signer = loadgen.NewPasskeySigner(generateP256Key())
			options.OwnerSigners = []crypto.Signer{created.signer}
		}
		created.keyID = requireValue(v.sdk.CreateKey(ctx, client.BIP340, options)).ID
		if sessionKey != nil {
			key := sessionKey()
			certificate := requireValue(v.sdk.Delegate(ctx, created.keyID, created.signer, requireValue(client.EncodeOwner(key.Public())), time.Now().Add(time.Hour)))
			created.signer = requireValue(client.NewSessionSigner(certificate, key))
		}
		v.wallets = append(v.wallets, created)
	}
	return v
}

func getCPUTime(pids []string) (sum time.Duration) {
	for _, pid := range pids {
		// This is the result of clock_getcpuclockid(3).
		var value unix.Timespec
		requireValue(0, unix.ClockGettime(int32(^requireValue(strconv.Atoi(pid))<<3|2), &value))
		sum += time.Duration(value.Nano())
	}
	return sum
}

// runRound relies on the SDK, which verifies each signature.
func (v *variant) runRound(ctx context.Context, popularity *mathrand.Zipf, pids []string) {
	var calls errgroup.Group
	calls.SetLimit(concurrency)
	start := getCPUTime(pids)
	for range roundSize {
		selected, message := v.wallets[popularity.Uint64()], make([]byte, 32)
		rand.Read(message)
		calls.Go(func() error {
			_, err := v.sdk.Sign(ctx, selected.keyID, message, client.SignOptions{Owner: selected.signer})
			return err
		})
	}
	requireValue(0, calls.Wait())
	v.costs = append(v.costs, float64((getCPUTime(pids)-start).Microseconds())/roundSize)
}

// describeMedian returns the median of values, and its 95% confidence interval.
func describeMedian(values []float64) string {
	sorted, middle, margin := slices.Sorted(slices.Values(values)), len(values)/2, int(math.Sqrt(float64(len(values))))
	return fmt.Sprintf("%.3f (%.3f to %.3f)", sorted[middle], sorted[middle-margin], sorted[middle+margin])
}

func main() {
	ctx, profilePath := context.Background(), os.Args[1]
	// The first variant of each set is its baseline.
	sets := [][]*variant{{
		newVariant(ctx, "no namespace", profilePath, false, nil),
		newVariant(ctx, "no namespace, again", profilePath, false, nil),
		newVariant(ctx, "namespace", os.Args[2], false, nil),
	}, {
		newVariant(ctx, "passkey", profilePath, true, nil),
		newVariant(ctx, "P-256 session key", profilePath, true, func() crypto.Signer { return generateP256Key() }),
		newVariant(ctx, "Ed25519 session key", profilePath, true, func() crypto.Signer {
			_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
			return key
		}),
	}}
	popularity := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 0)), 1.01, 1, keyCount-1)
	for setIndex, set := range sets {
		for range roundCounts[setIndex] {
			for _, index := range mathrand.Perm(len(set)) {
				set[index].runRound(ctx, popularity, os.Args[3:])
			}
		}
		for _, v := range set {
			ratios := make([]float64, len(v.costs))
			for i := range ratios {
				ratios[i] = v.costs[i] / set[0].costs[i]
			}
			fmt.Printf("%s: %s µs, ratio %s\n", v.name, describeMedian(v.costs), describeMedian(ratios))
		}
	}
}
