package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/transform"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// readFileWith decodes a text file of any size as a stream, and adds its path to an error.
func readFileWith[T any](path string, decode func(io.Reader) (T, error)) (value T, err error) {
	file, err := inputfile.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	if value, err = readUntilSignal(func() (T, error) { return decode(transform.NewReader(file, inputfile.NewDecoder())) }); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// writeOptionalFile does nothing for an empty path.
func writeOptionalFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// checkWritable returns an error if path is neither empty, nor exists, nor can be created. It leaves no file.
func checkWritable(path string) error {
	if _, err := os.Stat(path); err == nil || path == "" {
		return nil
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return os.Remove(path)
}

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
