//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// replaceBBR has an effect only on Linux.
func replaceBBR(int, time.Duration) {}

// SetAcknowledgementTimeout has an effect only on Linux.
func (s *Stream) SetAcknowledgementTimeout(time.Duration) {}
