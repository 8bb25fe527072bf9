package test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestAgentWithOnlySeedsOutlastsAnOutageAndSIGHUP(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	request := &dilmunv1.SignRequest{KeyId: c.createKeys(1)[0].ID, Message: make([]byte, 32)}
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(t, err)
	document, err := os.ReadFile(profile.TopologyFile)
	require.NoError(t, err)
	var operatorKey roster.Key
	require.NoError(t, operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey)))
	current, err := topology.ParseReceived(document, operatorKey)
	require.NoError(t, err)
	profile.TopologyFile, profile.Seeds = "", []client.Seed{{Node: 0, Address: current.GetMember(0).APIAddress}}
	encoded, err := json.Marshal(profile)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "profile.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))

	c.applyFault(history.ActionKill, 0)
	agent := c.startAgent("--profile", path)
	require.NoError(t, syscall.Kill(agent.pid, syscall.SIGHUP))
	_, err = agent.Sign(c.ctx, request)
	requireAgentError(t, err, apierror.Unavailable, "")
	status, body := c.fetchPage(agent.httpClient, "http://agent/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	c.applyFault(history.ActionStart, 0)
	c.waitUntil(func() error { _, err := agent.Sign(c.ctx, request); return err })
	status, body = c.fetchPage(agent.httpClient, "http://agent/readyz")
	require.Equal(t, http.StatusOK, status, body)
}
