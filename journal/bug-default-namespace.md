# One label gave two wallets

Four model testers found it. After a credential was authorized again with a further namespace, one client returned the user's key, and then created another in `default`. The KMS endpoint kept the former namespace's key.
With several operators, a new credential's only namespace was not its default.

**Cause.** `GetNamespace` read the topology that the client held at that moment. With several operators, the profile's topology precedes the credential.

**Fix.** The default is [a function of the profile](default-namespace.md). A repeated `credential add` updates it while the credential has never been in effect. The KMS endpoint checks the namespace before its cache.

**Cost.** A profile without `namespace` may poll the topology once per process, and is refused if it is ambiguous.

**Tests.** `TestDefaultNamespaceDependsOnlyOnTheProfile` and `TestCachedAliasIsRefusedWithItsNamespace` fail without the fix. `TestEveryOptionHasOneMeaningOnEveryPath` covers a fleet with 3 operators.
