# Bug 3.6: `fleet submit` repeats none of an order's checks

Models found it on real processes. After a change between proposal and submission, `declare-lost` and `retire-ca` took effect against a running node,
a replacement without `--force` stopped a group, and a late withdrawal was reported as in effect. A withdrawal also ended `declare-lost`, unseen by the approvers.

**Cause.** The checks belonged to the commands that propose. `node replace` cleared the declaration, and recorded it nowhere.

**Fix.** `fleet submit` derives the checks from the differences between base and draft, and runs them before it saves anything, so the approvals stay valid after a refusal.
It also checks that the group still asks for an abandonment. The manifest records that the former machine was declared lost; a withdrawal declares it again, which the approvers see.
If a withdrawal does come too late, `node replace` with the same request enrolls the new machine again without a second replacement.

**Cost.** A submission can wait as long as the proposal did. A waiting `--force` proposal of an earlier release must be proposed again.

**Tests.** `TestSubmitRefusesAnOrderAgainstANodeThatHasReturned`, `TestSubmitRepeatsTheChecksOfAReplacement` and `TestWithdrawalRestoresTheSeatAlsoFromABackup` failed with the checks disabled.
The four scripts and their controls passed once each. No test covers the refused abandonment, or the enrollment after a late withdrawal.

## Saved orders, `retire-ca` and a second adoption

Models found these by reading.

- `fleet push`, or the next order, sent a saved order without its checks. They now run for each group of which 4 members answer and none has the order. The opposite order ends a refusal.
  With fewer answers the order may be long confirmed, and one stale node could block every push. A revocation or a recovery order skips the checks too, because it must not wait.
  The check of an abandonment is not repeated, because no order removes a saved one.
- `retire-ca` passed a node whose API port it could not reach. It now asks the peers, as `declare-lost` does, which can take 5 s.
- Approvers saw a second `adopt-state` for a seat as changed fields, without the warning.

`TestChecksOfAnOrderFindARunningNode` failed with either of the first two checks disabled, and `TestDescriptionWarnsOfASecondAdoption` without the sentence. No test covers a saved replacement.

**A saved `retire-ca`.** A model showed on real processes that it skipped its check with all 7 nodes running. If 4 had the old certificate, they counted as silent, and did not sign after a restart.
A following `replace-ca` skipped the check too.

## Few answers, and urgent orders

A saved `retire-ca` got no answer from the nodes that it cuts off, so 4 of them skipped its check. A following `replace-ca` skipped it too.
With fewer than 4 answers, the checks now run unless an answering node of any group has the order. `TestSavedRetirementCutsOffNoMajority` failed before that.
So a saved replacement for a group without a quorum needs its own command with `--force`, or a withdrawal.

No fix remains for a revocation or a recovery order, and a reviewing model checked this argument. Waiting lets corrupt peers block a revocation, and a recovery order may be what the check waits for.
Undoing the saved order lets a thief cancel a `declare-lost` by running the stolen node. A branch without it conflicts with silent holders, and any holder passes it on unchecked.
