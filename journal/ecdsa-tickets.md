# ECDSA in 3 message delays, and the cost around its rounds

## Problem

ECDSA took three quarters of the fleet's CPU at 51e2c67, 15 ms per signature, and 4 message delays. The target is a third of that CPU and 3 delays.
The new VOLE removes most of the bytes and half of the CPU. This entry covers the rest: the signing rounds, their messages, and the waits for setups.
`docs/ecdsa.md` has the protocol and its argument.

## Roofline

Per signature, over all 4 signers, with the release build where `ed25519.Verify` takes 60 µs.

| work | at 51e2c67 | least for this protocol | ms |
| --- | --- | --- | --- |
| 12 VOLEs | | as measured alone | 1.5 |
| check 7 | 24 variable-base and 48 fixed-base multiplications | 4 sums of 8 products at 140 µs, and 16 fixed-base at 13 µs | 0.8 |
| nonces, key points, inversions, hashes, the final check | | 8 fixed-base, 12 inversions, 1 verification | 0.4 |
| messages, at about 30 µs for both ends | 39 | 4 starts, 12 openings, 4 outputs, 3 for VOLEs | 0.7 |
| TLS and copies of 218 kB | | 3 GB/s at each end | 0.15 |
| total | | | 3.5 |

## Agreeing on VOLEs without round 1

Round 2 needs both members of a pair to use the same VOLE: S sends δ and R sends ψ at the same time. That, not the nonce, is what makes tickets hard.

| option | verdict |
| --- | --- |
| No commitment, so no ticket | The last signer could bias R after the digest is fixed. That needs an assumption beyond ECDSA's. |
| Tickets reserve nothing; both members pick the VOLE by a hash of the session | No state per client. But two sessions that pick one VOLE in opposite orders burn it on both sides. Estimated at 4% of signatures at 150/s and a skew of 1 ms, and rising with the queue, so it would feed overload. Not built. |
| Each ticket reserves a VOLE for all 6 peers, and the unused 3 return to the pool | A coordinator that has seen a returned VOLE can replay its ticket, and so spend the sender's half under another client. |
| **Tokens apart from tickets: one per peer that the last session used, never returned** | Chosen. A coordinator holds what its concurrency needs, only for the pairs that it uses. A missing or stale token costs one delay, not an attempt. |

Tokens and tickets are bearer values, so a signer keeps no state per coordinator and sends no announcements. The bound on waste is 512 VOLEs
for each of 42 setups per renewal: about 2.7 s of CPU every 200 s, for a group of 75,000 keys. With 400 clients at 1,400/s, the largest node had 151 MB resident.

**Wrong guess:** the zero sharing looked removable, since members can compute each other's public shares anyway. But a corrupt signer may send
different ψ to two honest ones, and the output then contains a multiple of one `sk_i`. A simulator must know that value, which it does only if `sk_i` is fresh.
So ζ is derived from a secret of the pair and the VOLE's name.

**Flaw avoided:** a first ρ hashed the opening and the VOLE's sequence number. With tickets the view is known long ahead, so a sender could have computed ρ and then
run that VOLE with inputs whose errors cancel. ρ now hashes the gadget seed.

**Flaw found in review:** the pair key was drawn with the invitation, which can be older than the setup's generation. It now comes from the setup.

**Failure:** under overload from 400 clients, goodput fell from 78% to 39% of capacity, because every client reserved VOLEs for requests that were then refused.
A congested signer now sends no tokens.

## Check 7

The rounds alone, in process, in Ed25519 verifications: 31.0, 32.5 and 31.3 before, and 20.6, 20.9 and 21.3 after. About 1 of the difference is the nonce, which moved ahead.

| option | fixed-base and other work per signature | verdict |
| --- | --- | --- |
| As in the paper | 48, and 24 multiplications | |
| Offline: S sends `a*G` and Γ, R checks many VOLEs at once, and δ online | 72, and a sum of 48 products | Estimated at no gain. |
| Offline, through η of check 3, on public values | 48, and a sum of 24 products | Estimated at 66 µs per VOLE, against 54 for the chosen one. |
| A Schnorr proof masked by a fourth VOLE element | 12, and 4 public sums | Saves an estimated 0.35 ms, and adds a third to the VOLE and its bytes. |
| **One Γ under a Fiat-Shamir ρ, and one weighted sum per signer** | 16, and 4 sums of 8 products | Chosen. It still names the peer. |
| The same without weights | 16, and 4 sums of 6 | Soundness would rest on a 3-sum problem. |
| The sum in vector lanes | | Estimated from 0.73 µs per vector addition: 100 µs against 140, or 3% of a signature, for more arithmetic of our own. Not built. |

## Each change on real nodes

Each row undoes one change of the release build. Seven nodes and the generator share 8 cores of a **busy** machine, at 1,000/s in the first run and 900/s in the
others. Two runs of one build differed by up to 9%, so only the first two differences are clear.

| build | CPU per signature, ms | against the first row |
| --- | --- | --- |
| all changes | 5.40, 6.33, 6.37 | |
| no tickets | 6.17, 6.73, 6.64 | 4 to 14% more |
| 3 VOLEs per message instead of 8 | 5.60, 6.63, 6.92 | 4 to 9% more |
| check 7 for each peer by itself | 5.80, 6.27, 6.47 | 1% less to 8% more |
| an experiment without the "accepted" reply | none, 6.45, 6.48 | no gain; 10% less on the client |

Against 51e2c67, alternately, on 8 saturated cores. The Zen 3 rows are `scripts/benchmark/ecdsa.sh cost RATE`, at 420/s and 950/s. The first row is its
first load with 3,000 keys for 5 s, at 380/s and 1,100/s, on the busy machine.

| CPU per signature, ms | 51e2c67 | now | ratio of medians |
| --- | --- | --- | --- |
| AVX-512, 7 members | 14.3, 15.4, 15.4 | 4.9, 5.3, 5.0 | 0.33 |
| Zen 3, which lacks AVX-512, 7 members | 17.1, 16.7, 17.7 | 7.6, 8.1, 7.7 | **0.45** |
| Zen 3, 4 members | 15.9, 17.6, 18.2 | 7.8, 7.3, 7.4 | **0.42** |
| Zen 3, 400 clients | | 7.8, 7.5, 7.9 | |
| Zen 3, the portable build at 450/s | as with 7 members | 16.4, 15.4, 13.3 | **0.90** |

The target of a third is just met with AVX-512 and **missed** without it, and the portable build misses its two thirds. The cryptography alone takes 45 verifications with
AVX-512 and 75 on Zen 3, while the rounds take 21 on both, so the gap is the VOLE. The new build refused up to 6% in these runs, and 10 to 39% in an earlier set at 1,400/s,
where it cost 6.1 to 8.6 ms. The profile with AVX-512: VOLE 40%, check 7 18%, system calls 11%, allocation 6%. The roofline of 3.5 ms is not reached.

**Erasure was the largest cost.** The release build ran each signing task under `runtime/secret`, which inserts every allocation into a sorted list per span.
An object of 8 bytes shares its span with 1,023 others and cost about 10 µs; one such variable in the socket's flush was 7% of a signature, and all of them 18%.
Removing a third of the allocations (`10dc250`) left that share unchanged. Erasing only around the computations took 7.13 ms to 6.01 at 700/s, in one pair of runs on a busy machine.

A signature now takes 27 messages. Four of them only say that a signer has accepted. They stay, because without them a coordinator cannot tell a
stopped signer from those that wait for it.

## Waiting for setups

`scripts/benchmark/ecdsa.sh recovery`: 100 signatures/s on 8 cores of a quiet host, three runs each, alternately. The figure is the worst second's p99, which at this rate is about its slowest request.

| ms | 51e2c67 | now |
| --- | --- | --- |
| usual | 13, 12, 15 | 9, 8, 8 |
| a new group's first second | 118, 151, 164 | 10, 6, 12 |
| 3 members catch up | 69, 85, 155 | 14, 10, 16 |
| 3 members are repaired | 393, 71, 606 | 14, 29, 27 |

Repair **misses** twice the usual figure in two of three runs. The returning nodes share the 8 cores, and the cause of those single requests was not traced.

| cause | change | its own effect, on a busy machine |
| --- | --- | --- |
| Each shard that a returning member installs needs newer setups, and sessions waited for them. | A signer aborts and names the peers if the coordinator has another set. | Every second of a repair had a p99 of 21 to 26 ms before. |
| A group's first key waited 200 ms for its setups, and on demand all but the oldest session's paused for 16 ms. | They start at once, and the priority is gone. | The slowest request of the first second: 29 and 39 ms became 5, 13 and 5. |
| A client's first request to a shard, and its first after each refresh, only learned the epoch. | Its epoch is a lower bound, as for Schnorr. | 6 message delays became 3 or 4. |

Declining as unavailable was considered for the first row. The healthy signers lack the same setups, so they would have been excluded too.
