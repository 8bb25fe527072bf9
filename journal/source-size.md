# The size of the source

## Problem

The source should be smaller than that of release 5de5922, which has 54,939 lines. It had grown to 57,017. The count covers Go and
TypeScript without tests, generated code, `test/` and `internal/testing/`.

The largest net changes at that time, in lines:

| Packages | Change |
|---|---|
| `signing/policy`, `signing/coordinator` | +1,388, -1,034 |
| `crypto/dkls/assisted`, `signer/volepool` | +436, +389 |
| `control/member`, `control/groupstate`, `control/absence` | +398, +304, +254 |
| `api/agent`, `api/apihandler`, `api/apiserver` | +478, +337, -223 |
| `cmd/dilmun`, `model/topology` | +354, +254 |
| `sdk/typescript/src`, `network/routing` | -1,941, -216 |

## Two wrong guesses

**That parallel changes had written the same logic twice, and left dead code.** Two searches covered all packages: one for declarations and fields
without a use, a reader or a writer outside tests, and one for repeated sequences of 34 tokens with variables renamed. The longest repetition has about 50 tokens.

**That the tools around the service could be rewritten in two thirds of their space, which would remove 1,500 lines.** A model read `cmd/dilmun`, `operator`, `node`, `storage`,
`base`, `auth`, `topology`, the examples and about half of the control plane. Only the load generator had a layer too many. The rest is mostly
distinct checks, each with its own error message. **This removed 372 lines.**

## Each change's own gain

| Change | Lines |
|---|---|
| `Backend.GetStatus` took a context and returned an error, but neither implementation could block or fail. | -7 |
| Four places encoded a private key as PEM. They now call `pki.EncodePrivateKey`, which also clears the DER of a new TLS key. | 0 |
| The load generator calls the SDK without an adapter or copies of its types. Its meter adds up differences and runs inside `Run`, an errgroup replaces the verifier's pool, and a trace is validated without a state object. | -233 |
| The parser supplies each command's client, profile, manifest, cluster and operator session, and five key commands share one type. Three small files join those of their subjects. | -102 |
| The benchmark of the TypeScript SDK's former queue is deleted. | -18 |
| Three more such files join those of their subjects, which saves only their imports. The audit log's defaults use `cmp.Or`. | -19 |

Of the 102 lines, the orders gave none. An order is now a plain method and no closure with three results, but its error check takes the lines that the closure took.

The generator is as accurate as before. In `BenchmarkPacing`, alternately on a busy machine, its median send delay was 94, 89 and 85 us before, and 83, 75 and 70 us after.
Its CPU time per request was 41, 36 and 45 us, and 35, 40 and 40 us.

## Examined and kept

| Candidate | Reason |
|---|---|
| Request handling in the agent and in a node | They already share the server, limits, pacing, decoding and metrics of `apihandler`. A node authenticates and forwards; the agent calls the SDK. |
| Validation in TypeScript | JavaScript converts a value of the wrong type into other bytes before the agent sees it. |
| Derivation and addresses in TypeScript | The methods of `Key` are synchronous, so they cannot call the agent. |
| The statement in TypeScript | The agent must not choose what an owner signs. |
| The check of a public key against its key ID in TypeScript, about 15 lines | It repeats the agent's check, but guards the conversion from which addresses derive. |
| The status in four structs | They are the member's state, the wire message, the public Go API and the JSON of `dilmun status`. The last three are released, with different names and units. |
| `apierror.Attestation`, a copy of the protobuf message, about 25 lines | Without it the control plane would import protobuf, and a field of the public `client.Error` would change its type. |
| `client.Derivation`, `Addresses` and `AddressOptions`, copies of types of `walletkey` | An alias of an internal type shows no fields in the SDK's documentation. |
| `wire.AppendFixed` instead of `encoding/binary` | The library reflects on each byte of an array. |
| Chained revocations, and creations of log format 1 | This code reads stored topologies, and finds stored keys. |
| `GetSequence` of a pending VOLE, about 8 lines | It has no caller outside tests, but a test checks with it that both sides number a VOLE alike. |
| `admission.Queue` | The policy or the signer uses each of its methods and options. |
| The vector paths of `curve`, `field` and `blocks`, about 1,100 lines | They are in use, so removing them costs speed. |
| Rate mode and trace mode of `bench` | Both are already a sequence of events for one runner. |
| The local cluster and a fleet | The local cluster already calls `provision` for every step, and adds only processes. |
| A histogram library | The sparse histogram has 100 lines, of which about 20 are buckets. The rest counts refusals, and a result file stores it. |
| The verifier of bbolt's pages, 232 lines | bbolt's own check ends the process on a damaged file. |
| `atomicfile` beside `vfs.ReplaceFile` | One needs a random temporary name and a mode. The other needs a fixed name, from which a shard is recovered, and a simulated disk. |
| The interfaces of the keystore and of the node's control plane | Tests wrap or replace both. |
| The TypeScript load generator, 190 lines, and the clients of `bench` without an SDK, about 150 | Published figures come from them. |
| The spellings of a list of hosts that spreadsheets write, about 45 lines | Tests require them, and users' files have them. |

A substantially smaller source needs the removal of a feature or of an optimization.

## After the move of packages

The load generator and the history checker, about 2,990 lines that the binary has always linked, moved into `internal/operator`, where they count. About 3,110 lines that
only tests use moved into `internal/testing`, where they do not. Neither is a change in size. Like for like, the Go files that the binary and the SDK link and the TypeScript
source, without generated code, grew from 54,002 to 56,141 lines.
