# Recovery and key replacement with hundreds of clients

## Problem

Service should be normal 2 s after a fault. After a kill of 4 members it took 3 to 5 s with 120 clients, and `key refresh` with 400 clients had a p99 of 550 to 820 ms and could fail.

The fault table of the manual is from e8b6f5b, except for the kills of 4 and the partition of 6 s under 120 Go clients. Its surges of Ed25519 through the agent, of the member path and of JSON are from edbf3da,
against the mean of both reference phases. The rest is from 6fd48a0.

All figures are from one group on 2 CPUs, with the clients on 5 others. The host's other CPUs had a load of 50 to 130, which about halved the speed of these and
changed it from second to second. Equal runs differ by 0.5 s of recovery. So the evidence for each change is a count or a share of the profile, and **most gains were not timed alone**.

## Where the time went after a kill

120 clients sent 1,700 Ed25519 requests per second. I expected the handshakes alone. They were a sixth of the profile, and 70% of the attempts in the first 1.5 s gave no signature.

| finding | change | its own effect |
| --- | --- | --- |
| Fallbacks, their probes and topology polls opened HTTP/2 connections to every restarting member. | A fallback skips members that are down, and a connected client does not poll. | 480 handshakes fewer, of 960. |
| A client with a full budget sent 64 fallbacks. One at a time still gave 330 per second, because members refuse at once. | One per timeout, and one more at a time for each success. | 120 in the 2 s around the restart. |
| A member's own handshakes with its peers waited up to 2 s behind the clients', and it declined their attempts meanwhile. | It dials its peers before the API listens, for at most 300 ms. | 830 declines, then none. |
| A replaced attempt's outputs were dropped, and its successor waited in the same queues. | They are combined. | In the simulator with 400 clients, 170 late refusals, then 91. |
| Each client returned with the credits of an idle group. | An outage leaves one credit. | There 91, then 6. |
| Returning signers granted large shares, so a queue emptied into attempts and stopped shedding. | After an outage, a backlog lasts until half of the credits are free. | 20 clients of a slow group, 4 seeds: p99 54 to 166 ms, then 33 to 89. |
| X25519 was 135 of a handshake's 380 samples. | The hybrid of ML-KEM with P-256. | Not separated from the noise. |
| Dials were 500 ms apart and in step, so late ones met a saturated member. | The common backoff, up to 250 ms, with jitter. | Not separated. It removed 2 constants. |

The simulator's kill with 400 clients had also failed because its client dialed again while its handshake was queued. Without that and the changes above it had 170 late refusals. It now has none, and a p99 of 33 ms.

**What remains is fixed work.** On this host a connection costs a member about 2 ms: 0.8 for TLS, 0.5 for 16 nonces, 0.2 for the credential and 0.4 for the runtime. So 480 are 1.0 s of CPU time.
The 4 starts and their peer connections add 0.4 s, and new VOLEs 0.5 s, although the load has no ECDSA. That is 1 s of both CPUs. The 300 requests in flight then need 0.3 s to drain at 60% load, and
the signatures that are served meanwhile come on top. With all 7 members the fixed work alone is about 1.8 s.

With ECDSA and 120 clients the kill takes 3.5 to 4.5 s. The helpers' first batches are late on saturated CPUs, so 36 pairs change to OT, which takes 2 s of CPU time and makes the other batches late.

| tried and dropped | result |
| --- | --- |
| No fallback at all | The service was still late, which led to the wasted attempts. |
| Spacing the batches that rebuild the reserve | No gain. It was a wrong guess. |
| A batch is late only if a member is silent | ECDSA's refusals ended about 0.8 s earlier, in one run. But a corrupt helper could then delay a request by 1 s instead of 250 ms. |
| Probes every 300 ms | 1,545 late refusals became 1,215, in the simulator before its client was corrected. |
| The long backlog on every client | Two of 4 surges of 20 clients had a p99 of 129 and 140 ms, late and after a quicker recovery. |

Session resumption was not built. A restarted member has lost its ticket keys, and stored ones would outlive its member key.

## Naive clients without a deadline

The first form of that case needed 2.3 s. In seeds 2 to 6 its p99 was 148 to 324 ms. Refusing at a connection's backlog of 100 ms instead of 300 gave 84 to 152.
Members then still did not shed, because retries let their queues empty for moments. With the long backlog, seeds 1 to 3 gave 38 to 47 ms, and after later changes seeds 1 and 2 gave 50 and **113**.
A backlog of 50 ms, and shedding at 0.1 s, each gave 44 to 135.

## Replacing member keys

400 clients sent 700 requests per second, which takes nearly half of those CPUs. Their 2,800 new connections take another third for 10 s.

| finding | change | its own effect |
| --- | --- | --- |
| Each late attempt was followed by probes, behind the same queue. | No probe follows an unanswered message. | Up to 4,000 probes per second, then 600. |
| After 3 s the request demanded a refresh that could not complete it, amid the handshakes. Heartbeats were then late, and the command failed. | It waits for the renewal time too. | 505 to 540 refusals, then 1 to 74. |
| A refresh sent all clients their nonces at once, for 0.7 s of both CPUs. | 10 clients per 100 ms. | **Worse by itself:** 1,369 refusals, because this load uses one shard, and every old nonce spoiled an attempt. |
| A signer computed before it looked up the nonce, and a retry did not wait for the other replies. | Both reversed. | 1,369, then 540. |
| The 3 members outside that attempt each spoiled another. | The client discards their nonces. | 74, 0 and 45 refusals, then none in 3 runs. |
| The scheduled rotations of all 7 members coincided. | Each seat's lifetime is shorter by one more renewal time. | Not measured. |

The command cannot be both quick and invisible there: the connections take 5.6 s of CPU time, and 1 s per second is free.

## An HTTP/1.1 flood

After 8,000 requests per second for 5 s, the group signed nothing for 10 s. A listener dropped late connections only when its budget of CPU time was short, and a process that gets
less than that budget never spends it. Late connections now count against it, and the outage lasts 3 s.

## Goodput

The earlier misses came from a capacity that was measured a minute before. Each surge is now compared with the better of the phases beside it, in the same run.

Two kinds of cell are bounded by the cost of a refusal. Through a member it is 0.15 to 0.2 ms, so 9,000 per second leave a quarter to a third of 2 CPUs; the SDK's member path got 33%.
Only a throttle in the client changes that, and it [was deleted](member-path.md#cost). Through the agent, 10 times Ed25519's capacity is 30,000 HTTP requests per second, and the generator and
the agent were 1 to 2 s behind on their 5 CPUs. The agent's gRPC goodput then fell to 45% in the fifth second, and it served almost nothing for 3 more.
TypeScript's generator was 5 to 12 s behind at that rate. With one client its calls then timed out for 7 s, probably because its one thread read too few responses; that was not traced.
So the cells at 10 times use ECDSA for the agent and for TypeScript, which needs 5,000 requests per second.

## The stale member under the race detector

With 42 missed epochs the instrumented member used 7 s of CPU time and was current after 6 s, on that host. A request has 1.75 s. Most of a catch-up is
[signature checks](catch-up-cost.md), which may not be skipped. The case of one epoch, which showed the timer, is strict in that build again, and passed 3 runs.

## The refusal of `dilmun sign`

The start of its process took 40 to 140 ms on that host, and up to 390 in the independent check. Its timeout is now 1.5 s instead of 1.75.
