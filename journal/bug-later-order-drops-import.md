# A later order dropped a saved import

A model found it on real processes. `import-keys` ran without a quorum and saved its order. `credential add` followed, the group returned, and `fleet push` exited with 0.
The lost label then got a second key. For request IDs of 51e2c67, a stopped home group was enough.

**Cause.** Each approved order removed the import from the topology, and a log applies only the newest topology.

**Fix.** The one function that signs or proposes a topology keeps each import until 4 members of its group report it from their log. Another import into that group is refused until then, and so is one that does not fit beside it.
Refusing every later order was not an option, because the import may be waiting for a recovery order.

**Tests.** `TestLaterOrderKeepsAnImportUntilItsGroupHasAppliedIt` and `TestImportReplacesOnlyAConfirmedImport` failed before.

**Cost.** The order after an import asks the nodes once more. If fewer than 4 members answer, it repeats an import that was applied, as a revocation does, and its approvers see that import again.
As before, only `import-keys` and its `fleet submit` fail for a key that was not restored. `fleet push` and other orders print a warning.
