# Bug 5.5: a checkpoint passes the signed snapshot

A model found it by reading. Members sign a snapshot at the first tick after a roster change. If `fleet checkpoint` came before that tick and the logs then stopped,
no snapshot could be verified. The recovery needed `--allow-unsigned`, with which a corrupt survivor can remove a key's owner.

**Fix, in part.** A topology receipt has the roster version of the member's signed snapshot. `fleet checkpoint` waits until every answering member has one of the new checkpoint.
After two tick periods it continues with 4 such members and names the others, or fails. A first design moved the checkpoint only as far as the snapshots, without a wait.
A reviewing model noted that after a theft it would then keep the stolen keys, and that a corrupt member could hold it there.

**Cost.** The command can take one tick period, at most 30 s, and 65 s beside a member that signs no snapshot.

**Test.** `TestLogThatStopsAfterACheckpointHasAVerifiableSnapshot` failed without the wait.

**Open.** A member that was absent during the checkpoint has no verifiable snapshot, and a corrupt survivor can claim that it is one. If the operators then give `--allow-unsigned`, it can forge owners.
`TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint` is expected to fail. An archived log from before a checkpoint also needs that flag.

A second model checked this argument that the flag must stay. Owners are only in the log, so with a sole survivor that offers only a forged state, no rule both recovers the group and keeps them.
A key's tweak binds only its first owner. The flag could be refused if no honest survivor needed it. That takes an earlier checkpoint, whose keys the present one exists to distrust,
and links that the releases have deleted. Their logs must stay adoptable, and an adopter cannot tell them from the claim.
