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

## Members as coordinators

**How it showed.** The independent check found both. After an outage had emptied its retry budget, an SDK returned the refusal of one member that was cut off, although 4 others signed.
A revoked credential got `no_quorum` or `overloaded` beside paused members.

**Causes.** The budget paid for leaving any member, whatever its reason. Only successes refilled it, so denials drained it. And a call asked for the 3 confirmations of a denial only after the first answer, which was too late at a round trip of 290 ms.

**Fix**, in `routing/failover.go`:

- A member that was paused, or is or was without 3 peers, says so in its refusal, whose code stays. Leaving it is free, unless 4 members have failed within 0.5 s.
- Leaving a late member that ignores probes, or tells them that it is not in service, is free while at most 3 do. That replaces the rule by which calls between groups borrowed from the other budget.
- A confirmed denial refunds its failovers.
- After half of its timeout without any answer, a call asks 3 responsive members at once, within the budget.
- Members that the call had excluded confirm a denial too. Real processes showed the need: members close a revoked credential's connections, and the SDK took them for down, in 2 of 4 runs. After the change none of 4,680 requests in 12 runs got another code.

**Cost.** In an outage a call can get the refusals of all 3 surviving members instead of one. A call to a slow group makes its sixth attempt after 0.9 s instead of 1.5 s.
Members of 82e9f125 state no reason in a refusal, so only their probes help.

| rejected | why |
| --- | --- |
| Such a member answers `unavailable`, which is already free | It cannot tell that it is cut off from an outage. Each call would then repeat at the survivors until its timeout, and a client without an SDK would get a false code. |
| Every refusal selects a second member | That doubles the load of an outage. |

**Tests.** `TestRevokedCredentialIsUnauthenticatedBesidePausedMembers` and `TestStaleCoordinatorCausesNoRefusalAfterAnOutage` were expected failures; the latter [now states the reason](test-changes.md).
`TestCallWithoutABudgetLeavesMembersThatAreNotInService` and `TestExcludedMembersConfirmADenial` failed before.

On real processes, an agent of 82e9f125 with new nodes, and a new agent with its nodes, signed all 400 requests of both kinds beside 3 paused members and after a restart of 4, in one run each.

## Leads that did not repeat

| lead | what was tried | result |
| --- | --- | --- |
| ECDSA got `no_quorum` just after a pause of 3 members. | 9 such pauses on real processes, through an agent. | No refusal. The suspected cause, a shed request and an empty budget, is fixed above. |
| A member gave `no_quorum` for `key_disabled`. | 2,304 requests on the simulated network, at 3 distances, beside silent, killed or lagging members. 180 on real processes beside 3 paused ones. | All got `key_disabled`. The causes of the revoked credential's refusal applied to any denial. |
| At 110 ms and 2 to 5% packet loss, 20% of sparse ECDSA requests got `overloaded`. | 400 simulated requests with TCP's retransmission delays, without its congestion control. The kernel had no `netem`. | 1 got it, through a member at 5%. |
| A lossy minority caused refusals on busy cores. | The finder's script, on 3 cores beside 3 busy loops, once. | None of 2,700. |
| One credential takes all spare tickets. | 1,000 requests for them per second, beside 4 new clients. | No refusal, and the control's latency. The control took two round trips too, so a lost saving would not have shown. |
| Two tests of an idle cluster got `overloaded` on a slow host. | 60 runs of each, stopped for 60% of the time in pauses of up to 1 s. Then 10 of each, stopped for 95%. | 1 failure, at 95%: no member answered within the timeout, while their probes showed no outage. Late members that are alive still give `overloaded`. |
