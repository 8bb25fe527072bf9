package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"syscall"
)

// ErrPowerLoss is returned by every operation from a power loss until Restart.
var ErrPowerLoss = errors.New("simulated power loss")

// ErrKilled is returned by every operation from a scheduled kill until Restart.
var ErrKilled = errors.New("simulated process kill")

const errNoSpace = syscall.ENOSPC

// Operation is a kind of call that a fault can interrupt.
type Operation uint8

// The operations. Those from Create on are mutations.
const (
	Open Operation = iota // OpenFile, OpenObject and Lock
	Read                  // every other call that changes nothing durable
	Create
	Write
	Sync // File.Sync and File.SyncData
	Rename
	Remove
	MakeDirectory
	SyncDirectory
	Commit // ObjectFile.Commit
	operationKindCount
)

// String returns the name of the operation.
func (o Operation) String() string {
	return [...]string{"open", "read", "create", "write", "sync", "rename", "remove", "mkdir", "sync directory", "commit"}[o]
}

// IsMutation reports whether the operation can change durable state.
func (o Operation) IsMutation() bool { return o >= Create }

type faultState struct {
	isPoweredOff bool
	isKilled     bool
	isFull       bool
	// A countdown of n fires at the n-th next operation; 0 is disabled.
	powerLossCountdown int
	killCountdown      int
	errorCountdown     int
	scheduledError     error
	injectError        func(Operation, string) error
	unreadableBlocks   map[blockAddress]bool
}

// SchedulePowerLoss lets successCount more mutations complete and cuts the power
// during the next one. Restart cancels it.
func (f *FS) SchedulePowerLoss(successCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.powerLossCountdown = successCount + 1
}

// ScheduleKill lets successCount more mutations complete and stops the process
// before the next one. Unsynced writes stay in the cache. Restart cancels it.
func (f *FS) ScheduleKill(successCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.killCountdown = successCount + 1
}

// ScheduleError lets successCount more operations of any kind complete and fails
// the next one with err, such as syscall.EIO. Restart cancels it.
//
// A failed Write stores a prefix of its data, a failed Sync tears or loses the
// dirty blocks while reads still return them, and a failed Commit is applied or not.
func (f *FS) ScheduleError(successCount int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.errorCountdown, f.faults.scheduledError = successCount+1, err
}

// SetErrorInjector calls injectError before each operation, which fails as with
// ScheduleError if the result is not nil. It must not call f. Nil removes it.
func (f *FS) SetErrorInjector(injectError func(operation Operation, path string) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.injectError = injectError
}

// SetFull makes every operation that needs a new block fail with ENOSPC.
// Overwrites of allocated blocks still succeed.
func (f *FS) SetFull(isFull bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults.isFull = isFull
}

// CutPower loses the power now. Each unsynced block is independently kept, lost
// or torn, and each unsynced create, rename and remove is kept or lost.
func (f *FS) CutPower() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.discardUnsyncedState()
}

// IsPoweredOff reports whether the power was lost since the last Restart.
func (f *FS) IsPoweredOff() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults.isPoweredOff
}

// Restart begins a new process: it restores the power, invalidates all open
// handles and locks, and cancels the scheduled faults. Without a preceding power
// loss it models a killed process, whose unsynced writes stay in the cache.
func (f *FS) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.processID++
	clear(f.lockedPaths)
	f.faults = faultState{isFull: f.faults.isFull, injectError: f.faults.injectError, unreadableBlocks: f.faults.unreadableBlocks}
}

// GetOperationCount returns how many operations of one kind were started.
func (f *FS) GetOperationCount(operation Operation) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.operationCounts[operation]
}

func (f *FS) discardUnsyncedState() {
	f.faults.isPoweredOff = true
	for _, change := range f.pendingChanges {
		if f.drawInteger(2) == 0 {
			change.applyTo(f.durableEntries)
		}
	}
	f.pendingChanges = nil
	f.entries = maps.Clone(f.durableEntries)
	for _, path := range listSortedPaths(f.entries) {
		f.crashInode(f.entries[path])
	}
}

// drawInteger returns a pseudorandom integer in [0, limit).
func (f *FS) drawInteger(limit int) int { return int(f.random.Uint64() % uint64(limit)) }

func advanceCountdown(countdown *int) (hasFired bool) {
	if *countdown <= 0 {
		return false
	}
	*countdown--
	return *countdown == 0
}

// runOperation runs apply under the mutex unless a fault interrupts it.
func (f *FS) runOperation(operation Operation, path string, apply func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return wrapPathError(operation, path, f.applyWithFaults(operation, path, apply, nil))
}

// runHandleOperation is runOperation on an open handle. If an injected error
// fails the operation, applyPartially runs instead of apply, unless it is nil.
func (f *FS) runHandleOperation(target *handle, operation Operation, apply func() error, applyPartially func()) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !target.isValid() {
		return wrapPathError(operation, target.path, fs.ErrClosed)
	}
	return wrapPathError(operation, target.path, f.applyWithFaults(operation, target.path, apply, applyPartially))
}

func (f *FS) applyWithFaults(operation Operation, path string, apply func() error, applyPartially func()) error {
	if f.faults.isPoweredOff {
		return ErrPowerLoss
	}
	if f.faults.isKilled || (operation.IsMutation() && advanceCountdown(&f.faults.killCountdown)) {
		f.faults.isKilled = true
		return ErrKilled
	}
	f.operationCounts[operation]++
	if operation.IsMutation() && advanceCountdown(&f.faults.powerLossCountdown) {
		// The operation may complete without its caller learning of it.
		if f.drawInteger(2) == 0 {
			_ = apply()
		}
		f.discardUnsyncedState()
		return ErrPowerLoss
	}
	var injected error
	if advanceCountdown(&f.faults.errorCountdown) {
		injected = f.faults.scheduledError
	} else if f.faults.injectError != nil {
		injected = f.faults.injectError(operation, path)
	}
	if injected == nil {
		return apply()
	}
	if applyPartially != nil {
		applyPartially()
	}
	return injected
}

func wrapPathError(operation Operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation.String(), Path: path, Err: err}
}

// ZeroDurableBlocks zeroes the file at path on the device, and leaves its cached blocks.
func (f *FS) ZeroDurableBlocks(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findInode(path)
	if err != nil {
		return err
	}
	for index := range node.blocks {
		node.blocks[index].durable = nil
	}
	return nil
}
