# Leads that nobody has settled

Models that tested the fixes since 6f5d503 reported these. Each was seen once or comes from reading, and none has a test.

## Possible wrong answers and false status

- A wiped member that its peers had flagged as `expired` rejoined once without an order. A script for that case stayed expired.
- With the new CLI on a group of 6f5d503, a replaced node stayed unreachable under the old binary, once.

## Possible lost keys

- Once, 7 running nodes lost their keys when their data directories were renamed, the shard files there removed, and the rest copied back. A node writes nothing back beside a replaced log. [A resumption during the copy](bug-resume-during-copy.md) is fixed, and may have been the cause.

## Possible outages

- Three nodes that were upgraded from 9fe3d9d [stayed `catching_up`](bug-outage-refuses-unrelated-requests.md#nodes-that-wait-for-an-upgrade) beside 4 earlier ones, in 2 of 7 runs.
- In the simulator, `--allow-unsigned` passes the refusal of a lost group's only copy that lacks its roster links. The holder then takes it, and no order makes its peers follow, because they need those links.
- The independent check with seed 52 **failed** on the code of c582e5e, with 322 violations: 303 wrong or unexpected refusals during overloads, 17 other refusals, 1 answer after 2.17 s, and 1 deleted key's share that was not erased within 60 s.
  It ran beside a build, on a host that withheld up to 42% of the CPU time. Nobody proved that this caused the refusals, or that an erasure hold caused the last. It found no invalid signature among 54,587, and lost none of 1,221 keys.
- Recorded loads on saturated cores had 712 refused signatures, 83 late answers and 6 unserved reads or changes among 202,000 requests. Nobody proved that the saturation caused them.
- The independent check with seed 41 had 3 violations at f7cac17 or just before. Two ECDSA requests got `no_quorum` from exactly 4 current members, beside paused ones. One deleted key's share was not erased within 60 s, probably under an erasure hold.
  Both refusals came at the same instant, after 370 ms, and named no paused member as silent, so the pause had probably just ended. By reading, a member refuses that early only when it sheds load, and the SDK
  then asks no other only if its failover budget is empty. The record is gone, and 6 simulated pauses of 3 members under ECDSA load gave no refusal.
  An earlier run of that seed, with a load average above 150 on 32 cores, had about 4,100 violations of time limits and availability. A repair outlasted its limit, so the check skipped its last phase and counted every key as lost.
- Recorded loads on overloaded cores had 239 refusals with 4 intact members, and 200 late answers, among 425,000 requests. Nobody traced them.
  Later loads within the cores' capacity had 3 among 106,000, from a [replaced seat](bug-replaced-machine-signs.md).
- The only member with all links did not become leader at a round trip of 700 ms, so its peer with one link stayed `member_omitted`. A follower with 35% packet loss caused 1 to 3 elections in 100 s.
- One member at a round trip of 3 s coincided with continual changes of the leader.
- A later load had 45 refusals beside 4 intact members, and 2 answers after 2.0 to 2.1 s, among 156,000 requests. They came at restarts on busy cores.
- After a reversal across an upgrade, the returned machine was still `catching_up` after 8 s beside one peer, once.

## From the serialized orders, the imports and the backlog rule

- [Garbage collection](packed-tables.md#the-tail) doubles the p99.9 at 2.5 million wallets. One such run beside other writers on its disk had a step above 100 ms, so a slow device still stalls the control plane.
- A start maps a whole log file, so a retained log above about 1.1 GiB takes the resident size beyond 1.5 GiB, by calculation.
- Bulk creation collapsed with 63 nodes on 4 cores, and with 280 on 18, once the spare keys had run out. Batches passed from group to group, their calls and handshakes took the CPU time, and key generation timed out. [It did on the whole fleet too](where-the-time-goes.md#concurrent-bulk-creations).
- 128 concurrent `RefreshKey` calls can time out. [Small shards did not show it](bug-outage-refuses-unrelated-requests.md#the-leads).
- A profile of BIP-340 without AVX-512, beside 9fe3d9d at the same time, had 5% more samples and no single cause: the audit log, `authorizeKey` and the control plane each took under 1% more.
- A signer could send `StatusAccepted` only for a session that lasts 2 ms. Omitting it [saved CPU time](ecdsa-cost.md#not-adopted) at 500/s, in noisy runs. The policy's hedges and cancellations depend on it.

A model's review found these by reading:

- An aborted response that is still being encoded after 2 s closes a shared connection.

## Traced

| lead | result |
| --- | --- |
| `socket-agent.ts` discarded early bytes; a Go batch let an approved input expire, and asked owners after a refusal. | [Fixed](bug-slow-batch-owner.md) in 335018a5, each with a test. |
| After two reboots of 4 members, 35 new keys took slots under an erasure hold. | Not reproduced in 16 simulations with gaps of 0 to 9 s. Since log format 5 only a recovery order or a conflict starts a hold; see `TestRebootOfEveryMemberPostponesNoErasure`. |
| The independent check's seeds 41 and 52 each found a share that was not erased within 60 s. | Not run again. A reboot then started such a hold, which is the probable cause. [Unused import slots](bug-unused-import-slots-stop-erasure.md) are none, because imports came later. |
| A readmitted member [once showed](independent-check.md) a current peer as `expired`. | Not reproduced in 12 simulations, in which it ran expired for 25 to 49 s with the peer's link whole, one-way or cut. |
| Four nodes that returned to their old files after an incomplete move stayed `unproven`. | Not reproduced in 7 simulations: without the log, the data directory or one shard, with and without a reboot. All 4 were current within 10 s, without an order. |
| A peer dates a readmission that no log has by its own return. | Reproduced; a [known issue](../docs/known-issues.md). |
| An approval ignored held sessions, and a lost machine got log entries. | Both reproduced and fixed: [one](bug-approval-ignores-held-sessions.md), [two](bug-lost-machine-gets-log-entries.md). |
| A second move to the present root omitted a started group from a revocation. | By reading, `mayHaveMovedRoot` covers it since log format 6. |
| A former machine's shares stay if 4 peers miss `node install`. | Intended: they may be the fourth shares. The [successor erases them](former-keystores.md#limit). |
| Delays run while the backend is down, and for 33 s of an outage. | As [documented](../docs/api.md). The group cannot tell a backend's outage from an owner who does not object. |

The signing plane's [leads that did not repeat](bug-declines-without-a-reason.md#leads-that-did-not-repeat) have their own table.

## Not tried

Wrong clocks on real processes, real power cuts, unreadable blocks, and the limits of 4,096 shards and 255 route steps.
