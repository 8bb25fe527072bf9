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

## On reserved CPUs

The group has 2 reserved CPUs of a virtual machine, and the generator 6 unless stated. The host was still busy: the capacity for Ed25519 measured
1,120 to 1,840/s, and moved by 30% within one run of 8 s. So a worst window is good to about 15 points. Each share is of a capacity that 6 or 8 clients measured just before.

### Cause

Counts of attempts per second, and profiles of all 7 nodes, show that almost no signing work is lost. The nodes' CPU time went to handshakes, 2.3 ms each with P-384:

- A client without a signature in the last 1.9 s took each refusal to a new member. A light client often has none. This made 150 to 350 connections per second as an ECDSA surge began.
- A request that waited 400 ms in a member's queue made its client avoid the member or fail over: 30 to 120 connections per second.
- From about 15 s on, the clients reached 64 successes, opened 25 connections per second, and hedged on them 50 times per second.

At 10 times the generator was also 3.7 s late, because the SDK signed each request before its own queue refused it.

### Each change

Worst 2 s window from 400 clients, in surges of 10 s; one run per cell. Each row includes those above it.

| change | Ed25519, twice | 10 times | ECDSA, twice | 10 times | other gain |
| --- | --- | --- | --- | --- | --- |
| 8cd1a26 | 66% | 56% | 74% | | |
| `node:http2` without Connect's transport; the credential signs only what the window admits (a24e110) | 79%; 73% (*) | 70% (*) | 69%; 54% (*) | 31% (*) | The client's CPU time per signature: Ed25519 1.60 to 1.22 ms, ECDSA 5.8 to 4.6 (medians of 3). The generator is 1.2 s late (*). |
| For 10 s after a refusal, a client with signatures keeps a member that answers a ping (fe83ef6) | 81% | 80% | 93% | 101% | At most 15 connections per second after the first 2 s. The generator is at most 0.3 s late. |
| In that time it does not hedge, and connects 8 times more slowly (c93d30f) | | | | | In seconds 20 to 30 of a surge, the fixed work per signature is 89% instead of 83% of its share of the profile at capacity. The rates, 72% after and 80% before, show only the host's drift. |

(*) The generator had 4 CPUs, and was saturated at times.

The price of the last two: for 10 s after a refusal, a client leaves a stopped member after 400 ms, or 800 ms if it needs a connection, instead of at the hedge delay. And a corrupt
member can refuse a client with one connection for 10 s after each signature that it gives, instead of 1.9 s.

**Dropped:** no hedge if the member has answered other calls since. At 80% load the clients hedge up to 16% of their requests, which looked like the cause of
refusals there. The rule did not help. Refusals in 3 alternating runs of 6 s, with and without it: Ed25519 78, 0, 212 against 249, 139, 0; ECDSA 63, 89, 55 against 80, 25, 0.
These runs had no fault, so **80% of a capacity that was measured a minute earlier is at times above the capacity**. That also explains the earlier ECDSA fault run.

### Results

At c93d30f, one run per cell, with surges of 30 s. Cells with (d) are from c00830b with the dropped rule, 4 CPUs for the generator, and, apart from the mix from 400 clients, 8 or 10 s.
The mix's capacity is computed from the two others; members shed ECDSA first, so its count can exceed 100%.

| scenario | target | Ed25519 | ECDSA | mix |
| --- | --- | --- | --- | --- |
| twice, 400 clients: worst window, mean | 90% | **81%**, 91% | **78%**, 90% | 132%, 150% (d) |
| 10 times, 400 clients | 75% | 88%, 100% | **73%**, 91% | not valid: the generator was 7 s late (d) |
| p99 before and 2 s after these surges, in ms | equal | 28, 25; 33, 39 | 104, 48; 69, 69 | 40, 26 (d) |
| twice, 1 client (42ad9ea; ECDSA for 10 s) | 90% | **78%** | **60%** | **49%** (d) |
| 10 times, 1 client | 75% | not valid: 7 s late (d) | **42%**, and 1.3 s late (42ad9ea) | not measured |
| 80%, 4 paused for 1.5 s: refusals from 2 s after the end | 0 | **28** of 3,490 | 0 | 0 (d) |
| 80%, 4 killed for 3 s | 0 | **31** of 3,566 | 0, but p99 was 1.1 s | **10** of 1,411 (d) |
| 80%, 3 isolated for 3 s | 0 | 0 | **5** of 783 | 0 (d) |
| a credential at a quarter beside 99 clients at twice, refused (d) | 0 | **100** of 3,761, all in its first 2 s | **2** of 688 | 0 of 1,440 |
| other keys at a quarter beside a hot key at twice (d) | served | p99 357 ms | 557 of about 550 expected were served, but over 1% were refused | not measured |

No surge had a `no_quorum`. The remaining misses:

- **400 clients at twice the capacity** get about 90% on average, so the worst window is below it. The rest is HTTP/2: reading and writing frames takes 17% of the nodes' time
  instead of 11%, because 400 connections share no system call, and members refuse about 400 requests per second. A client with 2 to 8 requests per second has no window to shrink.
- **One client is bound by its thread**, which was 100% busy while no member refused anything. It verifies a secp256k1 signature in 2.5 ms with `@noble/curves`, and Node.js has
  neither key recovery nor BIP-340. Its limit is about 1,400/s for Ed25519 and 330/s for ECDSA. The agent has no such limit.
- **The refusals after faults** are as frequent as those without a fault, in the runs above.

### 400 clients after a long fault

This is not met. With 400 ECDSA clients at 80%, service is normal 3 to 4 s after a pause of 4 members for 3 s, and not yet 5 s after a kill; in both runs the generator had 4 CPUs and was saturated.
During the fault every client tries every member, since a failover may overdraw the budget by 256 attempts, which is no limit for a light client. It abandons each handshake after 3 s and
starts another. A paused node's kernel accepts them all, and the resumed node did the key exchange for each.

Since c00830b a node skips the key exchange if the client has closed the connection. After a pause of 15 s, 21% and 15% of the requests of the fifth second were refused with that, and 89% without it (one run).
What remains is one live handshake per client and resumed member: an estimated 1,400, or 3 s of CPU time. Not tried: a light client could neither probe nor fail over to an avoided member without a connection.
It would then need another way to leave a corrupt member that answers probes.
