# The OT kernels on 512 bits

## Problem

A group without its seventh member makes 12 [VOLEs](vole.md) by OT for each ECDSA signature. They were 34% of the nodes' profile at 250 signatures/s, and 8% was AES on 256 bits.
A further 10% was the scheduler, and 3% `runtime.addspecial`: under `runtime/secret`, each allocation walks a list with one element per object of its span.

## Roofline

A VOLE has 33,300 AES blocks, which take 12.5 µs at the measured 0.15 ns per 512-bit round. SHA-256 and BLAKE3 of its messages take about 14 µs, and its 21,000 products modulo q about 7.
So the floor is about 35 µs for both parties, with the messages as they are.

## Each change

`BenchmarkVOLE` on Zen 5, in µs, alternately. Other processes used every core, so an idle one is about 40% faster.

| change | runs |
| --- | --- |
| before | 173, 161, 157 |
| AES, masked XORs, tree levels and the transposition on 512 bits | 125, 131, 125 |
| the same, in a busier minute | 150, 166, 205, 146, and 217 |
| and one reduction per element, in that minute | 136, 177, 173, 146, and 182 |

| kernel, ns | before | now |
| --- | --- | --- |
| hash of 128 blocks | 172 | 111 |
| XOR of 16 leaves | 102 | 29 |
| transposition, with GFNI | 1,856 | 249 |

The receiver needs `d*(total + correction) - sum of x*r_x`. The weights `(x XOR d) - d` are signed sums of the 4 bit sums, so the kernel no longer adds the total, and 624 of 1,560 reductions go. That gain is within the noise above.
The pending VOLEs were 8-byte heap objects, 1,024 to a span, and are now values. A batch of 8 no longer starts all processors; only a setup does.

With all of it, a node took 7.7 ms per signature instead of 8.6, in one pair of runs on busy cores.
Without AVX-512, 4 members took 9.6, 9.6 and 10.0 ms against 10.5, 9.6 and 9.8, on an idle machine. The portable VOLE took 766, 654 and 665 µs against 748, 682 and 681.

`modq` [in vectors](ecdsa-cost.md#each-change) came later. [Versions for AVX2](ot-kernels-avx2.md) have since replaced all but AES and the leaf sums.

## Not built

| option | reason |
| --- | --- |
| Fewer bytes by the CRT (ePrint 2025/1722) | Only its abstract and others' notes on it were available. It claims 5 times fewer bytes than earlier OT-based ECDSA, with RSA, and those notes say that one variant rests on a new conjecture. Our 17.7 kB per VOLE are already 4.3 times below the 76 kB of plain DKLs23, so the claim would leave about 15 kB. TLS, copies and sockets are about 10% of the path. It would not help enough for a new assumption. |
