package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// NoGroup restricts a socket to the user of the process.
const NoGroup = -1

// maxPathLength leaves room for the terminating zero of the address.
const maxPathLength = len(syscall.RawSockaddrUnix{}.Path) - 1

// listener removes its socket at Close, unless another has replaced it.
type listener struct {
	*net.UnixListener
	removeSocket func()
}

func (l listener) Close() error {
	l.removeSocket()
	return l.UnixListener.Close()
}

// Listen creates a socket that only this user, and the members of the group groupID, can open. address is a path, or a gRPC target
// such as unix:///PATH. It creates a missing directory, and replaces the socket of an agent that was killed. It sets the process's umask for a moment.
func Listen(address string, groupID int) (net.Listener, error) {
	path, hasScheme := strings.CutPrefix(address, "unix:")
	if hasScheme && strings.HasPrefix(path, "//") && !strings.HasPrefix(path, "///") {
		return nil, fmt.Errorf("%s names a host, expected unix:///PATH with three slashes", address)
	}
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
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	mode := fs.FileMode(0o600)
	if groupID != NoGroup {
		mode, err = 0o660, os.Chown(path, -1, groupID)
	}
	created, statErr := os.Lstat(path)
	if err = errors.Join(err, statErr, os.Chmod(path, mode)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	socket.SetUnlinkOnClose(false)
	return listener{socket, sync.OnceFunc(func() {
		// The open socket keeps its inode number from being reused.
		if current, err := os.Lstat(path); err == nil && os.SameFile(created, current) {
			os.Remove(path)
		}
	})}, nil
}

// prepareDirectory refuses a directory in which another user could put a socket of their
// own while the agent is down, and then answer the backend with keys that they control.
func prepareDirectory(directory string) error {
	directory, err := filepath.Abs(directory)
	if err == nil {
		err = os.MkdirAll(directory, 0o711)
	}
	if err != nil {
		return err
	}
	return checkDirectory(directory, false)
}

// checkDirectory checks a directory that exists, its ancestors, and those of each symbolic link's target.
// Others may write to an ancestor that has the sticky bit, because they cannot rename its entries.
func checkDirectory(path string, isAncestor bool) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	isLink := info.Mode().Type() == fs.ModeSymlink
	isWritable := !isLink && info.Mode()&0o022 != 0 && (!isAncestor || info.Mode()&fs.ModeSticky == 0)
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); isWritable || ownerID != os.Geteuid() && ownerID != 0 {
		return fmt.Errorf("other users could replace the agent's files, because %s has the mode %o and the owner %d; "+
			"use a directory that only this user or root can change or move, such as /run/dilmun, or a subdirectory of a shared volume after `chmod +t` on the volume", path, info.Mode().Perm(), ownerID)
	}
	if isLink {
		target, err := os.Readlink(path)
		if !filepath.IsAbs(target) {
			parent, parentErr := filepath.EvalSymlinks(filepath.Dir(path))
			target, err = filepath.Join(parent, target), errors.Join(err, parentErr)
		}
		if err != nil {
			return err
		}
		if err := checkDirectory(filepath.Clean(target), isAncestor); err != nil {
			return err
		}
	}
	if parent := filepath.Dir(path); parent != path {
		return checkDirectory(parent, true)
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
