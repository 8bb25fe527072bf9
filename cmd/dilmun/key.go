package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/dilmun-keyvault/dilmun/client"
)

type keyCommand struct {
	Create         keyCreateCommand         `cmd:"" help:"Create keys."`
	Import         keyImportCommand         `cmd:"" help:"Import existing private keys, which keep their addresses."`
	Get            keyOperationCommand      `cmd:"" help:"Show a key."`
	Find           keyFindCommand           `cmd:"" help:"Show the key that has a label."`
	Derive         keyDeriveCommand         `cmd:"" help:"Show the public key, addresses and xpub of a derived or Taproot key."`
	List           keyListCommand           `cmd:"" help:"List keys."`
	Refresh        keyRefreshCommand        `cmd:"" help:"Refresh a key's shard now."`
	Disable        keyOperationCommand      `cmd:"" help:"Stop a key from signing."`
	Enable         keyOperationCommand      `cmd:"" help:"Let a disabled key sign again."`
	Delete         keyDeleteCommand         `cmd:"" help:"Disable a key now, and delete it after a delay."`
	CancelDeletion keyOperationCommand      `cmd:"" aliases:"cancel" help:"Cancel a pending deletion. The key stays disabled."`
	SetOwner       keySetOwnerCommand       `cmd:"" help:"Give a key an owner, or replace all its owners."`
	Recover        keyRecoverCommand        `cmd:"" help:"As the recovery owner, replace a key's owners after its recovery delay."`
	CancelRecovery keyCancelRecoveryCommand `cmd:"" help:"As an owner, cancel a pending recovery."`
	Delegate       keyDelegateCommand       `cmd:"" help:"As an owner, let a session key sign for a limited time."`
	RevokeSessions keyRevokeSessionsCommand `cmd:"" help:"As an owner, end all sessions of a key."`
}

// schemeFlag is a scheme name in any letter case.
type schemeFlag struct{ scheme client.Scheme }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *schemeFlag) UnmarshalText(text []byte) (err error) {
	f.scheme, err = client.ParseScheme(strings.ToLower(string(text)))
	return err
}

type keyCreateCommand struct {
	Scheme schemeFlag `required:"" placeholder:"S" help:"ed25519, bip340 or ecdsa-secp256k1."`
	Count  int        `default:"1" help:"Number of keys."`
	ownerSetFlags
	newOwnerKeyFlags
	OwnerType string `placeholder:"T" help:"ed25519 or p256: the type of an --owner in hex."`
	Label     string `placeholder:"TEXT" help:"A permanent name for one key, such as a user ID, by which any credential finds it."`
	RequestID string `placeholder:"ID" help:"Makes the command idempotent: a repetition prints the same keys in the same order. With --label, it labels the key that it names."`
	Group     *int   `placeholder:"G" help:"Put all keys into this group."`
	namespaceFlag
}

func (c *keyCreateCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	owner, ownerType, err := c.encodeForCreation(c.newOwnerKeyFlags, client.OwnerType(strings.ToLower(c.OwnerType)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	bar := app.newProgressBar(max(c.Count, 1), "creating keys")
	createdCount := 0
	var sorter batchSorter
	_, err = c.selectNamespace(sdk).CreateKeys(ctx, c.Scheme.scheme, c.Count, client.CreateOptions{
		RequestID: c.RequestID, Label: c.Label, Group: c.Group, DiscardKeys: true,
		Owner: owner, OwnerType: ownerType, OwnerSigners: c.listSigners(),
		OnProgress: func(firstIndex int, keys []client.Key) {
			// Without a request ID, no repetition could print a batch that waits behind a failed one.
			if c.RequestID != "" {
				keys = sorter.addBatch(firstIndex, keys)
			}
			// A failure to draw the bar does not affect the keys.
			_ = bar.Clear()
			if err := app.printKeys(keys); err != nil {
				cancel(err)
			}
			createdCount += len(keys)
			_ = bar.Add(len(keys))
		},
	})
	_ = bar.Clear()
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	if err != nil && strings.Contains(err.Error(), "owner_type") {
		return fmt.Errorf("%w\nGive the owner's type with --owner-type, or its public key as a PEM file.", err) //nolint:staticcheck // The second line is a sentence.
	}
	if err != nil && createdCount > 0 {
		remedy := "`dilmun key list` shows them. With --request-id, a repeated command resumes."
		if c.RequestID != "" {
			remedy = "Repeat the command to print all keys and to create the missing ones."
		}
		return fmt.Errorf("stopped after %d of %d keys: %w\nFurther keys may exist that were not printed. %s", createdCount, c.Count, err, remedy)
	}
	return err
}

type keyArgument struct {
	KeyID string `arg:"" name:"key-id" help:"The key's ID."`
}

// keyOperations holds, by name, the commands whose only argument is a key.
var keyOperations = map[string]func(*client.Client, context.Context, string) (*client.Key, error){
	"get":             (*client.Client).GetKey,
	"disable":         (*client.Client).DisableKey,
	"enable":          (*client.Client).EnableKey,
	"cancel-deletion": (*client.Client).CancelDeletion,
}

type keyOperationCommand struct{ keyArgument }

func (c *keyOperationCommand) Run(ctx context.Context, app *application, sdk *client.Client, parsed *kong.Context) error {
	return app.printKey(keyOperations[parsed.Selected().Name](sdk, ctx, c.KeyID))
}

type keyFindCommand struct {
	Scheme schemeFlag `required:"" placeholder:"S" help:"ed25519, bip340 or ecdsa-secp256k1."`
	Label  string     `required:"" placeholder:"TEXT" help:"The label that the key was created with."`
	namespaceFlag
}

func (c *keyFindCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	key, err := c.selectNamespace(sdk).FindKey(ctx, c.Scheme.scheme, c.Label)
	if err != nil {
		return err
	}
	return app.printKeys([]client.Key{*key})
}

type keyDeleteCommand struct {
	keyArgument
	Delay time.Duration `default:"168h" help:"Time during which the deletion can be cancelled; at least 5m."`
	ownerKeyFlags
}

func (c *keyDeleteCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	return app.printKey(sdk.ScheduleDeletion(ctx, c.KeyID, c.Delay, c.OwnerKey.signer))
}

type keyListCommand struct {
	PageSize  int    `placeholder:"N" help:"Print one page of at most N keys, and then the token of the next. The default is to print all keys."`
	PageToken string `placeholder:"T" help:"Continue after the page that printed this token."`
	namespaceFlag
	Group *int `placeholder:"G" help:"List only this group, which needs no other."`
}

func (c *keyListCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	for token := c.PageToken; ; {
		page, err := c.selectNamespace(sdk).ListKeys(ctx, client.ListOptions{PageToken: token, PageSize: c.PageSize, Group: c.Group})
		if err != nil {
			return err
		}
		token = page.NextPageToken
		if err := app.printKeys(page.Keys); err != nil || token == "" {
			return err
		}
		if c.PageSize != 0 {
			return app.printResult(object{"next_page_token": token}, "More keys follow: --page-token %s", token)
		}
	}
}

type keyDeriveCommand struct {
	keyArgument
	derivationFlags
	BitcoinPrefix string `default:"bc" enum:"bc,tb,bcrt" help:"Bitcoin network: bc (mainnet), tb (testnet, signet) or bcrt (regtest)."`
}

func (c *keyDeriveCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	key, err := sdk.GetKey(ctx, c.KeyID)
	if err != nil {
		return err
	}
	derivation := c.getDerivation()
	publicKey, err := key.DerivePublicKey(derivation)
	if err != nil {
		return err
	}
	options := client.AddressOptions{Path: derivation.Path, MerkleRoot: derivation.MerkleRoot, BitcoinPrefix: c.BitcoinPrefix}
	addresses, err := key.DeriveAddresses(options)
	if err != nil {
		return err
	}
	result := object{"key_id": key.ID, "public_key": hexBytes(publicKey), "addresses": addresses}
	var xpub string
	if key.Scheme != client.Ed25519 {
		if xpub, err = key.DeriveXpub(options); err != nil {
			return err
		}
		result["xpub"] = xpub
	}
	return app.printResult(result, "%s", formatFields(append([]field{{"public key", hexBytes(publicKey).String()}, {"xpub", xpub}}, listAddressFields(addresses)...)))
}
