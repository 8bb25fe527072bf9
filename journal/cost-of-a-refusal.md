# The cost of a refusal

## Problem

At 10 times the capacity, every interface should keep 75% of its goodput. If a signature costs s and a refusal r, goodput is (1 - 10 r/s) / (1 - r/s). So **r must be below s/37**.
An SDK and the agent refuse in their own process, at no cost to the group. A client without them needs a node to refuse.

## The measurement was wrong first

`overload.sh` took the capacity from seconds 1 to 3 of an overload, in which the [first backlog](backlog-rule.md#cost) is refused. It found 963 per second where the group signed 1,530.
The reference phases were then not saturated, and the surge began on an idle group. That gave 41% through a member and 58% for gRPC; with the right capacity the same binary had 82 and 37.

The agent's timeouts were mostly the generator's. At 57,000 calls per second the agent used 0.4 cores, and the generator was 3 s behind.

## Results

Percent of the goodput at 10 times, in 3 alternating runs on a separate machine. The group had 2 cores, and for the agent 1, so that the generator kept up. No signature was invalid.

| client | 4b0bb5a8 | 3cf70bcc |
| --- | --- | --- |
| `DisableDirectSigning`: Ed25519; ECDSA | 95, 67, 92; 107, 85, 79 | 95, 92, 93; 95, 86, 95 |
| the agent's gRPC: Ed25519 on 8 connections; ECDSA on 1 | 99, 93, 94; 101, 78, 95 | 82, 86, 83; 89, 97, 88 |
| Go SDK: 400 clients of Ed25519; 1 of ECDSA | 105, 95, 101; 97, 90, 90 | 97, 83, 85; 98, 81, 101 |
| gRPC to the nodes, 7 connections | 31, 49, 28 | 28, 37, 36 |
| JSON to the nodes, 840 connections | 1, 8, 2 | 0, 2, 3 |

The agent's Ed25519 and the 400 clients fell by about 12 points. Their reference rose by about 10% with other changes of the nodes, and their surges did not. That was not traced.

## The member path

The [throttle](bug-overload-outlasts-cause.md#the-member-path-fixed) ended 0.5 s after a member's last refusal, even if it was refusing 90% itself. The members then verified and queued up to 7 times 2,048 requests.
Now its own refusals prolong it, and it always bounds a client at 2,304 in flight. From 60% load to 16,000 per second, one run signed 1,180 per second, and refused 21 afterwards. The two changes were not timed apart.

## Plain clients: the target is ill-posed with net/http

Through a member s is 1.2 to 1.4 ms, so r may be 35 µs. Profiles of the nodes give 100 to 150 µs:

| share of the nodes' CPU time, % | gRPC at 8,500/s | JSON at 13,000/s |
| --- | --- | --- |
| net/http's HTTP/2, its system calls, stacks and garbage | about 34 | about 50 |
| Connect, decoding and the error | 19 | about 25 |

So net/http alone takes 75 to 85 µs, and a handler that cost nothing would keep about half of the goodput.

| option | verdict |
| --- | --- |
| Refuse before Connect, with a cached response | Not built. By the profiles it saves a fifth of r, for a second decoder of each protocol. |
| Pace a connection's reads, or lower its stream limit | Not built. The calls then wait in order at the client, and arrive just before their deadline. It protects only other connections. |
| Close a connection that is behind | Not built. It fails unrelated changes with an unknown outcome. |
| Our own connection loop on x/net/http2's framer, which refuses on the reader | Drafted in 700 lines, and never run. It is the only option that could reach 35 µs. Rejected, because it would be our own unauthenticated attack surface. |

One HTTP/2 connection also has a limit of its own. With 4,000 streams, `h2load` got 7,400 to 7,700 answers per second from an agent that used 2.6 of 4 cores, at a mean of 0.45 s.
By reading, each frame passes between two goroutines, which wait behind the handlers.

## HTTP/1.1

Each request that waits needs another connection, and so a handshake. At 5,000 per second on one core, the group signed almost nothing even without the delay of refusals, in one run whose accepts had their [own budget](bug-late-handshakes-give-no-quorum.md#narrowed).
A node cannot send `overloaded` through TLS without the handshake that it lacks the time for. At 13,000 per second the generator was itself 6 s behind.

## Lookups of many clients

Members grant no credits for lookups, so each client now halves its own while they take 825 ms, and adds 1 per round trip otherwise. 40 clients offered 3,000 per second to a group on one core, in one run each:

| per second, in seconds 5 to 8 | answered | refused within 1 s | failed later |
| --- | --- | --- | --- |
| before | 0 | 690 to 1,000 | 2,000 to 2,310 |
| now | 350 to 590 | 2,410 to 2,650 | 0 |

The first 3 s still time out. That run preceded the rule that a lone late lookup changes nothing.

## Refusing unread

With 7 nodes on one core, 10 times the capacity left 6% of the goodput for gRPC, 2% for JSON and 6% for HTTP/1.1. Single runs at about 6,500 per second, where the group signs 650 to 750:

| option | gRPC; JSON, signed per second | cost of a refusal, µs |
| --- | --- | --- |
| The capacity check on a cheap parse of the body, with a cached response | 200; 15 | 144; 167 on an idle core |
| The same, and a refused connection is read only every 100 ms | 90 to 300; 55 to 115 | about 65; 105 |
| **A budget of decoded refusals, and a filter below net/http** | 400 to 600; 240 to 400, after the first backlog | 9; 25 in the filter |

The wrong guess was that Connect's decoding matters most. Cold caches and net/http's three goroutines per request do.

A credential may cause 2 decoded refusals per other answer, and 100 per second. So up to 3 times the capacity nothing changes, and a busy key still delays no other. Beyond that, its `Sign` calls are refused without regard to their keys.
Only a connection that has proven exactly one credential is charged, so a claim harms no other credential. That [did not cover a proxy's pool](bug-unread-refusals-hit-other-callers.md).
A second model's review found that another group's refusals counted too, and that a forwarding node's connection could be charged. Both are now exempt, and so are the SDKs. A flood that a node only forwards still costs full refusals.

`network/http2filter` is not the connection loop that was rejected above. net/http still runs the protocol, and until the filter's first answer on a connection, which needs a credential, it gets the client's bytes unchanged.
Afterwards request headers are encoded anew without a table, and the client's window updates first repay the filter's answers. A client with a connection window below 4 MiB gets JSON refusals from the handler instead.

`TestFloodIsRefusedUnreadInEveryProtocol` fails without the budget.

### Results

`overload.sh` with the group on one core and the generator on 4. Other tests took up to 20% of that core, and its speed varied twofold. Several references refused nothing, so the surge was often 8 times the capacity. The Go generator found no invalid signature.

| client, 3 runs | goodput at 10 times, % | `key disable`, s | revocation, s |
| --- | --- | --- | --- |
| Go SDK, Ed25519 | 78, 82, **69** | 0.6, 0.7, 0.8 | 1.1, 1.4, **2.0** |
| the agent, ECDSA | 87, **69**, 81 | 0.6, 0.9, 0.7 | 1.1, 1.2, 1.3 |
| TypeScript, ECDSA | **73, 63**, 102 | 0.8, 0.6, 0.5 | 1.4, 1.1, 0.7 |
| gRPC, Ed25519 | **39**, 61, **36** | 1.7, 1.1, 1.5 | **2.7, 2.1, 3.0** |
| JSON, 120 clients | **31, 46, 35** | **2.4, 2.1**, 1.3 | **3.7, 2.7, 3.1** |
| HTTP/1.1, ECDSA, at only 5 times | no loss | 1.5, 1.3, 1.4 | **2.0, 2.0, 2.2** |
| HTTP/1.1, Ed25519, one run | **3** | **9.5** | 0.6 |

A `key refresh` took 5.7 s under the gRPC flood and 4.2 s under the agent's, once each. **The targets are missed.** An earlier series is omitted from the table: its generator wrote a history, and was up to 3 s behind.
It had 62, 45 and 25% for gRPC, and 16, 47 and 45% for JSON, where one `key disable` got `no_quorum`. Not tried: one decoded refusal per answer, which by the profiles gains about 10 points and ignores keys from twice the capacity on.

## What stays open

Until a member has [found the overload](backlog-rule.md), it verifies and queues up to 2,048 requests, most of which expire. With 7 members on one core that takes 2 to 3 s, in which little is signed and some calls time out.
`TestFloodIsRefusedBeforeItsFirstRequestsExpire` is expected to fail. The agent has no filter, and a TypeScript thread that falls behind is still refused until it has caught up.
