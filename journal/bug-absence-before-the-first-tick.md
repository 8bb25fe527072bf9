# A member that stopped before the first tick admits itself

A model ran simulator seeds 9,100,001 to 9,100,300 on c2193fce. 299 passed, and 9100227 gave "P4: seat 2 admits itself after a stop beyond the maximum absence".

**How it showed.** Seat 2 stopped 1 s after the group's first start, with 2 entries, no tick and no shard. It returned after 7.6 s, with a limit of 5.4 s, and its heartbeat admitted its own seat.

**Cause.** `advanceAbsences` renewed the evidence of every seat while the member's own log had no tick. Release 82e9f125 has the same line. The check is right.

**Harm.** A member without a tick admitted itself, and its peers counted its absence only from the first tick.

That rule lets a new group's members start at different times, so it cannot simply go.

| attempt | result |
| --- | --- |
| A member with an entry does not renew itself. | The scripted test passed, and the seed still failed. Its first tick came 3 s after the stop, and the peers had renewed the seat until then. |
| No member with an entry renews any seat. | A peer that restarts dates the seat by the first tick, and one that was stopped without an entry renews it on its return. |
| The first tick's reports carry each seat's last presence. | Not built: 82e9f125 ignores an unknown key in a stored report, and a replay would not. |
| Renew only what has not been heard. | **Chosen.** |

**Fix.** Until its first certified entry, an admitted member renews itself and the seats that it has never heard. A seat that has stopped is renewed only while all 7 are reachable and none has an entry.
The first tick dates a seat that has never reported only if a recovery has left no other evidence. A second model reviewed the first rule.

**Cost.** A group that stops beyond the limit between its first entry and its first tick needs a readmission, as it does after that tick. While a new group waits for a member, one that has stopped beyond the limit is shown as expired.

**Tests.** `TestMemberThatStoppedBeforeTheFirstTickDoesNotAdmitItself` and `TestAbsenceBeforeTheFirstTickCounts` failed before, and the seed now passes. `TestMembersOfANewGroupStartAtAnyTime` covers the other side.
