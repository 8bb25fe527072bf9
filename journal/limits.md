# Faults at the size limits

A model that did not write the code ran these tests, on 3b50f466 unless a figure names another commit. The finds describe those commits.

## Question

Does a group lose a key, answer wrongly or stay slow after the cause has ended, when a fault meets one of its size limits, or after an hour of load?
Each case needs about 8 idle cores for up to an hour, so each runs on its own machine.

## Method

A local cluster shared 8 cores, 32 GiB and one ext4 disk with its load. The hosts mostly withheld under 20% of the CPU time, and up to 41% early in the soak, so the times are rough.
A probe signed, signed up, disabled, enabled and refreshed keys throughout cases 2 to 5. It verified every signature with other libraries, and checked that no epoch or acknowledged state went back.
Afterwards, a full listing had to contain every checked key, and labels were looked up. Ranges cover the runs; other figures are from one.

No signature was invalid, and the only wrong answers were two known ones. Keys were lost only in find 2.

## Finds

| | what happens | code | control |
| --- | --- | --- | --- |
| 1 | **30,000 recoveries that end in one tick crash all 7 members** at a limit of 2 GiB, and again at each restart. Each kept its own copy of its shard's records. Without a limit, 20,179 took 2,980 MiB and stalled the log for 20 s. | 3b50f466. dc6971dd fixed it: the same data then needed 126 MiB. | As many deletions took 302 MiB. |
| 2 | **At 4,096 shards, a removed keystore reaches the rescue copy after 17 to 28 s**, not 3, because it follows every shard file and chunk. After its removal on 4 members, a kill at 10 s lost every key (2 of 2). So did the unit's stop of 45 s, when the 4 shared 8,000 IOPS. | 47cdf446 | With 173 shards, or a kill after the copy, the keys signed. |
| 3 | **After an outage, one tick moves all of 1.2 million pending deletions**, and stalls every control plane for over 3 s (2 of 2). In one run that made each next tick late too, with 5 s of `no_quorum` for changes, until the leader was killed. | 47cdf446, 459c4f36 | Without an outage no step took 1 s. |
| 4 | **The compaction after 42 missed epochs exceeds the 1,536 MiB of a node**: 2,215 MiB at 1.6 million keys, and 1,479 at 675,000. The heap stays flat, so these are probably mapped log pages. | 3b50f466, 47cdf446 | Before it, the peaks were 671 and 413 MiB. |

## 1. An hour of mixed load

Two groups with a refresh interval of 120 s took 1,065,807 requests of every kind in 61 minutes, beside 22 kills, 12 stops and 34 pauses of up to 3 members. Four processes per group were never restarted.
All 608,394 signatures verified, all 167,760 acknowledged keys signed at the end or gave their expected error, and every key's history was linearizable.

| one such process | minutes 0-10 | 20-30 | 50-60 |
| --- | --- | --- | --- |
| keys of its group | 5,026 | 27,572 | 75,018 |
| resident size, MiB | 113 | 151 | 214 |
| goroutines; descriptors | 179; 114 | 177; 113 | 170; 111 |
| chunks; one log file; audit log, MiB | 2; 2; 27 | 5; 5; 81 | 13; 10; 152 |

From minute 15 to the end, another's live heap grew from 38 to 82 MB, and its ECDSA pools from 7 to 30 MB. They had not levelled off.
With 4 intact members, 584 of 742,004 signatures were refused, most in the second minute, when the host withheld the most; so were 43 other requests. 159 requests ended late.
The known faults were a request ID that is reused in another group, and `no_quorum` for a revoked credential. One label's conflict also failed whole import calls, with 75 inputs.

## 2 and 3. 2.5 million wallets, and 4,096 shards

Real sign-ups with a label and a passkey filled a group in 32 minutes, beside 6 kills and pauses; 15,330 were refused and repeated. Its faults ran on 47cdf446, under 500 signatures and 25 sign-ups per second.
The other two groups had bulk keys and 100 signatures per second. They had about 4,000 shards in most phases, and 4,096 in the last ones.

| seconds until ready | 2.5 million wallets | shards of 16 keys | 4 million keys | limit |
| --- | --- | --- | --- | --- |
| killed leader; all 7 | 3.7-4.0; 4.0 | 1.2-1.5; 1.7 | 2.3-3.0; 2.4 | 10 |
| 120 s away | 7.6 | | | 60 |
| one wiped; with 2 kills of it and the leader | 96; 101 | 134 | 127-185 | 300 |
| three wiped | 115 | 120 | 258 | 300 |
| `node replace` | | 149 | 159 | |
| data removed under one running member | | 175 | 186 | |
| start from 4 rescue copies; from 7 | 25 | 62; 66-74 | 38; 53-73 | |
| highest resident size, MiB | 1,143 | 231 | 851 | 1,536 |

While 4 members ran, no signature of that load was refused. `key refresh` mostly failed with `unavailable` while a member was being repaired. Four rebuilt members alone made 40,000 signatures, and all 2.5 million labels matched.

On 459c4f36, 14 rounds at 4,096 shards and 12 at about 300 removed or moved the files of 4 to 7 running members at random times. Each stopped all members without a timeout, and killed them twice after their start. Every shard then signed.

## 4. Mass deletions and cancellations

100,000 deletions came due at once, and 50,000 recoveries within about a minute, while 100,000 other deletions and 50,000 recoveries were cancelled. The second run also killed the leader, and kept one member down.

| | 3b50f466 | 47cdf446 |
| --- | --- | --- |
| longest stall of the log, s | about 20 | under 3 |
| highest resident size, MiB | 2,989 | 561 |
| first deletion after its deadline, s | 103 | 42 |
| from then until all 7 disks had only zeros for those shares, s, at an interval of 180 s | 110 | 210 |

Every key ended in its expected state, no other key's share was erased, and each member's audit log had every line. Changes then took about 40 ms again.
In both runs, cancellations that queued for over a second held back the ticks for up to 75 s. Three runs that aimed at this did not repeat it; on 459c4f36 the excess gets `overloaded` instead.

## 5. Catch-up beside sign-ups

Two members missed 42 epochs, and returned beside about 1,100 sign-ups per second, which saturated the machine.

| keys; shards; retained log | seconds until ready | limit |
| --- | --- | --- |
| 500,000; 742; 399 MiB | 175, and 115 with a kill. The spare keys ran out during the first, which ended the sign-ups. | 600 |
| 1 million; 1,604; 604 MiB (47cdf446) | 564 with a kill, and 582, both at once | 600 |

A member applies its epochs only after it has reached the end of the log, which took 4.5 minutes in the second run. So 2.5 million wallets would probably miss the limit under such a load; that was not run.
No signature of the probe was refused, and the returned members then signed with only 2 others. When the spare keys ran out, over 1,024 rejections made fresh creations fail with `request_expired` and the advice to check the clocks.

## The fixes, tested again

Question: do the fixes of finds 2 and 3 hold at the sizes that showed them, and do 40 concurrent bulk creations on many groups all succeed without leaving a key unclaimed?
Each repeated case needs 8 idle cores, and the bulk creations need one machine per group or so.

Another model ran these, on 0db9d359 unless a figure names 1a36cb3c. The machines had 8 cores and one ext4 disk each, and differed in speed, so the times are rough.

### The rescue copy at 4,096 shards

One machine ran a group with shards of 16 keys and about 8,200 chunks, at 100 signatures per second. The directories were renamed and then removed, and the copies were polled every 50 ms.
After a restart, a listing had to contain 8,178 known keys, and half of them signed.

**On 0db9d359 the shares were early, but the logs were not.** They followed the chunks, which were synced in sequence. A keystore alone waited for the verification of all chunks.
1a36cb3c has the fixes 378d03b2 and 9ea939f1.

| seconds until the copy has | 0db9d359 | 1a36cb3c |
| --- | --- | --- |
| the keystore, if only that is removed on 4 members | 1.3-3.5; once over 3 on all 4 | 0.2-0.5 (9 runs) |
| the same, when they share 8,000 IOPS | 4.7 | 0.3 |
| the shares, if the data is removed too, on 4 or 7 | 1.0-5.8 | 1.4-7.0 |
| the logs in that case | 11-17, on 4 | 4-13 |
| shares; logs, when 4 share 8,000 IOPS | 9-10; 34-44 | 8; 28 |
| shares; logs, when 7 do | 14; over 45 | 15; over 45 |

| removal and stop | 0db9d359 | 1a36cb3c |
| --- | --- | --- |
| 4 keystores; kill after 3 s | every key lost in 1 of 6 runs | signs (2 of 2) |
| 4 keystores; kill after 10 s, or the unit's stop of 45 s at 8,000 IOPS | signs (3 of 3) | not run |
| keystores and data of 4; kill after 3 s | signs after `fleet recover` (1 run; 2 others, with 3 keystores, did not end) | **no keystore in any copy, so every key is lost** (1 run) |
| the same; kill after 10 s | halts until `fleet recover` (5 of 5) | signs (2 of 2), once with a single rescued log |
| keystores and data of 7; kill after 10 s | every key lost (2 of 2) | signs (2 of 2) |
| the same; the unit's stop at 8,000 IOPS | every key lost | **every key lost** (1 run) |

With 7 members, those copies had every share, but neither a log nor a signed snapshot, so `fleet recover` refused with any flags. No backup existed.
In 3 of the 5 halts, the other 3 members had been down during the last changes. In 2 of these, the recovery lost an acknowledged key and let a disabled key sign; the third asked for `--from-snapshots`.
With the kill after the logs, all 3 runs signed without an order. A restart from complete copies took 42 to 63 s, and 77 s at 8,000 IOPS.

So **the stated 3 s hold at this size only for a keystore alone.** Under a limit on IOPS the number of files decides, which concurrent syncs do not reduce. One archive would.

### The tick after an outage

Two groups with 1.2 million pending deletions were each paused 3 times for 45 s, and observed for 2 minutes after each pause (once for 1).
The cycle of find 3 did not occur: each pause gave exactly one step above 1 s per member, and the deadline moved once.
That step still took over 3 s, with 2 or 3 new terms. Changes and sign-ups waited for up to 7.9 s, and no request of the probe was refused.

### Concurrent bulk creations

40 groups ran on 28 machines, and 40 clients on 5 others. Each client ran `key create` once per scheme, and the groups' key counts were compared with the printed keys after each round.

| round | request IDs | keys | failed of 120 | seconds | unclaimed |
| --- | --- | --- | --- | --- | --- |
| healthy | yes | 3 million | 0 | 39 | 0 |
| healthy | no | 9 million | 0 | 69 | 0 |
| 8 clients per core | no | 1.44 million | 0 | 56 | 0 |
| one machine killed for 12 s, and two paused for 8 s | no | 4.8 million | 0 | 44 | 0 |
| 10 nodes on 2 cores | no | 3 million | 0 | 126 | 0 |
| the same, with two machines cut off for 12 s, and one paused for 8 s | yes | 3 million | **14** | 294 | 0 after a repetition |

In the last round some machines were saturated, and each saw about 20 to 80 changes of a leader. The failures, mostly `unavailable` or `no_quorum`, came up to 274 s after the start, although the faults had ended at 58 s.
Most named two groups. It was not run without the faults, so their part is unknown. With all cores, the repetition took 19 s and began with the same keys in the same order.

### Exhausted spare keys

With one member down, 150 and 1,500 sign-ups per second got `no_capacity` 34,056 times, and never `request_expired`. Creations succeeded within 4 s of its return. The earlier case had members that were catching up, and was not repeated; nor were the queued cancellations.
