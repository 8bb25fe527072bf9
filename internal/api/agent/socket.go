package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// NoGroup restricts a socket to the user of the process.
const NoGroup = -1

// maxPathLength leaves room for the terminating zero of the address.
const maxPathLength = len(syscall.RawSockaddrUnix{}.Path) - 1

// Listen creates a socket that only this user, and the members of the group groupID, can open. It creates a
// missing directory, and replaces the socket of an agent that was killed. It sets the process's umask for a moment.
func Listen(path string, groupID int) (net.Listener, error) {
	// An absolute path is never the name of an abstract socket, which has no permissions.
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if len(path) > maxPathLength {
		return nil, fmt.Errorf("the socket's path %s has %d bytes, expected at most %d", path, len(path), maxPathLength)
	}
	defer syscall.Umask(syscall.Umask(0o066))
	if err := prepareDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	mode := fs.FileMode(0o600)
	if groupID != NoGroup {
		mode, err = 0o660, os.Chown(path, -1, groupID)
	}
	if err == nil {
		err = os.Chmod(path, mode)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// prepareDirectory refuses a directory in which another user could put a socket of their
// own while the agent is down, and then answer the backend with keys that they control.
func prepareDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o711); err != nil {
		return err
	}
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); info.Mode()&0o022 != 0 || ownerID != os.Geteuid() && ownerID != 0 {
		return fmt.Errorf("other users could replace the socket, because its directory %s has the mode %o and the owner %d; use a directory of its own, such as %s",
			directory, info.Mode().Perm(), ownerID, filepath.Join(directory, "dilmun"))
	}
	return nil
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists and is not a socket; choose another path", path)
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		connection.Close()
		return fmt.Errorf("another process serves the socket %s; stop it, or choose another path", path)
	} else if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}
