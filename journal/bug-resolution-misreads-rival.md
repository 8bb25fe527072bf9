# A resolution undoes a waiting order, or keeps a discarded machine

A model found these bugs on real processes, with two copies of the operator directory.

**A revocation counted as a conflict.** Four members held one operator's revocation of the base, so a backup proposed to discard a waiting `declare-lost`. The members merged both, the order was confirmed, and the resolution undid it.
Only a member's approved order counts now. `TestRevocationByOneOperatorIsNoConflictWithAWaitingOrder` failed before that.

**Two replacements had one serial.** The group had applied the discarded one, and so ignored the kept one. The commands exited with 0, and the discarded machine kept signing.
The resolution now raises the serial if 4 members of that group hold the discarded order. Raising it always would freeze a kept machine that has rotated its key,
so the bug remains if fewer answer when the resolution is proposed. `TestResolutionRepeatsAReplacementWhoseSerialTheRivalUsed` failed before that.

Both scripts of the finder passed once.

## A group that does not answer

A resolution cannot know what such a group has applied. So `fleet push`, `node replace`, `fleet checkpoint` and the submission of a resolution read from the roster chain which key got each serial.
They fail if it is another machine's, and ask for a replacement with new keys. Refusing the resolution was rejected, because that would also block the group's recovery orders.

The discarded machine still signs until that remedy. `TestOrdersFailWhileADiscardedReplacementKeepsItsSeat` checks the refusals and the remedy, and expects that failure.
The finder's script and its control pass. Each of those commands now verifies some links for every seat that was replaced since the checkpoint, and only warns after 30 s or without a proof.
By reading, the check misses a discarded machine if the kept side has withdrawn a later order for that seat.

## An installation erased the machine that kept the seat

A model found that `fleet push` reported an ignored replacement only after the manifest had recorded it as confirmed. `node install` on the same host then erased or archived the machine with the fourth share.

Every order now verifies the unconfirmed replacements before it records its confirmation. An ignored one stays unconfirmed, and `node replace` accepts a new machine for its seat, because that is the remedy.
That costs one more search of the roster chain for each replacement.

The finder's script passes. `TestIgnoredReplacementStaysUnconfirmedAndAllowsAnother` covers the manifest.

A model then read that the check dropped its error. A replacement counted as confirmed if no member proved its roster, as after an interrupt or 30 s without an answer.
It now stays unconfirmed, and `node replace` accepts no further machine for it. The commands that verify replacements fail, and other orders warn. The cost is one more `fleet push`.
`TestUnverifiedReplacementStaysUnconfirmed` fails without that. The fault was not shown on real processes.

## Open: a resolution freezes the fourth member

A model saw this twice on real processes. A raised serial is a new replace order, so the members refuse the discarded order's machine at once. The leader keeps the order out of the log until 4 others hold the shares.
If that machine had the fourth share, the keys do not sign meanwhile. No share is lost, and `node replace --withdraw` restored signing in the one try.

No fix was built. The resolution is one document, which raises the serial or does not. If it does not, the discarded machine keeps signing, which is the worse bug above.
If it waits for the share check, the conflict blocks every order in the fleet, including the recovery orders that would bring other holders back.
`TestResolutionLeavesTheFourthShareInService` is expected to fail. It checks the resolution's order, not the signing.

## Open: a resolution undoes the readmission of a lost node

A model showed it on real processes. `node readmit` of a node that was declared lost exited with 0 on 2 receipts, and another directory gave an order to 4 other members.
The resolution kept the readmission's serial and the declaration, and printed "Readmit node 6". The node stayed `frozen` until a second `node readmit`.

Clearing the declaration is unsafe. The resolution sees the same orders for that node if the kept side declared it lost after the fork, as for a theft, and the rival readmitted it after an absence.
Only a new field in the signed topology, with the version of each declaration, would tell them apart. That was not built.
`TestResolutionKeepsTheReadmissionOfALostNode` requires the refusal in that case, and is expected to fail in the finder's.
The description now says that the node stays declared lost, which is no fix (`TestDescriptionClaimsNoReadmissionOfALostNode`).

## Unsent replacements hid a confirmed one

A discarded order with a higher serial overwrote the kept one, and the directory took its own unapplied serials for known. `fleet renew` then certified the replaced machine.

The kept order now stays if 4 members of its group hold it. The first design kept it unless 4 held the rival; a reviewing model showed that only a withdrawal discards an uncertified entry.
So it is still overwritten beside a silent group, and the commands that issue certificates then compare the roster's serial with the manifest.
With a manifest of 5de5922, that can drop the request of the right machine, which `node replace --request` records again.
`TestResolutionKeepsAConfirmedReplacementBesideTwoUnsentOnes` failed before the fix. `provision/seatorders_test.go` has further cases.

## Three leads

- A discarded `node readmit` took effect although no node had it. It is now dropped if 6 proven members lack it, and 4 hold a conflicting order. With fewer answers it may have exited with 0, and stays (`TestResolutionDiscardsOnlyAnUnsentReadmission`).
- After a discarded `set-address`, `node install` wrote the certificate for that order's host. Nodes and SDKs ignore the host, but other TLS clients do not. It now keeps the installed one.
  `TestDiscardedAddressLeavesTheCertificateOfThePresentHost` failed before that. A certificate that was installed before the resolution needs `fleet renew`.
- By reading, one operator's revocation also removes a credential that the other side added under the same ID, at the same or an earlier version. That stays: the operator revokes an ID,
  the signature names no key, and at the same version the nodes apply it themselves. `credential add` restores it.
