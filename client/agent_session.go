package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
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
	applySessionMargin(certificate, func() bool {
		return isSignatureOf(certificate.BuildStatement(clusterID, id), certificate.OwnerSignature, key.Owner)
	})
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

// isSignatureOf reports whether signature is for statement. Of a passkey's assertion it reads only the challenge, because the client links no WebAuthn code. Signers verify the rest.
func isSignatureOf(statement, signature []byte, owner auth.Owner) bool {
	var assertion struct{ ClientDataJSON string }
	if json.Unmarshal(signature, &assertion) == nil {
		clientData, _ := base64.RawURLEncoding.DecodeString(strings.TrimRight(assertion.ClientDataJSON, "=")) // Signers refuse another encoding.
		challenge := sha256.Sum256(statement)
		return bytes.Contains(clientData, base64.RawURLEncoding.AppendEncode(nil, challenge[:]))
	}
	set, _ := owner.DecodeSet() // After an error the set is empty.
	return slices.ContainsFunc(set.Owners, func(member []byte) bool { return auth.Owner(member).VerifySignature(statement, signature) })
}
