package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

const receiptPollInterval = 200 * time.Millisecond

// installManifest erases a replaced node only if 4 other members are current now. The manifest's confirmation can be of any age.
func installManifest(ctx context.Context, host provision.Host, manifest *provision.Manifest) ([]provision.Installation, error) {
	host.CountHeldShards = func(node int) (int, bool) {
		shardCount, err := countHeldShards(ctx, manifest, node)
		if err != nil {
			fmt.Fprintf(os.Stderr, "dilmun: warning: the group may need the former shares of node %d (%v), so its keystore and data stay in subdirectories `%s…`; "+
				"node %[1]d erases that keystore once it is current\n", node, err, provision.ArchivePrefix)
		}
		return shardCount, err == nil
	}
	return host.InstallManifest(manifest)
}

// countHeldShards returns the least shard count in the answers, or an error unless 4 members besides node report that they hold every share. It needs no credential.
func countHeldShards(ctx context.Context, manifest *provision.Manifest, node int) (int, error) {
	signed, err := manifest.GetTopology()
	if err != nil {
		return 0, err
	}
	roots, err := pki.ParseRoots([]byte(manifest.CACertificate))
	if err != nil {
		return 0, err
	}
	router := routing.NewRouter(routing.Config{Roots: roots, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	ctx, cancel := context.WithTimeout(ctx, replaceAnswerTimeout)
	defer cancel()
	var shardCounts []int
	var mutex sync.Mutex
	var queries sync.WaitGroup
	group, index := topology.LocateNode(node)
	for peer := range seat.Full.Without(index).All() {
		queries.Go(func() {
			var shardCount int
			err := wait.Until(ctx, receiptPollInterval, func() (bool, error) {
				receipt, err := router.GetNode(topology.GetNodeNumber(group, peer)).Cluster.PushTopology(ctx, &dilmunv1.PushTopologyRequest{IsQuery: true})
				shardCount = int(receipt.GetShardCount())
				return err == nil && receipt.GetIsCurrent(), nil
			})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if shardCounts = append(shardCounts, shardCount); len(shardCounts) == seat.Threshold {
				cancel()
			}
		})
	}
	if queries.Wait(); len(shardCounts) < seat.Threshold {
		return 0, fmt.Errorf("%d other members answer on their API ports that they are current, expected at least %d", len(shardCounts), seat.Threshold)
	}
	return slices.Min(shardCounts), nil
}
