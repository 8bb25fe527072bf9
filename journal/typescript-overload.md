# Overload in the TypeScript SDK

## Problem

The SDK sent every call at once, failed over after 400 ms without a budget, and told no member its deadline. Of 220
concurrent ECDSA inputs on an idle group with 3 CPUs, 186 failed, as `no_quorum`.

## Design

The budget, the hedge timing and the throttle are those of packages `retry` and `routing`. There are four differences.

| difference | reason |
| --- | --- |
| `timeoutMs` starts when a signature is sent. One that has waited half of it is refused only if further ones arrive. | bitcoinjs makes concurrent calls, not a batch. A single burst then succeeds however slow the machine is, and lasting overload is still refused. |
| The window is at most 32 for ECDSA and 64 for Schnorr. | One thread verifies every signature, so more in flight only delays its own timers. |
| A client connects to one more member per 64 successes. | 400 new clients otherwise make 2,800 handshakes. |
| Any scheme's answer shows that the group has a quorum. | In a mix, ECDSA is shed first and had no recent answer of its own. |

The first version had a fixed window, and repeated a refusal locally until its delay had passed. It was replaced when
the same rule collapsed in Go at 10 times the capacity.

## Measurements

`GENERATOR=typescript scripts/benchmark/overload.sh`: a group on 2 CPUs, its clients on 8 others, three such groups at
once on a 32-core virtual machine. One run each, with 7 clients on 7 threads unless stated. The SDK verifies every
signature. Series A precedes the last two differences above; series B has them, and a noisier host.

Capacity is the rate served under a surplus: 1,340 to 1,870/s for Ed25519 and 124 to 157/s for ECDSA. B takes 1,500 and 140.
The same method gave 820 to 890/s for equal thirds of the three schemes. That was wrong, because shedding ECDSA raises the
count; the two pure figures give 360/s, which B takes. So A's figures for the mix are omitted, and B's can exceed 100%.

| scenario | target | Ed25519 | ECDSA | mix |
| --- | --- | --- | --- | --- |
| A: 220 inputs, 3 CPUs | none fails | | none; 1.6 s as a batch, 1.0 s as concurrent calls | |
| B: 80%, 4 paused for 1.5 s, refusals from 2 s after the end | 0 | 262 of 3,600 | 0 | 0 |
| B: 80%, 4 killed for 3 s | 0 | 8 | 0 | 0 |
| B: 80%, 3 isolated for 3 s | 0 | 172 | 0 | 0 |
| A: twice, 30 s, worst 2 s window | 90% | 77% | 70% | |
| A: twice, 1 client | 90% | 34% | 63% | |
| A: twice, 400 clients | 90% | 12% | 0% | |
| B: twice, 400 clients | 90% | 5% | 9% | 4% |
| A: 10 times, 30 s | 75% | 89% | 74% | |
| B: 10 times, 10 s | 75% | 57% | 93% | 173% |
| A: a credential at a quarter beside one at twice, refused | 0 | 0 of 4,752 | 18 of 397 | |
| B: the same | 0 | 0 of 3,744 | 1 of 336 | 31 of 901 |
| A: other keys beside a hot key at twice the capacity | served | p99 338 ms | p99 898 ms | |

No collapse outlasted its cause, and after every surge of one scheme p99 was at most 210 ms 2 s later. The targets for the worst window are mostly missed.

- **400 clients** get almost nothing for the first 2 to 7 s of a surge. Then ECDSA is served at about its capacity, and Ed25519 at 57%
  (B) to 85% (A). The guess that handshakes alone cause this was wrong: fewer connections removed the refusals before the
  surge for ECDSA and the mix, but not the gap. Probably 400 initial windows of 4 exceed what the group can refuse in time,
  and a client that sends one request a second learns slowly. This is not profiled.
- **One client** is bound by its thread: about 800/s for Ed25519 and 300/s for the mix. The agent removes that limit.
- With 7 clients the mean at twice the capacity is at the capacity, but single seconds vary by a quarter, as does the capacity itself.
- Ed25519 at 80% was refused before the fault too (4 to 11% in the first seconds), so on that host 1,200/s was at its capacity.
- `no_quorum` still appears with all members up: in B with 400 clients for 0.1 to 1.9% of the requests, and in no other surge of B.
