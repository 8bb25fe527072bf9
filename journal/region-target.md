# Losing a region with 1,000 light clients

## The benchmark

`scripts/benchmark/target.sh` runs one group and three generators in ten network namespaces. The kernel had no netem, so a delay line in user space joins their TUN devices, and limits each server to 1 Gbit/s.
It needs cores of its own: on a shared core every round trip exceeded 1 s, and one thread was 56% busy at half of the load, so it has one per region.

The target leaves some things open. The script decides them so:

| question | decision |
| --- | --- |
| Whose floor? | Each request's own region's. The excesses of all regions form one sample. |
| A plain round trip | A TCP handshake with the API port. The kernel answers, so a node's own stall raises no floor. A starved generator does, so a run counts only if its floors are near 15, 15 and 55 ms. |
| The clients of a lost region | They keep sending, and reach only the other regions. |
| A stutter | The region's processes pause for 0.2, 0.5 or 1 s, every 2 s. Each pause starts a new window of 5 s. |
| The window of a return | It starts 0.3 s earlier, so its floor is that of the absence. Otherwise a client that still asks the far region is 52 ms above the floor, and misses the limit of 50 by itself. |
| 10,000 samples in the first 5 s | One group sends 2,500. The script adds 3 short cuts per region. |

## Causes

A temporary build logged each attempt and reply. Nearly every miss was a light client's, which sends one request in 2 s, and so learns everything from a request.

| trace | cause | change |
| --- | --- | --- |
| ECDSA took 3 round trips in a healthy group. | By count, 1,000 clients hold 1,334 tokens of one pair, and a signer kept 1,024. | 4,096 tokens per peer, and 16,384 tickets. |
| After a cut, attempts went to seats 3, 4 and then 5. | A miss showed one member, although the probes beside it had shown both. | A member whose probe is overdue signs only if it is needed. A sample is old after 0.3 s instead of 1. |
| 5 s later, clients still asked the lost region. | A connection ends 3 to 5 s after the cut. | An unanswered ping has the same effect. |
| A returning member declined, or answered late. | Clients chose it at its first message, before it served or reached its peers. | Its status says so, until 2 s after both hold. |
| It answered `retry` to ECDSA. | The client's tickets were from before its restart. | The client drops them when its nonces show a new process. |
| Clients of the third region used only distant members. | 66 ms is within a quarter of 54. | That tolerance is at most 5 ms. |
| With a member down, each client's first ECDSA request took 2 round trips. | No spare tickets came from OT. | A signer issues 64 per second. A model's review accepted that bound in place of none. |

Two more came from reading, and have tests in virtual time but no measurement, because the runs had few shards. A full group refreshes one every 4.4 s, and announces that to 100 clients per second.
A signer erased all nonces after two refreshes, so more than half of the clients would have held none that worked; it now erases a client's when it sends their successors.
A client also dropped its spare ECDSA offers at each refresh, which would have doubled the VOLEs; it now keeps them for a minute.

## Handshakes

A direct connection costs a node 0.93 ms: 0.39 for TLS, 0.15 for the credential, and 0.34 for its first nonces.

| option | verdict |
| --- | --- |
| Resumed TLS | 0.89 ms, one run of 2,000 each. Go's resumption repeats the key exchange, which is most of TLS. A restarted node would also need a stored ticket key, which must end with each member key. Not built. |
| 2 first nonces instead of 8 | At most 0.25 ms, by estimate, and a round trip for each client's first burst. Not built. |
| Paced handshakes | The listener already limits them to a fifth of the CPUs. What was missing was that clients leave the node alone meanwhile, as above. |

With 1,000 clients at the peak, a restart of 4 nodes refused nothing from 2 to 3 s after their start, in one run. The [simulated case](bug-handshakes-prolong-an-outage.md) of 600 clients stays open:
its slowed CPUs need 2.1 s for the handshakes alone, and its limit is 2 s. Only clients that dial the returning members one after another could meet that.

## Results

Three series on an otherwise idle machine of 32 cores, with 10,000 wallets, a refresh interval of 1 hour, and windows of 10 s. **Each cell is one run, and the series did not alternate.** A scheme has 2,500 samples
in a window, so its p99.9 is the third slowest. Other changes of the signing policy and of OT landed between them, so no gain is one change's own. No signature was invalid.
Cells are the p99.9 above the floor in ms, as Schnorr / ECDSA. The middle series was the traced build, and its first run lost 79 s of CPU time to the host, which raised its floors.

| window | before | after most changes | c43aaed0 |
| --- | --- | --- | --- |
| healthy, in two runs | 19 / 230, 39 / 147 | 8 / 24, 10 / 154 | 6 / 49, 10 / 41 |
| region 0 fails; is away; without the reserve | 603 / 791; 97 / 121; 10 / 116 | 101 / 188; 10 / 67; 9 / 21 | 201 / 144; 26 / 73; 6 / 28 |
| it returns cold | 240 / 163, 9 sign-ups refused | 63 / 98, 2 refused | 32 / 80 |
| region 1 fails; is away; without the reserve | 400 / 425; 14 / 138; 5 / 138 | 202 / 186; 8 / 91; 25 / 101 | 200 / 187; 3 / 71; 7 / 65 |
| it returns cold | 162 / 170 | 53 / 102 | 50 / 143 |
| it stutters; is cut off for 5 s; returns | | 274 / 290; 300 / 667; 72 / 175 | |
| member keys rotate | 36 / 125 | | 37 / 49 |
| burst | 32 / 395 | 19 / 180 | 49 / 174 |
| busy ECDSA key | 40 / 87 refused | 29 / 216 | 38 / **447** |
| busy Schnorr key | 88 / 288 | | |
| through an agent: healthy; region 2 fails; is away; returns cold | | | 41 / 95; 123 / 215; 8 / 24; 10 / 45 |

In the first two series a failure began with its window, so the healthy window had the requests that were in flight, and a warm return had the near floor. The burst had 6 s of idle time in the first, and then 21.
A sign-up's p99 while a region is away fell from about 1,000 ms above the floor to 400 to 450, once calls asked degraded members last. It is still 1.2 to 1.5 s in the first 5 s, and 1.4 s when region 0 returns.

## What remained at 4b0bb5a8

- **A member down.** The floor of 14 ms needs the same 4 members for two thirds of the requests, and without helpers they use 1.5 cores each in the burst, and all of both on the busy key. Their replies then wait 20 to 60 ms.
  The busy key's median rose from 34 to 109 ms above the floor between the last two series. More probes and more hedges both landed then, and were not separated. A hedge to the far region has no tickets, and costs VOLEs.
- **Healthy ECDSA.** The slowest requests take twice 54 ms, as one without tickets does, and only in the first 10 s of the load.
- **A cold return.** The returned member has few VOLEs, and a signer's abort sends the next attempt to the far region.
- **Not run:** 2.5 million wallets, and so the refresh every 4.4 s; windows of 20 s; any repetition; the stutter of two regions; failures through TypeScript.

## The second round of traces

The same temporary build logged each attempt, and a Go execution trace showed two nodes. Each figure is one run with windows of 10 s on a shared machine, unless it says otherwise.

| trace | cause | change | effect |
| --- | --- | --- | --- |
| 96 of 3,716 Schnorr and 120 of 3,784 ECDSA requests of a healthy group missed their limit, mostly as a first attempt with a distant signer. | A light client had one sample per member, from its handshake, when all were busy. A probe that was 2 ms late also excluded its member. | The pings give the round trips. A request probes only the members that are as near as its signers: 1 or 0 instead of 3. | With the next two rows: none of 6,038 from the third second on. |
| With a member down, a delay of 7 ms started a hedge to the distant region, which cost VOLEs and never won. | The hedge delay ignored where the next member is. | An attempt misses only after the round trip of its substitutes. | Second attempts on the busy key fell from 6.8 to 4.0% of ECDSA, and from 1.8% to one in 2,990 of Schnorr. |
| A distant client's third overlapping request took 2 round trips. | By Poisson, 1 in 400 at 1 request per second. | 3 spare tickets. Without the helpers a signer issues 256 per second, since 64 took 47 s for 1,000 clients. | Not measured alone. A credential that never signs can now cause 4 times the OT, within its rate limit. |
| In two healthy windows, over 1% of all requests went to the distant region. | By reading: a member counted as degraded between the record of a new shard and the installation of its shares, and then for 2 s. | A new shard counts once it has a key. | Only a unit test. |
| On the busy key, the nearest members used 1.4 of 2 cores, and 3 of 4 stalls above 20 ms fell into a garbage collection: one every 2 s, of 80 to 180 ms. | OT kept both processors busy meanwhile, so the runtime polled the network only every 10 ms. | VOLE exchanges run behind the sessions, on one processor fewer. Others cut the allocations and the CPU time of OT. | Not separated. |
| Floors of 200 to 650 ms in the first region. | The delay line's thread for that region was saturated, and a generator's collection stalled its 333 clients. | One thread per host, and generators collect only at 3 GiB. | A high floor hides misses, so such runs are discarded. |

**Wrong guesses.** Probing only after a miss saved the last probe, but a client then needed two hedges to leave a region. A background turn of one task, instead of 16, failed three tests that depend on the order of tasks, and was dropped without a measurement.

### A refresh of a busy shard

A ticket or nonce must be younger than its shard's epoch, and announcements reach 100 clients per second. So after a refresh, most clients' first request for that shard is declined, and needs a second round trip: 55 to 70 ms across regions.
In a traced healthy window, that put 22 of 2,467 Schnorr and 37 of 2,541 ECDSA requests above their limit, and 74 and 153 while a region was away. A burst during 21 overdue refreshes had 129 ms for both schemes.
The benchmark has about 30 shards, so few windows have a refresh, and those miss. A full group has 2,441, of which each client's nonces miss 2 or 3. That is about 0.1% of its requests, by estimate, and was not run.
An invitation that precedes its refresh by 10 s would let the prepared nonces reach every client. It was not built, and would not help ECDSA.

### Results of the second round

On a shared Zen 5 with 22 cores, **one run each**, with windows of 10 s and other changes of the CPU time. Cells are Schnorr / ECDSA, and no signature was invalid. docs/performance.md has the windows that are not listed.

| window | p99.9 above the floor, ms | remark |
| --- | --- | --- |
| region 0; region 1 stutters | 160 / 255; 268 / 359 | |
| is cut off for 5 s | 283 / 205; 297 / 254 | |
| returns after that | **102 / 101**; 24 / 82 | The first had floors of up to 182 ms, as region 0's cold return had 131. 4 cores make the handshakes of all clients. Not traced. |
| region 0 is away, without the reserve | 16 / **101** | A few attempts were aborted after a refresh. |
| 2 s after a restart of 4 nodes | **26 refusals** | Floors of up to 1.2 s, so the generators were saturated. Not traced. |
| the burst | **28 / 51** | One stall of 0.15 s on the nearest members. |
| the busy Schnorr key with other load on the machine | **28 / 73** | Floors of 48 ms. |

On a Zen 3 of 32 cores without AVX-512, 4b0bb5a8 and 79c71e83 ran alternately, with clean floors and no refusal. **Every run misses, the busy key gained nothing, and Schnorr's p99 got worse.** Its cause was not traced; the candidates are the third worker and the joined writes.

| | 4b0bb5a8 | 79c71e83 |
| --- | --- | --- |
| burst, ECDSA | 189, 138, 144 | 158, 69, 77 |
| burst, Schnorr; its p99 | 30, 37, 38; 9, 10, 12 | 56, 27, 34; 29, 17, 20 |
| busy ECDSA key | 314, 274, 149 | 254, 292, 171 |
| Schnorr beside it; its p99 | 48, 35, 16; 17, 11, 8 | 49, 47, 141; 33, 34, 81 (the last with a refresh) |

An earlier comparison of the rotation and of region 0's outage, with 5d6204df, is useless: the host withheld 56 to 750 s of CPU time per run, and one run of each commit refused thousands of requests.

**Not run:** 3 repetitions on one machine, windows of 20 s, 2.5 million wallets, the stutter of region 2, and the 28 nodes of the burst on a few busy keys.

### The two load scenarios

40 seeds each. With 3 signers that alter psi, none missed; the highest p99 was 90 ms. The slow group's surge with 20 clients missed 2, with 105 and 116 ms against 100.
**The same group without any fault also missed 2, with 116 and 117 ms**, and its median p99 was 50 ms against 57. A signer there takes 4 ms per request at 80% load, so the limit is within the spread of its queues, and the misses are no slow recovery.

## Through an agent

A trace gave 34 and 50 ms. Of the 33 requests above their limit, about 25 were first attempts on a distant set, mostly without tickets. By reading, one late reply had made a near member silent, and a busy client starts requests before its probe returns.
Since aa8151ab an attempt is missed only after the round trip of its substitutes, and a second trace had no such attempt among its slow requests.

Three runs of 30 s then gave 9.7, 11.4 and 10.8 ms for Schnorr, and 13.7, 19.3 and 15.6 for ECDSA, with nothing refused. They had 10 cores in all, 3,000 wallets and a tracing build. The near floors were 19 to 24 ms, for round trips of 14.
