package client

import (
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// maxSessionDraftCount takes about 20 MB.
const maxSessionDraftCount = 1 << 16

// sessionDraft identifies the two calls of Delegate for one certificate.
type sessionDraft struct {
	keyID, publicKey string
	expiresAtMS      int64
}

// Delegate implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) Delegate(ctx context.Context, message *dilmunv1.DelegateRequest) (*dilmunv1.DelegateResponse, error) {
	_, certificate, err := a.client.draftCertificate(ctx, message.GetKeyId(), message.GetSessionPublicKey(), time.UnixMilli(message.GetExpiresAtMs()))
	if err != nil {
		return nil, err
	}
	// A key's generation changes with time, so the second call needs that of the statement which the owner has signed.
	draft := sessionDraft{message.GetKeyId(), string(certificate.PublicKey), certificate.ExpiresAtMS}
	if len(message.GetOwnerSignature()) == 0 {
		a.sessionGenerations.Add(draft, certificate.Generation)
	} else if generation, isFound := a.sessionGenerations.Get(draft); isFound {
		certificate.Generation = generation
	}
	id, _ := keyid.Parse(message.GetKeyId()) // draftCertificate has parsed it.
	response := &dilmunv1.DelegateResponse{Statement: string(certificate.BuildStatement(a.client.topology.Load().ClusterID, id))}
	certificate.OwnerSignature = message.GetOwnerSignature()
	if err := certificate.Validate(); err != nil {
		return nil, err
	}
	if len(certificate.OwnerSignature) > 0 {
		response.Certificate = certificate.Encode()
	}
	return response, nil
}
