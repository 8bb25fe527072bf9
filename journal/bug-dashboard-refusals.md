# The dashboard miscounted refusals (bug 4.12)

A model in the role of a new user found that the dashboard showed 0 refusals per second with a whole group down. It summed the nodes that answered.
The figure is now unknown while no node of some group answers. `TestRefusalsAreUnknownWhileAGroupIsUnreachable` failed before the fix, which has no cost.

Each member that coordinated an attempt also counted its refusal, so one request without a quorum counted 9 times in 5 s. A guess that the SDK's fallback counted twice was wrong.
No member knows whether its attempt is the last, so the first counts: an attempt beside another, or after a refusal, has the header `Dilmun-Repeated`. `TestRefusedRequestCountsOnce` failed before.
The cost is that a refusal is not counted if the first member never answers. A request that one member refuses and the next signs still counts as both.
