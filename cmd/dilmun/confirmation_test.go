package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestOnlyTheRootExcusesAnUnstartedGroupFromARevocation(t *testing.T) {
	receipts, errUnconfirmed := make([]client.TopologyReceipt, 3*seat.Count), errors.New("unconfirmed")
	unconfirmed := &client.Confirmation{Receipts: receipts, UnconfirmedGroups: []int{2}, Err: errUnconfirmed}
	unstarted := &client.Confirmation{Receipts: receipts, UnstartedGroups: []int{2}}
	require.ErrorIs(t, checkConfirmations([]*client.Confirmation{unconfirmed, unstarted}), errUnconfirmed)
	require.NoError(t, checkConfirmations([]*client.Confirmation{unstarted, unconfirmed}))
	require.NoError(t, checkConfirmations([]*client.Confirmation{unconfirmed, {Receipts: receipts}}))
}
