# A real conflict counted as refuted

A model tester found it by reading the [rule for reported conflicts](bug-conflict-report-cancels-delays.md), and showed it on real processes. A second model reviewed the fix. No release had the rule.

**How it showed.** One member was restored unnoticed, and the log forked. One branch acknowledged `CancelDeletion`. On the other, the operator replaced two unreachable members of the first branch.
When its third member returned, `log_conflict` was raised, but the deletion completed. An owner recovery did the same in the state machine's test.

**Cause.** Each tick without a conflict cleared `Conflict.Renewed`. The two new machines then counted among the 6 members that refute a conflict, although their seats had acknowledged the cancellation.

**Fix.** Only a tick with the reports of all 7 seats clears it. An honest holder of another branch has not reported since the fork, so the set has every renewal since then.

**Cost.** After a rejoin or a replacement beside an absent member, a false claim is not refuted before that member returns.

**Tests.** The case "2 members rejoin while the last holder of the other branch is absent" of `TestUnrefutedConflictSuspendsEachDelayUntilAnOrderCancelsIt` failed before.

## A refuted conflict hid the next one

The same reading found this, a second model reviewed the fix, and only the state machine's tests showed it. A report suspended the delays only if erasure was not yet held, and the hold outlasts a refutation.
After one false claim, a real fork thus suspended nothing until `fleet resume-erasure`. Release 82e9f125 had that fault for the delays that began after the first report.

The first fix ended a conflict once it was refuted and no longer reported. A second fork during the first still suspended nothing; [that was fixed next](bug-second-fork-suspends-nothing.md).

`TestConflictAfterARefutedOneSuspendsALaterDeletion` and the case "an earlier conflict was refuted" failed before.
