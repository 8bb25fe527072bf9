# An idle group refuses a burst that is spread over its members

A model that did not write the code found it on real processes. A client sent 2,048 Ed25519 requests through the members of an idle group, and a part got `overloaded`. Direct signing served the same burst.

**Cause.** A [burst](bug-idle-group-refuses-burst.md) may arrive for more than 0.8 s only if one coordinator gets at least 1,240 Schnorr requests per second (`isBurstArriving` in `internal/signing/policy`).
Each member counts only its own part, so none extends that limit. After 0.8 s, `recordGrant` takes the backlog for lasting overload and sheds it.

**Fixed** by [the backlog rule](backlog-rule.md). Before that:
Another model tried the factor of 7 below for every coordinator, with the simulator's load scenarios. Six cases of recovery from a kill, a partition, a pause or a surge then failed:
up to 9 of 800 requests were refused afterwards, and the p99 reached 1.3 s against a limit of 100 ms. A member cannot tell its part of a burst from the load that follows an outage. The change was not kept.

**Test.** `TestMembersRefuseNoDistributedBurst` failed. On a simulated clock, the burst arrives for 1.13 s: direct signing serves it all, and the 7 members refuse 351 requests.
To check the cause, a temporary build multiplied the time that `isBurstArriving` allows per request by 7, and the test then had no refusal. That build did not run on real processes.
