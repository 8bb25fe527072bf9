# A member that stopped before the first tick admits itself

This bug is open. A model ran simulator seeds 9,100,001 to 9,100,300 on c2193fce. 299 passed, and 9100227 gave "P4: seat 2 admits itself after a stop beyond the maximum absence".

**How it showed.** Seat 2 stopped 1 s after the group's first start, with 2 entries, no tick and no shard. It returned after 7.6 s, with a limit of 5.4 s, and its heartbeat admitted its own seat.

**Cause.** `advanceAbsences` renews the evidence of every seat while the member's own log has no tick. Release 82e9f125 has the same line. The check is right.

**Harm.** Peers that have a tick still refuse and flag the member, and it shows itself as expired once it hears them. Several members without a tick admit each other, which no test has examined.

**Why it is not fixed.** That rule lets a new group's members start at different times, and a member without a tick cannot tell whether its peers have one. No other rule was tried.

**Test.** `TestMemberThatStoppedBeforeTheFirstTickDoesNotAdmitItself` requires the refusal, and expects the heartbeat's assertion to fail. That assertion holds if the member stops 3 s later.
