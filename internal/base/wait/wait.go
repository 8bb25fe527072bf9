// Package wait provides delays that end with their context.
package wait

import (
	"context"
	"errors"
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

// Retry calls try at once, and again after each interval, until it succeeds or timeout has passed. It returns
// the last error of try, joined with the cause of ctx if that has ended. It interrupts no call.
func Retry(ctx context.Context, timeout, interval time.Duration, try func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := try()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if cause := Sleep(ctx, interval); cause != nil {
			return errors.Join(cause, err)
		}
	}
}
