# Measuring the fleet on separate machines

## Problem

The headline needs 280 nodes, 3 million keys and 20,000 signatures/s with 30% ECDSA. The machines available were virtual, on shared hosts,
with traffic through user-space tunnels on their own cores. The allowance was 1,200 core-hours, of which 1,000 were available at first, and a fleet takes about 1,000 cores.

## What was tried

| attempt | result |
| --- | --- |
| A few large generator machines | A machine's tunnel saturated above about 500 requests/s. 40 small generators replaced them. |
| Nodes on 4-core machines (5b61d66) | The loss of a zone overloaded the busiest group's ECDSA, which never recovered: 9,353 refusals. That was a defect; see [hedging.md](hedging.md#overload-from-many-clients). |
| 140 machines of 6 cores (735bcd6) | [The short runs](#the-short-runs). |
| 69 machines of 7 cores (37a0455) | [The 15-minute run](#the-15-minute-run). |

The round trip between the machines was measured during each run. A request waits for the slowest of 4, so its p99 cannot be below
about the p99.75 of one round trip. That is the floor. It was 10 to 12 ms in the calm runs, and 46 ms while the hosts were contended, which was during
the run with faults.

## The short runs

735bcd6 on 140 machines of 6 cores, with 40 generators of 3 cores: 280 nodes, 3 million keys and 20,000 signatures/s with 30% ECDSA; one run each. Each of the 40 generators runs this, with the flags of the row:

```sh
dilmun bench --key-file keys.jsonl --rate 20000 --generator-count 40 --generator-index $I --start-at $UNIX_TIME --result $I.json
```

A request waits for the slowest of 4 signers, so the floor of its p99 is the p99.75 of a round trip. The median round trip was 2 ms. Cells are p50 / p99 / p99.9, in ms.

| run | floor | Schnorr | ECDSA | also | refused |
| --- | --- | --- | --- | --- | --- |
| from 2,000/s in 3 s: `--schedule`, `--surge-onto-idle` | 10.1 | 3.3 / 11.4 / 48 | 8.7 / 29 / 86 | | 0 |
| `--hot-key-rate 2000`, 30 s | 11.7 | 3.3 / 12.4 / 24 | 9.0 / 41 / 128 | hot key 3.1 / 9.2 / 21 | 0 |
| `--create-rate 1000` | 11.3 | 3.5 / 13.6 / 23 | 9.7 / 56 / 137 | creation 33 / 111 / 174 | 0 |
| the faults in the plot, 125 s | 46 | 3.9 / 38 / 132 | 10.8 / 73 / 169 | slowest Schnorr request 633 | 7, ECDSA |

![p99 per second while nodes are killed, paused and cut off at peak](images/failure-at-peak.png)

The hosts were contended during that run, as the floor and the first 20 s show. The network's tail hides most of the faults' effect.

## What failed

**The first 15-minute run with 14 nodes down has no result.** It ran, but one of the 40 generators had not started, so its load was 19,500/s. The
other 39 result files were lost with the machine that had collected them, before they were merged. The fleet then stayed allocated and
used up the remaining quarter of those 1,000, so the run could not be repeated at that size. Merge and commit a result before starting the next run, and release the machines first.

For the same reason, refresh at 24 times the pace, the 30 ms round trip and 1,001 nodes were measured on one machine.

## The 15-minute run

The last 200 core-hours paid for one run on half the cores: 70 machines of 7 cores, each with 4 nodes and a generator. A rehearsal on 7 such machines (1c08c04), at
2,400/s or 1.2 times their share, refused nothing: p99 was 32 ms for Schnorr and 79 ms for ECDSA, with a floor of 32 ms. So the absolute targets were out of reach there.

One machine never came up. Its 4 groups could generate no keys, and the SDK sent all their batches to the next group, number 20. That group's nodes grew to 240 MB against a median
of 125 MB, and by the SDK's order it had about 5 times its share of keys. The first refusal of all 69 generators names it, as do 260 of 268 in the
later runs, whose seeds make other keys popular. Refusals are not counted by group, so others may have had some. That was a defect, [fixed in f924786](authorization.md#creation-across-groups).
The fix has not run on the fleet.

18 nodes were down in the first run, and 4 throughout the others. One machine lost half its CPU time to its host, and its generator missed the start of 3 runs. Cells are p50 / p99 / p99.9, in ms.

| run | load per second | floor | Schnorr, none refused | ECDSA p50 | ECDSA refused | also |
| --- | --- | --- | --- | --- | --- | --- |
| 900 s | 19,714 | 121 | 13 / 90 / 189 | 39 | 8.5% | 17.3 million signatures |
| tenfold rise, 15 s | to 20,000 | 138 | 19 / 151 / 281 | 69 | 10.6% | |
| hot key, 15 s | 19,714 | 145 | 18 / 151 / 319 | 69 | 9.4% | hot key 27 / 224 / 371 |
| creation, 15 s | 20,000 | 218 | 21 / 199 / 397 | 84 | 15.2% | creation 176 / 1,065 / 1,630 |
| 14 killed, 14 paused, a zone cut off, a zone killed; 70 s | 19,666 | 119 | 16 / 124 / 274 | 59 | 10.9% | slowest Schnorr request 1,386 |

No signature was invalid. Refusals stayed between 26,000 and 38,000 a minute, so shedding held an overloaded group steady for 15 minutes.

The floor was 20 ms before the load began. The rest is queueing that the load itself caused, so being within this floor says little. Nodes and generators used 166 cores,
and the tunnels about 100. The machines were 59% busy in the mean and 78% at most. The profile of 7 nodes is flat: field multiplication 10%, single AES blocks 10%, system calls 9%.

Check the keys per group before starting the clock. A conclusive run needs the 960 cores for about 22 minutes, or 350 core-hours.

## 140 machines of 3 cores

The runs of 7840f76 in `docs/performance.md` took 28 minutes on 540 cores. A rehearsal on a tenth of the fleet (8e6cd47) had a p99 of 10.6 ms for Schnorr and
16.9 ms for ECDSA at a floor of 11.4 ms. With 50% ECDSA and the faults, its p99.9 was 23 and 32 ms. So the full fleet's ECDSA tail under faults is 6 times the rehearsal's, at twice the floor.

- **The rehearsal hid a fault.** With 40 clients instead of 4, 12 bulk creations ended at their first `overloaded` batch, because the SDK retried only after a
  first success. The first two runs therefore signed with 2.1 million keys. 4a08b1b fixes it, with a test of concurrent creations on one group; the fix has not run on the fleet.
- **The floor is measured under the load.** The servers were 146 cores busy, of which the nodes had 69, and lost 16 to their hosts. For a third of the 15 minutes, 400 more cores of the same provider ran the simulator.
- **ECDSA's tail is in single seconds.** In the run with the partition and the power loss, 7 of 70 seconds had a p99 above 100 ms, among them the first second of each
  fault (285 and 176 ms), the partition's end and the restart. No profile covers those seconds. The likely cause is the tickets and reserved VOLEs that a client loses with its signers.
- **A node's profile at peak is flat**, at 0.3 cores: system calls 18%, VOLEs 10%, field multiplication 10%, the scheduler 7%.
- A result of 15 minutes was too large to copy from each generator, so one generator merged them.

The figures of 7840f76, as p50 / p99 / p99.9 in ms. The nodes used 69 cores and sent 11.5 Gbit/s.

| run at 20,000/s | floor | Schnorr | ECDSA | refused |
| --- | --- | --- | --- | --- |
| 15 minutes, 30% ECDSA, 14 nodes down | 16.1 | 4.0 / 15.0 / 31 | 7.2 / 22 / 43 | 3 of 18 million |
| 3 minutes: each zone restarts, and a node is restored from a copy | 17.7 | 4.3 / 18.2 / 42 | 7.7 / 27 / 53 | 0 |
| 50% ECDSA: a zone and 12 more nodes paused, then killed | 21.4 | 4.8 / 26 / 92 | 8.8 / 71 / 214 | 0 |
| 50% ECDSA, 14 nodes down: a zone cut off, then without power | 17.6 | 4.4 / 23 / 48 | 8.1 / 68 / 194 | 0 |
| a hot key and creations | 14.4 | 4.4 / 15.3 / 29 | 8.4 / 29 / 72 | 0 |

## The same fleet on 6db52b9

`docs/performance.md` has the figures. The runs took 252 core-hours, and two mistakes cost the main result.

- **19 of 40 generators missed the start of the 15 minutes**, so that run had 10,500/s. The start time was probably fixed before they had copied the key file, which on a tenth of the fleet takes a second. Fix it after the copy.
- **The merged result of the 3 minutes that followed was lost**, because the merging machine's files could not be copied and the fleet had been released. Print a result before releasing the machines.
- One slow generator had 1/21 or 1/40 of the requests, and so sets the merged p99 and p99.9. Whether the changes to ECDSA's tail under faults help on the fleet therefore stays unknown:
  its p99.9 was 198 ms at a floor of 30 ms, after 194 ms at 18 ms. On a tenth of the fleet it was 39 ms at 1522fb6 and 34 ms at 9ea0f02.
- Bulk creation from one client made all 3 million keys, at 64,600/s. Its retry with 40 concurrent clients has still not run on the fleet.

## A tenth of the fleet with helper VOLEs

The table in `docs/performance.md` is from 14a8158, on 14 servers and 4 generators of 3 cores. Each generator created and used its own 75,000 keys. The first run had a
refresh interval of 20 minutes, so member keys lasted 1 minute, and the roster versions of the two groups that were read rose by 11 and 10. The others had 4 hours.
The floor's client sent one set of 4 echoes every 5 ms. Bytes are those of the servers' interfaces. The release was not run on these machines: its 1,200 Mbit/s are a tenth of
the full fleet's. Schnorr's p99 was 5 to 29% above the floor in four of six runs, which was not traced. A seventh run of 150 s, with one node down while its group's reserve
ended, had a floor of 9.7 ms, and a p99 of 10.9 and 16.1 ms.

An earlier series of `ecdsa.sh cost` on another machine with AVX-512 gave ratios of 0.65 at 150/s, 0.81 at 900/s and 0.87 for Ed25519, with other load on that machine in its last runs.
So the gain at 900/s is smaller with AVX-512 than the 0.65 of Zen 3, where OT costs more.
