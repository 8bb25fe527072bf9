# Open: a lost branch's topology can undo the kept branch's orders

A model tester saw it twice, and another model reproduced it on real processes. It takes a forked root and a restored operator directory.

**How it shows.** The lost branch had revoked a credential, and the kept one had added another. When the lost branch's 3 members returned, the added credential stopped signing in 2 of 3 runs.
The status showed `log_conflict`, and no command named the undone order. When the kept branch's order was a revocation, it held in 7 of 7 runs; see `TestForkedRootUndoesNoRevocation`.

**Cause.** Both bodies have the root's certificate in one term, so the higher version wins, and then the lower digest. Members adopt a peer's topology whatever its log is, and the kept branch then logs it.
Only revocations, groups and the schema are protected.

| option, not built | what it lacks |
| --- | --- |
| Refuse a rival of the same version | The lost branch can have more orders. |
| Adopt nothing from a peer on another branch | The next command's survey merges that body and pushes it. The peer's revocations must still spread. |
| Refuse a body that lacks a change in the present `change_versions` | It is the likely fix, and a rule of the log. A version does not identify its branch, so two changes of one value still look alike. |

**Test.** `TestBodyOfALostBranchUndoesNoOrder` is expected to fail.
