package auth

import (
	"crypto/ed25519"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const coveringHeader = "dilmun-owner-signatures-v1\n"

// IsChangeWithOwnerSignatures reports whether the request may use SignWithOwnerSignatures.
func (r *Request) IsChangeWithOwnerSignatures() bool {
	if r.Operation == CreateKey {
		return len(r.NewOwnerSignatures) > 0
	}
	return r.Operation.IsChange() && r.Operation.RequiresOwner() && len(r.OwnerSignature)+len(r.NewOwnerSignatures) > 0
}

func (r *Request) buildCoveringText(clusterID string) []byte {
	text := appendHex([]byte(coveringHeader), "owner_signature", r.OwnerSignature)
	for _, signature := range r.NewOwnerSignatures {
		text = appendHex(text, "new_owner_signature", signature)
	}
	return append(text, r.BuildStatement(clusterID)...)
}

// SignWithOwnerSignatures sets a Signature that also covers the owners' signatures. A member that
// alters those then gets a copy that is not authentic, instead of one that the log rejects for all copies.
func (r *Request) SignWithOwnerSignatures(clusterID string, key ed25519.PrivateKey) {
	r.Signature = ed25519.Sign(key, r.buildCoveringText(clusterID))
}

// CoversOwnerSignatures reports whether Signature is a valid result of SignWithOwnerSignatures.
func (r *Request) CoversOwnerSignatures(t *topology.Topology) bool {
	credential := t.FindCredential(r.CredentialID)
	return credential != nil && r.isSignedBy(credential, r.buildCoveringText(t.ClusterID))
}
