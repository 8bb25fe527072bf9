package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// The files of an operator directory. The manifest is the only mutable state;
// the topology and the profile are derived from it.
const (
	manifestName    = "manifest.json"
	operatorKeyName = "operator.key"
	caKeyName       = "ca.key"
	adminKeyName    = "admin.key"
	profileName     = "profile.json"
	caName          = "ca.crt"
	topologyName    = "topology.json"
)

// AdminCredentialID is the credential of the operator's own profile. Under
// a single operator it has every role. A cluster that starts with several gives it only `read`.
const AdminCredentialID = topology.AdminCredentialID

// ErrNoOperator reports a directory without a manifest.
var ErrNoOperator = errors.New("not an operator directory")

// Operator is an open operator directory, on which it holds an exclusive
// lock. Each method saves its change before it
// returns. After an error other than one of validation, open the directory again.
type Operator struct {
	Manifest *Manifest
	// Topology is nil until the first enrollment.
	Topology *topology.Signed
	// Confirmation belongs to the present order. Set it before that is signed, so that a proposal keeps it.
	Confirmation Confirmation
	// MayTransfer lets Reconcile propose a resolution that needs former operators. No other order may depend on them.
	MayTransfer bool
	// NextCheckpoints holds, by group, verified rosters that the present order makes the checkpoints, even if they are older.
	NextCheckpoints map[uint16]roster.Roster
	// NodeReports is indexed by node. If it is set, Reconcile can decide more conflicts.
	NodeReports []NodeReport
	// DiscardedAddresses is set by Reconcile to the nodes of each group whose number a conflicting order has given to other machines.
	DiscardedAddresses []string
	// KeptReadmissionNodes is set by Reconcile to the nodes whose readmission it takes from a discarded order.
	KeptReadmissionNodes []int

	directory string
	lock      *os.File
	// manifestDigest identifies the manifest file as it was last read or written.
	manifestDigest string
	// IgnoredReplacementNodes lists the nodes whose unconfirmed replacement the group ignores, because a discarded order has used its serial.
	IgnoredReplacementNodes []int
	// UnverifiedReplacementNodes lists the nodes whose unconfirmed replacement may be ignored, because no member has proven its roster.
	UnverifiedReplacementNodes []int
}

// Confirmation says what confirms an order. For the zero value, 4 members of every group apply it.
type Confirmation struct {
	// WaitingNodes confirm an order that no quorum can apply yet, by storing it.
	WaitingNodes []int `json:"waiting_nodes,omitempty"`
	// IsForced marks a replacement that is submitted although fewer than 4 other members are known to hold shares.
	IsForced bool `json:"forced,omitempty"`
	// Without a quorum, the answering members in the group of each of ReadmittedNodes confirm the order by storing it.
	ReadmittedNodes []int `json:"readmitted_nodes,omitempty"`
	// UnconfirmedIDs lists the topologies that a resolution may discard only while they are unconfirmed.
	UnconfirmedIDs []topology.ID `json:"unconfirmed_ids,omitempty"`
	// RecoveredGroups confirm a recovery order by applying it. It needs no other group.
	RecoveredGroups []int `json:"recovered_groups,omitempty"`
}

// GetManifestPath returns the manifest file of an operator directory.
func GetManifestPath(directory string) string { return filepath.Join(directory, manifestName) }

// GetProfilePath returns the profile of an operator directory, which exists
// from the first enrollment.
func GetProfilePath(directory string) string { return filepath.Join(directory, profileName) }

// CreateOperator makes the keys of a new cluster with the given first nodes.
// For the zero operators, the directory gets the key of a single operator. It never overwrites a cluster.
func CreateOperator(directory string, operators topology.OperatorSet, settings topology.Settings, placements []Placement) (*Operator, error) {
	clusterID := strings.ToLower(rand.Text()[:16])
	operators = operators.BindToCluster(clusterID)
	manifest := &Manifest{Format: manifestFormat, ClusterID: clusterID, InitialSettings: settings, InitialOperators: operators}
	if err := operators.Validate(); err != nil && !operators.IsZero() {
		return nil, err
	}
	if err := manifest.appendNodes(placements); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	if err := createKeys(directory, manifest); err != nil {
		return nil, err
	}
	return OpenOperator(directory)
}

func createKeys(directory string, manifest *Manifest) error {
	lock, err := LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range []string{manifestName, operatorKeyName, caKeyName, profileName} {
		if hasFile(filepath.Join(directory, name)) {
			return fmt.Errorf("%s already holds the %s of a cluster; choose an empty directory", directory, name)
		}
	}
	caPEM, caKeyPEM, err := pki.CreateAuthority(manifest.ClusterID)
	if err != nil {
		return err
	}
	manifest.CACertificate = string(caPEM)
	if err := writeFile(filepath.Join(directory, caKeyName), caKeyPEM, secretMode); err != nil {
		return err
	}
	if !manifest.InitialOperators.IsZero() {
		manifest.OperatorKey = manifest.InitialOperators.ComputeRootKey()
	} else if manifest.OperatorKey, err = CreateKeyFile(filepath.Join(directory, operatorKeyName)); err != nil {
		return err
	}
	if _, err := CreateKeyFile(filepath.Join(directory, adminKeyName)); err != nil {
		return err
	}
	return writeJSON(GetManifestPath(directory), manifest, publicMode)
}

// OpenOperator loads an operator directory, or returns ErrNoOperator. It blocks
// while another Operator has the directory open.
func OpenOperator(directory string) (*Operator, error) {
	if _, err := os.Stat(GetManifestPath(directory)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is %w: it has no %s", directory, ErrNoOperator, manifestName)
	}
	lock, err := LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	operator := &Operator{directory: directory, lock: lock}
	if err := operator.loadFiles(); err != nil {
		operator.Close()
		return nil, err
	}
	return operator, nil
}

func (o *Operator) loadFiles() (err error) {
	if o.Manifest, err = LoadManifest(GetManifestPath(o.directory)); err != nil {
		return err
	}
	o.manifestDigest = o.Manifest.computeDigest()
	if o.Topology, err = o.Manifest.GetTopology(); errors.Is(err, ErrNotEnrolled) {
		return nil
	} else if err != nil {
		return err
	}
	if nodeCount := o.Topology.GetNodeCount(); nodeCount > len(o.Manifest.Nodes) {
		return fmt.Errorf("%s lists %d nodes, but its topology has %d", manifestName, len(o.Manifest.Nodes), nodeCount)
	}
	return nil
}

// Close releases the directory.
func (o *Operator) Close() error { return o.lock.Close() }

// saveFiles writes the manifest and then the files derived from it.
func (o *Operator) saveFiles() error {
	if o.Topology != nil {
		o.Manifest.Topology = o.Topology.Document
		if o.Topology.SchemaVersion > 0 {
			o.Manifest.Format = manifestFormat
		}
		o.Manifest.CACertificate = cmp.Or(o.Topology.CACertificates, o.Manifest.CACertificate)
	}
	o.manifestDigest = o.Manifest.computeDigest()
	if err := writeJSON(GetManifestPath(o.directory), o.Manifest, publicMode); err != nil || o.Topology == nil {
		return err
	}
	return o.SaveProfile()
}

// GetManifestPath returns the file that the hosts need a copy of.
func (o *Operator) GetManifestPath() string { return GetManifestPath(o.directory) }
