# One tick completed all due deletions and recoveries

A model's review found it by reading, and `BenchmarkLongestEntryOfMassDelays` showed it. The figures are the longest time for which one entry and its snapshot
occupy the control goroutine, with 102,400 delays in 100 full shards and no cached public key. Each is one run on 2 cores of a Xeon at 2.8 GHz. A member that is silent for 1 s counts as unreachable.

| case | before | after |
| --- | --- | --- |
| Deletions come due, and are erased | 4,569 ms | 298 ms |
| Recoveries start, and come due | 23,353 ms | 166 ms |
| An outage moves the deletions | 600 ms | 225 ms |
| Recoveries start, and an outage moves them | 21,583 ms | 45 ms |
| A lost log cancels the deletions | 9,818 ms | 3,382 ms |
| A lost log cancels the recoveries | 26,030 ms | 3,029 ms |

A model tester then showed on real processes of 3b50f466 that 30,000 due recoveries put all 7 members into a crash loop at 2 GiB, because each audit record kept its own copy of a shard.
The fixed code started on that data, completed all of them, and peaked at 126 MiB.

**Causes.** Each completed delay computes its key's ID for the audit log, and each erasure subtracts a public key: about 45 µs together.
Each recovery copied its shard's map in the two ticks after its start, and each cancelled delay copied its shard. The search for erasable slots was quadratic in a shard.

| option | verdict |
| --- | --- |
| Compute the audit lines in the background | The erasures and the copies would still grow without a bound. |
| Continue in the entries after the tick | A cancellation could be acknowledged in between, and lost with 4 logs. The next entry would then complete that deletion before the recovery order suspends it. |
| Defer the rest to an early tick, always from shard 0 | A second model's review showed that 128 deletions per second would starve the later shards. |
| **The same, from the first deferred shard** | Chosen. An early tick is an ordinary one, so withheld reports and suspensions protect a deferred key as before. |

**Cost.** It is a rule of format 6. 100,000 delays end over 25 s instead of in one stall of 5 to 23 s, and each can be cancelled until then.
A shard counts as 32 keys more, so keys that are spread over all shards take longer.

**Tests.** `groupstate/tickwork_test.go`, and `TestEarlyTicksCompleteTheDeferredDeletions` in the simulator. Three of the first failed without the bound, and the last without the early tick.
A wrong guess in that test: erasure still waits for the tick after the last deletion, which is no early one.

## A slow tick made the next one late

The same tester paused a group with 1.2 million pending deletions for 45 s. The next tick took over 3 s on all members. In one of two runs every later tick did too, until the leader was killed.
The period began after a tick was applied, so a slow one made the next count as an outage. It now begins before (`TestSlowTickDoesNotMakeTheNextOneLate`, which failed without that). The tester's case was not repeated.

## What stays open

An outage and a lost log still visit every pending delay in one entry, and the core of a snapshot has the suspended keys.
Bounding those needs deadlines that are relative to a clock of the group, and a list of cancellations that later ticks complete. Neither was tried.
