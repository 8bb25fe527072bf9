//go:build !linux

package startup

import (
	"errors"
	"os"
)

func isOnTmpfs(*os.File) (bool, error) { return false, nil }

func readMachineBootID() (string, error) { return "", errors.ErrUnsupported }
