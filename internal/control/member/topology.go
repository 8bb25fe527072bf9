package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// loadTopology takes the newer of the configured and the stored topology.
func (m *Member) loadTopology() error {
	stored := m.store.GetRow(grouplog.TableLocal, rowTopology)
	var storedVersion uint64
	if stored != nil {
		signed, err := topology.Parse(stored, m.config.OperatorKey)
		if err != nil {
			return fmt.Errorf("the stored topology: %w", err)
		}
		if storedVersion = signed.Version; storedVersion >= m.topology.Version {
			m.topology = signed
		}
	}
	if stored == nil || storedVersion < m.topology.Version {
		m.store.PutRow(grouplog.TableLocal, rowTopology, m.topology.Document)
	}
	m.config.OnTopology(m.topology)
	return nil
}

// AdoptTopology verifies a signed document, and adopts it if it is newer. It is
// durable after the next Flush.
func (m *Member) AdoptTopology(document []byte) error {
	signed, err := topology.Parse(document, m.config.OperatorKey)
	if err != nil {
		return err
	}
	if signed.ClusterID != m.scope.ClusterID || len(signed.Groups) <= int(m.config.Group) {
		return fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			signed.ClusterID, len(signed.Groups), m.scope.ClusterID, m.config.Group)
	}
	if signed.Version <= m.topology.Version {
		return nil
	}
	m.topology = signed
	m.store.PutRow(grouplog.TableLocal, rowTopology, document)
	m.store.CompactRosterLinks(signed.Groups[m.config.Group].Checkpoint.Version)
	m.config.Logger.Info("adopted a topology", "version", signed.Version)
	m.config.OnTopology(signed)
	// Peers act on none of this member's messages until they have the document too.
	m.multicastMessage(m.getReachablePeers(), &Message{Topology: document})
	return nil
}
