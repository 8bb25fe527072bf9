# A fleet of one group took no order without its group key

A model tester found this with real processes.

**How it showed.** After `fleet declare-shards-lost` for the shard with the group key, each new version failed with the advice to move the root to another group, and no group could be added.

**Cause.** Only the root's group key certifies a version, and a group never gets a second one.

**Fix.** While 4 members of every group lack that share, each version starts a term. A log takes a term only after a body [that it names](superseded-terms.md), so it still takes one successor per version.
A second group key was rejected: members keep endorsements by member keys that they have erased, and the key's permanence is part of the security argument.

**Cost.** Each such version adds about 35 bytes, and approvers see it as a move of the root. With several such groups, two directories can split them, as two moves can.

**Tests.** `TestFleetOfOneGroupTakesOrdersWithoutItsGroupKey` and `TestFleetWithoutAGroupKeyTakesOneSuccessorPerVersion`.
