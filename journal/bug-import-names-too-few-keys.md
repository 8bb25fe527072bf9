# An import did not name each key that lost its request ID (partly fixed)

A model found both cases on real processes. The command failed in each. Another model reviewed the rules, which change only the report of format 4.

| how it showed | cause | fix | test that failed before |
| --- | --- | --- | --- |
| A batch had keys in a surviving shard and in a lost one. Only the latter were named. | The import drops a placement with a missing key, and marked no other key. | The other keys get the reason `ImportLacksBatch`. | `TestImportNamesEveryKeyOfABatchThatSpansALostShard` |
| A request ID of 51e2c67 was repeated in another home group before the import. Its keys were only counted. | The home group's import has no keys. | It has their positions in the part with the keys. | `TestHomeGroupNamesTheImportedKeysWhoseRequestIDItHasReused` |

The batch still loses its request ID, because a partial batch would answer with too few keys.
The first attempt at the second case compared only routes, and missed a home group that had created the keys itself.

**Cost.** An import has up to 24 more bytes for each request ID of 51e2c67.

## Later batches

Of a repeated bulk creation of 51e2c67, only the first 16 keys were named. That release stored each batch under the hash of its own ID (`ID`, `ID#1`), so the state does not link a later batch to the first.

**Fix.** The export takes that link from the requests in the lost log's retained entries. The importing group and the home of `ID` name a later batch if they have given `ID` other keys or another route.
Another model reviewed the rule, which changes only the report. `TestImportNamesEachRetainedBatchOfARepeatedCreation` fails without the link.
On real processes with shards of 16, the command named 32 of 40 keys before the fix, and all after it. Each ran once.

**Cost.** An import has about 100 more bytes for each later batch. A caller's own request ID `ID#1` is named too if `ID` was repeated.

**Open.** A log keeps the entries that a stale member lacks, but after a restore of older disks it may have compacted the creation. Only one-way hashes of the IDs then remain,
and only the first batch is named (`TestImportNamesALaterBatchOfARepeatedCreationOfRelease51e2c67`).
