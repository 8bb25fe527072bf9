# A recovery from a snapshot shows seats as expired

A model tester found this on real processes. Another model fixed it, and a third reviewed the design.

**How it showed.** The 7 new machines of a lost group were `expired` if the copy of the chunks was older than `max_absence`. A snapshot from a group's first 30 s could make one seat `expired` at once.

**Cause.** A member that installs a snapshot dates each seat by it.
It admitted a new machine only once the log had the key recovery, for which the log needed those machines.
And a seat that missed the group's first tick got the time of the tick before as its last report, which was 0: no evidence.

**Fix.** The start that a recovery order names admits the seats whose serial the key recovery restores. Without that condition each restart would renew the admission, which `TestRestartRenewsNoAdmissionByAKeyRecovery` shows.
From format 6, a seat that misses the first tick has that tick's time. Only a recovery [uses it](bug-absence-before-the-first-tick.md).

`Seat.BehindSinceMS` would have needed no log rule, but it moves forward with each outage, and so could admit a seat beyond the limit.

**Cost.** One rule of format 6. A seat that has never reported in a group of an earlier release still needs `node readmit` after such a recovery.

**Tests.** `TestNewMachinesOfALostGroupAreAdmittedFromACopyBeyondMaxAbsence` and `TestSeatThatMissedTheFirstTickIsAdmittedByASnapshot` failed before.
