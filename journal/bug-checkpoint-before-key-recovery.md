# A key recovery left the checkpoint on the lost branch

A model found these on real processes. Nodes 4 to 6 missed a rotation and a `fleet checkpoint`, and the others then lost their logs.
After `node recover-keys`, `fleet checkpoint` moved nothing, and every call but signing failed. A node that had not adopted the state when 4 others voted could never verify its rejoin, and its shard did not sign.

**Cause.** No links lead from the lost checkpoint, and the group has too few of its keys for a roster proof.

**Fix.** The order records the digest of the checkpoint. Until that moves, members keep their links, and the operator's commands accept a chain that starts at a link certified by the order's keys.
The newest roster that 4 members serve becomes the checkpoint. A rejoining node's remedy names `fleet checkpoint`.
A reviewing model required that a repeated order keeps its digest, and that a resolution restores no lost checkpoint.

**An option that lost.** A roster proof under the order's keys needs 4 shares of one epoch, and the rejoining node may hold the fourth.

**Cost.** One field in the order. Links stay until the next checkpoint. A silent member can delay these commands by 30 s until then. The search for the first link takes one request per roster version, so over a slow network it can time out for a log that is weeks older than the checkpoint.

**Tests.** `TestCheckpointLeavesTheLostBranchAfterAKeyRecovery` failed before the fix. `TestResolutionRestoresNoLostCheckpoint` is new.

## A stale member key in the output

With `log_level = "warn"` the last `member_key` named an erased key. That line now ignores the level. `TestMemberKeyIsLoggedAtEveryLogLevel` failed before.

## Open

- `import-keys` cannot verify a log from before the checkpoint (`TestImportVerifiesALogFromBeforeTheCheckpoint`). Trusting former checkpoints would let retired keys forge owners. No fix was tried. The runbook now imports first.
- A running SDK of 6f5d503 prefers its cached roster to a checkpoint of a lower version (`TestReleasedAgentDropsALostRoster`). That code is released. The runbook now restarts it.

Another model checked both arguments. The second holds. The first shows only that a former checkpoint must not be trusted silently.
Verifying against one at the operator's request is possible, and would be stronger than `--allow-unsigned`, which needs no key for a forgery.
A later review agreed that no default can accept such a log and refuse one that 4 retired keys forged. The option would be no fix, and was not built.
