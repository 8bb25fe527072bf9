// Command sdkcost prints the CPU time in ms that the Go SDK takes per signature, at 500 per second on Zipf keys.
// It subtracts the time of the same load without the SDK, and uses only the public API, so it builds in every release.
//
// Usage: DILMUN_PROFILE=FILE sdkcost KEY_ID...
package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

const requestRate = 500

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCost returns the mean CPU time of requestCount calls of sign, each on its own goroutine as in an HTTP server.
func measureCost(requestCount int, keyIDs []string, sign func(keyID string, message []byte)) time.Duration {
	var calls sync.WaitGroup
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, uint64(len(keyIDs)-1))
	startCPUTime, arrivalTime := getCPUTime(), time.Now()
	for range requestCount {
		arrivalTime = arrivalTime.Add(time.Duration(rand.ExpFloat64() / requestRate * float64(time.Second)))
		time.Sleep(time.Until(arrivalTime))
		keyID, message := keyIDs[popularity.Uint64()], make([]byte, 32)
		cryptorand.Read(message)
		calls.Go(func() { sign(keyID, message) })
	}
	calls.Wait()
	return (getCPUTime() - startCPUTime) / time.Duration(requestCount)
}

func main() {
	ctx, keyIDs := context.Background(), os.Args[1:]
	profile, err := client.LoadProfile(os.Getenv("DILMUN_PROFILE"))
	if err != nil || len(keyIDs) == 0 {
		log.Fatalf("expected key IDs as arguments, and a profile in DILMUN_PROFILE (error: %v)", err)
	}
	sdk, err := client.New(ctx, profile, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	emptyCost := measureCost(requestRate, keyIDs, func(string, []byte) {})
	// Sign verifies each signature.
	sign := func(keyID string, message []byte) {
		if _, err := sdk.Sign(ctx, keyID, message, client.SignOptions{}); err != nil {
			log.Fatal(err)
		}
	}
	measureCost(requestRate, keyIDs, sign)
	fmt.Printf("%.4f\n", (measureCost(4*requestRate, keyIDs, sign)-emptyCost).Seconds()*1000)
}
