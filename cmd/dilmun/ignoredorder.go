package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// replacementCheckTimeout bounds the verification of one seat's replace order.
const replacementCheckTimeout = 30 * time.Second

// checkIgnoredReplacements returns an error for each replace order that its group ignores, because a discarded order has used the serial.
// A resolution cannot rule that out for a group that does not answer.
func (s *operatorSession) checkIgnoredReplacements(ctx context.Context) (err error) {
	getReceipts := sync.OnceValue(func() []client.TopologyReceipt { return s.sdk.FetchTopologyReceipts(ctx) })
	for node := range s.Topology.GetNodeCount() {
		if isIgnored, cause := s.isReplacementIgnored(ctx, node, getReceipts); cause != nil {
			fmt.Fprintf(os.Stderr, "dilmun: warning: cannot verify which machine holds the seat of node %d; repeat `dilmun fleet push`: %v\n", node, cause)
		} else if isIgnored {
			err = errors.Join(err, fmt.Errorf("the machine of a discarded order holds the seat of node %d; run `dilmun node init --replace %[1]d` with an empty --dir "+
				"on the intended machine, and pass that request to `dilmun node replace %[1]d --request FILE`", node))
		}
	}
	return err
}

// fetchIgnoredReplacements sets IgnoredReplacementNodes and UnverifiedReplacementNodes. It returns an error for each of the latter.
func (s *operatorSession) fetchIgnoredReplacements(ctx context.Context) (err error) {
	getReceipts := sync.OnceValue(func() []client.TopologyReceipt { return s.sdk.FetchTopologyReceipts(ctx) })
	s.IgnoredReplacementNodes, s.UnverifiedReplacementNodes = nil, nil
	for node := range s.GetEnrolledCount() {
		if s.Manifest.Nodes[node].Replaced == nil {
			continue
		}
		if isIgnored, cause := s.isReplacementIgnored(ctx, node, getReceipts); cause != nil {
			s.UnverifiedReplacementNodes = append(s.UnverifiedReplacementNodes, node)
			err = errors.Join(err, fmt.Errorf("the replacement of node %d stays unconfirmed, so `dilmun node install` keeps its former machine; repeat `dilmun fleet push`: %w", node, cause))
		} else if isIgnored {
			s.IgnoredReplacementNodes = append(s.IgnoredReplacementNodes, node)
		}
	}
	return err
}

// isReplacementIgnored is true only if the certified roster chain proves it.
func (s *operatorSession) isReplacementIgnored(ctx context.Context, node int, getReceipts func() []client.TopologyReceipt) (bool, error) {
	number, index := topology.LocateNode(node)
	group, order := &s.Topology.Groups[number], s.Topology.GetMember(node).Replacement
	if !order.IsPending(group.Checkpoint.Serials[index]) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, replacementCheckTimeout)
	defer cancel()
	var members []client.NodeStatus
	for other, receipt := range getReceipts() {
		if receipt.Err == nil && other/seat.Count == int(number) {
			members = append(members, client.NodeStatus{Node: other})
		}
	}
	_, applied, isProven := fetchReplacementRosters(ctx, s.Topology, node, order, members)
	if !isProven {
		return false, errors.New("no member proves the roster of its replacement")
	}
	// A key recovery restores a serial together with a later key of its machine.
	isRecovered := slices.ContainsFunc(group.KeyRecoveries, func(recovery roster.KeyRecovery) bool { return recovery.Keys[index] == applied.Keys[index] })
	return applied.Keys[index] != order.MemberKey && !isRecovered, nil
}

// followHiddenReplacements precedes the issue of certificates for the manifest's machines.
func (s *operatorSession) followHiddenReplacements(ctx context.Context) (err error) {
	for node := range s.GetEnrolledCount() {
		if s.MayHideReplacement(node) {
			group, index := topology.LocateNode(node)
			// A renewal must work after the certificates have expired. After an error the serials are 0.
			members, _ := s.sdk.FetchRoster(ctx, int(group))
			err = errors.Join(err, s.FollowHiddenReplacement(node, members.Serials[index]))
		}
	}
	return err
}
