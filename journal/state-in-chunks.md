# The state in chunks

## Problem

A snapshot was one encoding of the whole state, in one row of `log.db`. A model measured three faults at 9fe3d9d:

- Encoding took 6 µs per wallet on the control goroutine: 4.7 s at 750,000 labelled keys, in which the group refused 28% of sign-ups.
- Each rejoin attempt made every peer encode again. At 1.25 million, that outlasted the attempt, so one emptied disk stopped nearly all changes for good.
- The key records existed only in the two log files. Their loss on all members left 7 intact shares of each key unusable.

## Layout

| option | verdict |
| --- | --- |
| Rows of bbolt under a Merkle tree | Not built. The records would still be lost with the log. |
| Chunks of a fixed size, cut from one encoding | Not built. The whole state would still be encoded. |
| One chunk per shard's records, per 32 shard headers, and per 2,048 name records | Chosen. |

A chunk's content must not depend on when a member took its earlier snapshots. So names are records in order of application, and a later one supersedes or removes an earlier one.

No rule reports what it changes. Key records are shared with the key ring, and so are already appended to or replaced; a capture compares their addresses and lengths.
Headers are encoded at each capture and compared. That takes 12 ms for 2,442 shards and 2.5 million names (`BenchmarkCaptureSnapshot`, one run on a busy machine).
Tracking dirty headers would save most of that without a new format, but one missed report would give members different snapshots.

A snapshot of formats 1 to 4 already has the hashes of the public keys. It is therefore a root chunk with those as its children. Its signatures stay valid, and one transfer serves both kinds.

## When members sign

They must choose the same index, within seconds of a change.

| option | verdict |
| --- | --- |
| At each tick, as before | 30 s late. It stays as the fallback against a leader that marks nothing. |
| When the log is idle, or at multiples of an index | A slow, steady load reaches neither in time. |
| An earlier tick | A tick reads every key, and counts for delays and absence. |
| A flag on an entry, at most once per second | Chosen. The entry of the change usually carries it. |

A member that has missed the votes asks for another point, which also ended [the false warning of `fleet checkpoint`](bug-missed-snapshot-vote.md).

## Rejoin

The plan was to fetch any stored snapshot, and then the log through the rejoin entry. The member would have had to discard its log before it knew that the peers' state was new.
Instead the rejoin entry counts as a change, and peers offer their stored snapshot once it includes that entry. The member finds its nonce in the verified state, and only then resets its log.
[The argument for a fixed Raft ID](rejoin.md) is unchanged. Peers that are still writing say so, and the attempt keeps its nonce.

## Recovery without a log

A holder of the named snapshot makes it the start of an empty log, and is then a survivor like any other. So the adoption, the closed slots, the share claims and the recovery of member keys needed no second version.
Three things were only in the log, and had to move: the roster links are chunks of the pointer file, a member without a log takes the topology of its snapshot, and a key generation counts as a change, because no claim adds a shard.

An older log that survives beside a later snapshot is replaced too. With only 4 running members it could otherwise neither catch up nor rejoin.
The hold on signing is a field of the topology, not of the state: a member needs that topology to act on the order at all, so no entry has to precede it.

A held signer first answered `unavailable`. The SDK then counted all 7 as down, and advised starting them, so it answers `key_disabled`.

A model that tested the recovery found a disabling in no audit log: its line had waited in the lost `log.db`. The runbook had named only those logs, and now names the callers' own records.

Acknowledging a creation only once it is in a signed snapshot would close the last gap, and add up to a second to each. It was not built: the gap needs the loss of 4 logs.

## Certificates from before the checkpoint

A rejoined member verified only the certificates after the present checkpoint. A corrupt peer could spoil the earlier ones, which an absent member needs.
The plan was that `fleet checkpoint` never passes the retained log. Then one member that is down would keep stolen keys trusted, and in a large fleet some always are.

The state now remembers each logged checkpoint until a later one precedes the retained log. The backfill fetches the links from there first, and stores them only if they lead to the present checkpoint.
The certificates that a checkpoint's own keys have signed were unverified too, because no link precedes them; the index of the checkpoint's entry now bounds them.

## Review

A second model reviewed the design, and found three faults:

- A snapshot could name an epoch that fewer than 4 shard files had. Without the log, nobody could reach it. A member now votes only once its shard files have the snapshot's records.
- A member on a lost branch that rejoined would have deleted the only records of that branch. Each installation now archives the previous signed snapshot.
- The log has a second copy, and a chunk has none. A running member rewrites a chunk from memory. At a start it tries its signed snapshot, then any peer's chunk, and then a rejoin or a peer's later snapshot.

It also asked for a bound on the entries that one peer's requests add, and for counting several offers per peer, because snapshots advance while offers travel.

## One trial

Release 9fe3d9d created 400,000 keys, and a tool gave each an owner and the 3 name records of a sign-up. That one-row snapshot had 91 MB.
All 7 nodes and the client then shared 4 cores of a machine under other load, so the times are upper bounds, from one run.

| step | result |
| --- | --- |
| The upgrade, until ready; until the first signed manifest | 23 s; 27 s. There were 1,401 files with 109 MB, and a peak of 1.4 GB per node. |
| 500 signatures, 20 sign-ups and 20 lookups per second, for 70 s | No refusal and no election. The signing p99 was 163 ms. |
| One emptied data directory under that load | The state was installed after 11 s, and the shards were repaired after 94 s. |
| A restart | 2.8 s |
| Both log files deleted on all 7 | `fleet recover --from-snapshots` took 6 s. All 401,468 keys had their owners, and 500 samples signed. |

[Packed tables](packed-tables.md) later replaced the map of names, the layout of records and names, and the comparison of headers.
