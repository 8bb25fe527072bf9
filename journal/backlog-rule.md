# One rule for refusals: the backlog

## Problem

A coordinator shed its queue when one attempt's latency, times the backlog, exceeded a timeout. That refused bursts which an idle group could sign, so a predictor exempted bursts:
two leaky buckets, a decaying rate of signatures and a pause detector, each [fitted to one case](bug-idle-group-refuses-burst.md). Three expected failures remained.
The queue also started the newest request first, so a slowdown of 2 s let the oldest miss their deadline although none had to.

The two demands conflict. In order of arrival, 1 s of backlog at 80% load drains for 5 s and misses no deadline, but P9 requires normal latency after 2 s.
So some requests that could be signed must be refused. The question is only when.

## Rule

`admission.Queue` serves in order of arrival, and a key with fewer running requests first. A backlog is never overload in its first 1.65 s, unless 2,048 wait. After that it is if:

- a request has waited for 825 ms or missed its deadline, or
- its length is above the line from its peak (plus 250 ms) to zero, 1.65 s after that peak. A backlog that still grows is exempt, because its cause has not ended.

Overload refuses all but a quarter of the credits at once, and ends 0.5 s after the last refusal. ECDSA signers use the same queue, but hold a session for 0.5 s before they refuse it.

## What P9 needed beside it

Each row is from the simulator's 43 load scenarios, with the rows above it. Several seeds were run only where a count is given.

| finding | change | effect |
| --- | --- | --- |
| The rule alone | | 13 scenarios failed; 10 had members as coordinators. |
| A member that sheds sends its callers' retries to the others, where the same backlog gets a new 1.65 s. | A start says that its member has just shed. 2 such peers put a member into overload, which it does not pass on. | p99 after a kill: 1.2 s, then 36 ms. |
| | Failed: the report only ends the 1.65 s. | The waves of retries count as growth: 0.2 to 1.1 s. |
| A paused member takes the requests of the pause for a burst. | They count as queued since the pause began. | Kept from the former rules; not removed in turn. |
| Overload is found later than before, and a full window of a slow group needs 1.3 s to drain. | For 3.3 s after an outage or a detection, a Schnorr flow cuts its credits to 50 ms of the signers' queues, but by at most three quarters. | 20 clients after a pause: 357 ms, then 39. It replaces the halved grants. |
| | Failed: the same cut at all times. | A round trip that grows by 50 ms looks like a queue, and the window collapsed: two burst tests failed. |
| | Failed: no lower bound on the cut. | Nothing starts while the window drains, and an idle key was refused beside a busy one. |
| 400 ECDSA clients each hold a small backlog. | A signer's refusal puts its client into overload, and a wait of 825 ms counts. Measured together. | 3 of 8 seeds failed, then 0 of 10. |
| A client with one credit refused a third overlapping request, 2 s after a kill. | In overload 3 requests may wait for 50 ms. | 2 of 10 seeds failed, then 0 of 12. |
| | Failed: none may wait. | The clients left the overload too early: p99 421 ms. |

A slow group with 20 clients still has little margin: after a surge, 1 of 16 seeds exceeds the p99 of 100 ms, before and after.

## The timeout of an attempt

It was 4 times the expected latency, without a bound, and so could exceed the deadline after slow signatures. Beside one signer that omits its round, 10 of 24 seeds of `TestCorruptSignersCauseNoRefusalUnderLoadWithBothSources`
refused 1 to 8 requests before the checked time, and 9 of 12 before this rule. An attempt that waits for only some of its signers now has at most a round trip and 300 ms, and 0 of 24 seeds refuse any.

A light client also had no hedges after a region had stuttered, because only its few successes paid for them. It now gets one per second for an attempt of which some signers have answered.

**Failed:** deleting the single credit of an outage, which the cut might have replaced. 400 clients then missed P9 after a kill in 6 of 6 seeds.

## Cost

The first 1.65 s of an overload raise the latency to as much as 825 ms, where the excess was refused after 0.4 to 0.8 s. A burst within 0.5 s of a refusal is taken for retries.

## Open: a burst beside a steady load

Beside 80% of a capacity of 1,750 per second, bursts of 100, 300 and 600 were signed. Of one of 1,000, 311 requests were refused, although none had waited 0.6 s: it would drain in 2.9 s.
Starting the newest first without a refusal might meet both demands, by calculation. It was not built, because retries make a true overload look the same. `TestQueueRefusesNoBurstBesideASteadyLoad` is expected to fail.
