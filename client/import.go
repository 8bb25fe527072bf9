package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletsecret"
)

// ImportInput is an existing private key, as a wallet exports it.
type ImportInput struct {
	Scheme Scheme
	// PrivateKey is hex with or without 0x, which for Ed25519 is the seed, or a BIP-39 mnemonic in English. For secp256k1
	// it may also be WIF or an xprv, and for Ed25519 a Solana keypair in Base58 or as a JSON array.
	PrivateKey string
	// Path, such as m/44'/60'/0'/0/0, selects the key of a mnemonic, which requires it, or of an xprv.
	// For an xprv that is no master key it is relative, such as 0/5.
	Path string
	// Passphrase is that of a mnemonic, if it has one.
	Passphrase string
	// ChainCode is the BIP-32 chain code of a secp256k1 key in hex or WIF. Without one, the key gets a new one.
	ChainCode []byte
	// Label is required. It names the key as in CreateOptions, and makes a repetition safe.
	Label string
	// Namespace replaces that of the Client.
	Namespace string
	// Owner and OwnerType are as in CreateOptions. No owner signs an import.
	Owner     []byte
	OwnerType OwnerType
}

// Import is a valid ImportInput. It holds the private key until Erase.
type Import struct {
	secret           *walletsecret.Secret
	scheme           Scheme
	label, namespace string
	owner            auth.Owner
	ownerType        OwnerType
}

// ParseImport checks an input and derives its key, without the network. No error quotes a private key.
func ParseImport(input ImportInput) (*Import, error) {
	secret, err := walletsecret.Parse(walletsecret.Export{Scheme: input.Scheme, PrivateKey: input.PrivateKey, Path: input.Path, Passphrase: input.Passphrase, ChainCode: input.ChainCode})
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	parsed := &Import{secret: secret, scheme: input.Scheme, label: input.Label, namespace: input.Namespace, owner: slices.Clone(input.Owner), ownerType: input.OwnerType}
	lookup := parsed.buildRequest("")
	lookup.RequestID, lookup.FindOnly = auth.GeneratedIDPrefix, true
	switch {
	case input.Label == input.PrivateKey || parsed.isPrivateKey(input.Label):
		err = apierror.New(apierror.InvalidArgument, "label is the private key, and members log each label")
	case parsed.isPrivateKey(hex.EncodeToString(input.Owner)):
		err = apierror.New(apierror.InvalidArgument, "owner is the private key, and members log each owner")
	case input.Namespace == input.PrivateKey || parsed.isPrivateKey(input.Namespace):
		err = apierror.New(apierror.InvalidArgument, "namespace is the private key, and members log each namespace")
	case !slices.Contains([]OwnerType{"", OwnerEd25519, OwnerP256, OwnerPasskey, OwnerTypeSet}, input.OwnerType):
		err = apierror.New(apierror.InvalidArgument, "owner_type is unknown, expected %q, %q, %q or %q", OwnerEd25519, OwnerP256, OwnerPasskey, OwnerTypeSet)
	default:
		err = cmp.Or(lookup.ValidateBody(), lookup.CheckOwnerType(), lookup.Owner.CheckPasskeys())
	}
	if err != nil {
		parsed.Erase()
		return nil, err
	}
	return parsed, nil
}

// isPrivateKey reports whether text is the imported key, in any form that needs no path.
func (i *Import) isPrivateKey(text string) bool {
	other, err := walletsecret.Parse(walletsecret.Export{Scheme: i.scheme, PrivateKey: text})
	if err != nil {
		return false
	}
	other.Scalar.Erase()
	return slices.Equal(other.PublicKey, i.secret.PublicKey)
}

// Erase zeroes the private key. ImportKeys refuses the Import afterwards.
func (i *Import) Erase() { i.secret.Scalar.Erase() }

// buildRequest returns the fields that the lookup and the creation share.
func (i *Import) buildRequest(defaultNamespace string) auth.Request {
	return auth.Request{
		Operation: auth.CreateKey, Scheme: i.scheme, Count: 1, BatchSize: 1, Label: i.label, Owner: i.owner, OwnerType: i.ownerType,
		Namespace: cmp.Or(i.namespace, defaultNamespace), Import: &auth.Import{PublicKey: i.secret.PublicKey, ChainCode: i.secret.ChainCode},
	}
}

// ImportResult has either Key or Err.
type ImportResult struct {
	Key *Key
	// Err is CodeConflict if the label has another key, chain code or first owner, and CodeKeyDeleted or CodeKeyDisabled as for CreateKey.
	// It is CodeNoQuorum if the label's key is in a shard that is declared lost, or if one of several groups has
	// had no quorum for the stall timeout. Repeat that key once the group is back.
	Err error
}

// ImportOptions are the optional parameters of ImportKeys.
type ImportOptions struct {
	// OnProgress receives consecutive results, in order, with the index of the first. ImportKeys then returns none.
	OnProgress func(firstIndex int, results []ImportResult)
	// StallTimeout ends the call if no key gets a result, or the answer to its first lookup, for so long. The default is 20 s.
	StallTimeout time.Duration
	// OnStall receives each retryable error while no key has got a result for 1 s, as when a member is down. Calls may overlap.
	OnStall func(error)
}

// ImportKey imports one key. See ImportKeys.
func (c *Client) ImportKey(ctx context.Context, input ImportInput) (*Key, error) {
	ticket, err := c.admitImport(1)
	if err != nil {
		return nil, err
	}
	defer ticket.release(ctx)
	parsed, err := ParseImport(input)
	if err != nil {
		return nil, err
	}
	defer parsed.Erase()
	results, err := c.importAdmitted(ctx, ticket, []*Import{parsed}, ImportOptions{})
	if err != nil {
		return nil, err
	}
	return results[0].Key, results[0].Err
}

// ImportKeys stores existing keys, which keep their public keys and addresses. No server learns them. It needs the
// role import, and a group whose 7 members all run. It returns one result per key. After an error or
// a crash some keys may exist; repeat the call, which returns those and imports the others.
// Concurrent calls share their requests. Those of up to 64 keys may have 1,024 keys in progress. The larger ones may have
// 4,096 per group, and each has at most 3,072. Further large calls wait, up to 16,384 keys per group in all.
// A call beyond these limits gets CodeOverloaded at once, and so do the waiting ones.
func (c *Client) ImportKeys(ctx context.Context, imports []*Import, options ImportOptions) ([]ImportResult, error) {
	ticket, err := c.admitImport(len(imports))
	if err != nil {
		return nil, err
	}
	defer ticket.release(ctx)
	return c.importAdmitted(ctx, ticket, imports, options)
}

func (c *Client) importAdmitted(ctx context.Context, ticket *importTicket, imports []*Import, options ImportOptions) (results []ImportResult, err error) {
	if index := slices.IndexFunc(imports, func(i *Import) bool { return i == nil || i.secret == nil || i.secret.Scalar.GetCurve() == 0 }); index >= 0 {
		return nil, apierror.New(apierror.InvalidArgument, "imports[%d] is no result of ParseImport, or is erased", index)
	}
	if slices.ContainsFunc(imports, func(i *Import) bool { return i.namespace == "" }) {
		if _, err := c.ResolveNamespace(ctx); err != nil {
			// Nothing has been sent.
			return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
		}
	}
	if options.OnProgress == nil {
		options.OnProgress = func(_ int, batch []ImportResult) { results = append(results, batch...) }
	}
	options.StallTimeout = cmp.Or(options.StallTimeout, batchRetryTimeout)
	if err := newImporter(c, options, len(imports)).importAll(ctx, ticket, imports); err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return results, nil
}
