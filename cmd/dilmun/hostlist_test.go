package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestAddedGroupsStartAtThePortOfTheFleet(t *testing.T) {
	computePlacements := func(manifest *provision.Manifest, network int, port *int) []provision.Placement {
		var hosts []byte
		for zone := range 7 {
			hosts = fmt.Appendf(hosts, "host-%d-%d.invalid,zone-%[2]d\n", network, zone)
		}
		path := filepath.Join(t.TempDir(), "hosts.csv")
		require.NoError(t, os.WriteFile(path, hosts, 0o600))
		placements, err := hostListFlags{Hosts: path, Port: port}.computePlacements(manifest)
		require.NoError(t, err)
		return placements
	}
	manifest := &provision.Manifest{}
	require.Equal(t, provision.DefaultPort, computePlacements(manifest, 1, nil)[0].Port)
	for _, placement := range computePlacements(manifest, 1, new(20000)) {
		manifest.Nodes = append(manifest.Nodes, provision.ManifestNode{Placement: placement})
	}
	require.Equal(t, 20000, computePlacements(manifest, 2, nil)[0].Port)
	require.Equal(t, 9000, computePlacements(manifest, 2, new(9000))[0].Port)
}
