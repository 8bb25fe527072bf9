# A bulk request ID conflicts between SDK releases

[A later design](endorsed-steps.md) has replaced what this page describes.

A model found it on real processes, another fixed it in part, and a third reviewed the design.

**How it showed.** An SDK of 51e2c67 created 40 keys on upgraded nodes. A later SDK's repetition got `conflict`.

**Cause.** That SDK sends each batch as a creation of its own (`ID`, `ID#1`). The nodes joined those only for records of log format 1.

**Fix.** After a `conflict` of batch 0, a node queries the separate batches, each attested by 4 members (`placement/separate.go`). It returns their keys if the scheme, the owner and the total count match.
An earlier guess that this needs a new log rule was wrong: a query is never logged, so each group can derive the batch's ID from the signed request.

**Cost.** Such a `conflict` takes up to 3 more queries of a route, and is a retryable error while one of their groups has no quorum.
A caller that uses `ID` and `ID#1` for creations of its own, and then `ID` with exactly their sum, gets their keys instead of `conflict`, as with format 1.

**Tests.** `TestRequestIDOfABulkCreationByRelease51e2c67NamesItsKeys` and `TestSeparateBatchesAnswerOnlyTheWholeCreation` failed before. The script's first check passes, and its second still fails.

**Open.** The SDK of 51e2c67 gets `conflict` for a later SDK's bulk creation, and for its own after groups were added, which its documentation excluded.
It then sends `ID` with another count or group. That statement is byte for byte the one of a call that names this count and group, which must be a `conflict`. The reviewing model checked this argument.
`TestRelease51e2c67RepeatsABulkCreationOfALaterSDK` is an expected failure.

A later SDK's count of 16 for such a creation of 17 keys returns the first batch, not `conflict` (`TestCountOfTheFirstSeparateBatchIsAConflict`, an expected failure).
The placements of the releases do not show which SDK made them, so each repeated bulk creation would need the home of `ID#1`, a third group. Format 4 could mark its own. Neither was built.
