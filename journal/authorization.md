# Authorization, and what a client believes

## Problem

TLS ends at the coordinator. If only the coordinator checked the client, one corrupt member could have
the other three sign anything. In the other direction, one corrupt member could answer a creation with
its own public key, and the user would fund the attacker's address. The API must also be usable with
curl and OpenSSL alone.

## What is signed

| option | verdict |
| --- | --- |
| Client certificates or bearer tokens | Prove nothing to the other signers, or let the coordinator reuse the token. |
| The protobuf bytes | Protobuf has no canonical encoding, and a JSON client never sees those bytes. |
| Deterministic CBOR, as in the control plane | Canonical, but `printf` cannot make it. |
| **Text, one `name=value` line per field** | Chosen. A phone can show it, and new optional fields leave old statements valid. |

Identifiers exclude line breaks, and `VerifyCredential` validates the shape first, so two requests never share a
statement. The message appears as its hash, which keeps the statement near 300 bytes. A test changes
every field of `auth.Request` after signing, and fails if a new field has no case.

The owner signs the same statement. A second format would need its own list of covered fields, and
the expiry and credential in this one limit what a stolen owner signature is worth.

`SetOwner` needs the `sign` role. With `create`, a credential that cannot sign could have locked every
ownerless key by making itself the owner. `ScheduleDeletion` needs the owner, since a stolen operator
credential could otherwise destroy the wallets that it cannot empty. Disabling does not, as it is reversible.

`Sign` has no replay table. A replay yields another signature of a message that the client authorized,
and a table would have to survive restarts, which puts the disk on the signing path. Changes are
different: a late copy of a hedged `DisableKey` would undo a later `EnableKey`, so the log deduplicates them.

The rate limit is charged after the signature check. Otherwise anyone who knows a credential's name
could use up its limit.

## Confirming keys

The first design had 4 members attest "this key ID has this public key and owner". That is not enough:
a corrupt member can return a real key that the attacker obtained earlier as a customer of the same
backend, and honest members attest it. The attestation now covers the signed statement of the creation. The
SDK repeats the idempotent request on other members, and each attests the keys in its own table.

Attestations count only under the keys of one roster. Accepting each under the version that it names
would let member keys that were stolen in different epochs add up to 4.

`GetKey` is confirmed too, although the ID proves the public key. The ID does not cover the chain code,
and nobody can sign for addresses derived from a wrong one. The 4 answers also intersect the 4 members
that acknowledged any change, so the read is never stale. `Sign` needs no confirmed chain code, because
the signers derive the child themselves.

A member that does not know a slot may be lagging, so it probes its peers before it answers
`key_not_found`. Only serving members count: 3 wiped members and 1 lagging one would otherwise deny an
acknowledged key. For the same reason, the SDK accepts a refusal only from 4 members. A bad request
therefore costs 4 requests.

## Creation across groups

This design was replaced; see [key-placement.md](key-placement.md).

A repeated creation must take the same route as the first, so a group that passes a request on records
that permanently. With redirection always allowed, a bulk creation that outruns key generation would leave
such a record in every group for every batch. A batch therefore waits 10 s for its own group before it
allows redirection, and the flag is not part of the body digest.

Without a request ID nothing can be repeated, and a batch leaves a group that has no quorum. The first
version skipped groups whose members the router was avoiding. With the race detector on 2 oversubscribed
cores, slow answers made the healthy group look avoided, and the batch ended in the dead one. Now no group
is skipped: avoided ones go last, and one is left as soon as 4 of its members have failed.

That still failed once under the race detector. The first diagnosis, a starved TLS handshake, was only the trigger: after one timeout of the healthy
group, a batch spent all its retries on the dead one. A model that reviewed the attempted fix (0c895f6, fewer tests at once, reverted) reproduced it
with no load. Now each retry covers every group that lacked a quorum.

The alternative to a group was at first the next one by number. A host's nodes are in consecutive groups, so one absent host with 4 nodes gave the
fifth group all their keys, and [their load](fleet-measurement.md#the-15-minute-run). Now each batch orders its alternatives by a hash of its request ID.
With 56 nodes, a member of groups 0 and 1 down, and 8,192 keys in shards of 32:

| order | keys in groups 2 to 7 |
| --- | --- |
| by number | 3,008, and 1,024 in each other |
| **by hash** | 1,120 to 1,536 |

## Cost

One core of a shared AMD EPYC host, Go 1.26.8, the range of 3 runs of
`go test ./internal/auth ./internal/apiserver -run '^$' -bench . -cpu 1 -count 3`.

| step | µs |
| --- | --- |
| Build the statement | 0.8 |
| Sign the request | 37 to 39 |
| Verify the credential | 84 to 86 |

The coordinator's own signer reuses the API server's check, so a signature costs 4 verifications, not 5.

The next table is a whole `Sign` call, one at a time, with client and server on that core. The backend is
a mock that makes one plain Ed25519 signature.

| client | µs |
| --- | --- |
| Connect protobuf over HTTP/2, request signed beforehand | 352 to 359 |
| The same over HTTP/1.1 | 278 to 301 |
| gRPC | 280 to 382 |
| Connect JSON over HTTP/2 | 397 to 414 |
| SDK with `SkipSignatureVerification` | 387 to 431 |
| SDK | 507 to 511 |

Verification and the mock account for roughly 150 µs, so HTTP/2, TLS and Connect take roughly 200 µs
over both sides. HTTP/1.1 is about 65 µs cheaper. The SDK uses HTTP/2 all the same: cancelling the loser
of a hedge closes an HTTP/1.1 connection, and a spike needs a TLS handshake per concurrent request. That
side of the trade-off is reasoned, not measured. Verification in the SDK costs about 100 µs, and stays on
by default, because without it one coordinator can break the promise that every returned signature verifies.

## One proof per connection

Four verifications and one signature cost about 0.38 ms, as much as the threshold arithmetic. When the
[SDK coordinates](sdk-coordinator.md), it has a TLS connection to each signer, and nobody relays.

| option | CPU per signature | verdict |
| --- | --- | --- |
| A signature per request | 38 µs and 4 × 85 µs | Still used through a member, now with a table per credential ([curve-arithmetic.md](curve-arithmetic.md)). |
| Batch verification | not built | At 285 requests/s per node there is nothing to batch without waiting. |
| A MAC per signer, with its own key exchange | not built | It would also pass through a member, but duplicates what TLS has already agreed. |
| **The credential signs the TLS exporter value once** | about 1 µs per signer, for the look-up | Chosen. The record layer is the MAC. |

The proof names the cluster, the node and the credential, and has its own header, so it is useless on
another connection and as a request. A corrupt node learns nothing that it could show to the other signers.
Key, role and rate limit are looked up for every request, so a revocation applies to open connections.
The owner still signs each request, because the owner is not the other end of the connection.

A copy of a node's memory now contains something new: traffic keys, with which an attacker on the path could
send requests in a client's name. Copies of 4 nodes from different epochs would then add up to a signature.
A lifetime alone does not prevent that, so a node asks its clients to reconnect when it creates a member key,
and closes every older connection when that key takes effect. The price is that an audit record of a direct
request is the signer's own word.

The first version bounded all clients together, and a review found these ways to deny service. Each has a test in
`internal/signing/client_budget_test.go`.

- A corrupt member's denied starts filled the table of sessions that clients needed, and one credential could
  take the memory budget of all. Both are now counted per member and per credential.
- Starting a session on one signer only made its first round wait on the others, charged to that honest signer.
  Early rounds now have their own budget.
- One signer's claim of overload stopped the SDK from trying a member. That now takes 4.
- Refused requests were audited under the credential that they claimed, at any rate.
