package client

import (
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// Delegate implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) Delegate(ctx context.Context, message *dilmunv1.DelegateRequest) (*dilmunv1.DelegateResponse, error) {
	_, certificate, err := a.client.draftCertificate(ctx, message.GetKeyId(), message.GetSessionPublicKey(), time.UnixMilli(message.GetExpiresAtMs()))
	if err != nil {
		return nil, err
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
