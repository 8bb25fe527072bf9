package migration

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
)

// HasCurrentFormat reports whether data is an entry that ends the rules of the earlier formats.
func HasCurrentFormat(data []byte) bool {
	entry, _ := groupstate.DecodeEntry(data) // A malformed entry is empty.
	return entry.Format == groupstate.EntryFormat
}

// DecodeEntry decodes an untrusted entry of any format, for a reader other than the Applier. Of an earlier
// format it returns the record, the topologies, the requests and the seats that report in a tick.
func DecodeEntry(data []byte) (groupstate.Entry, error) {
	entry, err := groupstate.DecodeEntry(data)
	if err == nil {
		return entry, nil
	}
	earlier, earlierErr := format4.DecodeEntry(data)
	if earlierErr != nil {
		return entry, err
	}
	return groupstate.Entry{Format: earlier.Format, Record: convertRecord(earlier.Record), Commands: convertSlice(earlier.Commands, convertCommand)}, nil
}

func convertCommand(command format4.Command) groupstate.Command {
	return groupstate.Command{
		Topology: command.Topology, RecoversKeys: command.IsKeyRecovery(), Request: command.Request,
		Tick: convertSlice(command.Tick, func(report format4.Report) groupstate.Report { return groupstate.Report{Seat: report.Seat} }),
	}
}

// convertRecord keeps the digest of the plan, to which the record's ciphertexts are bound.
func convertRecord(record *format4.Record) *groupstate.Record {
	if record == nil {
		return nil
	}
	plan := &record.Plan
	return &groupstate.Record{
		Plan:        groupstate.Plan{Subject: convertSubject(plan.Subject), Attempt: plan.Attempt, Participants: plan.Participants, Offers: plan.Offers},
		Commitments: record.Commitments, KeyVector: record.KeyVector, IsUnscaled: record.IsUnscaled(),
		Seals: convertSlice(record.Seals, func(seal format4.Seal) groupstate.Seal {
			return groupstate.Seal{ClockMS: seal.ClockMS, Checksum: seal.Checksum, Ciphertexts: seal.Ciphertexts, Signature: seal.Signature}
		}),
	}
}

func convertSubject(subject format4.Subject) groupstate.Subject {
	return groupstate.Subject{
		Shard: subject.Shard, Curve: subject.Curve, SlotCount: subject.SlotCount,
		Epoch: subject.Epoch, Revision: subject.Revision, ParentIndex: subject.ParentIndex,
	}
}

func convertEffects(effects format4.Effects) groupstate.Effects {
	return groupstate.Effects{
		Record: convertRecord(effects.Record), ChangedShards: effects.ChangedShards, HasTick: effects.HasTick,
		ClaimedShards: effects.ClaimedShards, Rejoined: effects.Rejoined, Errors: effects.Errors,
		KeyChanges: convertSlice(effects.KeyChanges, func(change format4.KeyChange) groupstate.KeyChange {
			return groupstate.KeyChange{Request: change.Request, IsRecovery: change.IsRecovery, Keys: change.Keys}
		}),
	}
}
