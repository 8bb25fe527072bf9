# The member path

## Problem

Package `routing` sends reads, changes, forwarded requests and a client's first signature to a member. It had its own copy of the signing
policy: a throttle with a window, a latency estimator per class of request, three atomics of health per node, and three tests for a missing
quorum. A call took the router's exclusive lock about 8 times. Since the SDKs and the agent sign directly, little traffic takes this path.

## What remains

| rule | case that fails without it |
| --- | --- |
| An attempt that fails, or is 300 ms old, gets a successor, which the budget pays for. | `TestRetryAndDenialScenarios`, `TestGroupThatSignsNothingGetsABoundedNumberOfExtraAttempts` |
| Health, as in the coordinator: a late attempt starts probes. A member that has failed, or has no answer that it serves, is asked last. | `TestUnresponsiveMemberGetsNoRequestUntilItAnswersAProbe`, `TestMemberOutOfServiceCompletesNoQuorum` |
| Refusal, as in the coordinator: `no_quorum` if fewer than 4 members are responsive and have not failed the call. | `TestLateCallIsNoQuorumOnlyIfFourMembersAreMissing`, `TestWriteEndsEarlyOnlyWithoutAQuorum` |
| After `overloaded`, at most 3 members are asked. | Two scenarios of `TestRetryAndDenialScenarios` |
| While fewer than 4 signers are connected, a member coordinates, and one signature at a time costs no budget. | `TestSignatureGoesThroughAMemberAfterAnOutageHasSpentTheBudget` |

15 conditions of these rules were removed in turn, with `go test -overlay`. At first the package's tests passed without 10 of them. Now each fails a test.
The table of retry scenarios is unchanged.

`routing` and `retry` went from 1,293 lines and 25 tuning constants to 1,017 and 18. A call takes no exclusive lock.

Two first versions were too quick to give up on a long change, such as a refresh, because it now probes as long as it runs. A fixed 583 ms of silence
would have ended it at any short pause, so the limit is a third of the call's age. One answer that a member does not serve would have counted as a
failure, so it counts as silence.

## Cost

`scripts/benchmark/overload.sh`, Ed25519, one client with `--interface member`, 2 CPUs for the group, ff59cd3 against 7b08b99 in alternating runs.
Other work kept the 32 cores at a load of about 70, so only large differences mean anything. No signature was invalid.

| load | with the throttle | without |
| --- | --- | --- |
| 3,000/s for 6 s: mean signatures per second | 1,380, 1,370, 1,430 | 960, 1,250, 1,050 |
| 10,000/s for 6 s: the same | 1,270, 1,510, 1,350 | 590, 600, 320 |
| p99 in ms 2 s after that | 23, 64, 27 | 33, 11, refusals for one more second |
| 3 members paused for 3 s at 60% of the measured capacity: refused | 135, 726, 183 | 0, 0, 1,492 |

**Deleting the throttle costs goodput under overload on this path**: about a fifth at twice the capacity, and more than half at 7 times, because the
members now pay for each refusal. The failovers are not the cause: at 10,000/s a client with one attempt got 190, 470 and 270 per second, and the SDK
360, 390 and 820 in the same runs. In the worst of the runs with a pause, the load generator was itself 200 ms late.

Without the estimator, a request that meets a newly silent member takes 300 ms instead of 15 to 50, until the first probe has marked that member.

We accept both. The delay concerns reads too. The loss concerns `DisableDirectSigning`, which is for a process that signs once, an SDK that cannot connect
directly, and clients without an SDK whose node forwards to another group.
ff59cd3 is the last commit with that throttle. A smaller one [came back](bug-overload-outlasts-cause.md), because refusals outlasted an overload.
