package client

import (
	"context"
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Roster lists the member keys of a group, in the fields Version, Keys and Serials.
type Roster = roster.Roster

// FetchRoster returns the group's current roster: the newest that 4 members
// have, verified from the topology's checkpoint.
func (c *Client) FetchRoster(ctx context.Context, group int) (Roster, error) {
	if err := c.checkGroup(ctx, group); err != nil {
		return Roster{}, err
	}
	var answered seat.Set
	_, err := routing.Run(ctx, c.router, routing.Call[Roster]{
		Group: uint16(group), IsWrite: true, QuorumTimeout: c.options.Timeout,
		Send: func(ctx context.Context, node *routing.Node) (Roster, error) {
			return c.router.FollowRoster(ctx, node, math.MaxUint64)
		},
		Collect: func(node *routing.Node, _ Roster) int {
			answered = answered.With(node.GetSeat())
			return seat.Threshold - answered.GetSize()
		},
	})
	if err != nil {
		return Roster{}, err
	}
	return c.router.GetRoster(uint16(group)), nil
}
