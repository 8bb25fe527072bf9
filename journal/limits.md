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
