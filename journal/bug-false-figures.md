# Readiness, the refused share and the lag are false

Model testers found these, on real processes unless noted. Another model fixed them. The rule is that a figure is true or unknown.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| `/readyz` was 200 and `fleet wait` succeeded, while a group signed nothing after a recovery from snapshots. | Neither read the hold. | Both do, and the dashboard has a banner. | `TestRunbookRecoversFromTheSnapshotsAndNoNodeIsReadyDuringTheHold`, `TestChromiumNamesAGroupWhoseSigningIsHeld` |
| After a whole group had restarted, the status showed 3.5% refused for a true 61%. | A restart showed only beside a peer that had run longer. | Two members must have run for a minute, or have seen the generation of every key. | `TestChromiumShowsNoRefusedShareAfterAWholeGroupHasRestarted` |
| `delays_cancelled` named a key whose deletion was final. | The loss ended the pending deletion, and the share claims then showed that the lost branch had erased the key. | The alert omits deleted keys. | `TestKeyThatTheLostBranchHasErasedIsNotListedAsCancelled` |
| After `node readmit` of a stopped node, "Behind by" fell to 5 s. | The figure was the absence that counts towards expiry, which the order resets. | It is unknown until the member has heard that the node is current. The metrics keep the absence. | `TestReadmissionShortensNoLag` |
| A restarted member without its 3 answers was `current`, and did not sign. A model found it by reading. | The state says only what it holds, and the margin counted states. | It says that it does not sign, and counts neither for the margin nor for `fleet wait`. | `TestStatusSaysThatARestartedMemberDoesNotSignYet`, `TestMemberThatMayNotSignGivesNoMargin` |
| The remedy advised `--withdraw`, which could not restore a refreshed shard. | It named a former machine that helps with any one shard. | It also names the shards that the machine does not restore. | `TestRemedyNamesTheShardsThatAFormerMachineCannotRestore` |

**Wrong guesses.** Showing that restarted member as `unproven` failed 13 simulator tests: a member that has caught up from one peer, without a quorum, is meant to be `current`.
An unknown share during the first minute of every process would have been simpler. But a new group has had no earlier request, and its figure is true.

**Cost.** A load balancer that follows `/readyz` sends a held group no lookups or changes either.
A member that restarts cannot tell the lag of a stopped node that was ever readmitted.

**What remains.** No member counts the requests that time out while its whole group is paused.
