# A second fork suspended no deletion or recovery

A model tester found it by reading the [fix for a refuted conflict](bug-real-conflict-counts-as-refuted.md). Only tests of the state machine showed it. A second model reviewed the new rule.

**How it showed.** While a conflict was unrefuted or still reported, or while a recovery order awaited seats, a later deletion completed despite a further report. The new branch may have acknowledged its cancellation.

**Cause.** Only the first report of a conflict suspended the delays, so that a false claim could not stop a repeated deletion. A member also stored no further claim while erasure was held, so one that halted the log was never reported.

| option | verdict |
| --- | --- |
| Suspend again for each new reporter | No. The same honest members report both forks. |
| Name the claimants in a report | No. One seat can be on the other branch of both. |
| Suspend at every report | No. A continuous false claim beside 7 members would suspend in every tick, and each new deletion would restart the refutation. |
| Suspend at every report, unless it continues a conflict and its own tick has 6 followers | **Chosen.** The next tick needs 6 too, because a leader can join a report with older ones. |

A member now stores each new claimant until a later tick reports a conflict.

**A wrong first attempt.** Every tick after a report needed 6 followers. That suspended a deletion that began after the last report, and `TestDeletionBeforeARestoreErasesNoKeyOfTheOtherBranch` failed.

**Cost.** Beside fewer than 6 members, a claim suspends each delay for as long as it lasts, and `resume-erasure` then cancels it. That includes an abandoned member that returns with its branch. A wrong cancellation loses no key.

**Tests.** `TestSecondForkSuspendsALaterDelay` failed before. `groupstate/secondfork_test.go` also covers an awaited order and a continuous false claim. Three tests had [required the bug](test-changes.md). No test has a second claim that halts the log.
