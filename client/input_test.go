package client_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestNodeRefusesANewPasskeyForWhichNoBrowserSigns(t *testing.T) {
	_, sdk := startCluster(t, 1)
	agent, keyID := sdk.NewAgent(1), createKey(t, sdk, client.Ed25519).ID
	setOwner := func(relyingPartyID string) error {
		passkey := exchangetest.NewPasskey(t, relyingPartyID)
		request := &dilmunv1.UpdateKeyRequest{KeyId: keyID, Owner: passkey.Owner}
		built, err := agent.BuildStatement(t.Context(), &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_SetOwner{SetOwner: request}})
		require.NoError(t, err)
		assertion, err := passkey.BuildAssertion([]byte(built.GetStatement()))
		require.NoError(t, err)
		request.Authorization = built.GetAuthorization()
		request.Authorization.NewOwnerSignatures = [][]byte{assertion}
		_, err = agent.SetOwner(t.Context(), request)
		return err
	}
	require.ErrorContains(t, setOwner("com"), "public suffix")
	require.ErrorContains(t, setOwner("192.0.2.1"), "IP address")
	require.NoError(t, setOwner("example.com"))
}

func TestAgentRefusesFieldsWithoutAnEffect(t *testing.T) {
	_, sdk := startCluster(t, 1)
	agent := sdk.NewAgent(1)
	_, err := agent.ReadKey(t.Context(), &dilmunv1.GetKeyRequest{KeyId: createKey(t, sdk, client.ECDSA).ID, BitcoinPrefix: "tb"})
	requireCode(t, client.CodeInvalidArgument, err)
	for _, request := range []*dilmunv1.CreateKeysRequest{{Group: new(uint32(0))}, {Authorization: &dilmunv1.Authorization{RequestId: "r"}}} {
		request.Scheme, request.Count, request.Label, request.FindOnly = "ed25519", 1, "user-1", true
		_, err = agent.CreateKeys(t.Context(), request)
		if request.Group != nil {
			requireCode(t, client.CodeInvalidArgument, err)
		} else {
			require.NoError(t, err, "a client may send a request ID with every request")
		}
	}
}

func TestAgentReportsTheGroupOfTheLastKey(t *testing.T) {
	_, sdk := startCluster(t, 2)
	agent := sdk.NewAgent(1)
	for _, request := range []*dilmunv1.CreateKeysRequest{{Group: new(uint32(1))}, {FindOnly: true}} {
		request.Scheme, request.Count, request.Label = "ed25519", 1, "user-1"
		response, err := agent.CreateKeys(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Group)
	}
}

func TestLookupFailsLikeARead(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.RateLimited, "scripted")})
	}
	start := time.Now()
	_, err := sdk.FindKey(t.Context(), client.Ed25519, "user-1")
	requireCode(t, client.CodeRateLimited, err)
	require.Less(t, time.Since(start), longTimeout.Timeout)
	require.NotContains(t, err.Error(), "may have taken effect")
}

func TestMismatchOfAValidSignatureBlamesTheRelease(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.Unauthenticated, "the signature does not match the request; check the private key")})
	}
	_, err := sdk.DisableKey(t.Context(), key.ID)
	requireCode(t, client.CodeUnauthenticated, err)
	require.ErrorContains(t, err, "earlier release")
	require.NotContains(t, err.Error(), "private key")
}

func TestGroupLookupCountsTowardTheTimeout(t *testing.T) {
	const timeout, lookupDuration = 2 * time.Second, 900 * time.Millisecond
	keyID := keyid.New(1, 0, 0, keyid.Ed25519, digest[:]).String()
	for name, call := range map[string]func(*testing.T, *client.Client) error{
		"Sign":   func(t *testing.T, sdk *client.Client) error { return signDigest(t, sdk, &client.Key{ID: keyID}) },
		"GetKey": func(t *testing.T, sdk *client.Client) error { _, err := sdk.GetKey(t.Context(), keyID); return err },
		"SignBatch": func(t *testing.T, sdk *client.Client) error {
			results, _ := sdk.SignBatch(t.Context(), []client.SignInput{{KeyID: keyID}})
			return results[0].Err
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startCluster(t, 1)
			// The lookup needs the first connections, and each of those is late.
			var dialTime time.Time
			dialer := &net.Dialer{Control: func(string, string, syscall.RawConn) error { time.Sleep(time.Until(dialTime)); return nil }}
			sdk, added := cluster.NewClient(client.Options{Timeout: timeout, DisableDirectSigning: true, Dialer: dialer}), cluster.AddGroups(1)
			for _, node := range cluster.Nodes[7:] {
				node.SetNetwork(apitest.Silent)
			}
			for _, node := range cluster.Nodes[:7] {
				require.NoError(t, node.AdoptTopology(t.Context(), added.Document))
			}
			start := time.Now()
			dialTime = start.Add(lookupDuration)
			requireCode(t, client.CodeNoQuorum, call(t, sdk))
			require.Less(t, time.Since(start), timeout+lookupDuration*3/4)
		})
	}
}

func TestAgentRejectsNoStatementThatCanTakeEffect(t *testing.T) {
	_, sdk := startCluster(t, 1)
	agent := sdk.NewAgent(1)
	request := &dilmunv1.UpdateKeyRequest{KeyId: createKey(t, sdk, client.Ed25519).ID, DeletionDelayMs: time.Hour.Milliseconds()}
	built, err := agent.BuildStatement(t.Context(), &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_ScheduleDeletion{ScheduleDeletion: request}})
	require.NoError(t, err)
	requestID, expiresAtMS := built.Authorization.RequestId, built.Authorization.ExpiresAtMs
	for _, malformed := range []*dilmunv1.Authorization{
		{RequestId: requestID, ExpiresAtMs: expiresAtMS, OwnerSignature: make([]byte, 1100)},
		{RequestId: requestID, ExpiresAtMs: expiresAtMS, NewOwnerSignatures: [][]byte{make([]byte, 1100)}},
		{RequestId: requestID, OwnerSignature: make([]byte, 64)},
		{ExpiresAtMs: expiresAtMS, OwnerSignature: make([]byte, 64)},
	} {
		request.Authorization = malformed
		_, err = agent.ScheduleDeletion(t.Context(), request)
		requireCode(t, client.CodeInvalidArgument, err)
		require.False(t, client.IsRejected(err), err)
	}
	request.Authorization = built.Authorization
	_, err = agent.ScheduleDeletion(t.Context(), request)
	require.NoError(t, err)

	request.DeletionDelayMs = 1
	_, err = agent.ScheduleDeletion(t.Context(), request)
	require.True(t, client.IsRejected(err), err)
}
