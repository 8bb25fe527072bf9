# Bug 5.5: a checkpoint passes the signed snapshot

A model found it by reading. Members sign a snapshot at the first tick after a roster change. If `fleet checkpoint` came before that tick and the logs then stopped,
no snapshot could be verified. The recovery needed `--allow-unsigned`, with which a corrupt survivor can remove a key's owner.

**Fix, in part.** A topology receipt has the roster version of the member's signed snapshot. `fleet checkpoint` waits until every answering member has one of the new checkpoint.
After two tick periods it continues with 4 such members and names the others, or fails. A first design moved the checkpoint only as far as the snapshots, without a wait.
A reviewing model noted that after a theft it would then keep the stolen keys, and that a corrupt member could hold it there.

**Cost.** The command can take one tick period, at most 30 s, and 65 s beside a member that signs no snapshot.

**Test.** `TestLogThatStopsAfterACheckpointHasAVerifiableSnapshot` failed without the wait.

**The rest.** A member that was absent during the checkpoint still had no verifiable snapshot, so operators had a reason to give `--allow-unsigned`, and a corrupt survivor could claim that reason.
Now a member keeps the preceding topology, and the roster links from its checkpoint, until the present one verifies its snapshot. The command accepts that document only as an exact ancestor
of its own, and the order carries its checkpoint. No log of this release needs `--allow-unsigned`, which stays for those of 5de5922.

| option | why it lost |
| --- | --- |
| Former checkpoints in the topology | 22 KB per checkpoint for 40 groups, and it covers only a fixed number of them. |
| The topology in the snapshot itself | It usually precedes the last checkpoint that the member has adopted, and the state would be decoded before it is verified. |
| No flag for `fleet recover` | A checkpoint exists to distrust earlier keys, so the operator must say that none were stolen. `restore-keys` only warns, because its keys arrive disabled. |

With a sole survivor that offers only a forged state, no rule both recovers the group and keeps the owners. `TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint` therefore expects that nothing is adopted.
