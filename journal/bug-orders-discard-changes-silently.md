# Three orders discarded another directory's change silently

A model tester took these from the list of what [superseded terms](superseded-terms.md) had left open.

## A second move of the root dropped a group

**How it showed.** On real processes, each of two roots enrolled other machines as group 2, and created a key there. The second move kept one group. Its only hint was "DISCARD the conflicting topologies".
By reading, it also trusted a CA that the other side had retired, and gave the kept group the other's replace orders.

**Cause.** The move compared only the number of the groups.

**Fix.** The command recognizes another enrollment by its checkpoints. It refuses to drop one, or to trust a CA that may be retired, without `--discard-conflicts`, and prints each setting, address and CA that it discards.
A key ID contains its group's number, so no move can keep both groups. Nodes do not enforce this.

**Cost.** A move is also refused if both sides have retired a CA. **Tests.** `TestMoveOfTheRootDropsAnotherEnrollmentOnlyOnRequest`, `TestMoveOfTheRootTrustsARetiredCAOnlyOnRequest`.

## A handover dropped the recovery of a group without a quorum

**Cause.** `fleet set-operators` waited only for groups that have a quorum, so that none delays the replacement of a stolen key.

**Fix.** It refuses and names the order; `--force` serves the stolen key. A body that covers the order was rejected: a withdrawal that the log has refused would then be in the body.

**Test.** `TestHandoverWaitsForTheRecoveryOfAGroupWithoutAQuorum`.

## The withdrawal for a lost group readmitted a lost machine

**Cause.** The body of `--lost-group` covers every declaration for the former machines, also one that its directory has never seen.

**Fix.** The former machines cannot log that body, so their log still has the declaration. Their receipts report it, and the withdrawal keeps the node lost. The submission asks again.
That needs a former machine that answers and has logged the declaration.

| rejected option | why |
| --- | --- |
| The withdrawal leaves all 7 lost | They refuse each other until a readmission, and that readmits the stolen machine just as silently. |
| `declare-lost` adds a version, so that the root knows it | The order must work without the root. |
| A withdrawn replacement covers no declaration | That changes how stored documents parse. |

**Cost.** One more round of receipts. A corrupt member beside fewer than 4 others can make a readmission necessary. **Test.** `TestWithdrawalForALostGroupKeepsAnotherDirectorysDeclaration`.

## What stays open

Each has a [known issue](../docs/known-issues.md).

- A merge of the settings, addresses and CAs needs the common ancestor, which nobody stores.
- No log can take a former operator's order, because those operators can still sign.
- Simultaneous orders need a log rule, but a declaration must hold without a quorum.
- A client cannot tell a refused term from one that has not arrived yet.
