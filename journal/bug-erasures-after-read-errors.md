# Five erasures lacked their evidence

A model tester compared the table of erasures in `docs/storage.md` with the code. It showed the first two on real processes, and the others in tests only.

| what was lost | cause | fix | test |
| --- | --- | --- | --- |
| Both intact log files, after two passing read errors any time apart | A read error in a memory map is a fault, which the store reports as corruption with a constant text. That passed for "the same content fails twice". | If both files gave the error and both pass their verification, neither is moved. | `TestRepeatedPassingFaultInBothLogsDiscardsNeither` |
| The fourth share of each shard that was declared lost | The successor kept the former sealing keys, but deleted a rescue copy without a keystore, which had the only shard files. | Such a copy stays while a shard is lost or a former keystore stays. | `TestRescuedShardFilesStayAsLongAsTheFormerKeystore` |
| The key of a former machine's archived shares | An archive counted only if it was readable, and beside an identity file, which a rescue copy lacks. | Its name suffices. | `TestRescuedArchiveKeepsTheFormerKeystore` |
| An unreadable `signed-snapshot` that is later than the log, and its chunks | It was overwritten like a damaged one. | It is renamed to an archive, as at a rejoin. | `TestUnreadableSnapshotBesideAnOlderLogIsArchived` |
| The unreadable file of a shard that only lost logs had | Key generation overwrote it without an archive. | After a recovery order, the member refuses that generation until the file is readable or removed. | `TestKeyGenerationDoesNotOverwriteAnUnreadableShardOfALostLog` |

**Cost.** A bbolt error that recurs in two verified files now keeps the node in `storage_failed` until an operator removes both.
An archive that stays unreadable keeps the chunks that are present at each start, until an operator deletes it.
A lasting bad block in the next new shard's file stops the group's key generation after a recovery order; the node's log names the remedy. Its sealing key has no third slot, so no rename could keep those shares.

**Wrong guesses.** A rescue merge with a passing read error erased nothing. An unreadable rescued log can yield to the present one, but only if that matches the counter, which every commit advances.

**A second model tester** found that the search for archives kept every sealing key of a former keystore if it could not list the shard directory; before, the held shards were erased.
They now are again, and only the rest stays. Only `TestUnreadableShardDirectoryKeepsNoKeyOfAHeldShard` showed it.
On real processes it also saw that `dilmun status` reports a healthy group while key generation waits. That [stays open](../docs/known-issues.md).
