# Members declined without a reason

A model's design review found one cause behind several known issues: a member knew why it declined, and its caller had to guess from timers.
A second model reviewed the design before it was built. It required that a lost shard be confirmed as a denial is, and that a busy member only select the code.

## Signers

**How it showed.** After `fleet declare-shards-lost`, a signature with a lost key waited 1.65 s for a `no_quorum` without the cause.
Each such request also counted as an outage, which cut its credential's other keys to one credit.

**Fix.** `StatusUnavailable` carries a `wire.Cause`: not serving, sessions held, no share, or shard lost. `policy/refusal.go` alone turns reasons into a code.

| reason | effect |
| --- | --- |
| The same denial, or a lost shard, from 4 members | That error, at once. |
| Not serving | The member counts toward an outage at once. Before, only declines that had lasted 300 ms did. |
| No share, sessions held, or an unconfirmed denial | The member is missing for that request only, and `no_quorum` names it. |
| A handshake that was declined as busy | The member is alive, so the code is `overloaded`. |

The wire version stays 4. A coordinator of 82e9f125 ignores the payload, and a missing payload counts as "not serving".

**Not adopted.** A refused handshake gives no `unauthenticated`: it can be 10 s old, so a new credential would get a false final error. Such a client signs through members, of which 4 must agree.
The rule of 300 ms stays for aborts and epochs, which state no reason, and so does the rule for requests that an outage has shed.

**Tests.** `TestSigningWithALostShardNamesTheCause` was an expected failure. `policy/reason_test.go` has the table above.
