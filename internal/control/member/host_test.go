package member

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// listUnboundHandovers returns count documents as release 5de5922 signs them. Each hands the cluster to the next operators.
func listUnboundHandovers(t *testing.T, count int) (rootKey roster.Key, documents []*topology.Signed) {
	data, err := os.ReadFile("../../../test/testdata/operator-chain.json")
	require.NoError(t, err)
	var released map[string]string
	require.NoError(t, json.Unmarshal(data, &released))
	var template struct{ Topology *topology.Topology }
	require.NoError(t, json.Unmarshal([]byte(released["first"]), &template))
	encodeJSON := func(value any) []byte {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return encoded
	}
	deriveKey := func(set, index int) ed25519.PrivateKey {
		return exchangetest.DeriveKey(fmt.Sprint("operator", set), index)
	}
	signDigest := func(set int, digest [32]byte) (signatures []topology.Signature) {
		for i := range template.Topology.Operators.Members {
			signatures = append(signatures, topology.Signature{PublicKey: roster.GetPublicKey(deriveKey(set, i)), Bytes: ed25519.Sign(deriveKey(set, i), digest[:])})
		}
		return signatures
	}
	var handovers []map[string]any
	var chainDigest roster.Key
	for set := range count {
		draft := template.Topology.Clone()
		draft.Version, draft.Operators.Members = draft.Version+uint64(set), slices.Clone(draft.Operators.Members)
		for i := range draft.Operators.Members {
			draft.Operators.Members[i].PublicKey = roster.GetPublicKey(deriveKey(set, i))
		}
		handover := map[string]any{"operators": draft.Operators}
		if set == 0 {
			rootKey, chainDigest = draft.Operators.ComputeRootKey(), draft.Operators.ComputeFirstAuthority().ChainDigest
		} else {
			chainDigest = codec.ComputeDigest("handover", rootKey, chainDigest, draft.Operators, draft.Version-1)
			handover["after_version"], handover["approvals"] = draft.Version-1, signDigest(set-1, chainDigest)
		}
		handovers = append(handovers, handover)
		approvals := signDigest(set, codec.ComputeDigest("approval", chainDigest, codec.ComputeDigest("topology", encodeJSON(draft))))
		signed, err := topology.Parse(encodeJSON(map[string]any{"format": 2, "topology": draft, "handovers": handovers, "approvals": approvals}), rootKey)
		require.NoError(t, err)
		documents = append(documents, signed)
	}
	return rootKey, documents
}

// A member may learn of the next handover while the leader replicates the entry with the previous one.
func TestHandoverStaysAcceptedWhenALaterOneArrives(t *testing.T) {
	rootKey, documents := listUnboundHandovers(t, 3)
	entry := groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: documents[1].Document}})
	for i, held := range documents {
		m := &Member{config: Config{OperatorKey: rootKey}, topology: &topologyStore{Signed: held}, replica: &replica{log: &grouplog.Log{}}}
		require.Equal(t, i == 0, host{m}.HasForeignOrder(entry), "the member holds document %d", i)
	}
}

// The status and each election timeout ask about the uncertified entry, whose topology can have several megabytes.
func TestEntryIsParsedForAWithdrawalOnlyWhileOneIsPending(t *testing.T) {
	rootKey, documents := listUnboundHandovers(t, 1)
	entry := groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: documents[0].Document}})
	m := &Member{config: Config{OperatorKey: rootKey}, topology: &topologyStore{Signed: documents[0]}, replica: &replica{log: &grouplog.Log{}}}
	countAllocations := func() float64 {
		return testing.AllocsPerRun(10, func() { host{m}.HasWithdrawnOrder(entry) })
	}
	require.Zero(t, countAllocations(), "no order is withdrawn")
	m.topology.getOrders(1).Replacement = topology.Replacement{Serial: 1, IsWithdrawn: true}
	require.Positive(t, countAllocations(), "the entry may hold the withdrawn order")
	m.log.Roster.Serials[1] = 1
	require.Zero(t, countAllocations(), "the log has applied the withdrawn order")
}
