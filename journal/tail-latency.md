# Tracing the misses of the p99

## Problem

The [signing policy](signing-policy.md#on-separate-machines) left five misses, none of them traced: light ECDSA clients, clients with one request per minute, a first burst, a region that is cut off,
and a Schnorr p99 above the network's own on one network. Each was one run of 12 to 40 s.

## Method

A temporary build logged each request of a client: its attempts, their signers, tickets and tokens, and the time of each reply. It ran first in 3 network namespaces joined by a delaying tunnel,
and then on separate machines. In the traces below, times are in ms from the request, `a3` is seat 3's reply to attempt a, and seats 0 to 2 are in the client's region, 3 and 4 are 14 ms away, and 5 and 6 are 66 ms away.

## ECDSA across regions

Every ECDSA request above 28 ms, without a stall of the machine, lacked a ticket or a token. At 1 per second that was 206 of 729 attempts, and at 5 per second 64 of 435.

```text
33.1  start [1 2 3 4], 0 tickets, 0 tokens;  a3 accepted 16.6;  a1 signed 17.9;  a3 signed 32.2
33.9  start [0 1 2 4], 4 tickets, 10 tokens; a4 accepted 16.7;  a0 signed 16.7;  a4 signed 32.9
```

There were three causes. Offers came only with a session's reply, so the first two requests had none, nor any after 5 idle minutes. Two overlapping requests needed two. And the load of the first moved the
second to another set, as did a little jitter, for whose pairs the client had no tokens.

| option | verdict |
| --- | --- |
| A longer warm-up | A wallet's backend at 1 per minute is never warm. |
| Two offers in each reply | No help for the first request. |
| Offers with each connection | The signer does not know the client's set, so it would reserve VOLEs for 42 pairs instead of 12, also on one network. |
| **The client requests 2 spare offers for one set, if that is 5 ms or more away** | Chosen. Without it the first request takes 30 ms of virtual time instead of 16. It replaced the rule and the constant of 5 idle minutes. |
| **It keeps that set while a passing delay is below its round trip** | Chosen. Without it the second of two overlapping requests takes 30 ms. A longer round trip still moves it, so it returns from the far region. |

`TestFirstAndOverlappingECDSARequestsTakeTheNearestRoundTrip` fails without either. On one network a message delay is not worth 24 VOLEs per client, which
`TestNearClientReservesNoVOLEsBeforeItSigns` holds. A first version kept the set on one network too, and failed two tests that need a second request to leave loaded signers.

**Model review, before it was built.** It found no new attack on the key: the argument of `docs/ecdsa.md` already lets a coordinator hold and choose among any number of tickets. It set these conditions:

| condition | result |
| --- | --- |
| A credential without the role `sign` cannot drain the reserve. | It cannot open a direct connection, which the server's tests check. Members cannot send the request. |
| Idle clients cannot force OT. | The review asked for tokens that return to the stock. They cannot, because the token could still spend the sender's half. Instead a signer issues spare ones only above 16 VOLEs, and only while the helpers replace them: `TestSpareTicketsLeaveTheStockToSessions`. |
| An invalid set is an error. | `TestRequestForTicketsWithAnInvalidSetIsMalformed` |

**What remains.** These take two round trips: a request in the first second after a client connects; a light client's first with other signers while a member is away, when no spare offers are issued; and one
whose shard was refreshed since its ticket was issued. The last has a probability of the ticket's age over the refresh interval: 0.4% after a minute and 1% after 2.4 minutes, by default. Renewing every client's offers at each refresh would cost about 1.2 s of CPU per
refresh with 400 clients, by estimate, and was not built.

### Results

`regions.sh` with rows of 20 s after 3 s of warm-up, shortly before commit 27b0cf5. Two groups of 7 machines of 3 cores each had a client machine of 6 cores, and ran the versions alternately.
Two more client machines ran the row of 1 per minute meanwhile, for 5 minutes, against 4 further clusters on the same servers. Cells are p99 in ms. Nothing was refused or invalid.

| load | samples of ECDSA per run | Schnorr, 5de5922 | Schnorr | ECDSA, 5de5922 | ECDSA |
| --- | --- | --- | --- | --- | --- |
| 250/s | 1,500 | 16.1, 17.4, 20.1 | 16.3, 17.2, 18.3 | 24, 29, 50 | 21.4, 20.9, 26.6 |
| 5/s | 600 | 40, 52, 62 | 16.3, 18.4, 16.5 | 89, 86, 84 | 20.5, 21.8, 20.9 |
| 1/s | 600 | 68, 68, 68 | 16.6, 19.3, 16.0 | 123, 122, 127 | 21.2, 22.5, 21.6 |
| 1 per minute | 700 | 75 | 17.4, 16.9, **25.3** | 138 | 21.5, 22.1, **28.5** |

The bold run shared its client machine with the 480 clients of 5de5922. Its nearest reply, from the same region, had a p99 of 10.7 ms against 2.8 ms in another run,
and 170 of its 174 Schnorr requests above 20 ms had one attempt that started at once. So the time was lost on that machine or its path, not in a further round trip.

## Bursts

100 Schnorr requests on one key, the slowest of each burst, in ms:

| client | first burst | later ones |
| --- | --- | --- |
| 5de5922, alone | 140, 142, 145 | 23 to 84 |
| alone | **48, 50, 48** | 21 to 28 in 27 bursts |
| `SignBatch`, among 100 clients with 1 request/s | **66, 53, 46** | 25 to 42 in 8 bursts, and **53** |
| single calls, among those clients | **72, 71, 67** | 32 to 40 in 3 bursts, and **51 to 77** in 6 |

```text
first burst, alone     request 40: nonces at 16.6, signed at 33.5;   request 94: nonces at 31.5, signed at 47.1
the same, variant      request 32: nonces at 16.7, signed at 33.0;   request 64: nonces at 18.2, signed at 46.4
single calls, shared   request 314: credit at 14.5, signed at 35.7;  request 404: credit at 29.0, signed at 51.9
```

A first burst needs one round trip for nonces and one to sign. About half of its requests take a third. The variant requested nonces in doubling batches, in 6 messages instead of 90: most nonces then came in time, but the
starts took the third round trip instead (49 to 62 ms in 6 runs), so it was dropped. That fits TCP's congestion window, which begins at 10 packets however small they are, and has grown by the second burst; no packet capture confirmed it.
Writing a burst's starts together would help with large packets. With packets of 1,500 bytes, 100 starts exceed the first window anyway.

Among other clients a light one has 3 credits. Single calls show their demand only with the second round trip, and so wait two for credits. `SignBatch` announces it. Letting a request exceed its credits to carry the demand
would be one more rule in admission, for a case that the API already covers, and was not built. ECDSA bursts took 78 to 133 ms, against 160 to 266.

## A region that is cut off

One client at 250/s for 15 s, alternately, with no reserve to speak of, so on OT. At first the targets of 76 and 90 ms were missed:

| p99, ms | 5de5922 | 27b0cf5 |
| --- | --- | --- |
| Schnorr | 77, 70, 85 | **81, 76.3, 84** |
| ECDSA | 134, 109, 135 | **141, 134, 121** |

```text
ECDSA    134.3  start [0 1 2 5], 3 tickets, 9 tokens;   a5 accepted 67.1;  a0 signed 70.3;  a5 signed 134.3
ECDSA    134.8  start [0 1 2 5], 4 tickets, 10 tokens;  a5 accepted 69.2;  a0 signed 69.9;  a5 signed 134.8
Schnorr   86.5  start [0 1 2 5];  a0, a1, a2 signed by 2.6;  a5 signed 86.5
```

Of about 1,085 ECDSA requests per run, 34, 16 and 12 lacked a ticket or a token, and took two round trips. They came in clusters: when more overlapped than before, when the client had just moved from one far member to the other, and when a signer's
stock from OT was empty as it issued tokens.
The slow Schnorr requests had one attempt, whose far reply was 10 to 20 ms late, mostly within a few half seconds of each run. The first guesses were OT and the machines, and both were wrong.

### BBR

The next runs also sampled `ss -ti` 10 times per second, and sent a TCP and a UDP echo to each far machine every 4 ms. The slow requests began about 10 s after the client had connected.

```text
client to seat 5:  bbr cwnd:4 unacked:4 notsent:2865
111.2  start [0 1 2 5];  a0, a1, a2 signed by 3.1;  hedge at 101.3;  a5 signed 110.9
```

These machines use BBR. When it has seen no lower round trip for 10 s, it measures one with a window of 4 packets, for 200 ms and a round trip. It counts packets, however small, and 250 messages per second over 66 ms need 16.
So messages waited in the sender's socket. In the two sampled runs, all 56 Schnorr requests above 76 ms started within 250 ms of such a sample, as did 9 and 13% of all requests. The p99 of the others was 70.0 and 68.3 ms.
No sample showed a retransmission. The UDP echoes had a p99 of 65 to 71 ms, and half of the TCP echoes, which run none of our code, had 106. The same delays made the client change its ECDSA signers, and lose its tickets.

| option | Schnorr p99 | ECDSA p99 | later Schnorr bursts, all regions up |
| --- | --- | --- | --- |
| BBR | 74, 82, 79, 84; 74, 72 | 138, 111, 131, 131; 134, 133 | 24 to 41 |
| CUBIC on every connection | 74, 74, 69, 69 | **136**, 78, **133**, 72 | **36 to 47** |
| CUBIC from a round trip of 25 ms (05932d6) | 68, 68, 68, 70, 69, 70 | 73, 72, 72, 80, 81, 75 | 22 to 28 |
| **and a stable ticket set (46f5a21)** | 69, 68, 68, 68, 67, 68 | 74, 72, 71, 74, 72, 72 | 21 to 25 |

Cells are ms, of runs of 15 s on two groups. Each row had other machines, except that the figures after the semicolons, and that row's bursts, alternated with the second row. Nothing was refused or invalid.
The traces of the second row were lost, so **its two runs above 130 ms are unexplained**. Both were the first after the cut, on groups that had signed only bursts. The last row's first runs repeated that, and had 74 ms.

CUBIC everywhere cost each later burst about a round trip. That fits Linux's reset of the window after an idle time, which BBR omits, and which no socket option disables. So BBR stays on short paths, where its delay is short too.
A client that sends much more than 250 requests per second over 14 ms should still meet it; that was not measured. Advice to change the host's setting would have left the default wrong. Without a privilege a process may get only Reno, which was not measured either.

### One stall moved many requests

```text
3.7 s  [0 1 2 5], 3 tickets;   3.8 s  [0 2 5 6];   3.9 s  [0 1 2 5];   4.0 s  [0 2 5 6];   4.0 s  [0 1 2 5], 3 tickets;   4.1 s  [0 1 2 5], 4 more that lack some
```

A signer that is a few ms late counts as silent until its next message, and a request in between takes another set. Its success made that set the preferred one, until a request of the first set finished. So each such request moved more, a round trip later.
Now a success moves the preference only if the next request would leave the present set anyway. That corrects the rule that keeps a set, and adds no constant. `TestBusyClientReturnsToItsTicketsAfterADistantSignerStalls` fails without it.
The 6 runs before it had one such change, which slowed 6 requests. The 6 with it had three, which slowed 1, 2 and 1.

**Spare offers for busy clients were not built.** With a fixed set, 0 or 1 of 1,086 requests per run lacked a ticket because more overlapped than before. In virtual time, 12 s at 75 per second had 0 or 1 such request, with and without a reserve.

## TypeScript

Go and TypeScript each sent 75 Schnorr and 75 ECDSA requests per second at once, with all regions up, as `agent.sh` does. Cells are the p99 in ms of Go, and TypeScript's difference.

| runs | Schnorr | ECDSA |
| --- | --- | --- |
| 12 s after 2 s of warm-up, 05932d6 | 18.6 +1.0, 18.2 +0.5, 17.8 +1.4, 19.1 **+3.1** | 24.2 **+2.9**, 29.4 **+14.6**, 22.1 **+7.4**, 26.1 **+24.3** |
| 30 s after 3 s, 46f5a21 | 21.4 +1.2, 19.3 +0.6, 20.4 +0.8, 18.4 +1.6 | 32.3 -2.4, 31.2 -1.8, 26.5 +0.6, 27.8 +0.6 |

The first row has no traces, and 9 requests decide each p99. A request without tickets takes 30 to 52 ms, so ten of those would explain it; whether the stable set or the longer run closed the gap is not known.
In the second row, Node.js and the pipe added 1.1 to 1.7 ms to the agent's own p99. Go's p99 is above that of the other rows, at twice the ECDSA rate of the busy one; the slow requests that were read mostly had all tickets, and late replies from near signers too.
On one busy machine TypeScript was 1.4 to 9.9 ms slower. The bursts of these runs came after only 1 s of ECDSA load on their groups, and the first of each took 239 to 340 ms.

## One network

28 nodes on 14 machines of 3 cores, 300,000 keys, a refresh interval of 20 minutes, and 1,400 Schnorr requests/s from 4 generators.

**400 clients stalled every 10 s.** Their p99 was 13 to 56 ms in 6 runs whose floor was 9 to 14, and the slow requests fell into the same half second on every generator. The first guess, the generators' garbage collector, was wrong: it stayed with `GOGC=off`.
The nodes' counters showed a refresh of every group at those times. Each member then sent 4 messages to each client at once, 45,000 in all. With announcements to 10 clients per 100 ms (8369aab), those stalls were gone.
A light client also sent 7 probes with most requests. It no longer probes the 4 signers, whose replies measure the same. One pair of runs gave 17.3 and 12.9 ms, which is within the noise.

**From 4 clients the p99 is about the floor, and no policy moved it reliably.** Cells are the p99 over the floor of the same run, for 15 or 20 s.

| variant | ratios | hedges |
| --- | --- | --- |
| as built: a hedge after 4 deviations, a tolerance of a quarter | 1.24, 1.22, 1.05, 1.08, 0.95, 1.22, 1.06, 0.94, 1.27, 1.02, 1.18 | 1.4 to 1.9% |
| 2 deviations | 1.01, 1.07, 1.03, 1.09 | 4% |
| 1 deviation, 3 of them with a tolerance of a tenth | 1.04, 1.06, 1.03, 1.27 | 8% |
| no tolerance | 1.08, 0.89, 0.93 | 2% |
| 2 deviations and no tolerance | 0.99, 0.98, 0.98, 1.16, 1.16, 0.87, 0.74 | 4% |
| 2 deviations, and a tolerance of a quarter of the round trip alone | 1.22, 1.37, 1.19 | 2 to 3% |

No tolerance looks best, by about a tenth. But a tolerance of a sixteenth already failed `TestSlowSignerIsAvoidedAndRecovers`, because a member that has recovered stays unused. The last variant kept that test. It ran alternately with the last three runs of the first row,
and gained nothing, also on the quiet generators alone (a mean of 0.93 for both). It was dropped. With it, 400 clients had ratios of 1.47, 1.63 and 1.42.

```text
7.5   start [0 2 3 4];  a3, a4, a0 signed by 2.1;  hedge at 4.7;  signed at 7.4
15.3  start [2 3 4 5];  a2 13.3, a5 13.3, a4 13.6, a3 15.0
```

The traces show two kinds of tail. In the first, one signer is late. A hedge then ends at its delay plus a round trip, which is about the floor. In the second, all replies are late together, because the generator's own machine has stalled, and no choice of signers helps.
In the 9 runs of the last variant and its control, 63 to 99% of the slowest 1% came from one of the 4 generators. And 49 to 99% of them overlapped with an echo from that machine, in another process, that took twice the median; 5 to 24% of all requests did.
A signature also needs 0.2 to 0.5 ms more than an echo. And the floor's probe waits for each answer, so it samples a stall once: sent in an open loop like the load, its p99 in those runs was up to 32% higher.

### Results

Commit 27b0cf5 and then 5de5922, on a second set of machines, for 20 s per run. The generators of 400 clients ran with `GOGC=off`, because 100 clients share each heap. **The target is missed in 5 of 6 runs.**

| clients | version | p50, ms | p99, ms | floor | floor in an open loop |
| --- | --- | --- | --- | --- | --- |
| 4 | 5de5922 | 2.8, 2.8, 3.0 | 7.4, 6.9, 12.1 | 7.4, 6.7, 9.8 | |
| 4 | now | 2.4, 2.8, 2.5 | 6.4, **8.6, 5.9** | 6.8, 6.7, 4.8 | 7.1, 7.8, 5.2 |
| 400 | 5de5922 | 4.3, 5.1, 4.7 | 15.7, 26.0, 23.0 | 10.1, 14.5, 14.4 | |
| 400 | now | 3.6, 3.2, 3.4 | **19.7, 10.2, 11.1** | 12.4, 6.2, 7.1 | 15.7, 7.3, 8.2 |

With 400 clients, 79 to 99% of the slowest 1% overlapped with a slow echo from the same machine, and at most 7% had waited for nonces or been retried. The generator alone was 2 to 3.5 ms late at its p99.
Each of them has 2,800 direct connections, nearly all idle, and each of those pings once per second: 8 pings per signature. Fewer pings are untried, and would lower the floor too.
A p99 below the floor needs a tail that belongs to single servers. Here most of it belongs to the client's machine.

### Longer runs and faults

Commit 46f5a21 ran each of its rows in `docs/performance.md` once, on one fleet with a refresh interval of 20 minutes. No signature was invalid.
In 3 minutes at the peak, the roster versions of the 4 groups rose by 22 or 23, so each member key was replaced about 3 times, and nothing was refused.

| p99, ms | floor | in an open loop | Schnorr | ECDSA | at 14a8158: floor, Schnorr, ECDSA |
| --- | --- | --- | --- | --- | --- |
| two nodes down | 7.5 | 8.5 | 10.5 | 15.0 | 9.9, 12.8, 19.2 |
| peak | 8.5 | 14.5 | 15.8 | 19.6 | 11.2, 11.8, 17.0 |
| without the fourth generator | 7.1 | | 9.3 | 13.4 | |
| 3 times the peak | 17.8 | 27.1 | 46.3 | 70.7 | 20.0, 22.3, 35.8 |
| without the fourth generator | 10.2 | | 21.1 | 45.8 | |
| a zone killed, 12 s into 40 | 7.6 | 8.3 | 10.5 | 17.2 | 12.1, 11.4, 16.8 |

The fourth generator's own echoes had a p99 of 25 ms at the peak, against 7 to 9 on the others, and of 37 against 9 to 15 at 3 times the peak. The first of the two nodes was killed before any load, so its group ran on OT; the second group's reserve began to end in the run.

**At 3 times the peak, 44 ECDSA requests were refused as `overloaded`**, all in one second and on two generators, whose first refusals name group 3, the busiest. Every server's echo had a p99 below 11 ms over the run. It was [the second in which the member keys were replaced](#refusals-while-member-keys-are-replaced).
The run at 14a8158 refused none, with a refresh interval of 4 hours. The servers sent 330 Mbit/s at 3 times the peak, and 216 with a zone killed. An earlier run of 20 s at the peak, at 27b0cf5, had a floor of 5.6, and 6.8 and 9.7 ms.

### Did the p99 regress?

That table suggested so, but its two commits ran on different machines. The suspects were the hosts, the [processor count](cpu-per-signature.md#the-processor-count) of a286306, the deleted vector paths, and computing tweaked public keys at their first use.
**On the same machines no regression showed, and neither variant of the processor count was clearly better, so the code stays.**

Four release builds took turns on 14 machines of 3 cores and 4 generators of 4, all with AVX-512. A is fae6cb3, B is A with a286306 reverted, and C is A without the adaptation of `GOMAXPROCS`. They shared one fleet of 300,000 keys.
D is 14a8158, which predates the other suspects, with its own generator and an equal fleet. The refresh interval was 20 minutes. Each turn restarted all nodes, and ran 20 s at the peak and 20 s at 3 times the peak, after 6 and 3 s of warm-up.
The order was ABCD, BDAC, DCBA, with one seed per round. Cells are the three rounds, in ms. Schnorr is the worse of its two schemes, and CPU time is that of all nodes per signature. No signature was invalid.

| peak | floor | Schnorr p99 | ECDSA p99 | CPU time | refused |
| --- | --- | --- | --- | --- | --- |
| A | 8.6, 6.3, 21.0 | 10.4, 7.6, 31.2 | 14.1, 12.0, 36.4 | 2.48, 2.61, 2.84 | 0 |
| B | 11.6, 7.0, 19.7 | 14.5, 8.4, 15.0 | 18.0, 13.3, 23.6 | 2.65, 2.58, 2.82 | 0 |
| C | 10.0, 16.4, 18.9 | 10.8, 8.2, 13.5 | 15.0, 13.1, 21.1 | 2.98, 2.90, 3.05 | 0 |
| D | 8.5, 6.9, 19.6 | 10.5, 8.1, 13.0 | 14.2, 12.4, 20.6 | 2.57, 2.60, 2.68 | 0 |

| 3 times the peak | floor | Schnorr p99 | ECDSA p99 | the same in the first 17 s | CPU time | refused, of 120,000 |
| --- | --- | --- | --- | --- | --- | --- |
| A | 11.6, 9.1, 21.5 | 20.5, 18.0, 37.4 | 40, 54, 58 | 29, 30, 54 | 1.90, 1.90, 2.05 | 0 |
| B | 16.2, 12.3, 20.7 | 25.0, 20.9, 25.6 | 34, 120, 45 | 35, 31, 44 | 2.13, 2.13, 2.18 | 0, **75**, 0 |
| C | 12.7, 20.5, 21.3 | 19.8, 19.5, 29.8 | 34, 39, 49 | 29, 41, 43 | 2.23, 2.15, 2.23 | 0 |
| D | 13.4, 9.1, 23.6 | 23.0, 17.3, 25.3 | 73, 348, 137 | 31, 25, 41 | 2.14, 2.09, 2.15 | **19, 312, 89** |

The rounds differ more than the builds. At the peak, the most affected machine lost 4 to 13 s of CPU time to its host in the runs with a floor below 12 ms, and 19 to 26 s in the others. Where that was a server, which the floor samples and a client can avoid, Schnorr's p99 is below the floor.
In A's third run it was a generator, with a floor of 33 ms and a Schnorr p99 of 42. The other three had 11 to 12. So three runs resolve no difference of about 10%, and the vector paths and the tweaked keys were tested only together, as A against D.

C had a lower ECDSA p99 than A at 3 times the peak in every round, by 15 to 28%, for 7 to 20% more CPU time. In the first 17 s it was level, worse and better, and at the peak it won only against the stalled generator.
Whether more processors shorten the event below is open. B gained nothing, and took 7 to 12% more CPU time at 3 times the peak.

### Refusals while member keys are replaced

All 495 refusals were ECDSA `overloaded`, in the last 2 s of a run, a minute after the nodes had started. This is ECDSA's p99 in ms for each of the last 6 seconds, with refusals in parentheses:

```text
B, round 2   26  27  25   63  (43)   (32)
D, round 2   24  20  23   26  (165)  (147)
A, round 2   26  20  26   91  537    57
```

The nodes' counters, sampled every 2 s, show that the roster versions rose then, and that the peer connections were replaced about twice each: the nodes counted 330 to 334 new ones on the precomputation channel, where they keep 168. A refresh of each group fell into the same seconds. No VOLE came from OT.
Refreshes alone came every 10 s, and refused nothing; the worst such second had about 100 ms. The 44 refusals of 46f5a21 fit too: they were in second 13, and the four groups' roster versions changed at 13 and 14, and at no other time in that run.

Nine runs had most replacements in their last 3 s, and four of those refused requests. The three that had most of them earlier refused none.
**This is a correlation, and the fault is not fixed.** No trace shows whether the handshakes, the clients' renewed connections or the refresh use up the time. Spreading the replacements of a group's members, which start together, is untried.
At the default interval they are 12 minutes apart. At the peak, six of the 12 runs included some, as did the run of 3 minutes, and refused nothing.
