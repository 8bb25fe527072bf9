# The audit trail names the next version's approvers for a revocation

A model tester found these on real processes, while it tested [the previous fix](bug-audit-orders-without-identity.md), and fixed them.

| fault | cause | fix |
| --- | --- | --- |
| A node missed carol's revocation. Its file named alice and bob, who approved the next version, and the query reported no gap. | A version did not say which revocations it covers. | The body has `covered_revocations`. Such a removal is a summary, and a gap unless a file has the revocation of that very credential. |
| A node missed a revocation under 82e9f125, and was upgraded. The query of all 7 directories named the wrong approvers, although 5 files had the right one. | The previous fix let a line with an `order_id` replace the earlier release's line. | The line with the lowest version counts, whichever release wrote it. |
| An order before the upgrade had the time at which an upgraded node adopted it. | The same replacement. | It has the earliest time of both kinds of line. |
| The query printed a readmission that nobody had ordered, and the declaration twice. | A node of 82e9f125 that started without its log wrote both. | The query omits a difference of that release that lowers a serial, and the lines that restore it. |

| option for the first fault | verdict |
| --- | --- |
| Make every removal in a body a summary | Each ordinary `credential revoke` would be a gap. |
| Attribute a removal only if the body has no other change | A version that publishes an order has none either, and `credential revoke --root` has some. |
| Name the revoking operator in the body | Nobody could verify that claim of the proposer. |
| List the IDs in the body | Chosen; a second model reviewed it. A false entry gives a gap, and names nobody. Nodes and SDKs of 82e9f125 accepted such a body. |

**Cost.** One ID per revocation, until the next version. The query also omits an earlier release's line for an order that the log dropped; the order itself is printed.

**Tests.** `TestMissedRevocationIsAGapWithoutApprovers`, `TestRevocationInAFileOfAnEarlierReleaseKeepsItsApprover`, `TestOrderKeepsItsTimeIfANodeAdoptsItAfterAnUpgrade` and `TestRollbackInAFileOfAnEarlierReleaseIsNoOrder` failed without the fixes.

## Three further wrong answers

The same tester found these, and another model fixed them.

| fault | cause | fix |
| --- | --- | --- |
| If no given file had a single operator's revocation, and 82e9f125 proposed the next version, the query named that version's approvers. | Such a version does not say what it covers. | A revocation succeeds once 4 members of each group have it. So an earlier release's line keeps its approvers only if 4 members of one group have that line. A node of this release records such a removal as a summary. |
| `node replace --lost-group` was a summary and a gap. | A node could not tell it from missed orders. | The body has `replaced_nodes`. An approver refuses a draft that lists a node which it does not replace. |
| A late `--withdraw` was followed by a gap, or the line that undoes it was omitted. | The query took the undoing for a missed order. | If a running member's replace order goes back, the summary has `refused`. The query prints it once, without a gap. |

Inferring a lost group from 7 replacements in one version was rejected, because a node can also miss 7 orders.

**Cost.** An ordinary revocation by 82e9f125 is a summary with `last_approvers`, and a gap, in the files of fewer than 4 members, or if only upgraded nodes have recorded it.

**Tests.** Those in `auditquery/attribution_test.go`; the three that were expected failures failed before.
