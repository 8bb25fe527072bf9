# The procedure for a fork silently revived a revoked credential

A model tester found this on real processes, with a forked root and a restored operator directory.

**How it showed.** An approved order had revoked a credential on the lost branch. After the runbook's steps the credential signed again, and no command named it, in 2 of 2 runs.

**Cause.** `node restore-keys` compared only the revocations of single operators. The versions of a forked root's two bodies do not show that they conflict.

**Fix.** It also reads the revoked keys in the lost branch's body, and refuses until each credential with such a key is revoked again. A body of 82e9f125 has no such record, so each credential that it lacks and could have had counts.
It prints the settings, placements and credentials that only the lost branch has.

**What remains.** The credential signs on the kept branch from the fork until that revocation, as every undone change of a [fork](../docs/security.md#limits-without-a-fix) does. A setting that both branches have changed may not be printed.

**Tests.** `TestRevokingOrderOfADiscardedBranchIsListed` failed before, and the tester's script passes. `TestLostBranchNamesTheOrdersThatThePresentTopologyLacks` covers the printed orders.
