# Keeping the refresh interval under faults

The independent check found epochs of up to 13.4 s at an interval of 10 s, in two situations with different causes.

## Members that restart in a loop

The simulator reproduced it with 8 shards, and 3 members, the leader among them, that are killed for up to 0.7 s at a time.
A killed member counts as reachable for 1 s, and each restart renews that second. So every wait for "the reachable members" ran to its timeout.

| cause | change |
| --- | --- |
| A participant that restarted stalled a round for up to 2 s, and was invited again, because its refusal named no suspect. | A new boot ID ends the attempt and makes the member a suspect. |
| Requested refreshes invite suspects too. | While a shard is overdue, a member that returned in the last 10 s is not invited. |
| A restarted member campaigns after 0.25 s and the others after 1 s, so it won, and was killed again. | Its pre-votes are ignored for those 10 s. |
| With only 4 signatures, each entry waited 2 s for the conflict check of a member that sent a heartbeat and died. | The 2 s count per peer instead of per entry. |

The second and third rule apply only while 4 other members are live. The fourth keeps the argument of the check: any vote, check or reply
restores the wait, so a member that has asked about a conflicting certificate is awaited in turn.

Oldest share in s, as mean / maximum of 20 seeds, with a refresh request before each kill:

| uptime between kills | 8cd1a26 | second and third rule | and the first |
| --- | --- | --- | --- |
| up to 60 ms | 14.0 / 21.1 | 8.4 / 9.2 | 7.1 / 8.8 |
| up to 0.5 s | 8.6 / 12.9 | 7.2 / 8.9 | 6.4 / 7.4 |
| up to 1 s, and flushes of up to 30 ms | 9.8 / 13.6 | 7.4 / 8.6 | 6.8 / 8.6 |
| up to 3 s | 6.1 / 6.9 | 5.9 / 6.5 | 5.8 / 6.4 |

Random kills never showed the need for the fourth rule, and a first regression test with random kills passed on the old code. The test now kills at a
chosen message. Its three cases fail on 8cd1a26, and one of them still failed with three rules.

Not built: treating a closed connection as unreachable at once. It would shorten all waits after a kill, but none after a pause or a
power loss, and connections also close at each rotation of a member key.

## Many shards

On 7 machines of 2 cores with two nodes each, 66 shards per group took 8 to 12 s per cycle, also before the first fault. The first guess was slow
detection of a silent leader. But an exchange started only after the previous record had been applied, and both waited for clients' entries of
about 30 ms each, so one shard took 120 to 170 ms. Waits for ECDSA setups were also allowed up to an age of 7.5 s, which left half of the slack for faults.

| option | result |
| --- | --- |
| Start the next exchange when the record is proposed, while a shard is overdue | Chosen. In the simulator, 24 shards at a round trip of 90 ms take 7.4 s per cycle instead of 12.0 s. |
| Always overlap | Rejected: an offer for the next shard voids the ECDSA setups that were prepared for the proposed one. |
| Stop waiting for setups once a shard is overdue (5.5 s of 10) | Chosen. It removes a threshold. Its gain was not measured alone. |
| Several records per entry | Not built: it changes the log format, and at the default interval even 4,096 shards have 2.6 s each. |

The same workload and faults on the same machines then had no violation of P7 (56179b2), after 1,859 before. `refresh_overdue` appeared in 903 status
answers instead of 5,031; that run includes outages without a quorum.

## Commands between records

A second run on those machines (6db52b9) had 10 violations, with ages of up to 10.5 s. The epochs in its signatures show cycles of 8 to 10 s
throughout the last two minutes, in both groups. So a shard was always overdue: the overlap was on, waits for ECDSA setups were off,
and the backlog gap of 9 ms was no limit. One shard still took about 135 ms. Each group also logged about 12 client commands per second, with a latency
of 36 ms at the 10th percentile and 90 ms at the median. That suggests a log that always had an entry in flight, for which each finished record waited.
The logs have no timings of single exchanges, so this cause is inferred.

Now, while a shard is overdue, commands wait for the running exchange and share the entry of its record. They stop waiting when the
exchange is 250 ms old, or when a tick needs an entry anyway.

Simulator, one seed, 66 shards, an interval of 10 s, a command every 80 ms for 21 s. Each cell is before / after:

| one-way latency, flush delay | oldest share at the end, s | its maximum, s | median command, ms |
| --- | --- | --- | --- |
| 20 ms, up to 1 ms | 11.0 / 8.7 | 12.7 / 11.0 | 158 / 175 |
| 10 ms, up to 16 ms | 9.4 / 8.0 | 11.1 / 10.3 | 124 / 140 |
| 1 ms, up to 32 ms | 8.3 / 7.7 | 9.9 / 9.8 | 94 / 121 |

The delays begin at once, and the maximum probably comes from the first cycle, which has no overlap until a shard is overdue. The simulator does not charge
CPU or disk time per entry, so it omits the gain from fewer entries. The run on separate machines was not repeated for this record.

The cycle was then bounded by the 3 rounds of one exchange per shard, and a third run on those machines still had ages above 11 s.

## Concurrent exchanges

While a shard is overdue, the leader now runs up to 8 exchanges, and starts them whatever the log has in flight. The deferral of commands is removed.

| option | result |
| --- | --- |
| Several records per entry | Not built: it changes the log format and every reader of a record. |
| One entry per record, proposed together | Chosen. Records of different shards are independent, and one certificate covers a run of entries. |
| Concurrency at all times | Not built: an offer for a second shard voids the ECDSA setups of the first. |

A waiting rotation stops new exchanges until the running ones have ended, so neither starves the other. One failure ends all exchanges,
because concurrent failures would each advance the search for a suspect, and could step over the culprit for good.

Simulator, one seed (`TestRefreshKeepsItsIntervalWith66ShardsAndCommands`): a one-way latency of 20 ms, flushes of up to 16 ms, and a command every 80 ms.

| exchanges at once | 5de5922 | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| oldest share, s | 14.3 | 16.2 | 11.1 | 8.5 | 7.2 |

Real processes: 7 nodes of the release build, each pinned to one core, 66 shards and an interval of 10 s. A user-space delay line held each packet for 20 ms.
`dilmun bench --rate 60 --create-rate 12 --duration 35s` ran alternately on both. Other jobs kept the machine's 32 cores at a load of 50 to 100.

| | oldest share, s | Ed25519 p99, ms | ECDSA p99, ms | creation p50, ms |
| --- | --- | --- | --- | --- |
| 5de5922 | 14.4, 15.1, 14.2 | 86, 88, 86 | 522, 528, 414 | 358, 365, 352 |
| 8616dd8 | 6.4, 6.4, 6.3 | 132, 150, 141 | 614, 643, 578 | 356, 362, 387 |

No request was refused or answered wrongly. The tails are longer, probably because the one core now refreshes more than twice as many shards; that was not isolated.
Without the delay and at a load of 145, one run with 4 exchanges at once reached 14.8 s: concurrency hides round trips, not a lack of CPU or disk time.
The independent check on separate machines was not repeated for this record.

## The resulting schedule

The leader refreshes the oldest shard at an even pace that covers all shards in 75% of the interval,
or in less of one below 20 s. A shard is **overdue** once it is late by 5% of the interval. Only then do up to 8 exchanges run at once.
An exchange takes 3 round trips and 2 writes of the shard file.
Overdue and repaired shards go at up to 8 times that pace, and requested ones as soon as they can heal. A failing shard
is skipped with backoff. A refresh that leaves out a live member is repeated after 10 s. If a leader keeps leaving out a member, an overdue shard or a
rotation, the others raise an alert and elect another.

A member is **unstable** for 10 s after it returns from a restart or a silence. While 4 others are live, it is not elected,
and it is not invited while a shard is overdue. So members that keep restarting do not delay the refresh.
