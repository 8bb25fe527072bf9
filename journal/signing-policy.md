# One passive signing policy

[backlog-rule.md](backlog-rule.md) replaces parts of the rules 10 to 12, 14, 19 and 21 below.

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

A rule is a decision about time or load whose removal gives no wrong answer. Limits on memory, descriptors and unauthenticated CPU time are not rules, and neither are the
waits that prevent a wrong error. The table covers the whole plane: coordinator, signer, connections, member path and API server.

**The count of 25 depends on the grouping.** A row is one mechanism, and its conditions are separated by semicolons. The first table had 24 rows, and omitted the connections,
the supply of nonces and VOLEs, and the pacing of refusals. This one joins its rows on failures, on latency, on tickets and on the API port's backlog. Only one condition was deleted.

82 conditions were removed in turn with `go test -overlay`: 57 at a4e80ff, and the others at commits near it. Each case was seen to fail, and is listed in the order of the conditions.
A case marked † is a table or unit test that restates its condition. The others measure signatures, latency, attempts or refusals.

| | rule | cases that fail without it |
| --- | --- | --- |
| 1 | A member that has missed gets no attempt until it answers a probe; the same in `routing`; timeouts restart while 4 are silent; no probe waits behind another. | `TestEverySetOfThreeSilentMembers`; `TestUnresponsiveMemberGetsNoRequestUntilItAnswersAProbe`; `TestAttemptsSurviveAPauseOfTheQuorum`†; `TestProbeIsNotQueuedBehindAnUnansweredOne`† |
| 2 | A stall blames the links whose round is missing; only in the earliest round; an abort blames its suspects; a decline blames its sender. | `TestOneCorruptECDSASignerCausesNoRefusal`; `TestStallBlamesOnlyThePeersWhoseRoundIsMissing`†; `TestLastingFaultOfOneMemberDelaysFewRequests` for both |
| 3 | Sets with a recent failure rank last; for a period that doubles; a retry takes the set that failed longest ago; and then the signers that have delayed it least. | `TestSignerWithAFalseKeyRecordIsAvoided`; `TestLastingFaultOfOneMemberDelaysFewRequests`; `TestLightClientFindsTheOnlyHonestSetAcrossRequests`; `TestOneUnidentifiedCorruptSignerCostsAtMostTwoFailovers` |
| 4 | ECDSA keeps its last set; returns to it after another fails; and stays during a delay that is shorter than a round trip. | `TestThreeCorruptECDSASignersCauseNoRefusalOnceTheHonestSetIsFound`; `TestClientReturnsToTheOnlyWorkingSetAfterAnAbort`; `TestFirstAndOverlappingECDSARequestsTakeTheNearestRoundTrip` |
| 5 | At an epoch switch, members that are behind rank last; a retry has no backoff; a signer that is one epoch behind waits; a member uses the prepared nonces; a retry waits for all replies; a client discards outdated nonces. | `TestFalseRepliesCostOnlyTime`; `TestEpochSwitchNeverRefuses`; `TestSignerJustBehindWaitsAndUsesPreparedNonce` for both; `TestRetryAfterAnOutdatedNonceWaitsForAllReplies`†; `TestRetryAfterAnUnannouncedRefreshDiscardsTheOtherMembersNonces`† |
| 6 | A member or set that has failed is asked again after a backoff; and dialed again after one. | `TestRefusedRequestCostsFewAttempts`; `TestMemberThatIsDownIsDialedAFewTimesPerSecond` |
| 7 | Sets rank by round trip; plus an excess that decays; a large one faster; near members are equal. | `TestLightClientSignsInTheNearestRoundTrip`; `TestSlowSignerIsAvoidedAndRecovers`; `TestClientsUseAllMembersAgainAfterThreeRestartUnderLoad`; `TestSlowSignerIsAvoidedAndRecovers` |
| 8 | Unanswered attempts count as latency; equal members rotate; on a client once per second. | `TestClientKeepsItsSignersForASecondUnlessTheyAreLoaded` for all |
| 9 | A late attempt is hedged; if a credit is free; if the budget pays; earlier for a missing acceptance; later behind earlier attempts. | `TestEverySetOfThreeSilentMembers`; `TestWholeWindowLeavesSilentMembers`; `TestHedgesStopAtTheBudget`; `TestECDSAMissingAcceptanceIsHedgedEarly`; `TestAttemptIsLateOnlyAfterThoseBeforeIt`† |
| 10 | An attempt without progress is replaced; later if its signers may only be slow; twice as late each time; its outputs still count. | `TestMemberReplacesLostAttemptsThatHoldAllCredits`; `TestSignersThatBecomeSlowGetFewExtraAttempts` for both; `TestOutputsOfAReplacedAttemptAreCombined`† |
| 11 | A signer starts nothing after the deadline; a coordinator stops earlier by an attempt's duration. | `TestSignerStartsNoWorkAfterTheDeadline`; `TestWaitingRequestIsRefusedOnceAnAttemptWouldMissItsDeadline`† |
| 12 | Signers grant credits; by cost; an outage leaves one, and then half. | `TestOverloadKeepsTheSignersBusyAndRefusesEarly`; `TestNaiveClientsRecoverUnderLoad`; `TestOutageLeavesOneCredit`†; `TestClientUsesHalfOfEachGrantAfterAnOutage`† |
| 13 | A credential that is served less gets more credits; and delays the other. | `TestClientIsServedBesideAFloodFromManyClients` for both |
| 14 | The queue starts cold keys first; then the newest; sheds a long backlog; until half of the credits are free, on a member or after an outage; when full, it refuses before the credential is verified. | `TestFloodOnOneKeyRefusesNoRequestForAnother`; `TestSlowGroupRecoversUnderLoad` for three; `TestNaiveClientsWithoutADeadlineRecoverFromALongPause` |
| 15 | A signer queues ECDSA sessions; joins one that a peer has admitted; runs fewer while they are slow. | `TestSignersRunFewSessionsOfManyClientsAndWasteNone`; `TestCongestedClientLeavesSignersThatCannotReachEachOther`; **none** |
| 16 | Offers travel ahead: nonces before a pool is empty; in proportion to their use; earlier for a client; to idle clients too; at a bounded rate; in steps; spare tickets for distant signers; none with one credit. | `TestBusyClientRarelyWaitsForNoncesAcrossRefreshes` for both; **none**; `TestIdleClientAmongManySignsInOneRoundTripAfterRefreshes`; `TestNonceMemoryIsBounded`; `TestNewGenerationReachesManyClientsInSteps`†; `TestFirstAndOverlappingECDSARequestsTakeTheNearestRoundTrip`; `TestClientKeepsItsTicketsWhileItHasOneCredit`† |
| 17 | A batch announces its size; and keeps one window in flight. | `TestBatchTakesTwoRoundTripsToTheNearestRegions`; `TestBatchKeepsOneWindowInFlightAndStopsAtARefusal`† |
| 18 | The refusal is `no_quorum` only if no set is responsive and has not failed; the same in `routing`. | `TestMembersThatAnswerProbesAreOverloadedAndNotMissing`; `TestRetryAndDenialScenarios` |
| 19 | Without 4 signers an SDK asks a member; one request at a time until that succeeds. | `TestUnconfirmedDenialFallsBackToAMember`; `TestFewSignaturesFallBackToTheMembersOfAGroupWithoutAQuorum` |
| 20 | A call to a member gets a successor after 300 ms; within the budget; after `overloaded` at most two. | `TestRetryAndDenialScenarios`; `TestGroupThatSignsNothingGetsABoundedNumberOfExtraAttempts`; `TestRetryAndDenialScenarios` |
| 21 | The API port drops a handshake that has waited too long; and refuses such a request. | `TestNodeSignsAgainAfterAPauseUnderHTTP1Load`; `TestConnectionWithABacklogIsRefusedUntilItIsDrained`† |
| 22 | A flood of HTTP/1.1 refusals is delayed. | `TestClientsThatRetryAtOnceCauseFewRefusalsPerSecond` |
| 23 | A direct connection opens at the second signature; ends if its data stays unacknowledged; or after 30 s of silence. | `TestClientThatSignsOnceDoesNotDialEverySigner`; `TestConnectionWhoseDataStaysUnacknowledgedIsReplacedBeforeItsPingsExpire`; `TestSilentConnectionOutlastsAPauseAndIsThenClosed`† |
| 24 | Clients renew their connections in turn; within 10 s. | `TestClientsAreAskedToRenewInTurn`; `TestFullServerRenewsItsConnectionsTwiceWithinARefreshRequest`† |
| 25 | The stock of VOLEs follows the demand; has a reserve; uses OT when a batch is late; a signer without setups aborts if another set is likely to work. | `TestPoolDepthFollowsTheDemand`; `TestRestartedMemberRebuildsItsReserve`; `TestSilentHelperDelaysARequestOnlyUntilItsBatchIsLate`; `TestECDSAAvoidsMembersWithoutSetupsAfterAnyNumberOfAttempts` |

**What the removals showed.** Several conditions failed no test or only a table test, and got new cases. These are their figures:

| condition | with the condition | without it |
| --- | --- | --- |
| the blame for an abort; for a decline; the doubling | 11 to 13 failovers in 600 requests | 97; 330; 165 |
| the set that failed longest ago | 2 refusals until the honest set is found | 8 |
| more credits for a credential; the delay of the other | 4 of 667 requests refused beside a flood | 334; 274 |
| the early refill of nonces; the batch by use | 17 of 2,000 requests wait for a nonce | 30; 45 |

The model of the fairness case serves 16 starts per connection in turn. With one start per turn, 872 of 1,000 requests were refused in spite of the rule, and with 500 requests per second instead of 333, 191.

The preference for the newest claimed epoch was deleted: a coordinator that had missed a refresh sent the same messages without it. The refusal before verification was to be deleted too,
because real processes had shown no gain. Without it the long pause has a p99 of 160 ms instead of 89.

**Three conditions have no case that measures their effect**, and stay for the reasons given.

- The coordinator's margin before the deadline failed `TestSlowGroupRecoversUnderLoad` until the outputs of replaced attempts counted, among other changes. Three new cases did not separate it from the signer's check.
  It has a cost: after a pause of 1 s, the first replies raise the estimate, and about 85 of 100 waiting requests are refused although they had 650 ms left. It stays because the goodput on real processes was measured with it.
- Fewer ECDSA sessions while they are slow has only [runs on real processes](admission.md#what-credits-needed), which also changed the tickets.
- A client's earlier refill saves 5 of 22 waits, which is too few for a test.

**Not removed in turn:** a node's wait for its first dials, the wait for all replies before the retry of an outdated nonce, the interval between fallbacks, the dialer's test for a member that is down,
TypeScript's joining of concurrent ECDSA calls, and the other conditions of the VOLE supply. Only the cases that were likely to fail ran for each removal, not every load case.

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

The misses were [traced later](tail-latency.md). These causes are from virtual time:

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
| the same, killed | 1,391, 578 | **6,348**; with a limit on fallbacks **655, 345** | 88 | **302**; with it **226** |

ECDSA's capacity rose with the VOLE supply, not with this policy. **Recovery from a kill of 4 members still takes about 3 s with 120 clients.** Before that limit every request of the outage went
to a surviving member, on the CPUs that the restart needed; on one machine that limit alone cut the late refusals from 1,775 to 3. Isolation was not run, because those machines had no packet filter.

## Size

`coordinator`, `policy` and `admission` had about 320 more lines than before: events, actions and probes cost more than the weights saved. Giving members the client's minimum hedge delay,
and failures a fixed period, each failed a test. [signing-plane-size.md](signing-plane-size.md#the-size-after-the-policy) has the present counts.

## A quorum that returns too late

Under the race detector `TestStaleMemberReturnsIntoSigningSet` failed in 2 of 4 runs with a few `overloaded`. Those requests had waited without a quorum, and the fourth member returned just
before their deadline. A request whose wait overlaps with 4 missing members now gets `no_quorum`, also after its fallback to a member. Three runs of the 42-epoch case then passed on a busy machine.
