# Many clients that sign through members multiply an overload

A model that tested the typed declines found this with `dilmun bench --interface member --clients 400`. It is open.

## How it showed

7 nodes on 2 cores got 1,200 ECDSA requests per second for 5 s, about 3 times their capacity. With the warm-up, that is 7,400 requests.

| build, clients | `Sign` calls that the nodes counted | signed of 6,500 | `no_quorum` |
| --- | --- | --- | --- |
| 13c1c1c5, 1 | 5,925 | 2,495 | 0 |
| 13c1c1c5, 400, in 3 runs | 35,753; 35,984; 18,996 | 302; 418; 149 | 4,345; 3,547; 5,905 |
| 3b50f466, 400 | 30,973 | 567 | 2,521 |

Other processes used the generator's cores, and it was seconds behind. So the number of calls is evidence, but the `no_quorum` answers may be the generator's.

## Cause

A call asks a further member every 300 ms while it has no answer, and a member's queue takes longer than that. `retry.Budget` pays for those attempts from an overdraft of 256 per client, which a client with a low rate never exhausts.
In `TestClientWithALowRateDoesNotMultiplyAnOverload`, which is expected to fail, 15 calls make 90 attempts. With prompt refusals they make 18. That this is also the cause in the runs above is an inference.

## Not tried

Leaving a member that ignores its probes is free now, so a late attempt on one that answers them could need the balance instead of the overdraft. That would delay calls behind a member that answers probes and stalls requests.
