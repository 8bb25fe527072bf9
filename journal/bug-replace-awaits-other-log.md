# `node replace` fails with `no_quorum` just after several failures

A model saw `TestReplacementsEndTheWaitForThreeRestoredKeystores` fail once in 4 runs. The second of three replacements, given within 1 s of the failures, waited for a quorum that needed the third.

**Cause,** inferred from the logs and not reproduced. The command waited until the members agreed on the replaced node only. A peer's last heartbeat still showed the third node as `current`, so its log did not count as awaited.

**Fix.** It waits until they agree on every member. A false contradiction about any member now delays the command by the same timeout.

**Test.** `TestReplacementAwaitsAgreementOnEveryAwaitedLog` covers the new condition, but not the race.
