package client

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// homeIDFormat begins a generated request ID that names the home group of its creation. Owners sign a creation before it
// is sent, and their callers pass on only its ID. The hash of another ID could select a group without a quorum.
const homeIDFormat = auth.GeneratedIDPrefix + "home-%d:"

// parseHomeGroup returns the home group that the request's ID names, or nil. A label has its own home.
func parseHomeGroup(request *auth.Request) *uint16 {
	var home uint16
	if _, err := fmt.Sscanf(request.RequestID, homeIDFormat, &home); err != nil || request.Label != "" {
		return nil
	}
	return &home
}

// assignHomeGroup gives a creation without a label a request ID that names a group with a quorum as its home.
func (c *Client) assignHomeGroup(ctx context.Context, request *auth.Request) error {
	selection := newCreation(c, *request)
	home, err := selection.selectHomeGroup(ctx, selection.listHomeGroups(0))
	if err == nil {
		request.RequestID, request.HomeGroup = fmt.Sprintf(homeIDFormat, *home)+rand.Text(), home
	}
	return err
}
