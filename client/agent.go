package client

import (
	"cmp"
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// Agent answers the messages of dilmun.v1.KeyService and AgentService through a Client,
// which authorizes each with its credential. `dilmun agent` serves it, and
// docs/agent.md describes it. Its errors are those of the Client. It also has the methods RefreshKey, DisableKey,
// EnableKey, ScheduleDeletion, CancelDeletion, SetOwner, StartRecovery, CancelRecovery and RevokeSessions of KeyService.
type Agent struct {
	updateHandler
	client             *Client
	maxCreateCount     uint32
	sessionGenerations *lru.Cache[sessionDraft, []byte]
}

type updateHandler = apiwire.UpdateHandler

// NewAgent returns an Agent that works until c is closed, and creates up to maxCreateCount keys per call.
func (c *Client) NewAgent(maxCreateCount uint32) *Agent {
	c.hasAgent.Store(true)
	a := &Agent{client: c, maxCreateCount: maxCreateCount}
	a.sessionGenerations, _ = lru.New[sessionDraft, []byte](maxSessionDraftCount) // The size is positive.
	a.updateHandler = a.updateKey
	return a
}

// CheckReady returns nil if a node answers, and the newest topology has the client's credential.
func (a *Agent) CheckReady(ctx context.Context) error {
	c := a.client
	if _, err := c.FetchTopology(ctx); err != nil {
		return err
	}
	request := &auth.Request{Operation: auth.GetStatus}
	if err := c.authorizeRequest(request, nil); err != nil {
		return err
	}
	return request.Authenticate(c.topology.Load().Topology)
}

// parseRequest returns a valid request that lacks only the credential's signature. It keeps the
// caller's request ID and expiry, because an owner's signature covers them.
func (a *Agent) parseRequest(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage) (*auth.Request, error) {
	c := a.client
	request, err := apiwire.DecodeUnsignedRequest(operation, message)
	switch {
	case err != nil:
	case len(request.Signature) > 0:
		return nil, apierror.New(apierror.InvalidArgument, "authorization.signature is set, but the agent signs with its own credential; omit the field")
	case cmp.Or(request.CredentialID, c.credentialID) != c.credentialID:
		return nil, apierror.New(apierror.Unauthenticated, "authorization.credential_id is %.128q, but the agent holds the credential %q", request.CredentialID, c.credentialID)
	case len(request.OwnerSignature)+len(request.NewOwnerSignatures) > 0 && (request.RequestID == "" || request.ExpiresAtMS == 0):
		err = apierror.New(apierror.InvalidArgument, "an owner's signature needs the request_id and expires_at_ms of the statement that it signs; BuildStatement returns both")
	case operation == auth.CreateKey:
		err = a.prepareCreation(ctx, request)
	}
	if err == nil {
		err = cmp.Or(c.completeRequest(request, nil), request.Validate())
	}
	if err != nil {
		if operation.IsChange() && c.router.CheckOpen() == nil && isRefusalFinal(operation, message) {
			err = apierror.SetOutcome(err, apierror.OutcomeRejected)
		}
		return nil, err
	}
	return request, nil
}

// isRefusalFinal reports whether no other message can carry the statement of a malformed change to effect.
// Without an expiry or an owner's signature the caller holds no statement, because the agent would choose the expiry.
func isRefusalFinal(operation auth.Operation, message apiwire.AuthorizedMessage) bool {
	authorization := message.GetAuthorization()
	if authorization.GetRequestId() != "" && authorization.GetExpiresAtMs() != 0 {
		return apiwire.HasInvalidStatement(operation, message)
	}
	return len(authorization.GetOwnerSignature())+len(authorization.GetNewOwnerSignatures()) == 0
}

// decodeRequest is parseRequest, and also makes sure that the client's topology has the key's group.
func (a *Agent) decodeRequest(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage) (*auth.Request, error) {
	request, err := a.parseRequest(ctx, operation, message)
	if err == nil && !request.KeyID.IsZero() {
		err = a.client.checkKeyGroup(ctx, request.KeyID)
	}
	return request, err
}

// GetIdentity implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) GetIdentity(ctx context.Context, _ *dilmunv1.GetIdentityRequest) (*dilmunv1.GetIdentityResponse, error) {
	// Signing needs the identity, but no namespace. After an error, a creation names none, and so gets that error.
	namespace, _ := a.client.ResolveNamespace(ctx)
	current := a.client.topology.Load()
	return &dilmunv1.GetIdentityResponse{
		ClusterId: current.ClusterID, CredentialId: a.client.credentialID, GroupCount: uint32(len(current.Groups)), Namespace: namespace,
	}, nil
}

// BuildStatement implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) BuildStatement(ctx context.Context, message *dilmunv1.BuildStatementRequest) (*dilmunv1.BuildStatementResponse, error) {
	var request *auth.Request
	var err error
	switch {
	case message.GetSign() != nil:
		request, err = a.decodeRequest(ctx, auth.Sign, message.GetSign())
	case message.GetCreateKeys() != nil:
		request, err = a.decodeRequest(ctx, auth.CreateKey, message.GetCreateKeys())
		if err == nil && request.Label == "" && message.GetCreateKeys().GetAuthorization().GetRequestId() == "" && a.client.GetGroupCount() > 1 {
			err = apierror.SetOutcome(a.client.assignHomeGroup(ctx, request), "")
		}
	case message.GetScheduleDeletion() != nil:
		request, err = a.decodeRequest(ctx, auth.ScheduleDeletion, message.GetScheduleDeletion())
	case message.GetSetOwner() != nil:
		request, err = a.decodeRequest(ctx, auth.SetOwner, message.GetSetOwner())
	case message.GetStartRecovery() != nil:
		request, err = a.decodeRequest(ctx, auth.StartRecovery, message.GetStartRecovery())
	case message.GetCancelRecovery() != nil:
		request, err = a.decodeRequest(ctx, auth.CancelRecovery, message.GetCancelRecovery())
	case message.GetRevokeSessions() != nil:
		request, err = a.decodeRequest(ctx, auth.RevokeSessions, message.GetRevokeSessions())
	default:
		err = apierror.New(apierror.InvalidArgument, "the request is empty, expected one of sign, create_keys, schedule_deletion, set_owner, start_recovery, cancel_recovery and revoke_sessions")
	}
	if err != nil {
		return nil, err
	}
	statement := request.BuildStatement(a.client.topology.Load().ClusterID)
	return &dilmunv1.BuildStatementResponse{Statement: string(statement), Authorization: apiwire.EncodeAuthorization(request)}, nil
}

// Sign implements dilmunv1connect.KeyServiceHandler.
func (a *Agent) Sign(ctx context.Context, message *dilmunv1.SignRequest) (*dilmunv1.SignResponse, error) {
	start := time.Now()
	request, err := a.decodeRequest(ctx, auth.Sign, message)
	if err != nil {
		return nil, err
	}
	signature, err := a.client.deductTime(start).obtainSignature(ctx, request)
	return encodeSignature(signature, err), err
}

// SignBatch implements dilmunv1connect.KeyServiceHandler.
func (a *Agent) SignBatch(ctx context.Context, message *dilmunv1.SignBatchRequest) (*dilmunv1.SignBatchResponse, error) {
	getKeyID := func(index int) string { return message.GetRequests()[index].GetKeyId() }
	results, err := a.client.signRequests(ctx, len(message.GetRequests()), getKeyID, func(index int) (*auth.Request, error) {
		return a.parseRequest(ctx, auth.Sign, message.GetRequests()[index])
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	response := &dilmunv1.SignBatchResponse{}
	for _, result := range results {
		response.Results = append(response.Results, apiwire.EncodeSignResult(encodeSignature(result.Signature, result.Err), result.Err))
	}
	return response, nil
}

// encodeSignature returns nil if err is not nil.
func encodeSignature(signature *Signature, err error) *dilmunv1.SignResponse {
	if err != nil {
		return nil
	}
	response := &dilmunv1.SignResponse{Signature: signature.Bytes, RecoveryId: uint32(signature.RecoveryID), Epoch: signature.Epoch, PublicKey: signature.PublicKey}
	for _, signer := range signature.Signers {
		response.Signers = append(response.Signers, uint32(signer))
	}
	return response
}
