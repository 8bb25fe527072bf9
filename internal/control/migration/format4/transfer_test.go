package format4_test

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestTransferAppliesOnlyInAnEntryOfFormat4(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	base = f.approveChange(base, setOperators)
	handedOver := f.approveChange(base, func(draft *topology.Topology) {
		draft.Operators = draft.Operators.RemoveBinding()
		draft.Operators.Members[0].Name = "renamed"
	})
	conflicting := f.approveChange(base, func(*topology.Topology) {})
	f.requireCommands(format4.Command{Topology: conflicting.Document})
	united := signTransfer(t, handedOver, conflicting, f.listOperatorKeys()[1:])

	for index, expected := range []*topology.Signed{conflicting, united} {
		f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 3 + index, Commands: []format4.Command{{Topology: united.Document}}}), [32]byte{})
		require.Equal(t, expected.Version, f.State.GetTopologyVersion())
		require.Equal(t, expected.Authority, f.State.Roster.Authority)
	}
}

// signTransfer returns the successor of kept as release 9fe3d9d signs it for the holders of conflicting, which has one handover.
func signTransfer(t *testing.T, kept, conflicting *topology.Signed, keys []ed25519.PrivateKey) *topology.Signed {
	signDigest := func(digest [32]byte) (signatures []topology.Signature) {
		for _, key := range keys {
			signatures = append(signatures, topology.Signature{PublicKey: roster.GetPublicKey(key), Bytes: ed25519.Sign(key, digest[:])})
		}
		return signatures
	}
	encodeJSON := func(value any) json.RawMessage {
		data, err := json.Marshal(value)
		require.NoError(t, err)
		return data
	}
	draft, target := kept.DraftSuccessor(), kept.Authority.ChainDigest
	draft.Root, draft.Parent = topology.Root{}, topology.ID{}
	draft.Transfers = []topology.Transfer{{LastHandover: topology.LastHandover{Operators: conflicting.Operators, AfterVersion: conflicting.Root.AfterVersion}, Version: conflicting.Version, TargetDigest: target}}
	digest := codec.ComputeDigest("authority-transfer", kept.GetRootKey(), kept.ClusterID, conflicting.Authority.ChainDigest, conflicting.Version, target)
	var envelope map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(kept.Document, &envelope))
	envelope["topology"], envelope["transfer_approvals"] = encodeJSON(draft), encodeJSON(map[roster.Key][]topology.Signature{digest: signDigest(digest)})
	envelope["approvals"] = encodeJSON(signDigest(codec.ComputeDigest("approval", target, codec.ComputeDigest("topology", []byte(envelope["topology"])))))
	signed, err := topology.Parse(encodeJSON(envelope), kept.GetRootKey())
	require.NoError(t, err)
	return signed
}
