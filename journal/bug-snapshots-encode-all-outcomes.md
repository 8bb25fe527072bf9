# Each snapshot encoded all outcomes

A model tester disabled and enabled keys 315,000 times on real processes. For the next 12 minutes a single change took 2.3 s instead of 71 ms, and the leader kept changing.

**Cause.** The core of a snapshot is encoded on the control goroutine, up to once per second. It had one element per remembered change, and two per pending deletion.

| option | verdict |
| --- | --- |
| Copy the map, and encode it in the background | Each change would still write 12 MB. |
| Buckets by the hash of the key | A mass change rewrites every bucket in each snapshot. |
| Append-only segments, forgotten whole | One late expiry would keep the others, which changes when a request ID is free. |
| Segments of 4,096, from which a tick removes the expired records | **Chosen.** Each outcome ends at the same tick as before. |

The delays of pending deletions are now in their shard's chunk of records, which changes with them anyway. Each outcome is in memory twice.

After 318,652 changes, the tester's script measured 72 ms of CPU time per single change (62 before them), 575 KiB of writes and no new term. The median was 188 ms (84 before), in one run on a host with about 36% steal time.

The tests are in `groupstate/outcomesegment_test.go`. They compare sizes under both formats, and the forgotten outcomes with those of format 5.

A tick had the same fault: it decoded every pending deletion, and copied a shard's records once per completed one. It now skips an unchanged shard without a due deletion, and copies each once (`massdeletion_test.go`).

[Another file](bug-one-tick-completes-all-delays.md) has the work of a tick. The core still has the keys that a recovery order or a conflict has suspended or cancelled, and one history per credential.
