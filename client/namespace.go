package client

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// defaultNamespace is the namespace of a creation or lookup that names none. A label has a key in each namespace, so the
// default is a function of the profile alone: a newer topology can make the client refuse it, but never selects another.
type defaultNamespace struct {
	// name is Profile.Namespace, or else the credential's only namespace in the profile's topology. It is "" for "default".
	name string
	// isExplicit means that name is Profile.Namespace.
	isExplicit bool
	// nextVersion is 0 unless the profile's topology lacks the credential. It is then the version of the order that follows that topology.
	nextVersion uint64
	// needsTopology is true until the client has compared an inferred name with the nodes' topology. "default"
	// needs no comparison, because the nodes refuse it for a credential whose only namespace is another.
	needsTopology atomic.Bool
	polls         singleflight.Group
}

// normalizeNamespace returns the name that a key's record has.
func normalizeNamespace(name string) string {
	if name == topology.DefaultNamespace {
		return ""
	}
	return name
}

// readProfile takes the topology in the profile. A profile with only seeds takes the client's first one, as release 82e9f125 did.
// That changes between processes, but a credential whose default may have changed has a FirstNamespace.
func (d *defaultNamespace) readProfile(profile *Profile, signed *topology.Signed) {
	if d.name, d.isExplicit = normalizeNamespace(profile.Namespace), profile.Namespace != ""; d.isExplicit {
		return
	}
	credential := signed.FindCredential(profile.CredentialID)
	if d.name = normalizeNamespace(credential.GetOnlyNamespace()); credential == nil {
		d.nextVersion = signed.DraftSuccessor().Version
	}
	d.needsTopology.Store(d.name != "" || credential == nil)
}

// selectName reports whether the profile determines the default for credential, which is nil if newest lacks it.
func (d *defaultNamespace) selectName(newest *topology.Signed, credential *topology.Credential) (name string, isUnambiguous bool) {
	switch present := normalizeNamespace(credential.GetOnlyNamespace()); {
	case d.isExplicit || credential == nil:
		return d.name, true
	// The profile's topology shows nothing then, because it may have been replaced since the earlier authorization.
	case credential.FirstNamespace != "":
		return d.name, false
	// The profile was written for this authorization. A later one of the same ID has a higher AddedVersion.
	case d.nextVersion != 0 && credential.AddedVersion <= d.nextVersion:
		return present, true
	// The versions in between may have added and revoked that authorization, and release 82e9f125 sets no FirstNamespace.
	case d.nextVersion != 0 && credential.AddedVersion >= d.nextVersion+2 && newest.IsUnrecorded(credential.AddedVersion):
		return d.name, false
	default:
		return d.name, present == d.name
	}
}

// WithNamespace returns a client that creates, imports, finds and lists keys in one namespace. It shares its connections with c. Without
// it, those are in the profile's namespace, and a list has all that the credential covers.
func (c *Client) WithNamespace(name string) *Client {
	return &Client{session: c.session, onlyNode: c.onlyNode, namespace: &name}
}

// getSelectedNamespace returns the argument of WithNamespace, or "". An empty name there gives an invalid one, and not another's keys.
func (c *Client) getSelectedNamespace() string {
	if c.namespace == nil {
		return ""
	}
	return cmp.Or(*c.namespace, " ")
}

// GetNamespace is ResolveNamespace without its checks and without the network.
func (c *Client) GetNamespace() string {
	newest := c.topology.Load()
	name, _ := c.defaultNamespace.selectName(newest, newest.FindCredential(c.credentialID))
	return cmp.Or(c.getSelectedNamespace(), name)
}

// ResolveNamespace returns the namespace of a creation or lookup that names none, or "" for "default". If the profile has no Namespace, it
// may ask the nodes once. It then fails with CodeInvalidArgument if the profile does not determine which namespace has the credential's labels.
func (c *Client) ResolveNamespace(ctx context.Context) (string, error) {
	d := &c.defaultNamespace
	if c.namespace != nil || d.isExplicit {
		return cmp.Or(c.getSelectedNamespace(), d.name), nil
	}
	if d.needsTopology.Load() {
		select {
		case result := <-d.polls.DoChan("", func() (any, error) { return c.FetchTopology(context.Background()) }):
			if result.Err != nil {
				return "", result.Err
			}
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	newest := c.topology.Load()
	credential := newest.FindCredential(c.credentialID)
	if credential != nil {
		d.needsTopology.Store(false)
	}
	name, isUnambiguous := d.selectName(newest, credential)
	if !isUnambiguous {
		return "", apierror.New(apierror.InvalidArgument, `the default namespace is ambiguous: credential %q now covers %s, and the profile does not show that it had the same default before; `+
			`add "namespace": "NAME" to the profile, with the namespace of its existing keys, or %q if they were created without one`, c.credentialID, credential.DescribeScope(), topology.DefaultNamespace)
	}
	return name, nil
}
