# Open bug 5.9: a copy of a member looks like the member

A model found these by reading, and argued that they have no complete fix. Another model tried to refute the arguments.

## A replaced member key freezes its seat

`TestReplacedMemberKeyCannotFenceItsSeat` is expected to fail.

**Argument.** After a full copy, "the thief rotated the key and the member returns" and "the member rotated it and the thief returns" consist of the same messages.
Ignoring the proof leaves a seat to the thief. Obeying it stops an honest member, which is the smaller harm.

**Attempts.** A shorter lifetime of the proof would leave the seat of an absent member to its thief. Accepting the proof only from the seat that it names would pass the test and fix
little: the copy includes the TLS key, and a corrupt leader needs none. **The argument holds.**

## A corrupt member readmits an expired one

`TestCorruptMemberCannotReadmitAnExpiredOne` is expected to fail.

**Argument.** A member returns on day 6, reaches only c, catches up, and meets the others on day 8. P4 requires its admission. If c serves it on day 8 instead, the others receive the same messages.

**Attempts.** The member's own clock does not help, because a thief controls it. A timestamp of the catch-up needs an honest signer, and P4 allows c to be the only peer. **The argument holds.**
The expired member gets no entry that c could not pass on outside the protocol. An alert for each admission after a silence beyond `max_absence` would prevent nothing, and would fire for the honest return too. It was not built.

## A replace order can name an old roster

`TestReplaceOrderWithAnOldRosterIsNotCertifiedOnABranch` is expected to fail.

**Argument.** If the thief controls the operator's network, a member that was cut off and 3 stolen keys of that time look like a quorum that returns from an outage.

**Attempts.** The member could refuse an order that is much later than its roster, but a real outage produces such an order, and P4 requires the member to follow it.
The command could require 4 members that attest the roster. That stops a thief who lacks the TLS keys, and a copy of a machine includes them. It would also block the replacement that ends a restart check, because unproven members attest nothing.
**The argument holds.**
