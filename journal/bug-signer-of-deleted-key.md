# Signers gave the address of a deleted key (bug 2.7)

A model that did not write the code found that the viem and Solana signers had a deposit address for a deleted key.
A second model found by reading that Go's `NewSigner` returned its public key too.

Each signer formatted the public key itself, and so skipped the check of `deriveAddresses`. All four now refuse the key with `key_deleted`.

"a deleted key has no signer" in `sdk/typescript/test/input-fidelity.test.ts` and `TestDeletedKeyIsNeitherCreatedAgainNorGivesAnAddress` failed before the fix. It has no cost.
A signer that was made before the deletion keeps its address. `DerivePublicKey` still works, so that old signatures can be verified.
