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

Go's `archsimd` has neither IFMA nor a widening 512-bit product. So floats estimate the upper half of each column, and integers give it modulo 2^64, which determines the exact remainder.

## Design

- The generator records each formula, tracks a bound for each integer, inserts the carries, and panics on a possible overflow. The bounds hold in any rounding mode.
- One routine serves 1 to 8 base multiplications. Fewer scalars spread their comb blocks over more lanes. The prototype had only the single form, which costs a batch twice as much.
- A lookup selects with AND and OR. `IfElse` compiles to loads under a secret mask.
- Each multiplication with a secret scalar runs under `erase.CallFrequent`, because the formulas spill to the stack.

A second model read the bounds and the drivers, and found no overflow and no dependence on secrets. It did not read the compiler's output.
The timing test gave a t of 0.9 to 2.7 (limit 10) on the six subjects that changed, after 20 s each.
