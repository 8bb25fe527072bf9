# The fleet without its largest region

## Questions that one machine cannot answer

The peak of the target needs about 100 cores for the nodes alone, and one machine has 32.

1. Do 280 nodes of 2 cores refuse no signature at 20,000 per second, half of them ECDSA, while the region of 3 seats is away for longer than the reserve lasts? Where does the time go then?
2. Do 1,000 clients with 280 connections each start, and what do they cost?
3. How small can the machines be, whose tunnels use their own cores? A tenth of the fleet answers this first. With 1,000 clients on 4 generators, each node and each generator has as many connections as in the whole fleet.

**No run of the whole fleet was free of refusals.** In the last one, 39 of the 40 groups refused no signature. Two members of the other had less than one core each, because their hosts took the rest.

## Method

280 nodes held 2.8 million plain keys and 200,000 passkey wallets. The load on those wallets was 20,000 signatures per second (Zipf, half ECDSA) and 1,000 sign-ups. The regions had round trips of 14, 66 and 54 ms.
Each node ran on 2 cores of its own, with `GODEBUG=cpu.avx512f=off`, which the BLAKE3 library ignores. The servers of the first region were cut off for 180 s, while its clients kept sending. They were killed 12 s before the end, and returned cold.
A pair of members uses 45,000 VOLEs in that time, and a reserve has at most 32,768. Every 10 s, each machine recorded `/proc/stat`, its processes' CPU and run-queue times, its network counters and its nodes' metrics. No signature was invalid.

| run | commit | machines of the two other regions | clients | refused signatures | where |
| --- | --- | --- | --- | --- | --- |
| a tenth, cut for 100 s | b20b8cc8 | Zen 3, 2 nodes on 4 cores | 80 | 0 of 300,000 | |
| a tenth, cut for 50 s | b20b8cc8 | the same | 1,000 | 16,764 of 180,000 | All after the return, whose handshakes saturated the 4 generators for the rest of the run. |
| 1 | 462fc66d | Zen 5, 2 nodes on 4 cores | 1,040 | 26,899 of 5.6 million | Mostly in 8 groups, while a host took 30 to 74% of a member's machine. The tunnel needed a quarter of it. |
| 2 | 4a3f9d81 | Zen 4, 1 node on 4 cores | 976 | 1,226 of 5.4 million | 644 by one starved generator, mostly at the cut, and the rest in group 9 at the return. None from 5 s after the cut until the return. |
| 3 | 4a3f9d81 | the same machines | 252 | 767 of 5.0 million | All in group 9: 21 during the absence, and 746 in the first 10 s of the return. |

Run 2 had 19,400 requests per second, because 2 of its 63 generators missed a start 60 s ahead. Its reserves were 60 s old, and those of run 3 full. The runs refused 1,472, 140 and 27 sign-ups. All five took 500 core-hours.
So 1,000 clients [now start](connection-cost.md#why-1000-clients-did-not-start), with 13 or 16 per generator. With them a node's resident size reached 403 MB.

## Where the time goes in run 3

The shares are those of the 160 machines that stayed, of whose 4 cores a node may use 2. Latencies are in ms above each generator's floor, whose own p99.9 was 215 ms over the whole run.

| | healthy, 29 s | the first 6 s | away, 134 s | its last 40 s | the return, 41 s |
| --- | --- | --- | --- | --- | --- |
| ECDSA: p99; p99.9 | 39; 131 | 209; 516 | 30; 307 | 35; 296 | 37; refusals |
| Schnorr | 19; 87 | 115; 326 | 0; 91 | 0; 83 | 6; 206 |
| the target's p99.9: ECDSA; Schnorr | 40; 20 | 500; 300 | 100; 50 | 100; 50 | 100; 50 |
| sampled seconds | 0 to 20 | 30 to 40 | 60 to 190 | | 210 to 220 |
| a node's cores: half, 90%, the last | 0.41, 0.60, 0.87 | 0.51, 0.70, 0.89 | 0.63, 0.83, 1.03 | | 0.77, 1.01, 1.19 |
| computing, in the nodes | 7.8% | 10.4% | 12.9% | | 16.2% |
| sending: the nodes' system calls; the tunnels and the rest of the kernel | 2.8%; 11% | 2.9%; 14% | 3.3%; 16% | | 3.8%; 18% |
| waiting for the disk | 0.9% | 0.5% | 0.5% | | 0.6% |
| taken by the host: mean; the worst machine | 5.6%; 69% | 6.4%; 65% | 5.3%; 54% | | 4.6%; 65% |
| idle, waiting for requests and for distant signers | 72% | 66% | 62% | | 57% |
| a signer's time for ECDSA; for Schnorr, ms | 22; 0.3 | 35; 0.3 | 31; 0.3 | | 34; 0.3 |
| VOLEs made by OT per second, of 120,000 used | 7 | 24,000 | 114,000 | | 82,000 |
| sent, Gbit/s | 1.3 | 5.2 | 18 | | 17 |

The median request is at the floor in every window. While the region is away, the nodes use 103 cores, or 5.2 ms per signature with the sign-ups' share. The limit is about 1 ms: the mean of the rooflines of 1.6 and 0.16 ms, and 0.1 for the passkey.
On the tenth, b20b8cc8 needed 0.82 cores per node in that state on a Zen 3, and run 3 needed 0.63 on a Zen 4, so the two do not compare.

**Why the last were last.** In group 9, hosts took 34 to 68% of two members' machines for minutes, and those nodes ran on 0.7 to 0.9 cores. The pools did what they should: they stopped the idle refill on those links, and the reserve bridged 135 s.
After that the group signed its 190 ECDSA requests per second by OT without a refusal, until the return added 3 members' catch-up and OT setups. That exceeded what the two machines had.
The wrong guess was that the refill of the reserves does it, which makes up to 1.1 million VOLEs per second in the fleet. In that group it began only after the refusals had ended.

## What stands in the way

- **With exactly 4 members, one starved machine refuses for its group.** [No work can move](minimum-reserve.md) to the others. Of 160 shared machines, one or two lose over half of their time in any 10 s. A conclusive run needs hosts that are not shared.
- **A node needs a third of its 2 cores at the peak, and most of that is not OT.** A healthy fleet of 280 nodes uses 117 cores, and the 160 that stay use 103. At 500 requests per second and node, hardly any share a wake-up or a write.
- **A cold return is the heaviest moment,** with a fifth more CPU time than the absence. Its catch-up and setups are not paced by the load of the members that serve them.
- **The p99.9 misses its limits in every window,** on a network whose own tail is of the same size.
