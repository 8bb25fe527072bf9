# Review of the VOLE, the OTs and the tickets

A model that did not write the code reviewed `docs/ecdsa.md` and the code at `41472c6`, and then the fixes below. It read the authors'
journal only afterwards. **This is a model's review, not an audit and not a proof.** No paper was opened.

No step of the arguments failed for a corrupt sender, receiver or coordinator, so no change is dropped. **416 choice bits are confirmed.**
Three faults were in the code, and one bound in the document was too high.

## Findings

| severity | finding | evidence | outcome |
| --- | --- | --- | --- |
| high, in 32-bit builds only | The extension's tweak shifted an `int` by 32, so the 5 blocks of a column were equal. The corrections then revealed the differences of the blocks of β, and `U(β)` the rest. A passive sender could so compute χ and φ. The VOLE's own tests still passed. | With `GOARCH=386`, the message gave 4 of 4 differences, and none after the fix. | Fixed in `d80cb67`: the tweak has sized fields, and CI tests that platform. |
| medium | Setup jobs run in a coroutine, which is another goroutine. `runtime/secret` therefore covered neither the base OTs nor the trees. | After both halves of a setup were erased, memory held 12 halves of T, and none after the fix. That run found no seed, Δ or base OT scalar, but nothing erased their copies. | Fixed; `TestEverySliceOfASetupJobRunsUnderErasure`. |
| low | The pair key was drawn with the invitation. An invitation that outlasted a refresh could become a reverse setup of the new generation. An earlier copy of memory then knew its zero shares and token tags. No attack on a key was found, but point 6 of the rounds' argument needs that secret. | `TestECDSAPairKeyIsNotOlderThanItsGeneration` failed. | Fixed: the pair key is a hash of T. |
| low | "Failed checks" claimed 2^109 work after 19 guessed bits of Δ. The argument counts 416 hidden nodes per query, which gives 2^100. | Recomputed. No attack below 2^109 was found. | The document says 2^100. |

The author of the VOLE found during the review that setup jobs read a message buffer that the transport reuses. `d80cb67` fixes that too.

## Why 416 bits suffice

The real and the ideal execution differ only if check 3 passes. A simulator draws its own digits to decide that, so the distance is the
probability of passing times the distance of `(g, χ)` from uniform, given that the digits are in D. D is fixed before g exists, and two
digit vectors collide with probability exactly 1/q. The product is at most `|D|/2^416 * sqrt(q/|D|)/2`, which grows with D and ends at 2^-81.
496 bits result only from bounding each factor by itself. This holds only while R draws the seed after its check, and checks one response per extension.

An enumeration of all gadgets and all product sets, with digits of 2 bits, gave these maxima:

| q | digits | distance | its bound | divergence | its bound |
| --- | --- | --- | --- | --- | --- |
| 5 | 3 | 0.058 | 0.140 | 0.040 | 0.078 |
| 7 | 3 | 0.088 | 0.165 | 0.058 | 0.109 |
| 11 | 3 | 0.127 | 0.207 | 0.093 | 0.172 |
| 5 | 4 | 0.023 | 0.070 | 0.010 | 0.020 |

The other bounds recompute as stated: 2^26.2 pairs of slopes, 2^117.6 and 2^120.7 work for hidden values, 2^-108.2 for their collisions,
2^-119.4 for the bias modulo q, 2^-113.6 for the gadget's permutation, and 2^-60 for 2^41 VOLEs. Check 2 gives 2^117.0, where the document says 2^116.

## What was checked

| part | by reading | by a temporary test |
| --- | --- | --- |
| base OT | One key per instance for S, a uniform A, a postponed choice, a repeated `ctx`, and a shared point that is the identity in the batched inversion | |
| setup and extension | The values of Δ that pass checks 1 and 2 form a product set; every failure is counted; the mask of `U(β)`; single use of a sequence number; the reverse setup | |
| VOLE, corrupt S | Steps 1 to 6, the extraction of `a`, and the order of check and seed | For 300 random or zero responses, a digit's row depended neither on other digits nor on stale nodes, in the portable and the vector build. |
| VOLE, corrupt R | Each message has the form that the hash covers; the tweaks; any seed | With all rows 0 or Δ, no two blocks of a response were equal or differed by Δ. |
| rounds and tickets | Points 1 to 9; split views; halves of a VOLE in two sessions; framing an honest peer; the inputs of ρ; the weights; generations | |
| code | Hash domains, decoding of points and scalars, operand ranges in `modq`, branches and indexes on secrets, erasure | 1,070 truncated, overwritten, retyped or replayed messages of one member in 360 requests caused no panic, no failed request and no reuse of a secret. |

The tests of `dkls` passed with `GOEXPERIMENT=simd` on a processor with AVX-512. They compare all three levels of `blocks` with the definitions.

## What was not verified

- The proof of DKLs23, Segev's checks, and the theorem of Guo, Katz, Wang and Yu are taken as given. The 416 bits were not compared with Asharov's paper.
- The arguments need AES as an ideal cipher. They were checked step by step, not as one simulation of the whole composition.
- Constant time was judged from the source, without timing measurements or the compiler's output. Nothing ran on arm64.
- Packages `curve` and `field` were read only where the protocol calls them. The vector transposition and field arithmetic rest on their tests.
- The pair key and the keys k are also hashed outside `erase.CallFrequent`, so stacks can keep copies of them and of T. They reveal no OT and no VOLE.
