package migration

import (
	"bytes"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// This file is the whole conversion from format 4 to format 5. All members must compute the same state, so each function
// depends on the earlier state alone: no clock, no order of a map, and nothing that a previous call left in the target.

// convertState runs once, at the barrier. The earlier state is discarded afterwards.
func convertState(earlier *format4.State, state *groupstate.State) {
	earlier.CompleteFormats()
	convertView(earlier, state)
	convertRequests(earlier, state)
	state.Format = groupstate.EntryFormat
}

// convertView sets what a member needs to sign, to catch up and to authorize its peers. It runs
// after each entry before the barrier, so its cost must not grow with the number of keys.
func convertView(earlier *format4.State, state *groupstate.State) {
	state.Format, state.Index = earlier.Format, earlier.Index
	state.Roster, state.Authority, state.KeyAnchors = earlier.Roster, earlier.Authority, earlier.KeyAnchors
	state.TopologyDocument, state.RevokedCredentials = earlier.TopologyDocument, earlier.RevokedCredentials
	state.SetTopology(earlier.GetTopology())
	state.HomeChangeIndex, state.StartedGroups = earlier.HomeChangeIndex, earlier.StartedGroups
	state.TimeMS, state.TickIndex, state.RefreshRequestIndex = earlier.TimeMS, earlier.TickIndex, earlier.RefreshRequestIndex
	state.DelayClockMS = earlier.DelayClockMS
	for i := range earlier.Seats {
		state.Seats[i] = convertSeat(&earlier.Seats[i])
	}
	for number, shard := range earlier.Shards {
		if number == len(state.Shards) {
			state.Shards = append(state.Shards, convertGeneration(shard))
		}
		convertShard(shard, state.Shards[number])
	}
}

func convertSeat(member *format4.Seat) groupstate.Seat {
	return groupstate.Seat{
		Incarnation: member.Incarnation, RejoinNonce: member.RejoinNonce, IsVacant: member.IsVacant, IsFenced: member.IsFenced,
		IsExpired: member.IsExpired, ReadmitSerial: member.ReadmitSerial,
		SettledIndex: member.SettledIndex, BehindIndex: member.BehindIndex, BehindSinceMS: member.BehindSinceMS, MissedEpochs: member.MissedEpochs,
		KeySetAtMS: member.KeySetAtMS, KeyOriginIndex: member.KeyOriginIndex, OriginKey: member.OriginKey,
		RetiredKeys: convertSlice(member.RetiredKeys, func(retired format4.RetiredKey) groupstate.RetiredKey {
			return groupstate.RetiredKey{Key: retired.Key, RetiredAtMS: retired.RetiredAtMS}
		}),
	}
}

// convertGeneration returns a shard with the fields that never change.
func convertGeneration(earlier *format4.Shard) *groupstate.Shard {
	shard := &groupstate.Shard{
		Curve: earlier.Curve, SlotCount: earlier.SlotCount, WeightSeed: earlier.WeightSeed, ChainSeed: earlier.ChainSeed, PublicKeysHash: earlier.PublicKeysHash,
	}
	_ = shard.SetPublicKeys(earlier.PublicKeys) // The earlier state has checked the hash.
	return shard
}

func convertShard(earlier *format4.Shard, shard *groupstate.Shard) {
	shard.Epoch, shard.RecordIndex, shard.Revision = earlier.Epoch, earlier.RecordIndex, earlier.Revision
	shard.UpdateKeys, shard.Checksums, shard.KeyChecksum = earlier.UpdateKeys, earlier.Checksums, earlier.KeyChecksum
	shard.RefreshedAtMS, shard.Urgency, shard.RequestIndex = earlier.RefreshedAtMS, groupstate.Urgency(earlier.Urgency), earlier.RequestIndex
	shard.HealedIndexes, shard.ReplacedEpochs = earlier.HealedIndexes, earlier.ReplacedEpochs
	shard.Slots, shard.Bindings, shard.Recoveries = earlier.PackSlots(), earlier.Bindings, earlier.Recoveries
	shard.IsClosed, shard.HasGroupKey, shard.ErasureEpochs = earlier.IsClosed, earlier.HasGroupKey, earlier.ErasureEpochs
	shard.ShareClaims = nil
	if claims := earlier.ShareClaims; claims != nil {
		shard.ShareClaims = &groupstate.ShareClaims{Subject: convertSubject(claims.Subject), Digests: claims.Digests, Checksums: claims.Checksums}
	}
}

// convertRequests sets what only the rules for requests and deletions read.
func convertRequests(earlier *format4.State, state *groupstate.State) {
	state.Outcomes = make(map[groupstate.RequestKey]*groupstate.Outcome, len(earlier.Outcomes))
	for key, outcome := range earlier.Outcomes {
		state.Outcomes[groupstate.RequestKey(key)] = new(convertOutcome(outcome))
	}
	for _, key := range slices.SortedFunc(maps.Keys(earlier.Placements), func(a, b format4.RequestKey) int { return bytes.Compare(a[:], b[:]) }) {
		placement := earlier.Placements[key]
		index, hasKeys := placement.Outcome.Index, len(placement.Outcome.Slots) > 0
		state.SetPlacement(groupstate.RequestKey(key), &groupstate.Placement{
			Outcome: convertOutcome(&placement.Outcome), BatchSize: placement.BatchSize, NextGroup: placement.NextGroup,
			IsIndependent: (hasKeys || placement.BatchSize > 0) && index < earlier.Format4Index, HasUnboundKeys: hasKeys && (earlier.Format3Index == 0 || index < earlier.Format3Index),
		})
	}
	convertFormat1Creations(state)
	state.RequestHistories = convertMap(earlier.RequestHistories, func(history format4.RequestHistory) groupstate.RequestHistory {
		return groupstate.RequestHistory{
			LatestExpiryMS: history.LatestExpiryMS, ForgottenThroughMS: history.ForgottenThroughMS,
			Rejections: convertMap(history.Rejections, func(rejection format4.Rejection) groupstate.Rejection {
				return groupstate.Rejection{ExpiresAtMS: rejection.ExpiresAtMS, Index: rejection.Index, Code: rejection.Code}
			}),
		}
	})
	state.DeletionDelays = earlier.DeletionDelays
	state.RecentDeletions = convertMap(earlier.RecentDeletions, func(deletion format4.RecentDeletion) groupstate.RecentDeletion {
		return groupstate.RecentDeletion{Shard: deletion.Shard, Slot: deletion.Slot, DelayMS: deletion.DelayMS, Index: deletion.Index}
	})
	convertErasures(earlier, state)
}

// convertFormat1Creations turns the permanent outcomes, which only format 1 wrote, into the placements of their
// request IDs. A placement keeps its body digest, because the state lacks the first owner.
func convertFormat1Creations(state *groupstate.State) {
	for _, key := range slices.SortedFunc(maps.Keys(state.Outcomes), func(a, b groupstate.RequestKey) int { return bytes.Compare(a[:], b[:]) }) {
		outcome := state.Outcomes[key]
		if outcome.ForgetAtMS != 0 {
			continue
		}
		// A creation without slots was redirected.
		if delete(state.Outcomes, key); len(outcome.Slots) == 0 {
			continue
		}
		placement := &groupstate.Placement{Outcome: *outcome, NextGroup: state.Scope.Group, IsIndependent: true}
		for _, slots := range outcome.Slots {
			placement.BatchSize += uint32(slots.Count)
		}
		state.SetPlacement(groupstate.GetKeysKey(auth.IDHash(key)), placement)
		state.Format1IDs = append(state.Format1IDs, auth.IDHash(key))
	}
}

func convertOutcome(outcome *format4.Outcome) groupstate.Outcome {
	return groupstate.Outcome{
		BodyDigest: outcome.BodyDigest, Index: outcome.Index, Epoch: outcome.Epoch, ForgetAtMS: outcome.ForgetAtMS,
		Slots: convertSlice(outcome.Slots, func(slots format4.SlotRange) groupstate.SlotRange {
			return groupstate.SlotRange{Shard: slots.Shard, FirstSlot: slots.FirstSlot, Count: slots.Count}
		}),
	}
}

// convertErasures follows convertRequests. It gives each shard the end of its last hold, and the entry of its last creation.
func convertErasures(earlier *format4.State, state *groupstate.State) {
	for number, shard := range state.Shards {
		for _, hold := range earlier.Shards[number].ErasureHolds {
			shard.ErasureHeldUntilMS = max(shard.ErasureHeldUntilMS, hold.UntilMS)
		}
		for _, hold := range earlier.Shards[number].DeletionHolds {
			shard.ErasureHeldUntilMS = max(shard.ErasureHeldUntilMS, hold.UntilMS)
		}
	}
	recordAssignment := func(outcome *format4.Outcome) {
		for _, slots := range outcome.Slots {
			state.Shards[slots.Shard].AssignmentIndex = max(state.Shards[slots.Shard].AssignmentIndex, outcome.Index)
		}
	}
	for _, placement := range earlier.Placements {
		recordAssignment(&placement.Outcome)
	}
	for _, outcome := range earlier.Outcomes {
		if outcome.ForgetAtMS == 0 {
			recordAssignment(outcome)
		}
	}
}

func convertSlice[Earlier, Current any](elements []Earlier, convert func(Earlier) Current) []Current {
	if len(elements) == 0 {
		return nil
	}
	converted := make([]Current, len(elements))
	for i, element := range elements {
		converted[i] = convert(element)
	}
	return converted
}

func convertMap[Key comparable, Earlier, Current any](values map[Key]Earlier, convert func(Earlier) Current) map[Key]Current {
	converted := make(map[Key]Current, len(values))
	for key, value := range values {
		converted[key] = convert(value)
	}
	return converted
}
