# The size of the source

## Problem

The source should be smaller than that of release 5de5922, which has 54,939 lines. It had grown to 57,017. The count covers Go and
TypeScript without tests, generated code, `test/` and `internal/testing/`. The guess was that parallel changes had written
the same logic twice, and that deleted mechanisms had left code behind. **The guess was wrong: this search removed 7 lines.**

The largest net changes since the release, in lines:

| Packages | Change |
|---|---|
| `signing/policy`, `signing/coordinator` | +1,388, -1,034 |
| `crypto/dkls/assisted`, `signer/volepool` | +436, +389 |
| `control/member`, `control/groupstate`, `control/absence` | +398, +304, +254 |
| `api/agent`, `api/apihandler`, `api/apiserver` | +478, +337, -223 |
| `cmd/dilmun`, `model/topology` | +354, +254 |
| `sdk/typescript/src`, `network/routing` | -1,941, -216 |

## Method

A model read the API packages, most of both SDKs and of the CLI, provisioning, routing, direct signing, admission, the signer and
the OT packages. It did not read the control plane, the coordinator, the policy or the VOLE pool. Two searches covered all packages:
one for Go declarations and fields without a use, a reader or a writer outside tests, and one for repeated sequences of 34 tokens
with variables renamed. The longest repetition that it found has about 50 tokens.

## Removed

| Change | Lines |
|---|---|
| `Backend.GetStatus` took a context and returned an error, which three callers handled. Neither implementation could block or fail. | -7 |
| Four places encoded a private key as PEM. They now call `pki.EncodePrivateKey`, which also clears the DER of a new TLS key. | 0 |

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
| Test support in `apitest`, `signingtest`, `memfs`, `memkv` and five smaller packages, about 3,100 lines | It counts as source. Moving it to `internal/testing/` would change the count and simplify nothing. |

A substantially smaller source needs the removal of a feature or of an optimization.

## After the move of packages

The load generator and the history checker, about 2,990 lines that the binary has always linked, moved into `internal/operator`, where they count. About 3,110 lines that
only tests use moved into `internal/testing`, where they do not. Neither is a change in size. Like for like, the Go files that the binary and the SDK link and the TypeScript
source, without generated code, grew from 54,002 to 56,141 lines.
