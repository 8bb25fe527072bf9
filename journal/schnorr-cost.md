# The CPU time of a Schnorr signature

## Problem

The targets against 51e2c67 were 0.7 of the nodes' CPU time near saturation, 0.5 through a member, and a p99 of 10 ms for 280 nodes
on one machine at 20,000/s. At the same time, our own arithmetic had to shrink ([curve-arithmetic.md](curve-arithmetic.md#what-stays)).

**Result: all three targets are missed.** Near saturation the ratio is 0.81 to 0.85 with AVX-512, and 0.93 to 0.97 without. Through a member it is 1.0 to 1.06.
280 nodes first used 11 to 13% more CPU than 51e2c67, and now use 1 to 2% less ([profile and changes](#the-gap-on-280-nodes)). The sections before that one describe the earlier state.

## Roofline

In µs per signature, over all nodes. The floor takes each operation at its best time in a benchmark, and a system call at its time in a saturated node.

| | SDK coordinates | member coordinates |
| --- | --- | --- |
| `R1 + b*R2` and its inversion, 4 times | 150 | 150 |
| 4 nonces | 45 | 45 |
| 4 credential checks, with the library | | 240 |
| combining, and the library's verification | on the client | 110 |
| 4 reads and 4 writes; with a member, 7 of each | 45 | 80 |
| **floor** | **240** | **625** |
| target | 350 | 1,000 |

The first target leaves 110 µs for TLS, decoding, authorization, the audit log, garbage and the scheduler, which take about 150. The second leaves
375 µs for those, for HTTP/2, and for about 10 thread wake-ups, which take about 1,400.

## Each change by itself

`scripts/benchmark/schnorr.sh 2s`: 7 nodes on 8 cores, half Ed25519 and half BIP-340, in turn, on a machine with a load average of 21 to 37. Each cell has 3 runs, in ms.

| version | SDK, 8,000/s | SDK, 500/s | member, 2,000/s |
| --- | --- | --- | --- |
| 51e2c67 | 0.50, 0.47, 0.52 | 0.94, 0.88, 0.94 | 1.79, 2.05, 2.07 |
| 8d5f934, with the vector paths off | 0.54, 0.53, 0.54 | 1.03, 1.08, 1.05 | 2.11, 2.24, 2.28 |
| 8d5f934 without the heap reserve | 0.45, 0.44, 0.44 | 1.03, 1.01, 1.05 | 2.17, 2.23, 2.04 |
| **8d5f934** | **0.38, 0.41, 0.38** | 0.95, 0.91, 1.02 | 2.05, 2.14, 2.05 |

So the vector paths save 27%, and the heap reserve 12%. The reserve is 16 MB that is never written, and costs as much in garbage. It saves less on a node with
many keys, whose heap is larger anyway, and was later removed. Without AVX-512, a signature costs 7% more than at 51e2c67.

Smaller gains disappear in that noise. Clusters that run at the same time share it, and resolve 1%. Through a member at 500/s each:

| version | ms | own gain |
| --- | --- | --- |
| 51e2c67 | 2.77, 2.81, 2.88 | |
| **73d7909** | 2.71, 2.77, 2.83 | |
| without raw system calls for API responses | 2.84, 2.95, 2.92 | 4.6% |
| with a peer's start on a worker instead of its reader | 2.85, 2.89, 2.91 | 3.9% |

With one thread per node, as on the crowded machine, the ratios to 51e2c67 at 500/s were 1.00, 0.98 and 0.93 for the SDK, and 1.06, 1.07 and 1.06 through a member.

## Without AVX-512, and 280 nodes

These ran alternately on a 32-core machine that ran nothing else, with 3 runs each. The first row was on Zen 3, which has no AVX-512. The others had a second such
machine, whose CPU was not recorded but whose ratio is the same, and whose host took 5 to 26 s of CPU time per run. The 280 nodes had 40,000 keys
and 20,000 requests/s for 12 s, from 14 generator threads. Nothing was refused.

| | 51e2c67 | 7b514d7 |
| --- | --- | --- |
| SDK, 8,000/s, ms | 0.54, 0.55, 0.58 | 0.59, 0.61, 0.62 |
| the same on the second machine | 0.49, 0.52, 0.52 | 0.55, 0.58, 0.56 |
| SDK, 500/s | 0.76, 0.87, 0.78 | 0.85, 0.92, 0.92 |
| member, 2,000/s | 1.59, 1.88, 1.71 | 1.88, 1.98, 1.97 |
| 280 nodes: CPU on the nodes | 0.90, 0.91, 0.89 | 1.02, 0.95, 0.98 |
| 280 nodes: p99 | 84, 36, 22 | 64, 34, 161 |

So on such a CPU Schnorr has become more expensive: Ed25519 lost our portable code, and nothing replaces it. The wrong guess was that every machine of
interest has AVX-512. An AVX2 version of the lanes is possible, because `archsimd` has a widening multiplication at 256 bits, and was built later.
280 nodes were not measured with AVX-512. By the figures for one thread per node, they would save at most 7%, which is unlikely to bring p99 to 10 ms.

## Where the rest is

| share of the nodes' profile, % | SDK, 8,000/s, before the reserve | SDK, 500/s | member, 2,000/s |
| --- | --- | --- | --- |
| `R1 + b*R2`, its inversion and hashes | 40 | 19 | 9 |
| nonces | 15 | 7 | 3 |
| credential checks and verification | | | 20 |
| system calls, with the context switches | 16 | 35 | 29 |
| HTTP/2 and Connect | | | about 17 |
| allocation and collection | 12 | 5 | 6 |
| decoding the start; the audit log | 3; 3 | 5; 2 | 2; 1 |

On a sleeping node the arithmetic saves 145 µs of 1,290. Other work of the same period takes back 110: decoding the request as CBOR (63 µs with cold caches), admission, and erasure.
Through a member, library checks take back more than that.

## The gap on 280 nodes

With 280 nodes on one Zen 3 machine at 20,000/s, 9265fd9 used 11 to 13% more node CPU than 51e2c67, had 3 to 4.5 times its p99, and 59 MB resident against 39.
A first attempt to profile the whole fleet failed on a faulty summary script and a contended host.

### Method

Clusters of each version run **at the same time** on the same 8 cores: 14 or 28 nodes each, with `GOMAXPROCS=1`, the fleet's 71 signatures/s per node, and
`GODEBUG=cpu.avx512f=off` on Zen 5. They share the machine's noise, so a difference of 2% shows in 10 s. `perf record -e cpu-clock -g` on those cores gives all profiles at once.

| µs per signature, over all nodes | 51e2c67 | 8cd1a26 | cause |
| --- | --- | --- | --- |
| decoding the start | 14 | 67 | CBOR's reflection, with cold caches |
| nonces | 166 | 209 | The library's Ed25519, and 9 for the runtime's records of objects to erase |
| `R1 + b*R2`, its inversion and hashes | 240 | 256 | The library's Ed25519 |
| credits | | 12 | Four map operations |
| audit log, commitment checks, socket reads | 71 | 99 | |
| control plane, scheduler and system monitor | 189 | 188 | |
| collection | 17 | 5 | The heap reserve |
| **all** | **975** | **1,149** | |
| the generator | 412 | 459 | The library's BIP-340 verification, and encoding CBOR |

Timers, wake-ups and forced collections were wrong guesses. The newer version had fewer context switches per signature (5.0 against 5.5) and fewer collections, and an idle node cost about the same.

### Each change by itself

Each cell has the runs of one comparison, in µs per signature on the nodes. The machine's load differs between rows.

| change | commit | 51e2c67 | before | after | own gain |
| --- | --- | --- | --- | --- | --- |
| The request in a fixed layout instead of CBOR | 9fc49da | 925, 845 | 1,084, 1,013 | 1,014, 946 | 7% |
| Nonces in [AVX2 lanes](curve-arithmetic.md#lanes-with-avx2) | 7f6c6e4 | 925, 845 | 1,014, 946 | 949, 892 | 6% |
| Less garbage: 16 kB to 10 in the SDK, 31 kB to about 24 on the nodes | e5e5e88 | 1,015, 944, 985 | 1,042, 973, 1,019 | 994, 962, 997 | 2% |
| No heap reserve: 42 MB resident instead of 57 | 80623fb | 1,015, 944, 985 | 994, 962, 997 | 1,005, 964, 990 | 0 |
| the same near saturation, with AVX-512 | | 585, 595, 577 | 477, 478, 460 | 478, 484, 470 | -1% |

Before the garbage was reduced, the reserve had saved 6% near saturation, and nothing for ECDSA. The fixed layout and the reused buffer add 37 lines to the signing plane, and no constant.

### On Zen 3

An otherwise idle machine of 32 cores, with the versions in turn, in two series of 3 runs. The first rows are `schnorr.sh`. The others are the loads of `fleet.sh` with 100,000 keys,
for 20 s with 14 generator threads and 15 s with 32. No signature was invalid, and only 51e2c67 refused requests: 153, in the run with a p99 of 565 ms.

| ms | 51e2c67 | 80623fb | 51e2c67 | ee83dc7 |
| --- | --- | --- | --- | --- |
| SDK, 8,000/s | 0.52, 0.48, 0.48 | 0.47, 0.48, 0.45 | 0.52, 0.51, 0.53 | 0.46, 0.49, 0.49 |
| SDK, 500/s | 0.90, 0.76, 0.78 | 0.78, 0.75, 0.72 | 0.88, 0.77, 0.81 | 0.77, 0.90, 0.78 |
| member, 2,000/s | 1.84, 1.72, 1.71 | 1.71, 1.72, 1.68 | 1.81, 1.73, 1.71 | 1.83, 1.86, 1.72 |
| 280 nodes, CPU on the nodes | 0.89, 0.85, 0.86 | 0.82, 0.84, 0.85 | 0.88, 0.89, 0.88 | 0.87, 0.87, 0.86 |
| CPU on the generator | 0.36, 0.39, 0.39 | 0.42, 0.43, 0.43 | 0.35, 0.39, 0.39 | 0.42, 0.43, 0.43 |
| p99, 14 threads | 143, 9.0, 11.8 | 10.2, 11.3, 13.0 | 565, 17.5, 12.5 | 30, 16.8, 13.0 |
| p99, 32 threads | | | 21, 12.9, 11.8 | 210, 16.0, 13.5 |
| p99, 14 threads, `GOGC=off GOMEMLIMIT=2GiB` on the generator | 62, 6.5, 5.8 | 17.4, 5.6, 7.8 | | |
| highest resident size, MB | 41 | 45 | 41 | 45 |

The nodes are level with the release again. The generator still costs 10% more, because a library now verifies BIP-340 signatures, and with 32 threads p99 is still higher.

### With AVX-512

The simultaneous clusters [above](#method), at 2,500/s each, give 0.81 near saturation. These runs had the versions in turn, with 7 nodes on 5 cores, for 3 s each. The machine's load rose during them,
so they resolve little. The earlier ratio of 0.76 had the heap reserve and another machine load, and was not repeated beside them.

| ms | 51e2c67 | ee83dc7 | ratio of medians |
| --- | --- | --- | --- |
| SDK, 8,000/s | 0.39, 0.49, 0.54 | 0.39, 0.42, 0.42 | 0.85 |
| SDK, 500/s | 0.65, 1.02, 1.11 | 0.88, 0.90, 1.04 | 0.88 |
| member, 2,000/s | 1.54, 1.78, 1.90 | 1.86, 1.69, 1.95 | 1.04 |

### What each miss consists of

**p99 on 280 nodes is the generator's garbage collection.** The guess had been queueing on the nodes. But in a trace of all requests, those above 8 ms came in episodes that hit nearly all 40 groups at once,
and about 40% of them had lost most of that time before they were sent. The largest episodes mostly began with the generator's collections, which before e5e5e88 came every 0.8 s and lasted 8 to 13 ms. With 26 of 32 cores busy, the backlog
of one takes several times as long to drain. Without collections, p99 was 5.2 to 9.0 ms in 4 runs, against 8.1 to 24 with them. One series on a contended host is left out. The SDK's remaining 10 kB are a request's live state,
in no object above 1.5 kB. `fleet.sh` leaves the collections on, because a backend has them too.

**Near saturation it is `R1 + b*R2`.** With its inversion and hashes, that is 45 to 50% of the profile of an overloaded node, and nonces are 18 to 23%. A ratio of 0.7 without AVX-512 would leave about nothing for all other work.

**Through a member it is the four credential checks and the thread wake-ups.** This profile of 8cd1a26 has 2,590 µs per signature, with AVX-512 at 2,000/s on a busy machine. The target would be about half of it.

| part | µs |
| --- | --- |
| FROST on 4 signers | 420 |
| 4 credential checks, and the signature's verification | 570 |
| sending and reading the members' messages | 350 |
| HTTP/2, Connect and Protocol Buffers, with their system calls | 430 |
| scheduler and system monitor | 300 |
| growing each handler's stack | 70 |
| CBOR, since removed | 80 |

The first three rows alone exceed the target, and none can go while every signer checks the credential with a library. The agent avoids this path.

## Rejected

| option | reason |
| --- | --- |
| The coordinator supplies `R`, and signers check it with half-size scalars | Saves an estimated 90 µs on the nodes and costs the client 60. The client would need the public key before its first message. |
| Credential checks with a table per key, in vector lanes | An estimated 11 to 17% through a member. But authorization would rest on our arithmetic, for a path that `dilmun agent` replaces. |
| Skipping the read that ends in `EAGAIN` | About 1.5%. Go's poller forgets an event that arrives between two reads, so a request could stall. |
| Erasure around every task of the signer | 23% of an ECDSA signature: the runtime keeps a sorted list per span of the objects to erase. It now surrounds only the cryptography. |
| A whole batch when the nonce stock is empty (638237c) | No gain. The guess was that bursts empty the stock, but single nonces are at most 1.5% of an overloaded node's profile. It delayed the first reply of each generation. |
| Members send their heartbeats together: an input in the second half of the idle interval causes the tick | Idle nodes are 15% of the fleet's CPU time at 20,000/s. This saved 3 to 4% on 280 nodes (0.87, 0.84, 0.84 against 0.89, 0.87, 0.88 ms), with a p99 still of 12 to 15 ms. It doubles a busy member's heartbeats, and changes the timing that the simulator has covered. |
| One allocation for a batch of secret nonces | An estimated 1%. One nonce would keep the memory of up to 31 others. |
