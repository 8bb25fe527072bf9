# Curve arithmetic

[cpu-per-signature.md](cpu-per-signature.md#the-15-rule) has the present state. [What stays](#what-stays) describes release 5de5922, and the sections before it 51e2c67.

## Problem

The target is 0.7 ms of CPU per Schnorr signature over all nodes. On library arithmetic
(`filippo.io/edwards25519`, `secp256k1-voi`) the 4 signers' cryptography alone took 0.54 ms on Ed25519
and 0.84 ms on secp256k1. The budget for it was about 0.25 ms. The limits are Go without our own
assembly, constant time on secrets, and small tables, because 280 processes may share one machine's caches.

**Result: 0.40 and 0.37 ms on a busy machine, and 0.24 ms in the best runs.** With `GOEXPERIMENT=simd` it is
0.32 and 0.31 ms, and 0.21 ms in the best runs. So the budget is missed under load.

All figures come from a shared AMD EPYC (Zen 5) virtual machine with a load average of 40 to 65 on 32 cores,
and no cycle counters. Versions ran alternately, and a cell is **best / median / worst**. Runs of one
binary differ by a factor of 1.7, probably with the load on the core's other hardware thread. A saturated
fleet should expect the median.

## Roofline

Field multiplications and squarings per operation:

| operation | Ed25519 | secp256k1 | per signer |
| --- | --- | --- | --- |
| base multiplication: 52 additions, 3 doublings | 390 | 600 | 2 |
| `R1 + b*R2`: 253 or 128 doublings, 43 additions, one table | 2,200 | 1,650 | 1 |
| inversion or square root | 275 | 275 | 2 (it was 5) |
| one signer | 3,600 | 3,400 | |

A signature is thus about 14,000 field multiplications on either curve. One has 21 `MUL` instructions, and a
squaring 15. At one `MUL` per cycle and the nominal 2.6 GHz, the floor is **0.10 ms**. Go compiles a
multiplication to about 175 instructions, of which about 55 spill or reload registers; it emits no `MULX` or
`ADX`. In the final profile, field multiplication is 62% of the signers' time, other field operations 13%,
table scans 6% and hashes 3%.

## The field

| multiplication, 3 runs | ns | note |
| --- | --- | --- |
| decred secp256k1, 10 limbs | 74 | |
| gnark-crypto 0.19, Montgomery form | 38 to 40 | |
| edwards25519, 5 limbs, assembly | 21 to 22 | Ed25519 only |
| 4 limbs of 64 bits in Go | 18 to 19 | Chosen. |

None of the secp256k1 fields was fast enough, and that of secp256k1-voi is not exported. In both fields
2^256 is congruent to a small constant, so one implementation takes the constant as its receiver. Ed25519
gains little from it, but then shares the comb, wNAF, normalization and encoding code. Scalars remain library types.

Wrong guess: that reordering the source would remove the spills. Column order, branches between rows and
stores between rows gave 180 to 228 instructions against 190, and no measurable gain.

Points use complete formulas only. Jacobian coordinates would save an estimated 8% of a secp256k1 signer's time,
for a second set of formulas with exceptional cases.

## Each change by itself

`go test ./internal/crypto/frost -run '^$' -bench Signature -cpu 1`, 45 runs, in µs. Each row adds one commit.

| change | commit | 4 signers, Ed25519 | 4 signers, BIP-340 | coordinator, Ed25519 | coordinator, BIP-340 |
| --- | --- | --- | --- | --- | --- |
| libraries | | 348 / 539 / 628 | 587 / 839 / 1391 | 134 / 212 / 255 | 231 / 305 / 502 |
| own field, comb, GLV, wNAF | 10be661 | 279 / 460 / 499 | 293 / 441 / 492 | 132 / 195 / 228 | 121 / 172 / 192 |
| uncompressed commitments | 9c7ad3d | 257 / 428 / 483 | 263 / 421 / 448 | 99 / 154 / 298 | 77 / 132 / 137 |
| one inversion per nonce | 9cdab47 | 258 / 407 / 554 | 242 / 390 / 714 | 99 / 155 / 200 | 85 / 132 / 189 |
| signers return `R` | 70b8a6d | 246 / 404 / 487 | 235 / 390 / 493 | 59 / 95 / 112 | 51 / 84 / 92 |
| table layout for vectors | 5e81bea | 241 / 401 / 461 | 238 / 373 / 458 | 59 / 93 / 110 | 51 / 78 / 102 |
| the same with `GOEXPERIMENT=simd` | | 214 / 324 / 374 | 212 / 310 / 362 | 63 / 96 / 124 | 54 / 84 / 91 |

The first commit by operation (`BenchmarkPoint`, medians of 30 runs, µs, library → ours):

| operation | Ed25519 | secp256k1 |
| --- | --- | --- |
| base multiplication | 23 → 17 | 37 → 20 |
| variable base, secret scalar | 74 → 62 | 98 → 52 |
| variable base, public scalar | 63 → 51 | 92 → 43 |
| the same plus a base multiplication, as in verification | 69 → 62 | 118 → 60 |
| decompression | 5.7 → 5.6 | 9.0 → 5.3 |

What the changes cost:

- We now maintain the field and point code. Tests compare it with `math/big` and both libraries, on edge
  inputs and by fuzzing. Constant time rests on masks and fixed loops: the branches in the amd64 code of
  the field operations and the comb were read in the disassembly, but no statistical timing test was run.
- A commitment has 128 bytes instead of 64 or 66, and an output 64 instead of 32. That is about 640 more
  bytes per signature. The binding factor still hashes the compressed form, so the BIP-445 vectors pass.
- The coordinator trusts an `R` on which all 4 signers agree, and still verifies the signature. It computes
  `R` only to identify a signer that disagrees. Ed25519 signatures are verified by `crypto/ed25519`, but
  BIP-340 and ECDSA signatures by the arithmetic that made them. The load generator verifies with btcec.
- Larger batches of nonces save at most the remaining inversion, 5 µs per nonce.

## Larger fixed-base tables are slower

A secret index costs a scan of every entry in its block, so a tooth more doubles the scan and saves only a
sixth of the additions. `BenchmarkNonceAfterEviction`, two base multiplications, 7 runs, µs. "Cold" follows a
sweep of 96 MB.

| teeth, spacing | table | Ed25519 warm | Ed25519 cold | secp256k1 warm | secp256k1 cold |
| --- | --- | --- | --- | --- | --- |
| libraries | | 27 / 44 / 54 | 31 / 50 / 58 | 47 / 70 / 83 | 92 / 97 / 114 |
| 4, 5 | 10 KB | 20 / 33 / 36 | 25 / 42 / 49 | 26 / 43 / 48 | 36 / 55 / 58 |
| **5, 4** | 20 KB | 19 / 28 / 34 | 24 / 33 / 41 | 23 / 32 / 41 | 34 / 41 / 50 |
| 6, 4 | 34 KB | 20 / 33 / 38 | 27 / 44 / 54 | 23 / 40 / 42 | 33 / 50 / 56 |
| 5, 1 | 80 KB | 18 / 30 / 39 | 31 / 39 / 50 | 23 / 38 / 136 | 35 / 51 / 62 |
| 7, 1 | 227 KB | 24 / 41 / 48 | 44 / 55 / 105 | 26 / 43 / 48 | 57 / 68 / 74 |

The other sizes are two constants in `fixedbase.go` at commit 392d31d. The chosen table is built on first use, in 0.3 ms.

## Vector arithmetic

In Go 1.26, `simd/archsimd` has no IFMA, and widens products only in 256-bit vectors. We use 9 signed limbs of 29 bits
with the 64-bit multiplication of AVX-512. The first plan was one nonce per pair of lanes, which needs batches. Instead, the
8 lanes take the 4 offsets of the comb for a nonce's 2 scalars. One nonce fills the vectors, and
a permutation replaces the table scan.

| two base multiplications, 5 runs, µs | portable | AVX-512 |
| --- | --- | --- |
| Ed25519, warm | 29 / 32 / 36 | 12 / 12 / 13 |
| Ed25519, cold | 26 / 35 / 44 | 19 / 23 / 24 |
| secp256k1, warm | 23 / 42 / 45 | 13 / 17 / 18 |
| secp256k1, cold | 32 / 50 / 52 | 25 / 29 / 32 |

It is kept behind `GOEXPERIMENT=simd`, with a run-time CPU check. It costs a second copy of the two addition
formulas. Run the tests of `internal/crypto` in both builds; each compares its path with the libraries.
Intel's 64-bit vector multiplication is slower than Zen 5's, and was not measured.

- A single scalar in half of the lanes gained only 15%, so `MultiplyBase` stays scalar.
- Not built: the 4 products of one doubling in parallel lanes. At 48 ns per vector multiplication the
  estimate is 145 ns per doubling, about the same as the scalar code.
- Not built: 8 signatures' variable-base multiplications in lanes. At peak a node signs every 3.5 ms, so
  a batch would have to wait.

## Credential signatures

When a member coordinates, each signer verifies the request's credential. `edverify` keeps a comb for up to 64 keys
(1.3 MB), so a verification is two base multiplications (commit b458b16).

| µs, 25 runs over 64 keys | |
| --- | --- |
| `crypto/ed25519` | 52 / 79 / 100 |
| with the key's table | 19 / 34 / 41 |
| first use of a key | 192 / 316 / 373 |

The verdicts are those of `crypto/ed25519`: the equation is cofactorless and compares encodings, and a key
that is not the canonical encoding of a point of prime order goes to the library.

Batch verification does not pay. A batch of 64 costs 13 µs per signature, for decompressing `R` (5.6) and its
128-bit term (7.8). But it accepts an `R` with a torsion component with probability up to 1/2, or always if it
is cofactored, and members must agree on every verdict. Excluding that takes a multiplication of each `R`
by the order (51 µs). The total is 64 µs against 34. Faster subgroup tests need at least two more exponentiations,
which would give 24 µs at best. But a node at peak takes 0.2 s to receive 64 requests, and a batch of one
costs more than the table.

## Not built

- **Fewer doublings in `R1 + b*R2`**, which is half of a signer's time. If the coordinator also sent
  `2^128 * R2`, bound by the hash, the Ed25519 multiplication would take 34 µs instead of 49, and 29 µs with
  three such points (measured as sums of short products). That saves 60 to 80 µs per signature, but changes
  the protocol that FROST3's proof and BIP-445 cover. Checking a supplied `R` with half-size scalars gains
  about as much as the first variant, but needs the public key before the first message.
- **A 128-bit binding factor** is unsafe: collisions, at 2^64 each, allow the ROS attack.
- **A faster inversion.** `math/big` takes 3.1 µs against 5.2, allocates, and suits only public values.

## Other users and the whole service

| | before | after |
| --- | --- | --- |
| key generation, arithmetic of all 7 members, Ed25519, µs per key | 239 / 262 / 331 | 163 / 192 / 235 |
| the same on secp256k1 | 410 / 441 / 454 | 180 / 201 / 212 |
| ECDSA, 4 signers in one process, `FewerOTs/inline`, ms | 10.0 / 10.7 / 16.6 | 7.9 / 9.7 / 13.9 |

ECDSA's base OTs moved to this arithmetic later; see [ecdsa.md](ecdsa.md#cheaper-renewal).

Node CPU per signature in ms, from `dilmun bench` with 7 nodes at 2,000 signatures/s, which is far from saturation. Each
cell has 3 runs of 3 s, and other commits lie between the two versions.

| | 53d69c7 | ef2b40d | ef2b40d with `GOEXPERIMENT=simd` |
| --- | --- | --- | --- |
| SDK coordinates, Ed25519 | 0.93, 0.94, 0.90 | 0.78, 0.77, 0.75 | 0.76, 0.71, 0.70 |
| SDK coordinates, BIP-340 | 1.19, 1.18, 1.24 | 0.78, 0.79, 0.75 | 0.70, 0.72, 0.70 |
| member coordinates, Ed25519 | 2.89, 2.88, 2.71 | 2.61, 2.50, 2.51 | 2.60, 2.30, 2.54 |
| member coordinates, BIP-340 | 3.44, 3.23, 3.02 | 2.61, 2.28, 2.52 | 2.27, 2.32, 2.29 |

## What stays

Our arithmetic is the largest risk in an audit. The rule: a part stays only if it lowers the CPU time of the whole service by 15%
against a library, for the scheme that uses it. The comparison is per scheme because a customer may use only one; in the mix with 30%
ECDSA, no Ed25519 part would reach 15%.

`BenchmarkPoint` lets the operations take turns, and reports medians. These are the medians of 3 runs, in µs, on the busy machine.

| operation | library | ours, portable | ours, AVX-512 |
| --- | --- | --- | --- |
| Ed25519, a nonce's 2 base multiplications | 37 | (28 against 44 at 51e2c67) | 7.4 |
| Ed25519, `b*R2` | 53 | (51 against 63 at 51e2c67) | 32 |
| secp256k1, a nonce's 2 base multiplications | 66 | 34 | 10 |
| secp256k1, `b*R2` | 80 (decred: 137) | 35 | 28, dropped |
| secp256k1, secret scalar | 85 | 44 | |

A share below is 4 signers' saving over the service's cost with the library in that part's place. The service takes 0.39 ms near saturation, and
2.1 ms through a member. The shares are computed from these figures, not measured with a build of each variant.

| part | saves, µs | share | verdict |
| --- | --- | --- | --- |
| secp256k1 points and field, portable | 310 | 44% | Stays. ECDSA's multiplications are twice as fast too. |
| of that, the comb | 130 | 25% | Stays. |
| of that, GLV and wNAF | 180 | 32% | Stays. |
| base multiplications in lanes, Ed25519 | 120 | 23% | Stays. |
| the same on secp256k1, against our comb | 95 | 20% | Stays. |
| `b*R2` in parallel lanes, Ed25519 | 85 | 18% | Stays. |
| the same on secp256k1, against our portable code | 30 | 7% | Deleted; commit 2c25811 has it. |
| portable Edwards points | 0 in the release build with AVX-512; about 100 without | 0, or about 15% | Deleted. Without AVX-512, Ed25519 then used only the library, until the [lanes with AVX2](#lanes-with-avx2). |
| `edverify` | 180, only through a member | 9% | Deleted. Authorization is also the worst place for a fault. |
| ristretto255 | | under 1% | Deleted with the base OT that used it. |

The amount of code did not fall: 2,330 lines became 2,410, of which about 500 now only wrap libraries. What changed is that no verdict, on a credential or on a
signature, rests on it. The library also checks that each vector result on Ed25519 is on the curve. The library's BIP-340 verification takes about 60 µs more than ours did, on the coordinator.

### The doublings in parallel lanes

The earlier estimate, no gain, was for 4 of 8 lanes with 9 limbs. With 4 elements in 5 registers, half of each element per lane, a step of 4 products has
50 multiplications instead of 81.

| a step of 4 products and their sums | ns |
| --- | --- |
| scalar code | 52 to 82 |
| all values in Go variables | 53 to 75 |
| factors and columns stored in an aligned heap object | 42 to 55 |

The guess was 25 ns. Go 1.26 allocates only 15 of the 32 vector registers, schedules every load first, and spills to a stack that is not aligned: 114 spills and
reloads in one step. Explicit stores removed all of them. The same change to the 8-lane multiplication had no visible effect in the service's profile.

The nonces' lanes now hold 8 scalars instead of the 4 offsets of 2. That needs a table of 80 KB instead of 20, but no scalar Edwards code to
add the lanes. Base multiplications went from 12.4% to 10.7% of a node's profile.

Intel's 64-bit vector multiplication takes 3 µops, so there the parallel doublings may gain nothing. That was not measured.

### Lanes with AVX2

Without AVX-512, Schnorr had become more expensive than in 51e2c67 ([schnorr-cost.md](schnorr-cost.md#the-gap-on-280-nodes)). The 8 lanes now have unsigned limbs of 32 bits
in 256-bit vectors, so that sums, selections and table lookups need only AVX2, and both kinds of CPU share them and the point formulas. Only the product has two versions. AVX2
multiplies the even and the odd lanes in turn, which pays from 5 scalars on.

| 16 base multiplications on a busy Zen 5, µs | Ed25519 | secp256k1 |
| --- | --- | --- |
| one at a time: the library, and our comb | 206 to 322 | 256 to 304 |
| AVX2, first version | 91 to 126 | 132 to 176 |
| AVX-512 with 64-bit limbs, as before; best of 14 | 44 | 58 |
| AVX-512 with 32-bit limbs, carries through memory (7f6c6e4) | 56 | 77 |
| **the same with carries in registers** (ee83dc7) | 50 | 64 |

So a CPU with AVX-512 pays 6 µs per 16, or 3 µs per signature. Using the AVX2 product there too would have cost about 30 µs per signature, and keeping the old limbs for it a second copy of every operation.
A sequential carry chain was a wrong guess for AVX-512: it took 60% of the product's time.

Against the library, the AVX2 lanes save about 80 µs of an Ed25519 signature that would cost about 550 near saturation. That is **at the limit of the 15% rule**, and computed, not measured with a build of each variant.
On secp256k1 they save about 60 µs against our comb, and about 185 against the library, or 28%. In the service, with both schemes on nodes that sleep, the measured gain is 6%.

The timing test of `MultiplyBases` gave |t| of at most 1.9 for both curves and both products, after 213,000 to 415,000 samples.

### The product with AVX2 is deleted

It was then measured with a build of each variant: 5de5922 under `cpu.avx512f=off` on a busy Zen 5, at 4,000/s from 4 clients. Cells are the nodes' ms per signature.

| runs | with the AVX2 lanes | without | gain |
| --- | --- | --- | --- |
| Ed25519, alternately on 6 cores | 0.87, 0.85, 0.83 | 0.95, 1.02, 1.07 | 8, 16, 23% |
| Ed25519, both groups at once on 8 saturated cores | 0.79, 0.80, 0.80, 0.75, 0.74 | 0.92, 0.94, 0.92, 0.87, 0.92 | 14, 15, 13, 15, 20% |
| BIP-340, alternately | 0.78, 0.77, 0.84 | 0.82, 0.77, 0.79 | 5, 0, -7% |

BIP-340 misses the rule. Ed25519's median of 14.8% misses it by less than the noise, so this is a close decision: a CPU without AVX-512 now pays about 17% more per Ed25519
signature, and 65 lines that handle nonces are gone. Commit 5de5922 has them. The other parts were not measured again.

### Timing

`internal/testing/timing` follows dudect. Samples count relative to the quantiles of their own batch of 256, because the machine's load changes the
duration by 1.7 times within seconds. In 10 s per operation (58,000 to 3.7 million samples), |t| was at most 3.0 for 12 operations in both builds, and at most 1.3 for the
VOLE's kernels in 4 s. A planted 53rd addition for half of the secrets, 1% on average, reached |t| = 10 after 5,000 to 121,000 samples. A variable-time multiplication did after 256.
