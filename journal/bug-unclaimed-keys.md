# A slow client created a batch in two groups

A saturated client had left 24% more keys than it returned. A model tester traced it with a client that ran for 10 ms in every 700: 1,024 keys were returned, and 1,152 stored.

**Cause.** The client took its own delay for the members' silence, and reported `no_quorum` with an unknown outcome. It then sent the batch with another `home_group`, which makes another name. Both groups created it.

**Fix.** The client probes the groups in turn, and sends the batch only to the first of which 4 members serve. That home never changes. A false `no_quorum` of a probe is harmless.
The first idea was to move a batch only if `mayBeAdmitted` is false. But a paused or partitioned group may have admitted any request, so a new client could never have passed one over.

**Cost.** With several groups, a batch without a name or group takes 4 probes and one more round trip. If its home fails after the probes, a single creation fails with an unknown outcome,
and a bulk creation waits for that group until no batch has succeeded for 20 s. Before, both moved on.

**Test.** `TestCreationKeepsItsHomeAfterAnUnknownOutcome` fails without the fix.
