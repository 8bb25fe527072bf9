# The VOLE with digits

## Problem

At 51e2c67, the 12 VOLEs of an ECDSA signature were 911 of its 917 kB and about half of its CPU. The targets were 260 kB for the
whole signature, so about 20 kB per VOLE, and 1.5 ms for the 12 VOLEs. `docs/ecdsa.md` has the result, and the last section here its security argument.

Times are for both parties of one VOLE, without curve operations, on one hardware thread of a shared AMD EPYC (Zen 5) at a load
average of about 30. Each is the minimum, median and maximum of 7 alternating runs, in µs. The spread comes from the other thread of the core.

## Roofline

With m choice bits and digits of k bits there are m/k digits. Each costs `96 + 16(k-1)` bytes with correlated trees, and
`96 + 32(k-1)` with plain ones. The extension adds 2,616. For m = 416 and k = 4:

| work, both parties | amount | vector build | portable build |
| --- | --- | --- | --- |
| AES for trees and leaves | 27,768 blocks | 12 µs at 0.45 ns | 233 µs at 8.4 ns |
| AES for the extension and the gadget | 5,536 blocks | 2 µs | 47 µs |
| sums of leaves, XORs, transposition, GHASH | 156 + 40 + 8 + 2 calls | 7 µs | 50 µs |
| arithmetic modulo q | 21,000 64-bit products and 1,900 reductions | 16 µs | 16 µs |
| SHA-256 of 16 kB, BLAKE3 of 30 kB | | 14 µs | 14 µs |
| total, on an idle core | | 51 µs | 360 µs |

The last three rows are estimates from instruction counts and library speeds. The best runs were 100 and 549 µs.

## Each change's gain

| design | bytes | `GOEXPERIMENT=simd` | portable |
| --- | --- | --- | --- |
| 51e2c67: 752 choice bits | 75,896 | 396, 510, 555 | 656, 785, 839 |
| change 1 alone: the same code with 416 | 42,616 | 217, 237, 334 | 443, 461, 482 |
| and change 2, k = 4, with the new extension (`2645d15`) | 17,704 | 135, 172, 205 | 517, 871, 940 |
| **and tuned** (`fc64238`) | 17,704 | 100, 127, 137 | 549, 719, 865 |
| the same on AVX2 only | | 152, 240, 266 | |

The row for change 1 changes only the count, because the source of the seed costs nothing. The other values of k are from a cost model
that calls the real kernels and the real extension in the right numbers, but computes no valid VOLE. It overstates the sums for k below 4.

| k | correlated: bytes | simd | portable | plain: bytes | simd | portable |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 26,024 | 123, 172, 196 | 457, 553, 777 | 29,352 | 175, 176, 213 | 493, 719, 786 |
| 3 | 20,520 | 105, 136, 160 | 501, 637, 742 | 24,968 | 146, 147, 163 | 466, 570, 838 |
| **4** | **17,704** | 86, 121, 134 | 514, 782, 876 | 22,696 | 113, 132, 144 | 531, 725, 978 |
| 5 | 16,168 | 96, 137, 172 | 713, 1163, 1307 | 21,544 | 122, 148, 156 | 845, 1321, 1461 |
| 6 | 15,048 | 122, 168, 220 | 1045, 1800, 2002 | 20,648 | 155, 167, 187 | 1217, 1986, 2191 |

Plain trees need no circular hash, but reach 248 kB for 12 VOLEs only at k = 6. That leaves 12 kB for the rounds, the framing and
lost VOLEs, and more than doubles the portable time. Correlated trees at k = 4 take 212 kB, and are the fastest vector build.

496 choice bits would cost 2.9 kB and about 15% more. They follow from bounding the pass probability and the distance from uniform
separately. Their product is what an adversary gains, and it is at most 2^-81 at 416 bits.

## Tuning

| step | on 128 blocks, before | after |
| --- | --- | --- |
| AES: the library; AES-NI on 8 blocks; VAES on 512 bits | 2,216 ns | 374; 72 |
| sums with deferred carries: AVX2; AVX-512 | 307 ns | 105; 38 |
| transposition with AVX2 shifts | 1,681 ns | 232 |
| GHASH of 128 columns: carry-less multiplication on 128; on 512 bits | 13,814 ns | 3,220; 630 |

The extension used to keep 512 AES-CTR streams per setup, about 300 kB with their buffers. It now hashes 8 kB of seeds under one key per
extension, with the VOLE's kernels. That also removed the reflection that erased the streams' key schedules. It costs the portable
build 5,120 single AES calls, where CTR was 4 times as fast per block.

| tried or considered | result |
| --- | --- |
| GFNI for the transposition | Not built: the AVX2 code is under 2% of a VOLE. |
| Round keys in registers, instead of 4 interleaved states | The same 72 ns. It is shorter, and wastes nothing on an odd count. |
| A closure per pass in the AVX2 sums | The compiler did not inline it. A loop of two passes replaced it. |
| One AES call per block of the tree hash | It would save a fifth of the calls, but is not the published construction. |
| Dropping the check element, and relying on check 7 | S would choose its input after it has seen the gadget. No argument was found. |

## The portable build misses its target

On 7 local nodes at 120 signatures/s with one processor each, side by side at `fc64238`, the nodes used 16.4 and 16.5 ms per signature at
51e2c67 (and 33.8 in a run with refusals), 7.2 to 7.7 ms with `simd`, and 15.8 to 16.8 ms in the portable build. The target for the last was two thirds.

**Wrong guess:** fewer multiplications modulo q seemed to pay for more AES in every build. But the library encrypts one block per call, in 8.4 ns
on an idle core and 15 ns on a busy one, and the new VOLE makes 33,300 calls where the old made 15,800. They are 60 to 70% of the portable
profile. Change 1 alone is the faster portable design, at 2.4 times the bytes. Both builds must send the same messages.

| way to encrypt 128 blocks in groups of 6, without vector code | ns |
| --- | --- |
| `cipher.Block.Encrypt` | 1,930 |
| CBC decryption | 2,250 |
| AES-GCM with a 16-byte nonce per leaf | 4,380 |
| a new CTR stream per leaf | 6,500 |
| one CTR stream | 930 |

Only the last is faster. It would have to overwrite the library's private counter for each leaf, and would change the hash. By estimate
it gives 0.8 of the release's CPU, which still misses the target, so it was not built.

## Faults found after the first version

| fault | resolution |
| --- | --- |
| On 32-bit builds the extension's tweak shifted an `int` by 32, so the 5 blocks of a column had equal pads. A passive sender could read every digit, and signing still worked. | The tweak is a struct of sized fields, and CI runs these packages with `GOARCH=386`. |
| The setup response grew past the size from which the transport recycles buffers, and a job read it afterwards. | The pool copies every message that it keeps. `TestECDSAPoolKeepsNoReferenceToAPayload` |
| The work after a year of guesses at Δ was stated as 2^109, which ignores that one query tests many nodes. | The documented bound is 2^100. The VOLE of 51e2c67 had 752 such targets, not 416. |

## Security of the VOLE

The symbols are those of [docs/ecdsa.md](../internal/crypto/dkls/README.md#random-vole). This is the project's own argument, not a published proof. It treats H and HB as random oracles and AES as an ideal cipher. The
goal is DKLs23's functionality: a corrupt S chooses `a` and `c` or aborts, and learns nothing about a uniform χ. A corrupt R chooses
χ and `d`, and learns nothing about a uniform `a`. From the extension it assumes that a corrupt S learns nothing about β, and that
a corrupt R learns Δ only by [guessing bits](../docs/ecdsa.md#failed-checks).

**A corrupt sender** fixes Δ and its rows in the extension, and then sends any bytes.

1. *Any tree is covered.* For each digit j and each of its 16 values x, let `y_j(x)` be the row that R would compute. It depends on no
   other digit, and S can compute it before it queries f. An inconsistent tree, a wrong correction or a chosen salt only changes this table.
2. *The check leaks one set.* Unless S finds a collision, it knows one preimage `(μ_j)` of μ, and any other passes with probability 2^-256.
   R passes if and only if each `k_j` is in `D_j = {x : x*η - L(y_j(x)) = μ_j}`. Let D be the product of these sets.
   R passes with probability `|D| / 2^416`, and its digits are then uniform on D. After a failure they are erased unused.
3. *A sender that passes has one input.* Two values x and x' of one digit define the slope `(y_j(x) - y_j(x')) / (x - x')`. If both are in `D_j`,
   L maps it to η. The 104 × 120 slopes are fixed before θ, and L maps two different rows to one element with probability at most 2^-255. So,
   except with probability 2^26.2 × 2^-255 per query of f, all slopes within D are one row `a`; if D has one element, take `a = 0`. Then
   `v_j = x*a - y_j(x)` is the same for all x in `D_j`, and R's output is `a_i*χ - c_i` for values that the simulator computes without the digits.
4. *χ is uniform.* D is fixed before the seed exists. Different digit vectors differ modulo q, so `k -> Σ g_j*k_j` is a universal hash, and by the
   leftover hash lemma `(g, χ)` is within `sqrt(q/|D|)/2` of uniform. Weighted by the probability of passing, that is
   `sqrt(q*|D|) / 2^417 <= 2^-81` for every D. The count of `log q + 3*80` bits arises if the two factors are bounded separately, which is not needed.
5. *The gadget may come from a seed.* This needs the ideal cipher, because the seed becomes public. With p earlier queries, S expects `p/2^128` under
   the seed's key, so the 208 blocks are within `2^-113 + p*2^-247` of uniform elements.
6. *Many VOLEs.* The same collision count bounds the Kullback-Leibler divergence of one VOLE by `|D|/2^416 * q/|D| = 2^-160`. Divergences add up,
   also if S adapts or discards VOLEs after it has seen their seeds. By Pinsker's inequality, N VOLEs are within `sqrt(N) * 2^-80.5` of ideal.

**A gadget that is hashed from the transcript is insecure at this size**: S would try responses until g suits its set D, and step 4 would not apply.

**A corrupt receiver** is bound by check 2 to choice bits and rows `w_i XOR β_i*Δ`. The salt is drawn after that, so P is new to it.

1. At each level R knows all nodes but one, which is Δ XOR the known ones. What it cannot compute of the next message is
   `h(Δ XOR known, j, l)`, XOR Δ if its choice bit is 1. The blocks of its missing leaf have the form `h(Δ XOR known, j, b)`.
2. Up to the public tweak, h is the tweakable circular correlation-robust hash of Guo, Katz, Wang and Yu. Such values are pseudorandom for any known
   inputs, provided that no input and tweak occur together twice. **Each tweak `(n, j, b)` has one hidden node per setup**, even if R makes roots equal.
3. The tree messages are therefore uniform, and the missing leaf makes each `ã_j` uniform and independent of `a`. `a_2` then masks η, and R can compute μ itself.
4. The seed affects no message of the VOLE. Whichever R sends, `c_i = a_i*χ - d_i` for the χ and `d_i` that follow from its view.
5. R distinguishes only by querying P, in either direction, at a hidden value: one of 416 nodes, or of 936 inputs of F. Each VOLE has its own key,
   so a query tests 1,352 values however many VOLEs share Δ.
