package scenario

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// startRecordedCluster records the traffic from before key generation on. It also passes each message to observe.
func startRecordedCluster(t *testing.T, settings topology.Settings, observe func(*simulator.Packet, *member.Message)) (*cluster, *adversary.Transcript) {
	c := newCluster(t, settings)
	recorded := c.RecordTranscript()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		observe(p, message)
		return true
	})
	for _, node := range c.Nodes {
		node.Disk.RecordWrites()
	}
	c.startWithKeys()
	return c, recorded
}

// newAdversary returns an adversary that tries every key on every ciphertext.
func newAdversary(recorded *adversary.Transcript) *adversary.Adversary {
	created := adversary.New(recorded)
	created.TriesEveryKey = true
	return created
}

// countMatchingKeys returns the number of slots in which the shares of members interpolate to the private key.
func countMatchingKeys(t *testing.T, shard *groupstate.Shard, shares [seat.Count][]byte, members seat.Set) (count int) {
	for slot := range shard.SlotCount {
		secret, err := sharingtest.InterpolateSecret(shard.Curve, shares, members, slot)
		require.NoError(t, err)
		if bytes.HasPrefix(shard.PublicKeys[slot*shard.Curve.GetPointSize():], new(curve.Point).MultiplyBase(secret).Encode()) {
			count++
		}
	}
	return count
}
