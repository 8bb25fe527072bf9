# A read error at a start stopped a node or voided its witness

Model testers found this on real processes, with a device whose marked blocks give EIO until they are written.
One unreadable block of a chunk, a shard file or a sealing key kept the node out of service. If the error passed, the node had lost its witness, and a group of 4 stayed down.

**Cause.** Only the scrub of a running node treated EIO as damage. And each failed start committed a new tag before the witness followed the store, which tolerates one such commit.

**Fix.** The witness follows an intact store from its opening, until a step that may lose an acknowledgement, and a failed load commits nothing.
An EIO that a second read repeats is `vfs.ErrUnreadable`. It costs only its chunk, shard or slot, which is then repaired. A single EIO still closes the stores for 3 s.

Treating EIO as damage was the first idea, but it is unsafe, because the content may return. So an unreadable block differs from a damaged one:

| block | what damage would do | rule |
| --- | --- | --- |
| Sealing key | The opening zeroes it beside a valid one, although it may be the newer. | It stays until a file opens with the other key. |
| Shard file or sealing key | It is missing until 4 peers repair it. | It is also read again every 3 s. |
| Chunk that no peer has | Without a quorum, the member fetches a later snapshot, which ends its witness. | It waits for a quorum, and reads the chunk again. |
| Archived snapshot | Its chunks are garbage. | Every present chunk stays. |
| Identity file | It is rewritten. | Only if another header proves the directory, or that has no shard file. |
| Any slot, beside a rescue copy | The rescued file counts as outdated. | The merge waits. |

Two unreadable files were at first replaced like damaged ones: `signed-snapshot` beside an intact log, and the file of the next new shard. [Both now stay](bug-erasures-after-read-errors.md).

**Cost.** With only 3 peers, none of which has it, a chunk that stays unreadable keeps its member `rejoining`. Deleting it gives the earlier result, `unproven`. Neither state signs without a fifth member or an order.

**Tests.** `TestMemberRepairsAnUnreadableBlockAtItsStart`, `TestGroupOfFourSignsAfterAPassingReadError`, `TestRestartsBeforeAChunkIsFetchedKeepTheWitness`,
`TestUnreadableBlockAfterAnInterruptedSaveLosesNoShare`, `TestUnreadablePointerIsArchivedWithItsChunks`, `TestRescueCopyIsNotMergedWithAnUnreadableSealingKey`.
