# Leads that nobody has settled

Models that tested the fixes since 6f5d503 reported these. Each was seen once or comes from reading, and none has a test. [known-bug-outcomes.md](known-bug-outcomes.md) has one line for each lead.

## Possible outages

- With the new CLI on a group of 6f5d503, a replaced node stayed unreachable under the old binary, once.
- From a round trip of 110 ms, a lookup outside its home group was refused by an idle cluster, before [referrals](bug-concurrent-bulk-creations.md). At 200 ms, 109 of 256 concurrent ECDSA calls with an `ownerSigner` got `overloaded`, once. Neither was run again.

## Refusals on saturated cores

Nobody has proved that the saturation causes these. The one later load that had its cores alone had no refusal among 21,269 signatures beside 4 intact members, and kept P7.

- The independent check with seed 52 **failed** on the code of c582e5e, with 322 violations: 303 wrong or unexpected refusals during overloads, 17 other refusals, 1 answer after 2.17 s, and 1 deleted key's share that was not erased within 60 s.
  It ran beside a build, on a host that withheld up to 42% of the CPU time. Nobody proved that this caused the refusals, or that an erasure hold caused the last. It found no invalid signature among 54,587, and lost none of 1,221 keys.
- Recorded loads on saturated cores had 712 refused signatures, 83 late answers and 6 unserved reads or changes among 202,000 requests. Nobody proved that the saturation caused them.
- The independent check with seed 41 had 3 violations at f7cac17 or just before. Two ECDSA requests got `no_quorum` from exactly 4 current members, beside paused ones. One deleted key's share was not erased within 60 s, probably under an erasure hold.
  Both refusals came at the same instant, after 370 ms, and named no paused member as silent, so the pause had probably just ended. By reading, a member refuses that early only when it sheds load, and the SDK
  then asks no other only if its failover budget is empty. The record is gone, and 6 simulated pauses of 3 members under ECDSA load gave no refusal.
  An earlier run of that seed, with a load average above 150 on 32 cores, had about 4,100 violations of time limits and availability. A repair outlasted its limit, so the check skipped its last phase and counted every key as lost.
- Recorded loads on overloaded cores had 239 refusals with 4 intact members, and 200 late answers, among 425,000 requests. Nobody traced them.
  Later loads within the cores' capacity had 3 among 106,000, from a [replaced seat](bug-replaced-machine-signs.md).
- A later load had 45 refusals beside 4 intact members, and 2 answers after 2.0 to 2.1 s, among 156,000 requests. They came at restarts on busy cores.
- Two of three later runs of that check with 14 nodes **failed**, on 4 and on 3 saturated cores. The first had 3 refusals beside 4 members, and lost none of 713 keys. The second had 98 refusals and 6 late states, so it skipped its last phase and counted every key as lost.
- On starved cores, imports failed because not all 7 members answered in time, and the agent gave `overloaded` for a few lookups of an idle group.

## Speed and size

- [Garbage collection](packed-tables.md#the-tail) doubles the p99.9 at 2.5 million wallets. One such run beside other writers on its disk had a step above 100 ms, so a slow device still stalls the control plane.
- Refresh once [missed an interval](independent-check.md) of 10 s by 1.1 s, with 66 shards.
- 128 concurrent `RefreshKey` calls can time out. [Small shards did not show it](bug-outage-refuses-unrelated-requests.md#the-leads).
- A profile of BIP-340 without AVX-512, beside 9fe3d9d at the same time, had 5% more samples and no single cause: the audit log, `authorizeKey` and the control plane each took under 1% more.
- A signer could send `StatusAccepted` only for a session that lasts 2 ms. Omitting it [saved CPU time](ecdsa-cost.md#not-adopted) at 500/s, in noisy runs. The policy's hedges and cancellations depend on it.

## Traced

| lead | result |
| --- | --- |
| `socket-agent.ts` discarded early bytes; a Go batch let an approved input expire, and asked owners after a refusal. | [Fixed](bug-slow-batch-owner.md) in 335018a5, each with a test. |
| After two reboots of 4 members, 35 new keys took slots under an erasure hold. | Not reproduced in 16 simulations with gaps of 0 to 9 s. Since log format 5 only a recovery order or a conflict starts a hold; see `TestRebootOfEveryMemberPostponesNoErasure`. |
| The independent check's seeds 41 and 52 each found a share that was not erased within 60 s. | Not reproduced: with seed 41, 14 nodes and 38 reboots of a minority or a group, the one deletion that became due was erased, and the run had no violation. Two other runs ended before a deletion was due. A reboot formerly started an erasure hold, which is the probable cause. [Unused import slots](bug-unused-import-slots-stop-erasure.md) are none, because imports came later. |
| A readmitted member [once showed](independent-check.md) a current peer as `expired`. | Not reproduced in 12 simulations, in which it ran expired for 25 to 49 s with the peer's link whole, one-way or cut. |
| Four nodes that returned to their old files after an incomplete move stayed `unproven`. | Not reproduced in 7 simulations: without the log, the data directory or one shard, with and without a reboot. All 4 were current within 10 s, without an order. |
| A peer dates a readmission that no log has by its own return. | Reproduced; a [known issue](../docs/known-issues.md). |
| An approval ignored held sessions, and a lost machine got log entries. | Both reproduced and fixed: [one](bug-approval-ignores-held-sessions.md), [two](bug-lost-machine-gets-log-entries.md). |
| A second move to the present root omitted a started group from a revocation. | By reading, `mayHaveMovedRoot` covers it since log format 6. |
| A former machine's shares stay if 4 peers miss `node install`. | Intended: they may be the fourth shares. The [successor erases them](former-keystores.md#limit). |
| Delays run while the backend is down, and for 33 s of an outage. | As [documented](../docs/api.md). The group cannot tell a backend's outage from an owner who does not object. |
| 7 running nodes lost their keys when their directories were renamed, and copied back without shard files. | Not reproduced in 16 trials. `TestGroupResumesWhenFilesReturnToTheirPaths` has those steps, and passed twice more. The [rule for missing files](missing-files.md) and [the wait for a copy](bug-resume-during-copy.md) each removed a possible cause. |
| A wiped, expired member rejoined without an order. | Not reproduced in 8 trials on processes, nor in 12 simulations. In those it was wiped up to 2 s after the leader had flagged it, and started alone, with the leader's restart, or after a power cut of all. |
| After a reversal across an upgrade, the returned machine stayed `catching_up` beside one peer. | Not reproduced in 3 runs on processes: a replacement under 82e9f125, the upgrade, the loss of 3 members' shard files, and the reversal. All 7 were current 4 s later. No run had only one peer. |
| A start maps a whole log file. | Reproduced, and [open](bug-start-maps-the-whole-log.md). |
| Slow or lossy links prevented or caused elections. An aborted response closed a shared connection. A forked root's other version undid an order. | Reproduced, and open: [one](bug-slow-links-and-elections.md), [two](bug-abort-closes-a-connection.md), [three](bug-lost-branch-undoes-orders.md). |
| Three nodes that were upgraded from 9fe3d9d stayed `catching_up` beside 4 earlier ones. | By the run's status, no outage: the 4 were current, and members of two wire versions cannot work together. Such a node cannot fetch an entry that it knows it lacks, which probably decides between the two states. |
| A sole copy without roster links halted a lost group. Bulk creations collapsed. | Fixed: [one](bug-sole-copy-without-roster-links.md), [two](bug-concurrent-bulk-creations.md). |
| After 3 running nodes had lost their files and rejoined, a second loss left 3 `storage_failed` until a restart. | Intended, by reading. A member that has given up its files proves nothing until it restarts, because the operator may yet start it on the moved ones. Otherwise all 7 could outdate their moved shares in turn. The manual now says so. |
| With a timeout of 20 s, lists got `no_quorum` after 3 s of an outage of 5 s. | Intended, by reading. The members had reported that outage, and the retry budget permits no further attempts. |
| A creation's request ID is no `conflict` for a change. | Reproduced in the simulator: each took effect once, and the creation kept its key. A creation's ID belongs to its home group, so this is [the limit](limits-without-a-fix.md#names) of a change's ID. Within one group a rule of the log could detect it. |

The signing plane's [leads that did not repeat](bug-declines-without-a-reason.md#leads-that-did-not-repeat) have their own table.

## Not tried

Wrong clocks on real processes, real power cuts, unreadable blocks, and the limits of 4,096 shards and 255 route steps.
