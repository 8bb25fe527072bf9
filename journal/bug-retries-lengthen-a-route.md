# Repeated creations lengthened a name's route for good

A model found it on real processes. Two groups had no spare keys, and in each a member reached only 2 followers. A client repeated a labelled creation for 60 s after `no_capacity`.
After the fault, every `FindKey` of that label timed out at a round trip of 10 ms between the groups.

**Cause.** A member that hears all peers reports that its group can generate keys, although the leader does not hear them all. So each repetition passed the route to the other full group, up to 255 steps, and a lookup follows each.

**Fix.** From step 3 on, a route passes only to a group that has enough spare keys now. That covers every cause of a false report. It changes only what members propose, and no rule of the log.

**Cost.** Such a creation can get `no_capacity` until another group has generated its shard. A route that is already long stays so.

**Test.** `TestRepeatedCreationWithoutCapacityKeepsItsRouteShort` fails without the fix. The finder's script passes.
