package kms

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strings"

	"gitlab.com/yawning/secp256k1-voi/secec"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// maxMessageSize is the limit of KMS.
	maxMessageSize = 4096
	accountID      = "000000000000"
	// maxCachedAliasCount takes about 20 MB.
	maxCachedAliasCount = 1 << 16
)

// keySpec names a scheme in KMS, which has nothing for BIP-340.
type keySpec struct{ name, algorithm string }

var (
	schemes  = []client.Scheme{client.ECDSA, client.Ed25519}
	keySpecs = map[client.Scheme]keySpec{client.ECDSA: {"ECC_SECG_P256K1", "ECDSA_SHA_256"}, client.Ed25519: {"ECC_NIST_EDWARDS25519", "ED25519_SHA_512"}}
	// keyStates lacks client.KeyDeleted, because KMS forgets such a key.
	keyStates = map[client.KeyState]string{client.KeyEnabled: "Enabled", client.KeyDisabled: "Disabled", client.KeyPendingDeletion: "PendingDeletion"}
)

type alias struct {
	scheme client.Scheme
	label  string
}

func (r *request) formatARN(keyID string) string {
	return fmt.Sprintf("arn:aws:kms:%s:%s:key/%s", r.region, accountID, keyID)
}

// resolveKey accepts a key ID, alias/LABEL, alias/SCHEME/LABEL and their ARNs. A label without a scheme must have a key in exactly one of candidates.
func (h *handler) resolveKey(ctx context.Context, r *request, candidates []client.Scheme) (id keyid.ID, err error) {
	name := r.KeyID
	if parts := strings.SplitN(name, ":", 6); parts[0] == "arn" && len(parts) == 6 {
		// The agent has no account, so it takes any.
		if parts[2] != "kms" || parts[3] != r.region {
			return id, apierror.New(apierror.KeyNotFound, "the ARN has the service %.64q and the region %.64q, expected kms and the request's region %s", parts[2], parts[3], r.region)
		}
		name = strings.TrimPrefix(parts[5], "key/")
	}
	if label, isAlias := strings.CutPrefix(name, "alias/"); isAlias {
		if name, err = h.resolveLabel(ctx, label, candidates); err != nil {
			return id, err
		}
	}
	if id, err = keyid.Parse(name); err != nil {
		return id, apierror.New(apierror.KeyNotFound, "KeyId is %.128q, expected a key ID, alias/LABEL or the ARN of one", name)
	} else if keySpecs[id.Scheme] == (keySpec{}) {
		return id, newException("UnsupportedOperationException", "key %s has the scheme %v, which KMS lacks", name, id.Scheme)
	}
	return id, nil
}

// resolveLabel requires a key for exactly one reading of name, which is LABEL or SCHEME/LABEL. A label may itself start
// with a scheme and a slash. Such a label can be created at any time, so the absence of a key is never cached.
func (h *handler) resolveLabel(ctx context.Context, name string, candidates []client.Scheme) (keyID string, err error) {
	// The namespace never changes, but the client may refuse it later. The cache must then give no key either.
	if _, err := h.Vault.ResolveNamespace(ctx); err != nil {
		return "", err
	}
	var readings []alias
	if prefix, label, hasPrefix := strings.Cut(name, "/"); hasPrefix {
		if scheme, err := client.ParseScheme(prefix); err == nil {
			readings = append(readings, alias{scheme, label})
		}
	}
	for _, scheme := range candidates {
		if len(readings) == 0 || len(name) <= auth.MaxIdentifierLength {
			readings = append(readings, alias{scheme, name})
		}
	}
	var match alias
	for _, reading := range readings {
		switch found, err := h.findKeyID(ctx, reading); {
		case apierror.GetCode(err) == apierror.KeyNotFound:
		case err != nil:
			return "", err
		case keyID != "" && match.label == name:
			return "", apierror.New(apierror.InvalidArgument, "label %[1]q has keys of two schemes; use alias/%[2]v/%[1]s or alias/%[3]v/%[1]s", name, client.ECDSA, client.Ed25519)
		case keyID != "":
			return "", apierror.New(apierror.InvalidArgument, "alias/%s is ambiguous: it names the %v key with the label %q, and the %v key with the label %q; use a key ID, or an alias that names only one",
				name, match.scheme, match.label, reading.scheme, reading.label)
		default:
			keyID, match = found, reading
		}
	}
	if keyID == "" {
		return "", apierror.New(apierror.KeyNotFound, "no key of the schemes %v has the alias %q", candidates, name)
	}
	return keyID, nil
}

func (h *handler) findKeyID(ctx context.Context, name alias) (string, error) {
	h.mutex.Lock()
	keyID := h.keyIDs[name]
	h.mutex.Unlock()
	if keyID != "" {
		return keyID, nil
	}
	key, err := h.Vault.FindKey(ctx, name.scheme, name.label)
	if err != nil {
		return "", err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.keyIDs == nil || len(h.keyIDs) >= maxCachedAliasCount {
		h.keyIDs = map[alias]string{}
	}
	h.keyIDs[name] = key.ID
	return key.ID, nil
}

// fetchKey returns a confirmed record.
func (h *handler) fetchKey(ctx context.Context, r *request) (*client.Key, error) {
	id, err := h.resolveKey(ctx, r, schemes)
	if err != nil {
		return nil, err
	}
	key, err := h.Vault.GetKey(ctx, id.String())
	switch {
	case err != nil:
		return nil, err
	case !key.IsConfirmed:
		return nil, apierror.New(apierror.NoQuorum, "4 members have not confirmed the state of key %v; check `dilmun status`", id)
	case key.State == client.KeyDeleted:
		return nil, apierror.New(apierror.KeyDeleted, "key %v is deleted", id)
	}
	return key, nil
}

func checkEnabled(key *client.Key) error {
	switch key.State {
	case client.KeyEnabled:
		return nil
	case client.KeyPendingDeletion:
		return newException("KMSInvalidStateException", "key %s is pending deletion", key.ID)
	}
	return apierror.New(apierror.KeyDisabled, "key %s is disabled", key.ID)
}

// readMessage returns the scheme that the algorithm selects, and the bytes for it to sign.
func (r *request) readMessage() (client.Scheme, []byte, error) {
	messageType := cmp.Or(r.MessageType, "RAW")
	switch isECDSA := r.SigningAlgorithm == keySpecs[client.ECDSA].algorithm; {
	case len(r.Message) == 0 || len(r.Message) > maxMessageSize:
		return 0, nil, apierror.New(apierror.InvalidArgument, "Message has %d bytes, expected 1 to %d", len(r.Message), maxMessageSize)
	case !isECDSA && r.SigningAlgorithm != keySpecs[client.Ed25519].algorithm:
		return 0, nil, newException("InvalidKeyUsageException", "SigningAlgorithm is %.64q, expected %s or %s", r.SigningAlgorithm, keySpecs[client.ECDSA].algorithm, keySpecs[client.Ed25519].algorithm)
	case isECDSA && messageType == "RAW":
		return client.ECDSA, new(sha256.Sum256(r.Message))[:], nil
	case isECDSA && messageType == "DIGEST":
		return client.ECDSA, r.Message, nil
	case messageType == "RAW":
		return client.Ed25519, r.Message, nil
	}
	return 0, nil, apierror.New(apierror.InvalidArgument, "MessageType is %.64q, expected RAW, or DIGEST for ECDSA", messageType)
}

func (h *handler) signMessage(ctx context.Context, r *request) (any, error) {
	scheme, message, err := r.readMessage()
	if err != nil {
		return nil, err
	}
	id, err := h.resolveKey(ctx, r, []client.Scheme{scheme})
	switch {
	case err != nil:
		return nil, err
	case id.Scheme != scheme:
		return nil, newException("InvalidKeyUsageException", "SigningAlgorithm is %s, but key %v signs with %s", r.SigningAlgorithm, id, keySpecs[id.Scheme].algorithm)
	case r.DryRun:
		return nil, newException("UnsupportedOperationException", "DryRun is set, but only the signers can tell whether a request succeeds")
	}
	signature, err := h.Vault.Sign(ctx, id.String(), message, client.SignOptions{})
	if apierror.GetCode(err) == apierror.KeyDisabled {
		// KMS has another exception for a pending deletion, which only the record shows.
		if key, _ := h.Vault.GetKey(ctx, id.String()); key != nil && key.IsConfirmed && key.State == client.KeyPendingDeletion {
			err = checkEnabled(key)
		}
	}
	if err != nil {
		return nil, err
	}
	encoding := signature.Bytes
	if scheme == client.ECDSA {
		encoding, err = signature.EncodeDER()
	}
	return map[string]any{"KeyId": r.formatARN(id.String()), "Signature": encoding, "SigningAlgorithm": r.SigningAlgorithm}, err
}

// describeUsage returns the fields that GetPublicKey and DescribeKey share.
func describeUsage(key *client.Key) map[string]any {
	spec := keySpecs[key.Scheme]
	return map[string]any{"KeySpec": spec.name, "CustomerMasterKeySpec": spec.name, "KeyUsage": "SIGN_VERIFY", "SigningAlgorithms": []string{spec.algorithm}}
}

// encodePublicKey returns a SubjectPublicKeyInfo in DER.
func encodePublicKey(key *client.Key) ([]byte, error) {
	if key.Scheme == client.Ed25519 {
		return x509.MarshalPKIXPublicKey(ed25519.PublicKey(key.PublicKey))
	}
	point, err := secec.NewPublicKey(key.PublicKey)
	if err != nil {
		return nil, err
	}
	return point.ASN1Bytes(), nil
}

func (h *handler) getPublicKey(ctx context.Context, r *request) (any, error) {
	key, err := h.fetchKey(ctx, r)
	if err == nil {
		err = checkEnabled(key)
	}
	if err != nil {
		return nil, err
	}
	response := describeUsage(key)
	response["KeyId"] = r.formatARN(key.ID)
	response["PublicKey"], err = encodePublicKey(key)
	return response, err
}

func (h *handler) describeKey(ctx context.Context, r *request) (any, error) {
	key, err := h.fetchKey(ctx, r)
	if err != nil {
		return nil, err
	}
	metadata := describeUsage(key)
	metadata["KeyId"], metadata["Arn"], metadata["AWSAccountId"], metadata["KeyManager"], metadata["Origin"] = key.ID, r.formatARN(key.ID), accountID, "CUSTOMER", "AWS_KMS"
	metadata["Enabled"], metadata["KeyState"], metadata["MultiRegion"] = key.State == client.KeyEnabled, keyStates[key.State], false
	if key.IsImported {
		metadata["Origin"] = "EXTERNAL"
	}
	if key.State == client.KeyPendingDeletion {
		metadata["DeletionDate"] = key.DeleteAt.Unix()
	}
	return map[string]any{"KeyMetadata": metadata}, nil
}
