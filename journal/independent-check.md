# Independent check of the promises

The simulator and `check-history` share their authors' assumptions with the product. `test/independent` was
written by a model that read the promises, the docs, the `.proto` files, `--help` and `go doc ./client`, and no
source file, test or other journal entry. From this module it imports only `client`. It has its own JSON client,
request signing, key ID decoding, BIP-32 and BIP-341 derivation and shard file reader, and verifies with
`crypto/ed25519` and btcec. [docs/testing.md](../docs/testing.md#independent-check) has the command.

A second model, which had written none of the product either, brought it up to the behaviour after release 51e2c67 and added P8 and P9.
It wrote the rules from the same sources, and read product code only afterwards, to explain findings. A third, which had also written
none of it, added owner sets, passkeys, recovery, several operators, the CA, the agent and fleets on other machines in the same way. A fourth brought it up to the behaviour
after release 5de5922; it read product code only to explain findings, and other tests to [review their changes](test-changes.md). A fifth, which had written none of the product, added the orders of format 5, `fleet recover`, imports, namespaces and session keys in the same way.
A sixth added the recoveries from lost logs and shards, withdrawals and a restored operator directory. This is a model-written
check, and no audit.

## What the documents promise

| source | promise | checked |
| --- | --- | --- |
| security | P1 to P7, as in [security.md](../docs/security.md#promises) | yes, but not secrecy or the even pace |
| security | P8: an acknowledged change holds, a change with a final error never takes effect, a request ID always names the same keys, and no key goes to two requests | yes |
| security | P9: overload or an outage ends when its cause does, and no command or mistake that leaves 4 shares intact makes a key unusable | overload, outages, and the mistakes of empty volumes and restored nodes |
| architecture, runbook | A member that starts without a witness neither signs nor is `current` until 4 proven peers or all 6 answer, or the awaited ones are replaced. A restarted process needs no answer. | yes |
| runbook | `declare-intact` needs no quorum, and permits only signing. A false one may sign against missed changes until an informed member returns, and gives no key twice. | yes |
| runbook | Replacing up to 3 awaited members ends a restart check. | yes, with no change lost; not the `abandoned-…` directories |
| security, cli | A member expires also without a quorum, even all 7. One `node readmit` names many, and needs no quorum. | yes; not clock errors, or `cluster up` after a long stop |
| security | A member key is replaced 20 times per refresh interval, without an effect on clients. | once per interval, because the window holds only from 1 hour; the effect under the P6 rule |
| api | A new label for an earlier request ID labels that key. The creation of a deleted key fails, and no address is derived for it. An empty label is refused, and so is a `SetOwner` that drops a recovery owner without its flag. | yes |
| operations | A revocation by one operator and a waiting order both take effect. | yes |
| operations | 4 or more members that started with empty directories recover when the directories are put back. | yes |
| operations | An order needs the groups in the table of orders, and repeating a failed one completes it. A revoked credential signs nothing afterwards. | yes |
| operations, api | After groups are added, request IDs keep their keys, and clients with an old profile get keys in the new groups. | yes, but not the evenness |
| api | A label names one key for every credential. Another owner is a `conflict`, and an unused label `key_not_found`. | yes |
| api | Each error of a change has an `outcome`. A rejection covers every copy whose expiry is not later. | yes |
| api, changelog | Overload is answered with `overloaded`; `no_quorum` means that members are missing. | yes |
| api, security | A deletion is final at the first tick after `delete_at_ms`, and the next refresh sets the key's shares to 0. | yes, on disk |
| configuration | Each member logs each change that it applies, with its log index. A rejected or repeated request has no line. | the second sentence, and equal indexes |
| security | `key refresh` replaces the member keys, so a node restored from before needs `node replace`. | only that the group recovers |
| api | Any one owner of a set signs. Each added owner must sign its addition. Every signer checks a passkey's challenge, origin, relying party, frame and user verification. | yes, with a software authenticator |
| api | The recovery owner can only start a recovery. That completes at the first tick after its delay and never earlier, unless any owner cancels it or sets the owners, and a second start restarts the delay. | yes |
| operations, security | An order needs a quorum of operators. One of them revokes a credential with any profile, and a former one cannot. | yes, with 2 of 3 |
| operations | The operators and the CA are replaced without downtime. Old profiles and wiped nodes follow, also past moved checkpoints. `retire-ca` is refused while a node has an old certificate. | yes |
| operations | `declare-lost` refuses a running node, and the peers refuse a lost one until `readmit`. | yes |
| agent | The agent returns verified signatures and confirmed records, with the errors, outcomes and request IDs of the SDK. | yes, under every rule; with the socket's mode and `/readyz` after a revocation; not its restart or `BuildStatement` |
| operations | The root moves while it is down, and its members follow when they return. One order replaces several nodes. | yes; not a root that returns with a later version |
| runbook | `fleet recover` loses no change beside 3 silent members, which return without an order. It suspends pending delays, and ends them only if a log is lost. | yes |
| wallets, security | An import keeps the public key and chain code, can be repeated, and is a `conflict` for another private key. | yes, through the Go SDK; not that no server learns the key |
| api | A label is unique within a namespace. A limited credential signs with, reads, changes, finds and lists no key of another. | yes |
| api | A session key only signs, with one key, until its expiry, `RevokeSessions`, `SetOwner` or `fleet recover`. | yes; not the end by a completed recovery |
| api | `ListKeys` omits no acknowledged key. | yes, for one namespace through the Go SDK |
| runbook | After the loss of all 7 logs, `fleet recover --from-snapshots` keeps all but the last seconds, and the group signs nothing until `resume-signing`. | yes, also across a restart of 4 members |
| runbook | After the loss of 4 to 6 logs, `fleet recover --member-key` keeps the shares, and `restore-keys` adds the lost keys as disabled, with their request IDs and labels. | yes; not two branches that assign one slot, or the printed differences |
| runbook | `declare-shards-lost` makes the members current, erases nothing, and ends when a fourth share returns. | yes |
| operations | `replace --force` makes the peers refuse the node at once, and `--withdraw` cancels a replacement that is not applied. | yes; not the reversal of an applied one |
| operations | An old backup of the operator directory undoes no order. | yes, for a revocation |
| api, operations | `replace --lost-group`, `set-address`, `configure`, `renew`, concurrent operator directories, rescue copies, the agent's KMS API, fairness among credentials, connection limits, upgrades | no |

## Promises and rules

A member counts as current from its own status report until the next fault or another report.

| promise | rule |
| --- | --- |
| P1 | Every signature verifies under the key that its creation returned, after derivation, with low s and a correct recovery ID. No nonce repeats. Every answer to `Sign`, a refusal too, comes within 2 s. |
| P2 | After `RefreshKey` returns epoch e, 4 disks hold e or later, no later request signs below e, and the next refresh exceeds e. |
| P3 | At that time, on 4 of those members, no keystore slot opens any earlier copy of the shard file. |
| P4 | A member that missed epochs stores the acknowledged one with a single peer running. After `max_absence`, and not before, it is `expired`, and its disk does not advance until `readmit`. Of 4 or 7 expired members, none signs or is current before an order names it. |
| P5 | All 7 members are current within 60 s after each scenario. At the end every acknowledged key that is not deleted signs with seats 3 to 6, and with seats 0 to 3. |
| P6 | The signers are 4 distinct running members. No request gets a retryable error while 4 members have been current for 2 s. |
| P6 unproven | A member that can have no proof is no signer and never reports `current`: restored or rebooted beside too few peers, or started with an empty directory beside 3 others. After `declare-intact` it is still never `current`, and after a true one the P6 rule counts it. The replacements in its remedy end the wait. |
| P7 | No epoch signs for longer than the refresh interval while 4 members vote. No share but 0 equals one of an earlier epoch. |
| P7 member key | A member that votes for a refresh interval has another member key in its keystore afterwards. With `--fleet`, its roster version rises. |
| P8 quorum | No change is acknowledged if 4 members of its group were down, unproven, declared intact or expired since its first attempt. |
| P8 creation | A request ID and a label each return the same keys, whichever came first: concurrently, over any route and node, with a new client from the first topology, and before and after a group is added. A label also does so for another credential. Another count or owner is a `conflict`. No slot or public key is assigned twice. The key ID is bound to the public key. |
| P8 final error | No copy of a rejected request succeeds, before or after, though it is resent to all 7 members once the key's state would allow it. No audit log has a line for it, and it explains no later state. |
| P8 applied once | All audit logs have one log index for a request's change of a key, and one for the key's creation. A later label adds one. |
| P8 order | A first attempt never succeeds while a group that the order needs has fewer than 4 proven members running. No attempt fails while 4 members of each such group vote. Repetitions succeed within 60 s. `readmit` and `declare-intact` never fail. |
| import, namespace | An import is a creation under all its rules, and returns the importer's public key. Derived signatures verify under the importer's chain code. Each key is in the namespace of its request, and a limited credential's list has exactly that namespace. |
| session key | It never signs after its expiry, or after an acknowledged end of sessions that began after its certificate was made. It is refused only if one of these may have happened. |
| data loss | No signature is returned from the loss of all logs until `resume-signing`, and only then may an enabled key get `key_disabled`. P6 and P7 skip only the lost shard, until its next refresh. A deletion that was reported as final only on a lost branch may be undone. Every key, also of a lost branch, must sign at the end. |
| P9 overload | During an overload the only refusal is `overloaded`, within 2 s. From 2 s after it, the P6 rule applies again. |
| placement | One of 60 keys that new clients with the first topology create is in the added group. |
| key state, owner | Each is a register. Every signature, change, refusal and confirmed read must be explained by a write that no acknowledged write has superseded. A change without a definite answer may take effect at any later time. A repeated request ID is no new write. From a false `declare-intact` until 2 s after the informed members have started, this rule and P2 skip that member's signatures and its group's denials of `Sign`. |
| owner recovery | The pending owner is a third register, which the start sets, and a cancellation, a new owner or a scheduled deletion clears. A recovery that may be pending when its delay ends is a write of the owner from then on, which the first confirmed read of that owner acknowledges. It is not pending one tick and 5 s after `recover_at_ms`, which is `expires_at_ms` plus the delay over JSON. It is not cancellable then either, and `recover_at_ms` moves only as `delete_at` may. |
| operators | With one approval, `fleet submit` fails, the proposed credential does not sign, and nodes refuse the document: with no approval, one, one twice, one under two names, or those of the previous order. As a control, the same document with both approvals equals the one that `fleet submit` then writes. |
| CA replacement | Both orders and `node install` succeed, and an early `retire-ca` fails. The JSON client then trusts only the new CA, the old profile only the first, and all other rules apply. |
| deletion | Not final before the delay. Not cancellable one tick and 5 s after `delete_at`. Not pending by then either. `delete_at` moves by at most 2 s and the time in which fewer than 4 members voted, or to the whole delay after a recovery order. Nothing succeeds once it was reported as final, and 4 disks then hold 0 as the share within 60 s. No other share is 0. |
| deletion time | With a delay of 5 minutes or more, `delete_at_ms` is `expires_at_ms` plus the delay over JSON, and at least the request's start plus the delay through the SDK and the CLI. Through the CLI it is at most 3 minutes after any delay. |
| topology wait | Over JSON, `unauthenticated` and a missing role take at least 300 ms, unless the topology changed or the node was not current in the last 2 s. In the final burst at least 64 requests wait, and at most 64 at a time. |
| roles, revocation | A missing role is refused. A revoked credential never signs, also on connections opened before. A valid one is never `unauthenticated`. The rate limit holds. |
| errors | Code, status and retryability match the table in `docs/api.md`. The error of a change has an outcome that agrees with its message. Invalid requests get the documented code, and an acknowledged key is never `key_not_found`. |
| batch | One result per input, each under all the rules above, with an invalid input among valid ones. |
| audit log | Each signer has a matching `signed` record unless it was killed within 1 s. Each such record matches a request that was sent. |
| drain, replace | `drain` fails with 4 other current members, and `replace` with 3. Both succeed otherwise. |
| process | No node exits by itself or logs a stack trace. |

## Method

Two groups, and later three, run with a refresh interval of 10 s, `max_absence` 40 s and shards of 64 keys. The load is 120 sign
calls per second in an open loop, on all three schemes with uneven key popularity, through the default SDK, the SDK
with a member as coordinator, JSON to a random node of either group, the agent and the CLI. The agent took the place of no request: the rate was 100 without it. Closed loops add creations,
refreshes, lifecycle changes, handovers and revocations, for 200 to 300 requests per second. At the end one node gets 128
concurrent requests with mismatched signatures, and a valid one while they wait.

Every 20 s the operators take one step: the first migrates to 2 of 3, and the others replace an operator, try an order with one approval, replace
and retire the CA, or move the checkpoints. In each group 4 keys start a recovery of 5 minutes, of which one completes.

The seed shuffles 33 scenarios, and each group starts at another third of them. After a fifth of the duration the third group is
added under load, and one group is overloaded. The 3 scenarios that lose data run last, beside the signing load alone: the runbook has the operator
repeat the lost changes from their own records, and the check can do that only for a scenario's own.

| fault | scenarios |
| --- | --- |
| kill | 1 to 3 members; 3 for longer than a refresh interval; repeatedly during start-up; all 7, of which 4 return first; 6, of which one catches up from the seventh |
| pause | 3 members; 4 to 6 |
| change of quorum | 3 members miss a disable, an enable, a handover and a creation, and return as 3 others leave; by kill, by pause and by partition |
| partition | 3 members from 4, while the clients reach both sides; the 3 may sign, and count as not current until a peer reports them so |
| disk | 3 wiped; 3 wiped of exactly 4 that acknowledged a key; 3 data directories rolled back; 4 to 7 started with empty directories, which are then put back |
| restore | 1 to 3 whole nodes, from before a refresh; 3 of exactly 4 that acknowledged changes, started beside the 3 that missed them while the fourth is down, with or without their witnesses; 1 such member, with a false `declare-intact` |
| reboot | 3; all 7, of which 6 return first; one while 3 are down, with `declare-intact`; 4 to 6, while the others are destroyed and then replaced; 4 to 6 with `fleet recover`, while 1 to 3 of exactly 4 acknowledgers are silent |
| overload | 720 closed-loop callers of ECDSA for 4 s, with 7 members and with 4 |
| operator | expiry of 1, 4 or 7, or `declare-lost`, and `readmit`; 1 to 3 destroyed and replaced, one by one or in one order; 4 stopped, with a move of the root; a rolling restart with `drain`; a forced replacement of one of exactly 4 holders, and its withdrawal; an operator directory restored from before a revocation |
| data loss | all 7 logs, just after a refresh and a disabling; 4 to 6 logs and signed snapshots, with 6 creations and 10 s of refreshes and member keys that the others lack; one shard's file on 4 members |

A goroutine records each time that it wakes 20 ms late. A late answer is inconclusive only if those stalls
cover the excess, and a refusal only if they total 500 ms. Inconclusive findings are printed and fail the run
with their own exit code. Skipped timing checks and allowed refusals are counted in the report.

`go test ./test/independent` plants at least one violation of each rule in a valid history, and requires that rule
and no other to fire. For catch-up, recovery, batch size, drain, replace, placement and process, the scenario records an
expected and an observed value, and the self-test covers only their comparison.

### A fleet on other machines

[Set up a fleet](../docs/operations.md#set-up-a-fleet) of 2 nodes on each of 7 machines, with `--refresh-interval 10s --max-absence 40s --shard-size 64 --spare-shards 32`.
Run the check on an eighth with `--fleet operator --operator-key alice.key --operator-key bob.key`, and inject faults of 3 to 25 s. Compare the faults that it infers with yours, because a node that fails by itself looks the same.

With `--fleet` the check injects no fault, and knows none. Two designs were considered.

| option | result |
| --- | --- |
| A file of faults with their times. | Not built. It is exact, but each run needs one, and a partition needs its sides and the client's. |
| Infer them: a node is faulty from its last healthy status answer until its next, if it does not answer or reaches fewer than 3 peers. | Chosen. In a rehearsal with packet filters, the inferred outages started 0 to 0.9 s before the faults. A node that fails by itself lowers what the rules demand, so the report lists the outages. |

The first run on separate machines showed outages that ended up to 7.6 s after the partition. The SDKs and the agent had signed again within 0.7 s: the check's own
connections waited for TCP's retransmission. They now have pings, and a dial timeout of 1 s. In the two final passes the SDK's dialer refuses 3 seats, and the rule requires the other 4 as signers.
Disks and audit logs are not read, so P3, the stored epochs of P2, P4's catch-up and `P8 applied once` are checked only on one machine.

## What it cannot see

- Secrecy: that no process holds a whole key (P6), that stolen state becomes useless (P7), and that retained
  updates rebuild nothing (P3). It reads files, not free blocks or memory.
- On one machine, durability under power loss. `SIGKILL` keeps the page cache, so a missing `fsync` passes.
- Clock errors, full disks and corrupt members.
- A real authenticator, passkeys through the CLI, and a topology that a quorum of former operators has signed.
- The even pace of P7, attestations other than through the SDK, gRPC and the TypeScript SDK.
- A node's bound of 1.72 s for `Sign`, which starts when it has received the body. The rule is the client's 2 s.
- The limits on requests in progress (8,192, and 4 for `PushTopology`), and the 10 s for a body.
- Creations of several batches: a call has at most 4 keys.
- The identical resending of a rejected request other than over JSON, and rejections that a group has discarded after 10 minutes.
- A real reboot: it removes the witness, but the page cache and the kernel's boot ID stay.
- Overload of Schnorr, of the control plane or by many clients, and how much is served during it.
- The last row of the table of promises.
- The figures in the README and `docs/performance.md`: latency percentiles, throughput, CPU, memory and
  recovery times. It checks only the 2 s for `Sign` and after an overload, and the 60 s for recovery, on 21 nodes.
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
| P7 failed after a restart loop and after a replacement. | 52 signatures in epochs of 10.0 to 11.4 s. The first guess was the busy host, but the checker's longest stall was 111 ms, and the members raised `refresh_overdue` themselves. | Real; see below. Fixed in 09169e3. |
| In an overload the Go SDK answered `no_quorum` with all needed members up. | 447 violations of P9 in seed 2 on 8b6bc1a, on a starved host, most within 300 ms. A client without a success in the last 2 s gave that code to the requests that its own queue shed. | Fixed in 2372a68: the code now depends on the members' answers to probes. |
| 1,068 signatures "did not verify". | All on derived keys whose first answer came from the SDK, for which the checker records no chain code. | The checker was wrong. It takes the chain code from any record now, and the same history passes. |

### The refresh waited for ECDSA

A leader runs one exchange at a time, and each refresh of a shard with ECDSA keys waited for new OT setups, which are built with
pauses: about 0.3 s, 2.1 s once in an overload, and 3 s at most. The schedule's slack did not allow for that. With 48 such shards, an interval of 10 s
and no fault, the oldest share reached 14.8 s. That run has no timing of the single waits, and neither has the one with the 52 violations, so for
that one the cause is an inference. At the default of 4 hours it takes about 4,000 shards that each wait the full 3 s to come near the limit.

| option | result |
| --- | --- |
| Never wait. | Not tried: every refresh would delay the shard's ECDSA signatures. |
| Stop waiting once a shard is overdue for the pace (5.5 s of 10). | Not tried: at short intervals every election would end the waits. |
| Stop waiting once any shard has used half of its slack (7.5 s of 10, 3.5 hours of 4). | Chosen. The same 48 shards stay at 7.7 s, and none of 25 signatures failed. |

In a backlog, ECDSA sessions then wait for setups that are built at full speed. That delay was not measured separately.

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

### With P8 and P9

Release builds, on the same shared host. Every run covered all 21 scenarios, the added group and the overload.

| commit | seed | `--duration` | signatures | with exactly 4 members | keys | violations | inconclusive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0a6f011 | 1 | 10s | 43,133 | 10,780 | 1,517 | 2,755 | 2,117 |
| 8b6bc1a | 2 | 10s | 25,301 | 7,585 | 919 | 765 | 532 |
| 09169e3 | 3 | 6m | 54,960 | 21,595 | 2,271 | 0 | 0 |
| 7840f76 | 4 | 6m | 47,907 | 16,188 | 1,429 | 3,624 | 505 |

The first two ran at a load average of up to 147, before both fixes, and the second with a log line added for the wait. All their findings are of the timing
rules: latency, availability, age, overload, and one order that timed out. In seed 1 they lie in two periods in which the checker itself was stalled
for up to 63% of the time, and epochs reached 28 s. They say nothing about an idle machine, and are no pass either. The
figure for seed 1 excludes the 1,068 mistakes of the checker. No run broke a rule about signatures, keys, disks or final errors.

Seed 4 had both fixes, and ran at a load average of up to 165, partly beside the next run. Its violations are 3,469 of age, 138 of availability and 17 of
latency, and none of P9 or of another rule. The checker was stalled for up to 40% of each 10 s, and a node's start took about 1 s.
One epoch signed for 51 s: two outages were followed by 28 s in which the members replaced a slow leader and two exchanges timed out. Starvation is the
likely cause, but was not isolated.

**Runs on dedicated machines of 8 cores were not clean.** The check alone raises their load average to 30 and more, so "8 idle cores" was too few.
No rule about signatures, keys, disks or final errors was broken.

| commit | `--rate` | seed | age | availability | overload | latency |
| --- | --- | --- | --- | --- | --- | --- |
| 8d5281c | 100 | 10, 11, 12 | 16, 127, 92 | 0, 20, 4 | 172, 0, 0 | 0, 0, 5 |
| 158bf2f | 30 | 20, 21, 22 | 36, 2, 28 | 2, 1, 0 | 0 | 0 |

Every sample of age that was read lies in a `restart_loop` of the same group, with epochs of up to 13.4 s at an interval of 10 s. That is a pattern, and not only
starvation: a member that keeps restarting delays refresh. The overload sample is a `no_quorum` from `routing/throttle.go` during the deliberate overload.

**Planted bugs in the real binary.** A build of 7840f76 with the simulator's patches `trust-missing-witness` and `apply-rejected-change` (seed 3, `--rate 30`)
broke `P6 unproven` 136 times, `P8 final error` 14 times and `key state` 18 times. No run of the product broke those rules.

**A resumed member could flag current peers as expired.** That run also broke `P4 expiry` 24 times, apparently for a reason that is unrelated to the patches.
Three members were paused for 31 s, and returned and caught up as three others were paused for 16 s. When those resumed, they added their own pause to the
absence that they last knew, showed the first three as `expired` and raised `member_expired`. That ended by itself after 1.1 s, with no order; the alert rule waits for a minute.
It needs two pauses that together exceed `max_absence`. 70db791 fixes it, and the rule is unchanged.

### With owners, recovery, operators and the agent

Release builds with `--duration 6m`, on 10 cores that nothing else used, of a host whose other cores were busy. Seed 31 used the check before these additions.

| commit | seed | signatures | with exactly 4 members | keys | completed recoveries | violations | inconclusive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8cd1a26 | 31 | 51,903 | 17,376 | 2,016 | - | 2 | 0 |
| 640f07e | 33 | 56,022 | 19,973 | 1,846 | 3 | 0 | 0 |
| 4e6729d | 37 | 58,226 | 19,829 | 2,038 | 4 | 0 | 28 |
| 9c19dd3 | 38 | 61,433 | 17,981 | 1,968 | 5 | 0 | 0 |

Seed 33 ran twice. The first run ended at the growth, and the second had a `fleet push` before it, to get past that finding.

With `--fleet`, a rehearsal ran 14 nodes in one network namespace on 8 cores for 130 s. Packet filters made 6 partitions, one of them one-way, and 3 and then all 7 hosts were
cut off, killed and rebooted. The runs on 7 machines lasted 6 minutes, and also had real power loss.

| commit | where | spare shards | signatures | violations | inconclusive |
| --- | --- | --- | --- | --- | --- |
| 8cd1a26 | rehearsal, which its script ended early | 16 | 14,243 | 4 of P6 | 0 |
| 7a568ff | 7 machines | 32 | 51,253 | 1,859 of P7 | 0 |
| a0bdbe8 | rehearsal | 16 | 18,128 | 0 | 0 |
| 56179b2 | 7 machines | 32 | 51,191 | 0; 2 before the check was corrected | 2 |
| f7f1b17 | rehearsal | 32 | 17,940 | 3 of P6 | 0 |
| e761782 | rehearsal | 32 | 18,109 | 20 of P6 | 0 |
| e761782 | 10 partitions in 130 s | 32 | 17,978 | 3 of P6 | 0 |
| 1270b7a | rehearsal, seeds 41 and 45 | 32 | 17,747 and 17,976 | 0 | 0 |
| 1270b7a | 10 partitions in 130 s, seeds 42 and 46 | 32 | 18,196 and 17,630 | 1 of P6 in seed 42 | 0 |

| finding | evidence | resolution |
| --- | --- | --- |
| P7 failed in a restart loop. | An epoch of 10.46 s in seed 31. | Fixed in 640f07e. |
| One group's outage cost another its failovers. | `overloaded` after 1.75 s through a member, beside 3 paused members and a group without a quorum. The cause was inferred from the code. | 7b94227 gives each group its own budget. |
| The smaller side of a partition held requests, and its `no_quorum` ended the call. | 4 refusals through a member, while the other 4 signed. | Fixed in a9751d8. |
| `cluster up` ignored a revocation by one operator. | `fleet submit` refused the order that adds groups. | Fixed in 67add06. |
| P7 failed with 66 shards on separate machines, also without a fault. | Epochs of 10.1 to 11.3 s, and the nodes' own alerts. | Fixed in 56179b2. |
| Direct ECDSA answered `no_quorum` with 4 current members. | Twice in a partition of which the client reached both sides, as another shard changed its epoch. Once for a revoked credential, beside 3 silent members. | e761782 followed two guesses, an abort at the refresh and an empty budget, and the partition then gave 23 refusals. A third guess, inflated latency estimates, was wrong too. A trace of the attempts showed the cause: stalled sessions made the flow congested, and a congested flow replaced no attempt whose signers answered probes. Fixed in 1270b7a. The fault is intermittent: two shorter runs on e761782 were clean. |
| A node of another group answered a Schnorr request with `overloaded` after 1.7 s. | Once in 68,547 availability checks on 1270b7a, 0.6 s into a partition that cut it off from 3 members. Two forwarded copies reached such members only after the partition, and were signed then. | Not traced, but a scripted test gives the same symptom: three failovers of 400 ms leave the fourth member 0.5 s. Probes now start after a third of the timeout, and a failover prefers a member that has answered, which leaves it 0.9 s. Probing after 200 ms would leave 1.3 s, but each slow call of a new client would open 6 connections. |
| Answers took up to 3 s, with the check itself stalled. | The stalls of 266 ms and 1.3 s came when the slice of events grew, the first at exactly its capacity of 45,968. | The check was wrong. It stores pointers. |
| A resumed node answered after 2.2 s. | The requests were sent 0.3 s before its machine resumed. | The check was wrong: it ended an inferred pause when the first answered status request started. It now ends at the answer, which drops 27 of 65,010 latency checks. |

**Planted bugs in the real binary.** A build of 810cd21 had 4 at once, and ran for 45 s.

| bug | rule | violations |
| --- | --- | --- |
| The recovery owner counts as an owner. | owner | 86 |
| A cancellation keeps the recovery. | owner recovery | 44 |
| A passkey needs no user verification. | invalid request, with the signatures of the credential below | 17 |
| An approval's signature is not verified. | operators | 2 |

## Four runs on separate machines

7 machines of 2 cores had 2 nodes each, and an eighth ran the check for 6 minutes with seed 1. Each run had the same 12 faults: partitions of 3 from 4 members
with the client on one side or both, a one-way partition, a pause of 3 machines, and power losses with reboots of 1, 3 and all 7. Each returned about 51,000 signatures.

| commit | violations | then |
| --- | --- | --- |
| 7a568ff | P7: 1,859 | [Exchanges overlap with the log](refresh-under-faults.md#many-shards). |
| 56179b2 | None, after two corrections of the check; 2 inconclusive | |
| 6db52b9 | P7: 10, up to 10.5 s | Commands wait for an overdue shard's record, which gained 7 to 21% in the simulator. |
| 9ea0f02 | P7: 176, with examples of up to 11.1 s. P6: 6 | **Both are open.** |

No run had a wrong signature, a lost key, a stale epoch or a wrong final error. On one machine of 32 cores, 9ea0f02 had no violation and nothing inconclusive (seed 39, 66,292 signatures).

**P7.** A cycle over 66 shards takes 8 to 10 s on these machines, so the result follows their speed, and each run had other machines. The last change therefore shows
no gain here, and a loss is not excluded. A group runs one exchange at a time; real margin needs concurrent exchanges or several records per entry. The workload was not reduced to get a pass.

**P6.** The three examples that the check printed are ECDSA requests of the Go SDK or the agent, sent within about 2 s of the start of a partition of 3 from 4 members of which the client reached both sides.
They ended after 1.65 s, one as `overloaded` and two as `no_quorum`. They are not traced. It is the situation that 1270b7a improved, and that 6db52b9 passed with the same faults.

## After release 5de5922

Member keys now change about twice a second at the check's interval, so a restored keystore is refused for its key alone. The scenarios with restored
acknowledgers therefore stop the absent and the copied members at once: the absent ones then still accept the copied keys, and only the restart check protects.

| finding | evidence | resolution |
| --- | --- | --- |
| With several operators, the orders that end an outage were reported as failed. | `fleet submit` of `declare-intact` gave `no_quorum` for 60 s, while the node signed by that order. `readmit` and all but the last awaited `replace` did the same. Only a single operator's command knew that they need no quorum. | Fixed in the product: the proposal keeps who confirms the order. `TestOrdersThatEndAnOutageNeedNoQuorumWithSeveralOperators` fails without that. |
| A key had `create_keys` records at two log indexes. | 148 records in 2 minutes, all of a creation that labels the key of its request ID. | That request changes the key, so the docs now say that it has a line. The rule allows one more index for exactly those requests. |
| The replacements of 3 awaited members never ended. | The check repeated each command to install its node, but only the last order completes them. | The check was wrong. |
| P7 failed after an outage. | 21 signatures of epochs up to 26 s old, 10 s after all 7 members were current again. While a shard is overdue, the leader leaves out members that have just returned. A participant that had started after their departure saw no return, and refused every plan of 4. | Fixed in 5b1561b: after a failure without a silent member, the leader invites them for 10 s. Counting a first contact as a return was rejected, because a restarted member would then accept 4 participants. `TestRefreshResumesAfterAnOutageBesideARestartedMember` fails without the fix. |

Release builds at a raised priority, on a shared host of 32 cores with a load average of 40 to 170. The check's own longest stall was 76 ms.
Each run covered all 26 scenarios, the added group, the overload, final deletions and completed recoveries. No seed was repeated, so the simulator's test is the evidence for the P7 fix.

| commit | seed | `--duration` | signatures | with exactly 4 members | keys | violations | inconclusive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d794c49 | 1 | 6m | 63,007 | 15,262 | 1,847 | 21 of P7; 558 more before the rule for labels was corrected | 0 |
| 5b1561b | 2 | 5m30s | 57,613 | 14,366 | 2,020 | 0 | 0 |
| 07a1033 | 3 | 6m | 62,569 | 12,132 | 1,910 | 0 | 0 |
| 544e44c | 4 | 5m30s | 62,712 | 16,175 | 1,965 | 2 of P1 latency, 1 of P4 | 0 |

**The 3 violations of seed 4 are open.** None is a wrong signature, a lost key or a wrong final error.

| rule | evidence | what is known |
| --- | --- | --- |
| P4 expiry | A member that had just been readmitted showed a current peer as `expired`, and asked for an order for it. That was one status answer; the next, 0.4 s later, was right. | The member had run for 44 s while expired, and showed that peer as `unreachable` in the 11 s that were read. It probably counted that time as the peer's absence. Why it did not hear the peer is not traced. No other member flagged the peer. |
| P1 latency | `dilmun sign` returned `no_quorum` after 2.11 and 2.14 s, for a group with 4 members down. | That time includes the start of the process, and the SDK's timeout is 1.75 s. The host's load is the likely cause of the rest, but the check itself was not stalled, so they count. |

A rehearsal of `--fleet` on loopback, with 3 hosts paused for 8 s, returned 7,720 signatures and no violation.

### On separate machines

Seven machines with 2 nodes each, an interval of 10 s, and the same plan twice: four 3|4 partitions of 8 to 20 s, two members cut off from everyone, a pause, two power losses of one machine and one of all.

| commit | cores per machine | signatures | result |
| --- | --- | --- | --- |
| 544e44c | 2 | 54,381 | No violation of P6 or P7. One machine, with twice the others' stolen CPU time, could not keep up with 134 shards per 10 s, and its 2 nodes stayed `catching_up`. That is 1 violation of P5 recovery. The check then skipped its final passes, and counted 2,288 keys without a signature as violations. |
| 9c7fdcf | 4 | 58,671 | No violation, and nothing inconclusive. |

The second run has twice the cores, so it does not show that the first one's machine would keep up. That is about 1,300 times as many refreshes per second as two full-size groups need.

The changes to the check and to the simulator in d794c49 (by its file list only), b5fb11f and 549e23f were read by a second model, which found them as strict as the documented behaviour allows.

## After the binding of keys and signed snapshots

At b56a542 the check ran for 4 minutes with seed 2, against 14 nodes on 7 machines of 4 cores. The faults were two partitions, a pause, a kill, and a power loss of one machine and of all 7.
It found **no violation** and nothing inconclusive, in 37,257 signatures and 2,680 replacements of a member key. The scenarios that restore disks on one machine were not repeated, except `reboot_and_replace`.

## After the bug fixes since 6f5d503

Seed 31 ran for 6 minutes on one busy machine, with the scenarios that restore disks. At 4f18b32 it reported 1,961 violations of three causes:
[false audit lines](bug-repeated-label-is-audited.md), a [refused request ID](bug-ignored-input.md) in lookups, and a rule of its own that did not know that outages move a deadline.
With the two product fixes, the same seed gave no violation and nothing inconclusive. That run still had the old rule, which its timing did not trigger.

## Orders, recovery, imports, namespaces and session keys

The first 4 runs used 14 nodes on 5 or 6 saturated cores, at 40 to 60 sign calls per second, and each group ran every listed scenario. The last grew to 21 nodes, on 8 cores at 60 per second.

| commit | seed | scenarios | signatures | violations | inconclusive |
| --- | --- | --- | --- | --- | --- |
| 4b0bb5a8 | 1 | the 3 new ones | 7,267 | 0; 116 before a correction of the check | 0 |
| 4b0bb5a8 | 2 | 9, with the restores and recovery orders | 18,997 | 1 of P6 | 1 answer after 2.05 s, beside a stall of 0.39 s |
| 06b99c97 | 3 | 11 others | 11,060 | 0 | 0 |
| d4c87f7e | 4 | the 2 partitions | 5,315 | 0 | 0 |
| 38cb8b3b | 5 | all 31, the growth and the overload | 38,177 | 0 | 101 answers to the flood after more than 2 s, beside stalls of the checker. So the command failed; the longest refusal took 2.6 s. |

The check had expected `fleet recover` to end the pending delays even if every silent member returns with its log. The docs say that they only pause, and they did.
That also showed a false sentence in `docs/api.md`, by which the delay starts again.

**The violation of seed 2 is open.** A credential that had been revoked 2.4 s earlier signed 0.7 s after 3 members were paused, and got `no_quorum` after 1.75 s in place of `unauthenticated`.
The 4 running members had the revocation. Each waits 300 ms before it refuses a credential, and the failovers past the paused members probably came between those waits; that is not traced. Nothing was signed.
A scripted test gives two such triggers. With 3 paused members and a random order, the fourth refusal came after up to 1.2 s plus two round trips (1,000 runs each, at 1 to 200 ms), so members that take 290 ms longer miss the timeout.
And each wait costs a failover, which no success refunds, so after 100 refusals a client no longer left a paused member, and got `overloaded`. Neither is fixed.

## Lost logs and shards, and the final code

The release build ran with its directories on tmpfs. Each run had its cores to itself, on a host of 32 whose other cores were busy. No seed had been used before.

| commit | seed | cores | scenarios | signatures | violations | inconclusive |
| --- | --- | --- | --- | --- | --- | --- |
| ad3d212d | 7101 | 12 | the earlier 31, the growth and the overload | 65,399 | 1 omitted key in a list, 2 of P6 | 0 |
| ad3d212d | 7102 | 4, at 50 sign calls per second | the 5 new ones | 8,570 | 0 | 1 |
| d9b65ea5 | 7103 | 4, at 40 per second | those, and the 2 with `declare-intact`; 19 runs | 24,861 | 0 | 10 |
| 779d1125 | 7104 | 14 | all 36, the growth and the overload | 72,520 | 1 of P6 | 0 |

**The run on the final code failed**, with one retryable refusal in 61,873 checks of availability, and was not repeated. It had no wrong answer, no late one in 112,975, and all 2,473 keys
signed under both quorums or were deleted. The checker's longest stall was 121 ms. Its `move_root` stopped a group that was not the root, so only seed 7101 moved the root.

On 12 cores the checker's longest stall was 57 ms, and none of 107,200 answers was late. So the 101 inconclusive answers of seed 5 came from its 8 saturated cores.
The one of seed 7102 was `overloaded` after 1.65 s, during which the checker, and so its SDK, was stalled for 1.4 s.
Those of seed 7103 were answers after more than 2 s. The 4 that the report printed were `no_quorum` in an outage, after 2.07 to 2.28 s, beside stalls of 1.4 to 1.9 s. Both runs saturated their 4 cores.

| finding | cause | resolution |
| --- | --- | --- |
| `ListKeys` omitted an acknowledged key, 0.3 s after a false `declare-intact`. | The declared member is in service, so it answered the [read barrier](bug-unconfirmed-refusals.md) of 3 stale members. In the simulator, a lookup then also reported a used label as unused. The order is documented to permit only signing. | Fixed: an unproven member neither answers nor passes the barrier. `TestFalseDeclareIntactHidesNoKeyOrLabel` fails without that. After a true order beside only 3 others, lists and lookups of unused labels are now refused too. |
| The SDK, signing through a member, returned `no_quorum` and `overloaded` after 1 ms, while 4 members signed. That was 0.7 and 1.1 s after the other 3 resumed. | A resumed member refused at once while it caught up: requests over JSON show that. The router returns one member's refusal only if its budget cannot pay for another attempt. Earlier outages had given this client 136 `no_quorum`, each after several failovers that overdraw the budget, and only a signature refills it, by a tenth of an attempt. The balance itself was not recorded. | **Open**, with `TestStaleCoordinatorCausesNoRefusalAfterAnOutage`. The budget keeps retries from prolonging an overload, so a change needs those measurements again. A member that lacks log entries could instead answer `unavailable`, whose failover is free. |
| In seed 7104 the same route returned `no_quorum` for one of 3 inputs of a batch, which began 1 s into a partition of 3 from 4. | The message is that of a member on the smaller side. The batch ended at that member's timeout of 1.65 s, before the client's 1.75 s, which the router does only if the budget cannot pay for a failover. The group had had two outages in the 31 s before, and refusals in the first already ended early in this way. Denials between them pay for failovers, and get no refund. This too is inferred from the record and the code. | **Open**, as the same issue. A cut-off member does not know that it is, so `unavailable` would not cover this case. A budget that recovers with time, or counts a confirmed denial as a success, might; neither was tried. |

One manual run lost 6 logs after a deletion had become final on them, and its shares were erased. After `fleet recover` the key was `deleted`, and the shard's other key signed.
`delays_cancelled` still named that key among those whose deletion had ended.
