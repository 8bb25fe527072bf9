package routing

import (
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ProbeQuorum returns nil once 4 members of a group have answered that they serve. It changes nothing, and fails when a
// write with these values of Call.QuorumTimeout and Call.HasAlternative would. So a caller can select a group before it sends a change.
func (r *Router) ProbeQuorum(ctx context.Context, group uint16, timeout time.Duration, hasAlternative bool) error {
	var serving seat.Set
	_, err := Run(ctx, r, Call[struct{}]{
		Group: group, IsWrite: true, QuorumTimeout: timeout, HasAlternative: hasAlternative, InitialWidth: seat.Threshold, settled: &serving,
		Send: func(ctx context.Context, node *Node) (struct{}, error) {
			response, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
			if err == nil && !response.GetIsServing() {
				err = apierror.New(apierror.Unavailable, "the member is not in service")
			}
			return struct{}{}, err
		},
		Collect: func(node *Node, _ struct{}) (missingCount int) {
			serving = serving.With(node.GetSeat())
			return seat.Threshold - serving.GetSize()
		},
	})
	return err
}
