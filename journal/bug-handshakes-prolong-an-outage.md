# Reconnecting clients prolong an outage

`TestHundredsOfClientsRecoverUnderLoad/400-kill` passes with its own seed, but 5 of 18 seeds refused 1 to 3 of about 2,700 requests just after the limit of 2 s.
Every change of the control plane shifts that test's random numbers, so it can fail without a change of the signing plane. The bug is open.

The 400 handshakes take 1.4 s of each restarted member's CPU. The requests behind them then drain at 40% of the capacity, which ends near 2 s.

| attempt | seeds with late refusals | p99 after 2 s |
| --- | --- | --- |
| as it is | 5 of 18 | 38 to 72 ms |
| a shedding queue holds 4 requests instead of 1 | 24 of 24 | 273 to 399 ms |
| shedding ends with half of the credits in use, rounded up | 17 of 18 | 353 to 487 ms |
| no fallback to a member, as an experiment | 3 of 12 | 27 to 61 ms |

The first guess was that light clients shed too early. The opposite holds: each request that is kept lengthens the backlog. So the fix must make a connection cheaper, for example by resuming TLS.
