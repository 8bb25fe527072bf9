# Concurrent imports failed, and used up shards

Model testers found both on 82e9f125. From about 40 concurrent calls of one key none succeeded, and another credential's import failed for 21 s afterwards.
Parallel bulk imports left 158 of a group's 4,096 shards without a key within 75 s.

**Cause.** The leader took one reservation per curve and entry, nothing bounded the waiting ones, and a member repeated each for 30 s after its caller had left.
The SDK gave up after 5 s and signed another. So once the queue was 5 s long, the log applied only abandoned reservations.

## Fix

No rule of the log and no message changed. A second model reviewed the design, and accepted it.

| part | change | test, which failed without it |
| --- | --- | --- |
| leader | An entry takes reservations until they fill the shard. | `TestReservationsShareAnEntry` |
| admission | The backlog of creations also covers reservations, with a sum of its own: about 3 shards. | `TestNoReservationTakesAShardAfterItsClientsTimeout` |
| member | It stops sending any request whose caller has left. That counts in the backlog for the 2 s in which the leader may still propose it. | `TestAbandonedRequestsAreNotResentAndLeaveTheBacklog` |
| SDK | All calls share one reservation per group and curve. Its body is repeated for a minute, with a new signature after a rejection. | `TestConcurrentImportsRepeatOneReservation` |
| SDK | A slot whose tweak has not left the process serves a later key, for 4 minutes. | `TestLaterImportUsesTheUnsentSlotsOfAnAbandonedOne` |
| SDK | All calls share one queue per group, which combines their lookups and creations. Small and bulk imports take turns. | `TestSmallImportWaitsForNoBulkImport` |
| SDK, agent | Calls beyond the limits get `overloaded` before their keys are parsed. | `TestImportBeyondTheClientsLimitIsRefusedAtOnce` |

The count of wasted reservations now covers only stale shards, since no other failure replaces a reservation within its minute.
Calls that are in flight, at most 192 keys per group, run to their end without their callers, because a cancelled creation would lose its slot.

**The bound.** A client reserves only for keys that wait, and only while it has no unused slot. When it stops, it loses the slots of its keys in progress, and one reservation per group and curve.
A crash during one bulk import therefore loses at most 3 shards and 1 per group, and each further crash as many again.

## What failed

| attempt | result |
| --- | --- |
| One limit of 4,096 keys, and one queue in order of arrival | Single imports waited 6 s, and an import 2 s after the load took 3.4 to 4.2 s. The waiting calls also used the agent's 64 MiB, so it refused every other request. |
| That limit, 1,024 calls, and separate queues | 4 bulk calls filled the limit, so a single import was refused for up to 14 s. Small imports now have their own. |

## At 10 times the capacity

One group ran on 2 cores, and the agent and the generator on 2 others, of a machine whose disk had other users. The capacity is that of a closed loop for 10 s: 268 to 388 keys per second.
Then 10 times as many keys arrived for 15 s, and the admitted callers waited for their results. A single import started 2 s after the last arrival; on the idle group it took 70 to 130 ms.
Another credential disabled a key during the load, and a credential was revoked. Each row has 3 runs.

| calls | goodput kept | single import 2 s later, s | last admitted call ends after, s | slowest disabling, s | slowest revocation, s |
| --- | --- | --- | --- | --- | --- |
| SDK, 1 key | 119%, 86%, 119% | 0.40, 0.12, 0.67 | 1.9 to 2.6 | 0.55 | 1.00 |
| agent, 1 key | 137%, 99%, 116% | 0.22, 0.74, 0.07 | 1.7 to 2.6 | 0.48 | 0.76 |
| SDK, 1,024 keys | 77%, 96%, 83% | 0.67, 0.92, 0.90 | 10 to 13 | 0.40 | 1.24 |
| agent, 1,024 keys | **63%**, 106%, 103% | **8.2**, 1.09, 0.71 | 8.5 to **24** | 0.76 | 0.73 |
| SDK, 1,024 keys, new group | 89%, 90%, 95% | 1.21, 0.73, 0.75 | 10 to 11 | 0.75 | 0.88 |
| agent, 1,024 keys, new group | 95%, 103%, 86% | 1.03, 0.63, 0.77 | 8.5 to 12 | 0.71 | 0.79 |

The first 4 rows ran in sequence on one group with a refresh interval of 60 s, which grew to 49 shards. Its oldest share was at most 48 s old at the end of a row.
The bad run had that age, so refresh may have used its slack then, and taken the cores; that was not examined. The last 2 rows have the default interval.
Every call succeeded or was refused by its client. After every row, no more than the rest of the last shard for imports had no key.

So the group is not back at its idle latency after 2 s: the admitted 4,096 keys of bulk calls take 10 s at this capacity, and until then a single import takes about 1 s, and a bulk call may be refused.

## Costs and what remains

The first two have [changed since](bug-client-refuses-bursts.md).

- A fifth concurrent call of 1,024 keys on one client and group gets `overloaded`, even if the group could have served it later.
- Admission ignores a caller's deadline. With deadlines of 1 s, below the wait of a full queue, 16% of the goodput remained; bulk calls with 2 s never finished. Their keys were still stored, and both runs left less than one shard unused.
- With nodes, agent and generator on the same 4 cores, the agent read 5,400 calls per second up to 6 s late, so it was normal only 5 to 6 s after the generator's end.
- 20 processes with 1,024 keys each, beside 7 nodes on 4 cores, stored all keys at 716 per second, against 748 for one process, and left no slot unused. The slowest `key disable` took 2.13 s.
- One reservation at a time limits a client to 1,024 keys per group, curve and key generation. `import.sh` was not run again.
