# VOLEs from the other five members

## Problem

At 5de5922, OT took 38% of an ECDSA signature's CPU time and 90% of its bytes, and ECDSA sent 97% of a fleet's bytes. While all 7 members are up, 3 corrupt ones are a minority, so the other
five can make a pair's VOLEs. [docs/ecdsa.md](../internal/crypto/dkls/README.md#voles-from-helpers) has the protocol, its nine rules and the argument. A design study's prototype, without most rules, took 12 VOLEs from 2.15 to 0.075 ms.

## Roofline

| per signature, Zen 5 with AVX-512 | ms | kB |
| --- | --- | --- |
| curve arithmetic of the signers | 1.3 | |
| 12 VOLEs from helpers, with their share of 11 key exchanges per 512 | 0.11 | 4.0 |
| 24 messages: openings, starts, replies and framing | 0.3 | 12.4 |
| sum | 1.7 | 16.4 |

The reserve adds up to 3 times the second row while it grows, and about once that row for its renewal.

## Departures from the design study

| the study | built | reason |
| --- | --- | --- |
| A lasting channel with a hash ratchet | X25519 for each batch and link | A ratchet does not heal after a copy, and needs state for loss and restarts. The exchanges cost 2 message delays, and 45% of a full batch's CPU time. |
| Masks bound to the hash of R's request | Masks from the helper's one-time key | A second reply is then impossible, and the 5 hashes go. |
| Endpoints agree on a log index, and helpers refuse stale ones | Each endpoint's own generation | A batch lasts 1 s, so it lies in one window. If S began before a refresh, it tells R. |
| A refresh erases waiting seeds | Only the timer of 1 s does | Refreshes that follow each other within 3 round trips would prevent every batch. |
| The coordinator asks for OT in the retry | R tells all 6 peers to pause | It also covers other coordinators. One poisoned batch costs one attempt. |
| Gadget seeds in the VOLE's name | A third OT message | Both sources then give the same halves, which outlive their setup. S stores 160 bytes instead of 7 kB. |

Finished VOLEs serve other shards after a refresh, so prepared setups and the leader's wait for them are deleted. So are reverse setups, which saved an estimated 4 ms per pair and refresh.
**The cost:** during one exchange after a shard's refresh, or for 11 s if refreshes are frequent, its requests can wait 6 message delays more. `volepool` did not shrink: it had 1,269 lines, and has about 1,700.

## Model reviews

[ecdsa-review-helpers.md](ecdsa-review-helpers.md) has both. The first attacked the argument before any code existed, and found 7 gaps but no attack. The second attacked the code, and found no leak but 6 faults of availability. All are fixed.

## Failures

| failure | resolution |
| --- | --- |
| Any gap in an OT setup's messages ended it. The simulator reorders, so 4 members built 1,000 setups per second and signed nothing; about 300 of 1,100 requests were refused. | An early message waits 100 ms. 23 are refused, and 37 were before this work. |
| A member ignored messages with its peer's former incarnation. One late or altered message then blocked the pair for good. | Every change erases the link. |
| A member's own failed invitations used up the peer's rate limit. | They are charged apart. |
| Batches followed the reserve's shortfall, so a new group made about 460 small ones in 13 s, with 20% of its CPU time. | A short reserve gets full batches. |
| After 30 minutes R erased a token's VOLE that S still had, and the attempt failed between honest signers. | Both keep it equally long. |
| Members outside the coordinators' usual set built no reserve before the next refresh. | A peer's rising demand starts a sweep. |

## Results

`scripts/benchmark/ecdsa.sh`, with 7 nodes on 6 cores of a Zen 3 machine without AVX-512, and 40 clients on 2 more. Four such groups ran at once. The versions alternated, for 10 s after a warm-up of 4 s.
Cells are the nodes' ms per signature. These two series had a quiet host, and precede the change that runs a lightly loaded node on one processor.

| row | 5de5922 | ff59cd3: the helpers | ratio | 5de5922 | 0ec723f: after the review | ratio | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150/s | 10.3, 9.3, 9.6 | 6.0, 5.6, 5.6 | 0.59 | 8.9, 9.1, 9.3 | 5.7, 5.6, 5.6 | 0.62 | 0.5, missed |
| 900/s | 7.2, 6.6, 6.4 | 4.6, 4.4, 4.2 | 0.67 | 6.3, 6.4, 6.6 | 4.4, 4.1, 4.1 | 0.65 | 0.5, missed |
| 1,600/s, then 1,700/s | 7.7, 7.4, 6.6 | 3.7, 3.7, 3.6 | 0.50 | 6.4, 5.8, 6.0 | 3.3, 3.4, 3.4 | 0.57 | 0.5, missed in one series |
| refused of 16,000, then 17,000 | 6,599 to 8,057 | 334, 0, 0 | | 6,447 to 7,343 | 0, 18, 27 | | twice the rate; about 1.7 times |
| portable build, 150/s | 19.7, 19.3, 19.1 | 5.8, 5.4, 5.4 | 0.28 | | | | 0.5, met |
| portable build, 350/s | 16.8, 16.4, 16.0 | 5.5, 5.0, 4.7 | 0.30 | | | | 0.5, met |
| 4 members, 150/s | 9.4, 8.6, 8.7 | 9.2, 8.9, 8.6 | 1.02 | 8.3, 8.4, 8.5 | 8.5, 8.1, 8.5 | 1.00 | 0.9, missed |
| 4 members, 700/s | 7.8, 7.6, 7.4 | 7.6, 7.6, 7.4 | 1.01 | 7.4, 6.7, 7.3 | 7.0, 7.1, 7.2 | 0.97 | 0.9, missed; none refused |
| kB at 150/s | 266, 262, 262 | 26.6, 26.4, 27.2 | 0.10 | 262, 258, 260 | 27.0, 26.4, 26.8 | 0.10 | 25, missed while the reserve grows |
| paced refresh, ms per key | | | | 0.50, 0.50, 0.46 | 0.49, 0.46, 0.47 | 0.95 | 0.2, missed |

At 900/s the p99 fell from 111 to 162 ms to 14 to 20 ms. Check 7 is now a third of the profile, and the helpers 13% while the reserve grows.

**Wrong guess:** a refresh would become cheap without setups. But 42 small batches take about 1,500 X25519 operations and 1,600 messages. Refreshes now share one renewal per 10 s.
A third series has that change and the single processor, but its host was contended, so its ratios are weak: the refresh took 0.41, 0.36 and 0.42 ms per key against 0.78, 0.66 and 0.52,
and a signature at 150/s took 5.1, 4.8 and 6.4 ms against 11.2, 12.8 and 9.7. With 4 members at 700/s it refused 818, 0 and 771 requests, against 214, 0 and 0.

A fourth series has both changes too. Its first pair of runs had a contended host.

| row | 5de5922 | c965424 | ratio | target |
| --- | --- | --- | --- | --- |
| 150/s | 12.1, 9.5, 9.8 | 5.7, 4.8, 4.9 | 0.50 | 0.5, at the limit |
| 900/s | 8.1, 6.7, 7.1 | 5.0, 4.6, 4.6 | 0.65 | 0.5, missed |
| 1,700/s, which saturates both | 9.6, 7.2, 6.7 | 3.9, 4.1, 3.7 | 0.54 | 0.5, missed |
| served per second there | 506, 857, 916 | 1,540, 1,451, 1,602 | 1.8 | 2, missed |
| 4 members, 150/s | 11.3, 9.0, 9.1 | 9.9, 8.3, 8.7 | 0.95 | 0.9, missed |
| its p99, ms | 27, 9, 8 | 24, 19, 17 | **2.1** | |
| 4 members, 700/s | 9.6, 7.5, 7.4 | 7.3, 7.7, 7.4 | 0.99 | 0.9, missed; none refused |
| Ed25519 at 350/s | 2.26, 1.23, 1.27 | 1.25, 1.31, 1.21 | 0.98 | 0.75, missed |
| paced refresh, ms per key | 0.95, 0.53, 0.55 | 0.28, 0.32, 0.32 | 0.57 | 0.2, missed |

The p99 with 4 members was 8 ms in the second series, so the single processor probably doubles it: rounds then wait behind OT's work. That is not traced.

### A member is away for 5 minutes

One run each at 150/s with 75,000 keys, on a busy Zen 5. The share of signatures without OT was not counted; it is at most that of the VOLEs.

| version | load before | kB with 7; with 6 members | VOLEs from helpers | resident size | refused |
| --- | --- | --- | --- | --- | --- |
| ff59cd3 | 5 minutes | 22.0; 50.1 | 83% | 152 MB | 0 |
| with reserves on all members, outside Go's heap | 12 minutes | 20.6; 28.3 | 93% | 145 MB | 0 |

The reserve follows the use of the last 5 minutes, so it needs about 12 minutes of load to reach its size. A faster rise would double the bytes of a group's first minutes. The two changes and the longer load were not measured apart.

## Degraded groups

These runs had 2 or 4 hardware threads of a Zen 4 whose other 28 were overloaded, so the p99 is weak evidence. All had 40 clients, and 150/s unless stated. No signature was invalid.

### Signatures without OT during an absence

A patched build logged each request that used OT. Each row is one run with 75,000 keys, in which one member stopped for 5 minutes. None refused a request.

| version | load before | kB with 7; with 6 members | signatures without OT | resident size |
| --- | --- | --- | --- | --- |
| half a VOLE per session of 10 minutes | 12 minutes | 20.0; 32.7 | 88.1% | 141 MB |
| and tokens for any shard | 12 minutes | 20.2; 27.3 | 88.9% | 140 MB |
| the same, 2 seeds | 20 minutes | 20.6; 18.0 and 20.5; 18.3 | 98.0%, 97.9% | 157 MB |
| two thirds of a VOLE (737429e), 2 seeds | 12 minutes | 21.6; 19.4 and 21.5; 19.6 | 96.6%, 96.9% | 157 MB |

A session for a shard that was refreshed after the reserve was made issued its tokens from OT, and so passed OT on to later requests. Tokens now follow the older of the last two sessions' shards, which saved 30% of OT's VOLEs.
The rest of the miss was the busiest pairs, which ran out in the fifth minute. One VOLE per session of 5 minutes took 26 to 29 kB in a group's first 14 s; two thirds per session of 10 minutes takes 24.1, 24.2 and 24.4 kB.

### 4 members for an hour

At bfb5007, on 2 threads with the generator: 7 members for 2 minutes, then 3 killed. **None of 558,000 requests was refused.** The reserve lasted 63 s. The p99 of a second was 13 to 26 ms before its end, 33 to 109 ms in the 15 s after it, and 57 ms in the median of the next 10 minutes.
In spans of 5 minutes a signature took 8.5 to 10.0 ms and 224 to 228 kB, a node 69 to 74 MB, and the whole p99 was 123 ms. The CPU time followed the host's load. The hour was not repeated on later commits.

### CPU time with OT: missed

| ms per signature, alternately | 5de5922 | new | ratio of medians |
| --- | --- | --- | --- |
| 4 members, 2 threads, 8f08cb5 | 8.6, 8.7, 8.8 | 9.7, 9.1, 8.9 | 1.05 |
| 4 members, 4 threads, 737429e | 10.2, 9.0, 9.4 | 10.9, 10.9, 10.8 | 1.15 |
| a helper that never answers, 737429e | 10.4, 10.3, 11.5 | 11.0, 11.5, 11.3 | 1.09 |
| a helper with wrong replies, 737429e | the same | 12.8, 12.4, 12.2 | 1.19 |

None was refused. The faulty helper was a patched process. The target of 0.9 is out of reach: both versions do the same arithmetic. At 8f08cb5 the profile was OT 33%, check 7 19%, system calls 12%, the client's authorization 8% and allocation 5%.
The release has no third OT message, and has the vector kernels that the [15% rule](curve-arithmetic.md#what-stays) has deleted since; OT is now about 45%.

| attempt | result |
| --- | --- |
| 24 VOLEs per message instead of 8 | 20% worse, but those messages exceed the buffer pool. Runs with 4 and 16 had another base commit, and show no gain. |
| OT steps on one processor | 3% better, within the noise. It had doubled the p99 on 6 cores, so it is not used. |
| 4 interleaved AES chains | No gain. |
| portable transposition and XOR of leaves in registers | A VOLE takes 173 µs instead of 190, and 141 at the release. Kept. |
| probes of a failing helper with 32 VOLEs, up to 10 s apart | With a silent helper every other second had a p99 of 100 to 500 ms, because all pairs asked for 512 every 2 s. That period is gone. Kept. |

### The change to OT

3 members were killed under load, and the reserve ended within the run. At 200/s on 2 threads and 400/s on 4, both versions refused nothing in 3 runs each, and the worst second had a p99 of 66 to 184 ms against the release's 155 to 664.
So the change is no cliff, but OT's capacity is about a tenth below the release's: with a wrong helper at 420/s, the threads were 97% busy and 3 of 4,200 requests were refused, where the release was 88% busy and refused none.

## The fleet's tail

On the fleet, from 250 signatures/s per group, seconds with a p99 of 80 to 140 ms alternated with seconds of 40 ms. **That was not reproduced, and its cause is not known.** All runs are of 5de5922 at 400/s.

| run | p99 per second, ms | waits for a VOLE |
| --- | --- | --- |
| real processes on loopback, 1 and 40 clients | 9 to 12; 2 to 6 | 0 |
| virtual time, 40 clients, one-way delay 4 ms plus an exponential 3 ms, and 16 ms more for 0.6% | 30 to 71 | 0 after the first second |
| the same without stall reports, whose effect lasted 2 s | 30 to 67 | 0 after the first second |
| a delay of 2 plus 2 ms, and 25 Mbit/s per connection | 128 to 171 for 4 s, then falling to 44 | 1,687 per second, falling to 16 |

**Wrong guess:** the 2 s of a broken link would give the period. Only a slow connection gave the fleet's figures: one pair needs up to 57 Mbit/s, with 24 VOLEs in flight. Helpers send a fiftieth of that, so a healthy group no longer has this cause.

**The tail on one machine is a queue for the CPU.** At 900/s the release needs 5.7 of 6 cores. These runs, one each, have the same load per thread, and sample the waits and the threads' use every second.

| 7 members | threads busy | sessions that waited for a VOLE, per second | p99 per second, ms |
| --- | --- | --- | --- |
| 5de5922, 420/s on 4 threads | 76 to 96% | 0 | 62 to 582 |
| the same with a stock of 400 VOLEs, and 96 in flight | 77 to 92% | 0 | 40 to 651 |
| 737429e with helpers | 49 to 59% | 0 or 1 | 49 to 358 |
| 737429e with OT alone | 91 to 100% | 0 after the first | 63 to 1,163 |
| 5de5922, 215/s on 2 threads | 89 to 100% | 0 to 6, then 24 with refusals | 63 to 688 |
| a98dda1 with helpers | 51 to 90% | 0 | 23 to 66, and 3 seconds with 166 to 573 |

The tail occurs without any wait for a VOLE, and a deep stock leaves it, so neither the stock nor its timers cause it. Helpers remove that load, though this host has stalls of its own. **With OT alone the cause remains**, as does that of a slow connection.
Seconds seemed to alternate here too, but that was the generator's seed: other seeds had no pattern, and the hour's p99 has an autocorrelation of -0.01 at 2 s. The kernel had no `netem`, so the fleet's network was not tried again.

## Each source in the tests

The members have no switch. `DILMUN_TEST_VOLES` makes the test networks lose all batches, or those of one direction of each pair, or keep killed members as helpers.
The 6 ECDSA load cases and 17 ECDSA seeds passed with OT alone and with 6 VOLEs of each source. CI repeats 5 of the cases with both, and 10 tests of faulty sessions with helpers and with both.
Tests of OT's own messages cannot run on helpers. Of the others, those that bound a latency after a restart or a lost message fail when batches vanish silently, because the change to OT takes 250 ms; they run with 4 and with 7 members instead.
On real processes, the chains' VMs executed 11 signatures in each phase, with 132 and 0, 66 and 66, and 0 and 132 VOLEs from helpers and OT. The other tests on real processes use whatever source their faults select.

## Faults of availability

| fault at 5de5922 | resolution |
| --- | --- |
| A stall report named only peers that had sent nothing, so one that omitted round 2 stayed unnamed. | It names the peers that the current round lacks, and the round. Without the round, a peer that is itself blocked would be blamed. |
| An altered view named nobody. | It names the peer if the coordinator relayed all commitments. Otherwise a third signer can be the cause. |
| A restart gave a peer 64 new guesses at Δ. | A start allows 4, and uptime earns the rest. Storing the count would give the signing plane a disk. |
| An invitation of 30 bytes cost milliseconds, without a limit. | A budget per peer. |
| A coordinator erased a setup by starting two signers on different shards. | A name that is too old erases nothing. |

A wrong ψ cannot be attributed by any signer; only the coordinator's memory of failed sets helps.
