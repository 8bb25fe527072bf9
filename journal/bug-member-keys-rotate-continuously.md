# Member keys rotated every second at short refresh intervals

A model tester found it on an idle cluster with an interval of 4 minutes. Keys rotated 5 times too often, `member_omitted` fired, and the leader kept changing.

**Cause.** The state dates a key by the last tick. With a lifetime below the tick period, each new key already seemed too old until the next tick.

**Fix.** Until the next tick, a process dates a key whose change it has seen by its own uptime. A member sees its own change at once, so no rotation is later than its lifetime allows.
A longer lifetime would also have ended it, but would have changed the stated 20 rotations per interval.

**Cost.** None. Each tick can still end one lifetime early.

**Test.** `TestMemberKeyWithALifetimeBelowTheTickPeriodIsNotReplacedEarly` failed before.
