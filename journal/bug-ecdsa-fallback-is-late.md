# A client that reaches an isolated member is refused ECDSA

A model found it on real processes. A client reached 4 members, and one of them lost its peers. At 10 requests per second, 12 and 35 of about 130 got `no_quorum` or `overloaded`.
Of 4 later runs, one had 28 refusals and the others none.

**Cause.** All 4 members answer the client, so each request tries that set, and holds a credit for half of its timeout before it may ask a member.
At first only one fallback runs at a time, so the others can miss their deadline. Why the refusals lasted several seconds on real processes is not traced.

**Attempt.** A request asked a member at once if each reachable set had a link that was reported as silent. In virtual time that took the refusals from 7 to 0, and 3 real runs had none.
But 3 of 4 runs pass without it too. It was not kept: by reading, one false report beside exactly 4 live members would abandon attempts that can succeed, and move their load to the members at 4 times the cost.
It was not run against the overload and recovery tests.

**Fix.** A request now [keeps its direct attempts](bug-catch-up-waits-for-stopped-peers.md) during the fallback. So the attempt above abandons nothing, and is kept. A false report beside exactly 4 live members still adds load, which the budget bounds.

**Test.** `TestClientSignsECDSAThroughAMemberBesideAnIsolatedSigner` failed before. Without CPU costs it needs bursts of 10 and a round trip of 100 ms. The fix was not run against this case on real processes.
