# A signing request for another tenant's key has no audit line

A model tester found it on real processes. Another model fixed it.

**How it showed.** `dilmun sign` with a credential of another namespace left no line on any node. The same request through the agent did.

**Cause.** Only signers wrote `sign` lines, and a coordinating member denies such a request before it asks one. The same held for an unknown key.

**Fix.** That member writes the line itself. Leaving the denial to the signers would have made it depend on a quorum.
A refusal before the rate limit, such as one for a missing role, has no line on either route, because nothing would bound those lines.

**Cost.** One line per denial.

**Test.** `TestMemberAuditsTheSignaturesThatItDeniesAsACoordinator` failed before.
