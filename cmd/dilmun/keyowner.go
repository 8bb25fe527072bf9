package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

const defaultRecoveryDelay = 7 * 24 * time.Hour

type ownerSetFlags struct {
	Owner         []publicKeyFlag `sep:"none" placeholder:"HEX|FILE|passkey:FILE" help:"An owner, whose signature each signing request needs. Repeat it for up to 4 owners, of which any one signs."`
	RecoveryOwner publicKeyFlag   `placeholder:"HEX|FILE|passkey:FILE" help:"Who can replace the owners after --recovery-delay."`
	RecoveryDelay *time.Duration  `placeholder:"168h" help:"Time during which an owner can cancel a recovery; at least 5m."`
}

// buildSet makes the signers the owners if there is no --owner.
func (f ownerSetFlags) buildSet(signers newOwnerKeyFlags) (client.OwnerSet, error) {
	set := client.OwnerSet{RecoveryOwner: f.RecoveryOwner.encoded}
	for _, owner := range f.Owner {
		set.Owners = append(set.Owners, owner.encoded)
	}
	if f.RecoveryDelay != nil {
		set.RecoveryDelay = *f.RecoveryDelay
	} else if len(set.RecoveryOwner) > 0 {
		set.RecoveryDelay = defaultRecoveryDelay
	}
	for _, key := range signers.NewOwnerKey {
		switch {
		case auth.ContainsOwner(set.ListSigners(), key.encoded):
		case len(f.Owner) == 0:
			set.Owners = append(set.Owners, key.encoded)
		default:
			return set, fmt.Errorf("--new-owner-key has the public key %x, but --owner is %x", key.encoded, set.Owners)
		}
	}
	return set, nil
}

// encodeForCreation returns the owner of new keys and its type. Only a signature proves
// the type of an owner in hex, so a set takes one that does not sign only if statedType is that type.
func (f ownerSetFlags) encodeForCreation(signers newOwnerKeyFlags, statedType client.OwnerType) ([]byte, client.OwnerType, error) {
	set, err := f.buildSet(signers)
	if err != nil {
		return nil, "", err
	}
	if len(set.ListSigners()) == 0 && f.RecoveryDelay == nil {
		return nil, statedType, nil
	}
	owner, err := set.Encode()
	if err != nil {
		return nil, "", err
	}
	if len(set.ListSigners()) == 1 && len(signers.NewOwnerKey) > 0 {
		return owner, statedType, nil
	} else if len(set.ListSigners()) == 1 {
		return owner, cmp.Or(statedType, f.Owner[0].ownerType), nil
	}
	for _, element := range append([]publicKeyFlag{f.RecoveryOwner}, f.Owner...) {
		isSigner := slices.ContainsFunc(signers.NewOwnerKey, func(key privateKeyFlag) bool { return bytes.Equal(key.encoded, element.encoded) })
		if encoded := auth.Owner(element.encoded); encoded.IsPublicKey() && !isSigner && cmp.Or(element.ownerType, statedType) != encoded.GetType() {
			return nil, "", fmt.Errorf("the owner %x is in hex; pass it as a PEM file, or confirm its type with --owner-type %s", element.encoded, encoded.GetType())
		}
	}
	return owner, client.OwnerTypeSet, nil
}

type newOwnerKeyFlags struct {
	NewOwnerKey []privateKeyFlag `sep:"none" placeholder:"FILE|passkey:FILE" help:"Private key of a new owner, in PEM. It signs the request. Repeat it for each."`
}

var errNoNewOwnerKey = errors.New("--new-owner-key is missing: the new owner must sign the request, which proves that it has its private key")

func (f newOwnerKeyFlags) listSigners() (signers []crypto.Signer) {
	for _, key := range f.NewOwnerKey {
		signers = append(signers, key.signer)
	}
	return signers
}

type keySetOwnerCommand struct {
	keyArgument
	newOwnerKeyFlags
	ownerSetFlags
	RemoveRecoveryOwner bool `help:"Leave the key without a recovery owner. A key that has one needs this flag or --recovery-owner."`
	ownerKeyFlags
}

func (c *keySetOwnerCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	set, err := c.buildSet(c.newOwnerKeyFlags)
	if err != nil {
		return err
	}
	if set.RemoveRecoveryOwner = c.RemoveRecoveryOwner; c.RemoveRecoveryOwner && len(set.RecoveryOwner) > 0 {
		return errors.New("--recovery-owner and --remove-recovery-owner cannot be used together")
	}
	if len(c.NewOwnerKey) == 0 && !auth.ContainsOwner(set.Owners, c.OwnerKey.encoded) {
		return errNoNewOwnerKey
	}
	key, err := sdk.SetOwners(ctx, c.KeyID, set, c.OwnerKey.signer, c.listSigners()...)
	if err != nil && strings.Contains(err.Error(), "remove_recovery_owner") {
		err = fmt.Errorf("%w\nKeep it with --recovery-owner and --recovery-delay, or pass --remove-recovery-owner.", err) //nolint:staticcheck // The second line is a sentence.
	}
	return app.printKey(key, err)
}

type keyRecoverCommand struct {
	keyArgument
	RecoveryKey privateKeyFlag `required:"" placeholder:"FILE|passkey:FILE" help:"Private key of the key's recovery owner, in PEM."`
	newOwnerKeyFlags
}

func (c *keyRecoverCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	if len(c.NewOwnerKey) == 0 {
		return errNoNewOwnerKey
	}
	return app.printKey(sdk.StartRecovery(ctx, c.KeyID, c.RecoveryKey.signer, c.listSigners()...))
}

type keyCancelRecoveryCommand struct {
	keyArgument
	ownerKeyFlags
}

func (c *keyCancelRecoveryCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	return app.printKey(sdk.CancelRecovery(ctx, c.KeyID, c.OwnerKey.signer))
}
