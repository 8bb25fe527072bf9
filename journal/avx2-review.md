# A review of the AVX2 code

A model tester, who had written neither, tried to break the [curve lanes](curve-avx2.md) and the [OT kernels](ot-kernels-avx2.md). It found no wrong result, leak or crash, and three gaps in the checks.

## The gaps

| gap | fix | cost in CI |
| --- | --- | --- |
| CI linted only without `GOEXPERIMENT`, so no vector file. They had 38 findings, all deprecated conversions. | CI lints `internal/crypto` in the release build too. The replacements compile to the same sequences of instructions. | 28 s of CPU time |
| The process tests replaced `GOEXPERIMENT`, so the tests of erasure ran no vector path. | They keep the caller's value. The test of signing also runs with and without AVX-512. | 2 runs of 9 s |
| The timing test ran no kernel of the OT extension. | The subject `vole/Extension`. | none |

## What held

The four paths are AVX-512, AVX2 with VAES, AVX2 without it, and portable. `GODEBUG` cannot hide VAES, so a patched build selected the third.

| check | result |
| --- | --- |
| A separate program evaluated the generated source of all 16 AVX2 formulas in exact affine arithmetic, per lane, without the generator's bounds. | Nothing overflows. The largest column reaches 95% of 2^64, and each result keeps its bound. It found a planted wrong bias. |
| The differential tests of the curves, with another seed, 15 to 30 times the cases, and `checkptr` | They pass. |
| One flipped bit in each byte of a VOLE's request and response, zeros and ones in each field of the response, and 20,000 VOLEs in misaligned buffers | Each change is rejected. The errors, messages and outputs are identical on the four paths and in release 82e9f125. |
| The disassembly of the release build | EVEX occurs only in the functions for AVX-512, and AES and carry-less products of 256 bits only in those for VAES. No other uses FMA, GFNI, a gather or a masked access. Only GHASH's public key moves from a vector to a general register. |
| Tests of the VOLE, signing and base multiplications under QEMU 7.2, as Nehalem, Sandy Bridge, Milan and Haswell, the last also without AES, PCLMULQDQ, or FMA and BMI | They pass. QEMU lacks VPCLMULQDQ, so it ran no function for VAES. |
| The timing test without AVX-512, for 10 to 12 s per subject, and the VOLE's subjects without VAES too | t is at most 3.4. |
| Groups of exactly 4 members on different paths, with 2,400 signatures and 14,000 VOLEs from OT | All are valid. |
| A patched build logged the spent nonces, leaves, rows, halves and scratch memory of 800 signatures. Each member's memory was searched for their words 0.3 s later, on the four paths. | Only the live seeds of the OT setups, which were the control, and words of the lookups' results. By their addresses, those are in the public comb. |

The search used words of 64 bits, so it would miss a copy in another radix. Nothing ran on an Intel processor, and the timing test ran only on a Zen 5.
