# Concurrent bulk creations failed

A run of the [whole fleet](where-the-time-goes.md#concurrent-bulk-creations) showed it, and a model tester reproduced it on 82e9f125.

**How it showed.** 40 clients each created 96 keys with a request ID, on 2 groups with shards of 16 keys and 4 cores. 29 to 34 failed. With one group 35 failed, most with `no_capacity` while all 7 members ran.

**Causes.**

1. A batch that waits for key generation is late after 300 ms, so each of 4 nested calls widened to 7 members: the client asked the home, each of those the next group, each of those its endorsers, and each of those the home again.
2. A refused write was repeated every 250 ms, and a refused batch every 100 ms.
3. One late heartbeat made the leader reject every waiting creation, and made members report that their group cannot generate keys.
4. A batch gave up after 20 s without a success of its client, although the group answered that it was busy. A client with a fortieth of a group waits that long.

**Fixes.**

1. The SDK follows the route itself (`placement/referral.go`). With the header `Dilmun-Referrals`, a member decides later steps only in its own group, and refers the client to any other.
   Its remaining nested calls read decided steps or collect signatures, so none waits for key generation. The home's attestations serve its endorsers as the proof, so they ask nobody.
   A call that does nest, for a client without the header, asks one more member per doubling of its age.
2. The delay after `overloaded` doubles up to 4 s, with jitter, and ends when the log has decided. A member that has answered `overloaded` counts as alive.
3. Creations wait for a member that is connected and was live within 10 s, or was live within 2 s. With 4 s, `TestCreationAvoidsGroupsWithoutSpareKeysOrQuorum` got its refusal after 2.4 s; `TestCreationGetsNoCapacitySoonAfterAMemberIsKilled` shows that on virtual time.
4. A batch of a bulk creation is repeated for up to 5 minutes while its group answers `overloaded`.

| 40 clients | failed | seconds | calls per shard |
| --- | --- | --- | --- |
| 2 groups, before | 29 | 82 | 1,844 |
| 2 groups, after | 0 | 23 | 65 |
| the same, 3 runs beside other tests on those cores | 0, 0, 0 | 34, 40, 70 | 74, 79, 97 |
| 1 group, likewise | 0, 0, 0 | 25, 38, 39 | 13, 14, 15 |

The fixes were measured only together. 40 groups were not run.

**What failed.** A proof in `DecideStepRequest` would help clients without the header too, but released nodes refuse unknown fields.
A doubling delay alone had [not helped](where-the-time-goes.md#concurrent-bulk-creations). It also made a write miss busy members, and report `no_quorum` in 8% of a test's runs, until it asked each member before any twice.
A referral at every pass would lead a client in a cycle if a route returns to a group, so later referrals point at the route's end.

**Costs.** `no_capacity` comes up to 10 s later just after a member has stopped. A creation that leaves its home takes the client one more round trip. Released SDKs and JSON clients still cause nested calls.

**Review.** A second model accepted the design. It found no loss or wrong answer, because keys are attested only by members that have followed the route from its home.

**Tests.** `TestNoMemberWaitsForTheBatchOfAnotherGroup`, `TestWaitingCreationsOutlastLateHeartbeats`, `TestMemberWithLateHeartbeatsTakesPartInKeyGeneration`, `TestRefusedWriteBacksOffUntilItsDecision`,
`TestCostlyWriteAsksOneMoreMemberPerDoublingOfItsAge` and `TestBatchWithoutASuccessIsRepeatedWhileItsGroupIsBusy`.
