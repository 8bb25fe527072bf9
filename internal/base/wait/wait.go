// Package wait provides delays that end with their context.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// Until calls isDone at once, and again after each interval, until it returns
// true or an error, or ctx ends.
func Until(ctx context.Context, interval time.Duration, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
