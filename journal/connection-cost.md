# The cost of a connection, and 1,000 clients

The aim was half of 82e9f125's CPU time per direct connection. **It is missed:** a connection costs 0.6 to 0.7 times as much.

## Measurements

`scripts/benchmark/connections.sh`: 1,000 clients and members of 2 cores, on a shared Zen 5 without AVX-512. Each release has its own SDK. A figure is the members' whole CPU time in ms
per connection, from the first dial until they are idle again, with one second of pings and the close. Three runs alternated. The new build had the reverted use of idle CPUs;
an earlier one without it gave 1.01, 1.04, 1.08 and 1.62 in the first three phases. The phase `distant`, with ECDSA tickets, ran only on 82e9f125: 2.53.

| phase | 82e9f125 | now | ratio of the medians |
| --- | --- | --- | --- |
| 64 at once | 1.69, 1.38, 1.54 | 0.99, 1.04, 0.98 | 0.64 |
| all at once | 1.69, 1.44, 1.94 | 0.93, 1.02, 1.08 | 0.61 |
| 250 per second | 2.30, 2.27, 2.59 | 1.63, 1.67, 1.69 | 0.73 |
| the same, with one signature of each Schnorr scheme | 2.73, 2.70, 2.74 | 1.59, 1.92, 1.92 | 0.70 |

**What stands in the way.** Of the 0.95 ms in a profile with 64 at once, `crypto/tls` takes 0.44, with P-256 0.07, ML-KEM 0.10 and the certificate's signature 0.05. System calls take 0.2, partly within that,
the credential's signature 0.07, the collector 0.05 and the 2 nonces 0.04. The floor of 0.35 ms assumes warm caches and counts neither the close nor a wake-up. A lone handshake runs with cold caches, and costs 0.6 ms more.
The profiles are Go's, because `perf` was not permitted, so they do not divide the kernel's time.

## Each change

Single runs at 250 per second on 7 members, in this order, unless the row says otherwise. Differences below 10% are noise.

| change | ms per connection | verdict |
| --- | --- | --- |
| 82e9f125 | 2.38 | |
| AVX2 base multiplications | 2.07 | Another change. It matters little once the nonces are gone. |
| One nonce per scheme instead of 8, from the stock | 1.76 | Kept. |
| The hello's round trip replaces the first probe | 1.65 | Kept: one wake-up and two messages fewer. That run also had the next row. |
| The credential's signature by the tables of `edverify` | 80 µs instead of 57, in the profile | Failed: the tables are not in the cache. |
| The hello leaves with the client's last TLS message | not measured alone | Kept: one wake-up fewer. |
| `TCP_DEFER_ACCEPT` | 1.74 against 1.62, on one member | Failed. |
| A handshake for which no goroutine waited is not charged | the same; 1,000 connect in 0.7 s instead of 0.9 | Built and reverted; see below. |
| No nonce at all | at most 0.04 less | Not built: every first request would take a second round trip. |
| 1 spare ECDSA ticket instead of 3, until the first ECDSA request | not measured | Reverted: a distant client's first two requests may overlap, and the second took 30 ms instead of 16. Tickets belong to a client and not to a connection, so a renewal needs none. |

**Idle CPUs.** 1,000 clients at once connected in 0.78, 0.74 and 0.90 s, against 0.95, 1.04 and 1.26 in 82e9f125, and 0.98 with only the other changes. The gain is small, since 2 cores are then nearly saturated.
`TestNodeSignsAgainAfterAPauseUnderHTTP1Load` signed all 2,400 requests on its 5 cores, in 3 runs with the change and 3 without. With the cluster and the clients on 2 cores it signed 342, 522 and 475 with it, and 1,058, 817, 466 and 512 without.
A process that others starve can have no waiting goroutine. Charging again for a second after a dropped connection gave 780, 131 and 39. That is noisy, but the limit exists for this case, so it stays.

## What a request costs now

No message has changed, so the SDK of 82e9f125 signs with these nodes, and the reverse.

- A client's first Schnorr request takes one round trip, as before. It asks each of its signers for 2 more nonces of that scheme, so a light client holds 3. One whose requests overlap keeps 6.
- A second request of that scheme within the first round trip takes two. At one request in 2 s and 66 ms, that hits under 2% of the clients, once per scheme and group, and again after a signer's restart.
- After a renewal, a client asks for what it has been using. After a restart it does not, since the member is busy with all its clients.
- Of the first 50 requests of a client that starts at 1,000 per second, 37 waited for nonces instead of 17. Asking all members for 8 at the first wait gave 31, and asking for 8 at the first use 25, which only defers the old cost.
- ECDSA is unchanged.

The simulator charged 1 ms per handshake, with the first nonces, and nothing for later ones. At that cost the requests for nonces made the restart with 400 clients worse: 3 of 8 seeds had a late refusal, against 1 of 6.
It now charges each nonce. Then none of 6 seeds has one, and 600 clients have 70 to 91 instead of about 1,000, so [that issue](bug-handshakes-prolong-an-outage.md) stays open.

## Why 1,000 clients did not start

A generator opened 32 clients at once, and each dials every node twice, for signing and for the API. With 280 nodes that were 14,000 concurrent handshakes. They shared the CPUs equally, exceeded their timeout of 3 s, and were repeated at once.
The first guesses were descriptors, ports and the listeners' limits. None was reached: 25 clients need 14,000 of the 20,000 descriptors.

| one generator | before | now |
| --- | --- | --- |
| 40 clients and 140 nodes, on a third of a core: clients connected to a node | at most 2 during 35 s | 30 after 35 s, at a steady rate |
| 200 clients and 28 nodes, on one core: dials per second while 12 nodes are stopped | 12,000, which saturates it | 2,000 after the first 4 s |
| there, refused of 14,000 requests | 42 | 19 |

Each is one run, with 256 handshakes at once in the first row, and the three changes were not measured apart:

- The generator opens as many clients at once as have 224 nodes together, and at least one.
- A process runs 64 direct handshakes at once. The others wait with their TCP connection, and their timeout starts afterwards.
- A member that the quorum does not need is dialed every 1 to 2 s instead of every 250 ms. Unlike the [paced redials](bug-handshakes-prolong-an-outage.md#paced-redials-built-and-reverted), a client that loses its quorum dials within 250 ms.

A generator still does the work of all its clients: 3,500 pings per second for 7,000 direct connections, and 3,000 handshakes when a region of 3 seats returns. The 19 refusals are from its saturated core.
