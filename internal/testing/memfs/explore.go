package memfs

import (
	"fmt"
	"syscall"
)

// Fault is one way to interrupt a process.
type Fault uint8

// The faults that ExploreFaults injects.
const (
	// PowerLoss cuts the power during one mutation.
	PowerLoss Fault = iota
	// ProcessKill stops the process before one mutation and keeps the cache.
	ProcessKill
	// IOError fails one operation of any kind with EIO.
	IOError
	// DiskFull fails one operation of any kind with ENOSPC.
	DiskFull
	faultCount
)

// FaultCase identifies one run of ExploreFaults.
type FaultCase struct {
	Fault Fault
	// Step is the number of operations that complete before the fault.
	Step int
	Seed uint64
}

// String describes the case for a failure message.
func (c FaultCase) String() string {
	name := [...]string{"power loss", "process kill", "EIO", "ENOSPC"}[c.Fault]
	return fmt.Sprintf("%s at step %d with seed %d", name, c.Step, c.Seed)
}

// ExploreFaults runs a workload once for every fault, every operation of the
// workload and each of seedCount seeds, each time on a new clone of f.
//
// After each run that reached its fault, it restarts the clone and calls verify
// with it. The cache is intact then, unless the fault was a power loss. It
// returns the number of such runs.
func (f *FS) ExploreFaults(seedCount int, runWorkload func(*FS), verify func(*FS, FaultCase)) (runCount int) {
	for fault := range faultCount {
		for seed := range uint64(seedCount) {
			for step := 0; ; step++ {
				cloned := f.Clone()
				cloned.SetSeed(seed<<32 | uint64(step))
				cloned.scheduleFault(fault, step)
				runWorkload(cloned)
				if cloned.hasScheduledFault() {
					break
				}
				cloned.Restart()
				verify(cloned, FaultCase{Fault: fault, Step: step, Seed: seed})
				runCount++
			}
		}
	}
	return runCount
}

func (f *FS) scheduleFault(fault Fault, step int) {
	switch fault {
	case PowerLoss:
		f.SchedulePowerLoss(step)
	case ProcessKill:
		f.ScheduleKill(step)
	case IOError:
		f.ScheduleError(step, syscall.EIO)
	default:
		f.ScheduleError(step, errNoSpace)
	}
}

func (f *FS) hasScheduledFault() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults.powerLossCountdown+f.faults.killCountdown+f.faults.errorCountdown > 0
}
