# An import under a rate limit stored no key for minutes

Model testers imported 1,000 keys with a limit of 20 requests per second. None was stored within 7 minutes. An [earlier fix](bug-import-stalls-in-lookups.md) had only kept the call from ending.

**Causes.** 192 lookups ran at once, and each call was repeated after 100 ms. A call that one member refuses has taken tokens there and on 3 others, so few calls got all that they needed.
No creation began before all 1,024 lookups of its batch had ended. The size of a call followed the profile's topology, which may lack the current limit.

**Fix.** Each key proceeds by itself, and lookups and creations take turns. The client paces its calls and reservations to the tokens of 5 of the 7 members, and runs no more requests than one second allows.
It fetches the topology before its first call to a group, and then once per minute while it imports.

**Result.** Those 1,000 keys take about 80 s, and 2,000 at a limit of 50 about 50 s.

**Cost.** The first import of a client takes a round trip more. Processes that share a credential still compete for its tokens.

**Tests.** `TestImportRunsNoMoreLookupsThanItsRateLimit` and `TestImportSizesItsCallsByTheCurrentRateLimit` fail without the fix.
