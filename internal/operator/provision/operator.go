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
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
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
// lock. It is a cache of what the nodes hold, and
// saves no order that is not in effect. After an error other than one of validation, open the directory again.
type Operator struct {
	Manifest *Manifest
	// Topology is nil until the first enrollment.
	Topology *topology.Signed
	// Survey and Certify connect the directory to the nodes. Without them it is offline: each of its versions starts a term, and each order is saved at once.
	Survey *ordering.Survey
	// Certify is ordering.Certify.
	Certify func(candidate *topology.Signed) (*topology.Signed, error)

	// The fields below belong to the present order. Set Confirmation before that is signed, so that a proposal keeps it.
	Confirmation ordering.Confirmation
	// NextRootGroup, unless it is nil, makes the order start a term, so that it needs no quorum.
	NextRootGroup *uint16
	// DiscardsConflicts lets that term drop a group or a CA's retirement that only a conflicting body has.
	DiscardsConflicts bool
	// NewOrders are in Topology, which is not saved until FollowSurvey learns that members have stored them.
	NewOrders []topology.SignedOrder

	directory string
	lock      *os.File
	// manifestDigest and savedTopology identify the manifest file as it was last read or written.
	manifestDigest  string
	savedTopology   *topology.Signed
	nextCheckpoints map[uint16]roster.Roster
	// combined is the draft of CombineOrders, or nil.
	combined *topology.Topology
	// publication is the approved version that covers NewOrders, or nil.
	publication *topology.Signed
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
	o.savedTopology = o.Topology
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
		o.Manifest.Topology, o.savedTopology = o.Topology.Document, o.Topology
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
