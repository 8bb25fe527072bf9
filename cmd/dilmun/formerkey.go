package main

import (
	"context"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/operator/rosterchain"
)

// fetchFormerKey returns the member key with which former can return. The machine has erased its earlier ones, so a key from the order's proposal would freeze it.
func (s *operatorSession) fetchFormerKey(ctx context.Context, former provision.FormerMachine) (roster.Key, error) {
	node := former.Request.Node
	key, isProven := s.Survey.FindReplacedKey(node, former.OrderSerial)
	if !isProven {
		group, index := topology.LocateNode(node)
		chain := rosterchain.Open(s.Topology.Topology, int(group))
		defer chain.Close()
		key, isProven = chain.FetchFormerKey(ctx, index, topology.Replacement{Serial: former.OrderSerial, Roster: former.OrderRoster})
	}
	switch isNamed := s.formerKey != (roster.Key{}); {
	case isProven && isNamed && key != s.formerKey:
		return key, fmt.Errorf("--member-key is %x, but the group proves the key %x for the former node %d; omit the flag", s.formerKey[:], key[:], node)
	case isProven:
		return key, nil
	case isNamed:
		return s.formerKey, nil
	}
	return key, fmt.Errorf("no member proves the last member key of the former node %d; start the members of its group and repeat this command, "+
		"or add --withdraw --member-key KEY with the last member_key in that node's output, read on its own machine", node)
}

// repeatReversal completes the reversal that the manifest has for node, or corrects its member key.
func (s *operatorSession) repeatReversal(ctx context.Context, node int) error {
	entry := s.Manifest.Nodes[node]
	if s.formerKey == (roster.Key{}) || s.formerKey == entry.Request.MemberKey {
		return s.pushReversal(ctx, node)
	}
	return s.reverseOrder(ctx, provision.FormerMachine{Placement: entry.Placement, Request: entry.Request})
}
