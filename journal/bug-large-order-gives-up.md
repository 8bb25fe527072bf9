# A large order failed while its members were parsing it

`TestOneClientPushesSeveralPartsOfTheLargestSize` failed now and then under the race detector, and a model traced it.

**Cause.** A member's control plane parses a logged topology several times, and gives no receipt meanwhile. For an import of 2 MiB on slow CPUs, that outlasted the client's 1.75 s.
`PushTopology` took one round with fewer than 4 receipts for a missing quorum.

**Fix.** For a document above 256 KiB it asks again after a slow round, for up to 60 s instead of 20. The test is unchanged.

**Cost.** Such an order to a paused or unreachable group fails only after 60 s. The parsing still stalls slow members, and can cause elections.

**Test.** `TestLargeOrderWaitsForBusyMembers` fails without the fix.
