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

## Handshakes that yield to requests

A real listener now runs [4 handshakes per poll, newest first](bug-late-handshakes-give-no-quorum.md#the-fix). An experimental simulator with that order ran the 600 clients on 5 seeds. The limits are no refusal and a p99 of 100 ms.

| variant | refusals after 2 s | p99, ms |
| --- | --- | --- |
| the committed simulator, one seed | 74 | 258 |
| 4 per poll | 0 to 2 | 91 to 119 |
| 8 per poll | 0 to 2 | 107 to 143 |
| 4 per poll, and a client dials only up to 4 links at once, and the others within 2 s | 0 to 4 | 68 to 143 |
| the same with 5 links, and the others after 3 to 6 s | 0 to 3 | 116 to 145 |
| the same with 4 links | 55 to 98 | 816 to 907 |
| 4 per poll, and the policy learns of the busy alerts | 0 to 8 | 96 to 159 |

No variant passed on all seeds, so the issue stays open, and the simulator keeps its stricter order. The guess that the handshakes still limit the recovery was wrong: deferring half of them gains nothing.
The 3 members that never stopped are saturated for over 2 s by the backlog, since each early signature needs all of them. A fix must shed that backlog sooner.
