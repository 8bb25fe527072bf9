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
