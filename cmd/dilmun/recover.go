package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

const (
	recoveryPollInterval = 250 * time.Millisecond
	// recoveryPlanTimeout allows for members that have just started, and do not yet agree.
	recoveryPlanTimeout = 5 * time.Second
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

type fleetRecoverCommand struct {
	Groups     []int           `name:"group" placeholder:"G" help:"Recover only these groups. The default is every group that waits."`
	MemberKeys []nodeMemberKey `name:"member-key" placeholder:"NODE:KEY" help:"The last member_key in a node's output, read on its own machine. A group whose logs lack member keys needs it for each node that is not declared lost."`

	FromSnapshots bool `help:"Continue from the signed snapshots beside the shard files, if no log is as recent. That undoes the last seconds of changes, so the group signs nothing until fleet resume-signing."`
	AllowNoShares bool `help:"Accept nodes that lack shard files or shares. Keys with fewer than 4 shares are lost; do not mount the former volumes afterwards."`
	AllowUnsigned bool `help:"Accept a state that no signature covers. A corrupt survivor can forge the keys' owners in it."`

	AllowEarlierCheckpoint bool `help:"Accept a log that stopped before the last fleet checkpoint, and verify it by the checkpoint before."`
}

func (c *fleetRecoverCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := c.validateFlags(session); err != nil {
		return err
	}
	plans, refusals := c.planRecoveries(ctx, session)
	if len(plans) == 0 && refusals == nil {
		return session.app.printResult(object{"groups": []int{}}, "No group that answers waits for a recovery order.")
	} else if len(plans) == 0 || ctx.Err() != nil {
		return cmp.Or(refusals, ctx.Err())
	}
	orders, keyRecoveries := map[uint16]topology.Recovery{}, map[uint16]roster.KeyRecovery{}
	recovered, abandonedNodes := []int{}, []int{}
	for _, group := range slices.Sorted(maps.Keys(plans)) {
		plan := plans[group]
		if orders[group] = plan.Order; plan.KeyRecovery != nil {
			keyRecoveries[group] = *plan.KeyRecovery
		}
		recovered = append(recovered, int(group))
		abandonedNodes = append(abandonedNodes, topology.ListNodes(group, plan.Order.Abandoned)...)
	}
	if refusals != nil {
		fmt.Fprintf(os.Stderr, "dilmun: warning: the order omits some groups: %v\n", refusals)
	}
	if err := session.RecoverGroups(orders, keyRecoveries); err != nil {
		return err
	}
	text := fmt.Sprintf("Groups %v continue. They discard their spare keys, and generate new ones once all 7 members run.", recovered)
	if len(abandonedNodes) > 0 {
		text += fmt.Sprintf("\nPending deletions and owner recoveries are suspended until nodes %v return, and end if one of those is replaced.", abandonedNodes)
		text += "\nThose nodes count as lost disks until they are current or replaced, and a group that loses a fourth can lose its keys."
	}
	held := slices.DeleteFunc(slices.Clone(recovered), func(group int) bool { return !session.Topology.Groups[group].IsSigningHeld })
	if len(held) > 0 {
		text += fmt.Sprintf("\nGroups %v sign nothing yet. Repeat their last changes from your own records, because the audit logs can lack them too. Then run `dilmun fleet resume-signing --group G`.", held)
	}
	if len(keyRecoveries) > 0 {
		text += "\nRun `dilmun fleet checkpoint` now, so that every client can follow the recovered member keys."
	}
	if err := session.pushOrder(ctx, object{"groups": recovered, "abandoned_nodes": abandonedNodes, "signing_held_groups": held}, text); err != nil || refusals == nil {
		return err
	}
	return fmt.Errorf("some groups still wait: %w", refusals)
}

func (c *fleetRecoverCommand) validateFlags(session *operatorSession) error {
	for i, named := range c.MemberKeys {
		if err := session.ValidateMember(named.node); err != nil {
			return err
		}
		if slices.ContainsFunc(c.MemberKeys[:i], func(other nodeMemberKey) bool { return other.node == named.node || other.key == named.key }) {
			return fmt.Errorf("--member-key repeats node %d or its key; name each node once, with its own key", named.node)
		}
	}
	return session.validateGroups(c.Groups)
}

func (s *operatorSession) validateGroups(groups []int) error {
	for _, group := range groups {
		if group < 0 || group >= len(s.Topology.Groups) {
			return fmt.Errorf("--group is %d, expected 0 to %d", group, len(s.Topology.Groups)-1)
		}
	}
	return nil
}

// planRecoveries returns the plan of each selected group that waits, and an error for the groups that no order can recover.
func (c *fleetRecoverCommand) planRecoveries(ctx context.Context, session *operatorSession) (plans map[uint16]*fleetstatus.RecoveryPlan, refusals error) {
	refusals = wait.Retry(ctx, recoveryPlanTimeout, recoveryPollInterval, func() error {
		plans = map[uint16]*fleetstatus.RecoveryPlan{}
		groups, refusals := session.fetchRecoveryStatus(ctx)
		for _, status := range groups {
			if len(c.Groups) > 0 && !slices.Contains(c.Groups, int(status.Group)) {
				continue
			}
			if plan, err := status.PlanRecovery(c.buildOptions(status.Group)); err == nil {
				plans[status.Group] = plan
			} else if !errors.Is(err, fleetstatus.ErrNotWaiting) {
				refusals = errors.Join(refusals, err)
			}
		}
		return refusals
	})
	return plans, refusals
}

func (c *fleetRecoverCommand) buildOptions(group uint16) fleetstatus.RecoveryOptions {
	options := fleetstatus.RecoveryOptions{AllowsNoShares: c.AllowNoShares, AllowsUnsigned: c.AllowUnsigned, AllowsSnapshot: c.FromSnapshots, AllowsEarlierCheckpoint: c.AllowEarlierCheckpoint}
	for _, named := range c.MemberKeys {
		if namedGroup, index := topology.LocateNode(named.node); namedGroup == group {
			options.MemberKeys[index] = named.key
		}
	}
	return options
}

// fetchRecoveryStatus returns the claims of every group's members, by group.
func (s *operatorSession) fetchRecoveryStatus(ctx context.Context) ([]fleetstatus.GroupStatus, error) {
	fleet, err := s.sdk.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	groups := make([]fleetstatus.GroupStatus, len(s.Topology.Groups))
	for node := range min(len(fleet.Nodes), s.Topology.GetNodeCount()) {
		group, index := topology.LocateNode(node)
		groups[group].Group = group
		if status := &fleet.Nodes[node]; status.Err == nil {
			groups[group].AddMember(s.Topology, s.Manifest.OperatorKey, index, &status.Recovery)
		}
	}
	return groups, nil
}

// checkRecoveries returns an error if a group that a proposal recovers has stopped waiting since.
func (s *operatorSession) checkRecoveries(ctx context.Context) error {
	if s.Confirmation.Kind != topology.OrderRecovery {
		return nil
	}
	groups, err := s.fetchRecoveryStatus(ctx)
	if err != nil {
		return err
	}
	for _, group := range s.Confirmation.Groups {
		if group >= len(groups) || !groups[group].IsWaiting() {
			return fmt.Errorf("group %d no longer waits for a recovery order; repeat `dilmun fleet recover`", group)
		}
	}
	return nil
}

type fleetResumeSigningCommand struct {
	Groups []int `name:"group" required:"" placeholder:"G" help:"The groups in which the changes that the recovery has undone were repeated."`
}

func (c *fleetResumeSigningCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.validateGroups(c.Groups); err != nil {
		return err
	}
	if err := session.ResumeSigning(c.Groups...); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"groups": c.Groups}, fmt.Sprintf("Groups %v sign again.", c.Groups))
}

type fleetResumeErasureCommand struct {
	Groups []int `name:"group" required:"" placeholder:"G" help:"The groups whose lost branches have been restored or are given up."`
}

func (c *fleetResumeErasureCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.validateGroups(c.Groups); err != nil {
		return err
	}
	if err := session.ResumeErasure(c.Groups...); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"groups": c.Groups}, fmt.Sprintf("Groups %v erase the shares of their deleted keys again.", c.Groups))
}

type fleetDeclareShardsLostCommand struct {
	Groups []int `name:"group" required:"" placeholder:"G" help:"The groups whose missing shard files cannot be mounted or put back."`
}

func (c *fleetDeclareShardsLostCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.validateGroups(c.Groups); err != nil {
		return err
	}
	orders, err := session.planLostShards(ctx, c.Groups)
	if err != nil {
		return err
	}
	shardCount := 0
	for _, order := range orders {
		shardCount += len(order.Shards)
	}
	if err := session.DeclareShardsLost(orders); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"groups": c.Groups, "shard_count": shardCount},
		fmt.Sprintf("%d shards of groups %v are declared lost. A shard's keys sign again if 4 of its shares return.", shardCount, c.Groups))
}

// planLostShards returns, for each of numbers, the order that gives up the shards that 4 members of that group lack.
func (s *operatorSession) planLostShards(ctx context.Context, numbers []int) (map[int]topology.LostShards, error) {
	orders := map[int]topology.LostShards{}
	return orders, wait.Retry(ctx, recoveryPlanTimeout, recoveryPollInterval, func() error {
		groups, err := s.fetchRecoveryStatus(ctx)
		for _, group := range numbers {
			if err != nil {
				break
			} else if orders[group] = groups[group].PlanLostShards(); len(orders[group].Shards) == 0 {
				err = fmt.Errorf("no %d members of group %d are repairing and lack the same shard; start or replace its other members, and check `dilmun status`", seat.Threshold, group)
			}
		}
		return err
	})
}

// checkLostShards returns an error if one of orders, by group, gives up a shard that has returned since the proposal.
func (s *operatorSession) checkLostShards(ctx context.Context, orders map[int]topology.LostShards) error {
	if len(orders) == 0 {
		return nil
	}
	plans, err := s.planLostShards(ctx, slices.Sorted(maps.Keys(orders)))
	for group, order := range orders {
		for _, shard := range order.Shards {
			if err == nil && !slices.Contains(plans[group].Shards, shard) {
				err = fmt.Errorf("fewer than %d members of group %d lack shard %d; repeat `dilmun fleet declare-shards-lost`", seat.Threshold, group, shard)
			}
		}
	}
	return err
}
