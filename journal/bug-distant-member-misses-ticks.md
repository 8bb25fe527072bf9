# A distant member was in no tick

A model tester found it on real processes. A member with a round trip of 1 s stayed `current`, but no log was compacted, and the followers kept replacing the leader for omitting it. Three such members could postpone erasure.

**Cause.** The leader closed a tick 600 ms after its request, and a later report names an earlier tick.

**Fix.** If the last tick lacks a member that has not just been silent, the next one waits for 3 of that member's round trips, up to a round trip of 5 s. Meanwhile the leader asks the others again, so their clocks are no older. No rule of the log changed.

| option | result |
| --- | --- |
| Ask a distant member earlier | It cannot answer before it has applied the last tick, so that fails with short tick periods. |
| Wait in every tick | It delays each tick beside one slow or corrupt member, and a new leader's first refresh. |
| Wait after each omission | Beside a fifth member with recurring silences, 30 exchanges failed in a test that allows 29. |
| Wait after the omission of a stable member (chosen) | Such a member is in every second tick. A healthy group is unchanged. |

**Cost.** Beside such a member every second tick is up to 15 s later. That time can count as an outage, and so lengthen a deletion's delay.

**Test.** `TestDistantMembersDelayNoCompaction` failed before.
