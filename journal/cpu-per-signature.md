# CPU time per signature, and the 15% rule measured

## Problem

Against 5de5922, ECDSA took 0.57 of the CPU time at 150/s and 0.81 at 900/s (target 0.5), Schnorr 0.93 (0.75), and a refresh 0.32 ms per key (0.2). Most verdicts of the
[15% rule](curve-arithmetic.md#what-stays) were computed, not measured. [performance.md](../docs/performance.md#cpu-and-bytes) has the results: ECDSA meets its target at 150/s and when saturated, and misses it at 900/s.
Schnorr, the refresh and 4 members miss theirs, and the rule's deletions made Ed25519 and 4 members slower.

Two machines served. *Zen 3* had no AVX-512 and ran nothing else; variants ran at once on disjoint cores, and equal ones differed by up to 5%. *Zen 4* had AVX-512 and a load average of 75 to 135 on 32 cores;
variants ran at once on the same cores. No quiet machine with AVX-512 was available, and the earlier 0.81 was from one with it. Cells are the nodes' ms per signature.

At 900/s the release refused requests in 2 of 6 runs, and the new version in none. The saturated row is at 1,900/s, which the new version served without a refusal in 2 of 3 runs.
A second group at 900/s gave 6.2, 6.7 and 6.6 ms against 3.4, 3.3 and 4.3. On the slower host, offered 1,000/s and 2,000/s, it was 7.6, 6.9 and 7.9 ms against 3.7, 3.5 and 3.6.

## Roofline and profiles

The rooflines are those of [ECDSA](helper-vole.md#roofline), 1.7 ms, and [Schnorr](schnorr-cost.md#roofline), 0.24 ms, both for Zen 5 with warm caches. Saturated, ECDSA is at 3.0 ms on Zen 3.
These profiles are from `perf record -e cpu-clock -g` on all nodes, on Zen 4, in percent. Rows overlap a little. The second ECDSA run was saturated, and refused requests. A sixth of the refresh profile is its signing load.

| part | ECDSA at 900/s, before | after | Ed25519 at 350/s, after | refresh |
| --- | --- | --- | --- | --- |
| check 7; `R1 + b*R2` with its hashes | 28 | 28 | 28 | 3 |
| base multiplications, and the rest of round 2 | 12 | 14 | 7 | 5 |
| VOLEs from helpers | 12 | 8 | | 11, of which 9 are X25519 |
| socket calls, with the receiver's TCP | 11 | 14 | 15 | 7 |
| scheduler and poller; monitor thread | 6; 2 | 2; 2 | 11; 4 | 10; 7 |
| allocation; collection | 6; 3 | 6; 2 | 5; 1 | 10; 4 |
| control plane; audit log | 1; 0.4 | 1; 0.5 | 5; 2 | 36 |

**Schnorr** has 35% in curve arithmetic and 28% in the kernel, for 4 wake-ups that it cannot avoid. Outside those, no function of ours has 1%. A ratio of 0.75 would need two thirds of all the rest to be free, so nothing was built.
**A refresh** would cost an estimated 0.2 ms without the VOLEs that follow it: about 12 small batches, of 44 X25519 operations each. One key per party and batch would save an estimated 3%, for a change of the protocol.
**With 4 members**, OT is the same as in the release, less its AVX2 kernels.

## Check 7

| option | result |
| --- | --- |
| **The two weights on Γ in variable time**, in the same loop as the secret terms | Kept. 460 additions instead of 536, or a computed 3% of the service, which is below the noise and was not measured by itself. A model review accepted it: the openings are fixed before the weights are drawn, and no branch depends on a secret. |
| Vector lanes, commit e29490b | Reverted. All lanes read one point's table for different digits, so there are 91 vector additions and one scalar chain of doublings: 214 µs against 370. The service took 5.29, 5.21 and 4.98 ms against 5.50, 5.78 and 5.41, which is 4 to 10%. |
| The same with signed 64-bit limbs, sums without carries, and shared reductions | No gain: 144 µs for both. **Wrong guess:** that the instruction count was the limit. Zen 4 starts one 512-bit multiplication or shift per cycle, and sums of 32-bit limbs take half the width. |
| One base multiplication in 4 lanes | 26 µs against 29. Reverted with the lanes. |
| No weights, since each χ is a secret factor already | **Insecure.** One φ masks all three, so peers know their differences from ψ, and can cancel their errors. |
| Weights `t/χ`, which make 5 terms public and 3 secret | Not built: a computed 1 to 2% more, after the inversion of χ. |

## The processor count

At 900/s a node uses about one core. It then ran on all processors, whose threads spun and slept in turn. On Zen 3, with 7 nodes on 6 cores:

| variant at 900/s | ms | own gain |
| --- | --- | --- |
| before | 4.66, 4.46, 4.29 | |
| rounds on the socket's reader | 4.61, 4.38, 4.14 | 2% |
| before, again | 4.53, 4.49, 4.16 | |
| no `StatusAccepted` | 4.38, 4.36, 4.11 | 3%, but hedging needs it |
| `GOGC=400` | 4.46, 4.35, 4.08 | 2% |
| before, again | 4.29, 4.07, 4.16 | |
| one processor up to 0.8 of a core, instead of 0.5 | 3.84, 3.65, 3.54 | 10% |
| a step of two processors | 4.11, 3.94, 3.84 | 4%; when saturated, 4% beyond the row above |
| **both** | 3.75, 3.57, 3.59 | 12% |

**The cost:** with 2 cores per node, at 900/s, p99 rose from 5.2, 5.4 and 5.5 ms to 10.6, 14.1 and 11.1, for 16% less CPU time. At 500/s, which is 3 times a group's peak, it was 5.5 to 6.9 ms for both, and on shared cores it did not rise.
Those runs added processors from an excess of 2 ms, which is now 10 ms of a burst. The code has 1 ms, which keeps the former reaction time, and cost 2 to 3% on a contended host. Its p99 was not resolved there. [On the fleet](tail-latency.md#did-the-p99-regress), the former thresholds gave no better p99.
Starting only 2 processors for a disk sync did not change a refresh's cost.

## The 15% rule

One binary had a switch for each part, which selected the library or the next simpler code of ours. Points passed to the library without a conversion. `modq`'s variant converted to and from the library's scalars in each call, so it overstates that gain.
The field cannot be replaced by itself, and stays with the points. A gain is the median of the runs' ratios.

| part | load | with | without | gain | verdict |
| --- | --- | --- | --- | --- | --- |
| secp256k1 comb | Zen 3, BIP-340, 3,000/s | 0.75, 0.70, 0.68, 0.69 | 0.92, 0.87, 0.84, 0.84 | 18% | stays |
| GLV and wNAF for public scalars | the same | the same | 1.00, 0.93, 0.88, 0.89 | 23% | stays |
| secret products | Zen 3, ECDSA, 450/s | 4.97, 4.46, 4.14, 4.32 | 6.34, 5.55, 5.42, 5.51 | 22% | stays |
| `modq` | the same | the same | 6.34, 5.92, 5.88, 5.72 | 25% | stays |
| AES kernel | Zen 3, 4 members, 250/s | 9.05, 7.85, 8.02, 7.95 | 15.2, 12.3, 14.0, 12.7 | 39% | stays |
| of that, 256 bits against 128 | the same | the same | 9.99, 8.55, 8.92, 8.44 | 9% | **Misses by itself**, and stays as 17 lines of that kernel. |
| GHASH with AVX2 | the same | the same | 9.54, 8.39, 8.50, 8.53 | 6% | deleted |
| sums, XOR and transposition with AVX2 | the same | the same | 9.35, 7.84, 8.21, 7.88 | 1% | deleted |
| sums and GHASH with AVX-512 | Zen 4, 4 members, 150/s | 10.2, 9.3, 9.6 | 12.1, 11.9, 11.2 | 16% | stay |
| base multiplications in lanes, Ed25519 | Zen 4, 1,500/s | 0.82, 0.82, 0.82 | 0.98, 1.00, 1.00 | 17% | stay |
| the same, BIP-340 | Zen 4, 1,500/s | 0.81, 0.83, 0.82 | 0.93, 0.95, 0.94 | 13% | |
| | saturated, with refusals | 0.72, 0.60, 0.65 | 0.76, 0.81, 0.78 | 17% | Stay, **at the limit**. They add 40 lines to those of Ed25519. |
| `b*R2` in parallel lanes, Ed25519 | Zen 4, 1,500/s | 0.82, 0.82, 0.82 | 0.90, 0.92, 0.91 | 10% | |
| | saturated, with refusals | 0.62, 0.65, 0.63 | 0.70, 0.73, 0.78 | 12% | Deleted; 5de5922 has it. The computed 18% was for Zen 5. |

**Wrong guess:** that the verdicts of Zen 3 hold with AVX-512. Commit 52c896d deleted the OT's sums and GHASH for both, which cost Zen 4 about 24%, mostly in `AddLeaves`. Their AVX-512 versions came back, without the 512-bit AES.
