# Small faults in inputs and messages

A model tester who followed the manual found these at 82e9f125. The fixes cost nothing.

| fault | cause and fix | test |
| --- | --- | --- |
| The SDK's git URL failed with an abbreviated hash. | npm drops `::path:` when it expands one. The README's command now has git expand it. | `package.test.ts` installs that form. |
| `importKey` refused an `ArrayBuffer`, and an array of bytes on secp256k1. | It read only a `Uint8Array`, and sent every array as a Solana keypair. | "a private key may be an ArrayBuffer or an array of bytes" |
| The namespace `Acme` was refused for its size. | One message served both causes. | `TestInvalidNamespaceGetsItsCause` |
| While signing was held, `dilmun sign` advised `key enable`. | The advice followed the error's code. A message that names an order now gets none. | `TestErrorThatNamesAnOrderGetsNoOtherRemedy` |
| The agent refused a line of the import file. | The manual said "the same fields", but protobuf's JSON has bytes in Base64, and no array for a string. Hex is valid Base64 too, so the manual was corrected instead of guessing. | |

A later model tester found two more.

| fault | cause and fix | test, which failed before |
| --- | --- | --- |
| KMS refuses `alias/ed25519/`, which is a valid label. | Intended: it also reads as an empty label, which every path refuses. A change that resolved it was reverted. | `TestEveryOptionHasOneMeaningOnEveryPath` |
| TypeScript threw a plain `Error` for a child of an imported key of depth 255. | Only the library checked the depth. The SDK now does, as in Go. | "a path below depth 255 is an invalid argument" |
