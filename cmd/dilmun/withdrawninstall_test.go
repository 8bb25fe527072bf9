package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstallationSkipsAWithdrawnReplacement(t *testing.T) {
	const newMachine = 7
	f := startHomeGroups(t)
	// Group 0 then lacks 4 other members with shares, so only group 1 applies its replacement.
	f.killNodes(3, 4, 5)
	f.initHost(newMachine, "--replace 6,13 --out replacements")
	f.proposeOrder("node replace --force --requests replacements --host %s,%[1]s", f.getHost(newMachine))
	f.requireFailure("fewer than 4 members of group 0", "fleet submit %s", f.approveProposal("alice", "bob"))
	f.runOrder("node replace 6 --withdraw")
	f.requireFailure("already applied the replacement of node 13", "node replace 13 --withdraw")

	output := f.runCommand("node install %s %s", manifestFlags, f.getHost(newMachine))
	require.Contains(t, output, "Node 13 is installed")
	require.Contains(t, output, "Node 6 is not installed")
}
