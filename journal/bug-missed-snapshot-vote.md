# `fleet checkpoint` names a healthy member

A model found it on real processes, in an upgrade from 6f5d503. The command waited 65 s, told the operator to inspect 3 `current` members, and then proposed its order.

**Cause.** Members sign a snapshot at the first tick after a roster change. One that misses the tick votes at each later one, but those that have the snapshot vote again only after the next multiple of 8 entries or roster change.
Until then the checkpoint cannot verify that member's log, so the warning is true, but there is nothing to inspect.

**No fix was built at first,** for lack of time to review and simulate a change of the protocol. A member could answer a peer's vote with its own, at the cost of one snapshot per tick beside a corrupt peer.
Waiting for 8 ticks would let one corrupt member delay each checkpoint by 4 minutes.

**Fix.** A member now asks the leader for [another snapshot point](state-in-chunks.md#when-members-sign). `TestMemberThatMissedASnapshotVoteGetsASignedSnapshot` failed before that.
