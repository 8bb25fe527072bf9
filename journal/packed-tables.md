# Packed tables of keys and names

## Problem

One group should hold 2.5 million wallets in 1.5 GiB per node, which is 644 bytes each. After [the chunks](state-in-chunks.md), a wallet still took about 540 live bytes in
many small objects, the heap doubled between two collections, and each refresh forced a collection that traced them all. Each tick read every key.

## The index of names

The plan was an index on disk. These are CPU times of one run on a busy machine, for 7.5 million names, which is 2.5 million wallets with a label and a request ID.

| option | memory | build | lookup | collection | verdict |
| --- | --- | --- | --- | --- | --- |
| A map of pointers, as before | 980 MiB | 9.5 s | 0.6 µs | 3.8 s | |
| bbolt | A mapped file of 625 MiB | 10.6 s from sorted names | 4.1 µs from the page cache | | Not built. It wrote 9.5 kB per name, in commits of 75 names. |
| Segments in their stored encoding, with a Go map from hash to position | 301 + 128 MiB | 2.0 s for the map | | | Its size doubles at 7.3 million names. |
| The same with 256 tables of linear probing | 301 + 73 MiB | 5.8 s, with the segments | 1.1 µs | 8 ms | Chosen. |

Pebble was not measured. Either store would put disk errors into `ApplyEntry`, need a rule for its consistency after a crash, and end the rewriting of a damaged chunk from memory.
The price of memory is a limit on the names, because a home group records the names of other groups' keys too.

## Records

A shard's records are their chunk's bytes and an offset each. Rare fields are CBOR within a record, so a new property is one more field of `Slot`.
A table of columns would have needed code for each field. Changing one record copies the shard's 80 kB, as it copied 48 kB before.

The live heap at 2.5 million wallets with both names, from a profile:

| part | MB |
| --- | --- |
| names; their index | 305; 86 |
| records with passkeys; bindings | 205; 89 |
| generated keys and sealed shard files; shares | 187; 83 |
| cached public keys, which are resident only once they are used | 122 |

## Each change's gain

| change | before | after |
| --- | --- | --- |
| A capture compares the memory of each header with a shallow copy, and encodes only those that differ. | 12 ms | 2.2 ms, on a busy machine |
| The headroom of the heap follows the objects with pointers (`gcpacer`). | up to twice the live heap | 96 MiB above it |
| The index is built one table at a time, and bindings are packed. Random inserts had taken 29% of a start's 9 s of CPU time, and the bindings' CBOR 14%. | a restart in 13.3 s | 4.5 s, at a fifth of the load |
| Only the audit, every 5 s, lists the 6,500 chunks. | 1.6% of a core | a fifth of that, computed. Leaving the garbage to the audit as well failed two tests. |
| The map of `log.db` is released after about 32 MiB of reads. | the whole retained log | |

The comparison of headers is correct only while no rule modifies what a `Shard` refers to. Two rules did, and a second model's review named both; one would have signed a stale header.
A test now lists the fields with references, and the fixture compares a snapshot with the state after each entry.

`Find` returns a copy. The simulator's checker had compared the addresses of placements, and raised a false alarm until it compared their values.

## Limits

4,096 shards did not bound the memory: an owner set has up to 1 kB, and names need no key. The leader therefore generates no shard from an estimated 2 GiB, which is no log rule.
The first draft rejected every step from a total of 2.5 GiB. The review showed that a name which its home had already passed on would then never get a key.
So a group rejects only first steps from 1 GiB of names, and later ones from 2 GiB.

## What still grows with the shards

An overview of the shards lasts until an entry does more than create keys, so no iteration, status or heartbeat visits them. A refresh, a tick and a capture still visit each once, and a creation visits the spare ones.
The manifest has 38 bytes per chunk, and is written with each snapshot. The scrub reads every shard file once per minute, in the background.
A recovery order and `restore-keys` read all names. A start verifies both log files, whose retained records grow with the keys and the absence.
A running member that rejoins, or reopens its stores, holds its old state while it loads the new one; that peak was not measured.

All of the heap stays locked in memory, because the runtime copies secrets freely, and a signer must not wait for a public record in swap either.

## Measurements

The first figures came from a machine with a load average of 100 to 280 on 32 cores, and a shared disk. They show that the memory fits, and say little about latency.

| run | result |
| --- | --- |
| 2.5 million sign-ups at idle priority, in 3 parts, with 1,024 in flight | 51 minutes. The CPU time per wallet was 9.6, 7.1 and 6.9 ms, so it did not grow. 583,000 attempts were refused and repeated, nearly all as `overloaded`. |
| The first run on the converted group, at 500 signatures/s, while it generated its spare keys | 754 steps above 100 ms. A restart took 13.3 s, and 200 requests were refused beside it, with all processes on 4 cores. It was not repeated there at that rate. |
| A rebuild with 2 kills, converted group | Stopped after 4 minutes with 1,100 of 2,567 shards left. A shard took 170 ms, of which 40 were CPU time. The member was current after a later start. |
| Steps above 100 ms | They occur at 250,000 wallets too. The script [miscounted](#the-stalls) them. |
| Two groups with shards of 2 keys, one of them filled to 4,096 shards | 40 of 40 new labels went to the other group, a creation for the full one was refused in 1 s, and it signed 500 of 500 requests. The error had blamed missing members. |
| Locked memory at 1.9 million wallets | The heap and 3 MiB of the binary, and nothing of the log files. |
| 128 concurrent `RefreshKey` requests, renewed as they ended, with 5 members | The member keys rotated every 1.2 s, and a request timed out after 30 s. The benchmark shortens the refresh interval instead. |

## A full group in 70 s

A fill through the API costs 5 CPU-hours. So a tool outside the product dealt shards into a stopped group: it drew the polynomials, wrote the 7 shard files, added a passkey owner and 3 name records per key, and signed a snapshot with the members' keys.
It wrote the 42 epochs too, as valid records of 5 members that all reuse one set of seeds. The absent members do the same work for those, but that log has no ticks and no rotations.
[The figures](../docs/performance.md#wallets) are from such groups. `wallets.sh` repeats them on one that it fills through the API, which has not been run at this size.

With 3 names per wallet the index stays in memory. It takes 91 MB and the names 290 MB, and every phase stayed below 1,420 MiB. A lookup of all 2.5 million labels took 584 s on idle cycles.

## The stalls

**Most were an error of the script.** It subtracted two counters from separate scrapes, so the steps between them counted. It reported 171 in a run whose traced node had no step above 40 ms.
With one scrape, 3 runs at 2.5 million had none. The guess had been the disk, and the syncs do take a quarter of the control goroutine's time: 3 commits per entry, with 3 serial syncs each.
Each precedes a message that depends on it, so none was removed. An execution trace before the changes below had one step of 101 ms, over half of it in syncs.

| work at 2,580 shards, as a part of one core | before | after |
| --- | --- | --- |
| The leader chose the next refresh in every iteration. | 9.6% | Once per refresh |
| The status and the heartbeats compared all update keys. | 1% | Once per entry that is no creation |
| Each snapshot job built maps of all chunks. It now counts their uses. | 1.8% | 1.6% with 2 refreshes per second in place of 0.24, so the gain is unmeasured. |
| The scrub read about 30 blocks and files per heartbeat on the control goroutine. | 2.5% of its time | In the background |

The scrub's task first woke the event loop when it ended. That changed the simulator's schedules and failed 4 scenarios, and it cost a wake-up, so its result now waits for the next tick.

## The tail

| group | p99.9 of Schnorr; of ECDSA in ms, per run of 40 s |
| --- | --- |
| 75,000 | 16.5; 19.8, and 13.1; 18.3 |
| 2.5 million | 39.2; 47.4, and 31.5; 54.5, and 24.4; 36.9 |
| 2.5 million, in a build that never collects | 17.8; 24.7 |
| 75,000 and 2.5 million at 4b0bb5a8, once each | 19.7; 29.8, and 31.4; 53.8 |

**The limit of 1.5 times is missed, and the changes above did not measurably shorten the tail.** The cause is the garbage collector: marking takes 32 ms against 7, and each refresh forces a collection, every 4 s against every 2 minutes.
All 7 members collect at the same moment, here on 7 shared cores, so separate machines may do better. That was not measured.

A shard has about 30 heap objects, 8 of them for its checksums and 6 for its chunks. Packing those, or refreshing several shards per collection, are the options that remain.
