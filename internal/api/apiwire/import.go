package apiwire

import (
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
)

// SendReserveImport sends a ReserveImport request to one node. attestations is empty, or holds each member's signature.
func SendReserveImport(ctx context.Context, to dilmunv1connect.ImportServiceClient, r *auth.Request, attestations [][]byte) (importshare.Release, error) {
	response, err := to.ReserveImport(ctx, &dilmunv1.ReserveImportRequest{
		Authorization: EncodeAuthorization(r), Group: uint32(r.Group), Scheme: r.Scheme.String(), Count: r.Count, Recipient: r.Recipient, MinShard: r.MinShard,
		MemberSignatures: attestations,
	})
	return importshare.Release{
		Shard: response.GetShard(), FirstSlot: response.GetFirstSlot(), PublicKeys: response.GetPublicKeys(), Epoch: response.GetEpoch(), Ciphertext: response.GetCiphertext(),
		Signature: response.GetAttestation().GetSignature(), RosterVersion: response.GetAttestation().GetRosterVersion(),
	}, err
}

// EncodeRelease returns the answer of a node to a ReserveImport request.
func EncodeRelease(node int, release *importshare.Release) *dilmunv1.ReserveImportResponse {
	response := &dilmunv1.ReserveImportResponse{Shard: release.Shard, FirstSlot: release.FirstSlot, PublicKeys: release.PublicKeys, Epoch: release.Epoch, Ciphertext: release.Ciphertext}
	if len(release.Signature) > 0 {
		response.Attestation = &dilmunv1.Attestation{Node: uint32(node), RosterVersion: release.RosterVersion, Signature: release.Signature}
	}
	return response
}
