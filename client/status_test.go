package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleMembersOfAMinorityAreNotCurrent(t *testing.T) {
	current := SeatStatus{State: NodeCurrent}
	views := []SeatStatus{current, {State: NodeUnreachable, PendingUpdates: 3}, {State: NodeUnreachable}}
	members := []NodeStatus{
		{SeatStatus: current, CertifiedIndex: 20, Seats: views},
		{SeatStatus: current, CertifiedIndex: 10, WaitingFor: "a quorum"},
		{SeatStatus: current, CertifiedIndex: 19},
	}
	mergeGroupStatus(members)
	require.Equal(t, SeatStatus{State: NodeCatchingUp, PendingUpdates: 3}, members[1].SeatStatus)
	require.Equal(t, current, members[2].SeatStatus, "a member with a quorum follows the log through other peers")
}
