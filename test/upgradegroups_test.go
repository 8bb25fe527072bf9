package test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// agentLoad signs and creates keys through an agent, and verifies each signature.
type agentLoad struct {
	// stop may be called repeatedly.
	stop func()

	mutex sync.Mutex
	// These are indexed by the key's ID for a signature, and by creationTask for a creation.
	successCounts, refusalCounts map[string]int
	// createdKeys holds the acknowledged creations by label.
	createdKeys map[string]*dilmunv1.Key
}

const creationTask = "create"

func (c *cluster) startAgentLoad(agent *agentProcess, keys []client.Key) *agentLoad {
	ctx, cancel := context.WithCancel(c.ctx)
	var tasks sync.WaitGroup
	load := &agentLoad{stop: func() { cancel(); tasks.Wait() }, successCounts: map[string]int{}, refusalCounts: map[string]int{}, createdKeys: map[string]*dilmunv1.Key{}}
	c.t.Cleanup(load.stop)
	repeatRequest := func(task string, interval time.Duration, sendRequest func() error) {
		load.successCounts[task] = 0
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				err := sendRequest()
				load.mutex.Lock()
				if err == nil {
					load.successCounts[task]++
				} else if ctx.Err() == nil {
					assert.True(c.t, apiwire.DecodeError(err).Code.IsRetryable(), "%s: %v", task, err)
					load.refusalCounts[task]++
				}
				load.mutex.Unlock()
			}
		})
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	for _, key := range keys {
		repeatRequest(key.ID, 2*pollInterval, func() error {
			message := make([]byte, history.DigestSize)
			rand.Read(message)
			response, err := agent.Sign(ctx, &dilmunv1.SignRequest{KeyId: key.ID, Message: message})
			if err == nil {
				assert.NoError(c.t, history.VerifySignature(key.Scheme, key.PublicKey, message, response.Signature, byte(response.RecoveryId)))
			}
			return err
		})
	}
	// No group generates keys while a member lags, so the interval must leave spare ones.
	repeatRequest(creationTask, time.Second, func() error {
		label := rand.Text()
		response, err := agent.CreateKeys(ctx, &dilmunv1.CreateKeysRequest{Scheme: client.Ed25519.String(), Count: 1, Label: label})
		if err == nil {
			load.createdKeys[label] = response.Keys[0]
		}
		return err
	})
	return load
}

// waitForLoad waits until the load has signed with each key and created a key, all after the call.
func (c *cluster) waitForLoad(load *agentLoad) {
	c.t.Helper()
	load.mutex.Lock()
	initialCounts := maps.Clone(load.successCounts)
	load.mutex.Unlock()
	c.waitUntil(func() error {
		load.mutex.Lock()
		defer load.mutex.Unlock()
		for task, count := range initialCounts {
			// The first answer may be that of an earlier request.
			if load.successCounts[task] < count+2 {
				return fmt.Errorf("%s has succeeded %d times, expected at least %d", task, load.successCounts[task], count+2)
			}
		}
		return nil
	})
}

// reserveImportSlot is the first step of an import into group 0.
func (c *cluster) reserveImportSlot(credentialID string, credentialKey ed25519.PrivateKey) importshare.Mask {
	c.t.Helper()
	var services []dilmunv1connect.ImportServiceClient
	for _, node := range allNodes {
		services = append(services, dilmunv1connect.NewImportServiceClient(c.openHTTPClient(node)))
	}
	recipient := importshare.NewRecipient()
	request := c.signChange(auth.Request{Operation: auth.ReserveImport, Scheme: client.BIP340, Count: 1, Recipient: recipient.PublicKey().Bytes()}, credentialID, credentialKey)
	var attestations [][]byte
	var masks []importshare.Mask
	c.waitUntil(func() (err error) {
		var releases [seat.Count]importshare.Release
		var tasks errgroup.Group
		signatures := make([][]byte, seat.Count)
		for node, service := range services {
			tasks.Go(func() (err error) {
				releases[node], err = apiwire.SendReserveImport(c.ctx, service, request, attestations)
				signatures[node] = releases[node].Signature
				return err
			})
		}
		if err = tasks.Wait(); err != nil {
			attestations = nil
			return err
		}
		attestations = signatures
		masks, err = importshare.OpenMasks(curve.Secp256k1, request.BuildStatement(c.loadTopology().ClusterID), recipient, &releases)
		return err
	})
	return masks[0]
}

// completeImport imports a random key into the slot of mask.
func (c *cluster) completeImport(mask importshare.Mask, credentialID string, credentialKey ed25519.PrivateKey) client.Key {
	c.t.Helper()
	privateKey, clusterID := new(curve.Scalar).SetRandom(curve.Secp256k1), c.loadTopology().ClusterID
	request := &auth.Request{
		Operation: auth.CreateKey, Scheme: client.BIP340, Count: 1, BatchSize: 1, HasGroup: true, Label: "imported",
		CredentialID: credentialID, RequestID: auth.GeneratedIDPrefix + rand.Text(), ExpiresAtMS: time.Now().Add(auth.MaxLifetime / 2).UnixMilli(),
		Import: &auth.Import{
			PublicKey: new(curve.Point).MultiplyBase(privateKey).Encode(), Shard: mask.Shard, Slot: mask.Slot, Tweak: new(new(curve.Scalar).Subtract(privateKey, &mask.Secret).Encode())[:],
		},
	}
	request.ProveImport(clusterID, privateKey)
	request.Sign(clusterID, credentialID, credentialKey)
	service, _ := c.openRawClient(0)
	var response *dilmunv1.CreateKeysResponse
	c.waitUntil(func() (err error) {
		response, err = service.CreateKeys(c.ctx, apiwire.EncodeCreateKeys(request))
		return err
	})
	return client.Key{ID: response.Keys[0].KeyId, Scheme: client.BIP340, PublicKey: client.BIP340.FormatPublicKey(request.Import.PublicKey)}
}

// The steps are those of docs/operations.md. A deletion takes at least 5 minutes, so it is still pending at the end.
func TestUpgradeOfTwoGroupsFromFormat5UnderLoad(t *testing.T) {
	const importerID = "importer"
	// With other settings than the release has stored, the current binary would sign the topology before the upgrade.
	c, release := startReleasedCluster(t, "82e9f125", localcluster.Options{NodeCount: 2 * seat.Count, Settings: topology.Settings{SpareShards: releaseSpareShards}})
	importerPublicKey, importerKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	release.runCommand("credential add %s --role import --public-key %x --out %[1]s", importerID, importerPublicKey)
	agent := c.startAgentBinary(release.binary)
	createKey := func(scheme client.Scheme, group uint32) client.Key {
		request := &dilmunv1.CreateKeysRequest{Scheme: scheme.String(), Count: 1, Group: &group}
		var response *dilmunv1.CreateKeysResponse
		c.waitUntil(func() (err error) {
			response, err = agent.CreateKeys(c.ctx, request)
			return err
		})
		return client.Key{ID: response.Keys[0].KeyId, Scheme: scheme, PublicKey: response.Keys[0].PublicKey}
	}
	var keys []client.Key
	var deletions []*dilmunv1.Key
	for group := range uint32(2) {
		keys = append(keys, createKey(client.Ed25519, group), createKey(client.BIP340, group))
		request := &dilmunv1.UpdateKeyRequest{
			Authorization: &dilmunv1.Authorization{RequestId: rand.Text()}, KeyId: createKey(client.Ed25519, group).ID, DeletionDelayMs: time.Hour.Milliseconds(),
		}
		c.waitUntil(func() error {
			response, err := agent.ScheduleDeletion(c.ctx, request)
			if err == nil {
				deletions = append(deletions, response.Key)
			}
			return err
		})
	}
	load := c.startAgentLoad(agent, keys)
	mask := c.reserveImportSlot(importerID, importerKey)
	release.runCommand("fleet push")
	release.runCommand("fleet wait --all")

	// The lagging member misses entries of both formats. It is among the first 3 zones, so the other 4 still sign.
	require.NoError(t, c.StopNode(c.ctx, laggingNode))
	c.waitForLoad(load)
	c.upgradeNodes(4, 5, 11, 12, 13)
	c.waitForLoad(load)
	c.upgradeNodes(0, 1, 2, 3, 7, 8, 9, 10)
	c.waitForLoad(load)
	keys = append(keys, c.completeImport(mask, importerID, importerKey))
	require.NoError(t, c.StartNode(c.ctx, laggingNode))
	c.waitForState(client.NodeCurrent, c.listNodes()...)
	c.requireCommand(nil, "fleet", "wait", "--all")
	c.requireCommand(nil, "fleet", "checkpoint")
	c.waitForLoad(load)
	load.stop()
	c.waitUntil(func() error {
		_, _, err := runProcess(release.newCommand("sign %s --message-hex 00", keys[0].ID))
		return err
	})
	t.Logf("successes: %v; refusals: %v", load.successCounts, load.refusalCounts)

	for label, created := range load.createdKeys {
		c.waitUntil(func() error {
			key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: label})
			if err == nil {
				require.Equal(t, created.KeyId, key.ID)
				keys = append(keys, *key)
			}
			return err
		})
	}
	for _, deletion := range deletions {
		c.waitUntil(func() error {
			key, err := c.sdk.GetKey(c.ctx, deletion.KeyId)
			if err == nil {
				require.Equal(t, client.KeyPendingDeletion, key.State)
				require.WithinRange(t, key.DeleteAt, time.UnixMilli(deletion.DeleteAtMs), time.Now().Add(time.Hour+auth.MaxLifetime))
			}
			return err
		})
	}

	// Each signature of group 0 now needs the member that lagged, and the 2 that waited in step 3.
	c.applyFault(history.ActionKill, 1, 2, 3)
	for _, key := range keys {
		c.waitForSignature(c.sdk, key, nil)
	}
	for _, node := range c.listNodes() {
		require.NotContains(t, c.readLog(node), "rejoin", "node %d", node)
		require.NotContains(t, c.readLog(node), "needs repair", "node %d", node)
	}
}
