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

## TypeScript, measured again

A local cluster after 750 calls of `key refresh`, on 4 reserved CPUs of a busy virtual machine. Each figure is from 7 alternating runs, in ms: the
median, and the range. It covers opening the client and its first key, but not Node.js's start or the 0.3 s that it takes to import the SDK.

| client | in a new process | the process's next new client |
| --- | --- | --- |
| Go | 21 (16 to 23) | |
| TypeScript at 8cd1a26 | 145 (133 to 182) | 93 (73 to 106) |
| without Connect's transport, whose `Headers` load the implementation of `fetch` (31787c3) | 126 (96 to 140) | 78 (45 to 89) |
| and with the key and the proof from the same 4 members at once, not from 1 and then 7 (c93d30f) | 103 (73 to 106) | 57 (44 to 67) |
| of that, `getKey` alone | 83 (58 to 89) | 48 (37 to 56) |
| no SDK: 4 HTTP/2 connections with one empty request each | 46 (43 to 59) | 26 (22 to 35) |

**A new process still misses 50 ms, and a later client is at the limit.** The history is no longer the cause: the proof has a fixed size, and takes about 10 ms to check. Node.js
alone needs nearly the whole target to reach 4 members, and a confirmed key needs 4. The host's OpenSSL configuration prefers P-384, which
[costs 3.5 ms more](typescript-overload.md#the-handshake-storm) per connection than the default; the SDK does not override it.

The profile of a new process is flat, and nearly all of it is code that runs for the first time. Its shares: opening 4 sessions 15%, of which Node.js's
regular expression for IPv6 addresses is 6%; the rest of the handshakes and waiting up to 24%; reading the profile and the topology 10%; the proof 8%; protobuf 4%.
Signatures already use `node:crypto`, and are 4% with their keys, so WebCrypto has nothing to gain. A client of [the agent](agent.md) makes no handshake.

## Review

A model that did not write the code read the argument, the member, and both verifiers at 0a6f011. It is a model's review, not an audit, and found no fault.

| question | answer |
| --- | --- |
| Can a part leak a share or a nonce? | No. The nonce hashes the share and the digest, and the public share is computed from that share, so a nonce has one challenge. The caller chooses no part of the message. |
| Can parts of different epochs or rosters be mixed? | The 4 parts must name one roster. Public shares of different epochs interpolate to another point. Rogue public shares fail, because each needs a signature whose challenge covers it. |
| Can a member be made to sign another roster? | It signs only the roster of its applied state, and only while it is proven. 3 corrupt members and one such signature prove that roster, as they would a link. |
| Can a stale proof move a client back? | No, both SDKs keep the higher version. |
| Can a client sign with the group key? | No. This matters more than first assumed: **one** signature under the group key is a whole proof, as 4 equal public shares interpolate to themselves. The slot is never assigned, and each signer looks the key up first. |

Endorsements are public and can be replayed, so they authenticate the group key and not the member. The limit after a theft of 4 shares
is now in `docs/security.md`.
