# The end of an outage gave one `overloaded`

A model found it: under the race detector, `TestStaleMemberReturnsIntoSigningSet` failed with 18 missed epochs, on one `overloaded` at 25 requests per second.
A shorter script with an outage of 3 s showed it in 1 of 5 runs. The refusal took 0 ms.

**Cause.** During an outage a client keeps 1 credit and 1 waiting request per flow, and sheds the rest. It keeps those limits until 4 signers have granted more, but the refusal became `overloaded`
at the first message of the fourth member. [An earlier fix](signing-policy.md#a-quorum-that-returns-too-late) covered only the requests that had begun before.

**Fix.** A request that a client sheds within 1.65 s of an outage, while the flow still has that 1 credit, gets `no_quorum`. The request is still refused: only the code changes.
The script then passed 14 of 14 runs, and its last refusal was at least 490 ms before the test saw the member as current. The test is unchanged.

**Rejected.** Letting those requests wait would give a returning group more backlog from every client; it was not built. Pausing the other members only after the catch-up passed 8 of 8 runs,
but a second model judged that test less strict, and the refusal a fault of the product.

**Cost.** If so many clients return that each is granted only 1 credit, they get `no_quorum` without a `retry_after_ms` for up to 1.65 s.

**Test.** `TestRequestThatAnOutageShedsIsNoOverload` fails without the fix.
