# Repair, catch-up and spare keys of a full group

A group of 2.5 million wallets has 2,442 shards. Across regions with round trips of up to 66 ms, an empty disk must be rebuilt in 5 minutes,
and a member that has missed 42 epochs must be current in 10. The measurements used `scripts/benchmark/delayline` and 113 shards, with
the 7 nodes on 3 cores of a busy machine and no signing load. The times for 2,442 shards are extrapolated.

## Repair

One attempt takes 3 round trips and about 34 ms of the recipient's CPU, of which 20 ms are the checksum of the public keys. A pause of 100 ms followed it.
That is 6 shards per second on a LAN (measured earlier), and by calculation 3 across regions, or 13 minutes.

| option | outcome |
| --- | --- |
| Several shards in one attempt | Fewer messages, but one refresh or one bad shard fails them all, and the masks' argument changes. Not built. |
| No pause | At most 4 per second across regions. Not built. |
| **Up to 8 attempts, one started every 60 ms** | 15.6 per second, with no failed attempt: 113 shards in 7.3 s, so 157 s for 2,442. |

A helper keeps one attempt for each recipient and residue of the shard's number modulo 8, so it needs no rule of eviction.
The window starts at 1, grows with each repaired shard, and halves when the parts take over 0.5 s. So a slow link still has one attempt, and its timeouts still converge.
A member verifies one shard per iteration, because 8 would stall its control plane for 200 ms.

The pace is no limit of the protocol. At 60 ms the recipient uses half a core, and a faster pace would take the second core from signing. Signing beside the faster repair was not measured here.

## Catch-up

42 epochs are 102,564 records. A page of 256 KiB has 27, and the next is requested after it has been applied: 320 records per second, or 320 s.
The shares then took 2.3 ms per record, or 240 s.

| option | outcome |
| --- | --- |
| Request the next page before applying this one | At most 410 per second, by the round trip alone. Not built. |
| Pages of 1 MiB for everybody | A slow link would time out on its first page. Not built. |
| **Pages of 1 MiB after one that took under 100 ms** | 300 against 190 records per second in one pair of runs, on a machine too busy to reach the 320. |

A profile gives 2.2 ms of CPU per record in all, so about 300 s with the round trips. A member that has lost its witness also surveys the shares, which took another 3 ms per record.

## Spare keys

A group keeps 5% of each curve's keys, or `spare_shards` if that is more. At 2.5 million that is 125,000, which lasts 83 minutes of 25 sign-ups per second.
A setting for the percentage was not added: `spare_shards` already raises the number, and 5% costs 5% of the memory.

Generation stays serial. A shard takes the leader 28 ms to combine and 27 ms to check, each in an iteration of its own, and every member 27 ms to apply.

## At full size

These are single runs of `wallets.sh` on 2,580 [dealt shards](packed-tables.md#a-full-group-in-70-s), under 500 signatures and 25 sign-ups per second, with all processes on 7 cores and one disk.

| measure | before | after | roofline |
| --- | --- | --- | --- |
| An empty disk is rebuilt; with 2 kills | 191 s; 204 s | 108 s; 105 s | About 55 s on one core: 16 ms of key checksum and 4 ms of the rest per shard, and 3 s to write 680 MB. |
| Bytes written, of which 790 MiB stay | 1,636 MiB | 1,251 MiB | |
| 42 epochs from one peer, without load, on 3 cores | | 269 s: 118 for the entries, 151 for the shares | About 130 s: 0.6 ms of serial arithmetic per entry, and 1.2 ms per record's shares on 2 cores. |
| The same under load, with a kill | | 345 s, before the fix of the status | |
| A restart beside that log of 953 MiB | 10.4 s, with a kill within a commit | 6.8 to 7.0 s in 5 runs, none of which hit a commit | 3.4 s without the log. The comparison after such a kill takes about 0.9 s, scaled from 620 MB. |

| change | why |
| --- | --- |
| A repair starts every 30 ms. | The pace alone took 155 s, and the recipient now needs 20 ms per shard. The download takes about 25 s, because each of 7,700 chunks has its own sync. |
| Repaired shards are registered every 250 ms, and at once after the last. | Each had been an entry, with 3 syncs on every member. The two changes were measured only together. |
| Two shards apply their missed epochs at once. | That was 60% of a catch-up. The gain was not measured alone, and a profile on shared cores showed only 1.1 cores in use. |
| The status reads no uncertified entry without a pending withdrawal. | A voting follower gets the backlog through Raft far ahead of the certificates. Reading those entries 10 times per second took a third of its CPU time. |
| The two log files are compared in one pass, and verified with reused buffers. | Two scans with a lookup per row took about 4 s. The buffers cut the verification of 620 MB from 1.0 to 0.19 s of CPU time. |
| **A mistake:** both files were opened concurrently. | bbolt maps every page while it opens a file, so the resident size reached 2.2 GiB. Now only the verification is concurrent, and the peak is 1,390 MiB. A longer retained log still raises it. |

A quarter of the shares' CPU time is the runtime's list of secret allocations (`addSecret`), mostly those of HPKE. Nothing was done about it.

A sign-up waits for an election if the killed node was the leader. That took 2.2 s once, and misses the limit of 1 s for the p99 of a short window.
