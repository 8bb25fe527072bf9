# Three orders discarded another directory's change silently

A model tester took these from the list of what [superseded terms](superseded-terms.md) had left open.

## A second move of the root dropped a group

**How it showed.** On real processes, each of two roots enrolled other machines as group 2, and created a key there. The second move kept one group. Its only hint was "DISCARD the conflicting topologies".
By reading, it also trusted a CA that the other side had retired, and gave the kept group the other's replace orders.

**Cause.** The move compared only the number of the groups.

**Fix.** The command recognizes another enrollment by its checkpoints. It refuses to drop one, or to trust a CA that may be retired, without `--discard-conflicts`, and prints each setting, address and CA that it discards.
A key ID contains its group's number, so no move can keep both groups. Nodes do not enforce this.

**Cost.** A move is also refused if both sides have retired a CA. **Tests.** `TestMoveOfTheRootDropsAnotherEnrollmentOnlyOnRequest`, `TestMoveOfTheRootTrustsARetiredCAOnlyOnRequest`.

## Two roots enrolled groups under one number

Key IDs contain the number, so no merge can keep both. The cause is that a moved root enrolled while the former one still could.

**Fix.** A root other than group 0 enrolls only if 4 members of group 0 have logged its term. That log has one term at a time. `fleet submit` checks it again.

| rejected option | why |
| --- | --- |
| Every group must have the term | One stopped or unstarted group would block growth, although the root has never moved. |
| A majority of the groups | The two sides count different groups once one has enrolled. |
| Disjoint numbers per term | Node numbers and routes need consecutive groups. |

**Cost.** While group 0 is down, growth needs `--force`. Two enrollments still arise with that, from 82e9f125, or if another directory moves the root within the seconds between the check and the certificate.
The move then refuses as above, and both groups keep signing. **Test.** Two cases of `TestMovedRootEnrollsNoGroupUntilGroup0HasLeftTheFormerTerm` failed before.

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

**A silent group.** That fix took silence for a denial. Now 4 former machines with a log must deny each declaration, or the withdrawal is refused after 5 s. One of the 4 has every confirmed declaration.
A proposal can still collect approvals meanwhile. For machines that never return, `--force` withdraws and declares all lost, so neither path readmits one.
In one run on real processes the forced command ended unconfirmed, because lost machines form no quorum, and after `node readmit` the group signed.
`TestWithdrawalForASilentGroupReadmitsNoMachine` failed before. Open: a declaration that no log has is in no receipt, and a machine of 82e9f125 reports none.

## A second move discarded settings, addresses and credentials

**Cause.** Nobody stores the common ancestor, so nothing told which side had changed a value. An order for a seat also brought the other side's address with it.

**Fix.** Each body has `change_versions`: the last version that changed each setting and placement, and that removed a credential. The move takes what only the other side has changed after the last shared version. A second model reviewed the design.
It takes a new credential only if no other body has removed any since, because that may have been the same key under another ID. It takes nothing from a body of other operators, whose keys may be stolen.

Storing the ancestor was rejected: no holder knows which version will become one. So was a record per removed credential, which would grow without bound.

**Cost.** About 25 bytes per changed setting or moved node. **Tests.** `TestSecondMoveOfTheRootKeepsTheChangesOfBothSides` failed before; `provision/merge_test.go` covers what must not be taken.

The move still prints and discards a value that both sides have changed, a CA, a credential after a removal, and what a version of 82e9f125 has changed. This rule first [revived revoked keys](bug-root-move-revives-a-revoked-key.md).

## What stays open

Each has a [known issue](../docs/known-issues.md).

- **An order that no answering node has at a handover.** Former operators can still sign. A node that returns with their order is therefore indistinguishable from one that got it from a thief after the handover, and no clock or fewer than 4 members can date it.
  The new operators cannot name an order that they have not seen. Waiting for every node would let one dead machine keep a stolen key valid.
  A refusal with `--force` was examined again. Any silent node can be the only holder, so it would refuse each handover beside one, although 4 members of each group must suffice. The forced one would still drop the order.
- **Simultaneous declarations.** Each must hold without a quorum, so two directories on both sides of a partition each get a confirmation for 2 members. Afterwards either all 4 are refused, or a machine that was confirmed as refused is admitted again.
  A log rule or a limit in the merge chooses the second, which can give a thief a share. The halt ends with `node readmit`.
- A client cannot tell a refused term from one that has not arrived yet.
