# A member that kept losing inbound packets delayed refresh

A model found it on real processes. Nodes 4 and 5 were stopped, and packets above 3,000 bytes to node 6 were dropped. It reconnected, heard its peers briefly and stalled again, while its own heartbeats arrived.
The 4 intact members refused most plans of 4, because they omitted node 6. Shares reached an age of 112 and 155 s at an interval of 90 s (P7).

**Cause.** A participant requires each live member that is stable. Only a restart or a silence made a member unstable, although a member also stops being live when it no longer hears the participant.

**Fix.** A member is also unstable for 10 s when it acknowledges this one again after a gap of 1.5 s. Only its own heartbeats to the participant decide that, so a corrupt leader gains no way to omit it (T4).
A first version used 1 s. A second model pointed out that a pause just below 1 s can cause such a gap.

**Result.** The oldest share was 71 and 74 s old in two runs of 170 s. The members logged 473 and 710 refusals of a plan without node 6, against 1,980 and 3,137 before.

**What remains.** Some plans are still refused, `member_omitted` is raised, and the leader changes about every 15 s while the fault lasts. The likely cause, which was not traced, is a link to a follower that carries only small messages for 10 s.
That follower cannot tell the fault from a leader that cuts its own link. Other intervals and larger groups of shards were not measured.

**Cost.** Such a member is left out of more refreshes, which then have 4 participants if 2 others are down. It is not elected while it is unstable.

**Test.** `TestFifthMemberWithInboundStallsDoesNotDelayRefresh` fails without the fix.
