# A resolution discarded a confirmed order

A model found these bugs by testing the commands with two copies of the operator directory.

**How it showed.** One copy revoked a credential and exited with 0. The other had given a conflicting order to an added group, which the revocation either lacked or skipped as unstarted.
That copy's `fleet push` discarded the revocation, and the credential signed again. Release 6f5d503 has the first case.

**Cause.** `canSupersede` took 4 members of any group with a conflicting document as proof that an order was never confirmed.

**Fix.** It counts only the groups of the first topology, which no order can skip. In a fleet of 51e2c67, which marks no added group, that is group 0.

**Cost.** An added group decides a conflict only in [a tie](bug-even-split-blocks-orders.md). While too few members of the other groups answer, a conflict blocks every order, as in a fleet of one group.

**Test.** Both cases of `TestReconcileKeepsAnOrderConfirmedWithoutAnAddedGroup` failed before the fix. Both scripts of the finder pass.

## A handover skipped an unstarted group

`set-operators` exited with 0 and said to destroy the replaced keys. If those keys then gave the skipped group an order, only they could resolve the conflict.
`fleet submit` of a handover now fails until 4 members of every added group have applied it, and says to keep the keys (`TestHandoverNeedsAnUnstartedGroup`). It also fails if a revocation arrives during that check.
By reading, `retire-ca` needs no such check: it changes no operator, and says that a node that is down needs `node install`.

A later `fleet push`, or a repeated `set-operators`, still succeeded. Both now make the same check for each group without a recorded start whose checkpoint names other operators.
So they exit with 1 for as long as that group is down. Other orders succeed, because they claim nothing about the handover, and a revocation must not depend on that group.

## A resolution undid an unconfirmed revocation

`ListRevocations` has only the revocations after the last approved order, so a resolution gave back a credential that a discarded order had removed.
`ListRevokedBy` now takes a credential as revoked if the rival lacks it, and has the document that added it among its ancestors.

The ancestors do not decide for a credential of a release up to 5de5922, which has no `added_version`, or if an earlier resolution gave that version two documents.
Revoking all of those would let an offline order of an old backup remove every newer credential. So they are revoked only if this directory revoked them, or 4 members of a group refuse them already.
A rival's revocation also no longer removes a later credential with the same ID and another key.

`TestResolutionKeepsAnUnconfirmedRevocationOfAnApprovedOrder` and three cases of `TestResolutionRevokesOnlyTheCredentialsThatTheRivalRevoked` failed before the fix.
The finder's run also withdrew an unconfirmed replacement that one group had applied. Where either order may be discarded, the one with more replacements now stays (`TestResolutionPrefersTheOrderWithAReplacement` failed before).
Otherwise `fleet push` reports the withdrawal, and `node replace` completes the replacement. The finder's script passes.

## Both directories added a group

A model found this by reading. The resolution merged the two groups of one number, so the kept one could get the other's checkpoint, and the manifest kept the other's requests.
The members of a group that a release had added also counted against the confirmed order, which was then discarded with its group.

Groups without a common address or key are no longer merged. The directory drops its requests for them, and names the nodes to stop.
A reviewing model noted that a release's group can have keys, so a directory refuses to discard its own such group.
`TestResolutionKeepsTheConfirmedOfTwoAddedGroups` failed before the fix, as did an earlier form of `TestResolutionDiscardsNoGroupThatAnEarlierReleaseAdded`.

That model also found that discarded nodes adopt the resolution, and can then create keys. An added group now creates its first key only if its log has had the topology's checkpoint.
`TestDiscardedGroupServesNoCreation` failed without that. By reading, a group still counts as another if one side of a conflict has changed all 7 addresses and the checkpoint.

## A resolution was not pushed

`fleet submit` took any order that raised the directory's node count for an enrollment, which it does not push, and exited with 0.
It now compares the draft with its base, and pushes every resolution. An earlier form of `TestResolutionThatTakesOverAGroupIsPushed` failed before that.

**A wrong guess.** A conflict with an order that only an added group holds seemed undecidable, and a draft forwarded that order to group 0. Its test passed without it, because the groups poll each other.
