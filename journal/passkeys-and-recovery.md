# Passkeys, owner sets and recovery

## Problem

A key had one owner, a bare public key. Browsers and phones offer passkeys, which sign only WebAuthn assertions, and a
lost phone meant lost funds. The additions had to leave stored slots, attestations and the cost of a plain owner as they were.

## Where the state is

| option | result |
| --- | --- |
| New fields in `Slot`. | `Slot` is a CBOR array in snapshots of format 1, and each of 3 million slots would grow. |
| Everything in the opaque owner, the pending recovery too. | No change to attestations at all, but `owner` would change while the owners do not, and each tick would parse owners. |
| **The set in the owner's bytes, and pending recoveries in a map per shard.** | Chosen. A tick visits only pending recoveries. An attested row has two more elements only while one is pending. |

The encodings are a type byte and length prefixes, so a JSON client needs no CBOR library, and equal sets in equal order have equal bytes.

## The assertion

The signature is the JSON that a browser already produces for the assertion's response, so no SDK has an encoder.
A binary triple would save about a third of its size. The whole credential's JSON repeats an ID of up to 1,023 bytes twice.

go-webauthn checks it, in `api/ownership`. The checks left `auth`, which clients import, and a test keeps the library out of
`client`. The log runs this code, so an upgrade of the library must not change which assertions pass while stored entries hold any.

Only ES256 is accepted: an RSA key has 256 bytes or more and would be stored with each key. The signature counter is ignored,
because it would make each signature a write to the log. The statement's request ID and expiry bound a replay instead.

`go test ./internal/api/ownership -bench VerifyOwner`, one run on a busy machine:

| owner | per signer and request |
| --- | --- |
| none | 3 ns |
| P-256 | 89 µs |
| passkey | 123 µs |

A set tries its owners in order, so it costs up to 4 verifications.

## Sizes

4 owners and a recovery owner of 200 bytes each fit 1 KiB. With an assertion of 1 KiB and 4 KiB of proofs, a command no longer fitted the leader's
limit of 4 KiB, above which it drops a command silently. The limit is now 7 KiB, and 512 commands still fit an entry.
`TestLogDecidesTheLargestOwnerChange` sends the largest request. Each slot repeats its owner in snapshots, so one creation gives such an owner at most 1,024 keys.

## Rules

| question | decision |
| --- | --- |
| Who sets the delay? | The owners, in the set. The recovery owner would choose the minimum. |
| May a recovery change the recovery owner? | No. If it named the whole set, a recovery to one new phone would remove the recovery owner unnoticed. |
| A second recovery while one is pending? | It replaces the first and restarts the delay. With all owners lost, nobody else could correct a wrong new owner. |
| `SetOwner` or `ScheduleDeletion` while one is pending? | They end it. Otherwise a recovery owner that was just removed would still take the key. |
| Who proves possession? | Each added element, and one of the resulting owners. Asking all would need the recovery code to add a laptop. Asking only the added ones would let an owner leave the key to a retained one that is lost. |

The delay reuses the start time of a deletion and its postponement by the next two ticks; see `final-errors.md`.

Tests end a delay only in virtual time. One run of the example in Chromium on 7 processes waited for it: the minimum of 5 minutes
ended after 8 minutes, which include the request's lifetime of 150 s and the wait for a tick. Then only the new passkey signed.

## What remains

- A creation still proves nothing, for the reasons in `owners.md`. The origin and the relying party ID are checked for form and for each other.
- The delay runs on while the group or the backend is down, when no owner can cancel. A deletion has the same property.
- A thief with one owner can cancel every recovery, but can also sign.
