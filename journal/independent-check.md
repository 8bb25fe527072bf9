# Independent check of the promises

The simulator and `check-history` share their authors' assumptions with the product. `test/independent` was
written by a model that read the promises, the docs, the `.proto` files, `--help` and `go doc ./client`, and no
source file, test or other journal entry. From this module it imports only `client`. It has its own JSON client,
request signing, key ID decoding, BIP-32 and BIP-341 derivation and shard file reader, and verifies with
`crypto/ed25519` and btcec. [docs/testing.md](../docs/testing.md#independent-check) has the command.

## Promises and rules

A member counts as current from its own status report until the next fault or another report.

| promise | rule |
| --- | --- |
| P1 | Every signature verifies under the key that its creation returned, after derivation, with low s and a correct recovery ID. No nonce repeats. Every answer to `Sign`, a refusal too, comes within 2 s. |
| P2 | After `RefreshKey` returns epoch e, 4 disks hold e or later, no later request signs below e, and the next refresh exceeds e. |
| P3 | At that time, on 4 of those members, no keystore slot opens any earlier copy of the shard file. |
| P4 | A member that missed epochs stores the acknowledged one with a single peer running. After `max_absence`, and not before, it is `expired`, and its disk does not advance until `readmit`. |
| P5 | All 7 members are current within 60 s after each scenario. At the end every acknowledged key that is not deleted signs with seats 3 to 6, and with seats 0 to 3. |
| P6 | The signers are 4 distinct running members. No request gets a retryable error while 4 members have been current for 2 s. |
| P7 | No epoch signs for longer than the refresh interval while 4 members vote. No share equals one of an earlier epoch. |
| creation | A repeated request ID returns the same keys, and with another count `conflict`. No slot or public key is assigned twice. The ID is bound to the public key. |
| key state, owner | Each is a register. Every signature, change, refusal and confirmed read must be explained by a write that no acknowledged write has superseded. A change without a definite answer may take effect at any later time. A repeated request ID is no new write. |
| deletion | Not final before the delay. Not cancellable one tick and 5 s after `delete_at`. Nothing succeeds once it was reported as final. |
| deletion time | With a delay of 5 minutes or more, `delete_at_ms` is `expires_at_ms` plus the delay over JSON, and at least the request's start plus the delay through the SDK and the CLI. Through the CLI it is at most 3 minutes after any delay. |
| topology wait | Over JSON, `unauthenticated` and a missing role take at least 300 ms, unless the topology changed or the node was not current in the last 2 s. In the final burst at least 64 requests wait, and at most 64 at a time. |
| roles, revocation | A missing role is refused. A revoked credential never signs, also on connections opened before. A valid one is never `unauthenticated`. The rate limit holds. |
| errors | Code, status and retryability match the table in `docs/api.md`. Invalid requests get the documented code, and an acknowledged key is never `key_not_found`. |
| batch | One result per input, each under all the rules above, with an invalid input among valid ones. |
| audit log | Each signer has a matching `signed` record unless it was killed within 1 s. Each such record matches a request that was sent. |
| drain, replace | `drain` fails with 4 other current members, and `replace` with 3. Both succeed otherwise. |
| process | No node exits by itself or logs a stack trace. |

## Method

Two groups run with a refresh interval of 10 s, `max_absence` 40 s and shards of 64 keys. The load is 100 sign
calls per second in an open loop, on all three schemes with uneven key popularity, through the default SDK, the SDK
with a member as coordinator, JSON to a random node of either group, and the CLI. Closed loops add creations,
refreshes, lifecycle changes, handovers and revocations, for about 200 requests per second. At the end one node gets 128
concurrent requests with mismatched signatures, and a valid one while they wait.

The groups run 16 scenarios in opposite orders, which the seed shuffles:

| fault | scenarios |
| --- | --- |
| kill | 1 to 3 members; 3 for longer than a refresh interval; repeatedly during start-up; all 7, of which 4 return first; 6, of which one catches up from the seventh |
| pause | 3 members; 4 to 6 |
| change of quorum | 3 members miss a disable, an enable, a handover and a creation, and return as 3 others leave; by kill and by pause |
| disk | 3 wiped; 3 wiped of exactly 4 that acknowledged a key; 3 data directories rolled back; one rolled back with its keystore |
| operator | expiry and `readmit`; 1 to 3 destroyed and replaced; a rolling restart with `drain` |

A goroutine records each time that it wakes 20 ms late. A late answer is inconclusive only if those stalls
cover the excess, and a refusal only if they total 500 ms. Inconclusive findings are printed and fail the run
with their own exit code. Skipped timing checks and allowed refusals are counted in the report.

`go test ./test/independent` plants at least one violation of each rule in a valid history, and requires that rule
and no other to fire. For catch-up, recovery, batch size, drain, replace and process, the scenario records an
expected and an observed value, and the self-test covers only their comparison.

## What it cannot see

- Secrecy: that no process holds a whole key (P6), that stolen state becomes useless (P7), and that retained
  updates rebuild nothing (P3). It reads files, not free blocks or memory.
- Durability under power loss. `SIGKILL` keeps the page cache, so a missing `fsync` passes.
- Partitions between running nodes, clock errors, full disks and corrupt members.
- The even pace of P7, attestations other than through the SDK, `ListKeys`, gRPC and the TypeScript SDK.
- A node's bound of 1.72 s for `Sign`, which starts when it has received the body. The rule is the client's 2 s.
- The limits on requests in progress (8,192, and 4 for `PushTopology`), and the 10 s for a body.
- The SDK's 10 s of further retries once a batch of `CreateKeys` has succeeded. The checker creates at most 3 keys
  per call, in a fixed group, so no call has a second batch or a redirect.
- The figures in the README and `docs/performance.md`: latency percentiles, throughput, CPU, memory, overload and
  recovery times. It checks only the 2 s for `Sign` and the 60 s for recovery, on 14 nodes.
- A deletion with a long delay becoming final. It checks only `delete_at_ms`.
- Revocation by gossip: the nodes of a local cluster share one topology file.
- A stall of a node's process that the checker's process does not share. It counts against the product.
- A member that wrongly reports itself as not current lowers what the availability rule demands.

## Findings

The first runs used a refresh interval of 10 s and `max_absence` 40 s, on 34ba9d6 and 7b2e2d4.

| finding | evidence | resolution |
| --- | --- | --- |
| The SDK answered `key_not_found` for an acknowledged key. | 3 resumed members lacked the key, and the others refused the request for its owner. Once in 3 seeds at first; 57 times in 3 seeds with a step aimed at it. | Fixed in the product. |
| A request with the wrong owner got `key_disabled` for a key that had been enabled again. | 3 resumed members outvoted the current one. 16 times in 3 seeds on af583c2, through the SDK and JSON. | Fixed in 27976b0: a denial is final only when 4 signers give the same code. |
| P7 failed in a rolling restart, and under repeated kills. | Share age 15 s at an interval of 10 s. Each exit stalled the running exchange for about 2.5 s. | A restarted participant now ends the exchange. The check then ran at 30 s, which hid the rest of the defect. be37d91 gives short intervals more slack, and the check runs at 10 s again. |
| A valid credential got the final error `unauthenticated`. | Twice in 3 seeds, over JSON, from a node that was paused while the credential was added. | Fixed in eab907d: a node waits 300 ms for a newer topology. |
| A deletion could be cancelled after `delete_at`. | At default settings, `--delay 1s` gave a `delete_at` 31 s later, and the key was still pending 26 s after that. | Documented as the first tick at or after `delete_at`. The rule follows. |
| A repeated request returned an earlier state and owner, though the docs said "current records". | Only from a member that had just been resumed. The key itself was unchanged. | Documented. The rule no longer checks the record in such an answer. |
| One refused request writes about 50 audit records if a member coordinates. | The median for `key_disabled` over JSON was 48 to 52, on 27976b0 too. The docs said that a request can appear twice on a node. | Fixed in 7bffb80: 9 records over JSON, and still about 36 through the SDK or a node of another group, which have 4 coordinators confirm a denial. No rule limits it. |
| ECDSA was refused as `overloaded` beside paused members. | 5 violations of P6 in each of two runs of seed 1 on c7fd5d4. | ec874f8 fixed a cause. |
| A deletion was final before its delay had passed. | 9 violations in one of those runs. The delay counted from outdated group time. | Fixed in 854728b and 5212019. |

The random workload alone was a wrong guess: its closed loops wait on paused nodes, so few changes fell into
the seconds that matter. The aimed step made the first finding reproducible and exposed the second.

## Results

On a shared 32-core host. The runs on af583c2 and 27976b0 went three at a time, at a load average of 30 to 120, and the
two on c7fd5d4 side by side while the host stalled. Those on 7e4ca3b went one after another with `--duration 2m`, at a load
average of 37 to 48, and are the first with the rules for the deletion time and the topology wait. Those on 37a0455 ran
the same way, at a load average of 2 to 12. Each run on af583c2, 27976b0, 7e4ca3b and 37a0455
covered all 16 scenarios. A dash marks a figure that is not recorded.

| commit | seed | signatures | with exactly 4 members | keys | violations | inconclusive |
| --- | --- | --- | --- | --- | --- | --- |
| af583c2 | 1 | 23,838 | 8,226 | 1,150 | 4 | 3 |
| af583c2 | 2 | 23,646 | 8,928 | 1,134 | 5 | 0 |
| af583c2 | 3 | 23,710 | 8,946 | 1,101 | 7 | 0 |
| 27976b0 | 1 | 23,595 | 8,267 | 1,204 | 0 | 0 |
| 27976b0 | 2 | 25,592 | 8,482 | 1,311 | 0 | 0 |
| 27976b0 | 3 | 28,731 | 11,562 | 1,432 | 0 | 0 |
| eab907d | 1 | 20,701 | 5,787 | 1,033 | 0 | 0 |
| eab907d | 2 | 20,975 | 6,336 | 1,099 | 0 | 0 |
| eab907d | 3 | 18,385 | 5,527 | 910 | 0 | 0 |
| c7fd5d4 | 1 | - | - | - | 5 | - |
| c7fd5d4 | 1 | - | - | - | 14 | - |
| 854728b | 1 | - | - | - | 0 | - |
| 7e4ca3b | 1 | 19,375 | 6,170 | 941 | 0 | 0 |
| 7e4ca3b | 2 | 21,807 | 7,075 | 1,078 | 0 | 0 |
| 7e4ca3b | 3 | 18,320 | 5,828 | 872 | 0 | 0 |
| 37a0455 | 1 | 19,557 | 5,140 | 1,020 | 0 | 0 |
| 37a0455 | 2 | 20,722 | 6,564 | 1,094 | 0 | 0 |
| 37a0455 | 3 | 18,759 | 5,986 | 885 | 0 | 0 |
| 45dee7a | 1 | - | 4,919 | 985 | 0 | 0 |
| 45dee7a | 2 | - | 6,559 | 1,107 | 0 | 0 |

All 16 violations on af583c2 are the second finding. The 3 inconclusive ones are refusals after 2.07 to 2.21 s, during
which the checker itself stalled for 0.8 to 0.9 s. The violations on c7fd5d4 are the last two findings.
No run returned an invalid signature, signed for a disabled key, a previous owner or a revoked credential, or lost a key.

On 7e4ca3b the slowest answer to `Sign` took 1.708 s over JSON from a running node, and 1.798 s on the other routes. Each burst got
64 `unauthenticated` and 64 `overloaded`. The median `key_disabled` left 8 audit records over JSON to a member, 8 to 11 through
the default SDK, and 32 to 36 through a node of another group or the SDK with a member as coordinator. Outside the bursts, 13, 4
and 3 ECDSA requests got `overloaded`, all in conditions under which the P6 rule allows a refusal.

On 37a0455 each seed ran once, with the checker unchanged since 7e4ca3b. The slowest answer to `Sign` through the SDK or the
CLI took 1.794 s. Each burst got 64 `unauthenticated` and 64 `overloaded`, and no other request got `overloaded`.
