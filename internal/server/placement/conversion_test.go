package placement_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// createInFormat1 gives each request ID keyCount keys in a group, which has none yet, and returns the first key of each.
func (c *logCluster) createInFormat1(group uint16, keyCount int, requestIDs ...string) (keyIDs []string) {
	log := &c.logs[group]
	var commands []groupstate.Command
	for _, requestID := range requestIDs {
		commands = append(commands, groupstate.Command{Request: signCreation(auth.Request{RequestID: requestID, Group: group, Count: uint32(keyCount)})})
	}
	for log.State.CountFreeSlots(curve.Ed25519) < keyCount*len(requestIDs) {
		log.AddShard(curve.Ed25519)
	}
	exchangetest.ApplyEarlierEntry(c.t, log.State, 1, commands...)
	for _, command := range commands {
		keyIDs = append(keyIDs, log.State.ListKeys(log.State.FindOutcome(command.Request))[0].ID.String())
	}
	return keyIDs
}

func TestConvertedRequestIDsNeedOnlyTheirHomeAndTheirKeys(t *testing.T) {
	c := startLogCluster(t)
	own, other, twice, thrice := c.findName("own", 0), c.findName("other", 0), c.findName("twice", 0), c.findName("thrice", 0)
	inHome, inOther, inThird := c.createInFormat1(0, 1, own, thrice), c.createInFormat1(1, 1, other, thrice, twice), c.createInFormat1(2, 1, twice, thrice)
	c.sdk = c.logTopology(clearGenerations)
	for requestID, keyIDs := range map[string][]string{twice: {"", inOther[2], inThird[0]}, thrice: {inHome[1], inOther[1], inThird[1]}} {
		_, err := c.sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: requestID})
		require.ErrorContains(t, err, "1 2]; name one of them")
		for group, expected := range keyIDs {
			key, err := c.sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: requestID, Group: &group})
			if expected == "" {
				require.Equal(t, client.CodeConflict, client.GetErrorCode(err))
				continue
			}
			require.NoError(t, err)
			require.Equal(t, expected, key.ID)
		}
	}

	c.setGroupNetwork(2, apitest.Refusing)
	for requestID, expected := range map[string]string{own: inHome[0], other: inOther[0]} {
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{RequestID: requestID}))
		c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: requestID, Owner: testOwner, OwnerType: client.OwnerEd25519})
		label := c.findName("user-"+requestID, 0)
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{RequestID: requestID, Label: label}))
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{Label: label}))
	}
	c.requireKeyID(client.CreateOptions{RequestID: c.findName("unused", 0), Group: new(0)})
}

// A corrupt member of the home has recorded first steps in format 4, which no node read.
func TestKeysOfFormat1PrevailOverTheStepsOfTheHome(t *testing.T) {
	c := startLogCluster(t)
	requestIDs := []string{c.findName("created", 0), c.findName("passed", 0)}
	expected := c.createInFormat1(1, 1, requestIDs...)
	c.logs[0].AddShard(curve.Ed25519)
	exchangetest.ApplyEarlierEntry(t, c.logs[0].State, 4,
		groupstate.Command{Request: signCreation(auth.Request{RequestID: requestIDs[0]})},
		groupstate.Command{Request: signCreation(auth.Request{RequestID: requestIDs[1]}).WithRoute(auth.Route{NextGroup: 2, BatchSize: 1})})
	c.sdk = c.logTopology(clearGenerations)
	for index, requestID := range requestIDs {
		require.Equal(t, expected[index], c.requireKeyID(client.CreateOptions{RequestID: requestID}))
	}
}

func TestHomeDecidesNoNameBeforeItHasEveryPage(t *testing.T) {
	c := startLogCluster(t)
	requestID := c.findName("funded", 0)
	expected := c.createInFormat1(1, 1, requestID)
	c.sdk = c.logTopology(clearGenerations)
	c.setGroupNetwork(1, apitest.Refusing)
	require.NotEmpty(t, c.logs[0].proposeCommand(&groupstate.Command{Request: signCreation(auth.Request{RequestID: requestID})}))
	for _, id := range c.logs[0].State.GetFormat1Group().ListMissingPages() {
		forged := format1.EndorsedPage{Page: format1.Page{ID: id}}
		for i := range seat.Threshold - 1 {
			forged.Endorsement[i] = c.logs[0].Members[i].SignAsMember(forged.Page.ComputeDigest(c.logs[0].State.Scope))
		}
		require.NotEmpty(t, c.logs[0].proposeCommand(&groupstate.Command{NamePage: &forged}))
	}
	_, err := dilmunv1connect.NewKeyServiceClient(c.openHTTPClient(c.Nodes[0])).CreateKeys(t.Context(), apiwire.EncodeCreateKeys(signCreation(auth.Request{RequestID: requestID})))
	require.ErrorContains(t, err, "that group 1 had before the upgrade")
	c.requireKeyID(client.CreateOptions{Group: new(0)})

	c.setGroupNetwork(1, apitest.Connected)
	require.Equal(t, expected[0], c.requireKeyID(client.CreateOptions{RequestID: requestID}))
}

// hidingBackend reports a state without the request IDs of format 1.
type hidingBackend struct{ apiserver.Backend }

func (b hidingBackend) ReadState(ctx context.Context, read func(*groupstate.State) error) error {
	return b.Backend.ReadState(ctx, func(state *groupstate.State) error {
		ids := state.Format1IDs
		defer func() { state.Format1IDs = ids }()
		state.Format1IDs = nil
		return read(state)
	})
}

func TestHomeGroupFindsFormat1CreationsOnEveryPageThatThreeMembersHide(t *testing.T) {
	c := startLogCluster(t, func(config *apiserver.Config) {
		if config.Node%seat.Count < seat.Threshold-1 {
			config.Backend = hidingBackend{config.Backend}
		}
	})
	// The last page is empty.
	requestIDs := make([]string, 2*format1.PageSize)
	for i := range requestIDs {
		requestIDs[i] = c.findName(fmt.Sprint("user-", i), 0)
	}
	slices.SortFunc(requestIDs, func(a, b string) int {
		first, second := hashRequestID(a), hashRequestID(b)
		return bytes.Compare(first[:], second[:])
	})
	expected := c.createInFormat1(1, 1, requestIDs...)
	c.sdk = c.logTopology(clearGenerations)
	for _, index := range []int{0, format1.PageSize - 1, format1.PageSize, len(requestIDs) - 1} {
		require.Equal(t, expected[index], c.requireKeyID(client.CreateOptions{RequestID: requestIDs[index]}))
	}
}

func hashRequestID(requestID string) auth.IDHash {
	return (&auth.Request{CredentialID: apitest.CredentialID, RequestID: requestID}).HashID()
}

func TestBatchesOfFormat1AnswerOnlyTheWholeCreation(t *testing.T) {
	c := startLogCluster(t)
	// Batch 3 is missing.
	first, later := c.createInFormat1(0, 16, "bulk", "bulk#2"), c.createInFormat1(1, 16, "bulk#1", "bulk#4")
	c.sdk = c.logTopology(clearGenerations)
	requireConflict := func(scheme client.Scheme, count int, options client.CreateOptions) {
		_, err := c.sdk.CreateKeys(t.Context(), scheme, count, options)
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "count %d: %v", count, err)
	}
	for _, count := range []int{1, 16, 17, 32, 47, 49, 80} {
		requireConflict(client.Ed25519, count, client.CreateOptions{RequestID: "bulk"})
	}
	requireConflict(client.BIP340, 48, client.CreateOptions{RequestID: "bulk"})
	requireConflict(client.Ed25519, 48, client.CreateOptions{RequestID: "bulk", Owner: testOwner, OwnerType: client.OwnerEd25519})
	requireConflict(client.Ed25519, 1, client.CreateOptions{RequestID: "bulk", Label: "user"})
	requireConflict(client.Ed25519, 16, client.CreateOptions{RequestID: "bulk#1"})
	for _, sdk := range []*client.Client{c.sdk, c.sdk.WithNode(2 * seat.Count)} {
		keys, err := sdk.CreateKeys(t.Context(), client.Ed25519, 48, client.CreateOptions{RequestID: "bulk"})
		require.NoError(t, err)
		require.Equal(t, []string{first[0], later[0], first[1]}, []string{keys[0].ID, keys[16].ID, keys[32].ID})
	}
	keys, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, 16, client.CreateOptions{RequestID: "bulk#4", Group: new(1)})
	require.NoError(t, err)
	require.Equal(t, later[1], keys[0].ID)
}
