package test

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// agentProcess is a running `dilmun agent`, with gRPC clients of it.
type agentProcess struct {
	dilmunv1connect.KeyServiceClient
	dilmunv1connect.AgentServiceClient
	socketPath, adminAddress string
	httpClient               *http.Client
	pid                      int
	// stop may be called repeatedly.
	stop func()
}

// startAgent returns when the agent serves. After the test, it checks that SIGTERM ends the agent cleanly.
func (c *cluster) startAgent(flags ...string) *agentProcess {
	return c.startAgentBinary(executable, flags...)
}

func (c *cluster) startAgentBinary(binary string, flags ...string) *agentProcess {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "agent")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { os.RemoveAll(directory) })
	path := filepath.Join(directory, "socket")
	command := exec.CommandContext(c.ctx, binary, append([]string{"agent", "--json", "--profile", c.GetProfilePath(), "--socket", path}, flags...)...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stop := func() {
		if command.ProcessState != nil {
			return
		}
		transport.CloseIdleConnections()
		require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(c.t, command.Wait())
		require.NoFileExists(c.t, path)
	}
	c.t.Cleanup(stop)
	var result map[string]string
	require.NoError(c.t, json.NewDecoder(output).Decode(&result))
	httpClient := &http.Client{Transport: transport}
	return &agentProcess{
		dilmunv1connect.NewKeyServiceClient(httpClient, "http://agent", connect.WithGRPC()),
		dilmunv1connect.NewAgentServiceClient(httpClient, "http://agent", connect.WithGRPC()),
		path, result["admin_address"], httpClient, command.Process.Pid, stop,
	}
}

func requireAgentError(t *testing.T, err error, code apierror.Code, outcome apierror.Outcome) {
	t.Helper()
	require.Error(t, err)
	failure := apiwire.DecodeError(err)
	require.Equal(t, code, failure.Code, failure.Message)
	require.Equal(t, outcome, failure.Outcome, failure.Message)
}

func TestPythonExampleSignsThroughAgent(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	agent := c.startAgent()
	key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "python-example"})
	require.NoError(t, err)
	runExample := func() ([]byte, error) {
		output, err := exec.CommandContext(c.ctx, "python3", "../examples/python/sign.py", agent.socketPath, "text").CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, output)
		}
		return output, err
	}
	c.applyFault(history.ActionKill, 0, 1, 2)
	output, err := runExample()
	require.NoError(t, err)
	var result map[string]string
	require.NoError(t, json.Unmarshal(output, &result))
	signature, err := hex.DecodeString(result["signature"])
	require.NoError(t, err)
	require.Equal(t, key.ID, result["key_id"])
	require.True(t, ed25519.Verify(key.PublicKey, []byte("text"), signature))

	_, err = c.sdk.DisableKey(c.ctx, key.ID)
	require.NoError(t, err)
	output, err = runExample()
	require.Error(t, err)
	require.Contains(t, string(output), "key_disabled: ")
}

func TestAgentPassesOwnerSignatures(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	agent := c.startAgent()
	publicKey, owner, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	nextPublicKey, nextOwner, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	created, err := agent.CreateKeys(c.ctx, &dilmunv1.CreateKeysRequest{Scheme: "ed25519", Count: 1, Owner: publicKey, OwnerType: "ed25519"})
	require.NoError(t, err)
	key := created.GetKeys()[0]
	// authorizeRequest has signers[0] sign as the owner, and any other as the new owner.
	authorizeRequest := func(request *dilmunv1.BuildStatementRequest, signers ...ed25519.PrivateKey) *dilmunv1.Authorization {
		response, err := agent.BuildStatement(c.ctx, request)
		require.NoError(t, err)
		require.Contains(t, response.Statement, "\ncluster_id="+c.loadTopology().ClusterID+"\n")
		response.Authorization.OwnerSignature = ed25519.Sign(signers[0], []byte(response.Statement))
		for _, signer := range signers[1:] {
			response.Authorization.NewOwnerSignatures = append(response.Authorization.NewOwnerSignatures, ed25519.Sign(signer, []byte(response.Statement)))
		}
		return response.Authorization
	}

	unsigned, sign := &dilmunv1.SignRequest{KeyId: key.KeyId}, &dilmunv1.SignRequest{KeyId: key.KeyId, Message: []byte("approved")}
	sign.Authorization = authorizeRequest(&dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_Sign{Sign: sign}}, owner)
	altered := &dilmunv1.SignRequest{KeyId: key.KeyId, Message: []byte("altered"), Authorization: sign.Authorization}
	incomplete := &dilmunv1.SignRequest{KeyId: key.KeyId, Authorization: &dilmunv1.Authorization{OwnerSignature: sign.Authorization.OwnerSignature}}
	batch, err := agent.SignBatch(c.ctx, &dilmunv1.SignBatchRequest{Requests: []*dilmunv1.SignRequest{sign, unsigned, altered, incomplete}})
	require.NoError(t, err)
	for i, expected := range []string{"", "permission_denied", "permission_denied", "invalid_argument"} {
		require.Equal(t, expected, batch.Results[i].GetError().GetCode())
	}
	require.True(t, ed25519.Verify(key.PublicKey, sign.Message, batch.Results[0].GetResponse().GetSignature()))

	deletion := &dilmunv1.UpdateKeyRequest{KeyId: key.KeyId, DeletionDelayMs: time.Hour.Milliseconds()}
	_, err = agent.ScheduleDeletion(c.ctx, deletion)
	requireAgentError(t, err, apierror.PermissionDenied, apierror.OutcomeUnknown)
	transfer := &dilmunv1.UpdateKeyRequest{KeyId: key.KeyId, Owner: nextPublicKey}
	transfer.Authorization = authorizeRequest(&dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_SetOwner{SetOwner: transfer}}, owner, nextOwner)
	_, err = agent.SetOwner(c.ctx, transfer)
	require.NoError(t, err)
	deletion.Authorization = authorizeRequest(&dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_ScheduleDeletion{ScheduleDeletion: deletion}}, nextOwner)
	updated, err := agent.ScheduleDeletion(c.ctx, deletion)
	require.NoError(t, err)
	require.Equal(t, "pending_deletion", updated.Key.State)
	require.Greater(t, updated.Key.DeleteAtMs, time.Now().UnixMilli())
}

func TestAgentReturnsOnlyConfirmedKeysAndKeepsErrors(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	agent := c.startAgent()
	key, err := c.sdk.CreateKey(c.ctx, client.BIP340, client.CreateOptions{Label: "user"})
	require.NoError(t, err)
	expectedXpub, err := key.FormatXpub(nil)
	require.NoError(t, err)
	record, err := agent.GetKey(c.ctx, &dilmunv1.GetKeyRequest{KeyId: key.ID})
	require.NoError(t, err)
	require.Equal(t, expectedXpub, record.Xpub)
	found, err := agent.FindKey(c.ctx, &dilmunv1.FindKeyRequest{Scheme: "bip340", Label: "user"})
	require.NoError(t, err)
	require.Equal(t, []any{key.ID, expectedXpub}, []any{found.Key.KeyId, found.Xpub})
	_, err = agent.FindKey(c.ctx, &dilmunv1.FindKeyRequest{Scheme: "bip340", Label: "other"})
	require.Equal(t, apierror.KeyNotFound, apiwire.DecodeError(err).Code)
	c.waitForEpochs([]client.Key{*key}, allNodes...)
	page, err := agent.ListKeys(c.ctx, &dilmunv1.ListKeysRequest{})
	require.NoError(t, err)
	require.Len(t, page.Keys, 1)
	require.Empty(t, page.Keys[0].ChainCode, "one member's chain code must not reach the caller")

	for _, malformed := range []*dilmunv1.CreateKeysRequest{{Scheme: "rsa", Count: 1}, {Scheme: "bip340"}, {Scheme: "bip340", Count: 1 << 20}, {Scheme: "bip340", Count: 1, BatchSize: 1}} {
		_, err = agent.CreateKeys(c.ctx, malformed)
		requireAgentError(t, err, apierror.InvalidArgument, apierror.OutcomeRejected)
	}
	_, err = agent.GetKey(c.ctx, &dilmunv1.GetKeyRequest{KeyId: key.ID, Authorization: &dilmunv1.Authorization{CredentialId: "other"}})
	requireAgentError(t, err, apierror.Unauthenticated, "")

	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	var readErr error
	var read sync.WaitGroup
	read.Go(func() { _, readErr = agent.GetKey(c.ctx, &dilmunv1.GetKeyRequest{KeyId: key.ID}) })
	_, err = agent.DisableKey(c.ctx, &dilmunv1.UpdateKeyRequest{KeyId: key.ID})
	read.Wait()
	requireAgentError(t, readErr, apierror.NoQuorum, "")
	requireAgentError(t, err, apierror.NoQuorum, apierror.OutcomeUnknown)
}
