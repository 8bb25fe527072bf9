# Binding keys to their creation

## Problem

The [second review](control-plane-review-2.md) forked a log with 3 corrupt members. One spare slot went to two requests, and the second owner could sign for the first wallet.
That breaks P8 and the threat model. `TestSlotThatAForkAssignsTwiceGivesTwoKeys` reproduces it for all three schemes.

| option | result |
| --- | --- |
| A larger certificate, or a binding question before an entry is applied | Rejected in that review: it costs liveness, and a partition still forks the log. |
| A tweak through the path of BIP-32 | There the FROST coordinator adds the tweak's term. Released SDKs do not know the tweak, and Ed25519 has no such path. |
| Add the tweak to the stored shares | Checksums, repair and catch-up would depend on the assignments, and a slot could not keep the keys of both branches. |
| Each signer adds the tweak to its share when it signs | Chosen. A constant that is added to every Shamir share is added to the key. No message, protocol or SDK changes. |

## Model review before building

One model proposed the tweak, and another tried to break it with a thief who moves between members. This is not an audit.

| finding | change |
| --- | --- |
| If the state stored the tweak, a corrupt machine could export the victim's tweak plus a BIP-32 offset, with its own owner. After `import-keys` it would sign for that derived key. | The state stores the creation's digest. |
| An import skipped an assigned slot. The discarded branch's key is now another key, and would never sign again. | A slot can have several records. Its shares are erased when all are deleted. Such an import closes the shard, because indexes and slots then differ. |
| An export could repeat a known digest under another scheme and owner. | An import compares slot and digest, not key IDs. |
| A backend chooses both request IDs, so it could collide a digest of 128 bits in 2^64 hashes. | The digest has 256 bits. |
| With the entry's index, time or hash in the digest, a leader could grind public keys. | It covers only the signed creation and the batch index. |
| Both keys would have one chain code, which reveals the other's addresses. | The chain code covers the digest. |

| attempt | why it failed |
| --- | --- |
| Use a FROST partial for the other tweak | The challenge and the binding factor hash the tweaked key. A nonce has one use, whatever the key. |
| Convert an ECDSA signature: one of `z` under `t2` is one of `z + r*(t2 - t1)` under `t1` | An honest signer opens its nonce only after the digest and all 4 commitments are fixed, also with tickets. So `r` is unknown when `z` is chosen, and the corrupt signers cannot steer it. |
| Reach the other tweak by a path or a Taproot tweak | Each offset hashes the previous public key, so there are no independent lists for Wagner's algorithm. It takes a preimage. |
| Keep one branch in log format 2 | That branch assigns the generated key, which differs from every tweaked one. |
| Replay the victim's creation on the other branch | It gives the same key with the same owners. |
| Add a label later | The label points to the existing record. |
| Lie about the tweak as a signer | Its partial is invalid, like any other wrong one. |

What remains is in the [security model](../docs/security.md): a branch can omit a later change, older keys have no tweak, and a key ID has 128 bits.
A longer ID, or the public key in an attestation, would stop released SDKs.

Checksums, repair, erasure and the group key use the generated key. All else reads keys through `ShardKeys.GetKey`, which returns the tweaked one.
The digest is stored once and never recomputed, so a later format can add fields to it.

## Cost

The figures are from a machine of 32 cores under heavy load from other work.

A signer spends 0.7 µs more per signature (`BenchmarkBoundKey`, best of 5). For 4 signers that is 0.3% of `BenchmarkSign`. The review had guessed 0.3 µs.

A public key costs a square root, a base multiplication and an inversion, about 30 µs.

| where the public key lives | result |
| --- | --- |
| In the snapshot | Not built: 33 bytes per key in a snapshot that has 5, and is written whole. |
| Computed at each start | Not built: 2 s for 75,000 keys. |
| Computed at its first use, and cached in 48 bytes | Chosen. After a start, each key's first signature pays the 30 µs. |

Every member computes the keys of a creation when it applies it. We created 75,000 keys, half on each curve, on 7 local nodes, alternating with the commit before, 3 times each.

| build | CPU of the group per key, before | after | highest resident size, before | after |
| --- | --- | --- | --- | --- |
| plain, one key at a time | 0.62 to 0.69 ms | 0.92 to 0.98 ms | 69 to 72 MB | 77 to 79 MB |
| release, in a batch | 0.66 to 0.70 ms | 0.81 to 0.83 ms | 65 to 69 MB | 71 to 72 MB |

The batch takes 22 µs per key instead of 49 in the release build, by its vector multiplication. In a plain build it gained nothing measurable.

## Tests that the change weakened

Checks that compared key IDs to detect a reused slot now pass whatever the slot. The planted bug `keep-slots-open` went undetected in 400 seeds,
and is caught in seed 157 once the fork runs compare slots. The memory tests needed the tweaked share; see [test-changes.md](test-changes.md#keys-bound-to-their-creation).
