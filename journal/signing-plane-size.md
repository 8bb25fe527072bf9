# Size of the signing plane

## Problem

One admission mechanism was meant to leave the signing plane with fewer lines and fewer tuning constants than the release.
At 8cd1a26 it had 10,394 and 172, against 8,085 and 158. The counts are those of `scripts/benchmark/count-signing-plane.sh COMMIT`.

## Result

**The constants fell. The lines did not.** Each cell has lines, and then constants.

| directory | 51e2c67 | 8cd1a26 | 1bb09ef |
| --- | --- | --- | --- |
| `signing` | 5,382; 98 | 6,861; 97 | 6,656; 89 |
| `apiserver` | 979; 20 | 1,303; 28 | 1,262; 24 |
| `routing` | 773; 21 | 1,165; 22 | 1,140; 16 |
| `direct` | 674; 18 | 703; 18 | 666; 16 |
| `retry` | 29; 0 | 126; 7 | 143; 9 |
| `client` | 248; 1 | 236; 0 | 232; 0 |
| total | 8,085; 158 | 10,394; 172 | 10,099; 154 |

The next table adds up the change of every commit since the release, by its main subject. A commit with two subjects counts under one.

| subject | lines | constants |
| --- | --- | --- |
| The split by role. Import blocks alone grew by about 330 lines. | +470 | 0 |
| Credits, the budget, deadlines, the throttle, and reports of results | +706 | -2 |
| Placement, labels, owner sets, final errors, strict decoding, the agent | +322 | 0 |
| ECDSA tickets and tokens, less a simpler VOLE pool | +319 | -2 |
| Connection limits, and refusals in the status | +105 | +6 |
| Roster proofs | +88 | +2 |
| Choosing signers by tail latency | +76 | +4 |
| A cheaper Schnorr signature, and erasure | +86 | 0 |
| The removals below | -158 | -12 |
| total | +2,014 | -4 |

The six rows from placement to erasure, 996 lines, are features that the release lacked. It already had batches.
Without those rows the plane would still be 1,018 lines above the release: the split and credits added more than they replaced.

## Removals

`deadcode` found nothing that the command cannot reach.

| commit | what went | lines | constants |
| --- | --- | --- | --- |
| f360be7 | The client's buffer of frames before the first status, because the status is now first. Two of the direct server's three counts of connections. | -37 | -1 |
| 54f35e7 | The conversion of errors in each method, and the agent's copy of it. Three options that only tests omitted. A timeout for key lookups, and one of two equal request limits. | -34 | -2 |
| 91e3109 | The second backoff; the coordinator's limit is now 250 ms, not 160. The type `Call`. Totals that repeated metrics. The router's uptime clock, and its idle timeout, which repeated the node's. | -40 | -7 |
| 2bb7f2e | Two of the nonce store's three maps, and the bound of its stock. The second function that waited for an epoch. A client's list of used schemes. | -37 | -2 |
| eec9412 | The option to recycle payloads. Tests and the simulator now recycle them as a node does. | -10 | 0 |

Of the 12 constants, 3 went with their rule, 4 were merged with another, and 4 now follow from another. The last was a sentinel that the script had counted.
No test was removed.

`scripts/benchmark/overload.sh` compared 8cd1a26 with itself plus the first four commits: Ed25519, one client, 2 CPUs for the group and
2 for the client, in alternating runs. No signature was invalid, and no difference exceeds the noise.

| measure | before | after |
| --- | --- | --- |
| direct capacity, per second | 3,662, 3,485, 4,324 | 4,197, 3,026, 3,863 |
| 4 members paused for 1.5 s at 2,800/s: p99 in ms 2 s later, with no refusal | 32, 51, 29 | 24, 71, 41 |
| the same, killed | 21, 20, 43 | 33, 82, 13 |
| gRPC at 3,000/s: worst 2 s window, in percent of 1,500/s | 111, 72, 98, 80, 86, 100, 93 | 93, 88, 102, 80, 92, 82, 98 |
| the same: p99 in ms 2 s after the end | 16, 322, 10, 60, 45, 26, 45 | 82, 81, 81, 45, 22, 22, 40 |

## What stays

None of these was built, so the lines are estimates. Together they would close less than half of the gap.

| candidate | lines | why it stays |
| --- | --- | --- |
| A member coordinates as a client does, without its own keys and generation | 150 | Requests at a refresh would take a second round trip. |
| Members pass credits on, in place of the router's throttle | 60 | It is the one remaining second admission rule, but needs a new API field and a change in both SDKs. |
| The API's pool of pending requests | 100 | `connlimit` does not bound slow requests on a connection that has authenticated once. |
| `encoding/binary` for ECDSA's payloads | 65 | It reflects on each byte. |
| Tail latencies | 75 | With 3 slow members they halve p99 ([signer-selection.md](signer-selection.md)). |
| One health tracker for the router and the coordinator | 30 | They observe different connections, and probe differently. |
| The selection costs as one enumeration | 0 | It would hide 9 constants from the script, and remove no decision. |

## A search of the whole repository

After the throttle had gone ([member-path.md](member-path.md)), we looked for excess outside the signing plane too.

| search | result |
| --- | --- |
| `deadcode`, from the commands and with the tests | Nothing to remove. |
| Functions, constants and fields that only tests read, by type information | A few accessors and sizes, all of which tests need. |
| Runs of 5 equal lines, or lines of one shape | Unrolled field arithmetic, and the 8 update methods that both the node and the agent must declare. A shared type for those would hide them from the agent's documentation. |
| Reading most of `client` and `cmd/dilmun`, and parts of `operator`, `node`, `storage`, `transport` and `placement` | 8 commands opened their client with the same 5 lines, and 3 methods of the local cluster only forwarded: 45 lines went. |

The control plane and the cryptography were searched only by the tools.

**The third history checker stays.** `test/independent` reads only its own record, and knows nothing of a trace's faults. The trace tests need `check-history` to
tell whether a refusal had a cause, so they could not stay as strict without it. It is also a documented command.

A count of the files outside `internal/testing` includes about 3,100 lines that only tests link, such as `memfs` and `signingtest`, if those stay beside their packages.
It omits about 3,000 lines of `loadgen` and `history` that the binary links, while those are inside. Moving either changes that count, and no code.

## The size after the policy

The targets were 120 constants, and 2,000 fewer lines than release 5de5922. **The first is met, and the second is missed by more than half.**

| | 5de5922 | bfb5007 | a5670aa |
| --- | --- | --- | --- |
| constants, by `count-signing-plane.sh` | 153 | 135 | 116 |
| lines | 18,174 | 17,232 | 17,259 |

The lines are those of the Go and TypeScript files in `client`, `cmd/dilmun-agent`, `internal/api`, `internal/network`, `internal/server`, `internal/signing` and `sdk/typescript/src`. They omit tests,
test helpers, generated code, `signer/ecdsa`, `signer/volepool`, and the three packages that moved to `internal/model`. The net change is -915, or -1,025 without 8 commits on other subjects.
After bfb5007 the changes below removed 195 lines, and the work on latency and overload added 209.

Most constants went because two values meant the same, such as the overdraft and the window, or the limits on a topology in a request and in a response. One went with the skipping of pings,
and two with changes to tickets and dials; two are new. So the plane has fewer numbers to tune, and about as many decisions. The script does not read `connlimit`, `apihandler` and `agent`, which have 35 more.

| what went | lines |
| --- | --- |
| The two followers of `routing`, which every user joined to a router with callbacks, and the second copy of the 8 methods that change a key | -64 |
| The second count of attested votes, the second path for one key, and a set of groups that a cache implied | -36 |
| The interface between a signer and its two kinds of coordinator | -35 |
| TypeScript's class between the client and its channel | -20 |
| The rate limiter's own map, and shared constants | -18 |
| The second walk of a fixed payload, the mutex of the reports, and the second context key of a connection | -28 |
| The preference for the newest epoch and the skipping of pings, less the names of `ecdsa_source` and an import | +6 |

A model read all of those directories. What remains is a feature, or has a measured gain. These are estimates:

| candidate | lines | why it stays |
| --- | --- | --- |
| HTTP/2 instead of frames for TypeScript | 240 | HTTP costs Node.js more than a signature costs the agent. |
| Methods and callbacks instead of the policy's events and actions | 90 | The table tests drive the events, and the machine would no longer be passive. |
| A member coordinates as a client does | 90 | `TestSignerJustBehindWaitsAndUsesPreparedNonce` fails. |
| Fairness between credentials | 40 | Half of the smaller credential's requests would be refused. |
| Frames that call the agent without its HTTP handler | 40 | They would need their own limits and metrics. |
| One function for both directions of the wire format | 25 | It replaces plain code with generics, on the path of every message. |
| The reused buffer of a client's messages | 24 | It is part of the fall from 16 to 10 kB per signature. |
