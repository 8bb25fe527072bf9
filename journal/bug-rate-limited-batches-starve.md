# A bulk creation failed under a low rate limit

A model found this. With a limit of 1 request per second on 3 idle groups, a creation of 1,000 keys ended with `rate_limited` after its first batch.
A batch needs tokens on several members at once, and the 6 parallel batches took them from each other until none had succeeded for 20 s.

Batches that got `rate_limited` then continued one at a time. `TestRateLimitedBatchesDoNotStarveEachOther` failed before the fix. The model's case succeeded in 3 of 3 runs, but takes 80 to 110 s.

Concurrent calls of one credential still starved each other: at a limit of 1 per second, 1 or 2 of 6 creations of 80 keys ended with `rate_limited`.

**A failed attempt.** Another model gave each `rate_limited` batch a random backoff of up to 6 s. In the finder's script, 3 of 6 creations failed with it and 3 of 6 without it, in one run each.
By reading, the tokens go to the repetitions within each attempt, which ask the members that have answered again. A lock per client cannot help, because the script's calls are separate processes.
Charging a repeated statement only once would let a credential exceed its limit. No fix is complete: at 1 request per second, one of 21 callers waits for longer than the 20 s after which a creation must end.

**Charging a creation once** helps, and is kept. A batch took about 7 tokens per node, because each member that the client asks sends its own copies. Further copies of a statement now count as queries,
so a credential can repeat one creation 28 times as often as its limit, without any effect (`TestCopiesOfACreationTakeOneToken`). These runs had 3 groups in one process, and 6 calls.

| variant | keys per call | failed calls | duration |
| --- | --- | --- | --- |
| before | 42 | 1 of 6 | 112 s |
| up to 16 creations wait for their tokens | 42 | 3 of the 4 that ended | over 150 s |
| charged once | 42 | 0 of 36 | 46 to 66 s |
| charged once | 80 | 2 of 24, with `no_quorum` at their first batch | 57 to 82 s |
| charged once, and up to 12 wait | 80 | 7 of 36 | 62 to 87 s |

Waiting makes members late, so the client asks more of them. A first batch is not repeated after its 35 s.

## The fix

The cause was that a batch needed tokens on up to 18 nodes: 4 at its home, and up to 7 in each other group on its route. Now only a node that proposes an undecided step takes one.
The SDK's lock is deleted. The 6 calls of 80 keys, without failures in any row:

| change | duration |
| --- | --- |
| before | 41 s |
| A new round skips the members that already agree. | 33 s |
| Only a proposal takes a token. | 13, 20 and 27 s |
| The bucket of queries has at least 256 per second. | 3.8, 4.4 and 4.7 s |

The last row was a surprise. While one member waits for a token, the client asks the other 6, and each follows the routes again: 18 batches made 8,000 calls, and 20,000 more were refused.
The price is that a credential can start up to 7 times its limit in creations per group, where it was 7/4.
