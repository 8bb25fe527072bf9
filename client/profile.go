package client

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// ProfileFormat is the value of Profile.Format that this version reads.
const ProfileFormat = 1

// Profile tells a client how to find a cluster, what to trust, and who it is.
// It needs a topology, Seeds or both.
type Profile struct {
	Format int `json:"format"`
	// CACertificateFile holds the cluster's CA certificate in PEM.
	CACertificateFile string `json:"ca_certificate_file"`
	// OperatorPublicKey is the Ed25519 key, in hex, that signs the topology.
	OperatorPublicKey string `json:"operator_public_key"`
	// TopologyFile holds a signed topology. The client follows newer versions
	// in memory, and never writes the file.
	TopologyFile string `json:"topology_file,omitempty"`
	// Seeds are asked for the topology.
	Seeds []Seed `json:"seeds,omitempty"`
	// CredentialID names the client's credential in the topology.
	CredentialID string `json:"credential_id"`
	// CredentialKeyFile holds the credential's Ed25519 private key in PKCS #8,
	// as "openssl genpkey -algorithm ed25519" writes it.
	CredentialKeyFile string `json:"credential_key_file"`
	// Namespace is that of each creation, import and lookup that names none. Without it,
	// that is the credential's only namespace in the profile's topology, or else "default".
	Namespace string `json:"namespace,omitempty"`

	// CACertificate, TopologyDocument and CredentialKey replace the respective file, for a program that
	// gets them from a secret manager.
	CACertificate    string             `json:"-"`
	TopologyDocument []byte             `json:"-"`
	CredentialKey    ed25519.PrivateKey `json:"-"`
	// LastTopology is a document that Options.OnTopology received in an earlier process. The
	// client adopts it as it would a node's, and so ignores an older or an invalid one.
	LastTopology []byte `json:"-"`
}

// Seed is the API address of one node.
type Seed struct {
	Node    int    `json:"node"`
	Address string `json:"address"`
}

// LoadProfile reads a JSON profile. It resolves relative file names against
// the profile's directory.
func LoadProfile(path string) (*Profile, error) {
	data, err := inputfile.ReadText(path, inputfile.MaxSize)
	if err != nil {
		return nil, fmt.Errorf("cannot read the profile: %w", err)
	}
	profile := &Profile{}
	if err := json.Unmarshal(data, profile); err != nil {
		return nil, fmt.Errorf("profile %s is not valid JSON: %w", path, err)
	}
	if profile.Format != ProfileFormat {
		return nil, fmt.Errorf("profile %s has format %d, expected %d", path, profile.Format, ProfileFormat)
	}
	if profile.OperatorPublicKey == "" {
		return nil, fmt.Errorf("%s has no operator_public_key, expected a profile such as profile.json", path)
	}
	for _, name := range []*string{&profile.CACertificateFile, &profile.TopologyFile, &profile.CredentialKeyFile} {
		if *name != "" && !filepath.IsAbs(*name) {
			*name = filepath.Join(filepath.Dir(path), *name)
		}
	}
	return profile, nil
}

func (p *Profile) loadRoots() (*pki.Roots, error) {
	if p.CACertificate != "" {
		return pki.ParseRoots([]byte(p.CACertificate))
	}
	return pki.LoadRoots(p.CACertificateFile)
}

func (p *Profile) loadCredentialKey() (ed25519.PrivateKey, error) {
	switch len(p.CredentialKey) {
	case 0:
		return inputfile.LoadEd25519Key(p.CredentialKeyFile)
	case ed25519.PrivateKeySize:
		return p.CredentialKey, nil
	}
	return nil, fmt.Errorf("CredentialKey has %d bytes, expected %d; expand a seed with ed25519.NewKeyFromSeed", len(p.CredentialKey), ed25519.PrivateKeySize)
}
