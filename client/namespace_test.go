package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// observedBackend passes each request to intercept, which may fail it after the group has applied it.
type observedBackend struct {
	apiserver.Backend
	intercept func(*auth.Request) error
}

func (b observedBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	reply, err := b.Backend.Submit(ctx, request)
	return reply, cmp.Or(err, b.intercept(request))
}

func interceptRequests(intercept func(*auth.Request) error) func(*apiserver.Config) {
	return func(config *apiserver.Config) { config.Backend = observedBackend{config.Backend, intercept} }
}

func TestDefaultNamespaceDependsOnlyOnTheProfile(t *testing.T) {
	const refused = "refused"
	all, fees, both := []string{}, []string{"fees"}, []string{"fees", "default"}
	for name, test := range map[string]struct {
		profileNamespace string
		// inProfile is nil if the profile's topology precedes the credential. later holds its later authorizations.
		inProfile    []string
		later        [][]string
		hasOnlySeeds bool
		expected     string
	}{
		"explicit, widened":             {profileNamespace: "fees", inProfile: fees, later: [][]string{both}, expected: "fees"},
		"explicit, before its approval": {profileNamespace: "fees", later: [][]string{fees, all}, expected: "fees"},
		"explicit default":              {profileNamespace: "default", inProfile: fees, later: [][]string{both}, expected: "default"},
		"explicit, only seeds":          {profileNamespace: "fees", later: [][]string{all}, hasOnlySeeds: true, expected: "fees"},
		"unchanged":                     {inProfile: fees, expected: "fees"},
		"authorized again":              {inProfile: fees, later: [][]string{fees}, expected: "fees"},
		"widened":                       {inProfile: fees, later: [][]string{both}, expected: refused},
		"widened to all":                {inProfile: fees, later: [][]string{all}, expected: refused},
		"moved":                         {inProfile: fees, later: [][]string{{"other"}}, expected: refused},
		"narrowed to several":           {inProfile: all, later: [][]string{both}, expected: "default"},
		"before its approval":           {later: [][]string{fees}, expected: "fees"},
		"older than its credential":     {later: [][]string{all, all}, expected: "default"},
		"older, with one namespace":     {later: [][]string{all, fees}, expected: refused},
		"widened by release 82e9f125":   {later: [][]string{fees, nil, all}, expected: refused},
		"only seeds":                    {later: [][]string{all}, hasOnlySeeds: true, expected: "default"},
		"only seeds, one namespace":     {later: [][]string{fees}, hasOnlySeeds: true, expected: "fees"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var submitted atomic.Value
			cluster := apitest.StartCluster(t, 1, interceptRequests(func(request *auth.Request) error {
				if request.Operation == auth.CreateKey {
					submitted.Store(cmp.Or(request.Namespace, "default"))
				}
				return nil
			}))
			credential := cluster.Nodes[0].GetTopology().Credentials[0]
			authorizeCredential := func(namespaces []string) []byte {
				cluster.PublishTopology(func(next *topology.Topology) {
					credential.Namespaces, credential.AddedVersion = namespaces, next.Version
					if next.Credentials = nil; namespaces != nil {
						next.Credentials = []topology.Credential{credential}
					}
				})
				return cluster.Nodes[0].GetTopology().Document
			}
			profile := loadProfileWithNamespace(t, cluster.ProfilePath, test.profileNamespace)
			profile.TopologyDocument = authorizeCredential(test.inProfile)
			if test.hasOnlySeeds {
				profile.TopologyDocument, profile.TopologyFile, profile.Seeds = nil, "", []client.Seed{{Address: cluster.Nodes[0].Address}}
			}
			var newest []byte
			for _, namespaces := range test.later {
				newest = authorizeCredential(namespaces)
			}
			// An agent restarts with the newest topology that it has stored.
			for _, profile.LastTopology = range [][]byte{nil, newest} {
				sdk, err := client.New(t.Context(), profile, longTimeout)
				require.NoError(t, err)
				defer sdk.Close()
				for range 2 {
					if _, err = sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{}); test.expected == refused {
						requireCode(t, client.CodeInvalidArgument, err)
						require.ErrorContains(t, err, `add "namespace"`)
						require.Nil(t, submitted.Load())
					} else {
						require.NoError(t, err)
						require.Equal(t, test.expected, submitted.Load())
					}
					_, err = sdk.FetchTopology(t.Context())
					require.NoError(t, err)
				}
				_, err = sdk.ListKeys(t.Context(), client.ListOptions{})
				require.NoError(t, err, "a list needs no default")
			}
		})
	}
}

func loadProfileWithNamespace(t *testing.T, path, namespace string) *client.Profile {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(text, &fields))
	if namespace != "" {
		fields["namespace"] = namespace
	}
	text, err = json.Marshal(fields)
	require.NoError(t, err)
	path = filepath.Join(filepath.Dir(path), "changed.json")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	profile, err := client.LoadProfile(path)
	require.NoError(t, err)
	return profile
}

func TestListOfOneGroupKeepsItsNamespace(t *testing.T) {
	_, sdk := startCluster(t, 1)
	createKey(t, sdk, client.Ed25519)
	for namespace, expectedCount := range map[string]int{"default": 1, "unused": 0} {
		page, err := sdk.WithNamespace(namespace).ListKeys(t.Context(), client.ListOptions{Group: new(0)})
		require.NoError(t, err)
		require.Len(t, page.Keys, expectedCount)
	}
}

func TestDeniedCreationIsNotRetryable(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].Roles = []topology.Role{topology.RoleRead} })
	_, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	requireCode(t, client.CodePermissionDenied, err)
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.False(t, failure.IsRetryable())
}
