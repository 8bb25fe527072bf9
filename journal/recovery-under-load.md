# Recovery and key replacement with hundreds of clients

## Problem

Service should be normal 2 s after a fault. After a kill of 4 members it took 3 to 5 s with 120 clients, and `key refresh` with 400 clients had a p99 of 550 to 820 ms and could fail.

The manual's rows with † are from 6fd48a0, except those of faults (e8b6f5b) and the surges of the member path and of JSON (edbf3da).
Its other figures are from [a separate machine](#on-a-separate-machine).

The figures before that section are from one group on 2 CPUs, with the clients on 5 others. The host's other CPUs had a load of 50 to 130, which about halved the speed of these and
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

## One client of a slow group

In the simulator, a group that signs 1,000 per second still had a p99 of 151 and 120 ms 2 s after a pause, with seeds 4 and 6. Its one client had refilled a window of 256 requests and a queue of 64.
At 80% load those drain in 1.6 s, and random arrivals added the rest. A client now uses half of each grant for one request timeout after an outage. That halves its highest rate over a long round trip meanwhile,
and those two seeds refused 16 and 19% more requests in all. With seeds 1 to 9, the p99 after a pause, kill or partition is 11 to 24 ms. This was not timed on real processes.

With 20 clients, 3 of 54 such runs exceed 100 ms. Without this change 2 of 27 do, and with a quarter of each grant 3 of 27. In the run that we traced, the group had recovered after 1 s, and the p99 rose again later.
Each client keeps its signers for a second, which loads the members unevenly. A new order for each request gave 15 to 98 ms in 27 runs, with a median of 24 instead of about 55.
It was not kept, because the fixed order [saves CPU time](one-machine.md), and that cost was not measured again.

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
| The scheduled rotations of all 7 members coincided. | Each seat's lifetime is shorter by one more renewal time. | In the simulator all 7 keys changed at one instant, and now over half a renewal time apart. Not timed with clients. |

The command cannot be both quick and invisible there: the connections take 5.6 s of CPU time, and 1 s per second is free.

## An HTTP/1.1 flood

After 8,000 requests per second for 5 s, the group signed nothing for 10 s. A listener dropped late connections only when its budget of CPU time was short, and a process that gets
less than that budget never spends it. Late connections now count against it, and the outage lasts 3 s.

## Goodput

The earlier misses came from a capacity that was measured a minute before. Each surge is now compared with the better of the phases beside it, in the same run.

Two kinds of cell are bounded by the cost of a refusal. Through a member it is 0.15 to 0.2 ms, so 9,000 per second leave a quarter to a third of 2 CPUs; the SDK's member path got 33%.
Only a throttle in the client changes that, and it [was deleted](member-path.md#cost). Through the agent, 10 times Ed25519's capacity is 30,000 HTTP requests per second, and the generator and
the agent were 1 to 2 s behind on their 5 CPUs. The agent's gRPC goodput then fell to 45% in the fifth second, and it served almost nothing for 3 more.
TypeScript's generator was 5 to 12 s behind at that rate. With one client its calls then timed out for 7 s, and I guessed wrongly that its one thread read too few responses; see below.
So the cells at 10 times use ECDSA for the agent and for TypeScript, which needs 5,000 requests per second.

## The stale member under the race detector

With 42 missed epochs the instrumented member used 7 s of CPU time and was current after 6 s, on that host. A request has 1.75 s. Most of a catch-up is
[signature checks](catch-up-cost.md), which may not be skipped. The case of one epoch, which showed the timer, is strict in that build again, and passed 3 runs.

## The refusal of `dilmun sign`

The start of its process took 40 to 140 ms on that host, and up to 390 in the independent check. Its timeout is now 1.5 s instead of 1.75.

## On a separate machine

The manual's first fault table had one run per cell, on the busy host. Its late refusals were 300, 73 and 1 for a kill of 4 under 120 Go clients, 427 for all 7, 158 and 113 with ECDSA,
and 20 and 729 with TypeScript. Three cells with one client had 9, 45 and 84, and 120 JSON clients had 30 and 374. With 400 clients a kill took over 4 s, which was not measured again.

We expected a machine of our own to double the speed. **It did not.** On 32 virtual EPYC cores, with 6 cells at once on disjoint cores and in separate network namespaces, a group still signed 3,000 per second.
The versions ran alternately, and each cell had 3 or 4 cores for its clients. In the three runs of 6d709fa, the cores together waited 58, 12 and 1 s for the host, in 80 s. The cells with one client or with JSON
now met the target in all runs but one, and those with 120 SDKs still missed. The failed `key refresh` was in the run with 58 s. Three more of them succeeded, with 1, 15 and 0 refusals; a fourth met the benchmark's timeout on a disturbed host.

The release's Ed25519 capacity was higher: 3,300 to 3,570 against 2,500 to 2,990 with 120 clients, and 3,470 to 3,960 against 3,010 to 3,360 with one, at 9,000 offered. That was not traced.
So its faults met a fifth more requests. Its ECDSA capacity was half, so there they met half as many.

### The roofline of a kill

These are CPU profiles of all nodes for the 2 s after 4 restart, under 120 clients, one run each. The CPUs have 4,000 ms, and the profiles omit the start of the processes.

| ms | Ed25519 at 1,800/s | ECDSA at 330/s |
| --- | --- | --- |
| all samples | 3,500 | 3,440 |
| 480 TLS handshakes | 310 | 280 |
| their first nonces, 16 each | 410 | 390 |
| the rest of those connections, at most | 170 | 220 |
| workers, which make the VOLEs | 320 | 1,850 |
| Schnorr requests, with their replacement nonces | 1,420 | |

A connection costs 1.9 ms, so 480 cost 0.9 s. With the VOLEs and 0.4 s for the starts, the fixed work is 1.6 s. At 60% load 0.8 s per second is free, and less while few requests share a system call.
**So serving every request meanwhile takes at least 2.0 s** from the moment at which the members listen. Refusing all of them would take 0.8 s, and the clients are between the two.
We measure 3 s, and did not account for all of that last second. If all of ECDSA's VOLEs count as fixed work, its bound is 4 s, which is about what we measure.

Two changes removed or delayed the largest items. Each variant had 12 kills of 4, beside the unchanged code. The host disturbed these runs: the cores waited 45 to 507 s in 50 s.

| late refusals: median (range) | Ed25519 | ECDSA |
| --- | --- | --- |
| unchanged | 551 (55 to 1,544) | 300 (39 to 623) |
| 2 first nonces per scheme instead of 8 | 505 (124 to 1,201) | |
| a batch is late after 1.5 s instead of 250 ms | | 236 (165 to 514) |
| both | | 202 (13 to 502) |

No run reached 0, and each gain is within the noise. The first change would cost a new client's small burst a round trip, and the second lets a corrupt helper delay a request. Neither was kept.

### TypeScript at 10 times the capacity

The backlog was in the requests, not in the responses. One client's unsent frames grew by about 1.5 MB per second to 15 MB, with 37,000 calls open, far below the limit of 64 MiB.
The agent reads in order, so once the wait exceeded the timeout it served only calls that had ended: 33,000, 0 and 42,000 timed out, and in two runs nothing was signed for 3 s.

A limit of 200 kB ended the timeouts in 3 runs, but would refuse a large batch. So a call now gets `overloaded` while the oldest unsent write is older than a quarter of its timeout.
Then none timed out in 3 runs, on a disturbed host that signed 1,400 to 2,300 per second. One thread cannot send 30,000 per second, and is 3 to 4 s behind, so its goodput per second means nothing.
Three threads with a client each keep up, and had no timeout even before.

### The agent's gRPC at 10 times the capacity

This misses with 10 to 14 cores for the generator and the agent, so the clients' CPUs were not the cause. The agent's metrics were read each second, at 28,000 requests per second.

- With one connection, a third of the requests reached the agent, which went on signing 3,000 per second in the undisturbed run. The others timed out before its handler. The generator used 5 to 6 cores, and the agent 3.
- With 8 connections most arrived. The agent used up to 8 cores, about 0.2 ms per refusal, and had up to 7,700 goroutines. It signed about 2,000 per second in the undisturbed run, and under 1,000 in another.
  Its coordinator probably waits in the same run queues as the handlers; that was not traced, and nothing was changed.
