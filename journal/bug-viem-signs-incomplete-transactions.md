# The viem account signed incomplete transactions (the rest of bug 2.1)

A model that tested the first fix found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A legacy transaction with `chainId: null`, or with `chain` alone, was valid on every chain. | A null field counted as absent, and unknown names passed. | Without a chain ID, a declared `chainId`, a `chain` or an unknown field is refused. `chain.id` must equal `chainId`. |
| An empty or misspelled `to` burned the value. | Nothing required a recipient or code. | A value needs `to` or `data`. |
| An authorization with `v: 27` named another authority. | Its signature was copied unchecked. | `r`, `s` and the parity are validated. |
| A bigint `chainId` threw a `TypeError` after signing. | viem computes `v` from a number. | It is converted. |

The tests are in `sdk/typescript/test/input-fidelity.test.ts`, and failed before the fix. The cost is that such input now gets `invalid_argument`.

Requiring `chainId` always was rejected: viem's types allow a transaction without EIP-155, and released programs can sign one.
What remains: beside a `chainId`, an unknown field is ignored, because viem's actions pass their own.

**A tester's find in this fix.** Another model showed that `chain: undefined`, `chain: null` and `chainID: undefined` still signed for every chain, because fields without a value were dropped before the check.
It now reads the caller's names. The 3 new cases of the same test failed without the fix.

**A misspelled `to` beside `data`** was signed as a deployment, with its value, as a model had suspected from reading. A transaction without `to` is now refused if an unknown field holds an address that the serializer omits.
A list of allowed names was rejected, because chains add their own, such as Celo's `feeCurrency`. Types eip4844 and eip7702, which cannot deploy, need `to`.
"a transaction without to is signed only if it can be meant as a deployment" failed without the fix.
For an EIP-7702 transaction, viem's `sendTransaction` itself puts the first authority into a missing `to`, before the account sees it.

**A null that has a meaning.** A model that tested the clients found that on the chain Tempo, a sponsored transaction (`feePayerSignature: null`) was signed as one that the sender pays, also in 6f5d503.
The account dropped every null field. A chain's serializer now gets those that viem does not define. "a chain's serializer gets its own fields that are null" failed without the fix.

**A tester's find in these fixes.** Any field `calls` switched off the checks of the recipient, although only Tempo's serializer encodes it, and Celo's dropped an `authorizationList` beside `feeCurrency`.
Both lists must now change the serialized bytes, and each call gets the checks of a transaction. The last test of the same file failed without that.
