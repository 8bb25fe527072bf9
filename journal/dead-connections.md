# Forgotten connections and silent nameservers

## Problem

Models found both as testers. After a NAT had forgotten an agent's connections, its calls failed for 10 s, although new connections worked: direct connections ended after 3 s
without an acknowledgement, and HTTP/2 after 13 s. With the first of two nameservers silent, a lookup took 5 s, each dial gave up after 2 or 3, and the status advised `node replace`.

Nodes and clients now open every TCP connection through package `tcpdial`.

## Forgotten connections

| option | verdict |
| --- | --- |
| Shorter pings | A paused or overloaded node would get a handshake from every client just when it returns. |
| `TCP_USER_TIMEOUT` of 0.5 s | The same after each short loss of the path. |
| **Close a connection whose retransmission is unacknowledged while 2 new TCP connections succeed** | Chosen. A paused node's kernel acknowledges, and a lost path fails the probes, so neither costs a handshake. It needs Linux's `TCP_INFO`; elsewhere the pings remain. |

The first signature after the loss takes 0.48 s. The first version still failed `GetKey`: it asks one member at a time, and found the 7 dead connections in turn, each just before its failover delay.
One forgotten connection now makes the router probe all. A peer's connection is checked at each heartbeat, so it ends after at most 1.5 s instead of 4.

## Nameservers

Go's resolver takes its timeout only from `resolv.conf`. After 250 ms a second lookup therefore starts, whose sockets are closed after 250 ms each. The first continues, so a slow nameserver still works, for the next dial.
A dial waits 1 s for a host's first answer, so that the error names the lookup, and otherwise uses the last answer after 250 ms.

## Two other mismatches with libraries

- Connect sends a gRPC error's headers and trailers separately, and gRPC retries no call after its headers. A wrapper delays the headers until the first byte of a message.
- `processors` judged the load by CPU time, and a saturated thread beside other processes gets less than its threshold. It now also counts waiting goroutines. Beside 4 busy threads on 4 cores, it gets 8,300 to 10,100 hashes/s of the 18,000 that the cores can do.
  Setting `GOMAXPROCS` had also ended the runtime's updates from the CPU quota; the step to all processors now restores the default.
