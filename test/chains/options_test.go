package chains

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// optionCall is one call. A nil option is absent. Creations and lookups have the scheme ed25519, and a signature is of 32 zero bytes.
type optionCall struct {
	// Operation is create, find, list or sign.
	Operation  string   `json:"operation"`
	KeyID      string   `json:"keyId,omitzero"`
	Namespace  *string  `json:"namespace,omitzero"`
	Label      *string  `json:"label,omitzero"`
	RequestID  *string  `json:"requestId,omitzero"`
	Group      *int     `json:"group,omitzero"`
	Owner      []byte   `json:"owner,omitzero"`
	Path       []uint32 `json:"path,omitzero"`
	Taproot    bool     `json:"taproot,omitzero"`
	MerkleRoot []byte   `json:"merkleRoot,omitzero"`
	// SignerPath names the private key of an owner, or with Certificate that of a session key.
	SignerPath  string `json:"signerPath,omitzero"`
	Certificate []byte `json:"certificate,omitzero"`
}

type optionKey struct {
	KeyID, Namespace string
	Owner            []byte
}

// optionResult has the keys, the public key of a signature, or an error code.
type optionResult struct {
	Keys      []optionKey
	PublicKey []byte
	Code      string
}

// describeResult gives the properties of a created key, and the IDs of any others.
func describeResult(call optionCall, result optionResult) string {
	if result.Code != "" || call.Operation == "sign" {
		return cmp.Or(result.Code, fmt.Sprintf("%x", result.PublicKey))
	}
	var keyIDs []string
	for _, key := range result.Keys {
		keyIDs = append(keyIDs, key.KeyID)
	}
	if call.Operation != "create" {
		return describeKeyIDs(keyIDs...)
	}
	key := result.Keys[0]
	text := "in " + cmp.Or(key.Namespace, "default")
	if id, _ := keyid.Parse(key.KeyID); call.Group != nil {
		text += fmt.Sprint(", group ", id.Group)
	}
	if len(key.Owner) > 0 {
		text += fmt.Sprintf(", owner %x", key.Owner)
	}
	return text
}

func describeKeyIDs(keyIDs ...string) string { return fmt.Sprint(slices.Sorted(slices.Values(keyIDs))) }

type optionCase struct {
	name     string
	paths    map[string]optionPath
	call     optionCall
	expected string
	// refusingPath refuses an empty value that the others take for an absent one.
	refusingPath string
}

// checkOptionCases requires the expected result on every path that can express the call, and one key for a named creation.
func checkOptionCases(t *testing.T, cases []optionCase) {
	for index, test := range cases {
		t.Run(test.call.Operation+"/"+test.name, func(t *testing.T) {
			names, createdIDs, pathCount := slices.Sorted(maps.Keys(test.paths)), map[string]bool{}, 0
			// Each path is the first for some creations.
			for _, name := range slices.Concat(names[index%len(names):], names[:index%len(names)]) {
				result := test.paths[name](t, test.call)
				for deadline := time.Now().Add(convergenceTimeout); result != nil && client.Code(result.Code).IsRetryable() && time.Now().Before(deadline); {
					time.Sleep(pollInterval)
					result = test.paths[name](t, test.call)
				}
				if result == nil {
					continue
				}
				expected := test.expected
				if pathCount++; name == test.refusingPath {
					expected = invalid
				}
				assert.Equal(t, expected, describeResult(test.call, *result), name)
				if test.call.Operation == "create" && result.Code == "" && (test.call.Label != nil || test.call.RequestID != nil) {
					createdIDs[result.Keys[0].KeyID] = true
				}
			}
			assert.LessOrEqual(t, len(createdIDs), 1, "one name gave the keys %v", createdIDs)
			assert.GreaterOrEqual(t, pathCount, 3)
		})
	}
}

const invalid, denied, notFound = "invalid_argument", "permission_denied", "key_not_found"

func (c *cluster) buildCommand(t *testing.T, profilePath string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(c.binaryDirectory, "dilmun"), append(arguments, "--json", "--profile", profilePath)...)
}

// giveOrder proposes an order, and has the operators a and b approve it.
func (c *cluster) giveOrder(t *testing.T, arguments ...string) {
	output, _ := c.buildCommand(t, c.GetProfilePath(), arguments...).CombinedOutput()
	require.Contains(t, string(output), provision.ErrNeedsApproval.Error())
	submission := []string{"fleet", "submit"}
	for _, name := range []string{"a", "b"} {
		path := filepath.Join(c.GetDirectory(), name)
		runCommand(t, c.buildCommand(t, c.GetProfilePath(), "operator", "approve", filepath.Join(c.GetDirectory(), "proposal.json"), "--yes", "--key", path+".key", "--out", path+".json"))
		submission = append(submission, path+".json")
	}
	runCommand(t, c.buildCommand(t, c.GetProfilePath(), submission...))
}

func (c *cluster) setThreeOperators(t *testing.T) {
	arguments := []string{"fleet", "set-operators"}
	for _, name := range []string{"a", "b", "c"} {
		publicKey, _ := writePrivateKey(t, filepath.Join(c.GetDirectory(), name+".key"))
		arguments = append(arguments, fmt.Sprintf("--operator=%s=%x", name, []byte(publicKey)))
	}
	c.giveOrder(t, arguments...)
}

func writePrivateKey(t *testing.T, path string) (ed25519.PublicKey, ed25519.PrivateKey) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	text, err := pki.EncodePrivateKey(privateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	return publicKey, privateKey
}

// addCredential returns the path of a new profile. An abandoned proposal with a further namespace has written its directory first.
func (c *cluster) addCredential(t *testing.T, credentialID string, flags ...string) string {
	directory := filepath.Join(t.TempDir(), credentialID)
	arguments := append([]string{"credential", "add", credentialID, "--role", "create,sign,read", "--out", directory}, flags...)
	require.Error(t, c.buildCommand(t, c.GetProfilePath(), slices.Concat(arguments, []string{"--namespace", "mistyped"})...).Run())
	c.giveOrder(t, arguments...)
	return provision.GetProfilePath(directory)
}

// copyWithoutNamespace returns the path of the profile that release 82e9f125 wrote.
func copyWithoutNamespace(t *testing.T, profilePath string) string {
	text, err := os.ReadFile(profilePath)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(text, &fields))
	delete(fields, "namespace")
	text, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(profilePath+".released", text, 0o600))
	return profilePath + ".released"
}

func TestEveryOptionHasOneMeaningOnEveryPath(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	c := startClusterWithNodes(t, 14)
	ctx, ownerPath, sessionPath := t.Context(), filepath.Join(t.TempDir(), "owner.key"), filepath.Join(t.TempDir(), "session.key")
	owner, ownerKey := writePrivateKey(t, ownerPath)
	sessionPublicKey, _ := writePrivateKey(t, sessionPath)
	admin, err := c.OpenClient(ctx, client.Options{Timeout: optionTimeout})
	require.NoError(t, err)
	defer admin.Close()
	createKey := func(namespace string, scheme client.Scheme, options client.CreateOptions) *client.Key {
		key, err := admin.WithNamespace(namespace).CreateKey(ctx, scheme, options)
		require.NoError(t, err)
		return key
	}
	wallet := func(namespace string, group int) *client.Key {
		return createKey(namespace, client.Ed25519, client.CreateOptions{Label: "wallet", Group: &group})
	}
	feesKey, treasuryKey, defaultKey, foreignKey := wallet("fees", 0), wallet("treasury", 1), wallet("default", 0), wallet("foreign", 1)
	taprootKey := createKey("fees", client.BIP340, client.CreateOptions{Group: new(1)})
	ownedKey := createKey("fees", client.Ed25519, client.CreateOptions{Owner: owner, OwnerType: "ed25519", Group: new(1)})
	otherOwnedKey := createKey("foreign", client.Ed25519, client.CreateOptions{Owner: owner, OwnerType: "ed25519"})
	delegateKey := func(key *client.Key) []byte {
		certificate, err := admin.Delegate(ctx, key.ID, ownerKey, sessionPublicKey, time.Now().Add(time.Hour))
		require.NoError(t, err)
		return certificate
	}
	derivePublicKey := func(key *client.Key, derivation client.Derivation) string {
		publicKey, err := key.DerivePublicKey(derivation)
		require.NoError(t, err)
		return fmt.Sprintf("%x", publicKey)
	}
	getPublicKey := func(key *client.Key) string { return derivePublicKey(key, client.Derivation{}) }

	c.setThreeOperators(t)
	feesProfile := c.addCredential(t, "payments", "--namespace", "fees")
	releasedProfile := copyWithoutNamespace(t, feesProfile)
	openPaths := func(profilePath string) map[string]optionPath { return c.openPaths(t, profilePath, new(optionTimeout)) }
	fees, released := openPaths(feesProfile), openPaths(releasedProfile)
	tenants, all := openPaths(c.addCredential(t, "tenants", "--namespace", "fees,treasury")), openPaths(c.addCredential(t, "backend"))
	// A node has no default, so its caller must name the namespace.
	delete(released, "node")

	feesIDs, path, root, empty := []string{feesKey.ID, taprootKey.ID, ownedKey.ID}, []uint32{0, 5}, slices.Repeat([]byte{7}, 32), new("")
	findWallet := optionCall{Operation: "find", Label: new("wallet")}
	findIn := func(namespace string) optionCall {
		return optionCall{Operation: "find", Label: new("wallet"), Namespace: &namespace}
	}
	checkOptionCases(t, []optionCase{
		{"namespace absent", fees, optionCall{Operation: "list"}, describeKeyIDs(feesIDs...), ""},
		{"namespace absent, two covered", tenants, optionCall{Operation: "list"}, describeKeyIDs(append(feesIDs, treasuryKey.ID)...), ""},
		{"namespace empty", tenants, optionCall{Operation: "list", Namespace: empty}, invalid, ""},
		{"namespace valid", tenants, optionCall{Operation: "list", Namespace: new("treasury")}, describeKeyIDs(treasuryKey.ID), ""},
		{"namespace unused", all, optionCall{Operation: "list", Namespace: new("unused")}, describeKeyIDs(), ""},
		{"namespace outside", fees, optionCall{Operation: "list", Namespace: new("foreign")}, denied, ""},
		{"namespace default, outside", fees, optionCall{Operation: "list", Namespace: new("default")}, denied, ""},
		{"group valid", fees, optionCall{Operation: "list", Group: new(0)}, describeKeyIDs(feesKey.ID), ""},
		{"group and namespace", all, optionCall{Operation: "list", Group: new(1), Namespace: new("treasury")}, describeKeyIDs(treasuryKey.ID), ""},
		{"group and namespace outside", fees, optionCall{Operation: "list", Group: new(1), Namespace: new("foreign")}, denied, ""},
		{"group outside", fees, optionCall{Operation: "list", Group: new(2)}, invalid, ""},

		{"namespace absent", fees, findWallet, describeKeyIDs(feesKey.ID), ""},
		{"namespace absent, released profile", released, findWallet, describeKeyIDs(feesKey.ID), ""},
		{"namespace absent, two covered", tenants, findWallet, denied, ""},
		{"namespace absent, all covered", all, findWallet, describeKeyIDs(defaultKey.ID), ""},
		{"namespace empty", all, findIn(""), invalid, ""},
		{"namespace malformed", all, findIn("Fees"), invalid, ""},
		{"namespace valid", tenants, findIn("treasury"), describeKeyIDs(treasuryKey.ID), ""},
		{"namespace default", all, findIn("default"), describeKeyIDs(defaultKey.ID), ""},
		{"namespace outside", fees, findIn("foreign"), denied, ""},
		{"label empty", fees, optionCall{Operation: "find", Label: empty}, invalid, ""},
		{"label malformed", fees, optionCall{Operation: "find", Label: new("two words")}, invalid, ""},
		{"label of another namespace", fees, optionCall{Operation: "find", Label: new(exampleLabel)}, notFound, ""},
		{"timeout absent", c.openPaths(t, feesProfile, nil), findWallet, describeKeyIDs(feesKey.ID), ""},
		{"timeout zero", c.openPaths(t, feesProfile, new(time.Duration(0))), findWallet, describeKeyIDs(feesKey.ID), "typescript"},
		{"timeout negative", c.openPaths(t, feesProfile, new(-time.Second)), findWallet, invalid, ""},

		{"all absent", fees, optionCall{Operation: "create"}, "in fees", ""},
		{"namespace absent", fees, optionCall{Operation: "create", Label: new("a")}, "in fees", ""},
		{"namespace absent, released profile", released, optionCall{Operation: "create", Label: new("b")}, "in fees", ""},
		{"namespace absent, two covered", tenants, optionCall{Operation: "create", Label: new("a")}, denied, ""},
		{"namespace absent, all covered", all, optionCall{Operation: "create", Label: new("a")}, "in default", ""},
		{"namespace empty", all, optionCall{Operation: "create", Label: new("a"), Namespace: empty}, invalid, ""},
		{"namespace valid", tenants, optionCall{Operation: "create", Label: new("a"), Namespace: new("treasury")}, "in treasury", ""},
		{"namespace outside", fees, optionCall{Operation: "create", Label: new("a"), Namespace: new("foreign")}, denied, ""},
		{"label empty", fees, optionCall{Operation: "create", Label: empty}, invalid, ""},
		{"label malformed", fees, optionCall{Operation: "create", Label: new("two words")}, invalid, ""},
		{"request ID empty", fees, optionCall{Operation: "create", RequestID: empty}, invalid, ""},
		{"request ID malformed", fees, optionCall{Operation: "create", RequestID: new("two words")}, invalid, ""},
		{"request ID valid", tenants, optionCall{Operation: "create", RequestID: new("r"), Namespace: new("fees")}, "in fees", ""},
		{"request ID of another namespace", tenants, optionCall{Operation: "create", RequestID: new("r"), Namespace: new("treasury")}, "conflict", ""},
		{"request ID and label", fees, optionCall{Operation: "create", RequestID: new("s"), Label: new("c")}, "in fees", ""},
		{"group zero", fees, optionCall{Operation: "create", Group: new(0)}, "in fees, group 0", ""},
		{"group valid", fees, optionCall{Operation: "create", Label: new("d"), Group: new(1)}, "in fees, group 1", ""},
		{"group zero, label in another", fees, optionCall{Operation: "create", Label: new("d"), Group: new(0)}, "conflict", ""},
		{"group valid, label in another", fees, optionCall{Operation: "create", Label: new("wallet"), Group: new(1)}, "conflict", ""},
		{"group outside", fees, optionCall{Operation: "create", Group: new(2)}, invalid, ""},
		{"owner empty", fees, optionCall{Operation: "create", Label: new("e"), Owner: []byte{}}, invalid, ""},
		{"owner malformed", fees, optionCall{Operation: "create", Label: new("e"), Owner: owner[:31]}, invalid, ""},
		{"owner valid", fees, optionCall{Operation: "create", Label: new("e"), Owner: owner}, fmt.Sprintf("in fees, owner %x", []byte(owner)), ""},
		{"owner absent, label with one", fees, optionCall{Operation: "create", Label: new("e")}, "conflict", ""},

		{"all absent", fees, optionCall{Operation: "sign", KeyID: feesKey.ID}, getPublicKey(feesKey), ""},
		{"key outside", fees, optionCall{Operation: "sign", KeyID: foreignKey.ID}, denied, ""},
		{"request ID valid", fees, optionCall{Operation: "sign", KeyID: feesKey.ID, RequestID: new("t")}, getPublicKey(feesKey), ""},
		{"request ID malformed", fees, optionCall{Operation: "sign", KeyID: feesKey.ID, RequestID: new("two words")}, invalid, ""},
		{"path empty", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Path: []uint32{}}, getPublicKey(taprootKey), ""},
		{"path valid", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Path: path}, derivePublicKey(taprootKey, client.Derivation{Path: path}), ""},
		{"path hardened", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Path: []uint32{1 << 31}}, invalid, ""},
		{"path of Ed25519", fees, optionCall{Operation: "sign", KeyID: feesKey.ID, Path: path}, invalid, ""},
		{"tweak valid", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Taproot: true}, derivePublicKey(taprootKey, client.Derivation{Taproot: true}), ""},
		{"tweak with an empty root", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Taproot: true, MerkleRoot: []byte{}}, derivePublicKey(taprootKey, client.Derivation{Taproot: true}), "cli"},
		{"tweak with a root and a path", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, Taproot: true, MerkleRoot: root, Path: path},
			derivePublicKey(taprootKey, client.Derivation{Path: path, Taproot: true, MerkleRoot: root}), ""},
		{"root without a tweak", fees, optionCall{Operation: "sign", KeyID: taprootKey.ID, MerkleRoot: root}, invalid, ""},
		{"tweak of Ed25519", fees, optionCall{Operation: "sign", KeyID: feesKey.ID, Taproot: true}, invalid, ""},
		{"owner absent", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID}, denied, ""},
		{"owner valid", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: ownerPath}, getPublicKey(ownedKey), ""},
		{"owner of a key outside", fees, optionCall{Operation: "sign", KeyID: otherOwnedKey.ID, SignerPath: ownerPath}, denied, ""},
		{"session without a certificate", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: sessionPath}, denied, ""},
		{"session empty", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: sessionPath, Certificate: []byte{}}, invalid, ""},
		{"session valid", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: sessionPath, Certificate: delegateKey(ownedKey)}, getPublicKey(ownedKey), ""},
		{"session of another key", fees, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: sessionPath, Certificate: delegateKey(otherOwnedKey)}, denied, ""},
		{"session of a key outside", fees, optionCall{Operation: "sign", KeyID: otherOwnedKey.ID, SignerPath: sessionPath, Certificate: delegateKey(otherOwnedKey)}, denied, ""},
	})

	publicKey := loadProfileKey(t, feesProfile).Public().(ed25519.PublicKey)
	c.giveOrder(t, "credential", "revoke", "payments")
	c.addCredential(t, "payments", "--public-key", fmt.Sprintf("%x", []byte(publicKey)))
	restarted, releasedRestarted := openPaths(feesProfile), openPaths(releasedProfile)
	delete(releasedRestarted, "node")
	checkOptionCases(t, []optionCase{
		{"widened", fees, findWallet, describeKeyIDs(feesKey.ID), ""},
		{"widened, restarted", restarted, findWallet, describeKeyIDs(feesKey.ID), ""},
		{"widened", fees, optionCall{Operation: "create", Label: new("a")}, "in fees", ""},
		{"widened, released profile", releasedRestarted, findWallet, invalid, ""},
		{"widened, released profile", releasedRestarted, optionCall{Operation: "create", Label: new("a")}, invalid, ""},
		{"widened, released profile, namespace valid", releasedRestarted, findIn("fees"), describeKeyIDs(feesKey.ID), ""},
		{"widened, released profile", releasedRestarted, optionCall{Operation: "sign", KeyID: ownedKey.ID, SignerPath: ownerPath}, getPublicKey(ownedKey), ""},
	})
}
