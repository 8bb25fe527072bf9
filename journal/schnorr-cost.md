# The CPU time of a Schnorr signature

## Problem

The targets against 51e2c67 were 0.7 of the nodes' CPU time near saturation, 0.5 through a member, and a p99 of 10 ms for 280 nodes
on one machine at 20,000/s. At the same time, our own arithmetic had to shrink ([curve-arithmetic.md](curve-arithmetic.md#what-stays)).

**Result: 0.76 near saturation with AVX-512, and 1.09 without. There is no gain through a member or on a node that sleeps. All three targets are missed.**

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
many keys, whose heap is larger anyway. Without AVX-512, a signature costs 7% more than at 51e2c67.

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
interest has AVX-512. An AVX2 version of the lanes is possible, because `archsimd` has a widening multiplication at 256 bits, and was not built.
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

## The gap on 280 nodes has no profile

With 280 nodes on one Zen 3 machine at 20,000/s, 9265fd9 uses 11 to 13% more node CPU than 51e2c67, about 100 µs per signature
([performance.md](../docs/performance.md#one-machine)). **No measurement attributes that difference.**

One attempt, 51e2c67 against 7903b3f with 40,000 keys and 10 s profiles of 70 nodes, gave no profile figures. The script that summed the stacks
had a faulty regular expression, and all 6 runs reached their timeout of 65 s. The host was also contended: the virtual CPUs waited 380 to 790 s per run.
The two runs that printed a load report, both of 7903b3f, refused 107,000 and 133,000 requests at 1.9 and 2.2 ms per signature. No run of 51e2c67 printed one, so they compare nothing.

The candidates below are inferences from the earlier measurements in this file, in the order in which to try them:

1. Decoding the request as CBOR, admission and erasure. On a sleeping node they added 110 µs, 63 of them in decoding, and a node of this fleet
   also sleeps between requests. That is the size of the gap, but was measured on 7 nodes.
2. Ed25519's arithmetic, which lost our portable code. Zen 3 has no AVX-512 to make up for it. Separate loads of Ed25519 and BIP-340 would show its share without a profile.
3. The higher p99 may be queueing alone, since the load needs 27 of 32 cores instead of 25. Comparing the versions at equal CPU use would test that.

A new attempt should test its summary on one group first, and keep the raw profiles.

## Rejected

| option | reason |
| --- | --- |
| The coordinator supplies `R`, and signers check it with half-size scalars | Saves an estimated 90 µs on the nodes and costs the client 60. The client would need the public key before its first message. |
| Credential checks with a table per key, in vector lanes | An estimated 11 to 17% through a member. But authorization would rest on our arithmetic, for a path that `dilmun agent` replaces. |
| Skipping the read that ends in `EAGAIN` | About 1.5%. Go's poller forgets an event that arrives between two reads, so a request could stall. |
| Erasure around every task of the signer | 23% of an ECDSA signature: the runtime keeps a sorted list per span of the objects to erase. It now surrounds only the cryptography. |
