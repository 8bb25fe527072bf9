package simulator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

type restoreKind int

const (
	restoreData restoreKind = iota
	restoreKeystore
	// restoreFiles and restoreBlocks restore the whole node. After a reboot, nothing on the machine shows it.
	restoreFiles
	restoreBlocks
)

// restoreDisk restores an earlier backup now, or the present state a little later.
func (r *run) restoreDisk(target seat.Index, kind restoreKind) {
	node := r.Nodes[target]
	if r.drawChance(0.5) {
		r.restoreSnapshot(target, kind, drawElement(r, r.seats[target].backups))
		return
	}
	snapshot := node.Disk.Clone()
	r.scheduleStep(r.DrawDuration(0, drawElement(r, []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, time.Second})), func() {
		if r.Nodes[target] == node {
			r.restoreSnapshot(target, kind, snapshot)
		}
	})
}

func (r *run) restoreAllowedNodes(target seat.Index) {
	for index := range r.drawSeats(maxDegradedCount).With(target).All() {
		r.restoreDisk(index, restoreBlocks)
	}
}

func (r *run) restoreSnapshot(target seat.Index, kind restoreKind, snapshot *memfs.FS) {
	if !r.degradeSeat(target) {
		return
	}
	r.Logf("seat %d: restore of kind %d", target, kind)
	node := r.stopNode(target)
	if r.drawChance(0.5) {
		r.seats[target].downUntil = r.now
	}
	if r.drawChance(0.5) {
		node.Reboot()
		if kind >= restoreFiles {
			r.CountMark("undetectable restore")
		}
	}
	if kind == restoreBlocks {
		node.RestoreBlocks(snapshot)
		return
	}
	node.RestoreFiles(snapshot, [][]string{{DataDirectory}, {KeystoreDirectory}, {DataDirectory, KeystoreDirectory}}[kind]...)
}

// swapQuorum lets target and 3 others make progress, and then moves 1 to 3 of them to the
// remaining 3, mostly after a restore. The moved seats are then all that the two quorums share.
func (r *run) swapQuorum(target seat.Index) {
	moved := r.drawSeats(drawElement(r, []int{0, 0, 2, 2})).With(target)
	first := moved
	for first.GetSize() < seat.Threshold {
		first = first.With(r.drawSeat())
	}
	nodes, undo := r.Nodes, r.isolateSide(first)
	var snapshots [seat.Count]*memfs.FS
	for index := range moved.All() {
		snapshots[index] = nodes[index].Disk.Clone()
	}
	r.sendChange(first)
	// The longer delays allow for an election.
	r.scheduleStep(drawElement(r, []time.Duration{r.DrawDuration(0, 20*time.Millisecond), r.DrawDuration(0, 2*time.Second), 3 * time.Second, 4 * time.Second}), func() {
		undo()
		second := seat.Full&^first | moved
		r.scheduleStep(r.DrawDuration(time.Second, 6*time.Second), r.isolateSide(second))
		kind := drawElement(r, []restoreKind{restoreData, restoreFiles, restoreBlocks, restoreBlocks})
		for index := range moved.All() {
			switch {
			case r.Nodes[index] == nodes[index] && r.drawChance(0.9):
				r.restoreSnapshot(index, kind, snapshots[index])
				r.seats[index].downUntil = min(r.seats[index].downUntil, r.now+time.Second)
			case r.drawChance(0.5):
				nodes[index].CutPower()
			}
		}
		if (moved & r.getDegradedSeats()).GetSize() > 1 {
			r.CountMark("several restored seats beside 3 stale ones")
		}
	})
}

// sendChange sends one of the changes that a rollback could undo to one of seats.
func (r *run) sendChange(seats seat.Set) {
	drawElement(r, []func(seat.Set){r.sendRefresh, r.sendRefresh, r.sendCreation, r.sendLifecycleRequest, r.revokeCredential})(seats)
}
