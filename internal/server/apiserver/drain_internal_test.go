package apiserver

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

func TestDrainLeaseEndsOnlyByItsHolderOrItsTime(t *testing.T) {
	var leases drainLeases
	now := time.Now()
	applyRequest := func(operation auth.Operation, credentialID, requestID string) error {
		return leases.applyRequest(&auth.Request{Operation: operation, CredentialID: credentialID, RequestID: requestID}, now)
	}
	require.NoError(t, applyRequest(auth.LeaseDrain, "admin", "first"))
	require.NoError(t, applyRequest(auth.CancelDrain, "admin", "second"))
	require.NoError(t, applyRequest(auth.CancelDrain, "other", "first"))
	require.True(t, leases.isHeld(now))
	require.NoError(t, applyRequest(auth.CancelDrain, "admin", "first"))
	require.False(t, leases.isHeld(now))

	for index := range maxDrainLeaseCount {
		require.NoError(t, applyRequest(auth.LeaseDrain, "admin", strconv.Itoa(index)))
	}
	require.ErrorContains(t, applyRequest(auth.LeaseDrain, "admin", "last"), "64 drain leases")
	require.True(t, leases.isHeld(now.Add(apiwire.DrainLeaseDuration-time.Second)))
	require.False(t, leases.isHeld(now.Add(apiwire.DrainLeaseDuration)))
}

func TestDrainRequestIsValidOnlyOnItsNode(t *testing.T) {
	request := &auth.Request{Operation: auth.LeaseDrain, RequestID: "first", Node: new(uint32(0))}
	require.NoError(t, request.ValidateBody())
	_, err := (&Server{config: Config{Node: 1}}).serveDrain(t.Context(), request)
	require.ErrorContains(t, err, "node is 0, but this is node 1")

	var logged auth.Request
	require.NoError(t, codec.Unmarshal(codec.Marshal(request), &logged))
	require.ErrorContains(t, logged.ValidateBody(), "requires the field node")
}
