# The TypeScript SDK dropped input (bugs 2.1, 2.7, and parts of 2.10, 2.14 and 2.15)

A model that did not write the code found these at 6f5d503.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 2.1 | A transfer with `get to()` was signed without a recipient; a batch input with `get path()` by the root key. | `readObject` copied only own enumerable fields, and nested values stayed the caller's. | It reads getters, inherited fields and the expected names, once each. Transactions and typed data are copied in depth. |
| 2.7 | A signer had the address of a deleted key. | The signers formatted the public key themselves. | All three call `checkNotDeleted`. |
| 2.10 | A Solana `path` and a creation's `ownerSigner` were ignored. | One list of options served all methods. | Each method names its options, and refuses any other that has a value. |
| 2.14 | A domain's `chainId` of `"8453"` was refused. | viem omits text from the domain. | It is converted to a bigint. |
| 2.15 | An RSA passkey's error asked for Ed25519. | The owner check ran first. | The passkey check is first. |

Three leads are fixed too: `type: "0x1"` dropped the access list, a later change of `accessList` altered the result, and an integer out of range threw viem's error.

Allowing one options object for all methods, as typescript-input-and-sessions.md chose, was wrong. The cost of the fix is that such a caller now gets `invalid_argument`.

Each test of `sdk/typescript/test/input-fidelity.test.ts` fails on the sources of 6f5d503. No protocol changed, so there was no design review.

What remains: a transaction's unknown field other than `input` and `gasLimit` is ignored, because viem's actions pass their own parameters.
Typed data ignores a field that its declared type lacks. Later fixes cover [transactions](bug-viem-signs-incomplete-transactions.md) and [a null owner](bug-ignored-input.md).
