# Members switch an epoch together

## Problem

With 44% packet loss on 3 members, the other 4 refused up to 9% of a light load. Each member accepts a certificate of 4 on its own evidence: a fifth vote, its peers' answers, or 2 s.
Beside lossy peers that evidence arrives seconds apart, so the 4 had different epochs for up to 2.7 s.

## Options

| option | verdict |
| --- | --- |
| A shorter wait for conflicting certificates | It weakens the check for forks, and only shortens the gap. |
| Forward certificates of 5 | It covers neither an early acceptance with 4 nor a lossy leader. |
| A second round in the log | Members with candidates of different positions wait for each other until a timeout. |
| Sign with both epochs for a while | It breaks P2. |
| **Keep the old shares until the 3 peers with the lowest delay have certified the record** | Chosen. It changes no log rule, and a model's review found no effect on P2 or P3: such a member is only late, by at most 5 s. |

The delay is a decaying peak of the heartbeats' round trips, so loss counts. A shard that waits is a pending update, and its member stays `current`.

Two versions failed. The first counted only `current` peers, but a peer that waits for a certificate reports `catching_up`; the real run still refused 15 of 2,700.
The second switched once all peers but one had certified, so that a corrupt near member delays nothing. At 30% loss that one was often a clean member, and 15 of 20 seeds had a gap above 0.3 s.
Now a single peer may keep the others waiting for 2.5 s, and for a tenth of the time.
That version landed with a fault, which an older test of a corrupt member found: those who waited for one late peer kept the old epoch while the others switched. So a member also follows any well-connected peer that has switched.
One corrupt near member can thus end every wait by claiming a switch, which gives the former behaviour.
`TestNearMemberThatClaimsASwitchSplitsNoEpoch` is expected to fail: beside 44% loss the 4 others differ for 1.6 s, and for at most 0.3 s without the false claim.
By reasoning, following only 2 peers would not suffice, because the corrupt member is also one of the 3 nearest whose certificates end the wait.

## Results

The longest time in which the 4 clean members differed, in 12 seeds of 90 s with TCP's retransmission delays and a refresh interval of 8 s:

| loss | before | after | epochs before | after |
| --- | --- | --- | --- | --- |
| 30% | | at most 10 ms | | 9 to 16 |
| 44% | 1.7 to 3.5 s | at most 10 ms | 1 to 13 | 1 to 11 |
| 60% | 2.0 to 4.0 s | at most 10 ms | 4 to 12 | 3 to 10 |

On real processes, the finder's script refused none of 2,700 requests, with a p99 of 26 ms.

**Cost.** One message delay per refresh, which acknowledgements behind the record share.

**Open.** Beside lossy members a refresh can take far longer than such a short interval, as the epochs show, before and after. The plan needs a fifth live member, however lossy, member keys rotate every 0.4 s at that interval, and an overdue shard causes elections.
