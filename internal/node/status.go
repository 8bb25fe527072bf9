package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The conditions that a member cannot report itself.
const (
	// StateStorageFailed is the state of a node whose stores are closed after an error.
	StateStorageFailed member.State = "storage_failed"
	// AlertStorageFailed accompanies StateStorageFailed.
	AlertStorageFailed member.AlertName = "storage_failed"
	// AlertControlPlaneStalled means that the status is old, usually because a disk write does not return.
	AlertControlPlaneStalled member.AlertName = "control_plane_stalled"
)

// stallTimeout is the age of the status at which AlertControlPlaneStalled is raised.
const stallTimeout = 10 * time.Second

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
	d.logAlertChanges(d.snapshot.Load().status.Alerts, snapshot.status.Alerts)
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

// describeFailure keeps the last known totals, and forgets the peers, which this node no longer receives heartbeats from.
func (d *driver) describeFailure() member.Status {
	status := d.getStatus()
	for i := range seat.Full.All() {
		status.Seats[i].State = member.StateUnreachable
	}
	status.Seats[d.seat].State = StateStorageFailed
	status.Leader = -1
	status.WaitingFor = "working storage: " + d.lastError.Error()
	status.Remedy = fmt.Sprintf("free disk space or repair the disk; the node reopens its stores every %s", d.reopenInterval)
	status.Alerts = []member.Alert{{Name: AlertStorageFailed, Message: d.lastError.Error()}}
	return status
}

// getStatus returns the last published status without waiting for the driver's goroutine.
func (d *driver) getStatus() member.Status {
	snapshot := d.snapshot.Load()
	status, age := snapshot.status, time.Since(snapshot.time)
	if status.ShardCount > 0 {
		status.OldestShareAge += age
	}
	if age >= stallTimeout {
		message := fmt.Sprintf("the control plane has not run for %s", age.Round(time.Second))
		status.Alerts = append(slices.Clip(status.Alerts), member.Alert{Name: AlertControlPlaneStalled, Message: message})
		status.WaitingFor, status.Remedy = "the disk: "+message, "check the latency of the disks; restart the node if it persists"
	}
	return status
}
