package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

type nodeImportKeysCommand struct {
	nodeArgument
	LogFile string  `arg:"" type:"existingfile" help:"The log.db that the node had on the discarded branch of the log. It holds no secret."`
	After   *uint64 `placeholder:"INDEX" help:"An index that both branches share. The default is the lowest one in the group's adopt-state and replace orders, and at most the last one that all 7 members reported in this log."`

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
	state, err := member.ReadCertifiedState(rows, roster.Scope{ClusterID: session.Topology.ClusterID, Group: group}, index, session.Manifest.OperatorKey,
		checkpoint, session.Topology.Groups[group].KeyRecoveries...)
	if err != nil {
		return fmt.Errorf("%s is not a whole log store of node %d, or is unsigned: %w", c.LogFile, c.Node, err)
	}
	if ids := state.ListUndoneRevocations(session.Topology.Topology); len(ids) > 0 {
		return fmt.Errorf("the credentials %q were revoked on the discarded branch, and are valid again; run `dilmun credential revoke ID` for each, and repeat this command", ids)
	}
	sharedIndex := c.findSharedIndex(&session.Topology.Groups[group], state)
	if !state.KnowsChangesAfter(sharedIndex) {
		fmt.Fprintf(os.Stderr, "dilmun: warning: after index %d the log may have entries of an earlier release, of whose undone changes only the last 10 minutes can be named; compare the audit logs\n", sharedIndex)
	}
	parts := state.ExportParts(sharedIndex, groupstate.MaxImportPartSize)
	ids := []string{}
	for _, part := range parts {
		ids = append(ids, listKeyIDs(part.Keys)...)
	}
	text := fmt.Sprintf("The log ends at index %d. The group has its names and these %d keys, and has kept its own record of any key that it knew:\n%s", state.Index, len(ids), strings.Join(ids, "\n"))
	// A repeated command continues an unfinished import, and checks a finished one again from its start.
	if report := session.fetchImportReport(ctx, group); report != nil && report.Part.ExportDigest == parts[0].ID.ExportDigest {
		parts = parts[(report.Part.Index+1)%len(parts):]
	}
	for _, part := range parts {
		if part.ID.Count > 1 {
			fmt.Fprintf(os.Stderr, "dilmun: part %d of %d has %d keys\n", part.ID.Index+1, part.ID.Count, len(part.Keys))
		}
		session.Confirmation.IsKeyImport, session.Confirmation.ImportedKeyIDs = true, listKeyIDs(part.Keys)
		if err = session.ImportKeys(group, part.Order); err == nil {
			err = session.pushOrder(ctx, object{"key_ids": ids}, text)
		}
		unfinished, isUnfinished := errors.AsType[*unfinishedImportError](err)
		if !isUnfinished {
			break
		}
		if unfinished.failures != nil {
			fmt.Fprintln(os.Stderr, unfinished.failures)
		}
	}
	return err
}

func listKeyIDs(keys []keyring.Key) (ids []string) {
	for _, key := range keys {
		ids = append(ids, key.ID.String())
	}
	return ids
}

// fetchLoggedIDs sets LoggedIDs if a node holds a topology with a key import.
func (s *operatorSession) fetchLoggedIDs(ctx context.Context) {
	if !slices.ContainsFunc(s.heldTopologies, func(held *topology.Signed) bool {
		return held != nil && slices.ContainsFunc(held.Groups, func(group topology.Group) bool { return group.KeyImport != nil })
	}) {
		return
	}
	s.LoggedIDs = map[int]topology.ID{}
	for node, receipt := range s.sdk.FetchTopologyReceipts(ctx) {
		index := slices.IndexFunc(s.heldTopologies, func(held *topology.Signed) bool { return held != nil && held.ID == receipt.ID })
		if receipt.Err == nil && receipt.IsLogged && index >= 0 {
			s.LoggedIDs[node] = s.heldTopologies[index].ApprovedID
		}
	}
}

// fetchImportReport returns the report on which 4 members agree whose log has the directory's topology, or nil.
func (s *operatorSession) fetchImportReport(ctx context.Context, group uint16) *groupstate.ImportReport {
	counts := map[string]int{}
	for node, receipt := range s.sdk.FetchTopologyReceipts(ctx) {
		if node/seat.Count != int(group) || receipt.Err != nil || !receipt.IsLogged || receipt.ID != s.Topology.ID {
			continue
		}
		var report groupstate.ImportReport
		if counts[receipt.ImportReport]++; counts[receipt.ImportReport] == seat.Threshold && codec.UnmarshalTrusted([]byte(receipt.ImportReport), &report) == nil {
			return &report
		}
	}
	return nil
}

// unfinishedImportError reports that a part other than the last has been applied.
type unfinishedImportError struct {
	part groupstate.PartID
	// failures names the keys of this part that were not restored, or is nil.
	failures error
}

func (e *unfinishedImportError) Error() string {
	return errors.Join(e.failures, fmt.Errorf("part %d of %d of the key import is applied; repeat `dilmun node import-keys` for the next part", e.part.Index+1, e.part.Count)).Error()
}

// checkImportedKeys returns an error unless the applied order has completed a key import that restored everything.
// Any other order, such as a revocation that carries the import, only warns.
func (s *operatorSession) checkImportedKeys(ctx context.Context) error {
	var failures []error
	var unfinished *unfinishedImportError
	for group := range s.Topology.Groups {
		if order := s.Topology.Groups[group].KeyImport; order != nil {
			if err := s.checkImportPart(ctx, uint16(group), order); !errors.As(err, &unfinished) {
				failures = append(failures, err)
			}
		}
	}
	err := errors.Join(failures...)
	if unfinished != nil && err == nil {
		err = unfinished
	} else if unfinished != nil {
		// The report of the last part would lack a home group's failure, so the command must not continue.
		err = fmt.Errorf("%w\n%s", err, unfinished.Error())
	}
	if err == nil || s.Confirmation.IsKeyImport || len(s.Confirmation.ImportedKeyIDs) > 0 {
		return err
	}
	fmt.Fprintf(os.Stderr, "dilmun: warning: %v\n", err)
	return nil
}

var importReasonTexts = map[groupstate.ImportReason]string{
	groupstate.ImportLacksShard:      "was not imported: the group lacks its shard",
	groupstate.ImportLacksBatch:      "is imported without its request ID, because another key of its batch is missing; a repetition returns other keys",
	groupstate.ImportIsDeleted:       "is deleted and cannot sign: the group has deleted it, or another key in its slot",
	groupstate.ImportIsReassigned:    "was not imported: it is from before release 6f5d503, and the group does not have it under the same name",
	groupstate.ImportHasNameConflict: "is imported, but its label or request ID names another key",
	groupstate.ImportHasOtherLabel:   "got another name on each branch, and may now have two labels; compare its creations in their audit logs",
	groupstate.ImportHasOtherRecord: "was changed on the discarded branch, and has another state, owner, pending recovery or delay in the group; repeat that change from the audit log, unless a later one replaces it. " +
		"If that branch has no such change, the import has undone the key's deletion; schedule it again",
}

// listImportedKeyNames is indexed by the positions in the import report of group. Those of a home group refer to the same log's part in another group.
func (s *operatorSession) listImportedKeyNames(group uint16) (names []string) {
	order := s.Topology.Groups[group].KeyImport
	for number, other := range s.Topology.Groups {
		if part := other.KeyImport; order.KeyCount == 0 && part != nil && part.Index == order.Index && part.TimeMS == order.TimeMS {
			group, order = uint16(number), part
		}
	}
	if ids := s.Confirmation.ImportedKeyIDs; len(ids) > 0 && len(ids) == order.KeyCount {
		if id, err := keyid.Parse(ids[0]); err == nil && id.Group == group {
			return ids
		}
	}
	for position := range order.KeyCount {
		names = append(names, fmt.Sprint("number ", position+1, " of the order"))
	}
	return names
}

func (s *operatorSession) checkImportPart(ctx context.Context, group uint16, order *topology.KeyImport) error {
	part, err := groupstate.DecodePartID(order)
	if err != nil {
		return fmt.Errorf("decode the key import of group %d: %w", group, err)
	}
	report := s.fetchImportReport(ctx, group)
	if report == nil || report.Part != part {
		return fmt.Errorf("the order is applied, but 4 members of group %d did not report the result of its key import; repeat `dilmun node import-keys`", group)
	}
	var failures []error
	names := s.listImportedKeyNames(group)
	for _, failure := range report.Failures {
		for position := max(failure.FirstPosition, 0); position < min(failure.FirstPosition+failure.Count, len(names)); position++ {
			failures = append(failures, fmt.Errorf("key %s %s", names[position], importReasonTexts[failure.Reason]))
		}
	}
	if part.Index+1 < part.Count {
		return &unfinishedImportError{part, errors.Join(failures...)}
	}
	if report.FailedKeyCount > 0 {
		failures = append(failures, fmt.Errorf("the import has ended, but did not restore %d keys, their names or their changes", report.FailedKeyCount))
	}
	if report.RouteConflictCount > 0 {
		failures = append(failures, fmt.Errorf("both branches used %d names differently, and group %d keeps its own routes and labels; compare the creations in their audit logs", report.RouteConflictCount, group))
	}
	if report.IsIncomplete {
		failures = append(failures, errors.New("the log may have further keys or changes that the group lacks; repeat `dilmun node import-keys` with --after 0"))
	}
	return errors.Join(failures...)
}

func (c *nodeImportKeysCommand) findSharedIndex(group *topology.Group, discarded *groupstate.State) (index uint64) {
	if c.After != nil {
		return *c.After
	}
	for _, orders := range group.Members {
		if adopted := orders.Adoption.State.Index; adopted != 0 && (index == 0 || adopted < index) {
			index = adopted
		}
	}
	// A later order overwrites the index of an earlier one, so index may be past the fork.
	if index > discarded.Index {
		return 0
	}
	// A survivor has reported no entry of the discarded branch.
	for _, reporter := range discarded.Seats {
		index = min(index, reporter.SettledIndex)
	}
	return index
}
