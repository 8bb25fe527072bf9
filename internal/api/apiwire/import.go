package apiwire

import (
	"context"
	"encoding/base64"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
)

const (
	// MaxRequestSize is a node's limit for the body of a request. It allows for the longest message in Base64.
	MaxRequestSize = 2 * auth.MaxMessageSize
	// MaxImportCount bounds the creations of one CreateImports request.
	MaxImportCount = 64
	// maxImportJSONSize bounds a creation in JSON, without the value of its owner.
	maxImportJSONSize = 1536
)

// CountImportsPerCall returns how many creations with owners of ownerSize bytes fit into a CreateImports request, in every protocol.
func CountImportsPerCall(ownerSize int) int {
	return min(MaxImportCount, MaxRequestSize/(maxImportJSONSize+base64.StdEncoding.EncodedLen(ownerSize)))
}

// DigestImportResults returns what a member signs to attest one result for each of requests, and DigestUnattested of their keys.
func DigestImportResults(clusterID string, requests []*auth.Request, results []*dilmunv1.CreateImportResult) (attested, unattested [32]byte) {
	rows := make([][]any, len(results))
	var keys []*dilmunv1.Key
	for i, result := range results {
		first := len(keys)
		if key := result.GetKey(); key != nil {
			keys = append(keys, key)
		}
		rows[i] = []any{DigestKeys(requests[i].BuildStatement(clusterID), keys[first:]), result.GetGroup(), result.GetError().GetCode(), result.GetError().GetOutcome()}
	}
	return codec.ComputeDigest("import-results", rows), DigestUnattested(keys)
}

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
