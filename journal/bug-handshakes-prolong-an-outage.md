# Reconnecting clients prolong an outage

In `TestHundredsOfClientsRecoverUnderLoad/400-kill`, 5 of 18 seeds refused 1 to 3 of about 2,700 requests just after the limit of 2 s.
Every change of the control plane shifts that test's random numbers, and the start numbers made its own seed fail. It is fixed for 400 clients, and open for 600.

The 400 handshakes take 1.4 s of each restarted member's CPU. The requests behind them then drain at 40% of the capacity, which ends near 2 s.

| attempt | seeds with late refusals | p99 after 2 s |
| --- | --- | --- |
| before | 5 of 18 | 38 to 72 ms |
| a shedding queue holds 4 requests instead of 1 | 24 of 24 | 273 to 399 ms |
| shedding ends with half of the credits in use, rounded up | 17 of 18 | 353 to 487 ms |
| no fallback to a member, as an experiment | 3 of 12 | 27 to 61 ms |
| the interval of unanswered probes doubles from 100 to 400 ms | 1 of 40 | 6 to 49 ms |
| **the same, up to 200 ms** | 0 of 40 | 16 to 51 ms |

The first guess was that light clients shed too early. The opposite holds: each request that is kept lengthens the backlog. Counting the messages then showed that the busy members got 9,000 probes,
which cost each 160 ms. A limit of 400 ms failed two tests of members that return after lost probes. More clients need cheaper connections, for example by resuming TLS.

## Paced redials: built and reverted

A client with 3 connections needs one handshake, not four. In c205f835 it makes only those that complete its quorum, and the others one at a time, after pauses of up to 5 s that follow the last one's delay.

| refusals from 2 s after the restart | without | with |
| --- | --- | --- |
| simulator, 600 clients | 1,057 to 1,169 | 7 and 12 |
| simulator, 500 clients, 4 seeds | | 0 |
| real processes on 2 cores, 400 clients | 52, 497, 0 | 195, 252, 1 |
| on 3 cores, 1,000 clients | 201, 12, 15 | 12, 9, 22 |

No variant of about 15 passed with 600. Real nodes gain little, probably because their listeners already pace handshakes, which the simulator omits. And for up to 11 s a client has so few connections that
a second fault finds it without a quorum. So it was reverted. Resumption cannot help: a restarted member has no ticket key, and a resumed handshake still exchanges keys.
