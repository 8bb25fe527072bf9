# Signatures for an adopted state

## Problem

After 4 lost logs no quorum can sign a rejoin, so `adopt-state` took a survivor's snapshot on trust. A corrupt sole survivor, or a thief with the survivors' TLS keys,
could remove a key's owner from it. The honest members still had their shares, and signed ([third review](control-plane-review-3.md)). The log that `import-keys` reads had the same fault.

## Options

Only the last was built. The others were rejected on paper.

| option | result |
| --- | --- |
| A hash of the state in each certificate | Members vote before they apply an entry, and would encode the state once per entry. |
| Signatures in the tick's reports | A log rule. A member that catches up would have to encode the state at an index that it learns only later. |
| A snapshot at each change of roster | Each `key refresh` rotates 7 keys, so a client could cause an encoding per entry. |
| Refuse every unsigned state | The logs of a release, and those behind the checkpoint, could not be adopted, against P9. |
| Votes outside the log, at a tick, on the summary that a rejoin already signs | Chosen. No log rule changes. |

## Decision

A member signs at a tick if the index has crossed a multiple of 8, or the roster has changed, since its last signed snapshot. That replaces the snapshot that compaction used to save.
Compaction never passes the signed snapshot, so lost votes, an absence or a catch-up only delay it. A rejoin stores its own 4 signatures in the same row.
A member holds one encoded snapshot and one vote per seat in memory, and no vote causes an encoding. It signs nothing while it fetches a backlog.

An adopter verifies the signatures and the head's certificate before it accepts a byte of the snapshot. It fetches the log backwards from the head, as a rejoin does, and replays it, as a restart does.
The state's name covers only the head, because honest survivors can have different signed snapshots.

A member without a log cannot tell whether "I have no signed snapshot" is true. So that state needs `allow_unsigned` in the operators' order, and no remedy prints the command.
A corrupt survivor can still offer an earlier state, so the remedy still names no order while the survivors disagree.

## Failures

The first version kept a failed description for the next attempt, and never asked its holder again. One false description then blocked the order until a restart.
`TestNoMemberAdoptsTheForgedStateOfASoleSurvivor` found that.

The votes change the simulator's random numbers, and three scenarios then failed. Each also failed without this change under other seeds.
Two showed that a member stored too late that it had heard a peer, which is fixed. The third was [a wrong test](test-changes.md#signatures-for-an-adopted-state-63d6cd6).

## Model review

A model that did not write the design could not break it. Its conditions were the bounds on memory and encodings above, and a test of compaction with lost votes and 3 silent signers
(`TestCompactionWaitsForASignedSnapshotAndNeedsOnlyFourSigners`). The code has had no second review.

## Cost

Each snapshot adds one SHA-256 of it, one signature, 4 verifications and 6 messages per member. A group with an absent member now saves snapshots as often as a complete one.
Nothing was measured at 75,000 keys.
