//go:build !linux

package node

import (
	"errors"
	"io/fs"
)

// disableTracing does nothing: only Linux is supported in production.
func disableTracing() error { return nil }

func lockMemory() error { return errors.ErrUnsupported }

func checkMachine(*Config, fs.FS) error { return nil }
