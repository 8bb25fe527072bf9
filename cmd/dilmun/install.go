package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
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
	host.MayNeedShares = func(node int) bool {
		err := checkOtherHolders(ctx, manifest, node)
		if err != nil {
			fmt.Fprintf(os.Stderr, "dilmun: warning: the group may need the former shares of node %d (%v), so its keystore and data stay in subdirectories `%s…`; "+
				"node %[1]d erases that keystore once it is current\n", node, err, provision.ArchivePrefix)
		}
		return err != nil
	}
	return host.InstallManifest(manifest)
}

// checkOtherHolders returns an error unless 4 members besides node report that they hold every share. It needs no credential.
func checkOtherHolders(ctx context.Context, manifest *provision.Manifest, node int) error {
	signed, err := manifest.GetTopology()
	if err != nil {
		return err
	}
	roots, err := pki.ParseRoots([]byte(manifest.CACertificate))
	if err != nil {
		return err
	}
	router := routing.NewRouter(routing.Config{Roots: roots, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	ctx, cancel := context.WithTimeout(ctx, replaceAnswerTimeout)
	defer cancel()
	var currentCount atomic.Int32
	var queries sync.WaitGroup
	group, index := topology.LocateNode(node)
	for peer := range seat.Full.Without(index).All() {
		queries.Go(func() {
			err := wait.Until(ctx, receiptPollInterval, func() (bool, error) {
				receipt, err := router.GetNode(topology.GetNodeNumber(group, peer)).Cluster.PushTopology(ctx, &dilmunv1.PushTopologyRequest{IsQuery: true})
				return err == nil && receipt.GetIsCurrent(), nil
			})
			if err == nil && currentCount.Add(1) == seat.Threshold {
				cancel()
			}
		})
	}
	if queries.Wait(); currentCount.Load() < seat.Threshold {
		return fmt.Errorf("%d other members answer on their API ports that they are current, expected at least %d", currentCount.Load(), seat.Threshold)
	}
	return nil
}
