package processtest

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// namespaceVariable names the environment variable with the ID of the namespace that EnterNetworkNamespace created.
	namespaceVariable = "DILMUN_TEST_NETWORK_NAMESPACE"
	namespacePath     = "/proc/thread-self/ns/net"
)

// EnterNetworkNamespace runs download, and then executes the program again in a network namespace that has only the loopback
// interface. The tests' packet filter rules then stay off the host. Without CAP_SYS_ADMIN the program stays where it is.
func EnterNetworkNamespace(download func() error) error {
	namespace, err := os.Readlink(namespacePath)
	if err != nil {
		return err
	}
	if namespace == os.Getenv(namespaceVariable) {
		return startLoopback()
	}
	executable, err := os.Executable()
	if err = errors.Join(err, download()); err != nil {
		return err
	}
	// Unshare moves only the calling thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); errors.Is(err, os.ErrPermission) {
		return nil
	} else if err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	if namespace, err = os.Readlink(namespacePath); err != nil {
		return err
	}
	return errors.Join(os.Setenv(namespaceVariable, namespace), unix.Exec(executable, os.Args, os.Environ()))
}

func startLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }() // Nothing was written.
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
