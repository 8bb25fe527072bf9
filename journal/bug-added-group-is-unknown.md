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
Without it, a group that missed the addition denies the key for good.
Each group that can confirm an absent group must have logged the addition before the first key.

**Attempt.** Only group 0 confirmed an absent group, and the first key waited only for group 0. That test then passed, and `TestOldGroupsKnowAnAddedGroupBeforeItHasAKey` failed, because it asserts the wait. The change was not kept:

- An SDK up to 6f5d503 believes the newest topology among the nodes that answer. A group that missed the addition would give it a final `key_not_found` for an existing key, so a refusal would become a wrong answer.
- The first key still needed group 0, and `key_not_found` for an absent group now needed it too.

A fix for current SDKs exists, and was not built: all home groups confirm an absent group, and any one of them records a start, so the creation's own home group suffices.
That error would then need every home group, and released SDKs would still get the wrong answer. A second model checked this argument.
