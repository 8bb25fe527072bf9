package main

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/client"
)

type keyFindCommand struct {
	Scheme schemeFlag `required:"" placeholder:"S" help:"ed25519, bip340 or ecdsa-secp256k1."`
	Label  string     `required:"" placeholder:"TEXT" help:"The label that the key was created with."`
}

func (c *keyFindCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	key, err := sdk.FindKey(ctx, c.Scheme.scheme, c.Label)
	if err != nil {
		return err
	}
	return app.printKeys([]client.Key{*key})
}
