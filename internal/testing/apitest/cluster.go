// Package apitest starts real API servers, with TLS on loopback ports, over a
// mock of the control plane and of threshold signing. It is for tests only:
// the mock holds whole private keys.
package apitest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

// The identity of a test cluster and of its one credential, which has every role.
const (
	ClusterID    = "test-cluster"
	CredentialID = "backend"
	// ShardSize is the size of a group's one shard per curve.
	ShardSize = 64
)

// DeriveKey returns the private key that name stands for in every test.
func DeriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

var operatorKey = DeriveKey("operator")

// Cluster is a set of running groups. It stops when the test ends.
type Cluster struct {
	Groups      []*Group
	Nodes       []*Node
	Roots       *pki.Roots
	ProfilePath string

	t         testing.TB
	directory string
	options   []func(*apiserver.Config)
	authority *pki.Authority
	newest    *topology.Signed
}

// StartCluster starts groupCount groups, and writes a client profile for them. options change each node's configuration.
func StartCluster(t testing.TB, groupCount int, options ...func(*apiserver.Config)) *Cluster {
	c := &Cluster{t: t, options: options, directory: t.TempDir()}
	caPEM, caKeyPEM, err := pki.CreateAuthority(ClusterID)
	require.NoError(t, err)
	c.authority, err = pki.ParseAuthority(caPEM, caKeyPEM)
	require.NoError(t, err)
	c.Roots, err = pki.ParseRoots(caPEM)
	require.NoError(t, err)
	c.writeFile("ca.pem", caPEM)

	c.newest = &topology.Signed{Topology: &topology.Topology{
		ClusterID: ClusterID, Settings: topology.NewSettings(),
		Credentials: []topology.Credential{{ID: CredentialID, PublicKey: roster.GetPublicKey(DeriveKey(CredentialID)), Roles: topology.AllRoles}},
	}}
	c.newest.Settings.ShardSize = ShardSize
	c.writeFile("topology.json", c.AddGroups(groupCount).Document)

	keyPEM, err := pki.EncodePrivateKey(DeriveKey(CredentialID))
	require.NoError(t, err)
	c.writeFile("credential.pem", keyPEM)
	profile, err := json.Marshal(client.Profile{
		Format: client.ProfileFormat, CACertificateFile: "ca.pem", TopologyFile: "topology.json",
		OperatorPublicKey: fmt.Sprintf("%x", operatorKey.Public()), CredentialID: CredentialID, CredentialKeyFile: "credential.pem",
	})
	require.NoError(t, err)
	c.ProfilePath = c.writeFile("profile.json", profile)
	return c
}

func (c *Cluster) writeFile(name string, data []byte) string {
	path := filepath.Join(c.directory, name)
	require.NoError(c.t, os.WriteFile(path, data, 0o600))
	return path
}

// SignTopology returns the next version of the topology, which no node has yet.
func (c *Cluster) SignTopology(change func(*topology.Topology)) *topology.Signed {
	next := c.newest.Clone()
	next.Version++
	change(next)
	signed, err := topology.Sign(next, operatorKey)
	require.NoError(c.t, err)
	c.newest = signed
	return signed
}

// PublishTopology gives the next version of the topology to every node.
func (c *Cluster) PublishTopology(change func(*topology.Topology)) {
	signed := c.SignTopology(change)
	for _, node := range c.Nodes {
		node.topology.Store(signed)
	}
}

// AddGroups starts further groups, and returns the topology that only they have.
func (c *Cluster) AddGroups(count int) *topology.Signed {
	firstNode := len(c.Nodes)
	signed := c.SignTopology(func(next *topology.Topology) {
		generation := next.GetNextGeneration()
		for range count {
			group := newGroup(uint16(len(c.Groups)))
			entry := topology.Group{Checkpoint: group.roster, Generation: generation}
			for i := range entry.Members {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(c.t, err)
				node := &Node{Number: len(c.Nodes), Address: listener.Addr().String(), group: group, ring: keyring.New(), listener: listener}
				node.ring.SetServing(true)
				entry.Members[i] = topology.Member{APIAddress: node.Address, PeerAddress: node.Address}
				group.nodes, c.Nodes = append(group.nodes, node), append(c.Nodes, node)
			}
			next.Groups, c.Groups = append(next.Groups, entry), append(c.Groups, group)
		}
	})
	for _, node := range c.Nodes[firstNode:] {
		node.topology.Store(signed)
		c.startNode(node)
	}
	return signed
}

func (c *Cluster) startNode(node *Node) {
	keyPEM, requestPEM, err := pki.GenerateKey()
	require.NoError(c.t, err)
	certificatePEM, err := c.authority.IssueCertificate(requestPEM, node.Number, nil, time.Hour)
	require.NoError(c.t, err)
	identity, err := pki.LoadIdentity(pki.Files{
		CAFile:          filepath.Join(c.directory, "ca.pem"),
		CertificateFile: c.writeFile(fmt.Sprintf("node-%d.pem", node.Number), certificatePEM),
		KeyFile:         c.writeFile(fmt.Sprintf("node-%d.key", node.Number), keyPEM),
	}, node.Number)
	require.NoError(c.t, err)

	config := apiserver.Config{Node: node.Number, Backend: node, Ring: node.ring, Roots: c.Roots, Logger: slog.New(slog.DiscardHandler)}
	for _, applyOption := range c.options {
		applyOption(&config)
	}
	server := apiserver.New(config)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(ctx, faultyListener{node.listener, node}, identity.NewAPIServerConfig()); err != nil {
			c.t.Errorf("node %d: %v", node.Number, err)
		}
	})
	c.t.Cleanup(func() {
		node.SetNetwork(Refusing)
		cancel()
		serving.Wait()
	})
}

// NewClient returns a client that is closed when the test ends.
func (c *Cluster) NewClient(options client.Options) *client.Client {
	profile, err := client.LoadProfile(c.ProfilePath)
	require.NoError(c.t, err)
	sdk, err := client.New(c.t.Context(), profile, options)
	require.NoError(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}
