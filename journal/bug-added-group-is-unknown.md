# Unconfirmed final errors after the fix of bug 2.6

Two models that tested that fix found these, on real processes.

**An added group created keys before the others knew it.** Between its start and `fleet push`, 4 members of an old group confirmed that it did not exist, so an old profile got a final `key_not_found`.
Now a group without a key first pushes its topology to every group of an earlier generation, and waits until 4 members of each have logged it. It reports no capacity until then.
Another model reviewed the design first. It showed that a higher version in a receipt proves nothing, since a rival has one too; a member refuses a rival, so we count only pushes that succeed.
The cost: the first key of an added group needs every earlier group once. So a group that never starts blocks the later ones.

**A node with an old topology refused a creation in an added group** with `invalid_argument`. That path now uses `FindGroup` too.

**One stale member's `unauthenticated` became the result** when the others were down. At its timeout, the call loop returned the most frequent error, whatever its count.
It now returns `no_quorum`, and quotes that error. The cost: with fewer than 4 members, a client cannot tell a disabled key from an outage.

The tests are in `client/unconfirmed_test.go`, and each failed without its fix.

**Before `fleet push`, a creation with a name and an added `group` got a final `invalid_argument`** from the name's home group. The SDK now always sends its number of groups,
and a node that lacks one of those answers `unavailable`. `TestNamedCreationInAnUnpushedGroupGetsNoFinalError` failed before that.

**Open.** A model that tested this noted that the wait breaks the promise that a creation needs only two groups (`TestFirstKeyOfAnAddedGroupNeedsNoOtherGroup`).
Without it, a group that missed the addition denies the key for good. Letting only group 0 confirm an absent group would shorten the wait to that group, but every list of keys would then need it. That was not tried.
