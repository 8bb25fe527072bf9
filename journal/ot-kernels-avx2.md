# The OT kernels on AVX2

## Problem

A group of exactly 4 members makes 12 [VOLEs](vole.md) by OT for each ECDSA signature. Without AVX-512 they took half of its CPU time: only AES had vectors,
and the portable GHASH allocated under `runtime/secret`. An earlier AVX2 version had been deleted by the [15% rule](cpu-per-signature.md#the-15-rule).
The messages had to stay the same on every path, because members with different CPUs sign together. `TestMessagesAndOutputsMatchTheFirstRelease` pins them to those of 82e9f125, although its members have another wire version, and sign with no later one.

## Method

All figures are µs for both parties of one VOLE, on a Zen 5 at 3.4 GHz with `GODEBUG=cpu.avx512f=off`, unless a row says otherwise. No Zen 3 was measured.
The host's other guests made the same binary take 70 to 200. So a figure is the 2nd percentile of single VOLEs in a run, and versions ran alternately.
The profile counts only samples whose neighbouring VOLEs were that fast.

## Roofline

| stage | count | limit | now | release |
| --- | --- | --- | --- | --- |
| AES | 33,300 blocks; a round on 256 bits takes 0.147 ns (measured) | 24.5 | 31 with the next row | 34 |
| leaf sums and XORs | 90,000 vector operations, 4 per cycle, which share AES's pipes | 6.6 | | |
| SHA-256 | 280 blocks, each a chain of 128 cycles | 10.5 | 11 | 11 |
| BLAKE3, in the library | 30 kB | 6 | 6.5 | 6.5 |
| `modq` | 19,000 vector products and as many additions; 286 vector reductions of 62 operations; shuffles | 5.5 | 10.5 | |
| GHASH | 2,250 products, 2 cycles each | 1.3 | 1.4 | |
| 8 transpositions | 11,000 operations | 0.8 | 1.0 | |
| key schedules, copies, erasure, checks, calls | | 2 | 8.5 | |
| total | | 57 | **70** | **160** |

## Each change

Each row was measured on top of the previous ones. "Busy" is the worst run of the same series.

| change | best | busy | with AVX-512 |
| --- | --- | --- | --- |
| release 82e9f125 | 160 | 225 | 67 |
| the sums, XORs, transposition and GHASH on AVX2 | 99 | 141 | 66 |
| `modq` on AVX2 instead of AVX-512, on the message in place; the sums stay in columns of 32 bits | 86 | 118 | 66 |
| 8 AES states in flight; carries from averages; `modq` without spills | 80 | 105 | 65 |
| aligned workspaces; digits and masks without a loop over bits | 78 | 112 | 64 |
| the leaves' hashes are summed in registers | 76.6 | 105 | 62 |
| GHASH on 256 bits, with Karatsuba; averages with AVX-512 too; a shorter key schedule | 74.6 | 96 | 61 |
| a tree level in registers | 73.5 | 102 | |
| the extension's XORs in registers | 72.5 | 102 | |
| the sums are finished after all AES of a block | 70, from 71 in that series | 91 | |
| BLAKE3 without a copy, where the buffer has 16 kB of capacity; the benchmark's has not, so it shows no gain | 70 | 92 | 61 |

| other processors, emulated | release | now |
| --- | --- | --- |
| BLAKE3 on AVX2 too | 165 | 77 |
| and AES-NI without VAES, in a busy minute | 262 to 304 | 119 to 151 |
| portable | 439 to 705 | 450 to 748, so 3 to 5% **worse** |

**The BLAKE3 library ignores `GODEBUG`.** With its flag cleared by hand, it takes 13.5 µs instead of 6.4, which is 0.09 ms per signature. Every figure that hides AVX-512 through `GODEBUG` is too low by that.

A VOLE from helpers shares `modq`. It took 3.9 to 4.9 µs instead of 4.8 to 6.4 without AVX-512, and 3.8 to 6.0 instead of 4.2 to 4.6 with it.

**Carries from averages.** A sum of 16 words needs 68 bits. The earlier code summed the words and, after a shift, their upper halves. But the sum modulo 2^64 and any estimate within 2^63 determine it.
`VPAVGW` gives such an estimate from the upper 16 bits with no shift and no overflow.

**Reduction.** AVX2 has no arithmetic shift of 64-bit words, so a multiple of q keeps each column positive. One chain of carries gives the exact quotient, and a second the remainder.

**Deleted.** The AVX-512 versions of `modq`, GHASH, the XORs and the transposition. `modq` was no faster, since package archsimd has only the slow `VPMULLQ` on 512 bits. The transposition took 133 ns against 142,
and the others gained about 1 µs together. AES and the leaf sums on 512 bits stay: 61 µs against 70.

## The compiler (Go 1.27.3)

- An indexed address costs two `LEA`s per vector load. A function that takes a pointer has none, and vectors are passed in registers, so small functions were faster than one large one.
- A broadcast from memory is a load and a shuffle, and the scheduler hoisted 8 of them and spilled. A table of broadcast constants and one sum per iteration cured both.
- An object with a pointer has a header of 8 bytes, which misaligned every workspace. `TestWorkspacesAreAligned` guards that.
- Package archsimd reports `VPCLMULQDQ` only with AVX-512, as did the old version of package cpuid.

The [timing test](../docs/testing.md#timing) gave t = 4.1 and 0.7 in 30 s without AVX-512, then 3.0 in 90 s for the first subject, and 1.3 and 0.4 with it. Its threshold is 10.
The disassembly has no EVEX instruction outside the three AVX-512 functions.

## No gain

| option | result |
| --- | --- |
| Loading a waiting VOLE's cache lines ahead | In the service, the OT code took 5.86 times the samples of its AES rounds, against 5.77 without. The misses, about 5% of it, only moved. |
| All three elements' reductions together, to overlap their chains | 70 to 71 against 68 to 70 |
| 4 or 12 AES states | 0.157 and 0.150 ns per round, against 0.148 with 8 |
| No vector code for the helpers' sums | up to 0.9 µs more per VOLE, so it was ported too |

A wrong guess: the sums would hide behind AES in the two idle pipes. The processor spreads them over all 4, so each costs a quarter of a cycle. 128 hashes and their sums take 121 ns, against 94 for the rounds and 150 unfused.

## What stands in the way

A VOLE takes 1.2 times its limit on an idle core, which is 0.84 ms per signature. In a saturated group on the shared host, the OT code and all hashes took 1.5 ms, 47% of the user time (one run).
AES rounds were 1.7 times slower there, and SHA-256 1.4 times, which suggests busy sibling threads. The last 4 changes lowered the OT code from 5.77 to 5.32 times the samples of its AES rounds.
The rest needs other messages or more code of our own (all estimated):

| option | gain | why not |
| --- | --- | --- |
| SHA-256 of two VOLEs interleaved | 5 µs on an idle core, less beside a busy thread | a hash of our own, and an API for pairs |
| one extension and one check per 8 VOLEs, with BLAKE3 throughout | 14 µs | a second protocol beside the first during upgrades, and a weaker bound for GHASH |
| values that stay unreduced | 1.5 µs | a second representation, and larger waiting VOLEs |
