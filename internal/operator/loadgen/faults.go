package loadgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// Injector applies faults to a local cluster. An action that finds the node
// already in the resulting state does nothing.
type Injector struct {
	cluster *localcluster.Cluster
	nodes   []injectedFaults
}

// injectedFaults is what Close has to undo on one node.
type injectedFaults struct {
	isPaused bool
	// heal is nil unless the node is isolated.
	heal func() error
	// snapshotDirectory holds a copy of the data directory, or is empty.
	snapshotDirectory string
}

// NewInjector returns an Injector, which the caller must close.
func NewInjector(cluster *localcluster.Cluster) *Injector {
	return &Injector{cluster: cluster, nodes: make([]injectedFaults, cluster.GetNodeCount())}
}

// ApplyFault applies a fault to one node. Wiping or restoring the disk of a running
// node kills it first; a snapshot pauses it for the time of the copy.
func (i *Injector) ApplyFault(ctx context.Context, action history.Action, node int) error {
	if node < 0 || node >= len(i.nodes) {
		return fmt.Errorf("%s: node %d does not exist, expected 0 to %d", action, node, len(i.nodes)-1)
	}
	err := i.applyAction(ctx, action, node)
	if err != nil && !errors.Is(err, localcluster.ErrRunning) && !errors.Is(err, localcluster.ErrNotRunning) {
		return fmt.Errorf("%s node %d: %w", action, node, err)
	}
	return nil
}

func (i *Injector) applyAction(ctx context.Context, action history.Action, node int) (err error) {
	state := &i.nodes[node]
	switch action {
	case history.ActionKill:
		state.isPaused = false
		return i.cluster.KillNode(ctx, node)
	case history.ActionStart:
		return i.cluster.StartNode(ctx, node)
	case history.ActionPause:
		if err := i.cluster.PauseNode(node); err != nil {
			return err
		}
		state.isPaused = true
		return i.waitForStop(ctx, node)
	case history.ActionResume:
		state.isPaused = false
		return i.cluster.ResumeNode(node)
	case history.ActionIsolate:
		if state.heal == nil {
			state.heal, err = isolateNode(ctx, i.cluster, node)
		}
	case history.ActionHeal:
		if state.heal != nil {
			err, state.heal = state.heal(), nil
		}
	case history.ActionSnapshotDisk:
		return i.snapshotDisk(ctx, node)
	case history.ActionWipeDisk:
		if err := i.applyAction(ctx, history.ActionKill, node); err != nil {
			return err
		}
		return ClearDirectory(i.cluster.GetDataDirectory(node))
	case history.ActionRestoreDisk:
		if state.snapshotDirectory == "" {
			return errors.New("the node has no snapshot; apply snapshot_disk first")
		}
		if err := i.applyAction(ctx, history.ActionKill, node); err != nil {
			return err
		}
		return CopyDirectory(i.cluster.GetDataDirectory(node), state.snapshotDirectory)
	default:
		return errors.New("the action is unknown")
	}
	return err
}

func (i *Injector) snapshotDisk(ctx context.Context, node int) (err error) {
	state, dataDirectory := &i.nodes[node], i.cluster.GetDataDirectory(node)
	if state.snapshotDirectory == "" {
		if state.snapshotDirectory, err = os.MkdirTemp(filepath.Dir(dataDirectory), "snapshot"); err != nil {
			return err
		}
	}
	return i.ReadWhilePaused(ctx, node, func() error { return CopyDirectory(state.snapshotDirectory, dataDirectory) })
}

// ReadWhilePaused pauses a running node for the time of readFiles, which then sees the node's files at one instant.
func (i *Injector) ReadWhilePaused(ctx context.Context, node int, readFiles func() error) (err error) {
	if !i.nodes[node].isPaused {
		defer func() { err = errors.Join(err, i.ApplyFault(ctx, history.ActionResume, node)) }()
		if err := i.ApplyFault(ctx, history.ActionPause, node); err != nil {
			return err
		}
	}
	return readFiles()
}

// waitForStop waits until SIGSTOP has reached every thread of a node. On a busy
// machine the node can still sign for milliseconds after the signal was sent.
// Without /proc it returns at once.
func (i *Injector) waitForStop(ctx context.Context, node int) error {
	return wait.Until(ctx, time.Millisecond, func() (bool, error) {
		pid, err := i.cluster.GetPID(node)
		if err != nil {
			return false, err
		}
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // The pattern is valid.
		return !slices.ContainsFunc(paths, isThreadActive), nil
	})
}

// isThreadActive reads the state that follows the command name in a stat file of proc(5).
func isThreadActive(statPath string) bool {
	stat, err := os.ReadFile(statPath)
	return err == nil && !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" T"))
}

// Close heals and resumes all nodes and deletes the snapshots. Killed nodes stay stopped.
func (i *Injector) Close() error {
	var errs []error
	for node, state := range i.nodes {
		errs = append(errs, i.ApplyFault(context.Background(), history.ActionHeal, node), os.RemoveAll(state.snapshotDirectory))
		if state.isPaused {
			errs = append(errs, i.ApplyFault(context.Background(), history.ActionResume, node))
		}
	}
	return errors.Join(errs...)
}

// ClearDirectory deletes the contents of a directory, which may be a mount point.
func ClearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// CopyDirectory replaces the contents of the existing directory destination with those of source.
func CopyDirectory(destination, source string) error {
	if err := ClearDirectory(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
