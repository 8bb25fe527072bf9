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
