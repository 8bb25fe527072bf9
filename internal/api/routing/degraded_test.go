package routing_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestDegradedMembersAreAskedLast(t *testing.T) {
	current, degraded := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}, seat.NewSet(0, 1, 2)
	router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }, GetDegradedSeats: func(uint16) seat.Set { return degraded }})
	defer router.Close()
	for range 10 {
		var asked []seat.Index
		_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
			Send: func(context.Context, *routing.Node) (struct{}, error) { return struct{}{}, nil },
			Collect: func(node *routing.Node, _ struct{}) int {
				asked = append(asked, node.GetSeat())
				return min(seat.Count-len(asked), 1)
			},
		})
		require.NoError(t, err)
		require.Equal(t, degraded, seat.NewSet(asked[seat.Threshold:]...))
	}
}
