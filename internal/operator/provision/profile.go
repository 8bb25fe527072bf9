package provision

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

const credentialKeyName = "credential.key"

var credentialIDPattern = regexp.MustCompile(fmt.Sprintf(`^[!-~]{1,%d}$`, auth.MaxIdentifierLength))

// saveTrustFiles writes the CA certificate and the topology, which nodes and clients start from.
func saveTrustFiles(directory string, manifest *Manifest, signed *topology.Signed) error {
	if err := writeFile(filepath.Join(directory, caName), []byte(manifest.CACertificate), publicMode); err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, topologyName), signed.Document, publicMode)
}

// saveProfile writes a profile, and the public files that it names, into a directory.
func (o *Operator) saveProfile(directory, credentialID, keyName, namespace string) error {
	if err := saveTrustFiles(directory, o.Manifest, o.Topology); err != nil {
		return err
	}
	// The operator may have pointed the profile at another credential.
	if hasFile(GetProfilePath(directory)) {
		return nil
	}
	return writeJSON(GetProfilePath(directory), client.Profile{
		Format:            client.ProfileFormat,
		CACertificateFile: caName,
		OperatorPublicKey: hex.EncodeToString(o.Manifest.OperatorKey[:]),
		TopologyFile:      topologyName,
		CredentialID:      credentialID,
		CredentialKeyFile: keyName,
		Namespace:         namespace,
	}, publicMode)
}

// SaveProfile brings the operator's own profile up to date with the manifest, which must have a topology.
func (o *Operator) SaveProfile() error {
	return o.saveProfile(o.directory, AdminCredentialID, adminKeyName, "")
}

// AddCredential authorizes a client and writes its profile into a new directory,
// which is all that the client needs. If credential has no public key, the
// directory gets a new private key; otherwise the client adds its own. Repeating
// it with the same arguments reuses the directory, unless the credential may have been revoked.
func (o *Operator) AddCredential(credential topology.Credential, directory string) (err error) {
	if o.Topology == nil {
		return ErrNotEnrolled
	}
	if !credentialIDPattern.MatchString(credential.ID) {
		return fmt.Errorf("the credential ID is %q, expected 1 to %d printable ASCII characters without spaces", credential.ID, auth.MaxIdentifierLength)
	}
	// An existing profile can use the credential if it has its key. One of a revoked ID may also get the new key file.
	if credential.PublicKey != (roster.Key{}) || slices.Contains(o.Manifest.RevokedCredentials, credential.ID) {
		credential.FirstNamespace = topology.UnknownNamespace
	}
	if o.isRepeatedCredential(&credential, directory) {
		isPresent := o.Topology.FindCredential(credential.ID) != nil
		if err = o.authorizeCredential(credential); isPresent || !mayTakeEffect(err) {
			return err
		}
		// The credential has never been in effect, so it has no keys, and the earlier attempt may have had other namespaces.
		return cmp.Or(updateProfileNamespace(directory, getDefaultNamespace(&credential)), err)
	}
	if o.Topology.FindCredential(credential.ID) != nil {
		return fmt.Errorf("credential %q exists; choose another ID", credential.ID)
	}
	if err := os.Mkdir(directory, directoryMode); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists; name a new directory for the credential", directory)
	} else if err != nil {
		return err
	}
	if credential.PublicKey == (roster.Key{}) {
		credential.PublicKey, err = CreateKeyFile(filepath.Join(directory, credentialKeyName))
	}
	if err == nil {
		err = o.authorizeCredential(credential)
	}
	if !mayTakeEffect(err) {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return cmp.Or(o.saveProfile(directory, credential.ID, credentialKeyName, getDefaultNamespace(&credential)), err)
}

// mayTakeEffect reports whether an order with the result err is in effect, or only waits for approvals or its certificate.
func mayTakeEffect(err error) bool {
	return err == nil || errors.Is(err, ErrNeedsApproval) || errors.Is(err, ordering.ErrUncertified)
}

func getDefaultNamespace(credential *topology.Credential) string {
	return cmp.Or(credential.GetOnlyNamespace(), topology.DefaultNamespace)
}

// recordFirstNamespaces precedes each order, because a revoked credential leaves no trace in the next body.
func (o *Operator) recordFirstNamespaces() {
	if o.Manifest.FirstNamespaces == nil {
		o.Manifest.FirstNamespaces = map[string]string{}
	}
	for _, credential := range o.Topology.ListApprovedCredentials() {
		o.Manifest.FirstNamespaces[credential.ID] = cmp.Or(o.Manifest.FirstNamespaces[credential.ID], credential.FirstNamespace, getDefaultNamespace(&credential))
	}
}

// updateProfileNamespace does not use client.LoadProfile, which makes the file names absolute.
func updateProfileNamespace(directory, namespace string) error {
	text, err := inputfile.ReadText(GetProfilePath(directory), inputfile.MaxSize)
	if err != nil {
		return err
	}
	var profile client.Profile
	if err := json.Unmarshal(text, &profile); err != nil {
		return err
	}
	profile.Namespace = namespace
	return writeJSON(GetProfilePath(directory), profile, publicMode)
}

// isRepeatedCredential reports whether directory was written for a credential of this cluster that is
// present, proposed or discarded, and then completes its public key. The key of any other directory may have been revoked.
func (o *Operator) isRepeatedCredential(credential *topology.Credential, directory string) bool {
	profile, err := client.LoadProfile(GetProfilePath(directory))
	if err != nil || profile.CredentialID != credential.ID || profile.OperatorPublicKey != hex.EncodeToString(o.Manifest.OperatorKey[:]) {
		return false
	}
	publicKey := credential.PublicKey
	if publicKey == (roster.Key{}) {
		key, err := inputfile.LoadEd25519Key(profile.CredentialKeyFile)
		if err != nil {
			return false
		}
		defer clear(key)
		publicKey = roster.GetPublicKey(key)
	}
	if o.Topology.FindCredential(credential.ID) == nil && !slices.Contains(o.listUnappliedCredentials(o.Topology), publicKey) {
		return false
	}
	credential.PublicKey = publicKey
	return true
}

// listUnappliedCredentials returns the keys that this directory has proposed or ordered as credentials, and that
// have never been in effect. Its proposal counts only if no order was approved between that and present.
func (o *Operator) listUnappliedCredentials(present *topology.Signed) []roster.Key {
	keys := slices.Clone(o.Manifest.DiscardedCredentials)
	pending, err := o.loadPending()
	if err != nil || pending.Draft == nil {
		return keys
	}
	base, err := topology.Parse(pending.Base, o.Manifest.OperatorKey)
	if err != nil || present == nil || base.ApprovedID != present.ApprovedID {
		return keys
	}
	keys = append(keys, pending.Manifest.DiscardedCredentials...)
	for _, credential := range pending.Draft.Credentials {
		if base.FindCredential(credential.ID) == nil {
			keys = append(keys, credential.PublicKey)
		}
	}
	slices.SortFunc(keys, func(a, b roster.Key) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

func (o *Operator) authorizeCredential(credential topology.Credential) error {
	return o.updateTopology(func(t *topology.Topology) error {
		if existing := t.FindCredential(credential.ID); existing == nil {
			credential.AddedVersion = t.Version
			credential.FirstNamespace = cmp.Or(o.Manifest.FirstNamespaces[credential.ID], credential.FirstNamespace)
			if credential.FirstNamespace == getDefaultNamespace(&credential) {
				credential.FirstNamespace = ""
			}
			t.Credentials = append(t.Credentials, credential)
		} else if credential.AddedVersion, credential.KeptVersion, credential.FirstNamespace = existing.AddedVersion, existing.KeptVersion, existing.FirstNamespace; !reflect.DeepEqual(*existing, credential) {
			return fmt.Errorf("credential %q exists with another key, roles or rate limit; choose another ID", credential.ID)
		}
		o.Manifest.DiscardedCredentials = slices.DeleteFunc(o.Manifest.DiscardedCredentials, func(key roster.Key) bool { return key == credential.PublicKey })
		o.Manifest.RevokedCredentials = slices.DeleteFunc(o.Manifest.RevokedCredentials, func(id string) bool { return id == credential.ID })
		return nil
	})
}
