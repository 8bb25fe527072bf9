# SDK arguments, HTTP/2 sessions and one retry table

## A GOAWAY ended the process

During a rolling restart the TypeScript SDK died of an uncaught `received GOAWAY without any open streams`.
`restart.test.ts` (8 clients, real nodes) reproduced it on the released SDK 8 s into its first run.

The cause is in `Http2SessionManager` of connect-node 2.1. On GOAWAY it destroys the session with an error, which Node.js
emits only after the socket has closed. A request in between moves the manager to a new session and removes the old one's
listener. Reading the class showed more of the kind: an assertion that throws inside an unobserved promise, and a
verification that never settles if the session closes without an error. A scripted server found one that reading had
missed: a stream that closes with NO_ERROR before its response leaves the attempt pending for ever.

| option | verdict |
| --- | --- |
| `process.on("uncaughtException")` | A library must not own that handler. |
| Subclass the manager, and add a listener to `stream.session` | Covers only sessions that carried a stream, and keeps the two hangs. |
| Our own session holder behind the transport's `sessionManager` interface | Chosen: about 90 lines. Listeners are never removed. |

The holder sends no PING. The probe of an avoided node already tests the connection, so a probe that times out with no
response byte since its start destroys the session. TCP keep-alive covers idle connections.
`connection.test.ts` injects 9 kinds of event 30 times each; the released SDK fails 2 of them.

## Arguments

`Uint8Array.from("sign in 42")` maps each character to a number, and `Uint8Array.from(arrayBuffer)` is empty. The same kind
was in the viem account, through viem's encoders, which trust their types:

- `signAuthorization` without `chainId` signed for chain 0, which is every chain.
- `data` without `0x` lost its first byte, and hex of odd length was padded.
- A `chainId` given as text was left out of an EIP-712 domain.
- A `null` fee field, as JSON-RPC has them, selected another transaction type.

Options go through one table of readers, by name. Refusing every option that a method does not use would break callers
that share one object among methods, which TypeScript allows. Ignoring unknown names lets `ownerPublicKey` create a key
without an owner. So only a name that no method has is refused, and an option without a reader does not compile.

In Go the kind is a nil pointer inside a `crypto.Signer`, a seed passed as a private key, and a `Key` decoded from JSON,
which lacks its unexported root.

## One table

The fix of 91da146 had reached only Go. `test/testdata/retry-scenarios.json` now drives the call loop of both SDKs in
virtual time, and checks the result and the number of attempts. A scripted server with real sockets was rejected: on a
busy machine hedges change the number of attempts. The table does not cover the Go SDK's direct signing, which TypeScript lacks.
