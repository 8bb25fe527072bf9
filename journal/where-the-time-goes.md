# Where the time goes in the main job

## Questions that one machine cannot answer

The main job has not run at full size since release 5de5922. 280 nodes and their clients need about 40 cores for the signatures alone, and one machine has 32.

1. Do 280 nodes with 3 million keys sign 20,000 times per second for 15 minutes, with 30% ECDSA and 14 nodes down, without an invalid signature or a refusal?
2. Where does that job's time go, and what fails first when the load rises, or when 3 zones are lost at a distance?
3. How small can the machines be? Their traffic passes through tunnels on their own cores, whose cost a local run does not show. A tenth of the fleet, on 18 machines of 2 cores, answers this first.

The first attempt at full size, on 180 machines of 2 cores, answered neither 1 nor 2: a wrong flag saturated its generators. The second uses 3 cores per machine, because some machines lost half of their CPU time to their hosts.

## The main job

One run of 97e22008 on 140 servers and 40 generators of 3 cores. The servers had no AVX-512. One client created the keys; then 14 nodes, drawn at random, were killed.
Of the 18 million signatures, none was invalid or refused. Every 5 s, each machine recorded `/proc/stat`, its processes' CPU and run-queue times, and its network and disk counters. The nodes' metrics were read every 5 to 30 s.

| | start of 280 nodes | creation of 3 million keys | 18 million signatures | one Schnorr signature | one ECDSA signature |
| --- | --- | --- | --- | --- | --- |
| took | 1.6 s | 49 s | 900 s, as scheduled; 2.82 ms of the nodes' CPU each | 3.9 ms | 6.3 ms |
| limit | not computed | 0.9 s | 13 s; 0.29 ms each | 2.8 ms | 4.3 ms |
| how the limit is counted | | 7 base multiplications of 18 µs per key, on 420 cores | the rooflines of 0.16, 0.48 and, for the 22% that used OT, 1.05 ms, on 420 cores. They assume AVX-512. | the median round trip to the fourth member | 1.5 such round trips |
| half, 90%, the last | 0.8, 1.1, 1.6 s until ready | all servers between 45 and 50 s | the generators had verified their signatures 29, 32 and 41 s after the end | p50 3.9, p99 22, slowest 456 ms | p50 6.3, p99 29, slowest 445 ms |
| servers computing, in the nodes | too short to sample | 15% | 10.5% | 0.13 ms in each signer, with its queue | 2.9 ms in each signer, with the wait for its peers |
| sending: the nodes' system calls; the tunnels and the rest of the kernel | | 4%; 7% | 2.9%; 16% | the floor: p50 2.8, p99 16, slowest 290 ms | the same |
| waiting for the disk | | 4%, and 2% before the load | 0.1% | none | none |
| taken by the host | | 2% | 3.6% | | |
| idle, and waiting for what | | 69%, for the one client, whose 3 cores were 95% busy | 67%, for the next scheduled request | the generator's send delay: p50 0.13, p99 2 ms | the same |
| why the last were last | not traced | There is no tail: the client spreads its batches evenly. | A slower machine: its host took a fifth of a core. | The network and the hosts; see below. | the same |

**The tail is the network's.** The generators' p99 for Ed25519 was 13 ms at best, 17 at the median, 50 at the 90th percentile and 70 at worst. It follows each one's floor with a correlation of 0.997, and the CPU time that its host took with 0.78.
In 69 of the 900 seconds the p99 exceeded 50 ms, and in 66 of those the floor's exceeded 25 ms. So the median and the p99 are within 1.5 times their limits, and more of the nodes' speed would not shorten them much.

**The CPU time is 10 times its limit.** 17 profiles of 20 s give 28% for the rounds of ECDSA, 20% for the background work on VOLEs, 15% for system calls and 9% for finishing Schnorr signatures; these overlap.
Field multiplication alone takes 15%, because without AVX-512 the curve arithmetic has one lane. A node signs only about 300 times per second, so hardly any requests share a wake-up or a batch:
at three times the rate, a signature took 2.2 ms. One group on a Zen 5 needs about 1.3 ms for this mix, computed from the figures per scheme. The nodes also refreshed 384 keys/s.

## Limits

### Rising load

The same fleet, from 20,000 to 100,000 requests/s in 80 s. Cells cover 5 s.

| offered per second | 22,500 | 37,500 | 42,500 | 62,500 | 82,500 | 97,500 |
| --- | --- | --- | --- | --- | --- | --- |
| refused | 0 | 0 | 0.1% | 0.6% | 1.9% | 3.5% |

The first refusal names the group with 4 members, whose ECDSA signatures all need OT. 99% of the refusals were of ECDSA, and 24 of the 63,767 were `no_quorum`. The fleet still signed 94,000/s at the end, and none was invalid.

### A lost region

[lost-region.md](lost-region.md) has later runs, with nodes of 2 cores and a cut that outlasts the reserve.

The 14 nodes were ready 0.5 to 1.6 s after their restart. 40 clients then created 200,000 passkey wallets in 38 s, and the regions got round trips of 14, 66 and 54 ms. [performance.md](../docs/performance.md#fleet) has the windows.
The cuts took about 1 s to apply, so each "first 5 s" is a window of 6 s. The nodes were not restarted, and a cut was shorter than the reserve.

- Signatures were refused only without the region of 3 seats, and up to 5 s after its return; all were ECDSA. The generators' first refusals name groups 33 and 4. Of all servers, one of group 33 used the most CPU time, and one of group 4 lost 40% of it to its host.
  With exactly 4 members, no signer can replace a slow one. Refusals are not counted by group, so others may have had some.
- 87 sign-ups were refused, all within the first windows. Their p99 was 0.6 s above the floor when healthy, and otherwise 0.9 to 3 s, or a refusal.
- A signature took 6 ms of the nodes' CPU time, with the sign-ups' share.
- **1,000 clients did not start.** With 25 per generator, each holds 7,000 connections. The generators were 95% busy, mostly in the kernel and the tunnels, and missed a start 60 s later by 1 to 3 minutes; the cuts of the regions fell into that time. The servers were 65% idle. The run above has 2 clients per generator. [The cause](connection-cost.md#why-1000-clients-did-not-start) was found later.

### Concurrent bulk creations

On the 180 machines of 2 cores, 40 clients each asked for 75,000 keys at once, in 3 calls. 24 failed, most after 71 s, and the others took up to 137 s. A repetition, with starts 1 s apart, completed all within 9 s each.
The servers were 90% busy or stolen, leaders resigned 54 times, and the groups ended the first attempt with 17,000 to 112,000 keys. One node answered 46,000 calls for its group's 17,000 keys.

42 local nodes on 4 cores with 20 clients show the same. The profile is HTTP/2 and TLS, and 17% is the handler of the calls between groups: each member of a batch's home asks the members of another group, and nothing admits those calls by the backlog.

The wrong guess was that the SDK's constant delay of 100 ms between attempts causes it. A delay that doubles up to 3.2 s, with jitter, was not adopted:

| nodes and clients, on 4 cores | constant delay | doubling delay |
| --- | --- | --- |
| 14 and 20 | 20 and 19 s | 18 and 17 s |
| 14 and 40 | 41 s | 33 s |
| 42 and 20 | 20 clients fail | 19 clients fail |

### Unclaimed keys

After one client had received its 3 million keys, the groups held 3,711,680: 695 batches of 1,024 more. On a tenth of the fleet, with 4 clients that were not saturated, the counts were equal.
The likely cause is not confirmed: a batch without a request ID moves to another home group after `no_quorum`, which a saturated client can conclude wrongly, and then both groups create it.

## What went wrong in the measurement

- `--floor-rate` is per generator, and was given the rate of the whole run. So the first attempt asked for 32,000 probes of 7 TCP connections per second beside its load. Its generators were 93% busy or stolen, and the group with 4 members had refused 71 requests when the run was stopped after 2 minutes.
- The tenth of the fleet had that error too, with 320 probes per second. With one node down, it signed 2,000/s for 3 minutes without a refusal, on ad3d212d: the p99 was 23 ms for Schnorr and 31 ms for ECDSA, at a floor of 13 ms.

The three runs took 387 core-hours.

## What stands in the way

- **Latency:** the network's own tail, on these machines.
- **CPU time:** one wake-up and one write per message at a few hundred requests per second and node, and one lane without AVX-512. [cpu-per-signature.md](cpu-per-signature.md) and [wake-ups.md](wake-ups.md) have the attempts.
- **Capacity, and the loss of a region:** ECDSA in a group with exactly 4 members, where the slowest machine sets the rate.
- **Bulk creation:** one client's CPU time, and with many clients the calls between groups.
