# A group that is split 3 to 3 blocks every order

A model found it on real processes. Three members of group 0 held an unconfirmed order, and a restored directory gave a confirmed one. One of its 4 holders was then lost.
Every order failed as an undecided conflict, also the replacement of that member, and the group logged nothing.

**Cause.** Discarding an order needs 4 members with a conflicting one. An [earlier fix](bug-resolution-discards-confirmed-order.md) had stopped counting added groups, and a fleet of one group never had such evidence.

**Fix.** Only for an undecided conflict, the command takes more evidence.

- An added group counts if its members report keys, because it adopted all confirmed orders before the first. So does a release's group that both documents have.
- An order is unconfirmed so far if 4 proven members of an initial group lack it or report it as unlogged. That can change, so `fleet submit` repeats the proof.
- If either order may be discarded, every directory prefers one that a group holds, and then the lower digest.

**An option that lost.** A logged conflicting document proves nothing: members follow a log with a rival of an equal or lower version, and can still confirm their own.

**Cost.** An order that needs no quorum can be discarded although it exited with 0, as under the first rule. The resolution keeps its readmissions and adoptions.

**Several orders.** A receipt showed only that a member's last order was unlogged. It now has `first_unlogged_version`. `TestPushResolvesATieWithSeveralUnconfirmedOrders` failed before that.

**What remains.** Without another group, the conflict stays undecided if both sides report their order as logged, or if an earlier release holds several. The lost member may then have confirmed either.

**Test.** `TestResolutionKeepsTheConfirmedOrderOfAnEvenlySplitGroup` failed without the fix, and its last assertion is expected to fail. The three cases of the finder's script passed once each.
