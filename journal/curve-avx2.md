# The curve lanes on AVX2

## Problem

Without AVX-512, check 7 took 1.06 ms and the rest of the rounds 0.58 ms of an ECDSA signature's 7.6 ms on a Zen 3, with exactly 4 members. The [lanes](curve-lanes.md) did not run there.
A new connection's first nonces took 0.5 ms. An earlier prototype with 4 lanes of floats gained only 15% on check 7, and was not adopted.

All figures below are from a Zen 5 at about 3.4 GHz with `GODEBUG=cpu.avx512f=off`. Other work shared its cores' second threads, which slows scalar code by up to 1.5 times and these kernels by up to 1.3.
**Nothing was measured on a Zen 3 or an Intel CPU.**

## Design

The drivers in `curve`, the formulas and the messages are unchanged. The generator emits each formula a second time, for 9 signed limbs of 29 bits in 8 lanes of 32 bits, which fit the memory of the 5 wide limbs.

- Sums, carries and lookups cover 8 lanes per instruction. Only a product runs twice, on the even and on the odd lanes.
- A product is a call with its operands in memory. One factor stays in 9 registers, and the compiler folds each load of the other into its `VPMULDQ`, because a store separates the columns. Nothing spills.
  A product of 4 lanes has about 275 vector operations, where the prototype's straight-line addition took 3,837 instructions, or 320 per product.
- AVX2 has no arithmetic shift of 64 bits. So each column starts from a bias, and the biases add up to a multiple of the prime, plus the half radix that centers the limbs. A sum of two products passes the columns of the first in place of the biases.
- A multiple by 21 or 63 overflows 32 bits. Its upper bits estimate the carry, and the product modulo 2^32 gives the exact remainder.
- The generator tracks every bound, as before. The intermediate values are in a `Scratch`, which is erased after each multiplication by a secret.

## Results

`BenchmarkRounds` in `dkls` has the rounds of all 4 signers without their nonces. Cells are µs, as the first percentile / the mean of alternating runs.

| | before | the lanes | idle lanes filled, halves merged | even half first |
| --- | --- | --- | --- | --- |
| without AVX-512 | 766/941, 760/941, 770/1083 | 523/580, 509/633, 505/646 | 567/628, 483/536, 476/565 | **467/573, 453/561, 455/526** |
| with AVX-512 | 235/279, 228/273, 303/354 | 234/258, 296/357, 232/327 | 228/266, 294/346, 237/317 | its code is unchanged |

"Idle lanes filled" and the row with AVX-512 are from an earlier series, in which "before" had 785 to 789/1073 to 1100 without AVX-512. `BenchmarkPoint`, before the last change, in 3 runs:

| µs | before | after |
| --- | --- | --- |
| check 7 without its base multiplication | 119, 121, 183 | 74, 75, 81 |
| secp256k1: 16 base multiplications | 175, 176, 275 | 85, 85, 90 |
| Ed25519: the same | 198, 199, 293 | 71, 72, 72 |
| secp256k1: `b*R2` | 24, 24, 36 | 25, 25, 27 |
| Ed25519: the same | 35, 36, 51 | 30, 31, 32 |

So `b*R2` on secp256k1 gains only on a busy core.

| change | its own gain |
| --- | --- |
| The sum across lanes adds only 4 lanes, and the first entry on secp256k1 needs no addition | A base multiplication from 12.5 to 9.8 µs on a busy core. |
| 3 scalars of secp256k1 run as 2 and 1, not with a quarter of the lanes idle | With the row above, from 27 to 22 µs. On Ed25519 it gained nothing, and cost 1 µs with AVX-512, so that curve keeps one call. |
| The second half's last stores merge the halves | 5% of an addition on a busy core, and -5% on an idle one, because of the next row. |
| The even half comes first | An addition from 755 to 690 ns. An odd load spans two stores, and cannot be forwarded from them. With every load aligned, which gives wrong results, it took 650. |
| A packed limb may be a sum of two products, and a linear combination is carried once | About 3% of a packed doubling or addition. |

The timing test gave a t of 0.7 to 2.5 (limit 10) on the 10 subjects that use the lanes, after 30 s each, and 1.2 to 2.9 after the last change.
The disassembly has no EVEX instruction outside the functions for AVX-512.

## In the service

`scripts/benchmark/degraded.sh schnorr:3000 saturate` with 4 members, in alternating runs of 4 s on a busy host. "After" is b20b8cc8 with only these changes.

| | b20b8cc8 | after |
| --- | --- | --- |
| Schnorr at 3,000/s, ms of CPU time | 0.68, 0.66, 0.69 | 0.54, 0.50, 0.53 |
| saturated ECDSA, the same | 6.06, 6.36, 6.29 | 5.83, 5.36, 5.32 |
| its signatures per second | 1,044, 1,025, 1,042 | 1,023, 1,120, 1,100 |

An earlier series, before the last change, had 5.79 and 5.96 ms against 4.88 and 4.95, and 1,139 and 1,094/s against 1,219 and 1,209. The rate gains less than the CPU time, and the members were idle for a larger share.
Groups of 7 members were not measured.

## Roofline

A signer computes about 1,900 reduced products of 4 lanes, and 620 more without a reduction:

| | products of 4 lanes | µs |
| --- | --- | --- |
| check 7: tables of 8 points | 240 | 8 |
| check 7: 364 entries summed by window | 770, and 260 | 31 |
| check 7: 125 doublings and 25 additions of one point | 350 | 18 |
| 5 base multiplications | 550, and 180 | 28 |
| 3 inversions, hashes, scalars, decoding and digits | | 25 |

Those are 600,000 vector operations. At 4 per cycle, the 4 signers need 0.18 ms. They take 0.45 ms, of which the products are 58%, at 2.9 operations per cycle.

## What failed, and what was only counted

| option | result |
| --- | --- |
| Shorter dependency chains in the product | 1 to 2%, and 10 spills. The product is limited by throughput. |
| Floats with limbs of 24 bits (counted) | 231 operations instead of 275, but 143 of them need one of the two FMA units. |
| Karatsuba (counted) | 6% fewer operations, and it needs more than the 15 registers. |
| Affine additions with shared inversions (counted) | 6 products instead of 12, but each level costs an inversion of 2 µs, and the tables must be affine. It would save 2 of 40 µs, and needs masks for equal and opposite points, which a corrupt peer can choose. |
| Weights t/χ, which leave only 3 secret scalars (counted) | The scalars still have 1,792 bits in all, and a public digit is no cheaper in a lane. |
| Those weights without t (counted) | 3 µs, but two peers could cancel the errors of their nonces. That changes what check 7 proves. |
| Digits in base 8 over the Eisenstein integers (counted) | 43 additions per term instead of 52, from a table of 11. The longer chain and the recoding take most of the 10 µs. |
| Combs of 6 or 7 teeth (counted) | At most 1 µs for 1 or 2 scalars, because the lookups double. |
| The generator as a ninth term of check 7 (counted) | 2 µs. |

The first guess was 3 times faster than the scalar code, from 4 operations per cycle. The gain is 1.7 to 2 times.

## What stands in the way

The doublings use 4 lanes of one point, and the sums across lanes and the inversions serve one session. Batches of 4 sessions would save about a fifth by count, but only a saturated node has them.
Anything more needs fewer scalar bits, and so other messages, such as one ρ for all peers or a ρ of 128 bits.
