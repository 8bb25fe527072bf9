# OT on every core, behind the requests

## Problem

With exactly 4 members every VOLE comes from OT, which was over half of the CPU time. A node of 2 cores had one background worker, and left a fifth of its cores idle at saturation.
And the Go runtime polls the network only when a processor has no runnable goroutine, or every 10 ms, so a request waited behind OT. All 12 pairs refill after the same eighth signature, which made that wait several ms.

The floor is the tail without OT plus one VOLE's step of 35 to 150 µs per hop, and no idle core at saturation.

## Method

`scripts/benchmark/degraded.sh` on 10 cores of a **busy** Zen 5, without AVX-512, with windows of 4 to 8 s and Go execution traces of one node. One binary had a switch for each variant.
The host took up to 3% of the CPU time in most runs, and up to 17% in a few, and the same variant's CPU time varied by 25%. The OT's kernels became faster meanwhile, so only the rows of one table compare. No signature was invalid.

## The rule

Background work calls `processors.YieldToForeground` between two VOLEs, between the instances of a setup, and between the chunks of a batch from helpers. Unless a processor is idle, the call signals an eventfd and waits for it.
The runtime sees that event only when it has nothing else to run, and sees the ready sockets in the same poll. The priority is thus in user space: a waiting goroutine holds no lock and no processor, and the kernel's shares and quotas are unchanged.
The runtime erases the registers when a goroutine parks under `runtime/secret`.

Requests must not starve the OT on which later ones depend. Once all background work has stood still for 100 ms longer than it has run, it runs for half of the time.
So a session that waits for a VOLE needs no inherited priority, which its peer could not know of either.

At 500/s, half ECDSA, before the faster kernels. **Each row is one run**, and those with two are far apart in time.

| variant | ECDSA p99, ms | Ed25519 p99 | CPU ms |
| --- | --- | --- | --- |
| before | 7.8, 10.8 | 4.9, 5.9 | 3.5, 4.3 |
| one processor | 13.4 | 8.9 | 3.7 |
| **one processor, with yields** | 3.6 | 1.9 | 3.3 |
| two processors, with yields | 11.0 | 6.4 | 4.4 |
| adaptive, with yields and a worker per core | 7.6, 5.3 | 3.3, 3.4 | 4.2, 4.1 |
| locked threads under `SCHED_IDLE`, with 2 spare processors; 6% steal | 18.7 | 11.5 | 5.0 |

`SCHED_IDLE` also lost at 1% steal: beside the busy key its p99.9 was 43 ms against 25, for 10% more CPU time, and it saturated at 1,169/s against 1,289. It was not traced.
By reasoning, spare processors cause the wake-ups that the adaptation avoids, a preempted thread delays each stop of the world and holds the pool's mutex, busy neighbours starve it, and a thread needs a privilege to leave that class.

## Two threads on one core

**Wrong guess:** that a second processor shortens the tail. The traces had tasks of 50 µs that ran for 4 to 9 ms: the kernel had woken both threads on one core, where they alternated at its tick while the other core was idle.
The threads' wait for a core (`schedstat`) about equals the idle time at saturation. This was a guest kernel with pinned nodes, and others may place threads better. The general remedy is that threads rarely sleep.

| change | its own effect at saturation |
| --- | --- |
| yields, and a worker per core | idle from 18 to 20% to 9 to 12% |
| Only one worker yields per 50 µs. Of two simultaneous polls the runtime skips one, and that thread slept. | idle from 15% to 4 to 5%, with faster kernels |
| 2P - 1 workers for P running processors, instead of P | Idle 8, 6, 5, 12% became 5, 4, 3, 6, and the median rate rose by 3%, which is within the noise. 4P - 3 gave 3, 3, 7, 8. |
| The debt counts only a standstill of all workers, instead of the wait of any. | Ed25519's median beside saturated ECDSA fell from 9.9 and 8.8 ms to 3.8 and 3.4, at the same rate. |
| all of them, against the former workers on the same kernels, but without the third | 2,385, 2,176, 2,180/s against 2,309, 2,084, 2,166. Once OT is half of the work, one worker nearly suffices. |

The third row leaves a single processor one worker. At 500/s that gave an ECDSA p99 of 4.3, 3.4 and 4.9 ms against 4.4, 3.8 and 4.3, for 3 to 7% more CPU time.
Offering 1,900, 2,600 and 5,000/s gave 1,615, 1,666 and 1,860/s with the first row alone, so overload does not lower the rate.

| no gain | result |
| --- | --- |
| `sched_yield` in each yield | The busy key's p99 was 25 ms against 11. |
| a worker that spins for 0.5 ms before it sleeps; yields every 300 µs | idle 6, 5, 12%; 9% |
| a window of 64 ECDSA sessions instead of 32 | 2,090, 2,273, 2,163/s |
| a second processor from an excess of 5 ms instead of 1 | ECDSA's p99 was 4.5, 4.8, 3.2, 6.0 ms against 5.1, 4.7, 4.4, 7.8, and Ed25519's 3.9, 4.2, 2.2, 3.9 against 2.7, 2.3, 2.6, 4.8. |
| 4 times the headroom of a small heap | Perhaps 15% of the p99, when a node collected every 1.5 to 3 s. Fewer allocations then made that about 6 s. More headroom would also endanger the documented memory of unauthenticated connections. |

## The adaptive `GOMAXPROCS` stays

Seven members on 8 cores, with half ECDSA and without the third row above. Cells are the CPU time in ms, and then ECDSA's p99. Runs with `*` had 4 to 17% steal, and the generator's own lateness is about 40% of the p99 at 2,500/s.

| nodes | rate | former workers | **now** | now, without adaptation |
| --- | --- | --- | --- | --- |
| 2 cores | 500 | 2.40, 2.32, 2.19 | 2.34, 2.19, 2.09 | 2.85*, 2.59, 2.95* |
| | | 6.1, 4.4, 4.0 | 5.2, 4.7, 3.6 | 15*, 4.4, 28* |
| | 2,500 | 1.60*, 1.39, 1.37 | 1.56*, 1.39, 1.26 | 1.70*, 1.72*, 1.67* |
| | | 52*, 19, 24 | 36*, 21, 15 | 46*, 21*, 19* |
| 8 cores | 500 | 2.30, 2.39, 2.15 | 2.56*, 2.10, 2.00 | 3.09*, 3.55*, 3.05 |
| | | 7.1, 6.7, 3.8 | 9.6*, 4.2, 3.3 | 5.2*, 13*, 4.8 |
| | 2,500 | 1.38, 1.57*, 1.43 | 1.65*, 1.50, 1.64 | 2.10*, 1.99*, 2.07* |
| | | 24, 36*, 24 | 55*, 20, 18 | 38*, 17*, 14* |

Without adaptation a signature costs 9 to 69% more, and 27% at the median. Its p99 is no better at 500/s, and about a quarter better on large nodes at 2,500/s. With 4 members at 500/s it was 7.3 and 4.8 ms against 4.4 and 4.5.
The yields show no cost in a healthy group, but these runs do not resolve 5%: the last row's median CPU time is 15% higher, with more steal. OT setups no longer start all processors.

With 4 members on 2 shared cores, the yields halved the p99 at 500/s: 14 and 23 ms against 46. Beside a flood of 6,000 Schnorr requests per second, 100 ECDSA requests per second had no refusal.

## Result

82e9f125 and 1adf9a5c alternately, so with the faster kernels, and with the OT that fills the minimum reserve. Nothing was refused.

| p99, ms | 82e9f125 | 1adf9a5c | ratio |
| --- | --- | --- | --- |
| ECDSA at 500/s | 11.5, 9.5, 8.7 | 4.6, 3.3, 3.1 | **0.405**, 0.34, 0.35 |
| Ed25519 | 8.0, 5.7, 5.6 | 2.6, 2.3, 2.0 | 0.32, **0.406**, 0.36 |
| the busy key | 15.7, 17.2, 23.3 | 9.9, 8.6, 18.4 | |

Two of the six ratios just miss 0.4. The busy key's last run shared its cores with other processes.

## What stands in the way

- At 500/s, a trace had no run of OT above 1.3 ms. Its longest waits were the collector's slices of 2 to 6 ms. Schnorr alone had a p99 of 3.3 ms on this host, in one run.
- On two processors, the threads that share a core cost 3 to 6% of the capacity, and probably most of the busy key's p99. Moving threads by their affinity would serve one kernel's placement, and was not built.
- The work of a refresh, and the reading of OT messages, do not yield. No run had a CPU quota or a heap of the target's size.
