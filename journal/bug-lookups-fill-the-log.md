# Bug 1.9, the rest: lookups of unused labels fill the log

A model found it, a model fixed it, and another reviewed the design.

**Cause.** The log decided each lookup of an unused label, so the role `read` could add entries at will.

**Fix.** From log format 4 on, the log never decides a lookup. A node answers `key_not_found` once 4 serving members attest that they lack the step.
They meet the 4 members that acknowledged any key of that label. The node asks them even if its own state lacks the label, because it may lag.

**Cost.** A lookup that finds nothing takes 4 more calls for each node that the client asks, and each counts toward the credential's rate limit on its node.
If one of a creation's 4 acknowledgers is corrupt and the other 3 members lag, a lookup can miss the key, as `GetKey` can.

**Tests.** `TestLookupOfAnUnusedLabelWritesToNoLog` and `TestThreeLaggingMembersHideNoLabel` failed without the fix.

**A tester's find in this fix.** Another model showed that 40 lookups per second exhausted a rate limit of 100, because each member's confirmation was charged as a request.
Queries between nodes now have a bucket of their own, 28 times as large. Omitting the confirmation for an SDK was rejected: a single lagging member would then deny a label.
`TestLookupCountsOnceTowardTheRateLimit` failed without the fix.
