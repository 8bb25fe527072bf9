# Bug 1.2: a rejoin discards the updates of intact shares

A model found it on real processes. A lagging member started with a damaged log or an unmounted volume. Its peers then compacted the records that its intact
shard files needed, and a key with 6 intact shares of 7 never signed again.

**Cause.** The rejoin entry set the seat's settled index to its own index, although nobody had checked the files. The member's next report did the same, because it covered only the shards that it had.

**Fix.** From log format 4, a rejoin keeps the settled index unless the seat was vacant. A report says whether shards are missing, and if so does not advance that index.
Once the retained log has arrived, the member tries its old shard files again. Entries of earlier formats apply as before.

**Cost.** A sixth element in such a report. The log is not compacted while any member lacks a shard, as for an absent member; after 10 minutes that raises `repair_stalled`.
Only ciphertext stays longer. A rejoining member downloads the records since its last report.

**Test.** `TestRejoinKeepsTheRecordsOfIntactShardFiles` failed with either rule disabled, and `TestMemberThatStopsTheCompactionRaisesAnAlert` without the alert.
`rejoin_discards_updates_of_intact_shares.py` passes with `corrupt-log`, `unmounted` and `one-bit`, and so does its control, once each.

**Not done.** Records that a release has already compacted are gone.
