package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus/advice"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// comparedPartSize keeps each comparison short, because a member's control plane computes it.
	comparedPartSize = 256 << 10
	// comparisonTimeout bounds the wait for 4 equal answers, which a concurrent change can delay.
	comparisonTimeout = 10 * time.Second
)

type nodeRestoreKeysCommand struct {
	nodeArgument
	File string `arg:"" type:"existingfile" help:"The log.db in the data directory that the node had on the lost branch, or a signed or archived snapshot in its shards/chunks. They hold no secret."`

	AllowUnsigned bool `help:"Do not verify the log's signatures. Its former machine can then forge the keys' owners."`
}

// branchDifference is a difference between the lost branch and the group, as the command prints it.
type branchDifference struct {
	// KeyID is empty for a name whose key is in another group.
	KeyID   string `json:"key_id,omitempty"`
	Message string `json:"message"`
	reason  recovery.Difference
}

func (d branchDifference) String() string {
	if d.KeyID == "" {
		return "a label or request ID " + d.Message
	}
	return fmt.Sprintf("key %s %s", d.KeyID, d.Message)
}

func (c *nodeRestoreKeysCommand) Run(ctx context.Context, session *operatorSession) error {
	branch, err := c.readBranch(session)
	if err != nil {
		return err
	}
	group := branch.Scope.Group
	comparison, err := session.compareBranch(ctx, branch, branch.ListRestoreItems())
	if err != nil {
		return err
	}
	differences := comparison.differences
	// The gravest differences come last, because each restored key can have a line.
	slices.SortStableFunc(differences, func(a, b branchDifference) int { return cmp.Compare(b.reason, a.reason) })
	for _, difference := range differences {
		fmt.Fprintln(os.Stderr, "dilmun:", difference)
	}
	ids, enabledIDs := []string{}, []string{}
	var lines []string
	for _, item := range comparison.missing {
		for _, record := range item.Records {
			id := branch.GetRecordID(record).String()
			if ids = append(ids, id); record.Record.State == keyring.KeyEnabled {
				enabledIDs, lines = append(enabledIDs, id), append(lines, id)
			} else {
				lines = append(lines, id+" (not enabled on the lost branch)")
			}
		}
	}
	if err := session.restoreItems(ctx, branch, slices.Concat(comparison.revoked, comparison.missing)); err != nil {
		return err
	}
	// Nothing ties the file to the branch that caused an erasure hold, so only the operator can know that no other log has keys.
	fmt.Fprintf(os.Stderr, "dilmun: an erasure hold stays; once the longest log of every lost branch is restored, end it with `dilmun fleet resume-erasure --group %d`\n", group)
	if err := session.app.printResult(object{"key_ids": ids, "enabled_key_ids": enabledIDs, "differences": differences},
		"The lost branch ends at index %d. The group has added what it lacked of these %d keys and their names. An added key is disabled; if it was enabled, check its owner, and enable it.\n%s",
		branch.Index, len(ids), strings.Join(lines, "\n")); err != nil {
		return err
	}
	if lossCount := countMatches(differences, func(d branchDifference) bool { return d.reason.IsLoss() }); lossCount > 0 {
		return fmt.Errorf("%d of the differences above are keys or names that cannot be restored", lossCount)
	}
	return nil
}

// restoreItems orders items of branch, and checks that the group then has them.
func (s *operatorSession) restoreItems(ctx context.Context, branch *groupstate.State, items []groupstate.RestoreItem) error {
	// The document holds a part in base64.
	maxPartSize := min(groupstate.MaxRestorePartSize, (topology.MaxDocumentSize-len(s.Topology.Document))/2)
	for _, part := range branch.SplitRestoreItems(items, maxPartSize) {
		keyCount := 0
		for _, item := range part.Items {
			keyCount += len(item.Records)
		}
		if err := s.RestoreKeys(branch.Scope.Group, topology.KeyRestore{KeyCount: keyCount, Data: codec.Marshal(part)}); err != nil {
			return adviseRepetition(err)
		}
		if _, err := s.sendOrders(ctx); err != nil {
			return fmt.Errorf("%w\nRepeat the command", err)
		}
	}
	remainder, err := s.compareBranch(ctx, branch, items)
	if count := len(remainder.missing) + len(remainder.revoked); err == nil && count > 0 {
		return fmt.Errorf("group %d still lacks %d batches of keys, names or revocations; repeat the command", branch.Scope.Group, count)
	}
	return err
}

// adviseRepetition extends the error of an order that awaits its approvals.
func adviseRepetition(err error) error {
	if errors.Is(err, provision.ErrNeedsApproval) {
		fmt.Fprintln(os.Stderr, "dilmun: after `dilmun fleet submit`, repeat this command until it proposes no further order")
	}
	return err
}

func (c *nodeRestoreKeysCommand) readState(session *operatorSession) (*groupstate.State, error) {
	number, index := topology.LocateNode(c.Node)
	group, scope := &session.Topology.Groups[number], roster.Scope{ClusterID: session.Topology.ClusterID, Group: number}
	checkpoint := &group.Checkpoint
	if c.AllowUnsigned {
		checkpoint = nil
	}
	directory, name := filepath.Dir(c.File), filepath.Base(c.File)
	if name == snapshot.PointerName || strings.HasPrefix(name, snapshot.ArchivePrefix) {
		return snapshot.ReadPointedState(chunkstore.New(vfs.OS{}, directory), name, scope, session.Manifest.OperatorKey, checkpoint, group.KeyRecoveries)
	}
	rows, err := kv.OpenBolt(c.File)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	if name == filepath.Base(nodestore.LogCopyName) {
		directory = filepath.Join(directory, "..")
	}
	readLog := func(checkpoint *roster.Roster) (*groupstate.State, error) {
		return member.ReadCertifiedState(rows, nodestore.OpenChunks(directory), scope, index, session.Manifest.OperatorKey, checkpoint, group.KeyRecoveries...)
	}
	state, err := readLog(checkpoint)
	if err == nil {
		return state, nil
	}
	for _, document := range member.ReadStoredTopologies(rows, scope, index) {
		if earlier, isFound := session.Topology.FindEarlierCheckpoint(document, session.Manifest.OperatorKey, number); isFound {
			if state, err := readLog(&earlier); err == nil {
				fmt.Fprintf(os.Stderr, "dilmun: warning: this log, whose last tick was at %s, precedes the last checkpoint; the member keys since roster version %d verify it\n",
					time.UnixMilli(state.TimeMS).UTC().Format(time.RFC3339), earlier.Version)
				return state, nil
			}
		}
	}
	return nil, err
}

func (c *nodeRestoreKeysCommand) readBranch(session *operatorSession) (*groupstate.State, error) {
	if err := session.ValidateMember(c.Node); err != nil {
		return nil, err
	}
	branch, err := c.readState(session)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole log store or snapshot of node %d, lacks the chunks of its data directory, or is unsigned: %w", c.File, c.Node, err)
	}
	if ids := branch.ListUndoneRevocations(session.Topology.Topology); len(ids) > 0 {
		return nil, fmt.Errorf("the credentials %q were revoked on the lost branch, and are valid again; run `dilmun credential revoke ID` for each, and repeat this command", ids)
	}
	if logged := branch.GetLoggedTopology(); logged != nil {
		for _, name := range logged.ListLostChanges(session.Topology) {
			fmt.Fprintf(os.Stderr, "dilmun: the topology lacks the lost branch's order for %s; repeat it if it still applies\n", name)
		}
	}
	return branch, nil
}

// branchComparison is groupstate.RestoreComparison for all parts.
type branchComparison struct {
	missing, revoked []groupstate.RestoreItem
	differences      []branchDifference
}

func (s *operatorSession) compareBranch(ctx context.Context, branch *groupstate.State, items []groupstate.RestoreItem) (branchComparison, error) {
	result := branchComparison{differences: []branchDifference{}}
	for _, part := range branch.SplitRestoreItems(items, comparedPartSize) {
		comparison, err := s.fetchComparison(ctx, branch.Scope.Group, part)
		if err != nil {
			return result, err
		}
		for _, position := range comparison.MissingItems {
			result.missing = append(result.missing, part.Items[position])
		}
		for _, position := range comparison.RevokedItems {
			result.revoked = append(result.revoked, part.Items[position])
		}
		for _, found := range comparison.Differences {
			difference := branchDifference{Message: advice.DescribeDifference(found.Reason), reason: found.Reason}
			if records := part.Items[found.Item].Records; len(records) > 0 {
				difference.KeyID = branch.GetRecordID(records[found.Record]).String()
			}
			result.differences = append(result.differences, difference)
		}
	}
	return result, nil
}

// fetchComparison returns the answer that 4 members of the group give. One of them is honest, so its positions are within part.
func (s *operatorSession) fetchComparison(ctx context.Context, group uint16, part groupstate.RestorePart) (comparison groupstate.RestoreComparison, err error) {
	data := codec.Marshal(part)
	err = wait.Retry(ctx, comparisonTimeout, recoveryPollInterval, func() error {
		answers, failures := make([]string, seat.Count), make([]error, seat.Count)
		_ = provision.RunInParallel(seat.Count, func(index int) error {
			answer, err := s.sdk.CompareBranch(ctx, topology.GetNodeNumber(group, seat.Index(index)), data)
			answers[index], failures[index] = string(answer), err
			return nil
		})
		for _, answer := range answers {
			if answer != "" && countMatches(answers, func(other string) bool { return other == answer }) >= seat.Threshold {
				return codec.UnmarshalTrusted([]byte(answer), &comparison)
			}
		}
		return errors.Join(fmt.Errorf("no %d members of group %d gave the same comparison; repeat the command once they are current", seat.Threshold, group), errors.Join(failures...))
	})
	return comparison, err
}

func countMatches[Element any](elements []Element, matches func(Element) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}
