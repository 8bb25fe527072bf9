# One barrier for the old log formats

## Problem

A stored entry must replay exactly as the members that applied it did, and P4 lets an absent member fetch such entries from one peer.
At 9fe3d9d, the live state machine did that with conditions on the entry's format, in most of its files. Every change of a rule had to keep four others intact.

## Options

| option | verdict |
| --- | --- |
| Keep the conditions | Chosen at format 2, with 25 conditions, because a frozen copy was 2,500 lines to remove 80. That was a wrong guess: the cost was in each later change, not in the lines. |
| Upgrade from a snapshot, and drop the old rules | An absent member must still apply the entries that it missed. |
| Convert each store at its first start | Members stop at different entries, and the later ones still need the old rules. |
| One frozen applier, and a conversion at an entry of the log | **Chosen.** The state stays a function of the log alone. |

## Design

`migration/format4` is the applier of 9fe3d9d, with that release's tests. `migration/convert.go` is the whole conversion.

| choice | reason |
| --- | --- |
| The conversion is in memory | A crash repeats it from the stored snapshot. It touches no shard file and no archive. |
| A view before the barrier | The share store, the key ring and the authority read one type of state. The view has no names, so its cost per entry depends on the shards only. |
| A new group crosses the barrier too | A member that is restored to an unused store must replay an old log from its start. |
| The barrier changes no roster | A key recovery names a roster's digest. So votes and pages pass the side of the barrier as an argument. |
| An old entry after the barrier is malformed | Before, a rotation of format 2 still changed the roster at any time. |

## What a second model's review found

- The barrier follows uncertified entries, and hid a withdrawn replacement from the search for it. The log would have halted.
- Moving the applier does not freeze what it calls in `model`. Its tests and the pinned hashes guard that. A key that a request gains is hidden from its decoder.
- An earlier release applied a corrupt leader's entry of format 5 as an empty one. A store therefore keeps its certified index at the upgrade, and no entry through it is the barrier.
  A member that had missed that entry is still affected, which is a known issue. A barrier that 4 upgraded members sign would close it, but they may lack their roster's keys until a key recovery, which needs the barrier.

## Tests

The old applier gives the hashes that 9fe3d9d computes for the four fixtures, from each member's snapshot. All members convert them to one pinned root.

The simulator loads the fixtures. Cutting the power of all 7 nodes at each of up to 129 writes passed once, and took 10 minutes of CPU time.
The test now divides the writes among the 6 nodes with equal logs, and repeats only the lagging member for each of its writes. That took 45 s.

An upgrade from the binary of 9fe3d9d, with one member down, refused none of 600 signatures. The longest gap was 1.1 s.

## What remains outside the migration

Only `migration` applies an entry of formats 1 to 4. The goal was that no other package knows any of their rules, and that is **not met**.
A search for what a refactoring could still move found nothing: each remainder is data that format 5 stores, or that its messages carry.

| remainder | why it stays |
| --- | --- |
| `Placement.HasUnboundKeys` | A stored bit of each name. A recovery order of format 5 withdraws such names after the shared index, because two branches can give out the same key without a tweak. The order may come at any later time. |
| `Placement.IsIndependent`, sent as `IsLegacy` and `HasLegacyLabel` | A stored bit too. It lets a label and a request ID keep two different keys, and marks a pass that does not tell its name, which `restore-keys` compares. The label and the ID can be in different groups, so no group's conversion can decide it. |
| `Format1IDs`, `NameConversion` and the command `NamePage` | The groups cross their barriers at different times, so they exchange these names afterwards, in entries of format 5. `migration/format1` has the rules, and `groupstate/nameconversion.go` is the adapter. |
| `placement/format1batch.go` | The state has only hashes of `ID`, `ID#1` and so on, so only a request can relate the batches, by queries to other groups. The file makes those queries, with the service's routing and votes. `format1.Creation` has the rules. |
| `Route.IsFormat1`, and a constant in the key of a rejection | A route is a CBOR array in entries of format 5 too, and the converted rejections keep their keys. Removing either changes stored bytes. |
| The second history in `FindDecision`, and the record that `recordLabel` clears | The conversion copies those records as they are. Their keys are hashes, which do not show the kind of request. |
| `Adoption`, `Transfer`, `KeyImport`, `Ancestors` and `ChainedRevocations` in `topology` | Fields of signed documents, which stay in force until an operator signs a successor, so no conversion can rewrite them. Format 5 compares such documents, and treats an unlogged `Adoption` as a lost log. Only `format4` applies a `Transfer` or a `KeyImport`; the commands name them to clear them. |
| `ParseWithoutOrders`, `AuthenticateStatement` and `Rules.HasStrictEncoding` | The first two are steps of the current functions. The third is two conditions in the passkey parser, and moving it would copy that parser. `format4` decides when each applies. |

Removing the first six needs a format 6 that rewrites the records, or gives up the promise that an old name returns its key.

## The fixture of format 5

It adds 6 imported keys, of which 2 have a given chain code, one label in 3 namespaces, keys with both names, revoked sessions, a replaced seat,
a credential with a namespace, a revoked one, and a readmit order that no body covers yet. The lagging member missed the last two, a creation in a namespace and a revocation of sessions.

Each member's signed snapshot and the entries after it give one pinned root. The simulator loads its chunks for the catch-up, the rejoin and the recovery from a snapshot.
It has no migration, so the power cuts of all 7 nodes omit it, which saves 14 s. No entry of an import follows the lagging member's snapshot, so the pin covers only their stored result.

It stores no session certificate, which would expire within 30 days. The test signs new ones, for the stored generation and for the one before.
To test its age, the test and the nodes were built with a `time.Now` that adds an offset. All 5 fixtures passed at 200 hours, which exceeds the maximum absence, and at 20 years. That of format 5 also passed at 1, 24 and 167 hours.
It fails with a clock that is an hour or more before the time of its writing. The group then moves the end of a recovery back and answers `request_expired`, as it should, so wider bounds in the test did not help.

## Room in format 5

Each further field is omitted while it is unused, so that it changes no existing hash. Only the conversion may read an earlier format.
Arrays cannot grow that way: records, plans, outcomes, placements and slots. A new property of one goes into a map beside it. These CBOR keys are set aside:

| for | in | keys |
| --- | --- | --- |
| The certified configuration | command, state | 100: a version with its certificate, and the head |
| Seat orders | command, seat | 101: a group's part of an order, and the seat's serial and address |
| Revocations | command, state | 102: revocations, and their set |
| Imports | command | 103: a reservation. 104: its tweak. |
| | entry, shard | 100: a shard that serves only imports. Its plan needs its own hash domain, because the seals must cover the mark. |
| | key records | 4: reservations. 5: the tweaks of imported keys. |
| Namespaces | request, key records | 100 and 6. A label's key in the name records hashes the namespace, unless that is the default one. |
| Session keys | request, key records | 101: the certificate. 7: each key's generation. |
