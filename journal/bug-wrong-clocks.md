# Open bugs with wrong clocks

Models found these by comparing the documents with the promises. Another model wrote the tests and the arguments of the first two.
[Admission by evidence](admission-by-evidence.md) has since fixed the two about absence.

## A reset clock hides an absence during an outage

All 7 members stop for longer than `max_absence`, and 6 are readmitted. The seventh starts with its clock set back, and becomes `current` without an order. That breaks P4.
`TestMemberWithAResetClockExpiresAfterAnOutageOfItsGroup` is expected to fail.

**Cause.** Only the member's own wall clock measures its downtime. Its peers did not run, so to them it looks like a member that ran alone.

A fix is possible: a readmitted member could add its own downtime to the silence of each peer. It would also expire each member that really ran meanwhile.
A [related attempt](bug-expired-member-returns.md) caused early expiries in the simulator.

Another model tried this one: at its readmission, a member took the age of each unseen peer's last heartbeat for its silence. The test above passed.
But `TestPresenceWithoutAQuorumIsNoAbsence` and a case of `TestReadmitOrderCoversOneAbsence` failed, so it was not kept.

**A suspended machine** had the same effect, because Go's monotonic clock omits that time. That is fixed on Linux: the node's uptime now includes it, from `CLOCK_BOOTTIME`, so it counts as a pause.
Reading that clock at each call would add a system call to every check of a peer. It is read only after a jump of the wall clock, so each call costs one more clock reading in user space.
`TestUptimeIncludesASuspensionButNoJumpOfTheWallClock` fails without the addition, and `TestPausedMemberExpiresWithoutQuorum` covers the pause. The boot clock is scripted there, and no machine was suspended.

## Clocks that were far ahead block a credential's changes

A client and most members run with clocks far ahead, for longer than the group keeps an outcome. After the correction, that credential's changes get `request_expired` until that date. That breaks P9. Signing continues.
`TestCredentialChangesKeysAfterAllClocksAreCorrected` shows it under log format 5, and passes under format 6.

**Cause.** The group refuses each request that expires no later than one that it has forgotten.

**Argument.** A forgotten request is valid again after the correction, and its replay could undo a later change (P8). With bounded memory, the group must refuse some range of expiry times.
It could keep a few ranges instead of one bound. The credential would then work until the clocks reach the forgotten range, and fail there for as long as they had been wrong. That shortens the outage and moves it.

Another model lowered the bound to the group's time after the correction. The test passed, but `TestReplayedDisableNeverUndoesALaterEnable` failed.
The argument holds for the present statements, whose only freshness is their expiry. A statement that named a recent log index would end it, but released SDKs sign none.

**Format 6** has those ranges. Each decided request covers its expiry and the 10 minutes before, for its earlier copies. Overlapping ranges join, and each has its own forgotten bound.
Beyond 5 ranges, the gap closes that is smallest in proportion to its distance from the present request. Closing the oldest or the smallest gap would lose the jump to the pauses after it or before it.
The first version measured to the gap's upper end, and so closed the very gap that the corrected clocks were in. `TestNoSequenceOfClockJumpsAppliesARequestTwice` checks the safety.
The refusal at the wrong date remains, as the argument shows, and a credential that is blocked at the upgrade stays so.

## A peer with a reset clock readmits an expired member

A peer stops before a member expires, and starts afterwards with its clock set back to its stop. It reaches only that member and serves it the log, which ends the absence for all.
`TestStalePeerWithAResetClockReadmitsNoExpiredMember` is expected to fail. Its control has the right clock.

**Argument.** The peer has the same disk and clock as after an immediate restart, when P4 requires it to serve the member. Only the member's own clock differs, and a thief controls that.
The next quorum cannot date the catch-up, as with a [corrupt peer](bug-stolen-member-keys.md). Trusting the member's clock against itself would let one wrong clock expire it.

Another model checked this argument, and it holds. A reboot that is followed by a reset clock leaves the peer no other measure of its downtime.
