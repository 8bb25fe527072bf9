# Importing existing keys

## Problem

A trial as a company with 5 million users ended with "we do not move", first because its users could not keep their addresses.
An import must store a key `x` that one client has, give it to no server, and hold beside forks and restored disks.

## Design

A key already is its slot's generated key `r` plus a public tweak. The importer obtains `r`, and logs `t = x - r`. Shard files, checksums, refresh and repair do not change.
All the risk is in `r`: whoever has it, at any time before or after, has `x`, and no refresh changes it. `docs/security.md` has the rules.

| option | verdict |
| --- | --- |
| The importer deals shares of `x` | Rejected. It changes shard files and checksums outside a refresh, and needs a second kind of update for absent members. |
| One shard per import, whose generation names the recipient | Rejected. It needs no state and no further signatures, but a group has 4,096 shards, and a backend may import one user at each login. |
| A reservation that fixes each key's public key, names and owners | The first design. Each label then needs its route before the slots are known, so one reservation cannot serve a batch. And on a branch without the reservation, whoever has seen `t` reserves the slot again and imports the key with other owners. |
| **Anonymous reservations, and an ordinary creation with a proof of knowledge** | Built. Routes, labels, conflicts and acknowledgements are those of a creation. The proof has its own challenge, because a signature of the key could be requested. |
| A durable mark of the shards since a member's last rejoin or reboot | Replaced by a list in memory of the shards that this process has sealed. No restore can repeat it. Each restart costs the rest of one shard per curve. |
| The members' list of sealed key vectors | Wrong. The leader supplies the key vector of a seal, so it could present an old one. A member compares its own seal's signature with the record's. |
| Only the importer checks the 7 attestations | Wrong, as a model's review found. With 3 copied members, a thief gets a fourth share on a fork from honest member A. Days later only A is corrupt, and attests the same slot to the importer. So members check all 7 too, which costs a second round trip per batch. |
| Attesting only in epoch 1 | Also sound, but it wastes a shard at each refresh. |

The review also found that `fleet recover` would erase an acknowledged import: all members have the reservation, only the lost logs have the creation, and the slot looks unused.
The order now disputes each shard with a reservation that has not been erased. And `restore-keys` gives a slot of an import no second record, whose tweak could be chosen.

A label's record does not distinguish an import from a creation, so the ordinary sign-up of an imported user returns the imported key.

A corrupt member can spoil each reservation. A client therefore makes one per minute in a group once it has wasted 32 more there than it has used. Reservations are now [shared and repeated](bug-concurrent-imports-collapse.md), and that count covers only stale shards.

## Input

The parsers use btcd's `hdkeychain` and Base58, and `cosmos/go-bip39`, whose word list is English only. btcd's `DecodeWIF` reduces a key above the group order without an error, so WIF uses only its checksum function.
These inputs are refused because they are ambiguous: 32 bytes of Base58, which are usually a Solana address; the path `m` on Ed25519, for which SLIP-0010 and `solana-keygen` differ; a mnemonic without a path; a null owner.

## Rate

The goal is 2,000 keys/s for `scripts/benchmark/import.sh 100000 28 kills`. The builds alternated on an idle machine of 32 cores with ext4, which also ran the importer:

| build | imported per second | repeated per second |
| --- | --- | --- |
| 4b0bb5a8, one call per key | 1,507, 1,741, 1,946 | 5,182, 6,181, 6,526 |
| ad6e2343, 64 keys per call | 2,822, 3,317, 3,363 | 14,900, 20,631, 19,569 |

On a shared machine the first had reached 800 to 1,370 per second. Its profile was flat, at 16 ms of the nodes' CPU time per key with 28 nodes on 8 cores.

| option | result |
| --- | --- |
| 512 calls per group in flight instead of 128, with [cheaper verification](sign-up-cost.md) | Failed: 24 saturated cores gave about 2,100/s between the kills, at 11 ms per key. Calls took over 300 ms, so the SDK asked further members. |
| **`CreateImports`: 64 ordinary requests in one call, with one attestation** | Built: 6.7 ms on those 8 cores. The log's rules, routes and rate limits do not change. |
| One request, and so one credential signature, per batch | Not built. It needs a second rule in the log beside that for labels of other homes, and that signature is now 4% of the time. |
| A batch of 1,024 keys per group, not in all | Built with the second row. A reservation had covered 128 keys. |

A failed call is repeated in halves, so that a key whose route is down delays no other creation. What remains is key generation (15%), the proofs (6%), the log's and snapshots' files (20%) and the runtime.

`OpenMasks` tries each set of 4 releases, so a corrupt member can spoil a reservation only by withholding its attestation.

Under the race detector an import stalled for good. Its load had made 3 key generations fail, after which the leader rejected reservations at once, and so never asked for another shard.
A rejected request now asks for one too (`TestRejectedRequestsRestartAFailedKeyGeneration`).
