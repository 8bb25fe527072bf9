# A new client's first key

## Problem

A client confirms keys under the current member keys, and learned those by verifying every link since the topology's checkpoint: at least 4
signatures each. A month adds up to 1,700 links, and `key refresh` more. The target is 50 ms, with no operator's action and no weaker check.

## Options

Only the last was built; the other figures are estimates at 50 µs per signature.

| option | result |
| --- | --- |
| Verify once, in parallel or in a batch | 6,800 signatures: 340 ms on one core, and about 100 ms in a batch, which Node.js lacks. Still linear. |
| Skip links whose signers keep their keys, or rotate all 7 in one link | At most 4 or 7 times fewer links. Still linear, and each `key refresh` adds one. |
| Keep old member keys, or longer-lived ones, to sign shortcuts | Weaker: keys stolen at different times add up to a quorum. So do TLS keys, and the keys of a forward-secure signature. |
| Check a sample of the links | One false link is enough for a forgery. |
| Cache the roster on the client's disk | A new container has no cache. |
| Have the nodes move the checkpoint | They would need an operator's key. |
| Attest with the shares of the requested key | No state, but whoever chose a key ID could confirm it with 4 TLS keys, and reads would touch wallets' shares. |
| **A reserved threshold key vouches for the roster** | Kept. 8 signatures and one interpolation, whatever the age. |

A short proof needs a secret that lasts as long as the checkpoint, yet of which thefts at different times do not add up. Only a refreshed
threshold key is such a secret.

## Design

The log reserves one Ed25519 slot as the group key. Each member key signs its public key once, and the member keeps that signature, about
100 bytes, for good, so that profiles with an old checkpoint benefit too. The members do not make a threshold signature, which needs nonces
and a coordinator. Each signs the roster with its share as an ordinary Ed25519 private key, and the client interpolates the 4 public shares.

The argument: 4 endorsements under the trusted roster include an honest one, so the group key is the
real one. Each signature proves knowledge of the logarithm of its public share, and the challenge covers that share and the roster. Four
for a roster that no honest member has signed thus give the group's private key. That needs 4 shares of one epoch, with which the thief has the
shard's wallets anyway. A replayed proof shows an old true roster, as withheld links do.

One difference remains. After such a theft, a new checkpoint no longer ends the thief's power to prove rosters, because the group key
never changes. The group's wallets must then move anyway. `FetchRoster`, which makes checkpoints, asks for no proof.

The links stay, for released SDKs, for wiped members, and for any failure of a proof. A proof fails if fewer than 4 answering members hold an
endorsement by their checkpoint key: after an upgrade from 51e2c67 until the next checkpoint, and after 4 of them have lost their disks.

## Measurements

A local cluster with 2,222 real links, on a shared machine at a load of 30 to 45. Each first call is in a new process.

| client | by links | by proof | a cluster without links |
| --- | --- | --- | --- |
| Go, `New` and `GetKey`, 7 runs | 931 to 1,035 ms (the SDK of 51e2c67) | 21 to 24 ms | |
| TypeScript, first `getKey` of a process | 1,753 and 1,875 ms | 143 to 174 ms | 76 to 112 ms |
| TypeScript, a later new client | 1,421 to 1,919 ms | 57 to 110 ms | 29 to 55 ms |

TypeScript misses 50 ms on that machine, where a new process misses it without any link. Verifying the proof takes 4 to 8 ms. The rest of what
it adds is probably its round trip and its connections to all 7 members; asking only the 4 connected ones first was not tried.

A wrong guess: one `key refresh` makes 7 links. Rotations share log entries, so it makes 2 to 4.

## Review

A model that did not write the code read the argument, the member, and both verifiers at 0a6f011. It is a model's review, not an audit, and found no fault.

| question | answer |
| --- | --- |
| Can a part leak a share or a nonce? | No. The nonce hashes the share and the digest, and the public share is computed from that share, so a nonce has one challenge. The caller chooses no part of the message. |
| Can parts of different epochs or rosters be mixed? | The 4 parts must name one roster. Public shares of different epochs interpolate to another point. Rogue public shares fail, because each needs a signature whose challenge covers it. |
| Can a member be made to sign another roster? | It signs only the roster of its applied state, and only while it is proven. 3 corrupt members and one such signature prove that roster, as they would a link. |
| Can a stale proof move a client back? | No, both SDKs keep the higher version. |
| Can a client sign with the group key? | No. This matters more than the design says: **one** signature under the group key is a whole proof, as 4 equal public shares interpolate to themselves. The slot is never assigned, and each signer looks the key up first. |

Endorsements are public and can be replayed, so they authenticate the group key and not the member. The limit after a theft of 4 shares
is now in `docs/security.md`.
