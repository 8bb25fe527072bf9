package node

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

func (n *node) computeIdentity() [32]byte {
	return [32]byte(computeShardIdentity(n.topology.Load().ClusterID, n.config.Node))
}

func (n *node) checkKeystoreIdentity(keys keystore.Keystore) error {
	if identity := keys.GetIdentity(); identity != [32]byte{} && identity != n.computeIdentity() {
		return setupError{fmt.Errorf("%s: the keystore belongs to another node; set keystore_directory to that of node %d", n.config.KeystoreDirectory, n.config.Node)}
	}
	return nil
}

// bindKeystore names this node in the keystore, but only if the log has its member key in this seat. A wrong name would lock its owner out.
func (m *storedMember) bindKeystore() error {
	if m.keystore.GetIdentity() != [32]byte{} {
		return nil
	}
	current, pending := m.keystore.GetMemberKeys()
	defer clear(current)
	defer clear(pending)
	rosterKey := m.GetStatus().Roster.Keys[m.node.seat]
	if !slices.ContainsFunc([]ed25519.PrivateKey{current, pending}, func(key ed25519.PrivateKey) bool { return key != nil && roster.GetPublicKey(key) == rosterKey }) {
		return nil
	}
	return m.keystore.SetIdentity(m.node.computeIdentity())
}
