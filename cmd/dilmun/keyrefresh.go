package main

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// A node that has just started takes part in a later attempt.
const (
	refreshAttemptCount    = 3
	refreshAttemptInterval = 3 * time.Second
)

type keyRefreshCommand struct{ keyArgument }

// Run fails if the refresh has omitted a node that runs, because its operator would take that node for healed.
func (c *keyRefreshCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	key, err := sdk.RefreshKey(ctx, c.KeyID)
	for attempt := 1; attempt < refreshAttemptCount && err == nil && len(key.UnhealedRunningNodes) > 0; attempt++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(refreshAttemptInterval):
			key, err = sdk.RefreshKey(ctx, c.KeyID)
		}
	}
	if err := app.printKey(key, err); err != nil || len(key.UnhealedRunningNodes) == 0 {
		return err
	}
	return apierror.SetOutcome(apierror.New(apierror.Unavailable,
		"epoch %d is saved, but nodes %v run and took no part, so an earlier copy of them still gives their shares; follow their remedies in `dilmun status`, and repeat the command",
		key.Epoch, key.UnhealedRunningNodes), apierror.OutcomeUnknown)
}
