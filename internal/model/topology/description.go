package topology

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// memberSentences holds, per field of Member, the sentence for a node number and the field's new value.
var memberSentences = map[string]string{
	"zone":           "Move node %s to zone %s.",
	"peer_address":   "Set the peer address of node %s to %s.",
	"api_address":    "Set the API address of node %s to %s.",
	"readmit_serial": "Readmit node %s, however long it was absent (serial %s).",
	"intact_boot_id": "Let node %s sign, but not vote, during its start %s. If its disk was restored, it can sign against a change that it missed, until a member that has the change returns.",
}

// DescribeChanges returns one sentence for each difference, in printable ASCII.
// A field without a sentence of its own is shown by its path and values.
func (r *Review) DescribeChanges() (sentences []string) {
	for _, id := range r.Discarded {
		sentences = append(sentences, escapeText(fmt.Sprintf("DISCARD the conflicting topology version %d (%s), whose orders this proposal does not show.", id.Version, id.Digest)))
	}
	if len(r.revokedIDs) > 0 {
		sentences = append(sentences, escapeText(fmt.Sprintf("Confirm the revocations of %q, each by one operator.", r.revokedIDs)))
	}
	// The log applies a restore again even if the base has the same one.
	previous := r.Base.Clone()
	for i := range min(len(previous.Groups), len(r.Draft.Groups)) {
		if r.Draft.Groups[i].KeyRestore != nil {
			previous.Groups[i].KeyRestore = nil
		}
	}
	for _, difference := range ListDifferences(previous, r.Draft) {
		if difference.Field == "transfers" {
			continue
		}
		sentence := r.describeDifference(difference)
		if sentence == "" {
			sentence = fmt.Sprintf("Change %s from %s to %s.", difference.Field, formatValue(difference.Old), formatValue(difference.New))
		}
		// One order can change several fields of a replacement or of the operators.
		if sentence = escapeText(sentence); len(sentences) == 0 || sentences[len(sentences)-1] != sentence {
			sentences = append(sentences, sentence)
		}
	}
	return append(sentences, r.describeTransfers()...)
}

func (r *Review) describeDifference(difference Difference) string {
	previous, next := r.Base, r.Draft
	section, rest, _ := strings.Cut(difference.Field, ".")
	number, field, _ := strings.Cut(rest, ".")
	index, _ := strconv.Atoi(number)
	switch {
	case section == "operators" && next.Operators.IsEqual(previous.Operators.BindToCluster(next.ClusterID)):
		return "Bind the present operators to this cluster, so that no handover of another cluster applies to it."
	case section == "operators":
		return describeOperators(next.Operators.RemoveBinding())
	case section == "status_key":
		return fmt.Sprintf("Let the operator directory's key %x read the status of the nodes and drain them, and nothing else, if credential %q is revoked.", next.StatusKey[:], AdminCredentialID)
	case section == "schema_version" && next.SchemaVersion > previous.SchemaVersion:
		return "Make the binaries of earlier releases refuse to sign a successor."
	case section == "home_group_count" && next.HomeGroupCount > 0:
		return fmt.Sprintf("Let only the first %d groups record labels and request IDs. If the running groups use another number, these get SECOND KEYS.", next.HomeGroupCount)
	case section == "ca_certificates":
		return describeAuthorities(next.CACertificates)
	case section == "credentials" && difference.Old == nil && isObject(difference.New):
		credential := next.FindCredential(rest)
		return fmt.Sprintf("Add credential %q with the roles %v for %s, and the public key %x (rate limit %d).",
			rest, credential.ListRoles(), credential.DescribeScope(), credential.PublicKey[:], credential.RateLimit)
	case section == "credentials" && difference.New == nil && isObject(difference.Old):
		return fmt.Sprintf("Revoke credential %q.", rest)
	case difference.Field == "settings.refresh_interval_ms":
		return describePeriod("the refresh interval", previous.Settings.GetRefreshInterval(), next.Settings.GetRefreshInterval())
	case difference.Field == "settings.max_absence_ms":
		return describePeriod("the maximum absence", previous.Settings.GetMaxAbsence(), next.Settings.GetMaxAbsence())
	case section == "groups" && strings.HasPrefix(field, "checkpoint."):
		checkpoint := next.Groups[index].Checkpoint
		return fmt.Sprintf("Make clients trust these member keys of group %d, as roster version %d: %s.", index, checkpoint.Version, r.listMemberKeys(index)) +
			r.describeCheckpointDetails(index)
	case section == "groups" && field == "key_recoveries":
		return r.describeKeyRecovery(index)
	case section == "groups" && strings.HasPrefix(field, "recovery") && next.Groups[index].Recovery.Serial > 0:
		return describeRecovery(index, &next.Groups[index].Recovery)
	case section == "groups" && field == "signing_held" && next.Groups[index].IsSigningHeld:
		return fmt.Sprintf("STOP all signing in group %d until another order.", index)
	case section == "groups" && field == "signing_held":
		return fmt.Sprintf("Let group %d SIGN again. A key that was disabled or given another owner in the last seconds before its logs were lost signs as before, unless that change was repeated.", index)
	case section == "groups" && field == "erasure_serial" && difference.New != nil:
		return fmt.Sprintf("Let group %d ERASE its deleted keys again. A key that only a lost branch of its log has, and that shares the slot of a deleted one, is then lost.", index)
	case section == "groups" && (field == "key_restore" || field == "key_import") && difference.New == nil:
		return fmt.Sprintf("Drop the data of the last restored keys of group %d.", index)
	case section == "groups" && field == "key_restore":
		order := next.Groups[index].KeyRestore
		return fmt.Sprintf("RESTORE keys, with their owners, labels and request IDs, as disabled keys of group %d. The proposer states %d keys. The data has the SHA-256 digest %x.",
			index, order.KeyCount, sha256.Sum256(order.Data))
	case section == "groups" && difference.Old == nil && field == "":
		group := &next.Groups[index]
		return fmt.Sprintf("Add group %d. The machines with these member keys will hold the shares of its keys: %s. It has generation %d and roster version %d.",
			index, r.listMemberKeys(index), group.Generation, group.Checkpoint.Version) + r.describeCheckpointDetails(index)
	case section == "nodes" && index < next.GetNodeCount():
		return describeMember(number, field, next.GetMember(index), difference)
	}
	return ""
}

func describeRecovery(group int, order *Recovery) string {
	sentence := fmt.Sprintf("RECOVER group %d (order %d): nodes %v, during their starts %v, continue from index %d or later, and the group discards its spare keys.",
		group, order.Serial, ListNodes(uint16(group), order.GetNamedSeats()), slices.DeleteFunc(slices.Clone(order.BootIDs[:]), func(id BootID) bool { return id == 0 }), order.SharedIndex)
	addSentence := func(holds bool, format string, arguments ...any) {
		if holds {
			sentence += " " + fmt.Sprintf(format, arguments...)
		}
	}
	addSentence(order.Abandoned != 0, "Changes that only nodes %v hold are undone.", ListNodes(uint16(group), order.Abandoned))
	addSentence(order.LostLogs != 0, "Changes that only the lost logs of nodes %v held are undone, and pending deletions and owner recoveries end.", ListNodes(uint16(group), order.LostLogs))
	addSentence(order.State != StateID{}, "Nodes without a log take the state %s.", order.State)
	addSentence(order.UsesSnapshot, "Only a stored SNAPSHOT has that state, so the changes of the last seconds are undone.")
	addSentence(order.AllowsUnsigned, "That state may be UNSIGNED, so its holder may have forged the keys' owners.")
	addSentence(order.EarlierCheckpoint != roster.Roster{}, "That state PRECEDES THE CHECKPOINT, and is verified by roster version %d with the member keys %v.",
		order.EarlierCheckpoint.Version, order.EarlierCheckpoint.Keys)
	addSentence(order.AllowsNoShares, "Nodes WITHOUT SHARES take it too, so keys with fewer than 4 shares are lost.")
	addSentence(order.SkipsShareCheck, "The nodes SKIP THE SHARE CHECK, so some keys may need an abandoned node's shares.")
	addSentence(order.DiscardsUncertified, "The nodes discard their uncertified entries.")
	return sentence
}

// describeKeyRecovery returns "" unless the draft appends one key recovery to those of the group.
func (r *Review) describeKeyRecovery(group int) string {
	previous, next := r.Base.Groups[group].KeyRecoveries, r.Draft.Groups[group].KeyRecoveries
	if len(next) != len(previous)+1 || !slices.Equal(previous, next[:len(previous)]) {
		return ""
	}
	order := next[len(previous)]
	if order.CheckpointDigest != [32]byte{} && order.CheckpointDigest != r.Base.Groups[group].Checkpoint.ComputeDigest() {
		return ""
	}
	var entries []string
	for index, key := range order.Keys {
		entry := fmt.Sprintf("node %d has %x", group*seat.Count+index, key[:])
		if key == [32]byte{} {
			entry = fmt.Sprintf("node %d is OMITTED, and must be lost or replaced", group*seat.Count+index)
		} else if order.Serials[index] != 0 {
			entry += fmt.Sprintf(", and its replace order %d counts as applied", order.Serials[index])
		}
		entries = append(entries, entry)
	}
	return fmt.Sprintf("RECOVER the member keys of group %d: %s. These machines receive a share of every key of the group, so compare each key with the node's output on its own machine. "+
		"The group can then continue from roster %x, which a member's unverified status dates to %s, and lose every later change.",
		group, strings.Join(entries, "; "), order.RosterDigest[:], time.UnixMilli(order.TimeMS).UTC().Format(time.RFC3339))
}

// listMemberKeys returns the keys of a group's checkpoint, each with its node.
func (r *Review) listMemberKeys(group int) string {
	var entries []string
	for index, key := range r.Draft.Groups[group].Checkpoint.Keys {
		entries = append(entries, fmt.Sprintf("node %d has %x", group*seat.Count+index, key[:]))
	}
	return strings.Join(entries, ", ")
}

// describeCheckpointDetails covers the fields of a group's checkpoint that usually have their default.
func (r *Review) describeCheckpointDetails(group int) (sentences string) {
	checkpoint := &r.Draft.Groups[group].Checkpoint
	if checkpoint.Serials != [seat.Count]uint64{} {
		sentences = fmt.Sprintf(" Its seats have applied the replace orders with the serials %d.", checkpoint.Serials)
	}
	// A group's log starts with the authority of roster version 0.
	if checkpoint.Version == 0 && checkpoint.Authority != r.authority {
		sentences += fmt.Sprintf(" Its log starts with OTHER OPERATORS or older approvals than the present ones (chain %x, version %d), which can replace its members.",
			checkpoint.Authority.ChainDigest[:], checkpoint.Authority.Version)
	}
	return sentences
}

func describeMember(node, field string, member *Member, difference Difference) string {
	switch order := member.Replacement; {
	case field == "" && reflect.DeepEqual(*member, Member{Zone: member.Zone, PeerAddress: member.PeerAddress, APIAddress: member.APIAddress}):
		return fmt.Sprintf("Add node %s in zone %q, at %s and %s.", node, member.Zone, member.PeerAddress, member.APIAddress)
	case strings.HasPrefix(field, "replacement") && order.IsWithdrawn:
		return fmt.Sprintf("Withdraw the replacement of node %s.", node)
	case strings.HasPrefix(field, "replacement") && order.Serial > 0:
		sentence := fmt.Sprintf("REPLACE node %s: the machine with the member key %x receives a share of every key of its group.", node, order.MemberKey[:])
		if order.SkipsShareCheck && member.Lost {
			sentence += " The order says that this is a FORMER machine of the seat, which stays refused until a readmission."
		}
		if order.SkipsShareCheck {
			sentence += " This happens even if fewer than 4 other members hold a shard, whose keys are then lost."
		}
		return sentence
	case field == "lost" && member.Lost:
		return fmt.Sprintf("Declare node %s lost: its peers refuse it.", node)
	case field == "lost":
		return fmt.Sprintf("No longer treat node %s as lost.", node)
	case field == "readmit_serial" && member.Lost && difference.New != nil:
		return fmt.Sprintf("Set the readmission serial of node %s to %s. The node STAYS declared lost until `dilmun node readmit %[1]s`.", node, formatValue(difference.New))
	case memberSentences[field] != "" && difference.New != nil:
		return fmt.Sprintf(memberSentences[field], node, formatValue(difference.New))
	}
	return ""
}

func describePeriod(name string, previous, next time.Duration) string {
	return fmt.Sprintf("Change %s from %v to %v.", name, previous, next)
}

func describeOperators(operators OperatorSet) string {
	var members []string
	for _, member := range operators.Members {
		members = append(members, fmt.Sprintf("%s (%x)", member.Name, member.PublicKey[:]))
	}
	return fmt.Sprintf("Give CONTROL OF THE FLEET to any %d of these operators: %s.", operators.Threshold, strings.Join(members, ", "))
}

func describeAuthorities(certificatesPEM string) string {
	var fingerprints [][32]byte
	for _, certificate := range decodeCertificates(certificatesPEM) {
		fingerprints = append(fingerprints, sha256.Sum256(certificate))
	}
	return fmt.Sprintf("Trust only the certificate authorities with these SHA-256 fingerprints: %x.", fingerprints)
}

func isObject(value any) bool {
	_, ok := value.(map[string]any)
	return ok
}

func formatValue(value any) []byte {
	text, _ := json.Marshal(value) // The value was decoded from JSON.
	return text
}

// escapeText keeps an address or a name from moving the cursor of the approver's terminal, or from reordering the line.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if character < utf8.RuneSelf && strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			fmt.Fprintf(&escaped, "\\u%04x", character)
		}
	}
	return escaped.String()
}
