# Schnorr signing protocol and its coordinator

## Problem

A wallet backend waits for each signature while shards are refreshed and some members are down, slow
or lagging. The figure that matters is client p99. A round trip between test machines takes 1.7 to
3 ms and all parties' cryptography about 1 ms, so round trips and the reaction to a slow signer come
before CPU. Three corrupt members, the coordinator included, must gain nothing.

## Protocol

Prototype figures from the design study: Ed25519, all parties and the final verification, one core.

| option | CPU | round trips | verdict |
| --- | --- | --- | --- |
| RFC 9591 with subgroup checks | 1.83 ms | 1 | One binding factor per signer, and a multiplication per checked point. |
| FROST3, commitments sent ahead | 0.66 ms | 1 | Chosen. BIP-445 has vectors, and one implementation covers both curves. |
| commit-reveal | 0.28 ms | 2 | Built later and rejected: see `commit-reveal.md`. |

`internal/crypto/frost` follows draft 0.6.0 of BIP-445, the version of the vectors. It was written from
an earlier revision of the draft's text, with the 0.6.0 hash tags. Public implementations show that
later drafts put the signer count before the identifiers in the binding hash. Our count is always 4, so
that input is unambiguous already. (The count was added later, as in draft 0.8.0, when the wire format changed anyway. No vectors of
that draft were at hand: the formula was compared with its reference code, and the 0.6.0 vectors cover everything after the hash.) Departures:

- Ed25519 uses SHA-512 and multiplies the nonce by 8 instead of checking subgroups. This variant has no
  vectors; its signatures are checked by `crypto/ed25519`.
- A signer refuses an aggregate commitment that is the identity. BIP-445 continues in order to blame a
  signer that cancelled the others' nonces, but here only the coordinator sees them.
- A signer does not verify its own partial signature, and the API takes a bit set and no public shares.
  Error vectors about inconsistent lists (repeated identifiers, wrong public shares) are therefore
  refused by the test's conversion code, not by the package.
- BIP-340's signing vectors derive the nonce from the whole key. The test splits those keys and verifies
  the result; the verification vectors run unchanged.

The BIP-340 verifier of secp256k1-voi imports another module, so `Key.Verify` has its own ten lines.
The service's tests verify with btcec. (It now calls that verifier, so that the check is independent of our arithmetic.)

## Structure: events, not goroutines

| option | verdict |
| --- | --- |
| A goroutine per request and session, under `testing/synctest` | Shortest code. But `select` and the order of runnable goroutines are random, so a seed would not replay. |
| One event loop per member | Deterministic, but it serializes all curve arithmetic, and each message costs a hand-off. |
| A task serializer per request and session, with an injected `Scheduler` | Chosen. With one event queue, equal seeds give byte-identical messages (`TestSameSeedGivesSameMessages`). |

In production a signature has one hand-off per signer (reader to worker) and one to the waiting caller.
The last reply is verified on the network reader, which delays that peer's next message by about one
signature check.

## Nonces and epochs

A nonce that is copied with the share of epoch e, and used at e+1, reveals the new share to a corrupt
coordinator. A lifetime does not fix this, so each nonce carries the keyring's generation. The signer
compares it with the range that it read together with the share. Everything on the coordinator is a
heuristic: a wrong choice gives a `retry` reply that carries a fresh commitment.

Every refresh of any shard starts a generation, so pools must be cheap to replace. Estimates, at 50 µs
per nonce, for 7 coordinators and 2 curves:

| first batch of a generation | CPU per member and refresh | per key, all members | verdict |
| --- | --- | --- | --- |
| 32 nonces | 22 ms | 150 µs | Exceeds the whole refresh budget of 100 µs. |
| none | 0 | 0 | Each coordinator's next request costs a second round trip. |
| one per 8 used, from 2 to 32 | 1.4 ms when idle | 10 µs | Chosen. |

Each output carries a replacement commitment, and each shortage adds some, so a pool grows to its
concurrency. Catch-up can start hundreds of generations per second; announcements are limited to 10.
A signer keeps the previous generation, so that a refresh of one shard fails no attempt on another.

## The coordinator decides nothing about a key

A coordinator that answers from its own key record refuses a key that 4 other members have just created
or enabled. So only signers check state and owner, and a denial is final only from 4 members. A
coordinator without the record takes the public key from the signers (the key ID binds it) and needs all
4 to agree on the chain code. The cost is up to 4 attempts for a request that must be denied.

Following the highest claimed epoch would let one liar block every request. Each claimed epoch is a
candidate instead, and one cost function picks epoch and signers (`selection.go`). An older epoch is
safe, because after a saved refresh no 4 members hold it.

## Identifying a bad signer

Public shares would cost each member 7 points per key and curve operations per key at every refresh,
which the refresh scheme exists to avoid. Instead the coordinator retries with other sets. The partial
signatures of the valid attempt imply 4 public shares, which give the other 3 and so convict a signer of
the invalid attempt. Two colluding signers can frame a third, so a flag only lowers priority and raises a metric.

## Hedging and overload

This is the first design. [hedging.md](hedging.md) has the measurements and the changes since.

The hedge delay is the smoothed attempt latency plus 4 deviations, from 5 to 300 ms. The budget is one
hedge per 10 requests, with a burst of 64. Failover after a decline, a failed send or 100 to 400 ms has
no budget. These constants are reasoned, not tuned. In virtual time with a 1 ms round trip:

| case | bound that the tests assert |
| --- | --- |
| healthy group / empty pool | 1 ms / 2 ms |
| any 3 members fall silent at once | 19 ms for the first request |
| one signer 40 ms slow, 200 requests | at most 5 delayed, to at most 7 ms |
| request during an epoch switch spread over 3 ms | under 10 ms, none refused |
| no quorum | refused at 1.7 s, after at most 25 further attempts |

Mistakes in the first version:

- A signer with a full queue dropped nonce requests silently. Its refusals carry no commitment, so the
  pool emptied and `Overloaded` arrived after 1.7 s. It now refuses those requests too.
- A request without a quorum could start an attempt at every poll, and spent the live signers' nonces and
  CPU each time (found by reading). Retries now back off from 20 to 160 ms and skip disconnected members.
  With 4 silent members it still took 35 attempts, until hedges onto long-silent members were dropped.
- A pool grew by exactly the shortage, so the same burst waited again when the load split differently.

## Measurements

`go test ./internal/signing -run xxx -bench 'BenchmarkSign$' -count 3 -cpu 1`, on a shared AMD EPYC
host under other load. It covers all members in one process with 3 credential checks, and neither TLS
nor the coordinator's own credential check.

| scheme | CPU per signature, 3 runs | allocations |
| --- | --- | --- |
| Ed25519 | 0.75, 0.95, 0.80 ms | 113 |
| BIP-340 | 1.19, 1.24, 1.28 ms | 165 |

Known redundant work: a coordinator that is also a signer computes the session's nonce point twice, each
signer decompresses the aggregate commitment, and every point encoding has its own inversion.
All three were removed later: see `curve-arithmetic.md`.

Eight checks were removed one at a time, and each removal failed a test: both generation bounds, the boot
ID, the signer's credential check, the refusal of an old epoch, the final verification, the 4 denials,
and the choice of a prepared nonce.
