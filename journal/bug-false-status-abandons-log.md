# Bug 5.5: one false status turns a replacement into an abandonment

A model found it by reading. With 3 current members reachable, a corrupt fourth claimed to be `unproven` and printed the remedy `node replace`.
The operator's ordinary replacement then gave up the node's log, which can undo acknowledged changes.

**Cause.** The command took the operator's intent from unverified statuses. The false claim cannot be told from a reboot beside 3 lost machines.

**Fix.** The command abandons a log only with `--abandon-log`, which the remedy prints, or if 4 members ask, one of which is honest.
Otherwise it gives the ordinary order, names the flag, and fails while the group waits. The flag still needs an asking member, and no contradiction.

**Cost.** A script that ends a restart check by replacements needs the flag. An operator who follows a corrupt member's remedy although the machines could return still gives up their logs.

**Test.** `TestOneFalseStatusTurnsNoReplacementIntoAnAbandonment`. No script shows the bug, because it needs a corrupt member.
