# Bug 3.8: a handover beside another order splits the fleet

A model found it by reading, and another showed it on real processes. `set-operators` from one copy of the operator directory reached one group, and another order reached the second. No later order or revocation was accepted by both.

**Cause.** Any later order of the former operators voids a handover, so that an abandoned one cannot be completed. Its holders refuse the former operators in turn, and the chain of handovers only grows.

**Fix.** The proposal that resolves the conflict carries a **transfer**: a quorum of the discarded document's operators signs its chain and version, and the chain that replaces it.
Later documents inherit it. The resolution keeps the orders that may have been acknowledged, always with the appointed operators. Approvers see the changes against both documents.
A document of former operators counts as a rival only if 4 proven members of a group hold it.

**Options that lost.** Handing back and over again takes two orders, and ordinary approvals could revive an abandoned handover. A reviewing model showed that anybody could strip a transfer that is only in the envelope, so the signed body lists it.

**Cost.** A rule of log format 4, and up to 4 transfers in a topology. A released SDK that holds the discarded document needs a new `topology.json`.

**What remains.** Up to 3 members that alone hold the former operators' order stay on it until `node replace`. `TestOrderUnitesThreeMembersWhoseBodyConflictsWithAHandover` is expected to fail.

**Tests.** `TestSomeOrderUnitesAHandoverAndAConflictingBody` failed before the fix. `TestOrderUnitesMembersWithAHandoverAndWithItsRival`, `TestTransferNeedsThePresentConsentOfItsOperators` and `TestTransferAppliesOnlyInAnEntryOfFormat4` are new. The script passed once.

**A fault of the first fix.** A model that tested it found that every order became the resolution, so former operators could block orders for all groups. Only `fleet push` proposes a transfer now,
also for a document that an earlier resolution has discarded without one. The tester's script passed once, and `TestOrderBesideARivalNeedsNoFormerOperators` covers it.

**Why two cases stay.** A reviewing model checked both arguments.

- The minority needs a transfer from the former quorum. Demanding one on the word of 3 members or fewer would let retired keys and one corrupt member fail every `fleet push`.
- Neither a restored directory nor a running node knows of an unpushed group. Its hosts hold a later order of the former operators, which must void the handover, or the appointees of an abandoned one could take a host.
