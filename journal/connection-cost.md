# The cost of a connection, and 1,000 clients

The aim was half of 82e9f125's CPU time per direct connection. **It is missed:** on a quiet Zen 3, a connection costs 0.52 to 0.56 times as much, by the medians of [the last series](#what-was-kept).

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

## Second pass

The same benchmark, in 5 alternating runs on the Zen 5 while little else ran in its virtual machine. Runs of one build still differ by up to a third.

| phase | 82e9f125 | first pass | second pass | ratio of the medians to 82e9f125 |
| --- | --- | --- | --- | --- |
| 64 at once | 1.26, 1.15, 1.29, 1.18, 1.17 | 0.66, 0.83, 0.81, 0.91 | 0.77, 0.74, 0.82, 0.81, 0.70 | 0.65 |
| all at once | 1.39, 1.39, 1.48, 1.49, 1.12 | 0.85, 0.87, 0.86, 0.94 | 0.75, 0.78, 0.75, 0.67, 0.85 | 0.54 |
| 250 per second, one run | 2.15 | 0.93 | 0.85 | 0.40 |

Beside other load the second pass gained more: 0.77 and 0.87 against 1.70 and 1.58 with 64 at once, and 0.81 and 0.61 against 1.29 and 1.57 all at once. The first pass had 1.14 and 1.07 then.
Two later runs of the second pass, with no control, gave 1.3 to 1.5, probably because the host was busy.

The kernel's times per thread showed what Go's profile omits. The runtime's monitor thread took 0.1 ms per connection, in 4 to 5 wake-ups, because each ordinary system call of an idle process restarts its polling.
No single change exceeds the noise of the total, so each row has its own counter. They were measured in this order, beside other load.

| change | gain per connection |
| --- | --- |
| The API's listener accepts, reads and writes with raw system calls (`rawtcp`) | The monitor thread takes 63 and 66 µs instead of 93 and 117. |
| The credential's signature by the tables of `edverify` | 48 to 61 µs instead of 85, in profiles. It needs 256 valid signatures of one credential, and the first pass had measured a loss. |
| Sockets that clients have closed are released every 100 ms | The monitor thread takes 37 and 45 µs instead of 47 and 62. |
| The small read that ends a handshake is charged, but does not wait again | One timer fewer, which the count of wake-ups does not resolve. Spare ECDSA tickets take 22 µs instead of 32. |

These were not kept:

| option | result |
| --- | --- |
| Waits for CPU time that end on multiples of 5 ms; staying on one processor; loading the terms of `edverify` before adding them | Each is within the noise, in 12 or more measurements. |
| RFC 6979 for the certificate's signature | 26 µs instead of 32, which is not worth losing the randomness. |
| Handshakes on long-lived goroutines | Not built. Copying stacks takes about 20 µs, and `net/http` runs the handshake itself. |
| The first ping after 1 to 3 s | Not built. It saves half a ping, but that ping corrects the hello's round trip. |
| No spare tickets for a set with a member that has never answered | Not built. Clients whose hello took 5 ms ask for them, but the rule would help only this benchmark, whose clients reach one member. |

The wrong guesses were session tickets, for which the SDK does not ask, and the number of system calls, of which only the reads, the writes, the accept and the close matter.

**What stands in the way.** Of about 0.8 ms, the handshake of `crypto/tls` takes 0.37, with 0.23 for the key exchange and the signature. The credential takes 0.05, the nonces 0.04, the collector 0.04,
the scheduler 0.04, the monitor thread 0.03, and the accept, the close and the tickets 0.02 to 0.03 each. A connection allocates 75 KB, mostly in `crypto/tls`, and has up to 14 page faults of 2 µs.

## What was kept

Of the second pass, only the tables of `edverify` stay. The other three changes (94737714, 71e5cc2c and 9aa5fead) saved about 65 µs together, and did not reach the aim on the Zen 5.
They replaced `net.TCPListener` for all API traffic, and added a special case to the flood limiter. cd9e04f4 reverts them. It alternated with 82e9f125 on a quiet Zen 3:

| phase | 82e9f125 | cd9e04f4 | ratio of the medians |
| --- | --- | --- | --- |
| 64 at once | 1.72, 1.54, 1.46 | 0.70, 0.86, 0.83 | 0.54 |
| all at once | 1.65, 1.66, 1.80 | 0.92, 0.90, 1.07 | 0.56 |
| 250 per second | 2.18, 1.98, 2.12 | 1.05, 1.11, 1.23 | 0.52 |

By subtraction the reverted changes would give 0.49 to 0.52 there. That was not measured.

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
