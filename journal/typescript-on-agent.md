# The TypeScript SDK on the agent

## Problem

The SDK had its own routing, hedging, topology and verification. The copy had drifted, got a third of the Go SDK's capacity, and needed a member as
coordinator, and so a second round trip. This replaces the design in [typescript-sdk.md](typescript-sdk.md) and [typescript-overload.md](typescript-overload.md).
The SDK's source lost 2,603 lines and gained 662. Only the chosen options were built.

## Design

| question | choice | rejected |
| --- | --- | --- |
| Reaching a private agent | Its standard input and output. Their end also ends the agent, whatever kills the parent. | A socket in a temporary directory: any process of the user could sign, a read-only container has no such directory, and cleaners delete sockets. `PR_SET_PDEATHSIG`: only Linux, and tied to a thread. |
| The protocol | Frames of 10 bytes around unary Connect calls, which the agent passes to its ordinary handler and limits. `openAgent` upgrades a connection to the same. | HTTP/1.1 needs a connection per call, and so a queue in TypeScript. `node:http2` had measured 0.26 ms slower than that, and its stream IDs run out on a pipe that cannot be reopened. |
| The binary | `dilmun-agent`, 13 MB, for 4 platforms in one package. A git URL builds only the host's. | `dilmun`, 39 MB. One package per platform, which needs a registry. Windows: the transport uses Unix system calls, and nothing here could test it. The three builds for other platforms are compiled but not run. |
| An owner's statement | Built in TypeScript. | `BuildStatement`: a shared agent could then choose what an owner signs. |
| The agent's identity | Fetched for each change and owner signature. A repetition names the credential, so it never becomes another request. | Fetching it once, which gave `unauthenticated` for good after a restart with another credential. |
| `getKey` without a quorum | `ReadKey`, which only `open` uses. | A flag on `GetKey`. Programs on `openAgent` rely on its failure. |

**What failed.** Without the SDK's queue, 220 concurrent ECDSA calls got `overloaded` on a busy machine, where 256 took 3.1 s: the Go SDK's timeout includes the
wait, and the old one did not. More than 32 ECDSA calls in one turn of the event loop now become a batch.

## Measurements

All on a 32-core virtual machine that other work kept at a load of 60 to 160. The benchmarks had 10 CPUs at `nice -10`, which did not isolate them.

**Latency**, `agent.sh` at 100 requests/s, 6 runs of 12 s, in ms:

| scheme | Go p50 | TypeScript p50 | gap in p99 |
| --- | --- | --- | --- |
| Ed25519 | 1.5 to 1.8 | 2.6 to 3.2 | 1.4, 2.2, 2.7, 3.6, 5.2, 5.5 |
| ECDSA | 3.2 to 5.6 | 4.6 to 7.3 | 2.2, 2.7, 2.7, 3.1, 3.5, 9.9 |

**The target of 2 ms at p99 is missed on this machine.** A call without network work took 0.55 ms at p50 and 4.1 ms at p99, so the tail is the wait for a CPU at two more wake-ups.
Python over HTTP/1.1 had the same latency: the frames save a queue and connections, but showed no gain in latency.

**Overload**, `overload.sh` with the group on 2 CPUs, one run per cell. Surges last 6 s; their cells are the mean goodput in percent of the capacity, which
moved by 30% between measurements, so figures above 100 mean only that nothing collapsed. Faults affect 4 members for 3 s at 60% load;
their cells are the refusals from 2 s after the end. Clients without an SDK make one attempt. The scheme is Ed25519 unless stated.

| client | capacity per s | twice | 10 times | pause | kill | isolation |
| --- | --- | --- | --- | --- | --- | --- |
| TypeScript, 1 client | 3,340 | 101 | see below | 0 | | |
| TypeScript, 6 threads | 3,360 | | 138 | | | |
| TypeScript, 120 clients | 2,950 | 132 | 179 | 0 | **1,650** | 0 |
| TypeScript, 1 client, ECDSA | at least 400 | 108 | 105 | | 0 | |
| agent, HTTP/1.1 | at least 4,980 | 99, 105 | | | 0 | |
| agent, HTTP/1.1, ECDSA | at least 500 | | 107 | | | |
| agent, gRPC | 4,140 | 96 | **73** | | | 0 |
| node, gRPC | 1,100 to 1,400 | 81, 95 | | 0 (120 clients) | | 0 |
| node, JSON | 1,060 to 1,360 | 70, 121 | | | 0 (120 clients) | |
| node, HTTP/1.1 | 1,150 | 70, 89 | | 0 | 0 | |

- One thread makes about 11,000 calls/s, at 86 µs each. At 33,000/s it fell 17 s behind, and had not recovered 4 s after the surge.
- 120 clients needed 5 s after a kill, and 3 s after the surge of 10 times. The likely cause of the first is 480 handshakes beside 4 starting nodes on 2 CPUs; it was not traced.
- At 10 times over gRPC the generator was saturated, and shared its CPUs with the agent. The worst 2 s had 19%.
- 120 clients that connected during the run had up to 28% refusals in its first second, at a third of the capacity.
