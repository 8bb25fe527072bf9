# A client refused bursts that an idle group could serve

A model tester found it on the day on which the client got its [limits for changes](bug-floods-of-changes-and-lists.md) and [for imports](bug-concurrent-imports-collapse.md). No release had it.

**How it showed.** Concurrent calls went through one agent to an idle fleet on 6 cores, which other work shared. The table has the refused calls, of one run each.

| calls | 3b50f466 | with the limits | fixed |
| --- | --- | --- | --- |
| 3,000 sign-ups | 0 | 965 | 0 |
| 3,000 `DisableKey` | 0 | 1,164 | 0 |
| 3,000 sign-ups with two names, 2 groups | 0 | 1,033 | 0 |
| 3 imports of 3,000 keys | 0 | 2 | 0, in 3 runs |

`signup.sh 8000 1 --concurrency 768` reached 591, 313 and 555 sign-ups per second, with 0, 52,751 and 0 refusals.

**Cause.** A change waited in the client for the 1.75 s of a read, although it has 35 s, and a backlog of that age counted as overload. So more than 256 steady workers were refused too. A bulk import could not wait at all.

## Fix

| change | test, which failed without it |
| --- | --- |
| A change waits up to 20 s of its time, while its group has a quorum. Only that timeout, or more than 3,072 waiting requests, is overload. | `TestBurstOfChangesWaitsForAnIdleGroup` |
| The running requests grow from 256 to 768 while the group delays none. A success is late only at twice the fastest one, because a distant client had fallen to one request at a time. | `TestWorkersReachTheCapacityOfAGroupWithoutARefusal` |
| A creation with two names already has its key when it is referred, so the client no longer refuses it there. That was found by reading. | `TestClientRefusesNoCreationThatHasItsKey` |
| An agent bounds all its queues together. Longer queues in several groups would otherwise fill its memory limit before one of them showed overload: a first version refused 50 of 80 signatures beside a flood of sign-ups in 2 groups, and this one 0 of 76. | `TestWaitingChangesDoNotFillTheAgent` |
| Bulk imports take turns by batch, up to 16,384 keys per group. One more refuses all that have not started, and none waits until 3 s pass without a refusal. | `TestConcurrentBulkImportsWaitForEachOther` |
| Each abandoned key of a small import lowers their limit, down to 128 keys. | `TestFloodOfImportsWithAShortDeadlineKeepsItsGoodput` |

## Costs and what remains

- A flood now shows only at 3,072 waiting changes, so a mild one first raises the latency, by up to 20 s.
- At 10 times the capacity, through the SDK, sign-ups kept 98%, changes 93% and lists 72%, with no refusal 2 s later (one run each, `surge.sh`). Through the agent, sign-ups kept 103%, and lists still only 17%.
- Single imports with a deadline of 1 s kept 61%, 94% and 73% through the agent, instead of 8% in one run before. The target is 75%. Bulk calls with short deadlines still fail.
- The 3 bulk imports took 16 and 18 s, against 13 s through the agent of 3b50f466 in the same run.
- The rate of 3,387 sign-ups per second needs 32 cores, and was reached again only in the test's model of a group.
- By reading, the changes beyond the running ones hear of `no_quorum` late if the members answer the client but not each other, or if another group is the cause.
- `GetKey` still has no queue. Without a quorum it must return an unconfirmed record, which a waiting call cannot have.
