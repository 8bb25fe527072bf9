# A saturated client avoided healthy members

The simulator found it; [signer-selection.md](signer-selection.md#one-busy-client) has the seed and the numbers.

**Cause.** A backlog left 3 members with an excess latency of 90 ms. Only a new attempt can correct an excess quickly, and the client sent them none, although it had no spare credit.

**Fix.** A Schnorr flow that uses all of at least 16 credits ignores the excess of a member that has none of its attempts. Each reply then lowers the excess by 1/64.

**Cost.** A member that really is slow gets one attempt at a time from a saturated client. That was not measured on real processes.

**Not adopted.** Without the minimum of 16, each of 400 clients with one credit would ignore all latencies. A load that costs in proportion to the credits would spread a light client's requests across regions.

**Test.** `TestSaturatedClientUsesMembersThatWereSlowASecondAgo` was an expected failure.
