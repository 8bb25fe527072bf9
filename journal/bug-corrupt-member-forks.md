# Open bug 5.9: a corrupt member works with both sides of a partition

A model found it by reading, and argued that it has no complete fix. Another model tried to refute the argument.

**Argument.** A and B are disjoint sets of 3 honest members that cannot reach each other, and c is corrupt. A sees the same messages as if B were down and c honest.
P6 and P7 then require A and c to sign and to refresh. B sees the mirror image. So both sides continue, for any length of time.

## Corrupt members fork the log

`TestCorruptMemberCannotGiveARequestIDTwoKeys` is expected to fail.

| attempt | result |
| --- | --- |
| Acknowledge a creation at 5 members. | It covers one corrupt member, but no key could be created with 3 members down. Three corrupt members would need all 7. |
| Derive the key from the name alone, so that both branches agree. | All keys would share a root, so a deletion could erase no share. Two owners could still take one label. |
| Choose the slot by a hash of the name. | Collisions resolve differently on each branch, and a corrupt member with a credential can cause them. |

**Verdict.** The argument holds. [Key binding](key-binding.md) limits the harm: no key goes to two requests.

## Corrupt members destroy a shard in a refresh

`TestCorruptMemberCannotDestroyAShardInARefresh` is expected to fail. Each side applies another record and erases its old shares (P3), and c withholds its own. Each polynomial keeps 3 shares.

| attempt | result |
| --- | --- |
| Require 5 participants. | Refresh would stop with 3 members down, against P7. |
| Fix the next update in advance, so that both sides apply the same one. | It gains one epoch, and a copy of a member would then reach that epoch too. |
| Let B undo its record, and apply A's. | That rebuilds an old share, against P3. |
| Refuse a plan of fewer than 6 in the first half of a shard's cycle. | It halves the loss in a short partition, but delays the refresh after each repair. Not built. |
| Keep a second, additive sharing for each pair of disjoint triples. Each triple refreshes its own part while the other is absent. | The 6 honest members might then rebuild the key, if both sides left the same epoch. But c can choose different epochs, and 3 corrupt members can give each honest one its own branch. |

**Verdict.** The argument holds for Shamir shares of degree 3. It is no proof for every sharing scheme, as the last attempt shows. That attempt would be a new protocol without a security argument.
