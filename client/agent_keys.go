package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// prepareCreation refuses the fields that the Client sets for each batch, and lets request pass validation with any count.
// It sets the batch size of the statement that owners sign.
func (a *Agent) prepareCreation(ctx context.Context, request *auth.Request) (err error) {
	switch {
	case request.Count > a.maxCreateCount:
		return apierror.New(apierror.InvalidArgument, "count is %d, expected 1 to %d through the agent", request.Count, a.maxCreateCount)
	case request.BatchSize != 0 || request.BatchIndex != 0 || request.HomeGroup != nil || request.KnownGroupCount != 0 || request.AllowRedirect ||
		request.ExpiresAtMS != 0 && len(request.NewOwnerSignatures) == 0:
		return apierror.New(apierror.InvalidArgument,
			"the agent sets batch_size, batch_index, home_group, known_group_count and allow_redirect of a creation itself, and expires_at_ms unless owners sign it; omit them")
	case request.Import != nil:
		return apierror.New(apierror.InvalidArgument, "imported is set, but the agent makes the steps of an import itself; call ImportKeys")
	case request.FindOnly && request.HasGroup:
		return apierror.New(apierror.InvalidArgument, "find_only selects a key by its scheme and label alone; omit group")
	}
	if request.Label != "" && request.RequestID == "" {
		request.RequestID = auth.GeneratedIDPrefix + rand.Text()
	}
	request.BatchSize, request.HomeGroup = min(request.Count, auth.MaxCreateCount), parseHomeGroup(request)
	request.Namespace, err = a.getClient(request.Namespace).ResolveNamespace(ctx)
	return err
}

// getClient returns the client for the namespace in a message, which may be empty.
func (a *Agent) getClient(namespace string) *Client {
	if namespace == "" {
		return a.client
	}
	return a.client.WithNamespace(namespace)
}

// setUnknownOutcome gives an outcome to each error of a change.
func setUnknownOutcome(err error) error {
	if apierror.IsRejected(err) {
		return err
	}
	return apierror.SetOutcome(err, apierror.OutcomeUnknown)
}

// encodeKeys omits a chain code that only one member reported, from which the caller must not derive addresses.
func encodeKeys(keys ...Key) []*dilmunv1.Key {
	messages := make([]*dilmunv1.Key, len(keys))
	for i, key := range keys {
		messages[i] = &dilmunv1.Key{
			KeyId: key.ID, Scheme: key.Scheme.String(), PublicKey: key.PublicKey, HasOddY: apiwire.HasOddY(key.Scheme, key.root.PublicKey),
			Epoch: key.Epoch, State: string(key.State), Owner: key.Owner, OwnerType: string(key.OwnerType), IsImported: key.IsImported, Namespace: key.Namespace,
			UnhealedNodes: encodeNodes(key.UnhealedNodes), UnhealedRunningNodes: encodeNodes(key.UnhealedRunningNodes),
		}
		if key.IsConfirmed {
			messages[i].ChainCode, messages[i].Origin, messages[i].SessionGeneration = key.root.ChainCode, apiwire.EncodeOrigin(key.root.Origin), key.sessionGeneration
		}
		if key.Recovery != nil {
			messages[i].PendingOwner, messages[i].RecoverAtMs = key.Recovery.Owner, key.Recovery.RecoverAt.UnixMilli()
		}
		if !key.DeleteAt.IsZero() {
			messages[i].DeleteAtMs = key.DeleteAt.UnixMilli()
		}
	}
	return messages
}

// CreateKeys implements dilmunv1connect.KeyServiceHandler.
func (a *Agent) CreateKeys(ctx context.Context, message *dilmunv1.CreateKeysRequest) (*dilmunv1.CreateKeysResponse, error) {
	request, err := a.decodeRequest(ctx, auth.CreateKey, message)
	if err != nil {
		return nil, setUnknownOutcome(err)
	}
	if request.FindOnly {
		key, err := a.getClient(request.Namespace).FindKey(ctx, request.Scheme, request.Label)
		if err != nil {
			return nil, err
		}
		return encodeCreation(*key), nil
	}
	// A creation without the caller's request ID works while any group does.
	options := CreateOptions{RequestID: message.GetAuthorization().GetRequestId(), Label: request.Label, Owner: request.Owner, OwnerType: request.OwnerType}
	if request.HasGroup {
		options.Group = new(int(request.Group))
	}
	var addOwnerSignatures func(*auth.Request) error
	if len(request.NewOwnerSignatures) > 0 {
		addOwnerSignatures = func(first *auth.Request) error {
			first.BatchSize, first.ExpiresAtMS, first.NewOwnerSignatures = request.BatchSize, request.ExpiresAtMS, request.NewOwnerSignatures
			return nil
		}
	}
	keys, err := a.getClient(request.Namespace).createKeys(ctx, request.Scheme, int(request.Count), options, addOwnerSignatures)
	if err != nil {
		return nil, setUnknownOutcome(err)
	}
	return encodeCreation(keys...), nil
}

// encodeCreation requires at least one key.
func encodeCreation(keys ...Key) *dilmunv1.CreateKeysResponse {
	lastID, _ := keyid.Parse(keys[len(keys)-1].ID) // The client has verified each ID.
	return &dilmunv1.CreateKeysResponse{Keys: encodeKeys(keys...), Group: uint32(lastID.Group)}
}

// FindKey implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) FindKey(ctx context.Context, message *dilmunv1.FindKeyRequest) (*dilmunv1.GetKeyResponse, error) {
	scheme, err := ParseScheme(message.GetScheme())
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	key, err := a.getClient(message.GetNamespace()).FindKey(ctx, scheme, message.GetLabel())
	if err != nil {
		return nil, err
	}
	response := &dilmunv1.GetKeyResponse{Key: encodeKeys(*key)[0]}
	return response, apiwire.AddAddresses(response, message.GetBitcoinPrefix())
}

// fetchKey authorizes a request for one key, and passes it to fetch.
func (a *Agent) fetchKey(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage, fetch func(*Client, context.Context, *auth.Request) (*Key, error)) (*Key, error) {
	start := time.Now()
	request, err := a.decodeRequest(ctx, operation, message)
	if err != nil {
		return nil, err
	}
	a.client.signRequest(request)
	return fetch(a.client.deductTime(start), ctx, request)
}

// GetKey implements dilmunv1connect.KeyServiceHandler. It never returns an unconfirmed record.
func (a *Agent) GetKey(ctx context.Context, message *dilmunv1.GetKeyRequest) (*dilmunv1.GetKeyResponse, error) {
	key, err := a.fetchKey(ctx, auth.GetKey, message, (*Client).fetchKey)
	if err != nil {
		return nil, err
	}
	response := &dilmunv1.GetKeyResponse{Key: encodeKeys(*key)[0]}
	return response, apiwire.AddAddresses(response, message.GetBitcoinPrefix())
}

// ReadKey implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) ReadKey(ctx context.Context, message *dilmunv1.GetKeyRequest) (*dilmunv1.ReadKeyResponse, error) {
	if message.GetBitcoinPrefix() != "" {
		return nil, apierror.New(apierror.InvalidArgument, "bitcoin_prefix is set, but ReadKey returns no addresses; use GetKey")
	}
	key, err := a.fetchKey(ctx, auth.GetKey, message, (*Client).readKey)
	if err != nil {
		return nil, err
	}
	return &dilmunv1.ReadKeyResponse{Key: encodeKeys(*key)[0], IsConfirmed: key.IsConfirmed}, nil
}

// ListKeys implements dilmunv1connect.KeyServiceHandler.
func (a *Agent) ListKeys(ctx context.Context, message *dilmunv1.ListKeysRequest) (*dilmunv1.ListKeysResponse, error) {
	start := time.Now()
	request, err := a.decodeRequest(ctx, auth.ListKeys, message)
	if err == nil {
		err = a.client.checkGroup(ctx, int(request.Group))
	}
	if err != nil {
		return nil, err
	}
	request.Count = cmp.Or(request.Count, auth.MaxPageSize)
	page, err := a.client.deductTime(start).listGroupKeys(ctx, request)
	if err != nil {
		return nil, err
	}
	return &dilmunv1.ListKeysResponse{Keys: encodeKeys(page.Keys...), HasMore: page.NextPageToken != ""}, nil
}

func (a *Agent) updateKey(ctx context.Context, operation auth.Operation, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	key, err := a.fetchKey(ctx, operation, message, (*Client).fetchKey)
	if err != nil {
		return nil, setUnknownOutcome(err)
	}
	return &dilmunv1.UpdateKeyResponse{Key: encodeKeys(*key)[0]}, nil
}
