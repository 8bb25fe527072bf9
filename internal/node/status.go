package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The conditions that a member cannot report itself.
const (
	// AlertStorageFailed accompanies member.StateStorageFailed.
	AlertStorageFailed member.AlertName = "storage_failed"
	// StateStalled is the state of a node whose control plane does not run, usually because a disk write does not return.
	StateStalled member.State = "stalled"
	// AlertControlPlaneStalled accompanies StateStalled.
	AlertControlPlaneStalled member.AlertName = "control_plane_stalled"
)

// stallTimeout is the age of the status from which it says nothing about the present.
const stallTimeout = 3 * time.Second

// statusSnapshot is immutable once published.
type statusSnapshot struct {
	time   time.Time
	status member.Status
}

// publishStatus runs on the driver's goroutine.
func (d *driver) publishStatus() {
	snapshot := &statusSnapshot{time: time.Now()}
	if d.plane != nil {
		snapshot.status = d.plane.GetStatus()
	} else {
		snapshot.status = d.describeFailure()
	}
	// The previous alerts include a stall, whose end is thereby logged.
	d.logAlertChanges(d.getStatus().Alerts, snapshot.status.Alerts)
	d.snapshot.Store(snapshot)
}

// logAlertChanges logs each alert that was raised, names other nodes than before, or was cleared.
func (d *driver) logAlertChanges(previous, current []member.Alert) {
	for _, alert := range current {
		isLogged := slices.ContainsFunc(previous, func(other member.Alert) bool {
			// The message of AlertRefreshOverdue holds an age, and changes every second.
			return other == alert || other.Name == alert.Name && alert.Name == member.AlertRefreshOverdue
		})
		if !isLogged {
			d.logger.Warn("alert raised", "alert", alert.Name, "message", alert.Message)
		}
	}
	for _, alert := range previous {
		if !slices.ContainsFunc(current, func(other member.Alert) bool { return other.Name == alert.Name }) {
			d.logger.Info("alert cleared", "alert", alert.Name)
		}
	}
}

// overrideState keeps the last known totals of status, and discards what
// depends on heartbeats, which this node no longer processes.
func (d *driver) overrideState(status *member.Status, state member.State, alert member.Alert) {
	for i := range seat.Full.All() {
		status.Seats[i].State = member.StateUnreachable
	}
	status.Seats[d.seat].State, status.Leader, status.Alerts = state, -1, []member.Alert{alert}
	status.Recovery = recovery.Status{}
}

func (d *driver) describeFailure() member.Status {
	status := d.getStatus()
	d.overrideState(&status, member.StateStorageFailed, member.Alert{Name: AlertStorageFailed, Message: d.lastError.Error()})
	status.WaitingFor = "working storage: " + d.lastError.Error()
	status.Remedy = fmt.Sprintf("free disk space or repair the disk; the node reopens its stores every %s", d.reopenInterval)
	if d.rescueError != nil {
		status.Remedy = "do not stop the node, whose memory may have the only copy of its shares; " +
			"free space in its rescue_directory or repair that, and then follow the next remedy"
	} else if errors.Is(d.lastError, errMissingFiles) || errors.Is(d.lastError, vfs.ErrUnlinked) {
		status.Remedy = "put the files back at their paths; or if you moved them, configure their new paths and restart the node; " +
			"or if they were removed, restart the node, which restores them from its rescue_directory or its peers"
	}
	return status
}

// getStatus returns the last published status without waiting for the driver's
// goroutine. A status that this goroutine has not renewed is never StateCurrent.
func (d *driver) getStatus() member.Status {
	snapshot := d.snapshot.Load()
	status, age := snapshot.status, time.Since(snapshot.time)
	if status.ShardCount > 0 {
		status.OldestShareAge += age
	}
	// After a storage error, the status is renewed only by an attempt to reopen the stores.
	if age >= stallTimeout && status.Seats[d.seat].State != member.StateStorageFailed {
		message := fmt.Sprintf("the control plane has not run for %s", age.Round(time.Second))
		d.overrideState(&status, StateStalled, member.Alert{Name: AlertControlPlaneStalled, Message: message})
		status.WaitingFor = "the disk: " + message
		status.Remedy = "check the volumes of the data directory and the keystore; the node continues when their writes return"
	}
	return status
}
