// Command surge offers one kind of request at 10 times its capacity, and prints one JSON object with the goodput and the recovery.
// It measures the capacity with a fixed number of workers. It prints "surge" to stderr when the open-loop overload begins.
//
// Usage: DILMUN_PROFILE=FILE surge [-agent SOCKET] signup|batch|change|lookup|list
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
)

const (
	keyCount, batchSize, pageSize = 256, 256, 100
	capacityTime, surgeTime       = 4 * time.Second, 8 * time.Second
	// The recovery phase offers half of the capacity, and counts from recoveryDelay on.
	recoveryDelay, recoveryTime = 2 * time.Second, 5 * time.Second
)

// operations holds the calls of one interface. createKeys takes an empty label for a batch.
type operations struct {
	createKeys                     func(ctx context.Context, count int, label string) error
	disableKey, enableKey, findKey func(ctx context.Context, name string) error
	listKeys                       func(ctx context.Context) error
}

func getError[Result any](_ Result, err error) error { return err }

func bindSDK(sdk *client.Client) operations {
	return operations{
		createKeys: func(ctx context.Context, count int, label string) error {
			return getError(sdk.CreateKeys(ctx, client.Ed25519, count, client.CreateOptions{Label: label}))
		},
		disableKey: func(ctx context.Context, id string) error { return getError(sdk.DisableKey(ctx, id)) },
		enableKey:  func(ctx context.Context, id string) error { return getError(sdk.EnableKey(ctx, id)) },
		findKey: func(ctx context.Context, label string) error {
			return getError(sdk.FindKey(ctx, client.Ed25519, label))
		},
		listKeys: func(ctx context.Context) error {
			return getError(sdk.ListKeys(ctx, client.ListOptions{PageSize: pageSize}))
		},
	}
}

func bindAgent(socket string) operations {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	keys, scheme := dilmunv1connect.NewKeyServiceClient(&http.Client{Transport: transport}, "http://agent"), client.Ed25519.String()
	return operations{
		createKeys: func(ctx context.Context, count int, label string) error {
			return getError(keys.CreateKeys(ctx, &dilmunv1.CreateKeysRequest{Scheme: scheme, Count: uint32(count), Label: label}))
		},
		disableKey: func(ctx context.Context, id string) error {
			return getError(keys.DisableKey(ctx, &dilmunv1.UpdateKeyRequest{KeyId: id}))
		},
		enableKey: func(ctx context.Context, id string) error {
			return getError(keys.EnableKey(ctx, &dilmunv1.UpdateKeyRequest{KeyId: id}))
		},
		findKey: func(ctx context.Context, label string) error {
			return getError(keys.CreateKeys(ctx, &dilmunv1.CreateKeysRequest{Scheme: scheme, Count: 1, Label: label, FindOnly: true}))
		},
		listKeys: func(ctx context.Context) error {
			return getError(keys.ListKeys(ctx, &dilmunv1.ListKeysRequest{Count: pageSize}))
		},
	}
}

type outcome struct {
	start, end time.Time
	code       string
}

// load sends requests, and keeps their outcomes.
type load struct {
	send     func() error
	running  sync.WaitGroup
	mutex    sync.Mutex
	outcomes []outcome
}

func (l *load) sendRequest(start time.Time) (isSuccess bool) {
	code := "ok"
	if err := l.send(); err != nil {
		code = string(apiwire.DecodeError(err).Code)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outcomes = append(l.outcomes, outcome{start, time.Now(), code})
	return code == "ok"
}

// getGoodput returns the successes per second that ended in a period, without its first second.
func (l *load) getGoodput(start time.Time, duration time.Duration) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 0
	for _, o := range l.outcomes {
		if age := o.end.Sub(start); o.code == "ok" && age >= time.Second && age < duration {
			count++
		}
	}
	return float64(count) / (duration - time.Second).Seconds()
}

func (l *load) measureCapacity(workerCount int) float64 {
	start := time.Now()
	for range workerCount {
		l.running.Go(func() {
			for time.Since(start) < capacityTime {
				if !l.sendRequest(time.Now()) {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	l.running.Wait()
	return l.getGoodput(start, capacityTime)
}

// offerLoad starts each request at its scheduled time, whatever the earlier ones do.
func (l *load) offerLoad(start time.Time, duration time.Duration, rate float64) {
	for offset := time.Duration(0); offset < duration; offset += time.Duration(float64(time.Second) / rate) {
		time.Sleep(time.Until(start.Add(offset)))
		l.running.Go(func() { l.sendRequest(start.Add(offset)) })
	}
}

// summarizePeriod returns the count, median and p99 in ms of each code, for the requests that began in a period.
func (l *load) summarizePeriod(start, end time.Time) map[string][3]int64 {
	durations, summary := map[string][]int64{}, map[string][3]int64{}
	for _, o := range l.outcomes {
		if !o.start.Before(start) && o.start.Before(end) {
			durations[o.code] = append(durations[o.code], o.end.Sub(o.start).Milliseconds())
		}
	}
	for code, values := range durations {
		slices.Sort(values)
		summary[code] = [3]int64{int64(len(values)), values[len(values)/2], values[len(values)*99/100]}
	}
	return summary
}

func main() {
	socket := flag.String("agent", "", "socket of the agent that receives the requests in place of the Go SDK")
	flag.Parse()
	ctx := context.Background()
	profile, err := client.LoadProfile(os.Getenv("DILMUN_PROFILE"))
	if err != nil {
		log.Fatal(err)
	}
	sdk, err := client.New(ctx, profile, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	target := bindSDK(sdk)
	if *socket != "" {
		target = bindAgent(*socket)
	}
	var labels, keyIDs [keyCount]string
	for i := range labels {
		labels[i] = rand.Text()
		key, err := sdk.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: labels[i]})
		if err != nil {
			log.Fatal(err)
		}
		keyIDs[i] = key.ID
	}
	var createdCount atomic.Int64
	createKeys := func(count int, label string) error {
		err := target.createKeys(ctx, count, label)
		if err == nil {
			createdCount.Add(int64(count))
		}
		return err
	}
	l := &load{send: map[string]func() error{
		"signup": func() error { return createKeys(1, rand.Text()) },
		"batch":  func() error { return createKeys(batchSize, "") },
		"change": func() error {
			if mathrand.N(2) == 0 {
				return target.enableKey(ctx, keyIDs[mathrand.N(keyCount)])
			}
			return target.disableKey(ctx, keyIDs[mathrand.N(keyCount)])
		},
		"lookup": func() error { return target.findKey(ctx, labels[mathrand.N(keyCount)]) },
		"list":   func() error { return target.listKeys(ctx) },
	}[flag.Arg(0)]}
	if l.send == nil {
		log.Fatalf("the operation is %q, expected signup, batch, change, lookup or list", flag.Arg(0))
	}
	capacity := max(l.measureCapacity(32), l.measureCapacity(256))
	fmt.Fprintln(os.Stderr, "surge")
	start := time.Now()
	end := start.Add(surgeTime)
	l.offerLoad(start, surgeTime, 10*capacity)
	l.offerLoad(end, recoveryTime, capacity/2)
	l.running.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(map[string]any{
		"capacity": int(capacity), "goodput_percent": int(100 * l.getGoodput(start, surgeTime) / capacity), "created_count": createdCount.Load() + keyCount,
		"surge": l.summarizePeriod(start, end), "recovery": l.summarizePeriod(end.Add(recoveryDelay), end.Add(recoveryTime)),
	}); err != nil {
		log.Fatal(err)
	}
}
