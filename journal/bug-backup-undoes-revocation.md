# Orders from a backup undid a revocation, and dropped a group

A model tester found both faults of this page with real processes.

**How it showed.** After `node set-address --root 0` for 4 members from a restored operator directory, all nodes adopted its topology. A revoked credential signed again, or an added group's keys got `key_not_found`.

**Cause.** Nodes compared only version numbers across terms, and each such order raised the number.

**Fix.** [A term names what it supersedes](superseded-terms.md), and nodes compare credentials and groups. A second move compared credentials by ID alone, so it could also give a revoked key back under an ID that had been added again.

**Cost.** The operators repeat the refused orders. The topology has schema 4, and grows by about 35 bytes per move of the root.

**Tests.** `TestOrdersOfABackupUndoNoRevocationAndDropNoGroup`, the tests in `topology/history_test.go`, `TestLogTakesNoTermThatUndoesARevocation` and
`TestBackupContinuesAfterMembersWithoutAQuorumHaveRefusedItsTerms`.

## A revocation skipped a group that had keys

After the root had moved to group 1 and back while group 0 was down, group 0 still listed group 1 as unstarted, so a revocation succeeded without it.
The log assumed all starts only when the root's group changed. From format 6 it does so in each new term (`TestRootThatMissedATermAssumesThatEveryGroupHasStarted`).
The cost: after any `--root`, a revocation also waits for a group that has never run.
