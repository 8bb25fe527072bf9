# Limits on unauthenticated connections

## Problem

At 51e2c67 the API bounded unauthenticated requests by count (8,192), the peer port refused a 65th handshake, and nothing
bounded connections. Idle connections took every descriptor, so the stores could not open a file; slow bodies took
gigabytes; and 64 silent connections could keep members from reconnecting.

## Options

| option | result |
| --- | --- |
| Refuse or block beyond a count (`netutil.LimitListener`) | Not built. Whoever fills the count excludes everybody, as on the peer port. |
| Shorter timeouts | Not built. Memory is then rate times timeout, and the sender chooses the rate. |
| A share per source address | Not built. Backends behind one NAT or proxy look like one heavy source, and many sources defeat it. |
| A count with eviction of the oldest | Not built. A connection costs 16 KB to 16 MB, so a safe count is too low for 400 clients. |
| **A budget of bytes, descriptors and CPU time, with eviction of the oldest** | Kept: `network/connlimit`, below TLS on all listeners. |

Connections wait in two queues per listener, before and after the server's first write, and the largest queue gives up its
oldest. Silent connections therefore do not displace handshakes, nor one port another. Accepts, reads and requests
wait in one token bucket per listener, so a burst stays in the kernel's backlog. The costs are estimates, not measurements.
The small read that ends a handshake is charged, but [does not wait again](connection-cost.md#second-pass).

## Measurements

`BenchmarkFlood`: 20,000 connections to one node of a local cluster, with a shared 24-core machine at a load of 20 to 50. One run
each. The figure is the peak resident memory that the flood added, in MB.

| flood | 51e2c67 | now |
| --- | --- | --- |
| API, idle | 241 | 25 |
| API, 48 KB of a ClientHello | 2,759 | 38 |
| API, idle after the handshake | 895 | 19 |
| API, slow header | 1,622 | 36 |
| API, slow body | 3,372 | 35 |
| API, open HTTP/2 streams | 11,190 (6,263 connections of 200) | 92 (20,000 of 1,000) |
| Direct, idle | not measured: another ALPN name | 15 |
| Peer, idle; partial ClientHello | 1; 14 (refused beyond 64) | 20; 68 |
| Admin, idle; slow header | 148; 2,598 | 25; 21 |

Now a connected client and `RefreshKey` never failed, and new clients of that node succeeded in 99 to 100% of their calls, with a
p99 of 0.04 to 1.75 s. At 51e2c67 a connected client succeeded in 86 to 100%. Its figures for new clients say little, because the
generator had used up its own descriptors.

`BenchmarkShortLivedClients`, 400 at once, with the 7 nodes on 2 shared CPUs: all succeed in 3 runs, and so does the connected
client, with a p99 of 0.3 to 0.6 s. With the 400 clients on the same 2 CPUs, 63 to 73% succeed. The signers' admission changed at
the same time, and the two gains were not separated.

## What failed

- **HTTP/2 streams added 1 GB with the limiter in place.** The first guess was a burst of handlers. The heap profile showed closed
  connections instead: when one closes with open streams, Go 1.26 stops the idle timer and then closes the streams, which restarts it. The timer
  holds the connection for 10 minutes. The API now has its own idle timer: 1,033 to 138 MB.
- **The guess was the second cause.** One TLS record starts 1,000 handlers before any is charged. Without the
  semaphore on bytes being decoded, the figure is 512 MB instead of 138. Charging 5 ns per reserved byte, not 2, gave 79.
- **One minimum lifetime of 250 ms, and 50 ns for each byte before the handshake,** slowed accepts so much that 82% of new clients timed out
  in the backlog under partial hellos. With 25 ms and a lower charge for that stage, none did.
- **A budget of 24 MiB** gave 100 to 136 MB on a busy machine, where garbage outruns the collector. It is 16 MiB, and the admin port's
  header limit fell from 1 MiB to 16 KiB (115 to 21 MB).

## What remains

A sustained flood fills the kernel's backlog, and new clients of that port wait in it. The API's pool of 8,192 pending requests
stays: it now bounds the slow requests of connections that have authenticated once. Floods on several ports at once share the budget, but were not measured.

## Connections that have waited too long

1,200 requests/s over HTTP/1.1 to a node with 2 CPUs, and a pause of 3 s. Each timeout closes a connection, so each request needs a handshake, and the node's share
of the CPUs allows about 900. The queue grew until each was served as its client left, so no connection was ever reused.
The figures are those of `TestNodeSignsAgainAfterAPauseUnderHTTP1Load`: the signatures for 2,400 requests from 2 s after the pause, in two runs on a busy shared machine.

| state | signed |
| --- | --- |
| Before, with the check for a client that has already closed | 0, 0 |
| A busy listener drops a connection that has waited 300 ms, in place of that check | 553, 357 |
| And no refusal is held until its client's deadline | 2,400, 2,400 |

The wait is the age of the first bytes, from `TCP_INFO`, plus the time until the listener's CPU budget covers them. A listener that has over half of its burst drops nothing, so
a lone client survives a short pause. The cost is that a burst of more handshakes than fit in 300 ms loses the rest; `BenchmarkShortLivedClients` gave 56 to 100% with the rule and 73 to 100% without, at a load above 100.
Serving the newest first was not built: it needs a second queue in front of the kernel's.

Without held refusals, clients of a node that retry without limit recover later: 4 s after a pause over HTTP/2, and 4 to 5 s over HTTP/1.1. [agent.md](agent.md#limits) has the short delay that remains.

The API server's two other rules stay. With one attempt per gRPC request at 10 times the capacity, two runs each:

| without | result |
| --- | --- |
| The refusal on a connection with 300 ms of unread data | Both runs still refused requests 2 s after the surge. With it, neither did. |
| The refusal before the credential is verified | 490 and 320 signatures/s of 6,100 and 6,900 offered, against 590 of 7,450. The noise is as large, so this gain is not established. |
