package main

import (
	"context"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// recoveredChainTimeout bounds all requests of fetchRecoveredRoster.
const recoveredChainTimeout = 30 * time.Second

// fetchRecoveredRoster returns the newest roster to which the links of 4 members lead from the keys of the group's last key recovery.
// isLost is false if the checkpoint has moved since that order, or if a chain leads from the checkpoint to that roster.
func fetchRecoveredRoster(ctx context.Context, signed *topology.Signed, group uint16) (newest roster.Roster, isLost bool) {
	order, isFound := signed.Groups[group].FindKeyRecoveryAfterCheckpoint()
	if !isFound {
		return newest, false
	}
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	chainCtx, cancel := context.WithTimeout(ctx, recoveredChainTimeout)
	defer cancel()
	nodes, checkpoint := router.ListMembers(group, 0), signed.Groups[group].Checkpoint
	chains := make([][]roster.Roster, len(nodes))
	_ = provision.RunInParallel(len(nodes), func(index int) error {
		chains[index] = fetchRecoveredChain(chainCtx, nodes[index], signed.Topology, order)
		return nil
	})
	holderCounts := map[roster.Roster]int{}
	for _, members := range slices.Concat(chains...) {
		if holderCounts[members]++; holderCounts[members] == seat.Threshold && members.Version > newest.Version {
			newest = members
		}
	}
	return newest, newest.Version > 0 && !slices.ContainsFunc(nodes, func(node *routing.Node) bool {
		_, last, _ := followRosterChain(ctx, node, signed.Topology, checkpoint, newest.Version)
		return last.ComputeDigest() == newest.ComputeDigest()
	})
}

// fetchRecoveredChain returns the node's rosters, starting at a link that the keys of order have certified.
// The order names no roster version, so the search descends from that of the checkpoint.
func fetchRecoveredChain(ctx context.Context, node *routing.Node, t *topology.Topology, order roster.KeyRecovery) (chain []roster.Roster) {
	group, _ := topology.LocateNode(node.Number)
	scope := roster.Scope{ClusterID: t.ClusterID, Group: group}
	for version := t.Groups[group].Checkpoint.Version; ; {
		response, err := node.Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: version})
		if err != nil {
			return chain
		}
		for _, data := range response.GetLinks() {
			var link roster.Link
			if codec.Unmarshal(data, &link) != nil {
				return chain
			}
			if len(chain) > 0 {
				if _, err := chain[len(chain)-1].FollowChain(scope, []roster.Link{link}, t.Groups[group].KeyRecoveries...); err != nil {
					return chain
				}
			} else if !order.HasCertifiedLink(scope, link) {
				continue
			}
			chain = append(chain, link.Roster)
		}
		switch {
		case len(chain) > 0 && len(response.GetLinks()) > 0:
			version = chain[len(chain)-1].Version
		case len(chain) == 0 && version > 0:
			version--
		default:
			return chain
		}
	}
}
