package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"strconv"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	statementHeader = "dilmun-request-v1\n"
	// statementCapacity holds a typical statement without reallocation.
	statementCapacity = 384
)

func appendText(buffer []byte, name, value string) []byte {
	buffer = append(append(buffer, name...), '=')
	return append(append(buffer, value...), '\n')
}

func appendNumber(buffer []byte, name string, value int64) []byte {
	buffer = append(append(buffer, name...), '=')
	return append(strconv.AppendInt(buffer, value, 10), '\n')
}

func appendHex(buffer []byte, name string, value []byte) []byte {
	buffer = append(append(buffer, name...), '=')
	return append(hex.AppendEncode(buffer, value), '\n')
}

// BuildStatement returns the text that the credential and the owner sign: one
// name=value line per field, in a fixed order. A field with its zero value has
// no line, except the message of a Sign request. docs/api.md specifies it.
func (r *Request) BuildStatement(clusterID string) []byte {
	statement := append(make([]byte, 0, statementCapacity), statementHeader...)
	statement = appendText(statement, "cluster_id", clusterID)
	statement = appendNumber(statement, "expires_at_ms", r.ExpiresAtMS)
	return r.appendBody(statement)
}

func (r *Request) appendBody(body []byte) []byte {
	body = appendText(body, "credential_id", r.CredentialID)
	body = appendText(body, "request_id", r.RequestID)
	body = appendText(body, "operation", r.Operation.String())
	if !r.KeyID.IsZero() {
		body = appendText(body, "key_id", r.KeyID.String())
	}
	if r.Group != 0 {
		body = appendNumber(body, "group", int64(r.Group))
	}
	if r.Node != nil {
		body = appendNumber(body, "node", int64(*r.Node))
	}
	if r.Scheme != 0 {
		body = appendText(body, "scheme", r.Scheme.String())
	}
	if r.Count != 0 {
		body = appendNumber(body, "count", int64(r.Count))
	}
	if r.BatchSize != 0 {
		body = appendNumber(body, "batch_size", int64(r.BatchSize))
	}
	if r.BatchIndex != 0 {
		body = appendNumber(body, "batch_index", int64(r.BatchIndex))
	}
	if r.HomeGroup != nil {
		body = appendNumber(body, "home_group", int64(*r.HomeGroup))
	}
	if r.Label != "" {
		body = appendText(body, "label", r.Label)
	}
	if r.Namespace != "" {
		body = appendText(body, "namespace", r.Namespace)
	}
	if r.FindOnly {
		body = appendText(body, "find_only", "true")
	}
	if r.AllowRedirect {
		body = appendText(body, "allow_redirect", "true")
	}
	if len(r.Owner) > 0 {
		body = appendHex(body, "owner", r.Owner)
	}
	if r.OwnerType != "" {
		body = appendText(body, "owner_type", string(r.OwnerType))
	}
	if r.RemoveRecoveryOwner {
		body = appendText(body, "remove_recovery_owner", "true")
	}
	if r.DeletionDelayMS != 0 {
		body = appendNumber(body, "deletion_delay_ms", r.DeletionDelayMS)
	}
	if r.Operation == Sign || len(r.Message) > 0 {
		digest := sha256.Sum256(r.Message)
		body = appendHex(body, "message_sha256", digest[:])
	}
	if r.Taproot {
		body = appendText(body, "taproot", "true")
	}
	if len(r.MerkleRoot) > 0 {
		body = appendHex(body, "merkle_root", r.MerkleRoot)
	}
	if len(r.Path) > 0 {
		body = appendText(body, "path", bip32.FormatPath(r.Path))
	}
	if r.Import != nil {
		body = r.Import.appendFields(body)
	}
	if len(r.Recipient) > 0 {
		body = appendHex(body, "recipient", r.Recipient)
	}
	if r.MinShard != 0 {
		body = appendNumber(body, "min_shard", int64(r.MinShard))
	}
	return body
}

// GetBodyDigest hashes every field that a retry must keep: all but the expiry,
// the signatures, AllowRedirect and OwnerType, which follows from Owner.
func (r *Request) GetBodyDigest() [32]byte {
	body := *r
	body.AllowRedirect, body.OwnerType = false, ""
	return sha256.Sum256(body.appendBody(make([]byte, 0, statementCapacity)))
}

// Sign sets CredentialID and Signature. All other fields must be final.
func (r *Request) Sign(clusterID, credentialID string, key ed25519.PrivateKey) {
	r.CredentialID = credentialID
	r.Signature = ed25519.Sign(key, r.BuildStatement(clusterID))
}

// VerifyCredential is Authenticate and CheckRole, but also lets a monitor read the status. The result depends on no clock.
func (r *Request) VerifyCredential(t *topology.Topology) error {
	if err := r.Authenticate(t); err != nil {
		return err
	}
	if credential := t.FindCredential(r.CredentialID); r.Operation == GetStatus && credential != nil && credential.IsMonitor {
		return nil
	}
	return r.CheckRole(t)
}

// Authenticate checks the request's shape and the credential's signature.
func (r *Request) Authenticate(t *topology.Topology) error {
	// The SDKs cover the owners' signatures, so that form is tried first.
	if r.IsChangeWithOwnerSignatures() && r.Validate() == nil && r.CoversOwnerSignatures(t) {
		return nil
	}
	return r.AuthenticateStatement(t)
}

// AuthenticateStatement is Authenticate for log entries before format 4, which refuse the result of SignWithOwnerSignatures.
func (r *Request) AuthenticateStatement(t *topology.Topology) error {
	// The statement is unambiguous only for a valid request.
	if err := r.Validate(); err != nil {
		return err
	}
	return r.verifySignature(t)
}

func (r *Request) verifySignature(t *topology.Topology) error {
	credential, err := r.FindCredential(t)
	if err != nil {
		return err
	}
	if !r.isSignedBy(credential, r.BuildStatement(t.ClusterID)) {
		return apierror.New(apierror.Unauthenticated,
			"the signature of credential %q does not match the request; check the private key, the cluster ID and the signed statement", r.CredentialID)
	}
	return nil
}

// isSignedBy remembers the signatures of changes, which a member meets again in its log.
func (r *Request) isSignedBy(credential *topology.Credential, text []byte) bool {
	if r.Operation.IsChange() {
		return credential.PublicKey.VerifyMessage(text, r.Signature)
	}
	return ed25519.Verify(credential.PublicKey[:], text, r.Signature)
}

// CheckRole checks that the credential of a valid request has the role for its operation, and any namespace that it names.
func (r *Request) CheckRole(t *topology.Topology) error {
	credential, err := r.FindCredential(t)
	if err != nil {
		return err
	}
	operation := r.Operation
	if r.Import != nil {
		operation = ReserveImport
	} else if r.FindOnly {
		operation = GetKey
	}
	return cmp.Or(checkRole(credential, operation), r.checkScope(credential))
}

// FindCredential returns the request's credential, which for an operation on a node may be the topology's status key.
func (r *Request) FindCredential(t *topology.Topology) (*topology.Credential, error) {
	credential, err := findCredential(t, r.CredentialID)
	if err != nil && r.Operation.IsForNode() && r.CredentialID == topology.AdminCredentialID && t.StatusKey != (roster.Key{}) {
		return &topology.Credential{ID: r.CredentialID, PublicKey: t.StatusKey, Roles: []topology.Role{topology.RoleRead}}, nil
	}
	return credential, err
}

func findCredential(t *topology.Topology, id string) (*topology.Credential, error) {
	if credential := t.FindCredential(id); credential != nil {
		return credential, nil
	}
	return nil, apierror.New(apierror.Unauthenticated, "credential %q is not in topology version %d; it was revoked or never added", id, t.Version)
}

func checkRole(credential *topology.Credential, operation Operation) error {
	if role := operationRules[operation].role; !credential.HasRole(role) {
		return apierror.New(apierror.PermissionDenied,
			"%v requires the role %q, but credential %q has the roles %v", operation, role, credential.ID, credential.ListRoles())
	}
	return nil
}
