# Overload in the TypeScript SDK

## Problem

The SDK sent every call at once, failed over after 400 ms without a budget, and told no member its deadline. Of 220
concurrent ECDSA inputs on an idle group with 3 CPUs, 186 failed, as `no_quorum`.

## Design

The budget, the hedge timing and the throttle are those of packages `retry` and `routing`. These are the differences.

| difference | reason |
| --- | --- |
| `timeoutMs` starts when a signature is sent. One that has waited half of it is refused only if further ones arrive. | bitcoinjs makes concurrent calls, not a batch. A single burst then succeeds however slow the machine is, and lasting overload is still refused. |
| The window is at most 32 for ECDSA and 64 for Schnorr. | One thread verifies every signature, so more in flight only delays its own timers. |
| A client connects to one more member per 64 successes. | 400 new clients otherwise make 2,800 handshakes. |
| A hedge, or a second opinion on a refusal, uses only an open connection, unless the client gets no signatures. | See "The handshake storm". The exception lets a client leave a corrupt member that always refuses. |
| Silence is the sum of timer steps of 50 ms, and a member that answers other calls is not avoided. | Time in which the event loop was blocked says nothing about a member. |
| Any scheme's answer shows that the group has a quorum. | In a mix, ECDSA is shed first and had no recent answer of its own. |

The first version had a fixed window, and repeated a refusal locally until its delay had passed. It was replaced when
the same rule collapsed in Go at 10 times the capacity.

## First measurements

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
  (B) to 85% (A). Preferring connected members removed the refusals before the
  surge for ECDSA and the mix, but not the gap. The next guess, that 400 initial windows of 4 exceed what the group can refuse in time,
  was wrong: the profile below shows handshakes after all.
- **One client** is bound by its thread: about 800/s for Ed25519 and 300/s for the mix. The agent removes that limit.
- With 7 clients the mean at twice the capacity is at the capacity, but single seconds vary by a quarter, as does the capacity itself.
- Ed25519 at 80% was refused before the fault too (4 to 11% in the first seconds), so on that host 1,200/s was at its capacity.
- `no_quorum` still appears with all members up: in B with 400 clients for 0.1 to 1.9% of the requests, and in no other surge of B.

## The handshake storm

The generator did not report how late it sent. In the first seconds of a surge from 400 clients it was 2 s late, and the
nodes spent 27% of their CPU time in TLS handshakes. A queued request got a hedge or a failover, which opened a connection. The handshake blocked
the event loop, whose timers then found further members silent. A count of the connections by cause showed almost only such attempts.

Two things magnified it. The generator runs 67 clients on a thread. And the host's OpenSSL configuration prefers P-384, which costs a client
5.3 ms of CPU time per connection against 1.8 for X25519. All figures here are with P-384.

Ed25519 at 750/s and then 3,000/s for 5 or 6 s, 400 clients on 6 threads and 6 CPUs, one run per row, on a busy host.
Each row includes those above it, unless it is marked as dropped.

| change | worst second | send delay p99 | `no_quorum` |
| --- | --- | --- | --- |
| before | 456 | 2.0 s | 453 |
| dropped: the SDK selects X25519. It would also override the host's policy, and hybrid key exchange in later versions of Node.js. | 546 | 2.6 s | 839 |
| hedges and second opinions only on open connections (with X25519) | 518 | 1.3 s | 70 |
| one TLS context per CA; no failover before 400 ms, as in Go; the generator connects its clients first, and does not poll | 537 | 1.2 s | 170 |
| a member that answers other calls is not avoided (*) | 563 | 1.0 s | 22 |
| silence counted in timer steps | 1,120 | 0.1 s | 0 |
| dropped: members shed at an expected wait of 0.1 s instead of 0.4 s. By calculation it refuses a burst of 220 on one slow member. | 1,312 | 0.1 s | 0 |

(*) This run had the members' earlier shedding too.

## Measurements after the fix

At 7840f76, with `--threads 6 --warmup 3s` (2s in the second ECDSA series), clients on 6 CPUs, and 6 clients unless stated. One run each. The host's load average was between 40 and 170,
and the capacity moved by up to 30% within a minute. It measured 1,526/s and later 1,716/s for Ed25519. For ECDSA the first series offered too little and took
252/s; the second measured 404/s, and then served about 290/s. Both ECDSA series are given as a share of 404/s.

| scenario | target | Ed25519 | ECDSA, first series | ECDSA, second series |
| --- | --- | --- | --- | --- |
| 80%, 4 paused for 1.5 s, refusals from 2 s after the end | 0 | 0 | 0, at 50% | **47 of 960**; 7% were refused before the fault too |
| 80%, 4 killed for 3 s | 0 | 0 | | |
| 80%, 3 isolated for 3 s | 0 | 0, and none during it | | |
| twice, 400 clients, worst 2 s window | 90% | **78%** in 30 s, with a mean of 88%; **74%** in 10 s | **83%**, at 1.25 times | **39%** in 10 s |
| the same, first 2 s | 90% | 103% and 110% | 83% | 51% |
| 10 times for 10 s, 400 clients | 75% | 62%, but the generator was 3.3 s late | **42%**, at 6 times | **26%**, and the generator was 1.1 s late |
| a credential at a quarter beside one at twice, refused | 0 | 0 of 3,901 | | 0 of 1,034 |
| `no_quorum` in these surges | 0 | 0 | 0 | 0 |

The gap at the start is gone for Ed25519, and so is `no_quorum`. **The worst window still misses its target.** At twice the capacity a client sends
8 requests a second, which hardly fill its window, so members must still refuse much of the surplus. ECDSA still dips in the second and third seconds. That was not profiled;
probably the clients without a recent signature spend their 3 initial extra attempts on handshakes. The mix, one client and the hot key were not measured again.

## Naive retries after a pause

This is the same path through a member, without an SDK: JSON with 3 immediate attempts at 1,200/s, a capacity of about 1,500/s, and 4 members paused for 3 s.
The members sign at their capacity from the first second after the pause. But retries of old requests look new, so they displace new ones, and the spare 20% drains them slowly.

| variant | failures in the third second after the pause | in the fourth |
| --- | --- | --- |
| as it is | 148, 229 | 22, 1 |
| members shed at 0.1 s | 140, 144 | 0, 0 |
| the same, and no refusal is held | 302 | 72 |
| members shed at 0.1 s, and a request with less than half of its timeout left waits behind the others | 36, 69 | 0, 0 |

None meets the bound of 2 s, so none was kept. The last one ran on a quieter host.
