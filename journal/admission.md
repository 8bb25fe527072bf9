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
