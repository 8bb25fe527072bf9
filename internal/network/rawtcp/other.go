//go:build !linux

package rawtcp

import (
	"net"
	"syscall"
)

// ReadDescriptor is read(2).
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

// WriteDescriptor is write(2).
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// Listen is net.Listen for TCP.
func Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }
