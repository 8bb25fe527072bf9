package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// Errors of the methods that start and signal one node.
var (
	ErrRunning    = errors.New("the node is already running")
	ErrNotRunning = errors.New("the node is not running")
)

const (
	pollInterval = 10 * time.Millisecond
	// exitTimeout is how long StartNode waits for a process that was just killed.
	exitTimeout = 2 * time.Second
	// stopTimeout is the delay between SIGTERM and SIGKILL.
	stopTimeout  = 10 * time.Second
	startTimeout = 2 * time.Minute
	logTailSize  = 2048
)

// signalNode sends any number of signals to a node's process and returns its
// PID, or ErrNotRunning.
//
// Each start writes a new PID file, and the process inherits an exclusive lock
// on it. The lock ends with the process, so a locked file never holds a
// recycled PID.
func (c *Cluster) signalNode(node int, signals ...os.Signal) (pid int, err error) {
	if err := c.manifest.ValidateNode(node); err != nil {
		return 0, err
	}
	notRunning := fmt.Errorf("node %d: %w", node, ErrNotRunning)
	file, err := os.Open(c.getPIDPath(node))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, notRunning
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 1 {
		return 0, notRunning
	}
	// On Linux this opens a pidfd. Doing so before testing the lock ties the
	// signals to the process that held it.
	process, err := os.FindProcess(pid)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, process.Release()) }()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err == nil {
		return 0, notRunning
	} else if !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, fmt.Errorf("test the lock on %s: %w", file.Name(), err)
	}
	for _, signal := range signals {
		if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return 0, fmt.Errorf("signal node %d: %w", node, err)
		}
	}
	return pid, nil
}

// GetPID returns the process ID of a node, or ErrNotRunning.
func (c *Cluster) GetPID(node int) (int, error) { return c.signalNode(node) }

// IsRunning reports whether the node has a process, paused or not.
func (c *Cluster) IsRunning(node int) bool {
	_, err := c.GetPID(node)
	return err == nil
}

func (c *Cluster) waitForExit(ctx context.Context, node int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("node %d: %w", node, ErrRunning))
	defer cancel()
	return wait.Until(ctx, pollInterval, func() (bool, error) {
		_, err := c.GetPID(node)
		if errors.Is(err, ErrNotRunning) {
			return true, nil
		}
		return false, err
	})
}

// PauseNode sends SIGSTOP, or returns ErrNotRunning.
func (c *Cluster) PauseNode(node int) error {
	_, err := c.signalNode(node, syscall.SIGSTOP)
	return err
}

// ResumeNode sends SIGCONT, or returns ErrNotRunning.
func (c *Cluster) ResumeNode(node int) error {
	_, err := c.signalNode(node, syscall.SIGCONT)
	return err
}

// KillNode sends SIGKILL and waits for the exit. A stopped node is not an error.
func (c *Cluster) KillNode(ctx context.Context, node int) error {
	if _, err := c.signalNode(node, syscall.SIGKILL); err != nil && !errors.Is(err, ErrNotRunning) {
		return err
	}
	return c.waitForExit(ctx, node, startTimeout)
}

// StopNode sends SIGTERM, then SIGKILL after stopTimeout, and waits for the
// exit. A stopped node is not an error.
func (c *Cluster) StopNode(ctx context.Context, node int) error {
	if _, err := c.signalNode(node, syscall.SIGTERM, syscall.SIGCONT); err != nil && !errors.Is(err, ErrNotRunning) {
		return err
	}
	if c.waitForExit(ctx, node, stopTimeout) == nil {
		return nil
	}
	return c.KillNode(ctx, node)
}

// StartNode starts a background process for a node and waits until it listens.
// It returns ErrRunning if the node has a process.
func (c *Cluster) StartNode(ctx context.Context, node int) error {
	if err := c.manifest.ValidateNode(node); err != nil {
		return err
	}
	if _, err := os.Stat(c.GetConfigPath(node)); err != nil {
		return fmt.Errorf("%w; run `dilmun node replace %d` to enroll a new node in this seat", err, node)
	}
	lock, err := provision.LockDirectory(c.GetNodeDirectory(node))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.waitForExit(ctx, node, exitTimeout); err != nil {
		return err
	}
	exited, err := c.spawnProcess(node)
	if err != nil {
		return fmt.Errorf("start node %d: %w", node, err)
	}
	// The metrics listener opens last, and stays reachable while a packet filter isolates the node.
	address := c.GetAddresses(node).Metrics
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout,
		fmt.Errorf("node %d does not listen on %s after %v; see %s", node, address, startTimeout, c.GetLogPath(node)))
	defer cancel()
	return wait.Until(ctx, pollInterval, func() (bool, error) {
		select {
		case <-exited:
			return false, c.describeExit(node)
		default:
		}
		connection, err := net.DialTimeout("tcp", address, time.Second)
		if err == nil {
			connection.Close()
		}
		return err == nil, nil
	})
}

// spawnProcess returns a channel that is closed when the new process exits.
func (c *Cluster) spawnProcess(node int) (<-chan struct{}, error) {
	logFile, err := os.OpenFile(c.GetLogPath(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	pidPath := c.getPIDPath(node)
	pidFile, err := os.CreateTemp(filepath.Dir(pidPath), ".node.pid")
	if err != nil {
		return nil, err
	}
	defer os.Remove(pidFile.Name())
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX); err != nil {
		return nil, err
	}
	command := exec.Command(c.executable, "node", "run", "--config", c.GetConfigPath(node))
	command.Stdout, command.Stderr = logFile, logFile
	if os.Getenv("GOMAXPROCS") == "" {
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(computeProcessorCount(runtime.GOMAXPROCS(0), c.GetNodeCount())))
	}
	command.ExtraFiles = []*os.File{pidFile}
	// Linux gives each session an equal share of the CPU. That protects a few nodes from a
	// busy terminal, but hundreds would starve a client in it (journal/one-machine.md).
	isCrowded := c.GetNodeCount() > processorsPerCore*runtime.GOMAXPROCS(0)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: !isCrowded, Setpgid: isCrowded}
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The node logs the cause of its exit.
		close(exited)
	}()
	if _, err = pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n"); err == nil {
		err = os.Rename(pidFile.Name(), pidPath)
	}
	if err != nil {
		return nil, errors.Join(err, command.Process.Kill())
	}
	return exited, nil
}

// describeExit returns an error that quotes the end of the node's log.
func (c *Cluster) describeExit(node int) error {
	path := c.GetLogPath(node)
	tail, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("node %d has exited: %w", node, err)
	}
	if len(tail) > logTailSize {
		_, tail, _ = bytes.Cut(tail[len(tail)-logTailSize:], []byte("\n"))
	}
	return fmt.Errorf("node %d has exited; %s ends with:\n%s", node, path, bytes.TrimSpace(tail))
}

// processorsPerCore bounds the sum of the nodes' GOMAXPROCS. A Go process with
// an idle processor wakes a second thread for each message.
const processorsPerCore = 4

func computeProcessorCount(coreCount, nodeCount int) int {
	return min((processorsPerCore*coreCount+nodeCount-1)/nodeCount, coreCount)
}
