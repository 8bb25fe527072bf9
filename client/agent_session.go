package client

import (
	"context"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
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
	key, certificate, err := a.client.draftCertificate(ctx, message.GetKeyId(), message.GetSessionPublicKey(), time.UnixMilli(message.GetExpiresAtMs()))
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
	clusterID := a.client.topology.Load().ClusterID
	certificate.OwnerSignature = message.GetOwnerSignature()
	applySessionMargin(certificate, func() bool { return ownership.IsSignedByOwner(certificate, clusterID, id, key.Owner) })
	response := &dilmunv1.DelegateResponse{Statement: string(certificate.BuildStatement(clusterID, id))}
	if err := certificate.Validate(); err != nil {
		return nil, err
	}
	if len(certificate.OwnerSignature) > 0 {
		response.Certificate = certificate.Encode()
	}
	return response, nil
}

// applySessionMargin subtracts sessionMargin from an expiry that a slower clock would refuse. The first call of Delegate
// may have decided otherwise, at an earlier time or in another agent, so the expiry for which isSigned holds takes precedence.
func applySessionMargin(certificate *auth.SessionCertificate, isSigned func() bool) {
	expiriesMS := []int64{certificate.ExpiresAtMS, certificate.ExpiresAtMS - sessionMargin.Milliseconds()}
	if time.Until(time.UnixMilli(certificate.ExpiresAtMS)) > MaxSessionLifetime-sessionMargin {
		slices.Reverse(expiriesMS)
	}
	for _, certificate.ExpiresAtMS = range expiriesMS {
		if isSigned() {
			return
		}
	}
	certificate.ExpiresAtMS = expiriesMS[0]
}
