# Bug 3.2: an old binary's order, or an unpushed group, moves names and undoes a revocation

A model found three cases on real processes. One order of 51e2c67 dropped `generation`, and 18 of 32 names got second keys. Orders of
5de5922 dropped `added_version`, and a revoked credential signed again. A group that 51e2c67 had enrolled but not pushed became a home group after the upgrade, for 14 of 24 names.

**Cause.** A release rewrites the topology from the fields that it knows, and nodes compared only versions and ancestors.

**Fix.**
- Each order carries `schema_version`, which every release drops. A member refuses a successor from an earlier release than its own topology's,
  and tells the releases apart by `ancestors` and `status_key`. It also refuses another number of home groups, and a leader's entry with such a document.
- Manifest format 2 stops the released binaries before they sign. The nodes' check covers a backup in format 1; 51e2c67 then reports "0 of 7 nodes accepted", but can exit with 0.
- A credential counts as added again only if its `added_version` is above the revoked one's.
- The operator's commands discard a refused document. For an unpushed group they sign `home_group_count`, once 4 proven members of a group show the lower number and no answering node runs a release.

**Options that lost.** A list of fields that must stay: the holders of a discarded rival would refuse its resolution. A rule of the log: routing
uses the held topology, and a document that a release had stored but not logged would block all later ones. A `home_group_count` that is set only once: after a partial push, only the minimum suits every group.

**Cost.** After the first order, every operator and host needs the new binary. A member without a log, and the document of the certified log, are exempt from the check, because releases accepted such documents.

**Names from before that order.** A client with the unpushed topology could create a label in the added group, which was not found afterwards.
- A new label now needs the lists of format 1, like a request ID. Their digest covers the number of homes, so a group that counts more than another decides no name.
- Once `home_group_count` is logged, those lists also hold each group's earlier placements. A home group without a decision of its own refers such a name to the group with its key.
  A lookup in every old group for each name would have made labels depend on all of them for good.

The cost: a member needs each group of 51e2c67 once before its first new label, also one that never ran (`TestFirstNewLabelNeedsNoOtherGroupOfRelease51e2c67` is expected to fail). `TestLabelOfAnUnpushedGroupKeepsItsKey` and `TestGroupWithMoreHomesThanAnotherDecidesNoNewLabel` failed before this.

**A fault of that fix.** A testing model noticed that the old groups' lists stayed empty. Those groups count the same homes before and after the order, so they kept their cached lists.
A label that the unpushed group had forwarded to one of them was then not found. The cache key and the digest now cover `home_group_count` too, at the cost of one more fetch.
`TestLabelThatAnUnpushedGroupForwardedKeepsItsKey` failed before. The finder's script showed only the empty lists.

**What remains.** Until the first order, a group that has never heard of the added one gives a second key to a label that a release created there. It has the same state and messages as without that group,
so no rule of its own can help. `TestGroupThatLacksAnUnpushedOneKeepsItsLabel` is expected to fail.

**Tests.** `TestOrderThatLowersAddedVersionDoesNotUndoARevocation` and `TestManifestOfTheReleasesIsReadAndSavedInTheNextFormat` failed before their fixes.
`TestOrderOfAReleasedBinaryIsRefused` (all three releases), `TestLaggingMemberFollowsALoggedTopologyOfAnEarlierRelease`, `TestSuccessorKeepsTheSchemaAndTheHomeGroups`
and the two tests `TestReconcile...` failed with the checks disabled. The three scripts and their controls pass, once each. No test covers the corrupt leader's entry, or the refusal beside released nodes.

**A fault of the first fix.** A model that tested it undid an acknowledged revocation of 6f5d503: one answering node with a newer schema, and no answering holder,
counted as proof that the order was refused. Discarding now needs 4 proven members that refuse it; without evidence either way, the command fails as for any undecided conflict.
`TestReconcileDiscardsNoOrderOfAnEarlierReleaseWithoutAQuorum` failed before that. The tester's script and its control passed once each.

**The two open cases,** checked by another model. Both arguments hold. A group of 51e2c67 that never ran looks like one that is cut off and has given the label a key, so answering without it could give a second key.
For the unpushed group, a group could refuse every new name from the upgrade until the first order. That would stop creation in every upgraded fleet, and a restored directory's order would still lack the group.
