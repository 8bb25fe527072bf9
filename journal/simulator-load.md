# Overload in the simulator

## Problem

At 51e2c67 a pause of 1.5 s stopped signing for good, and 100,000 seeds had not seen it: work took no simulated time, so
no queue could grow.

## Model

Each process has one CPU for its signing plane, and each message, share, credential check and API request has a constant cost.
Only the sums are measured: 4,500 Ed25519 signatures per second on 2 CPUs with the client as coordinator, and a quarter
of that with a member. Charging the host's real time would need no constants, but no seed would replay.

| version | result |
| --- | --- |
| Queues take turns by task, and API requests share one queue | Wrong. Under overload the API queue held 1.5 s of requests in front of admission, which no parameter of admission changed. In Go each request is a goroutine, and a goroutine runs for up to 10 ms. |
| Every group is slowed to 1,000 signatures per second, so that a run costs 3 s of CPU | All 8 cases with 20 clients or with members as coordinators failed. For coordinating clients that is a group with 0.45 CPUs, so the model now has the 2 CPUs of the measurements. The failures were real for such a group: see below. |
| 2 CPUs, Go's scheduling | Kept. A run costs about 11 s of CPU, so one seed in 200 is one. |

## What it found

At 80% load a backlog drains at 20% of the capacity, so each 0.1 s of queued work takes 0.5 s to clear. The window of 256 requests
and as many waiting ones are 0.1 s of work at 4,500 per second, but 0.45 s at 1,100. With members as coordinators, p99 was
therefore 0.3 to 1.7 s two seconds after each kind of fault at 5dbdea8. A smaller queue alone still failed in 3 of 4 cases. A window of 64
passed all, as did a cost of 4 for a request that a member coordinates. The product now has that cost, which the planted bug
`weigh-member-as-client` removes, and a member sheds a backlog of more than 0.4 s.

**Open.** With members as coordinators and naive clients, 7 of 80 random scenarios still miss the bound. No request fails after 2 s,
but p99 is 108 to 725 ms instead of at most 100 ms. Five are pauses of 4 or 7 members for over 2 s, whose waiting API requests all arrive
at once and are then retried. One is a surge of 3 s, and one a partition of 135 ms, which was not traced. The scripted pause of 4 members for
1.5 s misses it narrowly too. Shedding at 0.1 s instead fixed 2 of the 7. Neither the random seeds nor the scripted tests include
these cases; `CoordinatorCount: 0` in `drawLoadScenario` reproduces them.

The window is a count and not a time, so a group that is slower than about 2 CPUs needs longer than 2 s.

With 20 coordinating clients, about 1 scenario in 150 missed the bound because the clients avoided idle members:
see [signer-selection.md](signer-selection.md#outdated-latencies-after-an-overload).

## Planted bugs

A pause of 4 members for 1.5 s, at 63e025f:

| change | 1 client | 20 clients |
| --- | --- | --- |
| A request moves to a member after 100 ms, without a budget | recovers just in time | 19% still fail after 2 s |
| Unlimited credits | no signature to the end of the run | p99 1.65 s |
| Every late attempt is replaced, without a budget | recovers | recovers |
| Signers ignore the deadline | recovers | recovers |

The first two are planted bugs. The credits bound the work that the other two waste, so this check does not show that the
budget or the deadline is needed by itself.
