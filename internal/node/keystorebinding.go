package node

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func (m *storedMember) computeIdentity() [32]byte {
	return [32]byte(computeShardIdentity(m.node.topology.Load().ClusterID, m.node.config.Node))
}

func (m *storedMember) checkKeystoreIdentity() error {
	if identity := m.keystore.GetIdentity(); identity != [32]byte{} && identity != m.computeIdentity() {
		return setupError{fmt.Errorf("%s: the keystore belongs to another node; set keystore_directory to that of node %d", m.node.config.KeystoreDirectory, m.node.config.Node)}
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
	return m.keystore.SetIdentity(m.computeIdentity())
}
