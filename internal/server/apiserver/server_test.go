package apiserver_test

import (
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

var longTimeout = client.Options{Timeout: 30 * time.Second}

func newHTTPClient(t testing.TB, cluster *apitest.Cluster, node int, useHTTP2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(cluster.Roots, node), ForceAttemptHTTP2: useHTTP2}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func connectNode(t testing.TB, cluster *apitest.Cluster, node int, options ...connect.ClientOption) dilmunv1connect.KeyServiceClient {
	return dilmunv1connect.NewKeyServiceClient(newHTTPClient(t, cluster, node, true), "https://"+cluster.Nodes[node].Address, options...)
}

func createKey(t testing.TB, cluster *apitest.Cluster, group int) keyid.ID {
	key, err := cluster.NewClient(longTimeout).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: &group})
	require.NoError(t, err)
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	return id
}

// signRequest signs request, with a valid expiry unless it has one.
func signRequest(request auth.Request) *auth.Request {
	request.RequestID = request.Operation.String()
	if request.ExpiresAtMS == 0 {
		request.ExpiresAtMS = time.Now().Add(auth.MaxLifetime / 2).UnixMilli()
	}
	request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	return &request
}

func getCode(err error) apierror.Code {
	if err == nil {
		return ""
	}
	return apiwire.DecodeError(err).Code
}

func TestAnyNodeServesAnyKeyInEveryProtocol(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	// Node 7 has not applied the creation, node 8 is down, and node 0 is in another group.
	cluster.Nodes[7].SetFaults(apitest.Faults{IsLagging: true})
	cluster.Nodes[8].SetNetwork(apitest.Refusing)
	id := createKey(t, cluster, 1)
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()} {
		for _, node := range []int{0, 7, 9} {
			keys := connectNode(t, cluster, node, protocol)
			record, err := apiwire.SendGetKey(t.Context(), keys, signRequest(auth.Request{Operation: auth.GetKey, KeyID: id}))
			require.NoError(t, err)
			require.NotEmpty(t, record.Addresses["solana"])
			signed, err := apiwire.SendSign(t.Context(), keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: []byte("m")}))
			require.NoError(t, err)
			require.True(t, ed25519.Verify(record.Key.PublicKey, []byte("m"), signed.Signature))
			require.Equal(t, []uint32{7, 9, 11, 13}, signed.Signers)
			_, err = apiwire.SendUpdateKey(t.Context(), keys, signRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id}))
			require.NoError(t, err)

			unknownID := keyid.New(1, 9, 0, keyid.Ed25519, nil)
			_, err = apiwire.SendSign(t.Context(), keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: unknownID}))
			require.Equal(t, apierror.KeyNotFound, getCode(err), "error: %v", err)
		}
	}
}

func TestServerRefusesBadRequests(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	id, keys := createKey(t, cluster, 0), connectNode(t, cluster, 0)
	changed := signRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: []byte("pay 1")})
	changed.Message = []byte("pay 9")
	for name, test := range map[string]struct {
		request  *auth.Request
		expected apierror.Code
	}{
		"changed message": {changed, apierror.Unauthenticated},
		"other operation": {signRequest(auth.Request{Operation: auth.GetKey, KeyID: id}), apierror.Unauthenticated},
		"expired":         {signRequest(auth.Request{Operation: auth.Sign, KeyID: id, ExpiresAtMS: 1}), apierror.RequestExpired},
		"no key ID":       {signRequest(auth.Request{Operation: auth.Sign}), apierror.InvalidArgument},
		"unknown group":   {signRequest(auth.Request{Operation: auth.Sign, KeyID: keyid.New(1, 1, 0, keyid.Ed25519, nil)}), apierror.KeyNotFound},
		"long message":    {signRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: make([]byte, 64<<10+1)}), apierror.InvalidArgument},
		"long body":       {signRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: make([]byte, 1<<20)}), apierror.InvalidArgument},
	} {
		_, err := apiwire.SendSign(t.Context(), keys, test.request)
		require.Equal(t, test.expected, getCode(err), "%s: %v", name, err)
	}
	require.Zero(t, cluster.Nodes[0].SignCount.Load())
}

func TestDenialOfSignIsCoordinatedOnce(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	id, keys := createKey(t, cluster, 0), connectNode(t, cluster, 0, connect.WithProtoJSON())
	for _, code := range []apierror.Code{apierror.KeyDisabled, apierror.PermissionDenied} {
		for _, node := range cluster.Nodes {
			node.SetFaults(apitest.Faults{Err: apierror.New(code, "4 signers denied the request")})
		}
		_, err := apiwire.SendSign(t.Context(), keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: id}))
		require.Equal(t, code, getCode(err))
		var signCount int64
		for _, node := range cluster.Nodes {
			signCount += node.SignCount.Swap(0)
		}
		require.EqualValues(t, 1, signCount, code)
	}
}

func TestRefusalOfOneMemberIsForwarded(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	id := createKey(t, cluster, 0)
	cluster.Nodes[0].SetFaults(apitest.Faults{Err: apierror.New(apierror.Unavailable, "the node is rejoining")})
	_, err := apiwire.SendUpdateKey(t.Context(), connectNode(t, cluster, 0), signRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id}))
	require.NoError(t, err)

	// A node of another group cannot verify that 4 signers gave a coordinator's denial.
	for _, node := range cluster.Nodes[:3] {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.KeyDisabled, "this coordinator is corrupt")})
	}
	keys := connectNode(t, cluster, 7)
	for range 10 {
		_, err = apiwire.SendSign(t.Context(), keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: id}))
		require.NoError(t, err)
	}
}

func TestJSONErrorSaysWhetherToRetry(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	for _, test := range []struct{ method, body, expected string }{
		{"KeyService/Sign", `{"keyId": "key_mistyped"}`, `"invalid_argument"`},
		{"KeyService/Sign", `{`, `"invalid_argument"`},
		{"KeyService/CreateKeys", `{"scheme": "rsa"}`, "unknown scheme"},
		{"KeyService/CreateKeys", `{"group": 65536}`, "group is 65536"},
		{"KeyService/ListKeys", `{}`, `"unauthenticated"`},
		{"ClusterService/GetStatus", `{}`, `"unauthenticated"`},
		{"ClusterService/PushTopology", `{"document": "e30="}`, "the topology has format 0"},
	} {
		response, err := newHTTPClient(t, cluster, 0, false).Post("https://"+cluster.Nodes[0].Address+"/dilmun.v1."+test.method, "application/json", strings.NewReader(test.body))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(body), test.expected)
		require.NotContains(t, string(body), "retryable")
	}
	encoded, err := apiwire.EncodeError(apierror.New(apierror.NoQuorum, "cause")).Details()[0].Value()
	require.NoError(t, err)
	require.True(t, encoded.(*dilmunv1.ErrorDetail).Retryable)
}

func TestForgedRequestsDoNotUseTheRateLimit(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	id, keys := createKey(t, cluster, 0), connectNode(t, cluster, 0)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].RateLimit = 1 })
	valid := signRequest(auth.Request{Operation: auth.Sign, KeyID: id})
	forged := *valid
	forged.RequestID = "forged"
	for range 5 {
		_, err := apiwire.SendSign(t.Context(), keys, &forged)
		require.Equal(t, apierror.Unauthenticated, getCode(err))
	}
	_, err := apiwire.SendSign(t.Context(), keys, valid)
	require.NoError(t, err)
}

func TestCopiesOfACreationTakeOneToken(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	keys := connectNode(t, cluster, 0)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].RateLimit = 1 })
	countRefusals := func(expiryStepMS int64) (refusalCount int) {
		expiresAtMS := time.Now().Add(auth.MaxLifetime / 2).UnixMilli()
		for index := range int64(20) {
			request := signRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, ExpiresAtMS: expiresAtMS + index*expiryStepMS})
			if _, err := keys.CreateKeys(t.Context(), apiwire.EncodeCreateKeys(request)); getCode(err) == apierror.RateLimited {
				refusalCount++
			} else {
				require.NoError(t, err)
			}
		}
		return refusalCount
	}
	require.Zero(t, countRefusals(0))
	require.Positive(t, countRefusals(1), "each new statement must take a token")
}

func TestTopologyPassesBetweenGroups(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 3)
	next := cluster.SignTopology(func(*topology.Topology) {})
	version, err := cluster.NewClient(longTimeout).PushNodeTopology(t.Context(), 2, next.Document)
	require.NoError(t, err)
	require.Equal(t, next.Version, version)
	require.Eventually(t, func() bool {
		return cluster.Nodes[9].GetTopology().Version == version && cluster.Nodes[16].GetTopology().Version == version
	}, time.Minute, 10*time.Millisecond)
}

func TestCurlExampleSigns(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"curl", "openssl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	command := exec.CommandContext(t.Context(), "../../../examples/curl/sign.sh", apitest.StartCluster(t, 1).ProfilePath, "a message")
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var response struct{ Signature, PublicKey []byte }
	require.NoError(t, json.Unmarshal(output, &response))
	require.True(t, ed25519.Verify(response.PublicKey, []byte("a message"), response.Signature))
}

// BenchmarkSign measures the API alone: the mock backend makes one plain Ed25519 signature.
func BenchmarkSign(b *testing.B) {
	cluster := apitest.StartCluster(b, 1)
	id := createKey(b, cluster, 0)
	request, url := signRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: make([]byte, 215)}), "https://"+cluster.Nodes[0].Address
	for name, keys := range map[string]dilmunv1connect.KeyServiceClient{
		"connect":       connectNode(b, cluster, 0),
		"connect-http1": dilmunv1connect.NewKeyServiceClient(newHTTPClient(b, cluster, 0, false), url),
		"grpc":          connectNode(b, cluster, 0, connect.WithGRPC()),
		"json":          connectNode(b, cluster, 0, connect.WithProtoJSON()),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := apiwire.SendSign(b.Context(), keys, request)
				require.NoError(b, err)
			}
		})
	}
	for name, options := range map[string]client.Options{"sdk": {}, "sdk-unverified": {SkipSignatureVerification: true}} {
		sdk := cluster.NewClient(options)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := sdk.Sign(b.Context(), id.String(), request.Message, client.SignOptions{})
				require.NoError(b, err)
			}
		})
	}
}
