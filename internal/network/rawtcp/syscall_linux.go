package rawtcp

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferSize bounds one system call, which cannot be preempted.
const maxTransferSize = 256 << 10

// ReadDescriptor is read(2) for a non-blocking descriptor.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

// WriteDescriptor is write(2) for a non-blocking descriptor.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	size, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(min(len(buffer), maxTransferSize)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// GetInfo returns the TCP_INFO of a TCP socket, and the zero value for any other descriptor.
func GetInfo(descriptor uintptr) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	// A call that fails leaves info unchanged.
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// setOption ignores errors, as package net does for an accepted socket.
func setOption(descriptor, level, name uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
