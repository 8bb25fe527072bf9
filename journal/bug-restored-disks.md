# Open bugs 5.3, 5.8 and 5.10: a restored disk looks like an intact one

A model found these by reading, and argued that they have no complete fix. Another model tried to refute the argument.

**Argument.** A and B are disjoint sets of 3 members, and d is the seventh. In one execution A and d acknowledge a change that B misses. Then d's disk and keystore are restored,
d reboots, and A stays silent. In another execution nothing changed, and d only rebooted. B and d have the same disks and messages in both.
They must sign in the second once A is lost for good (P5), so the same rule or order lets them sign in the first.

| known issue | test that is expected to fail | attempt to refute | verdict |
| --- | --- | --- | --- |
| A false `declare-intact` signs against changes | `TestDisabledKeyDoesNotSignAfterAFalseDeclareIntact` | A client could send the highest log index that it has seen. But the former owner or the revoked credential chooses what it sends. | Holds. |
| An unnoticed restore forks the log | `TestRequestIDKeepsItsKeyAfterAnUnnoticedRestore` | B could report d's last write counter, but has heard none since the snapshot. A jump of the wall clock could void the witness, but a paused machine shows the same jump, and must sign. | Holds. |
| A group waits after a power cut with one dead machine | `TestSixMembersSignAfterAPowerCut` | Six equal logs look like a proof. But 3 members may have stopped, while the other 3 acknowledged a change with the dead one, and were then restored to that moment. P5 allows 3 such disks. | Holds while 4 members can acknowledge a change or a refresh. |
| A recovery order undoes changes | `TestDisabledKeyDoesNotSignAfterAnAdoption` | After lost logs, the disks can differ: audit logs may have the change. They are unsigned and can drop lines, so they cannot rebuild the state. The runbook uses them. | Holds for an abandonment. For lost logs, each further copy only makes the loss rarer. |

Only state outside the disk separates the two executions. A TPM counter is such state on a physical machine; [start-up-rule.md](start-up-rule.md) says why it was not built.

The partial fixes are built: [a second copy of the log](bug-lost-logs-strand-shares.md), [delays that start again](bug-delays-run-during-outages.md), and [an import that names undone changes](bug-undone-changes.md).

The attempt found another bug in the simulator. Once each branch of a fork had rotated its member keys twice, no member raised `log_conflict`. That is fixed.
