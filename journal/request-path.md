# The node's path of a Schnorr request

## Problem

With the [lanes](curve-lanes.md), a saturated core signed 1.11 (Ed25519) and 1.17 (BIP-340) times as much as in 9fe3d9d, against a target of 1.8, and 0.90 and 0.87 times as much without AVX-512.
At 500/s the target was 0.75 of that release's CPU time. A request was already read, checked, signed and answered on one goroutine. Refusals cost the nodes nothing, because the SDK makes them.

Figures are µs per signature over all nodes, on a shared Zen 5 whose speed varied by a factor of 1.6. *Together* means that the variants ran at the same time on the same cores, which resolves about 2%.
Profiles are from `perf record -e cpu-clock -g` on all 7 nodes, which had 2 cores.

## Each change by itself

| change | before | after | method |
| --- | --- | --- | --- |
| Up to 8 requests that arrive together on one connection share the lanes for `b*R2`, and one inversion | 209, 165 | 154, 147 | Ed25519, saturated, in turn. BIP-340 had one run, 179 and 173, which its client limited. |
| A group's timers run at shared instants | 1,178; 1,198 | 1,060; 1,060 | Ed25519 at 300/s, together |
| Workers hold their writes while tasks are queued | 1,416; 1,589 | 1,252; 1,355 | ECDSA, saturated, together. At 300/s: 3,034 and 3,132 against 2,993 and 2,870. |
| Replies wait until a read may block, instead of until the TLS buffer of about 2 kB is used up | 19 | 8 | the writes in a saturated profile |
| A small heap gets headroom for 8 s of its garbage, up to 48 MB | 19 | 3 | collection and sweeping in a saturated profile |
| The audit line is appended without reflection | 16 | 6 | the writer in a saturated profile |
| Inversion by divsteps | 20 | 11 | R's inversion in a saturated profile of Ed25519; 16 and 9 for BIP-340 in another |
| A commitment's small order is found without doublings | 11 | 4 | the same profile |
| Nonces are allocated outside `secret.Do` | 11 | 6 | the same profile |
| P-256 with an inversion in variable time | 88, 89, 93 | 79, 83, 92 | one verification, on a busy core |
| and with a table, from a key's 16th use | the same | 55, 57, 77 | the same |

The profiles' rows come from different runs, so up to a fifth of each difference is the host's speed.

**Costs.** After a burst, a node with few keys has about 64 MB resident instead of 40, and 77 instead of 44 when saturated. The tables of owners take up to 25 MB. A heap above 48 MB gets no more headroom than before.
An idle member's heartbeats may be 10% late. The simulator has none of that lateness, holds no writes, and finishes each request by itself; `TestBatch*` and the tests on real processes cover those.
The shared lanes need 4 requests of one scheme in one connection's backlog. So they serve an agent, a batch or a busy backend, and not 1,000 light clients.

## Wrong guesses

- That a busy node collected 10 to 20 times per second, as the message of bed2c35e says. It was about once, for 10 ms, so that commit's headroom for one second of garbage had no effect.
- That divsteps would take a third of the time. Their chain of 600 steps is bound by latency, and packing a matrix row into one word took it only from 2.4 to 2.2 µs.
- That held writes need no flush at a close. A review found that a busy node would drop the reason for refusing a connection.

## Processors beside busy processes

With the hold's limit of 8 waiting goroutines, 4 busy ones stayed on one processor beside 2 spinning processes per core: 2,200 to 3,700 tasks per second, against 8,000 to 12,400 on all 4.
A goroutine that yields and measures its own wait now finds that case. It gave only 4,300 to 6,400, because the kernel preempts a sampler in `getrusage` with the mutex held. Callers now skip a sample instead of waiting: 7,500 to 8,800, against 8,000 to 10,000 in the same series.

## Rejected

| option | result |
| --- | --- |
| Profile-guided optimization | Slower: 846 to 868 against 780 to 838 at 400/s, and 374 to 395 against 326 to 338 at 2,500/s (together). The cause was not traced. |
| Huge pages by `madvise` | The heap gave 1 to 4%, and with the program's text 5 to 7% (250/s, together). It needs the address ranges from `/proc`, a recent kernel and 7 MB, and it failed on one of two heaps. |
| A short path for the usual JSON of a passkey | Parsing and the origin's check are 93 of 1,184 at 500/s. The log applies the same verdicts, so a second parser would have to agree with the library's on every input. |
| Batches across connections | Each request would need a hand-off to a worker, and at a group's peak no two are waiting. |

## Against 9fe3d9d

`per-core.sh`, alternately, at fb3c9c01. On the Zen 5 the nodes had 2 cores and the client 5, beside other work. On the Zen 3 they had 3 and 8, and a run lasted 3 s, or 2 s in the portable build.
That host withheld 31 and 12 s of CPU time in the release's second and third rounds, and 3 s in our second. So the manual divides our median by the release's best run there.

| | Zen 5, 9fe3d9d | now | Zen 3, 9fe3d9d | now | portable there, 9fe3d9d | now |
| --- | --- | --- | --- | --- | --- | --- |
| Ed25519 per core | 2705, 2524, 2374 | 4870, 5415, 5013 | 1894, 1650, 1454 | 2092, 1941, 1906 | 2166, 1380, 1773 | 2178, 1922, 2325 |
| BIP-340 per core | 2894, 3188, 3381 | 5193, 5220, 5852 | 2549, 1418, 1955 | 2570, 2336, 2546 | 2667, 1806, 2334 | 2395, 1932, 2545 |
| Ed25519 at 500/s, ms | 0.84, 0.85, 0.85 | 0.62, 0.65, 0.67 | 1.03, 1.09, 1.20 | 0.92, 1.01, 0.89 | 0.97, 1.24, 1.12 | 0.95, 1.21, 0.89 |
| BIP-340, ms | 0.75, 0.81, 0.74 | 0.67, 0.58, 0.66 | 0.87, 1.17, 0.88 | 0.80, 0.90, 0.74 | 0.86, 1.13, 0.84 | 0.77, 0.75, 0.74 |
| ECDSA per core | [its entry](ecdsa-cost.md#results) | | 394, 279, 281 | 450, 466, 463 | 395, 292, 378 | 479, 357, 514 |
| the same, 6 up | | | 169, 137, 129 | 187, 195, 204 | 95, 79, 97 | 99, 109, 91 |
| ECDSA at 500/s, ms | | | 3.13, 4.33, 3.90 | 3.19, 3.57, 3.11 | 3.04, 4.08, 3.24 | 3.06, 3.82, 3.09 |
| the same, 6 up, mostly with refusals | | | 5.8, 7.8, 8.6 | 5.9, 7.2, 5.4 | 12.0, 14.5, 10.4 | 10.5, 9.9, 10.9 |
| the agent, ms | | | 1.17, 1.41, 1.47 | 0.95, 0.81, 0.74 | | |

**Ed25519 meets its saturated target. BIP-340 misses it, and both miss theirs at 500/s.** Portable BIP-340 may still be slower when saturated: the medians give 1.03, and the one undisturbed pair 0.90.
The earlier regression without AVX-512 was not bisected. Coordinators' probes explain little of it: the nodes make 2,250 to 2,570 writes per second at 500/s, against the release's 2,180 to 2,240.

**The 15% rule.** By two profiles at different rates, `p256` saves at least 40 of a passkey signature's 1,200. The inversion saves 3 to 4% of a saturated signature. Neither reaches 15% by itself. They stay as parts of this path, whose changes are judged together.
With passkeys at 400/s, `p256`, the shared instants and the later changes took BIP-340 from 1,207 and 1,370 to 1,073 and 1,254 (together).

## Where the rest is

| percent of a profile | BIP-340 at 500/s | Ed25519 saturated, before the shared lanes |
| --- | --- | --- |
| `b*R2`, its inversion and the hashes | 13 | 45 |
| nonces | 6 | 12 |
| reads and writes, with the client's TCP and its wake-up | 17 | 6 |
| the poller and the scheduler, mostly the kernel's return from idle | 20 | 5 |
| heartbeats and the idle control plane | 12 | 3 |
| audit log; collection | 2; below 1 | 2; 1 |
| TLS, decoding, authorization, admission and the reply, each below 2 | 30 | 26 |

At 500/s every request finds its node asleep, with cold caches: the code outside the curve takes about 3 times as long as when saturated, and the kernel 40% of the profile. Four wake-ups and four replies are inherent.
With a passkey, the 4 checks add about 300: 190 for P-256, which is `nistec`'s, and 93 for JSON and the origin.
