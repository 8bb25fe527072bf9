# ECDSA's tail under faults, and the VOLE pool

## Problem

On the full fleet at 50% ECDSA, with a zone and 14 more nodes failing, p99.9 was 194 to 214 ms against a target of about 110.
A steady run refused 3 of 18 million requests. During a repair, p99 was 14 to 29 ms against a usual 8.

## Method

The kernel had no delay line, so the first part ran in virtual time: the real coordinators and signers of `signingtest`, with 40 clients and
500 requests/s, half of them ECDSA. A task takes 0.25 ms of a member's one worker. Connections are FIFO, with a one-way delay of 1.4 ms plus an exponential
1.2 ms. 0.6% of the messages take an exponential 16 ms more, and each machine stalls for an exponential 12 ms every 2 s. One member is down, 2 more
fail for 2 s, and a run lasts 5 s. The model was not kept. **It is not the fleet, and no change here has been measured on the fleet.**

**Wrong guess:** lost tickets looked like the cause. They cost one message delay. With short tails, or with one client and 40 groups on one budget, no request took 70 ms.
The fleet's figures appeared only with few members left and a long tail per message.

## Causes

| cause | change |
| --- | --- |
| The hedge delay follows the whole attempt, whose 20 messages give it a large deviation. A stopped signer cost 50 to 180 ms, although the other 3 had accepted after one round trip. | A missing acceptance is late at half of the hedge delay, but not before the mean latency of an attempt. |
| A pool of 16 VOLEs lasts 40 ms when 4 members sign 400 times per second. After a refresh it had 8, and every client's tokens were void. | The pool holds 4 plus the use of the last 0.5 s, up to 128. |
| A member's connection for precomputation can return later than that for signing. Its lost requests counted as in flight, so sessions waited 200 ms. | After a failed send, the next session repeats a request, and is served or aborted at once. |

ECDSA's latency in ms, over 12 seeds per row:

| fault of 2 members | version | p99 of the first second | p99 of the second of their return | p99 | p99.9 | hedges per run |
| --- | --- | --- | --- | --- | --- | --- |
| paused | 8cd1a26 | 137 | 58 | 91 | 167 | 247 |
| | 8476b60 | 90 | 51 | 66 | 103 | 269 |
| cut off | 8cd1a26 | 133 | 124 | 104 | 178 | 253 |
| | 8476b60 | 90 | 73 | 72 | 106 | 270 |

The rest is the network's tail with 4 members, where no hedge is possible. Each change's own gain, over 4 seeds:

| change | effect |
| --- | --- |
| pool depth and the repeated request | p99 at the return from 123 to 81 ms; the first second only from 123 to 119 |
| then the early hedge, at half of the delay | the first second from 119 to 82 ms |
| pool depth, with 2 refreshes at 800/s and 5 members (3 seeds) | 145 to 152 waits for a VOLE became 0 or 1. The bytes of those 5 s rose from 257 to 305 kB per signature, because a refresh erases the deeper pool. |

| other timing of the early hedge | verdict |
| --- | --- |
| An estimator of its own for the acceptances | The same gain, with 50% more hedges, and more state. |
| Half of the hedge delay, without the mean as a bound (85050bb) | At a round trip of 30 ms the hedges rose from 38 to 236 per 2,700 requests. With the bound they are 72. |

## The 3 refusals

They were **not traced, and are not fixed**. One scenario gives the same symptom: only 4 members are up, and one of them stalls. A stall of 1 s refuses nothing.
One of 1.3 s refused 63 requests as `overloaded` at 8cd1a26, and 18 at 8384c63. The likely rule is that the stalled sessions fill the signers' slots,
and a signer refuses a queued session 500 ms before its deadline. Refreshes whose members applied them up to 0.5 s apart refused nothing.

## Repair

Traces of the slow requests showed three things. Declines used up the attempts that may abort for a missing setup, so only aborts count now.
A stall report about a round that was only slow kept two healthy signers apart for 2 s, so a signature of both now clears it. Each abort started 6 setups that the
next repaired shard made void, so it now leaves them to the pending renewal. A repaired member builds 14 or 15 setups instead of 35 to 56.

`ecdsa.sh recovery` on 8 cores of a busy machine, alternately. Cells are the worst second's p99, in ms.

| | 8cd1a26 | 8384c63 |
| --- | --- | --- |
| usual | 6, 6, 6 | 6, 7, 5 |
| 3 members catch up | 24, 46, 39 | 16, 14, 23 |
| 3 members are repaired | 23, 25, 30 | 14, 14, 14 |

Twice the usual figure is still **missed**, narrowly in repair. In the remaining slow requests no signer waits for a setup: healthy signers take up to 7 ms to accept,
because the returning nodes share their cores. At 100/s a second's p99 is about its slowest request.

**Failure:** removing the slices of the setups without pacing them gave 51 and 56 ms. Deriving the right to abort from the known broken links gave 40 and 51 ms, because of the false reports.

## What the pool lost

| removed | why it is no longer needed |
| --- | --- |
| Coroutines, slices, pauses and the urgency flag of setups | A setup message takes at most 3 ms since the 1-out-of-16 OT. A renewal invites one peer per 20 ms instead. |
| A depth that follows the sessions older than 15 ms | The recent use measures the same thing, without bursts. |
| Separate timers for preparation and warm-up, and two timeouts | One renewal serves both, for at most 0.5 s. |
| Separate intervals for repeated setup messages and VOLE requests, and a limit on unanswered requests | One interval, and the extension's own limit. |

`volepool` went from 1,518 to 1,269 lines, and with `signer/ecdsa` it has 7 fewer tuning constants. The aim of 300 lines is missed.

## Refresh

The refresh part of `cost.sh` on 3 cores of a busy machine, alternately, in ms per key: 0.43, 0.50 and 0.49 at 8cd1a26, and 0.40, 0.36 and 0.41 at 8384c63.
A fourth run of the latter, under the profiler, gave 0.52. The gain is that of fewer erased VOLEs and of setups without slices; it was not measured apart.

The target of 0.3 is **missed**. The same run with BIP-340 keys gives 0.22. The 21 pairs' setups take 0.14 to 0.15, or 7 ms each: about 30% SHA-256, and most of the rest curve arithmetic.
Their 33 variable-base multiplications in vector lanes would save an estimated 0.025, for more arithmetic of our own. Fewer renewals would weaken P7.

## CPU per signature

Seven nodes on 4 cores of a busy Zen 5, near saturation, for 4 s after a warm-up of 1 s; alternately, none refused. Times are in ms, and ratios are of medians.

| build | rate | 7 members | ratio | 4 members | ratio |
| --- | --- | --- | --- | --- | --- |
| 51e2c67 | 200 | 15.8, 16.9, 15.1 | | 16.2, 16.6, 16.8 | |
| AVX-512, 8cd1a26 | 600 | 5.9, 5.8, 6.3 | 0.37 | 5.1, 5.5, 5.8 | 0.33 |
| AVX-512, 8384c63 | 600 | 5.6, 5.8, 6.5 | 0.37 | 5.4, 5.5, 5.8 | 0.33 |
| `cpu.avx512f=off`, 8cd1a26 | 520 | 6.6, 6.7, 7.3 | 0.42 | 6.3, 6.8, 7.0 | 0.41 |
| `cpu.avx512f=off`, 8384c63 | 520 | 6.3, 6.9, 7.5 | 0.43 | 5.8, 5.7, 6.9 | 0.35 |
| portable, 8384c63 | 260 | 14.8, 14.7, 15.4 | 0.93 | 13.5, 12.6, 14.6 | 0.82 |

With 7 members **no gain is visible**, and all three targets are missed. Runs this short include filling the deeper pools, by estimate 3%.

| change | its own gain |
| --- | --- |
| AES with 256-bit VAES, which Zen 3 has (620dc70) | 128 blocks take 145 ns instead of 316. Together with the nonces in AVX2 lanes (7f6c6e4), the cryptography alone fell from 60 to 66 Ed25519 verifications to 53 to 56, in 5 runs each. It is 47 with AVX-512. |
| Fewer small allocations under `runtime/secret`, and pooled VOLE requests (f93776a) | Their share of the profile fell from 4.4% to 1.8%; one profile each, the second without AVX-512. |

| build | profile |
| --- | --- |
| AVX-512 | VOLE 38%, check 7 19%, system calls 10%, allocation 8%, before f93776a |
| AVX2 | VOLE 36%, of which AES 11; check 7 15%; system calls 13%; allocation 5% |
| portable | VOLE 73%, of which the library's single AES blocks 36; check 7 7%; system calls 6% |

The portable build cannot reach two thirds while the library encrypts one block per call, and both builds must send the same messages.

| not built | estimated gain |
| --- | --- |
| Check 7 with its windows in vector lanes | 8% with AVX-512, below the 15% that arithmetic of our own must gain |
| Table lookups with AVX2 | 2% |
| No second half for the 128-bit weights of check 7 | 1.6% |
| One reduction instead of three per element on the VOLE's receiver | 1.2% |
