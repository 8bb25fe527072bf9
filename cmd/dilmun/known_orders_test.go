package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOrderUnitesThreeMembersWithARivalOfAHandover(t *testing.T) {
	f, _, _, _ := startFleetWithRival(t, 3)
	output, err := f.tryCommand("fleet push")
	if err != nil && strings.Contains(err.Error(), provision.ErrNeedsApproval.Error()) {
		output, err = f.tryCommand("fleet submit %s", f.approveProposal("alice", "bob"))
	}
	testenv.ExpectFailure(t, "A minority keeps an order of former operators", func(t require.TestingT) {
		require.NoError(t, err)
		require.Contains(t, output, "7 of 7 nodes accepted")
	})
}
