# A rescue copy was erased before the returned files were repaired

A model found this while it listed the evidence for each erasure, which is now a table in `docs/storage.md`.
If the files came back to their paths without a shard file, and the disk was full, the node erased its rescue copy although it could not rewrite that file. A kill then lost the share.

**Cause.** The erasure depended on the paths alone, and ignored the result of the repair.

**Fix.** The copy stays, and the stores stay closed, until the repair succeeds. That costs nothing, because the stores could not work on such a disk.

**Test.** `TestRescueCopyStaysUntilTheReturnedFilesAreRepaired`.
