# A readmission without an order left no trace

One peer's word can admit an expired member, because a single peer may serve a catch-up. That [has no fix](limits-without-a-fix.md). A model's review pointed out that the brief also says "flagged", and that a tick cleared the expiry silently.

**Fix.** A tick or rejoin that ends a logged expiry stores the time in the seat, which is part of format 6. Every member then raises `member_readmitted` for 24 hours, or until that seat is readmitted or replaced.
A second model reviewed the design, and had the time counted on the clock of the delays.

**Cost.** An honest catch-up without a quorum, between two long absences, raises it too. A return before a tick has logged the expiry raises nothing. It writes no audit line.

**Tests.** `TestReturnWithoutAnOrderIsFlaggedForADay`, and the end of `TestCorruptMemberCannotReadmitAnExpiredOne`.
