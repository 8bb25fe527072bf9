# Bug 3.3: `import-keys` omits names, and exits with 0

Models found this on real processes, and a model fixed it. Another model reviewed the design.

**How it showed.** After the recovery of a forked log, labels gave `key_not_found` or second keys, and one key got two labels.
The import did nothing above 8,192 placements or after a revocation, and always failed without the credential `admin`.

**Cause.** The export held only placements with slots, and the import took only those whose keys it had just added. The decoder bounded the map like untrusted input.
A revocation was built like a successor, which drops `key_import`. The command checked only keys, with a credential.

**Fix,** in log format 4:

- The export has every placement after the shared index, in parts of at most 1.5 MiB. Each part is one order, and the log applies them in sequence.
- A name is added only if it is absent. It may point to a key that the group has. For a key without a tweak, that needs an older name that both branches share.
- An imported step that is newer than a name's keys is ignored, so no answer changes.
- The state keeps a report of what was not restored, by position and without IDs. Receipts carry it, and the command needs it from 4 members.
- A client sends a large document only to a node that lacks it, and tries twice. The first run with 75,000 keys failed at its third part, because a node closes a connection after 5 MB without a credential.
- A revocation keeps the order. Entries of format 3 still ignore it then.

**Cost.** With several operators, each part needs its own approvals. A log with label records of format 3 exports all of them, since they have no index.

**Tests.** `groupstate/keyexport_test.go` and `test/importnames_test.go`. The tests of each kind of name, of 8,192 names, of the revocation and both on real processes failed without the fix.
On real processes, 75,000 labelled keys arrived in 16 parts and 31 s with a single operator, and 14,000 in 3 parts with several; every 250th label was checked. Each ran once.
5 of the 6 scripts pass. `import_gives_one_key_to_two_labels.py` expects a second label of a request ID to get a key, which is now a `conflict`, as it is without an import. A copy that requires the `conflict` passes.

**A tester's find in this fix.** Another model showed that the command exited with 0 when the repeated creation had got its key in another group. A step to another group and the keys of one name had unrelated hashes.
Such a step now stores the hash of its name's keys, and the import reports both directions. The design was reviewed while it was built. `TestImportReportsANameThatOneBranchPassedToAnotherGroup` failed without the fix.

**Later finds,** by a model that tested the operator's commands on real processes:

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a second recovery order for the same seats, the command imported nothing and exited with 0. | It trusted the order's index, which the second order had overwritten. | The default is at most the lowest index that a seat reported in the discarded log, and 0 if the order's index is past that log. | `TestSharedIndexIsNotPastTheForkAfterASecondRecoveryOrder`, which does not compile against the old code. The finder's script passes. |
| No undone change of a key of release 51e2c67 was named. | Such a key has no placement, and the export had one item per run of placements. | A batch without placements is exported too. | `TestImportNamesAChangeOfAKeyOfFormat1` failed before. |
| The request IDs of a branch of release 51e2c67 were missing, and created second keys. The command exited with 0. | The import only compared them, because each group's list of such IDs is final. | Each becomes an ordinary placement. | `TestImportRestoresOrNamesEachRequestIDOfFormat1` failed before. |
| The proposal of a repeated import listed no change, although the log applies it again. | The description compared it with a base that had the same import. | An import in the draft is always described. | `TestDescriptionShowsARepeatedKeyImport` failed before. |

**Further fixes,** of finds by models. Another model reviewed each design first. Each test failed without its fix, unless the row says otherwise.

| how it showed | fix | test |
| --- | --- | --- |
| After a restore, a later order's index was past the fork, and keys were omitted without a report. | The last part has a digest of the omitted names, and the newest omitted changes. If the group differs, the command fails and asks for `--after 0`. | `TestImportReportsASharedIndexPastTheFork` |
| A name that an earlier release passed to another group on one branch was not reported. | The command relates the two hashes by the requests in the lost log. | `TestImportReportsADivergedRouteOfAnEarlierFormatFromItsEntry`, on states only |
| A request ID of 51e2c67 gave `conflict` after a change of owner. | Its placement keeps the digest of format 1. | `TestImportRestoresARequestIDOfFormat1AfterAChangeOfOwner` |
| It gave `conflict` if only some batches were imported. | The lookup of [separate batches](bug-bulk-request-id-conflicts.md) also reads the lists of format 1. | `TestImportedRequestIDOfRelease51e2c67NamesItsKeysInEveryGroup` |
| It got new keys if its home was another group. | The same order imports a pass into that home, whose earlier decision prevails and is reported. | The same test, in which this case was an expected failure |
| Only 1,024 runs of failed keys were named per part. | The bound is gone. The report stays smaller than its order's limit, and its encoding is cached. | `TestImportNamesEachOfManySeparateFailures` |

Both scripts on request IDs pass, once each. The reviewer refuted a first design for them, in which an import gave the lists of format 1 a new version: no log recorded which version had answered, so an ID could change its keys.

**Their cost.** The command also asks for `--after 0` if the group has since changed the key of the last shared change. A report can reach about 0.5 MB, which can time out a confirmation over a slow link.

**What remains.**

- If one branch has a name's keys where the other has a step of format 2 or 3 to another group, the report needs that creation's entry of format 2 or 3 in the lost log.
  After compaction, the states differ from those of two unrelated names only in one-way hashes (`TestImportReportsANameThatAnEarlierReleasePassedToAnotherGroup`).
- A key that each branch gave another label keeps both (`TestImportGivesNoKeyASecondLabel`). A fix that dropped the imported label was built, and a reviewing model refuted it: both labels were acknowledged,
  and the next creation with the dropped one would return an empty key for a funded wallet. What stays of it names the key at its first import (`TestImportNamesTheKeyWithTwoLabels`).
  Placements are stored under hashes, so it also names a key of one label that got another request ID on each branch, if some label of the same import conflicts.
- If release 51e2c67 repeated a lost request ID in another group, the ID keeps that group's key, without a report.
- A home's conflict stops an import of several parts and is shown once. The repeated command continues with the next part.
- `RouteConflictCount` can count a name once for each part that has it.
- An imported label counts as new. If it was a second label or scheme of a request ID, it returns its key alone, and `conflict` beside that ID.
