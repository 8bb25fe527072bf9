package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func listKeyIDs(keys []client.Key) (ids []string) {
	for _, key := range keys {
		ids = append(ids, key.ID)
	}
	return ids
}

func countKeysByGroup(t *testing.T, ids []string) map[int]int {
	counts := map[int]int{}
	for _, text := range ids {
		id, err := keyid.Parse(text)
		require.NoError(t, err)
		counts[int(id.Group)]++
	}
	return counts
}

func (c *cluster) createKeyIDs(sdk *client.Client, requestID string, count int) ([]string, error) {
	keys, err := sdk.CreateKeys(c.ctx, client.Ed25519, count, client.CreateOptions{RequestID: requestID})
	return listKeyIDs(keys), err
}

func (c *cluster) requireKeyIDs(sdk *client.Client, requestID string, count int) []string {
	c.t.Helper()
	ids, err := c.createKeyIDs(sdk, requestID, count)
	require.NoError(c.t, err, requestID)
	return ids
}

func (c *cluster) requireCreationConflict(scheme client.Scheme, count int, options client.CreateOptions) {
	c.t.Helper()
	_, err := c.sdk.CreateKeys(c.ctx, scheme, count, options)
	require.Equal(c.t, client.CodeConflict, client.GetErrorCode(err), "%s: %v", options.RequestID, err)
}

// newJSONCreator returns a function that posts a creation without a group to one node, as curl would.
func (c *cluster) newJSONCreator(node int) func(requestID string, count int) ([]string, error) {
	profile := c.loadProfile()
	_, credentialKey := c.openRawClient(node)
	roots, err := pki.ParseRoots(c.readFile(profile.CACertificateFile))
	require.NoError(c.t, err)
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(roots, node), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	clusterID := c.readTopology().ClusterID
	return func(requestID string, count int) (ids []string, err error) {
		request := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: uint32(count), RequestID: requestID, ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
		request.Sign(clusterID, profile.CredentialID, credentialKey)
		body, err := json.Marshal(map[string]any{"scheme": "ed25519", "count": count, "authorization": map[string]any{
			"credentialId": profile.CredentialID, "requestId": requestID, "expiresAtMs": request.ExpiresAtMS, "signature": request.Signature,
		}})
		if err != nil {
			return nil, err
		}
		response, err := (&http.Client{Transport: transport}).Post("https://"+c.GetAddresses(node).API+"/dilmun.v1.KeyService/CreateKeys", "application/json", bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		var result struct {
			Keys []struct{ KeyID string }
			// Code is that of a Connect error.
			Code string
		}
		if body, err = io.ReadAll(response.Body); err != nil || json.Unmarshal(body, &result) != nil || response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: request ID %s: status %d, body %s", result.Code, requestID, response.StatusCode, body)
		}
		for _, key := range result.Keys {
			ids = append(ids, key.KeyID)
		}
		return ids, nil
	}
}

func (c *cluster) readTopology() *topology.Topology {
	var document struct{ Topology *topology.Topology }
	require.NoError(c.t, json.Unmarshal(c.readFile(c.loadProfile().TopologyFile), &document))
	return document.Topology
}

// addGroup starts one more group, and halves the shard size. It returns a function that opens a client with the earlier profile.
func (c *cluster) addGroup() (openOldClient func() *client.Client) {
	oldProfile, oldNodeCount := c.loadProfile(), c.GetNodeCount()
	oldProfile.TopologyFile += ".old"
	writeJSONFile(c.t, oldProfile.TopologyFile, json.RawMessage(c.readFile(c.loadProfile().TopologyFile)))
	local, err := localcluster.CreateCluster(localcluster.Options{
		Directory: c.GetDirectory(), Executable: executable, NodeCount: oldNodeCount + seat.Count, Settings: topology.Settings{ShardSize: testShardSize / 2},
	})
	require.NoError(c.t, err)
	require.NoError(c.t, c.injector.Close())
	c.Cluster, c.injector = local, loadgen.NewInjector(local)
	c.applyFault(history.ActionStart, c.listNodes()[oldNodeCount:]...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	c.requireCommand(nil, "fleet", "push")
	_, err = c.sdk.FetchTopology(c.ctx)
	require.NoError(c.t, err)
	c.waitForState(client.NodeCurrent, c.listNodes()...)
	return func() *client.Client {
		sdk, err := client.New(c.ctx, oldProfile, client.Options{})
		require.NoError(c.t, err)
		c.t.Cleanup(sdk.Close)
		require.Equal(c.t, oldNodeCount, sdk.GetNodeCount())
		return sdk
	}
}

func TestRequestIDNamesTheSameKeysAfterAddingGroups(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const bulkCount, idCount = 2*testShardSize + 1, 24
	expected := map[string][]string{"a": c.requireKeyIDs(c.sdk, "a", bulkCount)}
	for i := range idCount {
		requestID := fmt.Sprint("a#", i)
		expected[requestID] = c.requireKeyIDs(c.sdk, requestID, 1)
		require.NotContains(t, expected["a"], expected[requestID][0])
	}

	openOldClient := c.addGroup()
	createWithJSON := c.newJSONCreator(seat.Count)
	for requestID, ids := range expected {
		require.Equal(t, ids, c.requireKeyIDs(c.sdk, requestID, len(ids)))
		repeated, err := createWithJSON(requestID, len(ids))
		require.NoError(t, err)
		require.Equal(t, ids, repeated)
	}
	require.Equal(t, expected["a"], c.requireKeyIDs(openOldClient(), "a", bulkCount))
	c.requireCreationConflict(client.Ed25519, bulkCount-1, client.CreateOptions{RequestID: "a"})
	c.requireCreationConflict(client.BIP340, 1, client.CreateOptions{RequestID: "a#1"})
	c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: "a#1", Group: new(1)})

	// Clients that disagree on the number of groups race for each new request ID.
	var created, createdByJSON, createdWithoutID []string
	createAtNode0 := c.newJSONCreator(0)
	for i := range idCount {
		requestID, oldClient := fmt.Sprint("new-", i), openOldClient()
		var results [3][]string
		var race errgroup.Group
		race.Go(func() (err error) { results[0], err = c.createKeyIDs(oldClient, requestID, 1); return err })
		race.Go(func() (err error) { results[1], err = c.createKeyIDs(c.sdk, requestID, 1); return err })
		race.Go(func() (err error) { results[2], err = createWithJSON(requestID, 1); return err })
		require.NoError(t, race.Wait())
		require.Equal(t, [3][]string{results[0], results[0], results[0]}, results)
		ids, err := createAtNode0(fmt.Sprint("json-", i), 1)
		require.NoError(t, err)
		created, createdByJSON = append(created, results[0]...), append(createdByJSON, ids...)
		createdWithoutID = append(createdWithoutID, c.requireKeyIDs(openOldClient(), "", 1)...)
	}
	for _, ids := range [][]string{created, createdByJSON, createdWithoutID} {
		require.Len(t, countKeysByGroup(t, ids), 2)
	}
	bulk := c.requireKeyIDs(openOldClient(), "b", 4*testShardSize)
	require.Equal(t, map[int]int{0: 2 * testShardSize, 1: 2 * testShardSize}, countKeysByGroup(t, bulk))
	require.Equal(t, bulk, c.requireKeyIDs(c.sdk, "b", len(bulk)))
	c.waitForKeyCount(bulkCount + 4*idCount + len(bulk))
}

// waitForKeyCount shows that no request took keys that its client did not get.
func (c *cluster) waitForKeyCount(expected int) {
	c.t.Helper()
	c.waitUntil(func() error {
		keyCount := 0
		for node := 0; node < c.GetNodeCount(); node += seat.Count {
			status, err := c.sdk.GetNodeStatus(c.ctx, node)
			if err != nil {
				return err
			}
			keyCount += status.KeyCount
		}
		if keyCount != expected {
			return fmt.Errorf("the groups have %d keys, expected %d", keyCount, expected)
		}
		return nil
	})
}

// listRequestIDs returns request IDs that have the given home group.
func (c *cluster) listRequestIDs(home uint16, count int) (requestIDs []string) {
	current, credentialID := c.readTopology(), c.loadProfile().CredentialID
	for i := 0; len(requestIDs) < count; i++ {
		if request := (auth.Request{CredentialID: credentialID, RequestID: fmt.Sprint("user-", i)}); request.GetHomeGroup(current) == home {
			requestIDs = append(requestIDs, request.RequestID)
		}
	}
	return requestIDs
}

// stopKeyGeneration kills a member, and waits until its group has noticed.
func (c *cluster) stopKeyGeneration(group int) {
	nodes := c.listNodes()[group*seat.Count:][:seat.Count]
	c.applyFault(history.ActionKill, nodes[seat.Count-1])
	c.waitForStatus(nodes[:seat.Count-1], func(status *client.NodeStatus) error {
		if state := status.Seats[seat.Count-1].State; state != client.NodeUnreachable || status.Leader < 0 || status.Leader == nodes[seat.Count-1] {
			return fmt.Errorf("the killed member is %s and the leader is %d", state, status.Leader)
		}
		return nil
	})
}

func TestCreationAvoidsGroupsWithoutSpareKeysOrQuorum(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 2 * seat.Count})
	c.stopKeyGeneration(0)
	var err error
	var start time.Time
	for err == nil {
		start = time.Now()
		_, err = c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Group: new(0)})
	}
	require.Equal(t, client.CodeNoCapacity, client.GetErrorCode(err), err)
	require.Less(t, time.Since(start), answerLimit)

	expected := map[string][]string{}
	for _, requestID := range c.listRequestIDs(0, 4) {
		c.waitUntil(func() (err error) { expected[requestID], err = c.createKeyIDs(c.sdk, requestID, 1); return err })
		require.Equal(t, map[int]int{1: 1}, countKeysByGroup(t, expected[requestID]))
	}
	require.Equal(t, map[int]int{1: 4 * testShardSize}, countKeysByGroup(t, c.requireKeyIDs(c.sdk, "", 4*testShardSize)))

	// Only the request IDs whose home has no quorum are refused.
	c.applyFault(history.ActionKill, 0, 1, 2)
	require.Len(t, c.requireKeyIDs(c.sdk, "", 4*testShardSize), 4*testShardSize)
	require.Len(t, c.requireKeyIDs(c.sdk, c.listRequestIDs(1, 1)[0], 4*testShardSize), 4*testShardSize)
	_, err = c.createKeyIDs(c.sdk, c.listRequestIDs(0, 1)[0], 1)
	require.Equal(t, client.CodeNoQuorum, client.GetErrorCode(err), err)

	c.applyFault(history.ActionStart, 0, 1, 2, 6)
	c.waitForRecovery()
	for requestID, ids := range expected {
		require.Equal(t, ids, c.requireKeyIDs(c.sdk, requestID, 1))
	}
}

func TestCreationOverloadIsRefusedAndTakesNoUnclaimedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	// Each request takes a whole shard, so key generation is the limit on any machine.
	errs := make([]error, 400)
	var requests errgroup.Group
	for i := range errs {
		requests.Go(func() error { _, errs[i] = c.createKeyIDs(c.sdk, "", testShardSize); return nil })
		time.Sleep(2 * time.Millisecond)
	}
	require.NoError(t, requests.Wait())
	failures := slices.DeleteFunc(slices.Clone(errs), func(err error) bool { return err == nil })
	require.NotEmpty(t, failures)
	for _, err := range failures {
		require.Equal(t, client.CodeOverloaded, client.GetErrorCode(err), err)
	}
	c.waitForKeyCount((len(errs) - len(failures)) * testShardSize)
}

// The later creations start while the members refuse further requests.
func TestConcurrentBulkCreationsWaitForEachOther(t *testing.T) {
	const keyCount = 2 * testShardSize
	creationCount := 60
	if testenv.HasRaceDetector() {
		creationCount = 12 // Key generation is too slow to give each of 60 creations a batch within the SDK's 20 s.
	}
	c := startExclusiveCluster(t)
	var creations errgroup.Group
	for range creationCount {
		creations.Go(func() error { _, err := c.createKeyIDs(c.sdk, "", keyCount); return err })
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, creations.Wait())
	c.waitForKeyCount(creationCount * keyCount)
}

// readStoredKeyIDs returns the key IDs in a file that `dilmun key create --json` wrote.
func (c *cluster) readStoredKeyIDs(name string) (ids []string) {
	for line := range strings.Lines(string(c.readFile(c.GetDirectory() + "/creations/" + name))) {
		var key struct {
			ID string `json:"key_id"`
		}
		require.NoError(c.t, json.Unmarshal([]byte(line), &key))
		ids = append(ids, key.ID)
	}
	return ids
}

// testdata/creations/write-archive.sh describes the stored creations.
func TestRequestIDsOfFormat1NameTheSameKeys(t *testing.T) {
	directory, _ := extractFixture(t, "testdata/creations/format-1.tar.zst")
	c := startCluster(t, localcluster.Options{Directory: directory})
	c.waitUntil(func() error { _, err := c.createKeyIDs(c.sdk, c.listRequestIDs(0, 1)[0], 1); return err })
	c.waitUntil(func() error { _, err := c.createKeyIDs(c.sdk, c.listRequestIDs(1, 1)[0], 1); return err })
	c.addGroup()

	createWithJSON := c.newJSONCreator(2 * seat.Count)
	requireStoredKeys := func(requestID string) {
		expected := c.readStoredKeyIDs(requestID)
		ids := c.requireKeyIDs(c.sdk, requestID, len(expected))
		require.ElementsMatch(t, expected, ids, requestID)
		repeated, err := createWithJSON(requestID, len(expected))
		require.NoError(t, err)
		require.Equal(t, ids, repeated)
		c.requireCreationConflict(client.Ed25519, len(expected)+1, client.CreateOptions{RequestID: requestID})
		c.requireCreationConflict(client.BIP340, len(expected), client.CreateOptions{RequestID: requestID})
	}
	requireStoredKeys("bulk-a")
	requireStoredKeys("bulk-b")
	ambiguousCount := 0
	for i := range 6 {
		for _, prefix := range []string{"single-", "named-", "redirected-"} {
			requireStoredKeys(fmt.Sprint(prefix, i))
		}
		c.requireLabelled(fmt.Sprint("single-", i), c.readStoredKeyIDs(fmt.Sprint("single-", i))[0])
		// The release gave some of these request IDs a key in each of 2 groups.
		requestID := fmt.Sprint("twice-", i)
		stored := [][]string{c.readStoredKeyIDs(requestID), c.readStoredKeyIDs(requestID + ".repeated")}
		if slices.Equal(stored[0], stored[1]) {
			requireStoredKeys(requestID)
			continue
		}
		ambiguousCount++
		c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: requestID})
		for group, expected := range stored {
			keys, err := c.sdk.CreateKeys(c.ctx, client.Ed25519, 1, client.CreateOptions{RequestID: requestID, Group: &group})
			require.NoError(t, err)
			require.Equal(t, expected, listKeyIDs(keys))
		}
	}
	require.Equal(t, 3, ambiguousCount)
	c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: "bulk-a#2"})
	c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: "named-0", Group: new(0)})

	// Group 0 knows the request IDs of group 1, so it needs no quorum there.
	c.applyFault(history.ActionKill, c.listNodes()[seat.Count:2*seat.Count]...)
	c.requireKeyIDs(c.sdk, c.listRequestIDs(0, 2)[1], 1)
}
