# The agent

## Problem

Most backends are not in Go. A JSON client has a member coordinate (p50 8.4 ms against 4.6 on 56 nodes), and trusts
that member for new keys. The TypeScript SDK repeats the Go SDK's routing and confirmation, and its signature checks
limit one thread to about 300 signatures/s of a mix. A port per language would repeat all of it again.

## Design

| question | choice | rejected |
| --- | --- | --- |
| Where the logic is | `client.Agent` maps messages to the SDK's own internal calls. It shares decoding, strict fields, addresses and errors with the node's handlers. | The node's `apiserver.Server` over a backend made of the SDK: it authenticates, forwards and attests, none of which applies. The SDK's public methods: they choose the expiry and want a `crypto.Signer`, so a finished owner signature cannot pass. |
| What an owner signs | The unchanged statement. The caller's request ID and expiry are kept. `BuildStatement` returns the text, and `GetIdentity` the cluster and the credential. | A callback from the agent, which needs a stream and state. A statement without the credential, which any credential could then use. |
| Unconfirmed records | `GetKey` fails, and `ListKeys` omits chain codes. | A flag, which a JSON caller would overlook and then derive addresses from one member's word. |
| Access | The socket's mode, and a directory that others cannot write to. | A TCP port, which every local user and web page can reach. |

## Measurements

`scripts/benchmark/agent.sh`: one group and all clients on one 32-core virtual machine, open loop, 5 s per figure, one
run each. p50 / p99 in ms. The host was not quiet: the Go SDK's own p99 for the same load varied from 2.3 to 5.1.

| workload | Go SDK | TypeScript | Python |
| --- | --- | --- | --- |
| Ed25519, 200 B, 400/s, TypeScript on Connect's transport | 0.98 / 2.3 | 2.30 / 7.1 | 2.80 / 9.5 |
| Ed25519, 200 B, 400/s | 1.20 / 5.1 | 1.71 / 5.1 | 1.96 / 3.5 |
| Ed25519, 200 B, 200/s | 1.10 / 2.1 | 2.39 / 6.8 | 2.01 / 3.5 |
| ECDSA, 200/s | 3.33 / 7.4 | 4.44 / 8.9 | 5.91 / 12.4 |
| Ed25519, 64 KiB, 400/s | 3.01 / 8.8 | 4.90 / 16.7 | 7.24 / 17.8 |

The target, a p99 within 1 ms, is met in one row of five, and only because the Go SDK was slow there. Count it as missed.
For small Ed25519 messages the median is usually 0.5 to 1.3 ms higher: two more process wake-ups, and an HTTP library on each side.
The TypeScript figures include V8's compilation, since the warmup is 2 s.

Two changes followed.

- **`node:http` in place of Connect's transport**, which flushes the headers in a write of their own and builds several
  `Headers` objects per call. The median gap fell from 1.3 to 0.5 ms at 400/s (rows 1 and 2). That is one run each, and
  Python, which did not change, moved as much, so the gain is not established. A profile of what remains is flat.
- **Fewer collections in the agent**, for the worst gap. Its live heap is a few MB and a large request is copied several
  times, so every fourth or fifth started a collection. The table precedes this change. Python, 1,000 requests of 64 KiB
  at 200/s, 3 alternating runs on a loaded machine:

| `GOGC` | collections | agent's CPU per request | resident | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 100 | 217 to 231 | 4.7 to 5.1 ms | 40 MB | 4.2, 4.3, 4.7 | 19.1, 9.8, 11.0 |
| 400, chosen | 35 to 37 | 3.1 to 3.3 ms | 60 MB | 3.8, 4.4, 4.2 | 6.1, 14.5, 11.0 |
| 800, 2 earlier runs | 13 to 16 | 2.8 to 3.2 ms | 90 MB | 5.1, 4.2 | 18.6, 8.1 |

The CPU falls by a third; the change in latency is within the noise. Not tried: a protobuf body from Python, which
avoids base64 and JSON for large messages but needs a library.

## On reserved CPUs

Sequential runs met different noise, so since 42ad9ea the three clients send at once, 70 requests per second each. V8 first optimizes the
TypeScript client with 5,000 signatures. Run 1 had 8 reserved CPUs and 2,100 samples per cell, at 7a568ff; runs 2 and 3 had 6 CPUs and 1,400 samples, at c00830b.
The virtual machine was busy. Cells are p50, and then p99 of each run, in ms.

| workload | Go SDK | TypeScript | Python | gap in p99: TypeScript; Python |
| --- | --- | --- | --- | --- |
| Ed25519, 200 B | 1.0; 2.0, 2.2, 2.5 | 2.2; 4.0, 3.8, 3.8 | 2.1; 3.5, 3.9, 4.0 | 1.3 to 2.0; 1.5 to 1.7 |
| Ed25519, 64 KiB | 2.1; 3.9, 5.6, 6.4 | 3.6; 6.1, 8.0, 8.5 | 4.3; 6.8, 8.4, 9.0 | 2.1 to 2.5; 2.6 to 2.9 |
| ECDSA | 2.8; 7.3, 10.9, 17.4 | 4.4; 9.2, 15.9, 18.0 | 4.1; 8.6, 14.4, 22.4 | 0.6 to 5.1; 1.3 to 5.0 |

**The target of 1 ms is missed**, and no change to the agent or its clients was made: the medians alone differ by 1.1 to 2.2 ms. ECDSA's p99 in runs 2 and 3 is mostly
queueing on 6 CPUs. The gap is a sum of library costs in processes that have just woken up. Medians of sequential calls, 2 to 3 ms apart:

| part | ms | how it was measured |
| --- | --- | --- |
| Two wake-ups | 0.16 | An echo on a socket pair. |
| `net/http` and Connect in the agent | 0.41 to 0.46 | `GetIdentity` on a raw socket, less the echo. |
| Python's `http.client` and JSON | 0.36 to 0.64 | The example's client against a raw socket. |
| `node:http` | 0.36, or 0.69 before V8 optimizes it | Against a raw socket. `node:http2` takes 0.26 more. |
| The TypeScript SDK's checks, queue and protobuf | 0.30, or 0.55 | Against `node:http`. |

The profiles are flat. In the agent, switching and waking threads is about half of the samples. `GOMAXPROCS=1` saved 0.1 to 0.2 ms in one run, but would
limit the agent to one core. With 64 KiB the agent still collects once per 50 requests, for about 2 ms, which probably sets that row's p99.
To reach 1 ms, both sides would need a protocol of the project's own on the raw socket, written again for each language. That defeats the agent's purpose, and was not built.

## Limits

The agent had none. 200 bodies of 4 MiB that lacked their last byte held 2,522 MB; they now hold 177 to 240 MB.

| change | reason |
| --- | --- |
| The node's pools of requests moved to `apihandler`, and count bytes. | A count that suits 200-byte requests allows gigabytes of large ones. |
| The socket goes through `connlimit`. A connection counts as authenticated at its first header. | At its first whole request, two large batches on new connections would evict each other. |
| An untouched buffer of 16 MiB replaces `GOGC=400`. | That setting also multiplies a heap that is full of stalled bodies. |
| An eviction ends a stream of frames at once. | After the 100 ms that a request otherwise gets, evicted bodies made it 430 to 560 MB. |

**A flood of retries.** 3,000 requests/s over HTTP/1.1, each retried at once for 2 s, and 4 members paused for 3 s. The figures are the signatures for the requests of the third,
fourth and fifth second after the pause. One run each, on a busy shared machine.

| refusals | signed |
| --- | --- |
| All prompt | 18, 39, 231 |
| `overloaded` beyond 1,000 per second and CPU takes 500 ms | 740, 1,155, 2,495 |
| `no_quorum` too | 2,542, 2,821, 2,962 |
| **Beyond 250 per second and CPU** | 2,992, 2,958, 2,962, with 329 MB |
| The same with twice the connections | 2,646, 2,831, 2,962, with 425 MB |

gRPC recovered without the rule, and a delay there would occupy its 4,096 streams, so only HTTP/1.1 has it. On a node it reduced the failures from 2 s after the pause
from 161 to 3 with 3 attempts, and from 655 to 297 with endless ones. Its unit test checks the rule; only `overload.sh` shows the need.
