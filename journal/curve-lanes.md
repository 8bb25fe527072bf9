# Curve arithmetic in 8 lanes, within one request

## Problem

At 9fe3d9d, `b*R2` and the nonce commitments were a third of a Schnorr signature's CPU time, and check 7 with the base multiplications over a third of ECDSA's.
The [former lanes](curve-arithmetic.md) served only batches of base multiplications. Filling lanes across requests would take over 5 ms at 2,500/s.

## Options

A model's prototype compared the representations on Zen 5. Cells are µs, as medians of 9 alternating runs.

| | 9fe3d9d | IFMA, in assembly | **floats and integers, 5 limbs** | floats, 6 limbs | integers, 9 limbs | AVX2 floats, 4 lanes |
| --- | --- | --- | --- | --- | --- | --- |
| check 7 | 191 | 42 | **51** | 80 | 86 | 114 |
| base multiplication, secp256k1 | 18.0 | 2.5 | **3.6** | 5.4 | 6.1 | 7.6 |
| `b*R2`, secp256k1 | 35 | 12.8 | **12.0** | 17 | 22 | |
| `b*R2`, Ed25519 | 59 | 19.6 | **17.1** | | | |

Go 1.27.3's `archsimd` has neither IFMA nor a widening 512-bit product. So floats estimate the upper half of each column, and integers give it modulo 2^64, which determines the exact remainder.

## Design

- The generator records each formula, tracks a bound for each integer, inserts the carries, and panics on a possible overflow. The bounds hold in any rounding mode.
- One routine serves 1 to 8 base multiplications. Fewer scalars spread their comb blocks over more lanes. The prototype had only the single form, which costs a batch twice as much.
- A lookup selects with AND and OR. `IfElse` compiles to loads under a secret mask.
- Each multiplication with a secret scalar runs under `erase.CallFrequent`, because the formulas spill to the stack.

A second model read the bounds and the drivers, and found no overflow and no dependence on secrets. It did not read the compiler's output.
The timing test gave a t of 0.9 to 2.7 (limit 10) on the six subjects that changed, after 20 s each.

The timing test ran again on d2aeadc3, with the 51-bit limbs, the new check 7 and `modq` in vectors. All 17 subjects gave a t of 0.7 to 2.4, after 14 s each.

## Check 7 by windows

With one term per lane, each of the 125 doublings was a full formula of 1,561 instructions, and each lookup read 17 points. Now a lane is a window. The terms' tables are transposed, so a lookup is one permutation per limb.
The windows are summed over all terms first, and one packed point takes the doublings, at 479 instructions each. That is about 223,000 instructions instead of 405,000, and 28 µs instead of 41.

## A defect of the compiler

Go 1.27.3 swaps the operands of `AndNot` when it merges it with other logic into one `VPTERNLOG`. For vectors of 15, 12 and 10, `x.And(y.AndNot(z))` gives 2 instead of 4.
A differential test found it in new code. The only earlier use fed a shift, and its disassembly was correct. `TestNoVectorCodeUsesAndNot` forbids the call. It has not been reported to the Go project.

## In the service

`scripts/benchmark/per-core.sh`, alternately with 9fe3d9d. "Now" includes every other change since that release, and Go 1.27. The targets were missed by far.
The Zen 5 had a load average of 140 on 32 threads. Its nodes had 2 cores, and its runs lasted 3 s at lower offered rates than the script's.

| | Zen 5, 9fe3d9d | now | Zen 3, 9fe3d9d | now | portable there, 9fe3d9d | now |
| --- | --- | --- | --- | --- | --- | --- |
| Ed25519 per core | 2406, 1966, 2138 | 2737, 2370, 2101 | 1836, 1715, 1820 | 1552, 1631, 1762 | 1856, 1831, 1943 | 1679, 1907, 1797 |
| BIP-340 per core | 2362, 2183, 2298 | 2717, 2694, 2164 | 2356, 2061, 2205 | 1909, 2103, 1846 | 2353, 2059, 2283 | 2002, 2293, 2011 |
| ECDSA per core | 385, 344, 326 | 431, 433, 378 | 382, 354, 368 | 317, 411, 373 | 348, 365, 396 | 358, 396, 400 |
| the same, 6 up | | | 150, 156, 176 | 154, 174, 180 | 87, 83, 99 | 85, 94, 93 |
| Ed25519 at 500/s, ms | 0.83, 0.91, 0.88 | 0.81, 0.84, 0.90 | 0.95, 1.01, 0.91 | 0.98, 1.05, 0.97 | 0.91, 1.05, 0.92 | 1.04, 0.99, 0.97 |
| BIP-340, ms | 0.76, 0.95, 0.86 | 0.72, 0.77, 0.84 | 0.82, 0.86, 0.79 | 0.91, 0.88, 0.89 | 0.81, 0.90, 0.75 | 0.93, 0.86, 0.79 |
| ECDSA, ms | 3.18, 3.53, 3.40 | 2.94, 3.08, 3.18 | 3.26, 3.66, 3.43 | 3.96, 3.65, 3.55 | 3.14, 3.38, 3.24 | 3.73, 3.64, 3.44 |
| the same, 6 up, with refusals | | | 6.3, 6.9, 5.9 | 6.8, 5.9, 6.1 | 11.1, 11.0, 10.1 | 11.7, 10.4, 11.2 |
| the agent, ms | | | 1.17, 1.21, 1.05 | 0.81, 0.76, 0.75 | 1.18, 1.27, 1.10 | 0.82, 0.75, 0.79 |

**Without AVX-512, Schnorr is up to 13% slower than in 9fe3d9d, and ECDSA at 500/s up to 12%.** The lanes do not run there. The cause was not traced, and [later changes](request-path.md#against-9fe3d9d) made up for most of it.
`per-core.sh peak` on the Zen 3, beside another run, took 2.5 to 2.7 ms per signature and refused 1 to 10%. It has not run with AVX-512.

| change | its own gain |
| --- | --- |
| The lanes, against the commit before | One run each at 500/s: Ed25519 0.95 to 0.72 ms, BIP-340 0.88 to 0.74, ECDSA 3.34 to 2.68. |
| Limbs of 51 bits on Ed25519, with a factor multiplied by 19 first | 6 to 10% of `b*R2`. The guess from the latencies was 35%. |
| The agent adapts its processors, as a node does | The agent's row. `GOMAXPROCS=1` alone gave 22 to 26%. |
| A passkey is checked without its COSE encoding, and decompressed owners are cached | Those steps were about 10% of a profile of BIP-340 with passkeys, in which ECDSA's verification was 19%. Not measured again. |

## Not adopted

| option | reason |
| --- | --- |
| The AVX2 variant | On Zen 3, check 7 took 128 to 141 µs against the portable 159, and a base multiplication 7.7 to 9.0 against 14.4. That is about 6% of ECDSA, for a second set of kernels. [Another representation](curve-avx2.md) was adopted later. |
| A product and a sum in place of each fused multiply-add | The compiler spills around a fused one, and the stack is aligned to a vector at only 2 of 8 depths; at the others a kernel took 8 to 30% longer. Without it the packed kernels spill nothing, and Ed25519's doubling takes 70 ns at every depth instead of 64 to 85. Whole multiplications gain nothing: on a quieter host check 7 took 28.7 µs against 28.4, and `b*R2` 15.8 and 12.9 against 16.3 and 12.3. The added sums replace the spills. |
| Inversion by divsteps | Inversions are 6% of Schnorr and 2.5% of ECDSA, and by a count of instructions it would halve them. |

## Where the rest is

These are percent of saturated profiles with AVX-512. Most of the remainder is in functions below 1%.

| | Ed25519 | ECDSA |
| --- | --- | --- |
| the lanes | 35, of which 28 is `b*R2`, a chain that fills 4 lanes | 20 |
| inversions | 6 | 3 |
| sockets and TLS | 11 | 20 |
| collection and the scheduler | 7 | 8 |
| X25519 for the helpers' channels | | 4 |
| the audit log | 3 | 1 |

The SDK at 500/s spends 30% in the scheduler, 20% on sockets and 18% in the libraries' verification, which stays independent of our arithmetic.
