package main

import (
	"context"
	"fmt"
)

// signalCtx ends on SIGINT or SIGTERM. It is global because the signers that flags load have no context.
var signalCtx = context.Background()

// readUntilSignal runs a read that may block, such as one of standard input or of a pipe.
// After a signal it returns an error, and discards whatever the read yields.
func readUntilSignal[T any](read func() (T, error)) (zero T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		if signalCtx.Err() == nil {
			return value, err
		}
	case <-signalCtx.Done():
	}
	return zero, fmt.Errorf("stopped while reading input: %w", context.Cause(signalCtx))
}
