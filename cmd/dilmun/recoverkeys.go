package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// nodeMemberKey is a node's present member key, written as NODE:KEY.
type nodeMemberKey struct {
	node int
	key  roster.Key
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *nodeMemberKey) UnmarshalText(text []byte) (err error) {
	number, key, _ := strings.Cut(string(text), ":")
	if k.node, err = strconv.Atoi(number); err != nil || k.key.UnmarshalText([]byte(key)) != nil || k.key == (roster.Key{}) {
		return fmt.Errorf("%q is not NODE:KEY with 64 hexadecimal digits; KEY is the last member_key in the node's output on its own machine", text)
	}
	return nil
}

type nodeRecoverKeysCommand struct {
	Time   time.Time       `arg:"" help:"The time of the surviving roster, as 'dilmun status' shows it."`
	Digest roster.Key      `arg:"" help:"The digest of that roster, as 'dilmun status' shows it."`
	Keys   []nodeMemberKey `arg:"" name:"node:key" help:"Each node of the group that is not declared lost, with the last member_key in its output. Read that on the node's machine."`
}

func (c *nodeRecoverKeysCommand) Run(ctx context.Context, session *operatorSession) error {
	group, _ := topology.LocateNode(c.Keys[0].node)
	order := roster.KeyRecovery{RosterDigest: c.Digest, TimeMS: c.Time.UnixMilli()}
	var nodes []int
	for _, named := range c.Keys {
		if err := session.ValidateMember(named.node); err != nil {
			return err
		}
		nodeGroup, index := topology.LocateNode(named.node)
		if nodeGroup != group || slices.Contains(nodes, named.node) || slices.Contains(order.Keys[:], named.key) {
			return fmt.Errorf("node %d is not in group %d, or it or its key is repeated; name each node of one group once, with its own key", named.node, group)
		}
		order.Keys[index], nodes = named.key, append(nodes, named.node)
		if replacement := session.Topology.GetMember(named.node).Replacement; !replacement.IsWithdrawn && session.Manifest.Nodes[named.node].Replaced == nil {
			order.Serials[index] = replacement.Serial
		}
	}
	order.CheckpointDigest = session.Topology.Groups[group].Checkpoint.ComputeDigest()
	// A repeated order keeps its CheckpointDigest, because its keys may be older than the present checkpoint.
	for _, earlier := range session.Topology.Groups[group].KeyRecoveries {
		if earlier.RosterDigest == order.RosterDigest && earlier.Keys == order.Keys {
			order.CheckpointDigest = earlier.CheckpointDigest
		}
	}
	if !slices.Contains(session.Topology.Groups[group].KeyRecoveries, order) {
		if err := session.checkKeyRecovery(ctx, group, order); err != nil {
			return err
		}
	}
	session.Confirmation.WaitingNodes = nodes
	if err := session.RecoverKeys(group, order); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"nodes": nodes}, fmt.Sprintf("Group %d accepts the present member keys of nodes %v. Follow their remedies in `dilmun status`. "+
		"Once 4 are current, run `dilmun fleet checkpoint`, without which SDKs up to 6f5d503 cannot verify those keys.", group, nodes))
}

// checkKeyRecovery returns an error unless the group lacks a quorum, and a member asks for the order.
func (s *operatorSession) checkKeyRecovery(ctx context.Context, group uint16, order roster.KeyRecovery) error {
	members, err := s.fetchGroupStatus(ctx, topology.GetNodeNumber(group, 0))
	if err != nil {
		return err
	}
	current := seat.Full.Filter(func(i seat.Index) bool { return getReportedState(members[i], members[i].Node) == client.NodeCurrent })
	if current.GetSize() >= seat.Threshold {
		return fmt.Errorf("%d members of group %d are current, so it needs no recovery of member keys; follow the remedies in `dilmun status`", current.GetSize(), group)
	}
	command := fmt.Sprintf("recover-keys %s %x", time.UnixMilli(order.TimeMS).UTC().Format(time.RFC3339), order.RosterDigest[:])
	if !slices.ContainsFunc(members, func(status client.NodeStatus) bool { return strings.Contains(status.Remedy, command) }) {
		return fmt.Errorf("no member of group %d waits for `%s`; `dilmun status` shows the order that they accept", group, command)
	}
	return nil
}
