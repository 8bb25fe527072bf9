# CI on slow hosts

**Problem.** Eleven different tests had failed CI. The errors that were kept are `overloaded` and `no_quorum`. The clusters of `./test` shared all cores with
each other and with the simulator, and the run with the race detector asserted deadlines of code that it makes about 10 times as slow.

| option | result |
| --- | --- |
| Repeat a failed test | Rejected: it hides the product's false refusals. |
| Scale the product's timeouts under the race detector | Rejected: that is a test-only path in the server, and about 100 constants. |
| An exception in each test that has failed | That was the practice. Each exception came one refused commit late. |
| Repeat refused calls in the tests' client | It covers neither the CLI nor the tests that expect a refusal, which would each wait for the whole timeout. |
| **Own cores for each cluster, and one rule for the race detector** | Chosen. |

`scripts/test.sh` runs the CPU-bound packages, then the other libraries, then each package of real processes alone. `processtest.CorePool` binds each cluster to 5 cores, or to 4 with the race detector.
At load averages of 60 to 100 on 32 cores, none of the 164 tests of `./test` was inconclusive with the race detector, in one run with 5 cores each.
`racereport` fails on a data race, a crash, or any failure that is not a refusal or a late answer, and bounds the share of those.
Its cost is that a test that ends with a refusal does not reach its later assertions in that run. The run without the race detector has them all.

`TestRestoredKeystoreBesideCurrentDirectory` then failed CI with the race detector, after 78 s, and the kept output had only the nodes' logs. **Its cause is not known.** It passed 36 runs with the race detector, 24 of them on 2 cores,
and about 50 with random pauses of its nodes, in which only a refusal failed it. The wrong guess was a wait of 60 s: a test's time includes its wait for cores. The likely cause is a refusal in its load, which `racereport` did not recognize in a history.
Most of the suite with random pauses of up to 2.4 s (147 tests passed, 29 failed) showed three more such forms. `racereport` now recognizes them, and prints a test's failures last.

## Provoked failures

A model ran 3 to 6 clusters at once on 4 cores, and others at idle priority beside a load average of 100 to 350. That covered `./test` once with the race detector and twice without, except for a few tests that the runs' timeouts ended, `./cmd/dilmun` twice, and the real-time packages once with the race detector.
It found no data race and no wrong result. Most failures were refusals and late answers. Of the others, these are fixed:

| failure | cause | change |
| --- | --- | --- |
| A copy of a node's disk met a missing file: in 1 of 350 copies after a creation, and in 4 of 57 runs of the memory tests. | A node that the tests took for idle still renames and removes files. `TestRestoredKeystoreBesideCurrentDirectory` makes such a copy, so this is a second possible cause of its failure. | The node is paused during a copy or a search. |
| `TestRootAcceptsOneOfTwoEnrollments`: a healthy root "lacks 4 current members". | **The product's.** `Deliver` polled a complete group during its wait for the other members, and a concurrent order then undid the completion. The cause comes from reading; a test with scripted receipts fails without the fix. | A receipt that would undo the completion is dropped. |
| `TestReversalThatDisplacesTheFourthShareCanBeUndone`: three nodes reached no repair. | The test removed their snapshots with their shard files, and a late rotation had made the peers' snapshots newer. Two more refreshes at that point gave the same failure, and none with the change. | The snapshots stay. |
| A refusal failed the run with the race detector. | It came through a JSON client, in place of an expected message, or as `no_capacity` in the model of names. Reading found the same for Connect clients, released binaries and the passkey page. | `racereport` or the test names its code. |
| A node was unready before its certificate had expired. | It was starved. | The test waits for the expiry. |

The wrong guess was that a paused node can still sign for a moment: the injector already waits until every thread has stopped.

These failed only under that contention, and are unchanged: `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` in both runs, and with the race detector `TestFallbackAsksAMemberThatAnswersFirst` once, which `racereport` counts as a failure.
The plain step asserts every deadline, so a host that stalls for 2 s still fails it.

## The time of CI

A test whose subtests start the clusters was not itself parallel, so nine of them, and one that waits a minute, ran one at a time before all others. That was 328 of the 627 s of `./test`.
The wrong guess was that the cores per cluster bound the time; 2 cores with the race detector changed nothing while that phase lasted.

With the race detector, `./test` used 1.7 of each cluster's 4.6 cores, and none of its 183 tests was inconclusive. With 3 cores a new cluster refused 8 of its first 30 signatures, so it keeps 4. Its profile is flat, so leaving the curve arithmetic uninstrumented would gain little.
The linter and the race detector's CPU-bound packages then ran at low priority beside the end-to-end steps, which have two sets of cores.

Ed25519 verification was 52% of a sample of the simulator's profile. `roster.Key.Verify` now remembers its last valid signatures, which also serves a node. Three scenarios took 4.3 s instead of 4.8, in one run each; the whole suite was not compared.
A process shares that memory, so the simulator's members and the clients of one `bench` verify less than separate ones would.

## A host that withholds CPU time

**Problem.** With all 32 cores busy, the host withheld 30 to 60% of the CPU time, from every core alike. At 40%, a real-time thread that slept for 2 ms woke within 17 ms in 99% of 2,050 cases, and always within 31 ms.
So such a host makes everything up to 2.5 times as slow, but caused no stall in that sample. CI itself kept all cores busy while its two end-to-end lanes and the race detector's clusters ran: the planted bugs, the linter and the release build ran beside them at the lowest priority, which the host does not see.

| option | result |
| --- | --- |
| **Run the CPU-bound steps first, and compile the later tests with them** | Chosen. To win the time back, the real-time packages now run beside the two lanes, on their own cores. |
| **Run the tests that need a minimum throughput alone** | Chosen for the two that failed below. They add about 20 s by estimate. |
| **Check several planted bugs at once** | Chosen. 23 of 36 show within 12 seeds or in a scripted test, and each had started 32 seeds. |
| Virtual time for the tests of the API servers | Not built. `testing/synctest` does not advance its clock while a goroutine reads a socket, and the SDK, the listener and the direct connections need real TCP sockets. The test of a NAT needs the kernel's retransmission timer. |
| Start fewer clusters while the host withholds time | Not built: the time of CI would depend on the host without a bound. |

A model ran `./test` without ECDSA as 3 clusters at once on 5 cores, and `./cmd/dilmun` as 2 on 4 cores, beside other tests and with 10 to 40% withheld. Apart from true regressions, 3 of their 248 tests failed:

| test | failure | change |
| --- | --- | --- |
| `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` | 145 of 2,400 requests got an answer. | It runs alone. Its load generator had also taken the cores of other tests' clusters. |
| `TestConcurrentBulkCreationsWaitForEachOther` | One of 60 creations got no batch within the SDK's 20 s. | It runs alone. **The cause remains:** members admit whichever batch arrives when there is room, so a creation can lose every time while others proceed. |
| `TestNewMachinesTakeTheNamesOfALostGroup` | The eleventh lookup got `overloaded`, with 14 nodes on less than 2 cores. | None. |

`TestCallSucceedsAfterANATHasForgottenEveryConnection` passed 250 of 250 runs, 10 at once on the same 5 cores, in at most 1.6 s, and `TestAnyNodeServesAnyKeyInEveryProtocol` 60 of 60. Their earlier failures were **not reproduced**, and they are unchanged.

A second run, with 4 clusters on 5 cores at load averages of 200 to 320, failed two traces by refusals and late answers, the first test above, and `TestSecondMoveOfTheRootUnitesAHandoverAndAConflictingBody`, whose second group changed its leader repeatedly while the order was drafted. Those are unchanged.
At that load, other models saw one failure each of `TestOrderUnitesThreeMembersWhoseBodyConflictsWithAHandover` and `TestWipedMembersDoNotDenyAKey`.

Three faults of CI did not depend on the host alone:

| fault | cause | change |
| --- | --- | --- |
| `TestECDSAConcurrentSigningAndRefresh` failed after 671 s with the race detector. | It had real deadlines, among the packages that are taken to have none. | It has a virtual clock and real workers, and took 23 s. |
| Two planted bugs showed their expected violation in none of about 150 seeds each. | Another rule of P4 reports them first, so the search ends by chance, at another seed after each commit. | Scripted tests show the same violations in seconds. |
| A new test of 2,048 imports had not ended after 1,600 s of CPU time with the race detector. | The detector's cost. | That case runs only without it. |

`racereport` also printed every skipped test of a failed package, which buried the failure. **The whole of `.ci/run` was not timed on an idle machine after these changes.**

## Two false refusals of the product

**Slow requests shortened later deadlines.** A coordinator started no attempt within 1.5 times its mean latency of the deadline. After 30 requests of 280 ms, an idle
group therefore refused one whose signers resumed 0.3 s before the deadline. The margin now applies only while a request of the same flow waits for a credit, because only then does a late attempt cost another its turn.

**A stalled disk looked like a lost member.** Control heartbeats wait for the disk, so a change got `no_quorum` after a stall of 2 s. Counting every connected peer would have delayed
the true `no_quorum` beside paused members from 1.5 s to 5 s. The transport now sends its own heartbeat every second, and no longer only on idle links. A peer whose transport answers
while its control plane does not is awaited for up to 10 s. A second model reviewed both rules.

The SDK still gave up after 2 s: a member's answer to its probe counted the stalled peer as lost, and so said that it did not serve. Whether that preceded the end of the stall depended on the phase of the probes.
`TestChangeWaitsForAFrozenDiskOfTheFourthMember` failed 8 of 30 runs. The answer now counts stalled peers, as the request does, and 30 of 30 passed.

## The pause under HTTP/1.1 load

`TestNodeSignsAgainAfterAPauseUnderHTTP1Load` passed 5 of 5 runs on 3 cores, and failed 3 of 5 beside one busy loop. With one CPU for the node and half the load, it passed 4 of 4 beside one loop, and 2 of 4 beside three.
Other tests used those cores too. The requests that it misses wait for a handshake until their timeout, as in [any flood of dials](bug-http1-flood.md).

**It no longer caught its bug.** A node that served handshakes oldest first passed in both forms, 3 of 3 runs each, and so did one that also served clients that had left. The budget now allows 667 handshakes per CPU and second, and the load is 600.
More load would need more cores. `TestEveryRequestSucceedsAgainAfterAPauseUnderHTTP1Load` lowers the budget of a listener to 25 instead, and requires every request. Those two faults fail 46 and 47 of its 50 requests,
and it passed 16 of 16 runs, 8 at once with the race detector beside 3 busy loops on 3 cores. Its first form passed with both faults: with instant responses, one connection served the whole load.

## Further provoked runs

All were on 3 cores.

| test | runs | result |
| --- | --- | --- |
| `TestLargestBatchSucceedsWhole`, without its repetition and with ECDSA | 8 with 2 clusters at once; 8 with 4 clusters and 3 busy loops | All passed; 2 got `overloaded` for the first batch at its deadline. CI gives a cluster about 10 times the CPU time of the second case. With the race detector it was inconclusive in its one run, so that run may not reach its later batches. |
| `TestNodeReopensNoLogWhileACopyOverwritesTheOther` | 94 with 4 or 5 clusters at once, 40 of them with creations during the copy | All passed. Its earlier failure was **not reproduced**. |
| `TestRefreshWaitsForASlowFifthMember` | 60 seeds | All passed. |
| `TestSlowGroupRecoversUnderLoad/20-partition` | 18 seeds | 3 failed, by [a bug](bug-slow-group-recovers-late.md). The simulator is deterministic, so only a new commit can change the result of seed 1. |
