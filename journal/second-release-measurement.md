# The figures of release 5de5922

Figures are from the release build, with TLS, authorization on every signer and refresh on. `dilmun bench` sends
open-loop load, counts latency from the scheduled send time and a refusal as infinite, and verifies every
signature; see [benchmarking.md](../docs/benchmarking.md). No signature was invalid. The scripts are in `scripts/benchmark/`.

Each section names its commit. 9ea0f02 is the present code, and differs from 6db52b9 only in failover and in the refresh of overdue shards.
The machines are virtual, on shared AMD EPYC hosts, with Linux and Go 1.26.8. A core is a hardware thread. The vector paths gain
most with AVX-512. "Zen 3" is an otherwise idle machine of 32 cores **without** AVX-512; the other machines have it.

## Targets

Ratios are against the first release, 51e2c67.

| measure | target | result |
| --- | --- | --- |
| [peak](#fleet) on 140 machines of 3 cores, 14 nodes down, 15 minutes | p99 at most the network's floor, twice that for ECDSA; none refused | None refused, but **not shown**: the full rate ran for 3 minutes, without a floor. At half the rate and on a tenth of the fleet, Schnorr **missed** the floor. |
| [50% ECDSA, with a zone and 14 nodes failing](#fleet) | p99.9 at most 3 times the floor, 6 times for ECDSA; none refused | None refused. **Missed** with 4.5 and 6.6 times. Met on a tenth of the fleet. |
| [hot key, tenfold rise, creation at peak](#fleet) | 2,000/s; within the latency targets; 1,000/s with p99 500 ms | Rates and creation met. Latency **missed**. The rise was not repeated. |
| [ECDSA's CPU](#cpu), with 7 and with 4 members | 1/3; portable build 2/3 | Met with AVX-512 and 4 members. **Missed** with 7 members, on Zen 3, and by the portable build. |
| [ECDSA's bytes](#cpu) and [delays](#roofline) | 260 kB, 3 message delays | Met. |
| [Schnorr's CPU](#cpu) | 0.7; through a member 0.5 | **Missed**, both. |
| [refresh](#cpu) with ECDSA in use | 0.3 ms per key | **Missed.** |
| [the agent](#interfaces) | p99 within 1 ms of the Go SDK's | **Missed.** |
| [one machine](#one-machine) | 20,000/s with p99 10 ms | **Missed** in 5 of 6 runs. |
| [key creation](#one-machine) | 1 ms per key | Met. |
| [ECDSA during recovery](#recovery) | p99 at most twice its usual value | Met in a group's first second. **Missed** narrowly in catch-up and repair. |
| [a fault at 80% load](#overload) | normal 2 s after its end | No refusal by then in 29 of 48 runs. **Missed** in the others, mostly through a member. |
| [twice and 10 times the capacity](#overload) | 90% and 75% served in every 2 s | **Missed** at twice for Ed25519 and in most ECDSA runs, most of all with naive retries. Met at 10 times, except from 400 Go SDKs. |
| [fair shares](#overload) | no refusal below the fair share | Met beside SDK clients. **Missed** beside 3 of 6 naive floods. |
| [20,000 unauthenticated connections](#overload) | 100 MB added | Met. |
| [a new client's first `GetKey`](#interfaces) | 50 ms after a month of member-key changes | Met in Go. **Missed** in TypeScript. |
| [a node with 75,000 keys](#recovery) | 150 MB; signs 2 s after a restart | Met. |
| refresh at 24 times the pace; 1,001 nodes | p99 within 1 ms or 10%; cost within 10% | Not repeated. [The first release](release-measurement.md) met the first and **missed** the second. |

## Fleet

The full fleet (6db52b9) is 280 nodes on 140 machines of 3 cores, with 3 million keys (Zipf 0.99) and 14 nodes down. A tenth of it (9ea0f02) has 1 node down.
Traffic passes through user-space tunnels on the same cores. Each of 40 or 4 generators of 3 cores runs this, and `dilmun bench --merge` combines the results:

```sh
dilmun bench --key-file keys.jsonl --rate 20000 --generator-count 40 --generator-index $I --start-at $UNIX_TIME --result $I.json
```

The floor is the p99 of the slowest of 4 parallel TCP echoes from the generators to the servers, during the same run. Cells are p50 / p99 / p99.9, in ms,
of one run. **No request was refused in any of them.**

| fleet | run | rate | ECDSA share | floor | Schnorr | ECDSA |
| --- | --- | --- | --- | --- | --- | --- |
| full | 3 minutes; each figure is the median of 39 generators, which is lower than a merged one | 20,000 | 30% | | 4.0 / 13.8 / 29 | 7.4 / 23 / 56 |
| full | 15 minutes | 10,500 | 30% | 20.4 | 3.7 / 37 / 98 | 6.7 / 41 / 101 |
| full | 75 s: a zone paused, cut off, and without power, for 10 to 13 s each | 20,000 | 50% | 30.2 | 5.7 / 47 / 137 | 10.6 / 99 / 198 |
| full | 30 s: `--hot-key-rate 2000 --create-rate 1000` | 20,000 | 30% | 26.9 | 5.1 / 51 / 152 | 10.0 / 84 / 187 |
| tenth | 60 s | 2,000 | 30% | 11.3 | 4.0 / 13.2 / 22 | 7.3 / 18 / 27 |
| tenth | 65 s: a zone cut off for 15 s, then without power for 12 s | 2,000 | 50% | 9.2 | 4.2 / 12.0 / 19 | 8.1 / 21 / 34 |

One generator of the full fleet was slow, and raises its merged tails: in the first two runs its ECDSA p99 was about 120 ms, and each other one's at most 34 ms.
The hot key had 5.6 / 56 / 154, and creation 63 / 246 / 393. At 20,000/s the nodes used 73 cores, or 3.7 ms per signature, and sent 12 Gbit/s.
Creating the 3 million keys took 46 s. [fleet-measurement.md](fleet-measurement.md) has 15 minutes at the full rate on an earlier commit.

## CPU

`cost.sh RATE` on Zen 3, with 51e2c67 and 6db52b9 alternately, 3 runs each. Seven nodes share 8 cores, and the CPU time is that of all
of them, whatever they spend it on. ECDSA runs near saturation: 400/s for the release, in its default build without vector paths, and 900/s for 6db52b9.
Bytes include TLS and TCP. Ratios are of medians. The last column is from a busy machine, with 8384c63 for [ECDSA](ecdsa-tail.md#cpu-per-signature)
and ee83dc7 for [Schnorr](schnorr-cost.md#with-avx-512).

| per signature or key | 51e2c67 | 6db52b9 | ratio | ratio with AVX-512 |
| --- | --- | --- | --- | --- |
| ECDSA, ms | 17.6, 16.1, 14.9 | 7.6, 7.2, 6.9 | 0.44 | 0.37, or 5.8 ms |
| ECDSA with 4 members, ms | 17.1, 15.7, 15.6 | 7.1, 7.3, 8.0 | 0.47 | 0.33 |
| ECDSA, kB | 962, 949, 949 | 246, 246, 246 | 0.26 | |
| Schnorr at 8,000/s, ms | 0.55, 0.50, 0.50 | 0.55, 0.50, 0.46 | 0.99 | 0.85, or 0.42 ms |
| Schnorr at 500/s, ms | 0.92, 0.85, 0.76 | 0.93, 0.87, 0.78 | 1.02 | 0.88 |
| Schnorr through a member at 2,000/s, ms | 2.17, 1.92, 1.57 | 2.15, 1.80, 1.79 | 0.94 | 1.04 |
| paced refresh with ECDSA in use, ms | 1.42, 1.37, 1.25 | 0.46, 0.42, 0.41 | 0.31 | |

Nothing was refused. In a series on a contended host, which is left out, both versions refused ECDSA requests. A Schnorr signature sends about 3.3 kB.
The portable build, without `GOEXPERIMENT=simd`, takes 0.93 of the release's time for ECDSA, and 0.82 with 4 members.

## One machine

The loads of `fleet.sh` on Zen 3: 280 nodes, 100,000 Schnorr keys and 20,000 requests/s, for 20 s with 14 generator threads and then 15 s with 32.
The versions ran alternately, with their own generators. Nothing was refused. The release's first run had a contended host, as had a series that is left out, in which 6db52b9 reached 153 ms.

| | 51e2c67 | 6db52b9 |
| --- | --- | --- |
| p99 with 14 threads, ms | 330, 18.4, 11.5 | 23.2, 9.3, 10.9 |
| p99 with 32 threads, ms | 27.6, 14.5, 14.9 | 85, 11.7, 15.0 |
| CPU per signature on the nodes, ms | 0.90, 0.87, 0.88 | 0.86, 0.84, 0.85 |
| on the generator, ms | 0.35, 0.39, 0.39 | 0.42, 0.43, 0.43 |
| CPU per created key, ms | 0.78, 0.59, 0.59 | 0.71, 0.68, 0.71 |
| highest resident size, MB | 41 | 45 |

Most of the tail is [the generator's garbage collection](schnorr-cost.md#what-each-miss-consists-of). Without it, p99 was 5 to 9 ms in 6 of 7 loads.

## Interfaces

`dilmun bench --interface` against one group on Zen 3, with all 32 cores, on 6db52b9. Cells are p50 / p99 / node CPU, in ms, as medians of 3 runs of 4 s.

| interface | Schnorr, 2,000/s | ECDSA, 100/s |
| --- | --- | --- |
| Go SDK | 1.1 / 2.7 / 0.72 | 2.6 / 4.9 / 10.2 |
| Go SDK through a member | 2.3 / 4.4 / 2.2 | 3.8 / 5.9 / 11.1 |
| gRPC | 2.3 / 4.3 / 2.2 | 3.7 / 6.5 / 11.1 |
| JSON | 2.4 / 4.6 / 2.3 | 3.8 / 6.8 / 10.8 |

The Go SDK and the [agent](../docs/agent.md) coordinate for themselves. The other interfaces add a round trip, HTTP/2 and 4 credential checks.

`agent.sh` on 6 or 8 cores of a busy machine (7a568ff and c00830b), with the three clients at once, 70 requests/s each. Cells are p50, and the range of p99 in 3 runs, in ms.

| workload | Go SDK | TypeScript through the agent | Python through the agent |
| --- | --- | --- | --- |
| Ed25519 | 1.0; 2.0 to 2.5 | 2.2; 3.8 to 4.0 | 2.1; 3.5 to 4.0 |
| Ed25519 with 64 KiB | 2.1; 3.9 to 6.4 | 3.6; 6.1 to 8.5 | 4.3; 6.8 to 9.0 |
| ECDSA | 2.8; 7.3 to 17.4 | 4.4; 9.2 to 18.0 | 4.1; 8.6 to 22.4 |

After 750 calls of `key refresh`, a new process's first `GetKey` takes 21 ms in Go and 103 ms in TypeScript (c93d30f, medians of 7 runs). Node.js alone needs 46 ms to reach 4 members.

## Overload

`overload.sh` on 9ea0f02: one group on 2 cores of a machine, and its clients on the other 6. Each cell is one run. The capacity is measured first, and moves by
up to 20% between two measurements. The mix has 30% ECDSA, and its count exceeds 100% because ECDSA is refused first.
A naive client makes 3 immediate attempts within 2 s. "Few" clients are 1, or for TypeScript 6 threads, since one thread is slower than the group.

Surges last 30 s; their cells are the worst 2 s window and the mean, in percent of the capacity. Faults affect 4 members at 80% load from few clients: a pause of 0.1 s,
a kill and an isolation of 3 s, and a pause of 30 s. Their cell has the refusals in the 3 s that begin 2 s after the end. "Fair" has the refusals of a credential that sends a fifth
of the capacity for 10 s while another sends twice the capacity.

| scheme | interface | capacity per s | twice, few | twice, 400 | 10 times, few | 10 times, 400 | faults | fair |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ed25519 | Go SDK | 5,200 | 83, 106 | 50, 61 | 85, 97 | 47, 59 | 0, 0, 0, 1,013 | 0 |
| | TypeScript SDK | 1,600 | 84, 93 | 78, 90 | | 79, 99 | 0, 0, 44, 7 | 0 |
| | naive gRPC | 1,400 | 32, 79 | 12, 45 | | | 0, 82, 0, 67 | 0 |
| | naive JSON | 1,900 | 40, 71 | 21, 45 | | | 0, 140, 0, 337 | 268 of 3,290 |
| ECDSA | Go SDK | 350 | 96, 121 | 64, 89 | 81, 95 | 51, 68 | 0, 0, 0, 0 | 0 |
| | TypeScript SDK | 300 | 89, 96 | 84, 104 | | 79, 99 | 3, 29, 2, 0 | 0 |
| | naive gRPC | 310 | 75, 100 | 62, 78 | | | 0, 8, 0, 0 | 0 |
| | naive JSON | 300 | 91, 115 | 74, 89 | | | 0, 0, 0, 0 | 0 |
| mix | Go SDK | 1,180 | 159, 166 | 138, 148 | 274, 316 | 107, 207 | 0, 3, 4, 0 | 0 |
| | TypeScript SDK | 620 | 145, 151 | 123, 145 | | 108, 140 | 0, 0, 6, 0 | 0 |
| | naive gRPC | 660 | 126, 150 | 65, 85 | | | 0, 53, 0, 61 | 19 of 1,600 |
| | naive JSON | 950 | 91, 118 | 55, 85 | | | 0, 172, 74, 127 | 9 of 1,240 |

- **After each surge**, the third second had under 1% refusals, and a p99 of 10 to 410 ms.
- **19 of the 48 fault runs had over 1% refusals in the second before the fault**, because 80% of the saturated rate takes nearly all of the CPU.
- **400 TypeScript clients** need 3 to over 5 s after a pause or kill of 4 members, for their TLS handshakes (c00830b).
- **A client that is itself overloaded** can report `no_quorum` with all members up, as in the Go SDK's mix.
- **20,000 idle or slow unauthenticated connections** add 15 to 92 MB to a node (`BenchmarkFlood`, 6b1ed42).

[admission.md](admission.md#what-is-still-missed) and [typescript-overload.md](typescript-overload.md#results) have the profiles of the misses.

## Recovery

In a rolling upgrade from 51e2c67 under load (`TestUpgradeFromTheReleaseUnderLoad` at 41472c6), the longest gap between signatures was 1,432 ms, and 0 of 600 requests were refused.

`ecdsa.sh recovery` on 8384c63: 100 signatures/s on 8 cores of a busy machine, 3 runs. Cells are the worst second's p99, in ms.

| usual | 3 members catch up | 3 members are repaired | a new group's first second (02e1d9b) |
| --- | --- | --- | --- |
| 6, 7, 5 | 16, 14, 23 | 14, 14, 14 | 10, 6, 12 |

`recovery.sh` on 6db52b9, once on each of 3 machines of 8 cores: 92,160 keys, 42 missed epochs, the returning node on one core, and 500 Schnorr signatures/s, of which none was refused.

| measure | range |
| --- | --- |
| catch-up; from one peer | 11 to 14 s; 13 to 14 s |
| log retained for 2 absent members | 39 MB |
| repair of a wiped member | 16 s |
| restart until it signs | 0.3 s |
| highest resident size | 121 MB |
| p99 as usual; in catch-up; in repair | 1.4 to 2.8 ms; 1.7 to 3.8 ms; 2.5 to 4.8 ms |

## Roofline

The least CPU time per signature for these protocols, over all nodes and with AVX-512, in ms. [CPU](#cpu) has the measured times.

| | Schnorr | Schnorr through a member | ECDSA |
| --- | --- | --- | --- |
| message delays | 2 | 4 | 3 |
| curve arithmetic and hashes | 0.20 | 0.20 | 1.2 |
| 12 VOLEs | | | 1.5 |
| credential checks and verification | | 0.35 | |
| messages | 0.05 | 0.08 | 0.85 |
| **floor** | **0.24** | **0.63** | **3.5** |

Schnorr's remaining cost is TLS, authorization, the audit log and the scheduler; through a member also HTTP/2 and about 10 thread wake-ups.
ECDSA's profile is 38% VOLE, 19% check 7 and 10% system calls. In the portable build the VOLE is 73%, because the library encrypts one AES block per call.
[schnorr-cost.md](schnorr-cost.md) and [ecdsa-tail.md](ecdsa-tail.md) have the profiles and each change's own gain.
