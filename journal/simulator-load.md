# Overload in the simulator

[signing-policy.md](signing-policy.md) has the present rules, which replace some of these.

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

With members as coordinators, 5 of 90 random scenarios still missed the bound, with a p99 of 117 to 159 ms and no failed request. There were two causes.

| cause | what was tried | result |
| --- | --- | --- |
| A partition of 3 members left a backlog just below the 0.4 s at which a member sheds. Retries kept it alive for over 2 s. | **Kept:** a backlog counts every request that has waited since the queue was last empty. | A timer with the same effect gave a normal p99 after 0.8 s instead of 2.1 s. The count passes that seed too, and sheds nothing more during an outage. |
| After a pause of 2 to 3 s, all its requests arrive at once and get 3 attempts each. That is 1.6 s of CPU, and grows with the pause. | Shedding at 0.2 or 0.1 s, at most 64 waiting requests, shedding until the queue is idle, and the API server's rule for a connection's backlog. | Each still failed 5 or 6 of 6 pauses of 3.1 s. |
| | A window of 32 for members. | 1 of 6 failed. Dropped, because it halves what a group with long round trips serves. |
| | **Kept:** the simulator runs the API server's `admission.Pacer`, and the random scenarios' clients have the 2 s deadline of `dilmun bench --naive-attempts`. | 0 of 6, normal after 1.2 s. 1 of 300 random scenarios fails, as described below. |

A client without a deadline cannot meet the bound after a long pause on any server, since every request of the pause still needs its answers.
The scripted tests keep such clients, for faults of 1.5 s, and now include the pause. Running the pacer there showed a fault of the product: a held request
without a deadline returns as a retry, and 6 to 11% of the requests still failed 2 s after the pause. Holding for 0.5 s failed 12 of 24 scripted cases.
Such a request is now held only beyond 2,048 refusals instead of 512, and 0 of 24 fail.

**Open.** That one scenario, a surge of 2.1 s, is normal after 0.6 s, but has a p99 of 122 ms in the checked second. Without a fault, the highest p99 of 186 seconds was 75 ms.
The probable cause is the [outdated latencies](signer-selection.md#outdated-latencies-after-an-overload) by which members choose signers: the highest p99 after 36 surges
was 87 ms with them, 60 ms without them, and 69 ms without the samples of a congested flow. That gain is too uncertain to change the selection.

The planted bug `fall-back-when-slow` had become marginal with 20 clients, so its pause now has 100.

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
