// Package provision turns a list of hosts into a cluster, and issues the
// operator's later changes. Local clusters and fleets take the same steps:
//
//  1. CreateOperator names the operators and makes the certificate authority, and
//     Operator.AddNodes assigns hosts to seats in the Manifest.
//  2. On each host, Host.InitNode makes a node's private keys and returns its Request.
//  3. Operator.EnrollNodes adds certificates and a signed topology to the Manifest.
//  4. On each host, Host.InstallManifest writes them beside the keys.
//
// With several operators, each new topology is first a proposal, which
// Operator.SubmitApprovals completes.
//
// Only the Manifest, Requests, proposals and approvals are copied between machines. None holds a secret.
package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// formatVersion is the version of requests, proposals, approvals, and the manifests up to release 6f5d503.
	formatVersion = 1
	// manifestFormat has the same fields. It makes those releases refuse the directory, because they would drop fields of its topology.
	manifestFormat = 2
)

const (
	// PortsPerNode is the number of consecutive ports of a node: peer, API and metrics.
	PortsPerNode = 3
	// DefaultPort is the first port of the first node on a host.
	DefaultPort = 7400
	maxPort     = 65535
)

var hostNamePattern = regexp.MustCompile(`^([a-z0-9_]([a-z0-9_-]*[a-z0-9])?\.)*[a-z]([a-z0-9_-]*[a-z0-9])?\.?$`)

// Placement is where a node runs.
type Placement struct {
	// Host is a DNS name or an IP address, as ParseHost returns it.
	Host string `json:"host"`
	Zone string `json:"zone"`
	// Port is the first of PortsPerNode ports.
	Port int `json:"port"`
}

// Addresses holds a node's host, and its three listeners as host:port.
type Addresses struct{ Host, Peer, API, Metrics string }

// GetAddresses returns the addresses at which others reach the node.
func (p Placement) GetAddresses() Addresses {
	join := func(offset int) string { return net.JoinHostPort(p.Host, strconv.Itoa(p.Port+offset)) }
	return Addresses{Host: p.Host, Peer: join(0), API: join(1), Metrics: join(2)}
}

// getPlacement is the inverse of GetAddresses for a member of a valid topology.
func getPlacement(member *topology.Member) Placement {
	host, portText, _ := net.SplitHostPort(member.PeerAddress)
	port, _ := strconv.Atoi(portText)
	return Placement{Host: host, Zone: member.Zone, Port: port}
}

// ParseHost returns the canonical form of a DNS name or an IP address.
func ParseHost(text string) (string, error) {
	host := strings.ToLower(strings.TrimSpace(text))
	if address, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil && !address.IsUnspecified() {
		return address.String(), nil
	}
	if !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("host is %q, expected a DNS name or an IP address, without a port", text)
	}
	return host, nil
}

// Request holds the public halves of a node's keys.
type Request struct {
	Format    int        `json:"format"`
	ClusterID string     `json:"cluster_id"`
	Node      int        `json:"node"`
	MemberKey roster.Key `json:"member_key"`
	// CertificateRequest is PEM. It also serves for each renewal.
	CertificateRequest string `json:"certificate_request"`
	// TLSKeySerial grows with each new TLS key beside the same member key.
	TLSKeySerial uint64 `json:"tls_key_serial,omitempty"`
	// ReplacementSerial is the Replacement.Serial of the first order that can have enrolled these keys.
	// It is 0 for a seat's first machine, and up to release 6f5d503.
	ReplacementSerial uint64 `json:"replacement_serial,omitempty"`
	// FirstMemberKey is the MemberKey of the machine's own request, in a manifest that enrolls it under a later key.
	FirstMemberKey roster.Key `json:"first_member_key,omitzero"`
}

// Save writes the request into a directory and returns its path.
func (r Request) Save(directory string) (string, error) {
	path := filepath.Join(directory, fmt.Sprintf("request-%d.json", r.Node))
	return path, writeJSON(path, r, publicMode)
}

// LoadRequests reads request files. It searches a directory, and its
// subdirectories, for the names that Request.Save writes.
func LoadRequests(paths ...string) ([]Request, error) {
	var requests []Request
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if isMatch, _ := filepath.Match("request-*.json", entry.Name()); !isMatch && path != root {
				return nil
			}
			var request Request
			if err := readJSON(path, &request); err != nil {
				return err
			}
			if request.CertificateRequest == "" || request.MemberKey == (roster.Key{}) {
				return fmt.Errorf("%s lacks member_key or certificate_request, expected a file that `dilmun node init` wrote", path)
			}
			requests = append(requests, request)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return requests, nil
}

// ManifestNode is one seat of the cluster.
type ManifestNode struct {
	Placement
	// Request and Certificate are empty until the node is enrolled.
	Request     Request `json:"request,omitzero"`
	Certificate string  `json:"certificate,omitempty"`
	// Replaced is the seat's former machine, until the group has applied its replacement.
	Replaced *ManifestNode `json:"replaced,omitempty"`
	// WasLost is set in Replaced if that machine was declared lost.
	WasLost bool `json:"was_lost,omitempty"`
	// KeepsFormerDisks is set if the order abandoned the former machine's log or skipped the share check. That machine may hold keys that the group lacks.
	KeepsFormerDisks bool `json:"keeps_former_disks,omitempty"`
	// FormerMachines lists the seat's earlier machines, oldest first. ReverseReplacement gives one of them the seat back.
	FormerMachines []FormerMachine `json:"former_machines,omitempty"`
	// RecordedSerial is the seat's Replacement.Serial at the last RecordRequest. FormerMachines may lack the machines of orders up to it.
	RecordedSerial uint64 `json:"recorded_serial,omitempty"`
	// IsReversal is set if ReverseReplacement enrolled this machine.
	IsReversal bool `json:"reversal,omitempty"`
}

// Manifest is all public state of a cluster. The operator keeps it in one file
// and copies that to the hosts.
type Manifest struct {
	Format    int    `json:"format"`
	ClusterID string `json:"cluster_id"`
	// OperatorKey is the root key of topology.Parse. It never changes.
	OperatorKey roster.Key `json:"operator_public_key"`
	// CACertificate is PEM. The first certificate issues those of the nodes.
	CACertificate string `json:"ca_certificate"`
	// InitialSettings and InitialOperators go into the first topology.
	InitialSettings  topology.Settings    `json:"initial_settings"`
	InitialOperators topology.OperatorSet `json:"initial_operators,omitzero"`
	// Nodes is indexed by node number. Those beyond the topology await enrollment.
	Nodes []ManifestNode `json:"nodes"`
	// WithdrawnMachines holds, by node, the machine of the last withdrawn replace order. The group may apply that order first.
	WithdrawnMachines map[int]FormerMachine `json:"withdrawn_machines,omitempty"`
	// RevokedCredentials lists the IDs that were revoked and not added again.
	RevokedCredentials []string `json:"revoked_credentials,omitempty"`
	// FirstNamespaces holds, by credential ID, the default namespace of the first authorization that an order of this directory has followed.
	FirstNamespaces map[string]string `json:"first_namespaces,omitempty"`
	// DiscardedCredentials lists the public keys that this directory's replaced proposals would have added, so that those can be repeated.
	DiscardedCredentials []roster.Key `json:"discarded_credentials,omitempty"`
	// ReplacedStatusKeys lists the keys that an order has replaced as the status key. No later order takes one from admin.key.
	ReplacedStatusKeys []roster.Key `json:"replaced_status_keys,omitempty"`
	// Topology is the signed document. It is empty until the first enrollment.
	Topology json.RawMessage `json:"topology,omitempty"`
}

// LoadManifest reads a manifest file.
func LoadManifest(path string) (*Manifest, error) {
	manifest := &Manifest{}
	if err := readJSON(path, manifest); err != nil {
		return nil, err
	}
	if manifest.CACertificate == "" || manifest.ClusterID == "" {
		return nil, fmt.Errorf("%s lacks cluster_id or ca_certificate, expected the %s of the operator directory", path, manifestName)
	}
	return manifest, nil
}

// ErrNotEnrolled reports a manifest that has no topology yet.
var ErrNotEnrolled = errors.New("the manifest has no topology yet; run `dilmun fleet enroll` and use the manifest that it writes")

// GetTopology verifies and returns the manifest's topology, or ErrNotEnrolled.
func (m *Manifest) GetTopology() (*topology.Signed, error) {
	if len(m.Topology) == 0 {
		return nil, ErrNotEnrolled
	}
	// Marshal removes the indentation of the manifest file.
	document, err := json.Marshal(m.Topology)
	if err != nil {
		return nil, err
	}
	return topology.Parse(document, m.OperatorKey)
}

// ValidateNode returns an error unless node is a seat of the manifest.
func (m *Manifest) ValidateNode(node int) error {
	if node < 0 || node >= len(m.Nodes) {
		return fmt.Errorf("node %d does not exist, expected 0 to %d", node, len(m.Nodes)-1)
	}
	return nil
}

// FindNodes returns the numbers of the nodes on a host.
func (m *Manifest) FindNodes(host string) []int {
	var nodes []int
	for node := range m.Nodes {
		if m.Nodes[node].Host == host {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// validatePorts checks that the ports are in range and that no two nodes share one.
func (m *Manifest) validatePorts() error {
	owners := map[Placement]int{}
	for node, entry := range m.Nodes {
		if entry.Port < 1 || entry.Port+PortsPerNode-1 > maxPort {
			return fmt.Errorf("node %d has port %d, expected 1 to %d", node, entry.Port, maxPort-PortsPerNode+1)
		}
		for offset := range PortsPerNode {
			address := Placement{Host: entry.Host, Port: entry.Port + offset}
			if other, isTaken := owners[address]; isTaken {
				return fmt.Errorf("nodes %d and %d both use port %d of %s; each node takes %d consecutive ports", other, node, address.Port, entry.Host, PortsPerNode)
			}
			owners[address] = node
		}
	}
	return nil
}
