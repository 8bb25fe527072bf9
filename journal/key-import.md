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

A corrupt member can spoil each reservation. A client therefore makes one per minute in a group once it has wasted 32 more there than it has used.

## Input

The parsers use btcd's `hdkeychain` and Base58, and `cosmos/go-bip39`, whose word list is English only. btcd's `DecodeWIF` reduces a key above the group order without an error, so WIF uses only its checksum function.
These inputs are refused because they are ambiguous: 32 bytes of Base58, which are usually a Solana address; the path `m` on Ed25519, for which SLIP-0010 and `solana-keygen` differ; a mnemonic without a path; a null owner.

## Rate

The goal of 2,000 keys/s is missed. `scripts/benchmark/import.sh` ran 3 times each on a shared machine of 32 cores, which also ran the importer:

| keys, nodes | imported per second | repeated per second | nodes' CPU per key |
| --- | --- | --- | --- |
| 30,000 on 7 | 795 to 984 | 4,400 to 5,300 | 9.1 to 9.9 ms |
| 100,000 on 28, with two members killed | 1,335 and 1,370; one run exceeded its 110 s | 4,700 and 5,400 | |

A race in the script killed the importer at its start in those runs. The profile is flat: each key is one request, with its own entry, proof and attestations.
The next step is one request for a reservation's whole batch, which needs one route for many labels.
