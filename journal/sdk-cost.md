# The Go SDK's CPU time

## Problem

A signature should cost the SDK 0.7 of what it did in 9fe3d9d. **It costs 0.94 to 1.0.**

## Measurement

The former figure was the whole load generator's, with its timer and its records, and equal runs differed by 25%. `sdk-cost.sh` builds one small client against both commits, subtracts the same load
without the SDK, and runs both **at the same time** against the same nodes. Two builds of nearly equal cost then agreed within 1.5% in 6 runs, while their times varied from 0.39 to 0.75 ms.

| 500/s on a Zen 5, ms | 9fe3d9d | now |
| --- | --- | --- |
| Ed25519 | 0.641, 0.664, 0.648 | 0.612, 0.644, 0.642 |
| BIP-340 | 0.760, 0.669, 0.669 | 0.735, 0.662, 0.657 |
| ECDSA | 0.794, 0.903, 0.884 | 0.776, 0.900, 0.834 |

## Roofline

A client without any protocol writes to 4 TLS connections, reads them on 4 goroutines, wakes its caller once, and verifies one Ed25519 signature with the standard library.
Beside 9fe3d9d it took 0.32, 0.24 and 0.26 ms against 0.55, 0.39 and 0.40: **0.59 to 0.65**. So the target leaves 5 to 11 points for the policy, the commitments, the encoding and all garbage, which take about 35.

| part of an Ed25519 profile | % |
| --- | --- |
| scheduler and poller | 27 |
| writes, with the receiver's TCP on loopback; reads | 18; 7 |
| verification; commitments | 10; 3 |
| allocation and collection | 7 |
| policy | 6 |
| stack growth | 6 |

## Options

| option | result |
| --- | --- |
| Grow a new goroutine's stack in one step | **Kept.** By itself 8, 0 and 6%. A caller that reuses its goroutines gains nothing. |
| Verify with our own lanes | Not built. It would save about 5 to 8%, but the final verification is a library's, so that no defect of ours can return a wrong signature. |
| Pool the coordinator's objects | Not built. No allocation takes over 0.5%. |
| Wake only for the last reply, by `SO_RCVLOWAT` or a poller of our own | Not built. It is the only way to 0.7. It hides each signer's latency and declines from the policy, and saves less across regions. |
| Omit ECDSA's interim replies, which are 4 of its 8 | Not built. The policy needs them to find a late signer. |

## The agent

In 3 alternating runs on a busy Zen 5, it took 1.36, 1.28 and 1.16 ms at 9fe3d9d, 1.16, 1.09 and 0.96 at 4b0bb5a8, and 0.93, 0.89 and 0.82 now: 0.68 to 0.71 of the release. Its gain was not divided among the changes.
