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

// DescribeChanges returns one sentence for each order, and for each further difference of the draft, in printable ASCII.
// A field without a sentence of its own is shown by its path and values.
func (r *Review) DescribeChanges() (sentences []string) {
	for i := range r.Orders {
		sentences = append(sentences, escapeText(r.Orders[i].Describe()))
	}
	if r.DraftID == (ID{}) {
		return sentences
	}
	if ids := r.base.ListRevocations(); len(ids) > 0 {
		sentences = append(sentences, escapeText(fmt.Sprintf("Confirm the revocations of %q, each by one operator.", ids)))
	}
	// The data of a restore leaves the document with the next version.
	previous, expected := r.Base.Clone(), r.Draft.Clone()
	expected.RecordEarlierCheckpoints(r.Base)
	for i := range min(len(previous.Groups), len(expected.Groups)) {
		previous.Groups[i].EarlierCheckpoints = expected.Groups[i].EarlierCheckpoints
		previous.Groups[i].KeyRestore, previous.Groups[i].KeyImport = nil, nil
	}
	for _, difference := range ListDifferences(previous, r.Draft) {
		sentence := r.describeDifference(difference)
		if sentence == "" {
			sentence = fmt.Sprintf("Change %s from %s to %s.", difference.Field, formatValue(difference.Old), formatValue(difference.New))
		}
		// One order can change several fields of a replacement or of the operators.
		if sentence = escapeText(sentence); len(sentences) == 0 || sentences[len(sentences)-1] != sentence {
			sentences = append(sentences, sentence)
		}
	}
	if len(sentences) == 0 {
		return []string{"Give the clients the effect of the earlier orders for single groups."}
	}
	return sentences
}

// Describe returns what the order does. It depends on no base, which could make the order look ineffective.
func (o *Order) Describe() string {
	node, group := strconv.Itoa(o.GetNode()), int(o.Group)
	switch o.Kind {
	case OrderReplacement:
		sentence := describeMember(node, "replacement", &Member{Replacement: o.Replacement, Lost: o.Lost}, Difference{})
		if o.Lost || o.Replacement.IsWithdrawn && o.Replacement.WasLost {
			sentence += " The node is then declared lost."
		}
		return fmt.Sprintf("%s Its addresses are then %s and %s (replace order %d).", sentence, o.PeerAddress, o.APIAddress, o.Serial)
	case OrderAdmission:
		if o.Lost {
			return describeMember(node, "lost", &Member{Lost: true}, Difference{})
		}
		return fmt.Sprintf("Readmit node %s, however long it was absent, and even if it was declared lost (serial %d).", node, o.Serial)
	case OrderIntact:
		return fmt.Sprintf(memberSentences["intact_boot_id"], node, o.BootID)
	case OrderRecovery:
		return describeRecovery(group, &o.Recovery)
	case OrderResumeSigning:
		return fmt.Sprintf("Let group %d SIGN again after its recovery order %d. A key that was disabled or given another owner in the last seconds before its logs were lost signs as before, unless that change was repeated.", group, o.Serial)
	case OrderResumeErasure:
		return fmt.Sprintf("Let group %d ERASE its deleted keys again. A key that only a lost branch of its log has, and that shares the slot of a deleted one, is then lost. "+
			"Each deletion and owner recovery that a conflict still suspends is CANCELLED.", group)
	case OrderLostShards:
		return fmt.Sprintf("GIVE UP the keys in shards %v of group %d, of which fewer than 4 shares remain. A replacement no longer protects those shares, "+
			"and a shard file of an earlier epoch that is put back may be unusable.", o.LostShards.Shards, group)
	case OrderKeyRecovery:
		return describeKeyRecovery(group, &o.KeyRecovery)
	default:
		return fmt.Sprintf("RESTORE keys, with their owners, labels and request IDs, as disabled keys of group %d. The proposer states %d keys. The data has the SHA-256 digest %x.",
			group, o.KeyRestore.KeyCount, sha256.Sum256(o.KeyRestore.Data))
	}
}

func (r *Review) describeRoot() string {
	root := r.Draft.Root
	sentence := fmt.Sprintf("Let group %d serialize the versions of the topology.", root.Group)
	if r.IsRootMove() {
		sentence = fmt.Sprintf("MOVE THE ROOT to group %d. A group refuses this if it has logged a change that this proposal's base lacks.", root.Group)
	}
	if root.GroupKey != (roster.Key{}) {
		sentence += fmt.Sprintf(" Its group key is %x.", root.GroupKey[:])
	}
	if root.Term != r.Base.Root.Term && (root.AfterVersion > r.base.ApprovedID.Version || r.Base.Version > 0 && !r.base.getHistory().coversVersions(r.Draft.SupersededTerms)) {
		sentence += fmt.Sprintf(" DISCARD the conflicting topologies up to version %d, whose changes this proposal does not show.", root.AfterVersion)
	}
	return sentence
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
	case section == "root":
		return r.describeRoot()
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
	case section == "credentials" && strings.HasSuffix(rest, ".kept_version") && difference.New != nil:
		return fmt.Sprintf("KEEP credential %q, even where a conflicting topology up to version %s lacks it. If that topology has revoked it, this undoes the revocation.",
			strings.TrimSuffix(rest, ".kept_version"), formatValue(difference.New))
	case difference.Field == "settings.refresh_interval_ms":
		return describePeriod("the refresh interval", previous.Settings.GetRefreshInterval(), next.Settings.GetRefreshInterval())
	case difference.Field == "settings.max_absence_ms":
		return describePeriod("the maximum absence", previous.Settings.GetMaxAbsence(), next.Settings.GetMaxAbsence())
	case section == "groups" && strings.HasPrefix(field, "checkpoint."):
		checkpoint := next.Groups[index].Checkpoint
		return fmt.Sprintf("Make clients trust these member keys of group %d, as roster version %d: %s.", index, checkpoint.Version, r.listMemberKeys(index)) +
			r.describeCheckpointDetails(index)
	case section == "groups" && difference.Old == nil && field == "":
		group := &next.Groups[index]
		return fmt.Sprintf("Add group %d. The machines with these member keys will hold the shares of its keys: %s. It has generation %d and roster version %d.",
			index, r.listMemberKeys(index), group.Generation, group.Checkpoint.Version) + r.describeCheckpointDetails(index)
	case section == "nodes" && index < previous.GetNodeCount() && index < next.GetNodeCount() && strings.HasPrefix(field, "replacement.") &&
		next.GetMember(index).Replacement == previous.summarizeReplacement(index):
		return "Drop the details of the replace orders that the present checkpoints include."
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
	addSentence(order.UsesSnapshot, "Only a stored SNAPSHOT has that state, so the changes of the last seconds are undone. The group STOPS all signing until another order.")
	addSentence(order.AllowsUnsigned, "That state may be UNSIGNED, so its holder may have forged the keys' owners.")
	addSentence(order.EarlierCheckpoint != roster.Roster{}, "The CHECKPOINT DOES NOT VERIFY that state. It is verified by roster version %d with the member keys %v.",
		order.EarlierCheckpoint.Version, order.EarlierCheckpoint.Keys)
	addSentence(order.AllowsNoShares, "Nodes WITHOUT SHARES take it too, so keys with fewer than 4 shares are lost.")
	addSentence(order.SkipsShareCheck, "The nodes SKIP THE SHARE CHECK, so some keys may need an abandoned node's shares.")
	addSentence(order.DiscardsUncertified, "The nodes discard their uncertified entries.")
	return sentence
}

func describeKeyRecovery(group int, order *roster.KeyRecovery) string {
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
