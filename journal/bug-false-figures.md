# Readiness, the refused share and the lag are false

Model testers found these, on real processes unless noted. Another model fixed them. The rule is that a figure is true or unknown.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| `/readyz` was 200 and `fleet wait` succeeded, while a group signed nothing after a recovery from snapshots. | Neither read the hold. | Both do, and the dashboard has a banner. | `TestRunbookRecoversFromTheSnapshotsAndNoNodeIsReadyDuringTheHold`, `TestChromiumNamesAGroupWhoseSigningIsHeld` |
| After a whole group had restarted, the status showed 3.5% refused for a true 61%. | A restart showed only beside a peer that had run longer. | Two members must have run for a minute, or have seen the generation of every key. | `TestChromiumShowsNoRefusedShareAfterAWholeGroupHasRestarted` |
| `delays_cancelled` named a key whose deletion was final. | The loss ended the pending deletion, and the share claims then showed that the lost branch had erased the key. | The alert omits deleted keys. | `TestKeyThatTheLostBranchHasErasedIsNotListedAsCancelled` |

**A wrong guess.** An unknown share during the first minute of every process would have been simpler. But a new group has had no earlier request, and its figure is true.

**Cost.** A load balancer that follows `/readyz` sends a held group no lookups or changes either.

**What remains.** No member counts the requests that time out while its whole group is paused.
