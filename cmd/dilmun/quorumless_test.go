package main

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestOrdersThatEndAnOutageNeedNoQuorumWithSeveralOperators(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	s.runOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	killNodes(t, cluster, 0, 1, 2, 3)
	s.runOrder("node readmit 0 1")

	require.NoError(t, os.Remove(cluster.GetWitnessPath(3)))
	s.runCommand("cluster start-node --dir cluster 3")
	var order string
	require.Eventually(t, func() bool {
		order = regexp.MustCompile(`node declare-intact 3:[0-9a-f]+`).FindString(s.getStatus().Nodes[3].Remedy)
		return order != ""
	}, time.Minute, 100*time.Millisecond)
	s.runOrder("%s", order)
	s.signAndVerify(key, key.PublicKey, "")

	// Any other order still needs the quorum.
	s.failOrder(rootRefusal, "fleet configure --spare-shards 3")

	s.runOrder("fleet recover")
	s.waitForState(3, client.NodeCurrent)
}
