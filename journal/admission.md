# Admission: credits that signers grant

## Problem

A short fault or surge stopped signing until the clients left. Five rules dealt with overload: the coordinator's window
with its overload state, request limits, the signer's queue delay, a nonce rate limit, and ECDSA shedding by hash.
Only the last saw more than one client. Hedging was written twice in Go, and failovers had no budget.

All figures are from `scripts/benchmark/overload.sh`: one group on 2 CPUs, clients on 6 others, surges of 5 or 6 s unless stated.
The hosts were shared. Ed25519's capacity varied between 3,100 and 5,100/s from one run to the next, so single runs
are good to about 25%, and a percentage of a capacity measured a minute earlier is no better. No signature was invalid.

Before (46f4b25, with the released rules), 400 clients at twice the capacity got 0% for Ed25519 and for ECDSA, and so did naive gRPC.
None had recovered 4 s after the surge. Of 400 short-lived clients, 25 succeeded.

## Two mechanisms

- **Credits** (kept): `docs/architecture.md` describes them.
- **A deadline-ordered, fair queue on each signer** (7b8e7c6, reverted in aa09773): coordinators send everything. A signer serves each
  credential's earliest deadline, and sheds Schnorr after 100 ms and ECDSA 500 ms before the deadline. It keeps the shared budget and the join rule below.

Worst 2 s window in signatures per second, 3 alternating runs each, 4 groups at once on one machine:

| load | offered | deadline queue | credits |
| --- | --- | --- | --- |
| Ed25519, 1 client | 10,000 | 0, 0, 0 | 3,970, 3,280, 3,820 |
| | 50,000 | 0, 0, 0 | 3,760, 3,620, 3,810 |
| Ed25519, 400 clients | 8,000 | 2, 0, 1 | 3,560, 1,930, 2,150 |
| | 40,000 | 0, 0, 0 | 2,760, 2,990, 3,360 |
| ECDSA, 400 clients | 320 | 39, 26, 20 | 88, 77, 89 |
| | 1,600 | 6, 5, 14 | 61, 56, 103 |
| gRPC through the SDK, 400 clients | 18,000 | 0, 0, 0 | 1,070, 940, 910 |
| gRPC without an SDK, no retry | 3,600 | 36, 155, 5 | 1,500, 1,660, 1,740 |

The queue variant got little tuning, but its two faults are structural. Four signers shed independently, so most
partial signatures belong to requests that another signer has dropped. And a refused Schnorr request has already cost 4 nonces and 8 messages.

## What credits needed

| finding | change | effect |
| --- | --- | --- |
| 400 clients with one credit each are 3 s of ECDSA work. If all 4 signers had to admit a session, they would hold slots for each other. | A queue on the signer; a session that one signer admits starts on all. | 0 to 78% at twice the capacity |
| Grants expired after 500 ms, so delay raised them. Nonce requests waited for a worker behind 400 readers. | 2 s; growth to twice the demand; nonces on the reader. | 400 clients at 10 times: 38 to 73% |
| The SDK's path through a member paused for `retry_after`. With 400 clients the refusals alone took the CPU. | First a credit per success, then a window with a queue. | 400 clients at 10 times: 2, 14, 45% |
| Equal shares in flight are unequal rates: one connection competes with 100 for the signer's CPU. | 3 times the share for the credential that is served less; then also a delay for the other. | Of 1,200/s beside a flood: 49%, 8 to 28%, then none refused |
| Tickets banked VOLEs for clients whose next request was refused. | None while congested. Fewer sessions while they are slow. | 400 clients at 10 times: 15, 28, 58% |
| A member's window of 256 drained too slowly at 80% load, in the simulator. | 64, and earlier shedding. | Probably 10% less in overload, from smaller batches; within the noise |
| A client that retries without limit took all the CPU. | Refusals beyond 2 per signature are held. | 50%, and no failure 2 s after the surge |
| Requests aged in a socket, and were signed after their callers had left. | Refuse while a connection has a backlog. | 245/s served of 4,000 before, 720/s of 3,200 after; not comparable |
| A new client opened 8 connections for one signature. | Dial at the second signature. With a small budget. | 400 of 400 short-lived clients succeed |

Wrong guesses: yielding the worker after each task did not stop the gRPC collapse. Holding every refusal beyond 100 per second made each
dearer (about 200 against 135 µs). A fixed quarter of the ECDSA slots in overload measured 60%, but would trap a group with long round trips at a low rate.
`SignBatch` no longer shares writes, which had saved 5 of 25 ms for 256 inputs.

## Results against the targets

Single runs, on the last commits of this work unless marked (e) for an earlier one.

| target | result |
| --- | --- |
| Normal 2 s after a fault at 80% | No refusal from then on for the Go SDK: Ed25519 after a pause, kill or isolation of 4 members for 1.5 to 6 s (e); ECDSA (e), the mix and gRPC after a pause. p99 was normal for direct Ed25519, and 270 to 580 ms for the others, which were near saturation before the fault too. **Missed** for JSON with 3 immediate attempts: 14% still failed 4 s after a pause of 6 s (e). [Below](#the-direct-path-measured-again) are faults of 0.1 and 30 s. |
| 90% at twice the capacity | Ed25519 for 30 s: 87% from 1 client, with a mean of 100%; 96% from 400, of a capacity that was measured low. The mix: over 100%, since only ECDSA is refused. **Missed** from 400 clients for ECDSA (63%; later 80 and 87%) and Ed25519 (later 61 and 64%, with a saturated generator) and gRPC (78%), and for JSON without an SDK (71%). |
| 75% at 10 times | 1 client: 101% direct (e), 98% gRPC (e). **Missed** from 400 clients: 65 to 83% direct (e), 58% ECDSA (later 68 and 69%), 45 to 59% gRPC (e). |
| Fairness | No refusal of 1,200/s of Ed25519, or of 30/s of ECDSA, beside 100 flooding clients, or of 500/s beside a hot key at 10,000/s (e). **Missed:** 26 of 200 ECDSA requests failed, all in the first 3 s of a naive gRPC flood (e). |
| `no_quorum` only for missing members | Direct path: none of 273,763 refusals of Ed25519 at 10 times from 400 clients, against up to 5% before 2372a68. |

An HTTP/2 refusal costs 70 to 200 µs against 1,200 for a signature. So a client with 3 immediate attempts cannot get 90% from any
rule above the HTTP server. ECDSA from 400 clients costs 17 ms per signature against 11 from one, and recovers slowly, because each client banks tickets.

## The direct path, measured again

These runs had 2 CPUs for the clients unless stated, surges of 6 or 8 s, and two groups at once on a host with a load average of
up to 220. ECDSA's capacity varied from 330 to 480/s. No signature was invalid.

**False `no_quorum`.** The coordinator said `overloaded` only if it had seen progress within 1.65 s, which one of 400 clients often has not.
That explained 79% of 5,974 such refusals. In the others 4 members seemed silent to a generator that was itself 5.8 s late; that
case remains. The condition is gone. The run in the table above had 6 CPUs for the clients.

**Faults of 4 members at 80% load**, one run each, from 1 client. No request was refused from 2 s after the end. The table has
p99 in ms before the fault, and 2 s after its end. Ed25519 after the short kill needed one more second to be normal (14 ms).

| | pause 0.1 s | pause 30 s | kill 0.1 s | kill 30 s | isolate 0.1 s | isolate 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| ECDSA | 137, 156 | 97, 61 | 57, 31 | 123, 41 | 410, 111 | 50, 31 |
| Ed25519 | 163, 99 | 28, 14 | 120, 246 | 40, 21 | 31, 40 | 33, 17 |

The earlier 270 to 580 ms did not recur, also not after a pause of 3 s on unchanged code (16 ms). These 12 runs had the reverted rule below, which needs several flows.

**ECDSA from 400 clients still misses its targets.** A profile and counts of attempts show four costs:

| cost | evidence | what was tried |
| --- | --- | --- |
| Messages | 6.8 ms per signature against 5.3 from one client. Each signature comes with 2 starts, their `queued` replies, round 1, and the probes and stall queries of 0.7 misses. | Nothing. This bounds the steady state near 80%. |
| A signer refused a late start at once, before the others' `queued` arrived, so the client failed over. | 116 to 164 failovers per second at twice the capacity. | **Kept:** a session waits at least half of its remaining time. 22 to 28 per second. |
| 400 new clients have 1,200 free hedges. | Up to 300 hedges for 180 requests in a second at half load, with refusals. | No hedge once all 4 signers have accepted: as many hedges, and a signer that stops in a round cost 114 ms instead of under 30. Dropped. |
| Each client fills its ticket pool after the surge. | p99 2 s after the end was 21 and 58 ms without any tickets, against 222 to 831 with them. | The rule below. |

6378576 left a flow no spare credit, and so no hedges or new tickets, while 4 sessions of other flows ran. Its first runs looked good (83 and 78%; 117 and 39 ms).
Alternating runs did not confirm that, so it is reverted. Each cell has the worst 2 s window, and then p99 in ms 2 s after the end:

| | twice the capacity | 10 times |
| --- | --- | --- |
| before this work | 94, 77, 65%; 57, 145, 750 | 94, 68, 59%; 156, 162, 152 |
| with the rule, beside those | 86, 87, 72%; 37, 106, 97 | 63, 82, 74%; 191, 89, 138 |
| without the rule (kept) | 80, 87%; 102, 516 | 69, 68%; 330, 420 |
| with the rule, beside those | 65, 75%; 102, 410 | 59, 47%; 73, 459 |

The noise exceeds every difference, so no gain in goodput is shown for the kept change either. A quiet machine may still favor the rule for recovery.
Untried: a coordinator could keep the tickets of a refused attempt, and the first hedges could cost more for ECDSA.

## All interfaces on exclusive CPUs

Commit 7804d54; the two later changes of the coordinator concern partitions. One group on 2 CPUs, clients on 4 others for Ed25519 and on 2 otherwise; one run per cell.
Surges last 30 s. No signature was invalid. The mix is 30% ECDSA. A naive client makes 3 immediate attempts within one deadline of 2 s.

**The CPUs were exclusive, but not their speed.** A fixed computation on one of them took 1.45 to 2.04 ms, by the means of 2 s over 90 s. Two runs of nearly the same load gave a worst window of
66 and 90%. A worst window is therefore mostly the host's slowest moment, divided by a capacity that was measured earlier. The single SDK's cells show that noise by itself.

A fault affects 4 members at 80% load: a pause of 6 s, and a kill (k) or isolation (i) of 3 s. Its cells have the refusals from 2 s after its end, and p99 in ms in that second.
A surge's cells have the worst 2 s window and the mean, in percent of the capacity, and p99 in ms 2 s after its end. "Fair" has the refusals of a credential
that sends a fifth of the capacity while another sends twice the capacity.

| scheme | interface | capacity | pause | kill, isolation | 2 times, 1 client | 2 times, 400 | 10 times, 400 | fair |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ed25519 | Go SDK | 6,509 | 0; 56 | k 36; 1,516 | 87, 96; 9 | 64, 71; 37 | 54, 71; 62 | 0 of 13,010 |
| | Go SDK through a member | 2,027 | 0; 309 | | | 61, 76; 23 | 39, 72; 46 | 0 of 4,050 |
| | naive gRPC | 1,552 | 0; 328 | i 0; 133 | | 38, 57; 27 | | 0 of 3,100 |
| | naive JSON | 1,615 | 0; 183 | k 0; 104 | 80, 96; 21 | | | 0 of 3,230 |
| ECDSA | Go SDK | 592 | 100 | k 42 | 60, 87; 75 | 64, 84; 37 | 60, 74; 71 | 0 of 1,180 |
| | Go SDK through a member | 326 | 0; 155 | | | 64, 97; 75 | 68, 101; 54 | 0 of 650 |
| | naive gRPC | 415 | 6 | i 10 | | 59, 74; 126 | | 0 of 830 |
| | naive JSON | 334 | 33 | k 151 | 56, 68; 72 | | | 0 of 660 |
| mix | Go SDK | 1,368 | 0; 274 | k 0; 225 | 154, 163; 108 | 149, 156; 67 | 60, 262; 36 | 0 of 2,730 |
| | Go SDK through a member | 827 | 0; 383 | | | 101, 136; 30 | **0, 2; no recovery** | 0 of 1,650 |
| | naive gRPC | 885 | 12 | i 0; 598 | | 74, 109; 33 | | **111 of 1,770** |
| | naive JSON | 761 | 104 | k 367 | 84, 104; 121 | | | **47 of 1,520** |

The mix exceeds 100% because ECDSA is refused first. Empty cells were not run. With the capacity measured directly before, naive JSON had 12 refusals after a pause and
none after a kill for ECDSA, and 8 after a pause for the mix, all in the third second (e761782).

### Each change's gain

These runs had surges of 5 to 10 s, on builds with switches.

| finding | change | effect |
| --- | --- | --- |
| A refusal that was held for 1.65 s came back as a retry, and held refusals did not count against the 2 per signature. The naive benchmark client also had the SDK's timeout of 1.75 s per attempt. | A refusal is held until its deadline, and counts. The client has only its deadline. Measured together. | Ed25519 over JSON: 1,140 refusals from 2 s after a pause of 6 s, then 0. Worst window at twice the capacity: 28 and 35%, then 59 and 80%. Without any holding, 45%. |
| A request without a deadline still comes back. A backlog just below 0.4 s did not drain. | It is held only beyond 2,048 refusals. A backlog counts all that have waited in it. | [simulator-load.md](simulator-load.md) |
| Refused ECDSA requests spent their tickets, and the refill doubled the VOLEs per signature after a surge. | A flow with one credit keeps its tickets. | 400 clients after 8 s of warm-up, p99 2 s after the surge: 848 and 688 ms without, 80 ms with it, and 37 ms in the table. |
| The throttle, the quorum watch and the API server each took late attempts for missing members. | One rule: 4 members have failed or ignored a probe. | `TestLateCallIsNoQuorumOnlyIfFourMembersAreMissing` |
| An outage of one group used the failovers of all. A member on the smaller side of a partition answered probes as usable. | One budget per group. Such a member reports that it does not sign. | The independent check's two findings did not recur. |
| In a partition, one abort of the only working ECDSA set made a request try the 34 others. | It returns to the last working set once another has stalled. | In virtual time, 24 of 27 cases failed before, and none after. |
| Sessions that stalled in a partition made the flow congested, so nothing replaced them. | Signers that miss each other's rounds for 100 ms count as unresponsive, and their attempt is cancelled. | 54 of 60 requests failed with one credit, and 69 to 80 of 80 clients; then none. The mean goodput of 400 clients was 93 and 91% before, and 93 and 86% after. |

Together these add 102 lines and no constant to the signing plane; 56 of the lines are for partitions.

Tried and dropped:

| idea | result |
| --- | --- |
| Refusing before decoding, and growing the handler's stack once | They save about 25 and 5 µs of 150. A held request whose body is unread would block its connection's flow control. |
| Holding after 128 refusals | No gain in the worst window, and 435 of 11,500 refusals of a client without retries became timeouts. |
| No hedge while all 4 signers are silent | Ed25519 from 400 clients: means of 86 and 79%, against 87 and 80%. |
| At least 2, 3 or 4 credits per client, so that replies share writes | The arithmetic's share of the CPU did not rise, and with 3 or 4 the latency caused up to 1,500 failovers per second. |
| One ECDSA set per client, or returning the tickets of a refused attempt | No gain beyond the noise. |
| New tokens only while at most 2 sessions run | p99 96 ms after the surge, and a quicker warm-up. It needs a constant, and keeping the tickets gave as much. |
| An ECDSA hedge costs 8 attempts of the budget | A new client then needs 114 ms instead of under 30 to leave a stopped signer. |
| The SDK's window shrinks, or pauses, after `no_quorum` | The collapse below remained. |

### What is still missed

The profiles compare the share of the nodes' CPU time that the arithmetic has, which does not depend on the host's speed.

| miss | cause |
| --- | --- |
| Ed25519 from 400 SDKs | FROST's session has 27 to 33% of the CPU, against 42% with one client. A connection with one request in flight needs a read and a write per signer, so system calls rise from 13 to 17 to 25%. The first second also has 600 to 900 failovers, because each client still has 3 credits. |
| ECDSA from 400 SDKs | 52 to 55% against 65%, so at most 85% of the capacity. A signature comes with 7 `queued` replies, 3 refusals, 4 cancellations and round 1. |
| Naive clients, Ed25519 | A refusal costs 150 to 200 µs of a signature's 1,200. About half is Go's HTTP/2 server, and a sixth is decoding. Two per signature leave 75 to 80%, and even one attempt per request leaves under 90%. Most failed requests end with their deadline instead of `overloaded`. A client without retries got `overloaded` every time, and 104% (a9751d8). |
| Naive clients, ECDSA | 45% against 49%, so the mechanism allows 92%. A run with a fresh capacity had a mean of 91%; the table's lower figures are probably the host. |
| Refusals after a fault, for ECDSA and the mix | Without batches, 80% of the saturated rate takes nearly all of the CPU, so a slower host overloads the group. The SDK's ECDSA capacity was measured at 3.6 ms per signature, and its faults ran at 4.7 to 5.0. |
| The mix through a member from 400 SDKs at 10 times | 3 schemes with an initial window of 4 are 4,800 calls, each of which fails over every 400 ms. A generator on 2 CPUs falls 10 s behind and reports `no_quorum`, at 8cd1a26 too. With 6 CPUs the group served almost nothing for 3 s, and then recovered. |
| `no_quorum` with all members up | Also 459 of 303,000 refusals of the direct mix at 10 times, whose generator was 0.5 s late. A stalled client cannot tell its own delay from silence. |
| Fair shares of a naive mix | Only ECDSA requests failed. A share is divided equally among 21 flows whatever their cost, which leaves each member 2 ECDSA credits at a latency of 0.4 s. This follows from the ledger and was not traced. |

## Lost attempts that hold all credits

Simulator seed 89501 failed P9 on 6db52b9: p99 was 271 ms from 2 s after a partition of 366 ms. The first guesses, a backlog
that drains too slowly or a concentrated choice of signers, were wrong. The partition dropped the attempts of all 9 credits of seat 6,
and left no set for a failover. Afterwards the signers answered probes, so the attempts counted as queued, and a flow without a free
credit does not fail over from those. Seat 6 signed nothing for 1.3 s more, until their deadline, and then released 200 requests at once.

| option | result |
| --- | --- |
| Remember that a signer was unresponsive during the attempt | Not built: it misses a partition that is shorter than the probe interval. |
| Fail over if the flow has had no reply for the failover timeout | 89501 passed. It also fired after a member's own pause, when the replies were only unread. |
| The same, counted from the time at which the attempt was found late (kept) | p99 per half second of the checked time is 32 and 39 ms in 89501. No new constant. |

The rule covers only members' Schnorr flows. For one of 400 clients, or for ECDSA, a long gap between replies is normal in overload, and
failovers there were not measured. Their lost attempts still hold the credits until the deadline. Overload on real processes was not measured again.

With the second option, seed 24301 failed with a p99 of 125 ms. The group had recovered for over a second, and then 511 requests arrived in
500 ms, against a mean of 455. Arrivals share the simulation's random stream, so any change of timing draws others, and
the check can fail on such a burst alone. That was 1 of 84 seeds of that run. With the kept rule all 500 load seeds of 1 to 100,000 pass.

## Size

`scripts/benchmark/count-signing-plane.sh COMMIT` counts `signing`, `direct`, `retry`, `routing`, `apiserver` and the SDK's signing path.

| | lines | tuning constants |
| --- | --- | --- |
| 51e2c67 | 8,085 | 158 |
| the split by role | +470 | 0 |
| credits, one budget, deadlines and reports (5dbdea8) | +408 | -14 |
| the changes above | +242 | +11 |
| other work in these directories: tickets, placement, connection limits | +1,165 | +16 |
| 9f669a8 | 10,370 | 171 |

Both were meant to fall. **Lines did not**, and this work removed only 3 constants in the end.
[signing-plane-size.md](signing-plane-size.md) has the later removals and counts.

## Changed tests

The 5 tests of ECDSA shedding and pool depth in overload went with their rules.
`signer/admission_test.go` and `admission_test.go` replace them. A refusal in lasting overload may now wait for one window instead of none. A full signer's
refusal is `overloaded`, not `unavailable`. A new client asks 6 of 7 silent members, not all. Failovers are no longer free of the budget.
[test-changes.md](test-changes.md) has the review, which restored the nonce rate limit. With it, 400 clients of Ed25519 got 64% at twice the capacity, and 61% without it.
