# Bug 1.10: damaged meta pages of an open `log.db` deadlock the node

A model found it on real processes. bbolt panics in `Begin` while it holds its mutexes. The store recovered the panic, and then blocked in `Close`, also after `SIGTERM`.

After such a panic the store makes no further call into bbolt. It unlocks and closes the file itself, and the node moves it aside and rejoins. The memory map stays until the process ends, which is the only cost.

`TestDamagedMetaPagesOfAnOpenFileBlockNoCall` fails without the fix. The script passes for zeroed pages and for a truncation, and so do its controls.

**A failed commit on a damaged tree** ended the process too: bbolt's rollback scans the tree in a goroutine of its own, to rebuild the freelist.
No commit follows a failed one, so the scan is useless. A second model found that bbolt logs the error just before it. The store's logger now panics there, and the store recovers the error and rolls back without a scan.
`TestFailedCommitOnADamagedFileEndsNoProcess` failed before. The cost is a dependence on the wording of four messages, of which the test covers one. A first version also panicked at the creation of a file on a full disk, which the second model noticed (`TestFailedFirstCommitReturnsAnError`).
Storing the freelist would change the format and add a write to each commit.
