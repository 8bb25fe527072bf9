# The cost of a sign-up

2.5 million wallets must be created in 20 minutes on 32 cores, one request each, which is 2,100 per second. Across groups, a label
and a request ID together may cost twice a label. A sign-up here has a label and a passkey owner, who signs the creation.

## Roofline

With all hyperthreads busy, an Ed25519 verification takes 105 µs and a passkey's assertion 170 µs. Each of 7 members verifies both, and computes the tweaked key in 25 µs.
Four of them serve an HTTP call and sign an attestation, in about 200 µs each. Key generation adds 0.25 ms. That is 3.2 ms, or 7,000 per second on 32 cores with the client's 1.3 ms.
The log has one entry in flight, so the leader's serial time per request is a second limit.

## Measurements

`scripts/benchmark/signup.sh` with 256 requests in flight, on an idle machine of 32 cores with ext4. The two builds alternated, 3 runs each. CPU is that of all nodes, in ms per wallet.

| | 5b981c35: per second; CPU | 03cca895: per second; CPU |
| --- | --- | --- |
| 1 group, label | 730, 793, 818; 10.6, 9.9, 9.5 | 1,431, 1,699, 1,666; 8.2, 6.8, 7.0 |
| 4 groups, label | 1,364, 1,582, 1,601; 14.4, 13.0, 13.0 | 1,441, 2,022, 1,998; 11.7, 9.7, 9.9 |
| 4 groups, both names | 184, 274, 255; 144, 107, 115 | 693, 956, 918; 29.7, 24.4, 25.3 |

The old build refused 11 to 15% of the requests in one group, and the new one none. The first pair of runs lost CPU time to the host.
In that pair, the new build did not finish 400,000 wallets in 130 s with 1,024 in flight. Both names still cost 2.5 times a label.

Across regions with round trips of up to 66 ms, 25 sign-ups per second with a label had a p99 of 309 and 324 ms, with the leader in the largest region.

## One group

Only the first row was measured by itself, on 4 cores of a busy machine.

| change | gain |
| --- | --- |
| Verify the credential's covering signature first. Cache verdicts, verify an entry's requests in parallel, and compute their public keys together. Look up a decision only after a new entry. | 15.1 to 6.8 ms. It was 12.5 ms while the owners' signatures were not yet cached. |
| The API and the log share the memory of valid signatures. | 4 of 11 verifications of the credential. |
| The leader checks its queue in parallel, expands a new shard once, and decodes the public shares in parallel. | By the profile, about 140 of its 400 µs per request. It came after the table above. |

The log already batched its entries and certificates, so a wrong guess was that those were the cost. Repeated verification on the control goroutine was.
What remains is flat: signatures are a third, hashing of CBOR 9%, the collector 6%, and each member spends some milliseconds on an entry of any size.

## Both names

| change | calls saved of 45 |
| --- | --- |
| Propose the request ID's pass without a query. A decided step answers as a query would. | 4 |
| Show the home's attestations to the endorsers. | 16 |
| A member that has applied the entry of both names follows no route for the same statement. | 12 |
| One endorsement covers a Merkle tree of a node's waiting steps. | Up to 4, and the log's 28 verifications. |

A model's review found that a flag in the label's record, or one bound to the expiry, would give keys to a copy that the other home had rejected. So the memory is per statement, and is not stored.

Three things showed only under load:

- The SDK asked another member every 300 ms, and each repeated all steps: 35 calls in place of 10. It now waits 1 s for a member that answers probes.
- An overloaded member refused the last step, after the costly ones, and the retries kept it overloaded. It now refuses the first.
- A creation counted as delayed after 200 ms, which every one takes across regions. With 500 ms, a slow election still refused some. It is now 3 s.

## The control goroutine, and batches of passes

The builds alternated on an idle machine of 32 cores without AVX-512, on ext4. A run had 20,000 to 35,000 wallets. The first pair lost CPU time to the host.

| groups, names, in flight | 4b0bb5a8: per second; CPU | as fb3c9c01: per second; CPU |
| --- | --- | --- |
| 1, label, 256 | 1,577, 1,607, 1,668; 7.8, 7.8, 7.4 | 2,088, 2,205, 2,049; 6.4, 6.1, 6.3 |
| 1, label, 768 | 2,138, 2,189, 2,198; 7.5, 7.3, 7.3 | 2,739, 2,706, 2,813; 6.1, 6.0, 5.9 |
| 4, label, 256 | 1,523, 1,677, 1,758; 11.6, 11.1, 11.0 | 2,027, 2,000, 2,063; 9.0, 9.1, 9.0 |
| 4, both, 256 | 769, 803, 836; 28.1, 27.7, 27.6 | 857, 979, 1,039; 19.7, 18.3, 17.8 |

With 768 in flight, up to 13 requests of a run were refused and repeated before, and up to 3 after. **Both names cost 2.19, 2.01 and 1.97 times a label, so the limit of 2 is not reliably met.**
The new build also has other work of that period, such as a faster verification of P-256.

A group to which a tool had dealt 2.4 million wallets took 60,000 more at 2,266 per second, with 768 in flight, no refusal and at most 1,161 MiB per node.
That was one run on 22 cores of a busy machine. **No run has created all 2.5 million through the API at this rate.**

One group uses about half of the cores. Timers in `Flush` showed why: with 1,024 in flight the leader's control goroutine was busy for 96% of the time, at 400 µs per request.
Of those, 97 applied the entry, 96 synced and sent it, 78 checked the queue and 37 tracked its own requests. With 256 in flight an entry took 50 ms, and a sign-up waited for more than two.

| change | gain |
| --- | --- |
| A table of multiples for an Ed25519 key after 256 valid signatures (`edverify`). | 19 instead of 60 µs per verification, for 220 KB per key and 14 MB at most. |
| A new shard's keys are decoded and summed in parallel. A submission builds no view of the group. | With the first row, 1,666 to 1,732 became 1,931 to 2,049 per second. |
| Workers verify a request while it waits for the entry in flight, and an entry while it is certified. The admitting member leaves covered owners' signatures to the log. | The rest: about 6% with 256 in flight, but on another machine. |
| An SDK sends concurrent sign-ups with both names to one member, which passes their request IDs in one call per home. One attestation covers a tree of passes. | The ratio fell from 2.4 to 2.5, to the figures above. It needs concurrency within one client. |
| Failed: a batch of passes delays the next by at most 40 or 15 ms, instead of 100. | 18.4 and 19.5 ms against 18.5, in one run each. |

In 4 groups, about half of the CPU time is per entry and not per request: each member syncs 3 times, with a mirrored bbolt commit and a write of the keystore's counter each time.
Both names need two entries in sequence, so a fixed number in flight gives them half the rate, and twice that cost per wallet. Fewer syncs per entry would help all rows.

Not built:

- Attesting outside the control goroutine, which would save a sign-up two waits behind a sync. It must first be shown that no member then attests after it has stopped serving.
- One attestation per entry, sent with the acknowledgements, so that a client asks one member instead of 4. By the profile that is a fifth of all CPU time.
- A hand-written encoding for the 22 digests of a creation, which are 4%.

A sign-up's p99 exceeds 1 s beside a recovery only if the leader is killed. It then waits for the election, whose timeout is 1 to 2 s.

## The names of log format 1

Their rules are in `control/migration/format1`. They cannot become ordinary steps, because the state has only [hashes](endorsed-steps.md#conversion) of the requests.
The state machine keeps an adapter, the flags that mark converted records, and `isUnrelatedID` for the labels of formats 2 and 3.

## A full group through the API

`signup.sh 2500000 1 --concurrency 768 --check-keys` ran once on 97e22008, on 32 cores and ext4. It made 3,387 wallets per second, or all in 738 s, with 4.7 ms of the nodes' CPU time each.
The p50 was 212 ms and the p99 578 ms, in a closed loop, and 135 requests got `overloaded`. The highest resident size was 1,151 MB. The listing took 24 s and the lookup of every label 226 s, and both matched.
Three earlier runs of 35,000 wallets made 2,706 to 2,813 per second.
