package topology

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

var (
	operatorKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	operatorPublicKey = roster.GetPublicKey(operatorKey)
)

func buildSigned(t testing.TB) *Signed {
	topology := &Topology{
		ClusterID: "cluster", Version: 1, Settings: NewSettings(), Groups: make([]Group, 1),
		Credentials: []Credential{{ID: "client", Roles: []Role{RoleSign}}},
	}
	for node := range topology.GetNodeCount() {
		*topology.GetMember(node) = Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	signed, err := Sign(topology, operatorKey)
	require.NoError(t, err)
	require.Equal(t, topology, signed.Topology)
	return signed
}

func TestSignatureCoversEveryByteButWhiteSpace(t *testing.T) {
	signed := buildSigned(t)
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, signed.Document, "", "\t"))
	parsed, err := Parse(indented.Bytes(), operatorPublicKey)
	require.NoError(t, err)
	require.Equal(t, signed.Topology, parsed.Topology)

	_, err = Parse(signed.Document, roster.Key{1})
	require.ErrorContains(t, err, "not signed by this cluster's operator key")
	for offset := range bytes.Index(signed.Document, []byte(`"signature"`)) {
		altered := bytes.Clone(signed.Document)
		altered[offset] ^= 1
		_, err := Parse(altered, operatorPublicKey)
		require.Error(t, err, "offset %d", offset)
	}
	_, err = Parse(append(make([]byte, MaxDocumentSize), signed.Document...), operatorPublicKey)
	require.ErrorContains(t, err, "expected at most")
}

func TestInvalidTopologyIsNotSigned(t *testing.T) {
	original := buildSigned(t)
	for expected, change := range map[string]func(*Topology){
		"cluster_id":       func(t *Topology) { t.ClusterID = "" },
		"refresh interval": func(t *Topology) { t.Settings.RefreshIntervalMS = 999 },
		"maximum absence":  func(t *Topology) { t.Settings.MaxAbsenceMS = 0 },
		"spare_shards":     func(t *Topology) { t.Settings.SpareShards = 0 },
		"shard_size":       func(t *Topology) { t.Settings.ShardSize = MaxShardSize + 1 },
		"0 groups":         func(t *Topology) { t.Groups = nil },
		"node 6":           func(t *Topology) { t.GetMember(6).APIAddress = "no-port.invalid" },
		"repeated":         func(t *Topology) { t.Credentials = append(t.Credentials, t.Credentials[0]) },
		"rate_limit":       func(t *Topology) { t.Credentials[0].RateLimit = -1 },
		"unknown role":     func(t *Topology) { t.Credentials[0].Roles[0] = "root" },
	} {
		changed := original.Clone()
		change(changed)
		_, err := Sign(changed, operatorKey)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, buildSigned(t), original, "a clone shares nothing with its original")
}

func FuzzParse(f *testing.F) {
	signed := buildSigned(f)
	f.Add(signed.Document)
	f.Add([]byte(`{"format":1,"topology":null}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data, operatorPublicKey); err == nil {
			require.Equal(t, signed.Topology, parsed.Topology)
		}
	})
}

// FuzzParseSignedBody reaches the decoder behind the signature check.
func FuzzParseSignedBody(f *testing.F) {
	body, err := json.Marshal(buildSigned(f).Topology)
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		digest, err := digestBody(body)
		if err != nil {
			return
		}
		data, err := json.Marshal(envelope{Format: singleOperatorFormat, Topology: body, Signature: ed25519.Sign(operatorKey, digest[:])})
		if err != nil {
			return
		}
		if parsed, err := Parse(data, operatorPublicKey); err == nil {
			require.NoError(t, parsed.Validate())
			require.Positive(t, parsed.Settings.GetTickPeriod())
			require.Positive(t, parsed.Settings.GetRefreshInterval())
			require.Positive(t, parsed.Settings.GetMaxAbsence())
		}
	})
}
