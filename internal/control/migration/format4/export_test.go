package format4

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// These functions of release 9fe3d9d build the entries of the tests, and read their results. No entry is applied with them.

// GetAbsenceStart returns the time of the oldest tick or record that a seat has
// missed, given that it holds the certified log through heldIndex. That index may
// be later than its last report, because catch-up needs no quorum.
func (s *State) GetAbsenceStart(index seat.Index, heldIndex uint64) (timeMS int64, isAbsent bool) {
	member, times := &s.Seats[index], s.getEntryTimes()
	if member.BehindIndex == 0 || heldIndex < member.BehindIndex {
		return member.BehindSinceMS, member.BehindIndex != 0
	}
	next := sort.Search(len(times), func(i int) bool { return times[i].Index > heldIndex })
	if next == len(times) {
		return 0, false
	}
	return max(member.BehindSinceMS, times[next].TimeMS), true
}

// buildCancellationProof returns nil without ObserveEntries, and after an import, which can cancel a deletion without a request.
func (s *State) buildCancellationProof() *cancellationProof {
	if s.observed == nil || s.ImportReport != nil || s.topology == nil {
		return nil
	}
	proof := &cancellationProof{HasAllEntries: s.observed.baseIndex == 0}
	// Format 1 has no RequestHistories.
	if s.topology.Groups[s.Scope.Group].Generation == 0 {
		return proof
	}
	var forgottenThroughMS int64
	for _, history := range s.RequestHistories {
		forgottenThroughMS = max(forgottenThroughMS, history.ForgottenThroughMS)
	}
	// No later group time is below KeySetAtMS, so no request that was applied later expires before it.
	for i := range seat.Full.All() {
		if setAtMS := s.Seats[i].KeySetAtMS; setAtMS > forgottenThroughMS {
			proof.MemberKeys = append(proof.MemberKeys, certifiedMemberKey{Seat: i, Key: s.Roster.Keys[i], SetAtMS: setAtMS})
		}
	}
	return proof
}

// findPossibleCancellations returns, indexed like RecentDeletions, the keys of the observed cancellations and of the earlier changes that Outcomes holds.
func (s *State) findPossibleCancellations() map[uint64]bool {
	isCancelled := map[uint64]bool{}
	if s.observed == nil {
		return isCancelled
	}
	for id := range s.observed.cancelledIDs {
		if key, err := s.GetShardKeys(id.Shard).FindKey(id); err == nil {
			isCancelled[getDeletionKey(id.Shard, key.Index)] = true
		}
	}
	for _, outcome := range s.Outcomes {
		if outcome.isKeyChange() && outcome.Index <= s.observed.baseIndex {
			for _, id := range listRecordIDs(outcome.Slots) {
				isCancelled[getDeletionKey(uint32(id[0]), id[1])] = true
			}
		}
	}
	return isCancelled
}

// HasDueDelay reports whether a pending deletion or recovery ends at or before clockMS.
func (s *State) HasDueDelay(clockMS int64) bool {
	for _, shard := range s.Shards {
		for i, slot := range shard.Slots {
			if recovery := shard.Recoveries[i]; recovery != nil && recovery.RecoverAtMS <= clockMS || isPendingDeletion(slot) && slot.DeleteAtMS <= clockMS {
				return true
			}
		}
	}
	return false
}

// EncodeEntry returns the data of an entry. The record may be nil.
func EncodeEntry(record *Record, commands []Command) []byte {
	return codec.Marshal(Entry{Format: formatVersion, Record: record, Commands: commands})
}

// HasCurrentFormat reports whether data is an entry that ends the rules of all earlier formats.
func HasCurrentFormat(data []byte) bool {
	entry, _ := DecodeEntry(data) // A malformed entry is empty.
	return entry.Format == formatVersion
}

// HasCurrentFormat reports whether the rules of all earlier formats have ended.
func (s *State) HasCurrentFormat() bool { return s.Format == formatVersion }

// CheckCommand returns the error that ApplyEntry would report for a command, and changes nothing.
func (s *State) CheckCommand(command *Command) error {
	_, err := s.prepareCommand(command)
	return err
}

// CheckRecord returns the error that ApplyEntry would report for a record, and changes nothing.
func (s *State) CheckRecord(record *Record) error {
	_, err := s.prepareRecord(record)
	return err
}

func (shard *Shard) getHoldEndMS(slot int) (untilMS int64) {
	for _, hold := range shard.ErasureHolds {
		if hold.FirstSlot <= slot {
			untilMS = max(untilMS, hold.UntilMS)
		}
	}
	return untilMS
}

// NeedsUnheldSlots reports whether a shard should be generated so that slotCount new keys take no held slot.
func (s *State) NeedsUnheldSlots(c curve.ID, slotCount int) bool {
	heldCount := 0
	for _, shard := range s.Shards {
		if shard.Curve == c && shard.isErasureHeld(len(shard.Slots)) {
			heldCount += shard.countFreeSlots()
		}
	}
	return heldCount > 0 && s.CountFreeSlots(c)-heldCount < slotCount &&
		heldCount < (s.topology.Settings.SpareShards+maxSurplusShardCount)*s.topology.Settings.ShardSize
}

// CountPostponedErasures returns the number of deleted keys whose slots are held, and the end of the last such hold.
func (s *State) CountPostponedErasures() (keyCount int, untilMS int64) {
	for _, shard := range s.Shards {
		if len(shard.ErasureHolds) == 0 && len(shard.DeletionHolds) == 0 {
			continue
		}
		for index, record := range shard.Slots {
			if record.State != keyring.KeyDeleted {
				continue
			}
			if slot, _ := shard.Bindings.LocateRecord(index); (shard.isErasureHeld(slot) || shard.DeletionHolds[index].UntilMS != 0) && shard.ErasureEpochs[slot] == 0 {
				keyCount, untilMS = keyCount+1, max(untilMS, shard.getHoldEndMS(slot), shard.DeletionHolds[index].UntilMS)
			}
		}
	}
	return keyCount, untilMS
}

// NeedsNewMemberKey reports whether a seat's member key may predate the last refresh request.
func (s *State) NeedsNewMemberKey(index seat.Index) bool {
	return s.Seats[index].KeyOriginIndex < s.RefreshRequestIndex
}

// AddKeyImport makes next import order into group. Each other home group of a request ID of format 1 in it
// imports a pass to group, because the lists from which a home learns of such IDs are final.
func AddKeyImport(next *topology.Topology, group uint16, order topology.KeyImport) error {
	var exported exportedKeys
	if err := codec.UnmarshalTrusted(order.Data, &exported); err != nil {
		return err
	}
	keyPositions, position := map[recordID]int{}, 0
	for _, run := range exported.Shards {
		keyPositions[recordID{int(run.Number), int(run.FirstSlot)}] = position
		position += len(run.Slots)
	}
	contents := map[uint16]*exportedKeys{}
	getContent := func(idHash auth.IDHash) *exportedKeys {
		home := idHash.GetHomeGroup(next)
		if contents[home] == nil {
			contents[home] = &exportedKeys{Placements: map[RequestKey]Placement{}, PassPositions: map[RequestKey]int{}}
		}
		return contents[home]
	}
	for key, outcome := range exported.Format1Outcomes {
		idHash, keyCount := auth.IDHash(key), (&Placement{Outcome: outcome}).countKeys()
		content, pass := getContent(idHash), computePlacementKey(idHash, nil, 0, 0)
		content.PassPositions[pass] = keyPositions[recordID{int(outcome.Slots[0].Shard), int(outcome.Slots[0].FirstSlot)}]
		content.Placements[pass] = Placement{Outcome: Outcome{BodyDigest: computePlacementKey(idHash, nil, 0, finalStep)}, BatchSize: keyCount, NextGroup: group}
		if first, isLater := exported.FirstBatches[key]; isLater {
			firstContent := getContent(first.IDHash)
			firstContent.LaterBatches = append(firstContent.LaterBatches, laterBatch{First: first, FirstPosition: content.PassPositions[pass], KeyCount: int(keyCount)})
		}
	}
	for home, content := range contents {
		slices.SortFunc(content.LaterBatches, func(a, b laterBatch) int { return cmp.Compare(a.FirstPosition, b.FirstPosition) })
		content.Part = PartID{ExportDigest: codec.ComputeDigest("home-export", content.Placements), Count: 1}
		next.Groups[home].KeyImport = &topology.KeyImport{Index: order.Index, TimeMS: order.TimeMS, Data: codec.Marshal(content)}
	}
	next.Groups[group].KeyImport = &order
	return nil
}

// ExportKeys is ExportParts for a single order of any size.
func (s *State) ExportKeys(afterIndex uint64) (order topology.KeyImport, keys []keyring.Key) {
	part := s.ExportParts(afterIndex, math.MaxInt)[0]
	return part.Order, part.Keys
}

// ExportParts returns the orders that give the keys and names recorded or changed after afterIndex to another
// branch of this log. There is at least one, and they depend only on the state and the arguments.
func (s *State) ExportParts(afterIndex uint64, maxPartSize int) []ExportPart {
	var contents []*exportedKeys
	size, proof := 0, s.buildCancellationProof()
	if proof != nil {
		maxPartSize -= len(codec.Marshal(proof))
	}
	startPart := func() {
		contents, size = append(contents, &exportedKeys{
			Placements: map[RequestKey]Placement{}, Format1Outcomes: map[RequestKey]Outcome{}, Changes: map[uint64]recordDigest{},
			Delays: map[uint64]pendingDelay{}, DeletionIDs: map[uint64][]DeletionID{}, LegacySteps: map[RequestKey]RequestKey{},
			Cancellations: map[uint64]bool{}, CancellationProof: proof, FirstBatches: map[RequestKey]firstBatch{},
		}), 0
	}
	startPart()
	isChanged, isCancelled := s.findChangedRecords(afterIndex), s.findPossibleCancellations()
	items := s.listExportItems(afterIndex, isChanged)
	s.addLegacySteps(items)
	for _, item := range items {
		s.addChanges(&item, isChanged, isCancelled)
		s.addFirstBatches(&item)
		itemSize := len(codec.Marshal(item)) + (len(item.Format1Outcomes)+len(item.FirstBatches))*maxHomePassSize
		if size > 0 && itemSize > maxPartSize-size {
			startPart()
		}
		last := contents[len(contents)-1]
		last.Shards, size = append(last.Shards, item.Shards...), size+itemSize
		maps.Copy(last.Placements, item.Placements)
		maps.Copy(last.Format1Outcomes, item.Format1Outcomes)
		maps.Copy(last.Changes, item.Changes)
		maps.Copy(last.Delays, item.Delays)
		maps.Copy(last.DeletionIDs, item.DeletionIDs)
		maps.Copy(last.LegacySteps, item.LegacySteps)
		maps.Copy(last.Cancellations, item.Cancellations)
		maps.Copy(last.FirstBatches, item.FirstBatches)
	}
	contents[len(contents)-1].Omission = s.describeOmission(afterIndex)
	parts, digest := make([]ExportPart, len(contents)), codec.ComputeDigest("key-export", contents)
	for i, content := range contents {
		content.Part = PartID{ExportDigest: digest, Index: i, Count: len(contents)}
		var outcome Outcome
		for _, run := range content.Shards {
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: run.Number, FirstSlot: run.FirstSlot, Count: uint16(len(run.Slots))})
		}
		keys := s.ListKeys(&outcome)
		parts[i] = ExportPart{content.Part, topology.KeyImport{Index: s.Index, TimeMS: s.TimeMS, KeyCount: len(keys), Data: codec.Marshal(content)}, keys}
	}
	return parts
}

// listExportItems returns the pieces that no part may divide. Placements without keys come
// first, because findPlacement ignores one that is newer than the keys of its name.
func (s *State) listExportItems(afterIndex uint64, isChanged map[recordID]bool) (items []exportedKeys) {
	batches := map[recordID]*namedKeys{}
	getBatch := func(slots []SlotRange) *namedKeys {
		id := recordID{int(slots[0].Shard), int(slots[0].FirstSlot)}
		batches[id] = cmp.Or(batches[id], &namedKeys{slots: slots})
		return batches[id]
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.Placements), func(a, b RequestKey) int {
		return cmp.Or(cmp.Compare(s.Placements[a].Outcome.Index, s.Placements[b].Outcome.Index), bytes.Compare(a[:], b[:]))
	}) {
		placement := s.Placements[key]
		// A label record of format 3 has the index 0.
		isNew := placement.Outcome.Index > afterIndex || placement.Outcome.Index == 0 && s.isBeforeFormat4(afterIndex)
		if placement.hasKeys() {
			batch := getBatch(placement.Outcome.Slots)
			batch.names, batch.isNew = append(batch.names, key), isNew
		} else if isNew {
			items = append(items, exportedKeys{Placements: map[RequestKey]Placement{key: *placement}})
		}
	}
	for key, outcome := range s.Outcomes {
		if outcome.isFormat1Creation() {
			batch := getBatch(outcome.Slots)
			batch.format1Outcomes, batch.isNew = map[RequestKey]Outcome{key: *outcome}, batch.isNew || outcome.Index > afterIndex
		}
	}
	isNamed, passes := map[recordID]bool{}, s.groupPasses()
	for _, batch := range batches {
		for _, id := range listRecordIDs(batch.slots) {
			isNamed[id], batch.isNew = true, batch.isNew || isChanged[id]
		}
	}
	// Ascending indexes let each imported record take the index of its slot, which keeps the shard open.
	for number, shard := range s.Shards {
		for index := range shard.Slots {
			if id := (recordID{number, index}); !isNamed[id] {
				// An earlier import or adoption has left the key without a name.
				items = append(items, exportedKeys{Shards: s.exportRecords([]SlotRange{{Shard: uint32(number), FirstSlot: uint16(index), Count: 1}})})
			} else if batch := batches[id]; batch != nil && batch.isNew {
				items = append(items, s.exportBatch(batch, passes)...)
			}
		}
	}
	return items
}

// exportBatch gives each item the oldest name, by which the other branch recognizes a key without a tweak.
// It adds the passes of each name, so that the other branch can tell which of its own lead elsewhere.
func (s *State) exportBatch(batch *namedKeys, passes map[RequestKey][]RequestKey) (items []exportedKeys) {
	if len(batch.names) == 0 {
		return []exportedKeys{{Shards: s.exportRecords(batch.slots), Format1Outcomes: batch.format1Outcomes}}
	}
	for names := range slices.Chunk(batch.names, maxItemNameCount) {
		item := exportedKeys{Shards: s.exportRecords(batch.slots), Placements: map[RequestKey]Placement{}, Format1Outcomes: batch.format1Outcomes}
		for _, key := range append(names, batch.names[0]) {
			for _, key := range append(passes[key], key) {
				item.Placements[key] = *s.Placements[key]
			}
		}
		items = append(items, item)
	}
	return items
}

func (s *State) exportRecords(ranges []SlotRange) (runs []exportedShard) {
	for _, slots := range ranges {
		shard, first, end := s.Shards[slots.Shard], slots.FirstSlot, slots.FirstSlot+slots.Count
		bindings := shard.Bindings[:sort.Search(len(shard.Bindings), func(i int) bool { return shard.Bindings[i].FirstIndex >= end })]
		bindings = bindings[sort.Search(len(bindings), func(i int) bool { return bindings[i].FirstIndex+bindings[i].Count > first }):]
		runs = append(runs, exportedShard{Number: slots.Shard, PublicKeysHash: shard.PublicKeysHash, FirstSlot: first, Slots: shard.Slots[first:end], Bindings: bindings})
	}
	return runs
}

// EncodeImportReport returns the value of topology.Receipt.ImportReport.
func (s *State) EncodeImportReport() string {
	if s.ImportReport != nil && s.encodedImportReport == "" {
		s.encodedImportReport = string(codec.Marshal(s.ImportReport))
	}
	return s.encodedImportReport
}

// addFirstBatches gives item the batch 0 of each of its creations that ObserveEntries has shown to be a later batch.
func (s *State) addFirstBatches(item *exportedKeys) {
	if s.observed == nil {
		return
	}
	item.FirstBatches = map[RequestKey]firstBatch{}
	for key := range item.Format1Outcomes {
		firstKey, isLater := s.observed.firstBatches[key]
		if first := s.Outcomes[firstKey]; isLater && first != nil && first.isFormat1Creation() {
			item.FirstBatches[key] = firstBatch{IDHash: auth.IDHash(firstKey), BodyDigest: first.BodyDigest, Group: s.Scope.Group}
		}
	}
}

// ObserveLegacySteps lets exports relate the keys of a name to its passes, for the creations in an applied entry of format 2 or 3.
// Those formats store the two under unrelated hashes.
func (s *State) ObserveLegacySteps(data []byte) {
	entry, _ := DecodeEntry(data) // A malformed entry is empty.
	if entry.Format < 2 || entry.Format > 3 || s.topology == nil {
		return
	}
	if s.legacySteps == nil {
		s.legacySteps = map[RequestKey]RequestKey{}
	}
	for _, command := range entry.Commands {
		if command.Request == nil || command.Request.Operation != auth.CreateKey {
			continue
		}
		unlabelled, _ := removeLabel(command.Request, s.topology)
		for _, name := range []*auth.Request{command.Request, unlabelled} {
			if name != nil {
				route := name.GetRoute()
				s.legacySteps[getPlacementKey(name, route.BatchIndex, encodeStep(route.Step))] = getPlacementKey(name, route.BatchIndex, finalStep)
			}
		}
	}
}

// addLegacySteps gives each of items the observed steps that concern its placements.
func (s *State) addLegacySteps(items []exportedKeys) {
	passes := map[RequestKey][]RequestKey{}
	for pass, name := range s.legacySteps {
		// The branch has the keys at a step that it has not passed on.
		if s.Placements[pass] == nil {
			passes[name] = append(passes[name], pass)
		}
	}
	for i, item := range items {
		items[i].LegacySteps = map[RequestKey]RequestKey{}
		for key := range item.Placements {
			for _, pass := range append(slices.Clip(passes[key]), key) {
				if name, isObserved := s.legacySteps[pass]; isObserved {
					items[i].LegacySteps[pass] = name
				}
			}
		}
	}
}

// ObserveEntries gives exports the entries from s.Index down to the first for which readEntry returns false.
func (s *State) ObserveEntries(readEntry func(index uint64) (data []byte, isFound bool)) {
	observed := &observedLog{baseIndex: s.Index, cancelledIDs: map[keyid.ID]bool{}, firstBatches: map[RequestKey]RequestKey{}}
	for ; observed.baseIndex > 0; observed.baseIndex-- {
		data, isFound := readEntry(observed.baseIndex)
		if !isFound {
			break
		}
		s.ObserveLegacySteps(data)
		entry, _ := DecodeEntry(data) // A malformed entry is empty, as it is for ApplyEntry.
		for _, command := range entry.Commands {
			switch request := command.Request; {
			case request == nil:
			case request.Operation == auth.CancelDeletion:
				observed.cancelledIDs[request.KeyID] = true
			case request.Operation == auth.CreateKey && entry.Format == firstFormatVersion:
				observed.addFormat1Batch(request)
			}
		}
	}
	s.observed = observed
}

func (o *observedLog) addFormat1Batch(batch *auth.Request) {
	if position := strings.LastIndexByte(batch.RequestID, '#'); position >= 0 {
		if batchIndex, err := strconv.Atoi(batch.RequestID[position+1:]); err == nil && batchIndex > 0 {
			o.firstBatches[GetRequestKey(batch)] = GetRequestKey(&auth.Request{CredentialID: batch.CredentialID, RequestID: batch.RequestID[:position]})
		}
	}
}

// describeOmission returns nil if an export after afterIndex has every key.
func (s *State) describeOmission(afterIndex uint64) *omission {
	if afterIndex == 0 {
		return nil
	}
	digest, lastNameIndex := s.digestNames(afterIndex)
	var changes []omittedChange
	for number, shard := range s.Shards {
		for recordIndex := range shard.Slots {
			if index := shard.ChangeIndexes[recordIndex]; index > lastNameIndex && index <= afterIndex {
				changes = append(changes, omittedChange{Index: index, Shard: uint32(number), RecordIndex: recordIndex, Digest: shard.digestRecord(recordIndex)})
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b omittedChange) int { return cmp.Compare(b.Index, a.Index) })
	return &omission{
		AfterIndex: min(afterIndex, s.Index), NameDigest: digest, Changes: changes[:min(len(changes), maxOmittedChangeCount)],
		HasUnknownChanges: !s.KnowsChangesAfter(afterIndex),
	}
}

// NewShareClaim returns the unsigned claim for holder's shares of an existing shard.
func (s *State) NewShareClaim(holder seat.Index, number uint32, epoch uint64, shares []byte) (*ShareClaim, error) {
	shard := s.Shards[number]
	checksum, err := sharing.ComputeChecksum(shard.Curve, shard.DeriveWeights(), shares)
	if err != nil {
		return nil, err
	}
	claim := &ShareClaim{Seat: holder, Subject: s.GetSubject(number), Epoch: epoch, ErasedSlots: make([]byte, (shard.SlotCount+7)/8), Checksum: checksum}
	var zero [keyring.ShareSize]byte
	for slot := range shard.SlotCount {
		claim.ErasedSlots[slot/8] |= byte(subtle.ConstantTimeCompare(shares[slot*len(zero):][:len(zero)], zero[:])) << (slot % 8)
	}
	return claim, nil
}

// GetTopologyVersion returns the version of the topology in the log, or 0.
func (s *State) GetTopologyVersion() uint64 {
	if s.topology == nil {
		return 0
	}
	return s.topology.Version
}

// ListUndoneRevocations returns the credentials of current that a single operator has revoked in this log.
func (s *State) ListUndoneRevocations(current *topology.Topology) (ids []string) {
	logged, err := topology.Parse(s.TopologyDocument, s.operatorKey)
	if err != nil {
		return nil // The log has no topology yet.
	}
	for _, id := range s.RevokedCredentials {
		if credential := current.FindCredential(id); credential != nil && credential.AddedVersion <= logged.ApprovedID.Version {
			ids = append(ids, id)
		}
	}
	return ids
}

// KnowsChangesAfter reports whether an export has every key that was changed after index.
func (s *State) KnowsChangesAfter(index uint64) bool {
	hasEarlierKeys := slices.ContainsFunc(slices.Collect(maps.Values(s.Placements)), s.isLegacyPlacement) ||
		slices.ContainsFunc(slices.Collect(maps.Values(s.Outcomes)), (*Outcome).isFormat1Creation)
	return !hasEarlierKeys || !s.isBeforeFormat4(index+1)
}

func (o *Outcome) isKeyChange() bool { return o.ForgetAtMS != 0 && o.Epoch == 0 }

// findChangedRecords returns the records that an entry after afterIndex has changed. Of the entries
// before format 4 it covers only the requests whose outcomes are still retained.
func (s *State) findChangedRecords(afterIndex uint64) map[recordID]bool {
	isChanged := map[recordID]bool{}
	for number, shard := range s.Shards {
		for index, changeIndex := range shard.ChangeIndexes {
			isChanged[recordID{number, index}] = changeIndex > afterIndex
		}
	}
	for _, outcome := range s.Outcomes {
		if outcome.Index > afterIndex && outcome.isKeyChange() {
			for _, id := range listRecordIDs(outcome.Slots) {
				isChanged[id] = true
			}
		}
	}
	return isChanged
}

// addChanges gives item the delays and deletions of its records, and the digest of each that isChanged holds.
func (s *State) addChanges(item *exportedKeys, isChanged map[recordID]bool, isCancelled map[uint64]bool) {
	item.Cancellations = map[uint64]bool{}
	item.Changes, item.Delays, item.DeletionIDs = map[uint64]recordDigest{}, map[uint64]pendingDelay{}, map[uint64][]DeletionID{}
	for _, run := range item.Shards {
		for offset := range run.Slots {
			index := int(run.FirstSlot) + offset
			key := getDeletionKey(run.Number, index)
			if isChanged[recordID{int(run.Number), index}] {
				item.Changes[key] = s.Shards[run.Number].digestRecord(index)
			}
			if delay := s.getPendingDelay(run.Number, index); delay.DeadlineMS != 0 {
				item.Delays[key] = delay
			}
			if ids := s.Shards[run.Number].DeletionIDs[index]; ids != nil {
				item.DeletionIDs[key] = ids
			}
			if isCancelled[key] {
				item.Cancellations[key] = true
			}
		}
	}
}
