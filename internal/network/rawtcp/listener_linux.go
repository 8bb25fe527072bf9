package rawtcp

import (
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// These are the defaults of package net.
const keepAliveSeconds, keepAliveCount = 15, 9

type listener struct{ socket *conn }

// Listen is net.Listen for TCP. The connections also implement syscall.Conn and CloseWrite.
func Listen(address string) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer inner.Close()
	// The RawConn of a net.TCPListener cannot wait for a connection, and that of its duplicate can.
	file, err := inner.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	return listener{newConn(file, inner.Addr(), nil)}, nil
}

// Accept implements net.Listener.
func (l listener) Accept() (net.Conn, error) {
	var descriptor uintptr
	err := l.socket.retryCall("accept", l.socket.raw.Read, func(listening uintptr) error {
		for {
			var errno syscall.Errno
			descriptor, _, errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, listening, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
			if errno == 0 {
				return nil
			} else if errno != unix.ECONNABORTED {
				return errno
			}
		}
	})
	if err != nil {
		return nil, err
	}
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds)
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds)
	setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveCount)
	setOption(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	local, remote := getAddress(unix.Getsockname, descriptor), getAddress(unix.Getpeername, descriptor)
	return newConn(os.NewFile(descriptor, "tcp"), local, remote), nil
}

// getAddress returns an empty address for the peer of a connection that has been reset.
func getAddress(getName func(descriptor int) (unix.Sockaddr, error), descriptor uintptr) *net.TCPAddr {
	switch name, _ := getName(int(descriptor)); name := name.(type) {
	case *unix.SockaddrInet4:
		return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port)))
	case *unix.SockaddrInet6:
		return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom16(name.Addr), uint16(name.Port)))
	}
	return &net.TCPAddr{}
}

// Close implements net.Listener.
func (l listener) Close() error { return l.socket.Close() }

// Addr implements net.Listener.
func (l listener) Addr() net.Addr { return l.socket.local }
