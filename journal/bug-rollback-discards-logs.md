# A rollback treated every log as damaged (bug 3.4)

A model that did not write the code found this at 6f5d503. Release 5de5922, started on upgraded data, renamed each `log.db` to `log.db.corrupt`, and the group stayed down under either release.

The cause: the log store's header kept version 1 while the entries' format rose, and every error from decoding the snapshot counted as damage.

- The header now has the format of the entries, and a test ties the two numbers. Otherwise a release would replay a later entry as an empty one.
- The header and the snapshot are asked for their format before anything else is decoded, since a later format may change any other field.
- Each store returns `release.ErrUnknownFormat`, and a node that meets it at its start exits.
- Our first plan was the header alone. The released binaries then change nothing, but retry for good instead of exiting. They exit only for a keystore that they cannot open, so keystore slots now have version 2, with the same layout.

`TestEachReleaseRefusesUpgradedData` and `TestNodeRefusesALogOfALaterFormat` both failed without the fix.

The cost: a node cannot return to an earlier release after its first start, even if its group has logged nothing new.
