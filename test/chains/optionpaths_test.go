package chains

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const optionTimeout = 20 * time.Second

var signedMessage = make([]byte, 32)

// optionPath makes a call through one interface. It returns nil if that cannot express the call.
type optionPath func(*testing.T, optionCall) *optionResult

// openPaths returns all paths for a profile. A nil timeout is absent.
func (c *cluster) openPaths(t *testing.T, profilePath string, timeout *time.Duration) map[string]optionPath {
	profile, err := client.LoadProfile(profilePath)
	require.NoError(t, err)
	paths := map[string]optionPath{"go": openGoPath(t, profile, timeout), "typescript": openTypeScriptPath(t, profilePath, timeout)}
	paths["agent"], paths["kms"] = c.openAgentPaths(t, profilePath, timeout)
	// These two have no such option.
	if getValue(timeout) >= 0 {
		paths["cli"], paths["node"] = c.openCommandPath(profilePath), c.openNodePath(t, profilePath)
	}
	return paths
}

func getValue[Value any](option *Value) (value Value) {
	if option != nil {
		value = *option
	}
	return value
}

func newFailingPath(code string) optionPath {
	return func(*testing.T, optionCall) *optionResult { return &optionResult{Code: code} }
}

func loadProfileKey(t *testing.T, profilePath string) ed25519.PrivateKey {
	profile, err := client.LoadProfile(profilePath)
	require.NoError(t, err)
	key, err := inputfile.LoadEd25519Key(profile.CredentialKeyFile)
	require.NoError(t, err)
	return key
}

// loadSigner returns nil if the call has no signer.
func (call optionCall) loadSigner() (crypto.Signer, error) {
	if call.SignerPath == "" {
		return nil, nil
	}
	key, err := inputfile.LoadEd25519Key(call.SignerPath)
	if err != nil || call.Certificate == nil {
		return key, err
	}
	return client.NewSessionSigner(call.Certificate, key)
}

func (call optionCall) getOwnerType() client.OwnerType {
	if len(call.Owner) == 0 {
		return ""
	}
	return "ed25519"
}

func openGoPath(t *testing.T, profile *client.Profile, timeout *time.Duration) optionPath {
	sdk, err := client.New(t.Context(), profile, client.Options{Timeout: getValue(timeout)})
	if err != nil {
		return newFailingPath(string(client.GetErrorCode(err)))
	}
	t.Cleanup(sdk.Close)
	return func(t *testing.T, call optionCall) *optionResult {
		// In CreateOptions, a zero value is an absent option.
		if call.Operation == "create" && (call.Label != nil && *call.Label == "" || call.RequestID != nil && *call.RequestID == "" || call.Owner != nil && len(call.Owner) == 0) {
			return nil
		}
		result, err := runGoCall(t.Context(), sdk, call)
		result.Code = string(client.GetErrorCode(err))
		return &result
	}
}

func runGoCall(ctx context.Context, sdk *client.Client, call optionCall) (result optionResult, err error) {
	if call.Namespace != nil {
		sdk = sdk.WithNamespace(*call.Namespace)
	}
	addKey := func(key *client.Key, err error) error {
		if err == nil {
			result.Keys = append(result.Keys, optionKey{key.ID, key.Namespace, key.Owner})
		}
		return err
	}
	switch call.Operation {
	case "create":
		options := client.CreateOptions{Label: getValue(call.Label), RequestID: getValue(call.RequestID), Group: call.Group, Owner: call.Owner, OwnerType: call.getOwnerType()}
		err = addKey(sdk.CreateKey(ctx, client.Ed25519, options))
	case "find":
		err = addKey(sdk.FindKey(ctx, client.Ed25519, *call.Label))
	case "list":
		page, err := sdk.ListKeys(ctx, client.ListOptions{Group: call.Group})
		for _, key := range getValue(page).Keys {
			_ = addKey(&key, nil)
		}
		return result, err
	default:
		options := client.SignOptions{Derivation: client.Derivation{Path: call.Path, Taproot: call.Taproot, MerkleRoot: call.MerkleRoot}, RequestID: getValue(call.RequestID)}
		if options.Owner, err = call.loadSigner(); err != nil {
			return result, err
		}
		signature, err := sdk.Sign(ctx, call.KeyID, signedMessage, options)
		return optionResult{PublicKey: getValue(signature).PublicKey}, err
	}
	return result, err
}

func openTypeScriptPath(t *testing.T, profilePath string, timeout *time.Duration) optionPath {
	driver := exec.CommandContext(t.Context(), "node", "testdata/options.mjs", profilePath)
	if timeout != nil {
		driver.Args = append(driver.Args, fmt.Sprint(timeout.Milliseconds()))
	}
	input, err := driver.StdinPipe()
	require.NoError(t, err)
	output, err := driver.StdoutPipe()
	require.NoError(t, err)
	driver.Stderr = os.Stderr
	require.NoError(t, driver.Start())
	t.Cleanup(func() { _ = driver.Wait() }) // The end of the test kills it.
	results := json.NewDecoder(output)
	return func(t *testing.T, call optionCall) (result *optionResult) {
		if call.Operation != "list" || call.Group == nil {
			require.NoError(t, json.NewEncoder(input).Encode(call))
			require.NoError(t, results.Decode(&result))
		}
		return result
	}
}

var errorCodePattern = regexp.MustCompile(`^dilmun: error: ([a-z_]+): `)

func (c *cluster) openCommandPath(profilePath string) optionPath {
	return func(t *testing.T, call optionCall) *optionResult {
		arguments := map[string][]string{
			"create": {"key", "create", "--scheme", "ed25519"}, "find": {"key", "find", "--scheme", "ed25519"}, "list": {"key", "list"},
			"sign": {"sign", call.KeyID, "--message-hex", hex.EncodeToString(signedMessage)},
		}[call.Operation]
		addFlag := func(isGiven bool, flag ...string) {
			if isGiven {
				arguments = append(arguments, flag...)
			}
		}
		certificatePath := filepath.Join(t.TempDir(), "certificate.json")
		require.NoError(t, os.WriteFile(certificatePath, fmt.Appendf(nil, `{"certificate": "%x"}`, call.Certificate), 0o600))
		addFlag(call.Namespace != nil, "--namespace", getValue(call.Namespace))
		addFlag(call.Label != nil, "--label", getValue(call.Label))
		addFlag(call.RequestID != nil, "--request-id", getValue(call.RequestID))
		addFlag(call.Group != nil, "--group", fmt.Sprint(getValue(call.Group)))
		addFlag(call.Owner != nil, "--owner", hex.EncodeToString(call.Owner), "--owner-type", "ed25519")
		addFlag(call.Path != nil, "--path", strings.Join(strings.Fields("m "+strings.Trim(fmt.Sprint(call.Path), "[]")), "/"))
		addFlag(call.Taproot, "--taproot")
		addFlag(call.MerkleRoot != nil, "--merkle-root", hex.EncodeToString(call.MerkleRoot))
		addFlag(call.SignerPath != "" && call.Certificate == nil, "--owner-key", call.SignerPath)
		addFlag(call.Certificate != nil, "--session-key", call.SignerPath, "--session-certificate", certificatePath)

		output, err := c.buildCommand(t, profilePath, arguments...).Output()
		if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
			// The command refuses a malformed flag or file itself, without a code.
			if match := errorCodePattern.FindSubmatch(failure.Stderr); match != nil {
				return &optionResult{Code: string(match[1])}
			}
			require.Regexp(t, "--help` for usage|is no result of", string(failure.Stderr))
			return &optionResult{Code: invalid}
		}
		require.NoError(t, err)
		result := &optionResult{}
		for line := range bytes.Lines(output) {
			var printed struct {
				KeyID            string `json:"key_id"`
				PublicKey        string `json:"public_key"`
				Namespace, Owner string
			}
			require.NoError(t, json.Unmarshal(line, &printed))
			owner, _ := hex.DecodeString(printed.Owner)
			result.PublicKey, _ = hex.DecodeString(printed.PublicKey)
			result.Keys = append(result.Keys, optionKey{printed.KeyID, printed.Namespace, owner})
		}
		return result
	}
}

type object = map[string]any

// jsonResponse is the union of the responses that the paths read.
type jsonResponse struct {
	optionResult
	Key           *optionKey
	Statement     string
	Authorization object
	Details       []struct{ Debug struct{ Code string } }
}

func postJSON(t *testing.T, transport http.RoundTripper, url string, message object) (decoded jsonResponse) {
	body, err := json.Marshal(message)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&decoded))
	if len(decoded.Details) > 0 {
		decoded.Code = decoded.Details[0].Debug.Code
	} else if decoded.Key != nil {
		decoded.Keys = []optionKey{*decoded.Key}
	}
	return decoded
}

// newJSONPath calls send with the message of a call, and for a list with that of each group. signer may be nil.
func newJSONPath(send func(t *testing.T, call optionCall, message object, signer crypto.Signer) optionResult) optionPath {
	return func(t *testing.T, call optionCall) *optionResult {
		signer, err := call.loadSigner()
		if err != nil {
			return nil // JSON has no field for the certificate alone.
		}
		groups := []*int{call.Group}
		if call.Operation == "list" && call.Group == nil {
			groups = []*int{new(0), new(1)}
		}
		var result optionResult
		for _, call.Group = range groups {
			fields, message := call, object{"authorization": object{}}
			fields.RequestID, fields.SignerPath, fields.Certificate = nil, "", nil
			text, err := json.Marshal(fields)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &message))
			delete(message, "operation")
			if call.RequestID != nil {
				message["authorization"] = object{"requestId": *call.RequestID}
			}
			switch call.Operation {
			case "create":
				message["scheme"], message["count"], message["ownerType"] = "ed25519", 1, call.getOwnerType()
			case "find":
				message["scheme"], message["count"], message["findOnly"] = "ed25519", 1, true
			case "sign":
				message["message"] = signedMessage
			}
			earlierKeys := result.Keys
			if result = send(t, call, message, signer); result.Code != "" {
				break
			}
			result.Keys = append(earlierKeys, result.Keys...)
		}
		return &result
	}
}

var keyMethods = map[string]string{"create": "CreateKeys", "find": "CreateKeys", "list": "ListKeys", "sign": "Sign"}

func signStatement(t *testing.T, signer crypto.Signer, statement []byte) []byte {
	signature, err := crypto.SignMessage(signer, nil, statement, crypto.Hash(0))
	require.NoError(t, err)
	return signature
}

// openNodePath sends JSON to node 0. A node has no default, so a creation or lookup names the profile's namespace.
func (c *cluster) openNodePath(t *testing.T, profilePath string) optionPath {
	profile, err := client.LoadProfile(profilePath)
	require.NoError(t, err)
	roots, err := pki.LoadRoots(profile.CACertificateFile)
	require.NoError(t, err)
	credentialKey, transport := loadProfileKey(t, profilePath), &http.Transport{TLSClientConfig: pki.NewClientConfig(roots, 0), ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	identity, err := c.vault.NewAgent(1).GetIdentity(t.Context(), nil)
	require.NoError(t, err)
	return newJSONPath(func(t *testing.T, call optionCall, message object, signer crypto.Signer) optionResult {
		request := auth.Request{
			Operation: auth.ListKeys, CredentialID: profile.CredentialID, RequestID: rand.Text(), ExpiresAtMS: time.Now().Add(2 * time.Minute).UnixMilli(),
			Namespace: getValue(call.Namespace), Label: getValue(call.Label), Group: uint16(getValue(call.Group)), Owner: call.Owner, OwnerType: call.getOwnerType(),
			Path: call.Path, Taproot: call.Taproot, MerkleRoot: call.MerkleRoot,
		}
		if call.RequestID != nil {
			request.RequestID = *call.RequestID
		} else if call.Label != nil {
			request.RequestID = auth.GeneratedIDPrefix + request.RequestID
		}
		switch call.Operation {
		case "create", "find":
			request.Operation, request.Scheme, request.Count, request.FindOnly = auth.CreateKey, client.Ed25519, 1, call.Operation == "find"
			if call.Namespace == nil {
				request.Namespace = cmp.Or(profile.Namespace, topology.DefaultNamespace)
				message["namespace"] = request.Namespace
			}
		case "sign":
			request.Operation, request.Message = auth.Sign, signedMessage
			request.KeyID, _ = keyid.Parse(call.KeyID)
		}
		statement := request.BuildStatement(identity.GetClusterId())
		authorization := object{"credentialId": request.CredentialID, "requestId": request.RequestID, "expiresAtMs": request.ExpiresAtMS, "signature": ed25519.Sign(credentialKey, statement)}
		if message["authorization"] = authorization; signer != nil {
			authorization["ownerSignature"] = signStatement(t, signer, statement)
		}
		return postJSON(t, transport, "https://"+c.GetAddresses(0).API+"/dilmun.v1.KeyService/"+keyMethods[call.Operation], message).optionResult
	})
}

func (c *cluster) openAgentPaths(t *testing.T, profilePath string, timeout *time.Duration) (agentPath, kmsPath optionPath) {
	var flags []string
	if timeout != nil {
		flags = []string{"--timeout=" + timeout.String()}
	}
	if getValue(timeout) < 0 {
		output, err := c.buildCommand(t, profilePath, append([]string{"agent", "--socket", filepath.Join(t.TempDir(), "s")}, flags...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "expected a positive duration")
		return newFailingPath(invalid), newFailingPath(invalid)
	}
	socketPath, endpoint := c.startAgent(t, profilePath, flags...)
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
	return newJSONPath(func(t *testing.T, call optionCall, message object, signer crypto.Signer) optionResult {
		method := "KeyService/" + keyMethods[call.Operation]
		if call.Operation == "find" {
			method = "AgentService/FindKey"
			for _, name := range []string{"authorization", "count", "findOnly"} {
				delete(message, name)
			}
		} else if signer != nil {
			prepared := postJSON(t, transport, "http://agent/dilmun.v1.AgentService/BuildStatement", object{"sign": message})
			require.Empty(t, prepared.Code)
			message["authorization"], prepared.Authorization["ownerSignature"] = prepared.Authorization, signStatement(t, signer, []byte(prepared.Statement))
		}
		return postJSON(t, transport, "http://agent/dilmun.v1."+method, message).optionResult
	}), newKMSPath(endpoint)
}

var kmsErrorCodes = map[string]string{
	"ValidationException": invalid, "AccessDeniedException": denied, "NotFoundException": notFound, "ThrottlingException": "overloaded", "KeyUnavailableException": "unavailable",
}

func newKMSPath(endpoint string) optionPath {
	service := kms.New(kms.Options{
		Region: "eu-west-1", BaseEndpoint: &endpoint, Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secretAccessKey, ""), Retryer: aws.NopRetryer{},
	})
	convertError := func(t *testing.T, err error) *optionResult {
		var failure interface{ ErrorCode() string }
		require.ErrorAs(t, err, &failure)
		return &optionResult{Code: cmp.Or(kmsErrorCodes[failure.ErrorCode()], failure.ErrorCode())}
	}
	return func(t *testing.T, call optionCall) *optionResult {
		switch {
		case call.Namespace != nil || call.RequestID != nil || call.Path != nil || call.Taproot || call.MerkleRoot != nil || call.SignerPath != "":
		case call.Operation == "find":
			described, err := service.DescribeKey(t.Context(), &kms.DescribeKeyInput{KeyId: new("alias/ed25519/" + *call.Label)})
			if err != nil {
				return convertError(t, err)
			}
			return &optionResult{Keys: []optionKey{{KeyID: *described.KeyMetadata.KeyId}}}
		case call.Operation == "sign":
			signed, err := service.Sign(t.Context(), &kms.SignInput{KeyId: &call.KeyID, Message: signedMessage, SigningAlgorithm: types.SigningAlgorithmSpecEd25519Sha512})
			if err != nil {
				return convertError(t, err)
			}
			described, err := service.GetPublicKey(t.Context(), &kms.GetPublicKeyInput{KeyId: signed.KeyId})
			if err != nil {
				return convertError(t, err)
			}
			publicKey := described.PublicKey[len(described.PublicKey)-ed25519.PublicKeySize:]
			require.True(t, ed25519.Verify(publicKey, signedMessage, signed.Signature))
			return &optionResult{PublicKey: publicKey}
		}
		return nil
	}
}
