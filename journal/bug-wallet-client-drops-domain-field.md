# viem's wallet client signed typed data without a field of its domain

A model found this. Through `walletClient.signTypedData`, a domain with `chainID` in place of `chainId` was signed as if it had no chain.

The account refused unknown fields only if the caller declared no `EIP712Domain`. viem's action always declares one, from the fields that it knows, so the check never ran on that path.
The account now refuses every field of the domain that the domain's type lacks, whoever declared the type.

"a wallet client signs every field of a domain, or refuses it" failed before the fix. The cost is that typed data with an unsigned extra field in its domain must lose that field.
