# ECDSA's windows across distance

## Problem

The target has 850 ECDSA requests per second on one group, with a member down and round trips of up to 66 ms. In virtual time, without CPU costs, one distant client signed 350 per second, and the rest was refused.
Three counts had been chosen on a local network.

| limit | at 66 ms | change | signed per second, with the changes above it |
| --- | --- | --- | --- |
| 32 credits per client | 480/s | A credit covers `1 + round trip / 30 ms` requests, at most 4. The client divides its demand by that. A single credit stays one. | 350 to 430 |
| 24 VOLEs from OT in flight per pair | 360/s | As many as 150 ms of demand use, and 2 per waiting session, up to 128. At the fleet's peak it stays 24. | 460; not run alone |
| 32 sessions per signer | 480/s | The same factor, by the round trip to the farthest member. | all 850 from the first second on, at the floor from the second or third |

With 300 clients and a region away, 860 of 2,550 requests were refused in 3 s before the last change, and none after it.
The ledger also charged each flow for 2 s after its last request. So 32 light clients with one overlap each left all others one credit, which ends tickets and hedges. An ECDSA signer now releases the charge with the client's last session.

**Failed:** deriving the sessions from their run time by Little's law. A signer cannot tell distance from a CPU queue that way. With a target of 250 ms, 8 of 8 seeds of 400 clients missed P9, with a p99 of 408 to 844 ms.
With either 150 or 250 ms, a client's window arrived in waves, between which the count fell back.

**What remains.** A burst from idle finds 4 VOLEs per pair if a member has been down for longer than the reserve. Its first second then takes 70 to 370 ms above the floor.

## The start of a partition

At a round trip of 150 ms, the signers' reports named the only working set after 750 ms, but each attempt still waited for its timeout, and queued ones for their turn.

| change | refused in a burst |
| --- | --- |
| before | 19 of 50 |
| Failed: leave a set at each report of a silent link | 26 of 50. The first reports cover only 4 members, so the requests spread over sets that cannot work, and filled the signers' slots. |
| Leave it 20 ms after the first report on all members | 0 of 50; 11 of 100; at 200 ms 22 of 50 |
| And start the OT setups after 100 ms of silence, instead of after the probes | 0 of 100; at 200 ms 0 of 50 |

At 300 ms a single request was still refused, for three reasons. The signers probed only after the coordinator's stall query, a round trip late; they now do so 320 ms into a stalled session.
Their timeout of 300 ms equalled the round trip; it is now 320. And the coordinator lost its wake-up 20 ms after a survey, if that was the attempt's first report. It now takes 1,560 ms.

The rest is a known limit. With the delays in force from the group's start, these requests of a burst of 250 missed their deadline:

| round trip | idle group | after 500 signatures, so with a reserve |
| --- | --- | --- |
| 66 ms | 0 | 0 |
| 110 ms | 64 | 0 |
| 300 ms | 249 | 249 |

Trying all 35 sets at once would save the search, for 35 times the work at every stall. OT setups for all 42 pairs at all times would save 2.5 round trips, and be renewed with each refresh. Neither was built.
