# Measuring against the first release

## The comparison with 51e2c67

`docs/performance.md` has the results of 6e4ae58, from a Zen 3 machine. No quiet machine with AVX-512 was available, so those ratios
remain the ones of [schnorr-cost.md](schnorr-cost.md) and [ecdsa-tickets.md](ecdsa-tickets.md). Two measurements failed.

- **280 nodes on that machine were overloaded in the first load of `fleet.sh`**, in all 3 runs: 30 s with 14 generator threads, directly after
  key creation. The 10 s with the default threads that followed refused nothing. Nodes and generator need about 27 of the 32 cores at their usual cost, and the
  virtual CPUs waited 95 to 144 s for the host in each run, `cost.sh` included. Thread count, duration and order were not separated, no profile was taken, and
  51e2c67 was not run beside it. The runs refused 139,641, 104,666 and 82,429 requests, at 1.04 to 1.25 ms of node CPU per signature.
  Runs of 12 s on 7b514d7 had refused nothing. [A repetition beside the release](#280-nodes-beside-the-release) refused nothing either, but shows a regression.
- **`recovery.sh` on 8d5281c did not finish its 42 requested refreshes within a timeout of 100 s**, at a mean of 1.3 busy cores. It has no result.

### 280 nodes beside the release

51e2c67 in its default build and 9265fd9 in the release build ran alternately on a Zen 3 machine without AVX-512, 3 runs each: 100,000 keys, then
20,000/s for 20 s with 14 generator threads and for 15 s with 32. Steal time during the loads was 2.4 s in the release's first run, and below 0.4 s in the other five.
`docs/performance.md` has the table.

- Neither version refused a request, so the thread count and the order alone do not cause the overload. Host contention is the likely cause; the first load was also 10 s shorter here.
- 9265fd9 is worse in every pair of runs. Node CPU per signature is 0.94 against 0.83 ms with 14 threads, and 0.91 against 0.82 ms with 32, and the ranges do not overlap.
  The median p99 is 35 against 7.7 ms, and 30 against 10 ms. The release met the target of 10 ms in 4 of its 6 loads, and 9265fd9 in none.
- The added CPU time takes 2 of the 7 idle cores, which may explain the tail. No profile was taken, and the comparison was not made with AVX-512 or on a contended host.

The rest of this entry is the first release's figures. They are from f924786 unless a commit is named, on Zen 5 virtual machines of 32 cores,
where `ed25519.Verify` took 41 to 89 µs. [fleet-measurement.md](fleet-measurement.md) has those from separate machines.

## One machine

`scripts/benchmark/fleet.sh`: 280 nodes, 3 million Schnorr keys and 20,000 signatures/s, 4 times, none refused.

| generator | p50, ms | p99, ms | CPU per signature on nodes + generator, ms |
| --- | --- | --- | --- |
| `GOMAXPROCS=14`, 20 s | 1.4, 1.1, 3.0, 1.6 | 14, 4.1, 186, 14 | 0.83 to 0.90 + 0.34 to 0.39 |
| default, 10 s | 1.8, 1.8, 3.4, 2.1 | 7.5, 618, 30, 11 | 0.85 to 0.89 + 0.38 to 0.43 |

The run keeps 25 of 32 cores busy, so the tail rises when the host takes CPU time: 81, 107, 450 and 49 s in these runs.
The profile is flat: field multiplication 17%,
system calls 19%, idle 15%. A node sleeps between requests, which nearly doubles its cost over that at saturation.

Creating the keys took 67 to 91 s, at 0.56 to 0.70 ms of CPU each. A node had at most 68 MB resident, and the fleet restarted in 3.0 to 4.7 s.

### A tenth of the fleet

`scripts/benchmark/compare.sh refresh INTERVAL`: 28 nodes with 2 down, 300,000 keys, and 2,000/s with 30% ECDSA. The host was contended during
these runs, and the first refused 388 ECDSA requests.

| refresh interval | runs | Schnorr p99, ms | ECDSA p99, ms | oldest share |
| --- | --- | --- | --- | --- |
| 4 h | 3 of 30 s | 295, 7.8, 5.2 | inf, 13.8, 9.5 | |
| 10 min | 3 of 30 s | 72, 6.6, 5.4 | 153, 12.5, 9.7 | |
| 10 min | 1 of 11 minutes (b8edd0e) | 5.0 | 9.0 | 450 s |

### 30 ms between zones

14 nodes with one down and 1,000/s with 30% ECDSA, with every packet delayed by 15 ms in user space; 3 runs of 12 s on b8edd0e, none refused.
Schnorr had a p50 of 33 ms and a p99 of 42 to 46 ms. ECDSA, which needs 2 round trips, had 67 to 68 ms and 91, 143 and 161 ms.

### 1,001 nodes

`scripts/benchmark/compare.sh size NODES`, at 100 signatures/s per group. A signature cost 1.25 and 1.27 ms on 280 nodes, and 1.47 ms on 1,001 (one run). That many nodes
saturate the machine: p99 was 114 ms against 2 ms, and key creation can end with `no_capacity`.

## CPU

`scripts/benchmark/group.sh cost`. The CPU time is that of all 7 nodes, whatever they spend it on. On 8 cores they are near saturation; on 32 their threads spin and sleep more.

| operation | nodes on 8 cores (2 runs), ms | on 32 cores (2 runs), ms | SDK and generator, ms |
| --- | --- | --- | --- |
| Ed25519 signature | 0.49 to 0.53 | 0.52 to 0.56 | 0.27 to 0.35 |
| BIP-340 signature | 0.51 to 0.53 | 0.53 to 0.56 | 0.27 to 0.33 |
| ECDSA signature | 14.7 to 15.8 | 19.2 to 20.0 | 0.69 to 1.09 |
| created key | 0.49 to 0.51 | 0.48 to 0.57 | |
| refreshed Schnorr key, on request | 0.12 to 0.14 | 0.15 to 0.16 | |
| refreshed ECDSA key, while ECDSA is in use | 1.13 to 1.34 | 1.23 to 1.26 | |
| `ed25519.Verify` in the same run, µs | 60 to 70 | 62 to 63 | |

These figures are from the portable build. The release build has `GOEXPERIMENT=simd`, which saves about 7% of a Schnorr and 13% of an ECDSA signature with AVX-512 and VAES. The profile of a Schnorr refresh is flat; see
[control-plane-cost.md](control-plane-cost.md#refresh).
An ECDSA signature moves 0.92 MB between members, or 1.04 MB with hedges. A refresh of a shard with ECDSA keys renews the group's 42 OT setups, which is
nearly all of its cost.

For comparison, the cryptography alone takes 1.46 ms per BIP-340 signature in secp256k1-frost 0.7.0, and 312 ms per ECDSA signature in the
WebAssembly build of Silence Labs' DKLs23. Those were measured earlier, on the same kind of machine. No Go library was measured.

## Interfaces

`scripts/benchmark/group.sh interfaces`, one run on 32 cores; in another, on a contended host, p99 reached 1.1 s.
Each cell is p50 / p99 / node CPU, in ms.

| interface | Schnorr, 2,000/s | Ed25519 with 64 KiB, 200/s | ECDSA, 100/s |
| --- | --- | --- | --- |
| Go SDK | 1.1 / 3.6 / 0.88 | 2.7 / 5.2 / 4.5 | 3.3 / 6.5 / 29 |
| Go SDK through a member | 2.7 / 5.9 / 3.6 | 5.1 / 7.1 / 9.5 | 5.2 / 7.4 / 31 |
| gRPC | 2.5 / 4.0 / 3.5 | 5.1 / 7.1 / 9.5 | 4.8 / 6.4 / 29 |
| JSON | 2.4 / 4.0 / 3.3 | 5.4 / 7.5 / 9.4 | 4.9 / 6.3 / 29 |
| `dilmun sign`, one process each | 44 / 53 | | 46 / 55 |

Only the Go SDK coordinates for itself. The other interfaces, and the TypeScript SDK, add a round trip, HTTP/2 and 4 signature checks.

## Overload

`scripts/benchmark/group.sh overload RATE`, 2 runs: 21,000 and 28,000 Schnorr requests/s for 20 s, or 1.5 and 1.7 times the capacity. Every second served at least 13,600 and 15,400,
and the mean was 93 and 94% of the best second (93% at twice the capacity, on b8edd0e). 99% of refusals came within 43 ms, and p99 was normal again after 1 s.
ECDSA from 24 clients at 3.5 times the capacity is served at 60 to 90% of it, and recovers in 1 s.

## Against the baseline

`scripts/benchmark/compare.sh version` on 32 cores, with the [baseline](baseline.md) and f924786 in turn: 28 nodes, 100,000 keys, a refresh interval of 60 s,
2,000 Schnorr signatures/s and 2 nodes killed. Each cell has all 3 runs, in ms.

| | baseline | f924786 |
| --- | --- | --- |
| Ed25519 p50 | 2.40, 2.65, 2.38 | 0.84, 0.94, 0.87 |
| Ed25519 p99 | 4.89, 6.52, 4.83 | 2.56, 3.05, 2.57 |
| CPU per signature on the nodes | 4.12, 4.64, 4.09 | 1.15, 1.26, 1.19 |
| and in the generator | 0.51, 0.59, 0.50 | 0.56, 0.60, 0.58 |
| CPU per created key | 0.76, 0.79, 0.71 | 0.53, 0.53, 0.49 |
| CPU per refreshed key | 0.17, 0.18, 0.17 | 0.19, 0.18, 0.17 |
