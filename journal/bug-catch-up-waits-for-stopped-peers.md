# A catch-up waited for each peer that had just stopped

A model found it: `TestStaleMemberReturnsIntoSigningSet` failed 4 of 7 runs on a busy machine, with `no_quorum` beside 4 running members.

**Cause.** The member asked another peer for each page. A paused peer counts as reachable for 1 s, and each request to it cost a timeout of 500 ms.
In traces, that was 0.5 s of 1.1 s with 18 missed epochs, and 1.04 s of 1.9 s with 42. The timeout also grew with the member's own verification of the last page, to 1.1 s on starved CPUs.
Earlier work had looked only at [the CPU time](catch-up-cost.md).

**Fix.** A source is asked again if its page was full, had only new entries, arrived within 250 ms, and is stored. The timeout then follows that arrival.
Otherwise, among the peers with the fewest failures, one that has missed a heartbeat is asked last. A second model reviewed the design.

**Tests.** `TestOnlyAFastSourceOfStoredFullPagesIsAskedAgain` and `TestPeerThatMissedAHeartbeatIsAskedLast`.

**Cost.** One peer serves the whole backlog. One corrupt member can hold a catch-up at 4 pages per second, which took 3 before.

**What remains.** A source that stops still costs one timeout, and 42 epochs need 0.9 s of CPU time. Two such catch-ups took 1.3 s, and a request has 1.75 s. So the fault test can still fail on starved CPUs.

## It failed again on idle cores

With 42 missed epochs, one of 6 runs refused one request. In 10 traced runs on 3 cores, the catch-up took 0.3 s, or 0.8 s in the 3 whose first source had probably just been paused.
A request that has waited for 0.875 s then gives up its own attempts, and falls back to a member. That member must first find the paused peers itself, which took 0.3 to 0.45 s.

The first guess was that the fallback asked the paused members. It did, and no longer does (`TestFallbackAsksAMemberThatAnswersFirst`), but 1 of 14 runs on 3 cores still failed.

**Fix.** The request keeps its direct attempts during the fallback, and takes the first signature of either path (`TestRequestKeepsItsAttemptsDuringItsFallback`). It is then signed as soon as the catch-up ends.

With that alone, 9 of 9 runs passed on 4 shared cores. With three clusters and other tests on those cores, 2 of 12 failed, whose catch-ups took 1.7 and 1.9 s.
So the first fetch of a process is now also hedged, after 100 ms and up to 3 times (`TestOnlyTheFirstFetchOfABacklogIsHedged`). That costs at most 3 pages of 256 kB.
