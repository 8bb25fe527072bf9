package client

import (
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// LeaseDrain makes a node report IsDraining for 7 minutes, or until its process ends. leaseID is a request ID.
// The node may have the lease even after an error. `dilmun node drain` also checks that the node may stop.
func (c *Client) LeaseDrain(ctx context.Context, node int, leaseID string) error {
	return c.sendDrainRequest(ctx, auth.LeaseDrain, node, leaseID)
}

// CancelDrain ends a lease of LeaseDrain, if the node has it.
func (c *Client) CancelDrain(ctx context.Context, node int, leaseID string) error {
	return c.sendDrainRequest(ctx, auth.CancelDrain, node, leaseID)
}

func (c *Client) sendDrainRequest(ctx context.Context, operation auth.Operation, number int, leaseID string) error {
	request := &auth.Request{Operation: operation, RequestID: leaseID, Node: new(uint32(number))}
	if err := c.authorizeRequest(request, nil); err != nil {
		return err
	}
	message := &dilmunv1.DrainRequest{Authorization: apiwire.EncodeAuthorization(request), Node: *request.Node}
	_, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.DrainResponse, error) {
		if operation == auth.CancelDrain {
			return node.Cluster.CancelDrain(ctx, message)
		}
		return node.Cluster.LeaseDrain(ctx, message)
	})
	return err
}
