# Log format 6

## Problem

Several fixes changed the result of applying an entry. Stored entries must replay as before, an absent member fetches them from one peer, and a member of 82e9f125 must never apply an entry by the wrong rules.
The barrier of format 5 had cost a frozen copy of the state machine, and has a known issue: any leader could log it before the upgrade.

## Options

| question | option | verdict |
| --- | --- | --- |
| The old rules | A second frozen copy | No. It is thousands of lines for about a dozen conditions. |
| | One predicate per rule, in `groupstate/rules.go` | **Chosen.** The pinned root of the fixture of format 5 guards the old side, and most tests run both. |
| The barrier | The first entry of format 6, as for format 5 | No. 82e9f125 applies a corrupt leader's early one as an empty entry, and a later replay would not. |
| | A flag in the reports of a tick | No. 82e9f125 ignores an unknown key, so a leader could add one to a stored report, whose signature would then fail only in the replay. |
| | An entry that 4 members sign, and that raises the roster's version | **Chosen.** No old release makes those signatures, or accepts a certificate with that roster. |
| Other entries | Give them the number 6 | No. Votes and pages compute the roster ahead of the state, and would need the side of a second barrier. |
| | Keep the number 5 | **Chosen.** The state's format selects the rules, and `Roster.HasLatestRules` does ahead of it. |
| Mixed groups | Keep control wire 5, and cross once all 7 are upgraded | No. It saves the pause in step 4 of the upgrade. But every other fix would have to work beside old members, and one absent or corrupt member would keep the old rules. Not built. |
| | Wire 6 and the five steps | **Chosen.** |

Signed barriers had been rejected for format 5, because a key recovery needed the barrier, and the barrier the keys. Here a key recovery applies under either format, so it goes first.
An honest leader proposes nothing else before the barrier, and no member reports for a tick, so a leader gains no deletion or erasure under the old rules by withholding it.

Two other models reviewed the design. One found that a conflict's delays must not simply run again; [that bug's file](bug-conflict-report-cancels-delays.md) has the result.

## What went wrong

- The log store set its `UpgradeIndex` whenever its format rose. At the step to 6 that would have hidden a certified barrier of format 5 from a replay. It was found by reading.
- The origin of an imported key was first a CBOR array. The library never omits such a field as zero, so every record that was encoded again changed its bytes. The pinned roots caught it.
- A new key in a request is a rule too: an old entry may have it with any type. The origin therefore decodes leniently, and is dropped before the barrier.
- A new group now has roster version 1. Two simulator tests had [depended on chance](test-changes.md).

## Cost

Signing pauses in step 4 of the upgrade, as in each change of the wire. Each group logs one more entry and one more roster link. The barrier sorts the remembered outcomes once.

An upgrade of 7 processes from 82e9f125 without load kept its command and its agent signing in step 3, after step 4, after a refresh and after a checkpoint.

## What remains

In step 3, a corrupt member can give the signatures of the 3 upgraded members to the 3 old ones. That is the known limit of a fork with a partition.
The false barrier of format 5 stays a known issue, because those entries are stored. No test has a key recovery between the upgrade and the barrier.
