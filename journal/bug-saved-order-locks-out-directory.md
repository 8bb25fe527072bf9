# A saved order locks a restored directory out

A model found it on real processes. It restored an operator directory from before `replace-ca`, and saved an order while no node answered. Afterwards every command failed with "unknown authority".

**Cause.** The SDK takes new CAs only from a document with a higher version, and the commands took only a successor from an unauthenticated node. The fleet's document was neither.

**Fix.** If no node answers, an order or `fleet push` connects again with the CAs of a conflicting document. The directory's operators or their successors must have approved it, the directory must not know it,
and it must list no CA that the directory may have retired. The document counts in the resolution only if a node that those CAs authenticate reports it.
`status` and `credential revoke --operator-key` with that profile work once `fleet push` has resolved the conflict.

**Cost.** One more query of the nodes for each such document. A second model read the rule. It noted that an approved `replace-ca` that never reached the fleet names a CA that nobody retires.
The holder of its key who also blocks every node can pose as the nodes to the operator, as he could before with a higher version.

**Tests.** `TestRestoredDirectoryWithASavedOrderReachesNodesOfANewCA` and `TestRivalDocumentRestoresNoRetiredAuthority`. The finder's script passes.

## Open: the fleet has also retired the directory's CAs

By reading, the lockout remains if the backup had already replaced a CA, the fleet has replaced and retired its CAs since, and the saved orders have reached the fleet's version.
The two documents then share no CA, and a directory keeps no list of retired ones. So it cannot tell a new CA from a leaked one that it has retired, which a replayed document of an old branch would restore.
`TestRestoredDirectoryTrustsTheCAOfAConflictingRetirement` is expected to fail. Restoring the backup again ends the lockout.

A tester (a model) then found that `credential revoke --operator-key` lacks this retry, so it fails in that state until `fleet push`. That stays open, without an attempt or a test of its own.
