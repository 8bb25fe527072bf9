# One passive signing policy

## Problem

The coordinator had gained one rule per miss, and ranked signers by a sum of 11 weights. Three faults remained:

- **P6.** In a 3|4 split with a round trip of 50 ms it refused ECDSA requests. A stall marked all 4 signers as silent, and reports of an earlier split kept the only working set from being tried.
- **Corrupt signers.** One that omitted round 2 had 10 to 12 of 12 requests refused. Three with a wrong ψ cost 14 to 27 attempts per request.
- **Regions.** An avoided member's latency decayed to 0, so real requests explored the far region. A light client had a p99 of 61 to 138 ms where 14 is possible.

## Design

`signing/policy` is a state machine without timers or I/O. `coordinator` keeps the nonces, tickets and arithmetic, under one mutex and with one timer.
Sets are compared in order, without weights. One table holds the failures of members, pairs and sets, and a set inherits those of its subsets.
A member's claims mark only subsets that contain it. If every set has a failure, the one whose latest is oldest wins, which ends the effect of an earlier split.

It departs from the plan in three places. A member that has missed gets no attempt until it sends anything, which replaced the suspended queue. A refusal needs 825 ms of silence,
not the failover timeout, because an overloaded member is often 100 ms behind. Each late attempt may be hedged, not each request, so that a request passes 3 stopped members in 3 hedge delays.

## Rules and their cases

A rule can have several conditions. Each test marked * was seen to fail with its condition removed. The others are the rule's own tests.

| | rule | cases |
| --- | --- | --- |
| 1 | A member that has missed is probed, and gets no attempt until it answers. `routing` applies that to members too. | `TestEverySetOfThreeSilentMembers`* |
| 2 | A stall blames the links whose round is missing. | `TestClientSignsInEachPartitionAcrossALongRoundTrip`*, `TestStallAfterALateAcceptanceIsQueried`* |
| 3 | Failures are remembered for a period that doubles. | `TestSignerWithAFalseKeyRecordIsAvoided`* |
| 4 | ECDSA keeps its last set, and returns to it after another fails. | `TestThreeCorruptECDSASignersCauseNoRefusalOnceTheHonestSetIsFound`*, `TestClientReturnsToTheOnlyWorkingSetAfterAnAbort`* |
| 5 | A retry takes the set that failed longest ago, then the one with the fewest signers that have delayed it. | `TestSearchForAnHonestSetContinuesAcrossRequests`*, `TestOneUnidentifiedCorruptSignerIsLeftWithinThreeAttempts` |
| 6 | Members that claim an earlier epoch rank last. | `TestFalseRepliesCostOnlyTime`* |
| 7 | A member or set that has failed a request is asked again after a backoff. | `TestRefusedRequestCostsFewAttempts`* |
| 8 | Round trips come from probes, and do not decay. | `TestClientsUseTheNearestRegions`* |
| 9 | The excess over them decays, and a large one faster. | `TestSignersAreChosenByTailLatencyAndEqualOnesShareTheLoad`*, `TestSlowGroupRecoversUnderLoad`* |
| 10 | Unanswered attempts count as latency, and equal members rotate. | `TestClientKeepsItsSignersForASecondUnlessTheyAreLoaded`* |
| 11 | A late attempt is hedged if a credit is free and the budget pays. | `TestEverySetOfThreeSilentMembers`*, `TestAttemptIsLateOnlyAfterThoseBeforeIt`*, `TestLateAttemptIsHedgedOrReplaced`, `TestECDSAMissingAcceptanceIsHedgedEarly` |
| 12 | An attempt without progress is replaced, later if its signers may only be slow. | `TestMemberReplacesLostAttemptsThatHoldAllCredits`*, `TestSlowGroupRecoversUnderLoad`*, `TestRequestWithoutHedgesPassesThreeStoppedMembers`*, `TestAttemptsSurviveAPauseOfTheQuorum`* |
| 13 | No attempt starts that would miss its deadline. | `TestSlowGroupRecoversUnderLoad`* |
| 14 | Signers grant credits by cost. | the planted bugs `grant-unlimited-credits` and `weigh-member-as-client` |
| 15 | The queue starts cold keys and then the newest, and sheds a long backlog. | `TestNaiveClientsRecoverUnderLoad`*, `TestSlowGroupRecoversUnderLoad`*, `TestQueueStartsColdKeysAndThenTheNewest`* |
| 16 | A credential that is served less catches up. | `TestManyFlowsWaitOnlyWhileAnotherCredentialStarves` |
| 17 | A signer queues ECDSA sessions, runs fewer while they are slow, and joins one that a peer has admitted. | `TestSignersRunFewSessionsOfManyClientsAndWasteNone`, for the queue only |
| 18 | With one credit, no ticket is spent or issued. | `TestClientKeepsItsTicketsWhileItHasOneCredit` |
| 19 | A batch announces its size. | `TestBatchTakesTwoRoundTripsToTheNearestRegions`* |
| 20 | The refusal is `no_quorum` only if no set is responsive and has not failed. | `TestRefusal` |
| 21 | Without 4 signers an SDK asks a member, within its budget. | `TestFewSignaturesFallBackToTheMembersOfAGroupWithoutAQuorum`*, `TestUnconfirmedDenialFallsBackToAMember` |
| 22 | A call to a member gets a successor after a failure or 300 ms, and after `overloaded` at most two. | `TestRetryAndDenialScenarios` |
| 23 | A busy listener drops a connection that has waited 300 ms. | `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` |
| 24 | The API server refuses, before it verifies, if its connection or its queue has a backlog. | `TestConnectionWithABacklogIsRefusedUntilItIsDrained`, `TestFullCoordinatorRefusesAtOnce` |

**Gaps.** The last two conditions of rule 17 can be removed with the tests that were tried still passing; only [runs on real processes](admission.md#what-credits-needed) show them.
Rule 5, the newest-first order and the ban on hedges without a free credit fail table tests, but none of the load cases that were tried.

## In the simulator

Seed 1 of each case. Cells are p99 in ms from 2 s after the fault, and the failed requests of that second if there were any. "Before" is the coordinator of 5de5922.

| case | limit | before | after |
| --- | --- | --- | --- |
| regions: 400 light clients; after a partition; ECDSA | 20; 20; 45 | 68; 68; 121 | 16; 16; 32 |
| 1 signer omits round 2 | 100 | 96 of 119 failed | 27 |
| 3 signers alter ψ | 100 | 20 of 61 failed | 19 |
| ECDSA: pause; partition; surge from 400 clients | 100 | 57; 108; 51 | 20; 28; 38 |
| 1,000/s with 20 clients: kill, partition, pause, surge | 100 | 208, 98, 28, 104 | 65, 65, 81, 38 |
| members coordinate: kill, partition, pause, surge | 100 | 48, 60, 67, 38 | 33, 54, 65, 32 |

The ECDSA rows also have the new VOLE supply and stall reports. The slow group with 20 clients has the least margin: 7 other seeds gave 22 to 90 ms.
A kill with 400 clients fails before and after, since their handshakes alone take 1.4 s of each restarted member. The case has 120, which is 60 per CPU.

| wrong guess or failed variant | what happened |
| --- | --- |
| Round trips over a window of 1 s | Overload inflated them, and all members chose the same signers: p99 44 to 167 ms after a pause, against 36 to 144 with 10 s. |
| A shorter queue for every coordinator that sheds | Members' callers retry, so it raised their p99 to 77 to 152 ms. Only clients have it. |
| Shedding until half of the credits are free; shedding a member's backlog at 0.2 s | No gain. |
| A timeout blames its silent signers | After a partition, 3 healthy members stayed idle for 1.5 s. |
| The backlog is what delays recovery | Mostly not. A pause left an excess of hundreds of ms, which halved only in 10 s. Its faster decay alone took p99 from 28 to 169 ms to 30 to 46, and made the rule that ignored latencies under congestion unnecessary. |
| Every unexplained timeout doubles | A new client without hedges could not pass 3 paused members. A test on real processes found it. |

## On separate machines

`scripts/benchmark/regions.sh`: 7 virtual machines of 2 cores in regions of 3, 2 and 2, with round trips of 14, 66 and 54 ms added in user-space tunnels, and a client of 8 cores in the first.
Both versions ran in turn on the same machines, for 12 s per row with 30% ECDSA. **Each cell is one run**, unless it lists more. Nothing was refused or invalid. Cells are p99 in ms.

| load per client | Schnorr, 5de5922 | Schnorr | target | ECDSA, 5de5922 | ECDSA | target |
| --- | --- | --- | --- | --- | --- | --- |
| 250/s | 20.0 | 18.6 | 20 | 54 | 26.5 | 28 |
| 5/s | 61 | 17.2 | 20 | 86 | **36**; after 25 s of warm-up **31** | 28 |
| 1/s | 68 | 18.3 | 20 | 138 | **37** | 28 |
| 1 per minute | not run | **34** | 20 | not run | **39** | 28 |
| 100 concurrent requests for one key, slowest of each of 6 bursts | 24 to 203 | 23 to 27; the first **56** | 42 | 185 to 271 | 98 to 139 | |
| second region cut off | 81, 72 | 72, 73, **89** | 76 | 95, 99 | **123, 96, 96** | 90 |
| JSON through any member | 142 | 144 | | 206 | 158 | |
| Go and TypeScript at 100/s; at 5/s | | 19.1 and 18.6; 17.9 and 19.2 | within 2 | | 26.9 and 26.5; 31.9 and 33.7 | within 2 |

None of the misses was traced on those machines. These causes are from virtual time:

- An ECDSA request without tickets takes 30 ms instead of 15.5. That holds for a client's first two, and whenever more requests overlap than ever before. At 1 per minute most clients had sent fewer than three.
- Beyond 64 idle clients a signer sent no nonces after a refresh, which costs a second round trip. That rule is now gone, but the row of 1 per minute was not repeated.
- A new client's first burst needs round trips for credits and nonces. `SignBatch` announces its size and needs 2 instead of 4. The benchmark sends single requests.

`overload.sh` ran on machines of 8 cores, with 2 for the group and surges of 8 s. Cells are the mean goodput in percent of the capacity that the same clients had just measured under overload.

| | Ed25519, 5de5922 | Ed25519 | ECDSA, 5de5922 | ECDSA |
| --- | --- | --- | --- | --- |
| capacity per s, 1 client | 4,228, 3,981 | 3,983, 4,210, 4,286, 4,027 | 268 | 495, 432, 504 |
| twice that | 95, 98 | 111, 105, 96, 95 | 110 | **80**, 95, **88** |
| 10 times | 103, 108 | 122, **71**, 118, 119 | 108 | 91, 94, 110 |
| capacity per s, 400 clients | 2,572, 2,906 | 4,549, 2,715, 2,635, 2,675 | 92 | 270, 253, 364 |
| twice that | 109, 112 | 108, 105, 118, 130 | 200 | 94, **66** |
| 10 times | 90, 86 | **71**, 103, 116 | 312 | 99, **69** |
| 4 members paused for 3 s, 120 clients at 60%: refusals from 2 s later | 0, 0 | 0, 0, 0 | 0 | 0, 0 |
| the same, killed | 1,391, 578 | **6,348**; with rule 21's limit **655, 345** | 88 | **302**; with it **226** |

ECDSA's capacity rose with the VOLE supply, not with this policy. **Recovery from a kill of 4 members still takes about 3 s with 120 clients.** Before rule 21's limit every request of the outage went
to a surviving member, on the CPUs that the restart needed; on one machine that limit alone cut the late refusals from 1,775 to 3. Isolation was not run, because those machines had no packet filter.

## Size

**Both targets are missed.** `coordinator`, `policy` and `admission` have about 320 more lines than before: events, actions and probes cost more than the weights saved.
`count-signing-plane.sh` counts 134 constants, against 153 before and a target of 120. Giving members the client's minimum hedge delay, and failures a fixed period, each failed a test.

## A quorum that returns too late

Under the race detector `TestStaleMemberReturnsIntoSigningSet` failed in 2 of 4 runs with a few `overloaded`. Those requests had waited without a quorum, and the fourth member returned just
before their deadline. A request whose wait overlaps with 4 missing members now gets `no_quorum`, also after its fallback to a member. Three runs of the 42-epoch case then passed on a busy machine.
