# Second review of the VOLE, the OTs and the tickets

A second model that did not write the code reviewed `docs/ecdsa.md` and the code at `0a6f011`, including the fixes `8e6cd47` and `eeef23e`.
It read [the first review](ecdsa-review-vole-1.md) only afterwards. **This is a model's review, not an audit and not a proof.** It was done
by reading and by hand calculation. No paper was opened, and it wrote no attack test.

It found no failing step and no fault in the code, so no change is dropped. The adversary was 3 corrupt members with the coordinator.

## Attacks that were tried

| attack | why it fails |
| --- | --- |
| Show two honest signers different corrupt commitments, and choose the second after the first has opened. | Their views differ, so check 5 fails at both before a partial exists. |
| Choose a digest or tweak among hoarded tickets. | The salt hides `R_i` until the statement is fixed. An unknown ticket is never replaced within its attempt. |
| Spend the halves of a VOLE in sessions of different keys, so that one ζ enters two `pk_i`. | ζ cancels only in the exponent, which gives public shares. Neither session releases a partial. |
| Choose `a` after ρ, or grind ρ with a token's early seed. | `a` is fixed before the seed exists, and ρ hashes the points and δ. |
| Cancel two peers' errors in check 7, or reach an exceptional case of the sum with chosen points. | The weights are drawn afterwards, and `SumProducts` has complete formulas. |
| Make an honest peer fail check 6 or 7 with a forged token or commitment. | V covers both, and is compared first. |
| Send `A = (c+1)*C`, so that an identity zeroes the batched inversion and with it all base OT keys. | `NormalizePoints` skips the identity. |
| Find missing seeds by a birthday search on the differences of the `C[t]`. | A match needs the true input of a hidden block, so it remains 160 targets per key. |
| Test many setups or VOLEs with one AES query. | The honest party's randomness enters each key. |
| Guess bits of Δ without being counted. | Checks 1 and 2 all reach `failPeerLocked`, also that of a reverse setup. |
| Derive a reverse setup from a reverse setup, to outlive a refresh. | It inherits the generation and the served shards again. |
| Use a nonce or a pair key from a copy that precedes the refresh. | A nonce is drawn after its generation is active. Since `8e6cd47` the pair key depends on the tags, which are as old as the setup. |
| Have a buffer reused under a round. | Only pairwise payloads are recycled, and each retained one is copied. |

## Bounds

| quantity | recomputed |
| --- | --- |
| χ, weighted by passing | `2^((256+416)/2 - 417) = 2^-81` |
| 6,000 × 12 VOLEs a second for a year | 2^41.05, so 2^-60 |
| pairs among 104 × 120 slopes | 2^26.2 |
| hidden values of the trees, 104 × (4 + 9) | 1,352, so 2^117.6 |
| hidden inputs of an extension, 32 × 5 | 2^120.7 |
| check 2: 496 pairs, 5 roots with H = 0 | 2^116.7 |
| the gadget's 208 blocks | 2^-113.6 |
| failures of one pair in a year | 52,560 + 64, below 2^16, unless the member restarts |

## What was not verified

- DKLs23's proof, Segev's checks and the hash of Guo, Katz, Wang and Yu are taken as given. Two models that recall the same papers can share an error.
- The vector code, package `field` and the carries of `modq` rest on their tests. Constant time was judged from the source.
- The coordinator's ticket pool was not read, since the argument treats the coordinator as corrupt.
- As the first review says, T, the pair key and the keys k are also hashed outside `erase.CallFrequent`.
