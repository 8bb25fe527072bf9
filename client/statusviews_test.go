package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The remedy of a frozen node is another replacement.
func TestNewMachineIsNotShownWithTheStateOfTheReplacedOne(t *testing.T) {
	reporters := slices.Repeat([]NodeStatus{{Seats: slices.Repeat([]SeatStatus{{State: NodeFrozen}}, seat.Count)}}, seat.Count-1)
	for own, expected := range map[NodeState]NodeState{NodeRejoining: NodeRejoining, NodeCurrent: NodeFrozen, NodeUnreachable: NodeFrozen} {
		status := NodeStatus{State: own}
		status.mergeViews(0, reporters)
		require.Equal(t, expected, status.State)
	}
}
