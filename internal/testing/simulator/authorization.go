package simulator

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func encodeOwner(key ed25519.PrivateKey) auth.Owner {
	return auth.Owner(key.Public().(ed25519.PublicKey))
}

// getOwnerKey returns the private key of a key's owner in the certified state, or nil.
func (g *Group) getOwnerKey(id keyid.ID) ed25519.PrivateKey {
	record, _ := g.checker.state.GetShardKeys(id.Shard).FindKey(id) // An unknown key has no owner.
	return g.findOwnerKey(record.Owner)
}

func (g *Group) findOwnerKey(owner auth.Owner) ed25519.PrivateKey {
	for _, key := range g.ownerKeys {
		if bytes.Equal(encodeOwner(key), owner) {
			return key
		}
	}
	return nil
}

// addOwnerSignature signs request as owner, unless that is nil or the operation needs no owner, and as any new owner.
func (g *Group) addOwnerSignature(request *auth.Request, owner ed25519.PrivateKey) *auth.Request {
	if owner != nil && request.Operation.RequiresOwner() {
		g.requireNoError(request.SignAsOwner(ClusterID, owner))
	}
	if request.Operation == auth.SetOwner {
		request.NewOwnerSignatures = nil
		g.requireNoError(request.SignAsNewOwner(ClusterID, g.findOwnerKey(request.Owner)))
	}
	return request
}

// RevokeCredential signs a topology without the credential. Once 4 members have
// confirmed it, the checker allows no new request of that credential to succeed.
func (g *Group) RevokeCredential(id string) {
	g.UpdateTopology(func(next *topology.Topology) {
		next.Credentials = slices.DeleteFunc(next.Credentials, func(credential topology.Credential) bool { return credential.ID == id })
	})
	g.checker.changes.revocations[id] = g.Topology.Version
}
