package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// retryTimeout is how long a request of the preparation or of the check is repeated.
	retryTimeout = time.Minute
	retryDelay   = 100 * time.Millisecond
)

// Creator creates the keys that precede a run.
type Creator struct {
	Service Service
	Wallets WalletOptions
	// Concurrency is the number of requests in flight if each key has its own.
	Concurrency int
	// KeyFile, if not nil, gets whole lines as soon as their keys are acknowledged.
	KeyFile io.Writer
	// OnProgress, if not nil, gets the number of keys in each acknowledgement.
	OnProgress func(keyCount int)
	// Latencies counts each request that creates a single key.
	Latencies Histogram

	mutex sync.Mutex
}

// CreateKeys appends the given number of new keys per scheme to keys.
func (c *Creator) CreateKeys(ctx context.Context, keys KeySet, counts map[keyid.Scheme]int) error {
	tasks, ctx := errgroup.WithContext(ctx)
	if c.Wallets == (WalletOptions{}) {
		for scheme, count := range counts {
			tasks.Go(func() error { return c.createBatches(ctx, keys, scheme, count) })
		}
		return tasks.Wait()
	}
	schemes := make(chan keyid.Scheme)
	for range c.Concurrency {
		tasks.Go(func() error {
			for scheme := range schemes {
				if err := c.createWallet(ctx, keys, scheme); err != nil {
					return fmt.Errorf("create a %s key: %w", scheme, err)
				}
			}
			return nil
		})
	}
	tasks.Go(func() error {
		defer close(schemes)
		return sendSchemes(ctx, schemes, counts)
	})
	return tasks.Wait()
}

// sendSchemes sends each scheme as often as counts says, evenly interleaved.
func sendSchemes(ctx context.Context, schemes chan<- keyid.Scheme, counts map[keyid.Scheme]int) error {
	var roundCount int
	for _, count := range counts {
		roundCount = max(roundCount, count)
	}
	for round := range roundCount {
		for scheme, count := range counts {
			if (round+1)*count/roundCount == round*count/roundCount {
				continue
			}
			select {
			case schemes <- scheme:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

func (c *Creator) createBatches(ctx context.Context, keys KeySet, scheme keyid.Scheme, count int) (keyErr error) {
	remainingCount := count
	options := client.CreateOptions{DiscardKeys: true, OnProgress: func(_ int, batch []client.Key) {
		created := make([]Key, len(batch))
		for i := 0; i < len(batch) && keyErr == nil; i++ {
			created[i], keyErr = NewKey(batch[i].ID, batch[i].PublicKey)
		}
		if remainingCount -= len(batch); keyErr == nil {
			keyErr = c.addKeys(keys, created...)
		}
	}}
	_, err := callWithRetries(ctx, func() ([]client.Key, error) {
		if remainingCount == 0 {
			return nil, nil
		}
		return c.Service.CreateKeys(ctx, scheme, remainingCount, options)
	})
	if err = cmp.Or(err, keyErr); err != nil {
		return fmt.Errorf("create %d %s keys: %w", count, scheme, err)
	}
	return nil
}

func (c *Creator) createWallet(ctx context.Context, keys KeySet, scheme keyid.Scheme) error {
	wallet := c.Wallets.newWallet()
	key, err := callWithRetries(ctx, func() (Key, error) {
		startTime := time.Now()
		key, err := wallet.createKey(ctx, c.Service, scheme)
		latency := time.Since(startTime)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err != nil {
			c.Latencies.addRefusal(string(apierror.GetCode(err)))
		} else {
			c.Latencies.addLatency(latency.Microseconds())
		}
		return key, err
	})
	if err != nil {
		return err
	}
	return c.addKeys(keys, key)
}

func (c *Creator) addKeys(keys KeySet, created ...Key) error {
	var lines bytes.Buffer
	for i := range created {
		if err := json.NewEncoder(&lines).Encode(created[i].newLine()); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys.AddKeys(created...)
	if c.OnProgress != nil {
		c.OnProgress(len(created))
	}
	if c.KeyFile == nil {
		return nil
	}
	_, err := lines.WriteTo(c.KeyFile)
	return err
}

func callWithRetries[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for deadline := time.Now().Add(retryTimeout); ; {
		result, err := call()
		if err == nil || !apierror.GetCode(err).IsRetryable() || time.Now().After(deadline) || wait.Sleep(ctx, retryDelay) != nil {
			return result, err
		}
	}
}
