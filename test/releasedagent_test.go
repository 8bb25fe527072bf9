package test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestReleasedAgentDropsALostRoster(t *testing.T) {
	t.Parallel()
	release, c := buildRelease(t, "9fe3d9d"), apitest.StartCluster(t, 1)
	c.Groups[0].RotateMemberKey(0)
	sdk := c.NewClient(client.Options{Timeout: time.Minute})
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	directory, err := os.MkdirTemp("", "agent")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	command := exec.CommandContext(t.Context(), release, "agent", "--json", "--profile", c.ProfilePath, "--socket", path)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.NoError(t, json.NewDecoder(output).Decode(new(any)))
	agent := dilmunv1connect.NewKeyServiceClient(&http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", path)
		},
	}}, "http://agent")
	_, err = agent.GetKey(t.Context(), &dilmunv1.GetKeyRequest{KeyId: key.ID})
	require.NoError(t, err)

	var recovered roster.Roster
	for index, node := range c.Nodes {
		_, memberKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		recovered.Keys[index] = roster.GetPublicKey(memberKey)
		node.SetFaults(apitest.Faults{MemberKey: memberKey})
	}
	adoption := topology.Adoption{BootID: 1}
	require.NoError(t, adoption.State.UnmarshalText([]byte("1:"+strings.Repeat("a", 64))))
	c.PublishTopology(func(next *topology.Topology) {
		next.Groups[0].Checkpoint, next.GetMember(0).Adoption = recovered, adoption
	})
	_, err = agent.GetKey(t.Context(), &dilmunv1.GetKeyRequest{KeyId: key.ID})
	require.NoError(t, err)
	_, err = sdk.GetKey(t.Context(), key.ID)
	require.NoError(t, err)
}
