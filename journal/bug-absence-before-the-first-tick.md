# A member that stopped before the first tick admits itself

A model ran simulator seeds 9,100,001 to 9,100,300 on c2193fce. 299 passed, and 9100227 gave "P4: seat 2 admits itself after a stop beyond the maximum absence".

**How it showed.** Seat 2 stopped 1 s after the group's first start, with 2 entries, no tick and no shard. It returned after 7.6 s, with a limit of 5.4 s, and its heartbeat admitted its own seat.

**Cause.** `advanceAbsences` renewed the evidence of every seat while the member's own log had no tick. Release 82e9f125 has the same line. The check is right.

**Harm.** Peers that have a tick still refuse and flag the member, and it shows itself as expired once it hears them. Several members without a tick admitted each other.

**Fix.** That rule lets a new group's members start at different times, so it cannot simply go. A member without a tick now renews its own evidence only while its log is empty, and only if that evidence has not lapsed.
It renews its peers' while its log is empty or it is admitted itself, so members that return together do not admit each other. A second model reviewed the rule.

**Cost.** A group that stops beyond the limit between its first entry and its first tick needs a readmission, as it does after that tick.

**Tests.** `TestMemberThatStoppedBeforeTheFirstTickDoesNotAdmitItself` failed before. `TestMembersOfANewGroupStartAtAnyTime` covers the other side.
