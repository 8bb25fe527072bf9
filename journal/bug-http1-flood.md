# An HTTP/1.1 flood resets connections (narrowed)

A model found it with `overload.sh`. Each request that finds no idle connection dials, so a flood of requests is a flood of handshakes.

**Causes.** A busy listener closed each connection that had waited 300 ms, which fails the request even if another connection becomes idle. And each delayed refusal held a connection for 0.5 s, so 6,000 per second needed 3,000 more.

**Fix.** [Handshakes wait](bug-late-handshakes-give-no-quorum.md#the-fix), those of HTTP/1.1 in their own queue. A connection's first read does not wait again after its accept. Each new connection permits 128 further prompt refusals,
so only clients with a fixed pool are delayed. The excess is [refused unread](cost-of-a-refusal.md#refusing-unread).

**Tests.** `TestBusyListenerReadsTheRequestOfANewClient` was an expected failure. `TestRefusalsStayPromptWhileClientsOpenConnections` fails without the credit.

## What stays open

With 7 nodes on one core, about 1,100 ECDSA requests per second are absorbed. At 4,400 of Ed25519 the group signs 3%: an accept and a hello cost 150 µs even without a handshake, the client's own queue then
delays each request until its timeout, and each timeout closes a connection. The generator's 4 cores were saturated by dials too, so these single runs say little about the nodes.

| tried, at 5,400 to 6,000 per second | signed per second | `overloaded`; resets; timeouts |
| --- | --- | --- |
| One handshake and one accept per poll of the network | 0 to 100 | 9,594; 1,772; 17,743 |
| 4 of each per poll | 0 to 205 | 22,272; 147; 12,298 |
| 4 handshakes per poll, and free accepts (kept) | 12 to 50 | 5,566; 6,102; 19,569 |

Slower accepts only move the wait into the kernel's backlog, where it delays the SDKs too. `TestNewClientHearsOfTheNodeBehindAFloodOfDials` is expected to fail.
