# An idle group refused bursts (bug 4.5)

Models that did not write the code found four cases on real processes.

| case | cause | fix | test that failed before |
| --- | --- | --- | --- |
| A burst through members | The coordinator extrapolated one attempt's latency, and shed a backlog above a quarter of the timeout. | Requests that follow a light load, and arrive within 0.8 s, are a burst. Only their deadlines and the queue's size refuse them. | `TestMemberRefusesNoBurstThatItsGroupCanSignInTime` |
| A new client's first burst | It went through members until 4 direct connections existed, at 4 times the cost. | From the second signature on, a request waits for the first dials, for up to a quarter of its timeout. | `TestSecondSignatureWaitsForTheDirectConnections` |
| A burst on one gRPC connection | The node refused once the socket had unread data for 100 ms. | In a burst the limit is 0.8 s. That delay counts toward the request's timeout. | Only the finder's script. `TestOnlyRequestsAfterALightLoadAreABurst` covers the rule. |
| Every request of one size | A read that filled its buffer left the backlog's time set while the socket was idle. | A read that finds no data clears it. | `TestIdleSocketHasNoBacklogAfterAReadThatFillsItsBuffer` |

**Wrong guesses.** Taking the first 0.4 or 0.8 s of every backlog for a burst failed the cases in which naive clients recover from a kill, a partition or a pause.
So a burst must follow a light load: at most 64 Schnorr or 8 ECDSA requests per second on that coordinator. What reaches a member after its own pause looks the same, so a late timer now tells it of the pause.

Exempting a light flow's own backlog failed the recovery of 400 clients from a kill in 6 of 6 seeds, so a burst must also exceed the light rate.

**Cost.** Overload that begins on an idle group is shed up to 0.8 s later.

The member script's bursts of 2,048 Ed25519 requests need about 0.8 s with the nodes and the client on 4 cores. There 12 of 4,096 were still refused, after 0.78 s; on 2 saturated cores, half of them.

**A burst on top of a heavier load** was still shed. Requests are now also a burst if they arrive over twice as fast as the flow's recent signatures, and the flow has had no refusal for one timeout, so that retries do not count.
`TestMemberRefusesNoBurstOnTopOfASteadyLoad` failed before. The load scenarios and 40 random load seeds pass. The cost is that a surge on a steady load is shed up to 0.8 s later too.
On real processes, 6 of 6 such bursts on one gRPC connection lost 24 to 81% before, and 1 of 6 did after: the node's read delay refused it before the coordinator had seen enough of it.

**A burst that takes over 0.8 s to arrive.** Counting any 2,048 requests within one timeout as a burst failed 3 cases in which naive clients recover, with a p99 of up to 453 ms.
So after 0.8 s they count only if they arrive fast enough to reach that size within one timeout. `TestMemberRefusesNoBurstThatArrivesSlowly` failed before, and the load scenarios pass.
The cost is that a surge of 1,240 to 2,560 Schnorr requests per second on one coordinator is shed up to 0.85 s later. Slower bursts are still shed, as `TestMemberRefusesNoSmallerBurstThatArrivesSlowly` shows.
