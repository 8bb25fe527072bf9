package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleMembersOfAMinorityAreNotCurrent(t *testing.T) {
	current := SeatStatus{State: NodeCurrent}
	views := []SeatStatus{current, {State: NodeUnreachable, PendingUpdates: 3}, {State: NodeUnreachable}}
	members := []NodeStatus{
		{SeatStatus: current, CertifiedIndex: 20, Seats: views, ShardCount: 1},
		{SeatStatus: current, CertifiedIndex: 10, WaitingFor: "a quorum"},
		{SeatStatus: current, CertifiedIndex: 19},
	}
	mergeGroupStatus(members)
	require.Equal(t, SeatStatus{State: NodeCatchingUp, PendingUpdates: 3}, members[1].SeatStatus)
	require.Equal(t, current, members[2].SeatStatus, "a member with a quorum follows the log through other peers")
}

func TestThreeMembersNeitherHideNorInventAnExpiry(t *testing.T) {
	members := make([]NodeStatus, 7)
	for i := range members {
		member := &members[i]
		member.State, member.CertifiedIndex, member.ShardCount, member.OldestShareAge = NodeCurrent, 100, 1, 24*time.Hour
		member.Seats = slices.Repeat([]SeatStatus{{State: NodeCurrent}}, 7)
		if i < 3 {
			member.CertifiedIndex, member.OldestShareAge, member.Seats[5] = 101, time.Minute, SeatStatus{State: NodeFrozen, Absence: time.Hour}
		} else {
			member.Seats[6] = SeatStatus{State: NodeExpired, Absence: 200 * time.Hour}
		}
	}
	members[6] = NodeStatus{SeatStatus: SeatStatus{State: NodeUnreachable}, Err: errors.New("connection refused")}
	require.Equal(t, 24*time.Hour, mergeGroupStatus(members))
	require.Equal(t, SeatStatus{State: NodeExpired, Absence: 200 * time.Hour}, members[6].SeatStatus)

	members[6], members[5].SeatStatus = members[4], SeatStatus{State: NodeCurrent}
	mergeGroupStatus(members)
	require.Equal(t, SeatStatus{State: NodeCurrent}, members[5].SeatStatus)
}
