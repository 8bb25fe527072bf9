package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

type nodeImportKeysCommand struct {
	nodeArgument
	LogFile string  `arg:"" type:"existingfile" help:"The log.db that the node had on the discarded branch of the log. It holds no secret."`
	After   *uint64 `placeholder:"INDEX" help:"An index that both branches share. The default is the lowest one in the group's adopt-state and replace orders."`

	AllowUnsigned bool `help:"Do not verify the log's signatures. Its former machine can then forge the keys' owners."`
}

func (c *nodeImportKeysCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.ValidateMember(c.Node); err != nil {
		return err
	}
	rows, err := kv.OpenBolt(c.LogFile)
	if err != nil {
		return err
	}
	defer rows.Close()
	group, index := topology.LocateNode(c.Node)
	checkpoint := &session.Topology.Groups[group].Checkpoint
	if c.AllowUnsigned {
		checkpoint = nil
	}
	state, err := member.ReadCertifiedState(rows, roster.Scope{ClusterID: session.Topology.ClusterID, Group: group}, index, session.Manifest.OperatorKey, checkpoint)
	if err != nil {
		return fmt.Errorf("%s is not a whole log store of node %d, or is unsigned: %w", c.LogFile, c.Node, err)
	}
	order, keys := state.ExportKeys(c.findSharedIndex(&session.Topology.Groups[group]))
	ids := []string{}
	for _, key := range keys {
		ids = append(ids, key.ID.String())
		if key.State != keyring.KeyDeleted {
			session.Confirmation.ImportedKeyIDs = append(session.Confirmation.ImportedKeyIDs, key.ID.String())
		}
	}
	text := fmt.Sprintf("The log ends at index %d. The group has its last %d keys, and has kept its own record of any that it knew:\n%s", order.Index, len(ids), strings.Join(ids, "\n"))
	if err := session.ImportKeys(group, order); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"key_ids": ids}, text)
}

// checkImportedKeys names each of Confirmation.ImportedKeyIDs that 4 members do not confirm as usable.
func (s *operatorSession) checkImportedKeys(ctx context.Context) (failures error) {
	for _, id := range s.Confirmation.ImportedKeyIDs {
		switch key, err := s.sdk.GetKey(ctx, id); {
		case client.GetErrorCode(err) == client.CodeKeyNotFound:
			failures = errors.Join(failures, fmt.Errorf("key %s was not imported: the group lacks its shard, or --after is too high", id))
		case err != nil || !key.IsConfirmed:
			return errors.Join(failures, err, fmt.Errorf("the order is applied, but 4 members did not confirm key %s, and the later keys are unchecked; repeat the command", id))
		case key.State == client.KeyDeleted:
			failures = errors.Join(failures, fmt.Errorf("key %s is deleted and cannot sign: the group has deleted it, or another key in its slot", id))
		}
	}
	return failures
}

func (c *nodeImportKeysCommand) findSharedIndex(group *topology.Group) (index uint64) {
	if c.After != nil {
		return *c.After
	}
	for _, orders := range group.Members {
		if adopted := orders.Adoption.State.Index; adopted != 0 && (index == 0 || adopted < index) {
			index = adopted
		}
	}
	return index
}
