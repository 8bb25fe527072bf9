# Measuring absence

This describes the releases up to 9fe3d9d. [Admission by evidence](admission-by-evidence.md) has replaced it.

## Problem

P4 admits a member after an absence of up to `max_absence`, and refuses it after a longer one. Release 51e2c67 failed in both
directions at a limit of 40 s:

| history | result | cause |
| --- | --- | --- |
| 26 s away, a full catch-up, 26 s away | expired | Only a report in a tick reset the absence, and a tick needs a quorum. |
| 5 s away, 42 s present without a quorum, 9 s away | expired | The same. |
| Paused for 51 s | admitted | Without a quorum, a member that held the first entry that it had missed was exempt. A paused process reads that entry from its socket. |

The next quorum need not contain the peer that saw the return, so the member must carry the evidence. Its own word
cannot be the evidence, because expiry exists for the case that a thief has its keys.

## Options

| option | verdict |
| --- | --- |
| Time since the last contact | Rejected in the first design: an outage of 8 days expires everyone. |
| The serving peer proposes the return to the next quorum | Fails if that peer stays down. |
| The peer signs a receipt with its clock | Two members on the small side of a partition renew each other for ever. A receipt also needs a durable write, and verification under member keys that rotate. |
| The peer signs a receipt with the index | Correct, and still needs the write and the old keys. |
| The member proves that it knows the log's running hash | Built first (d99dfe5). **Wrong:** roster links give clients a recent hash, so a thief with any credential could have proven a later index. Hiding the hash in heartbeats did not help. |
| The member proves that it knows the content of a tick or record | **Chosen** (fb9a375). Those entries hold signatures that only members see. No write and no signature; one digest per heartbeat, and only while the log counts the member as behind. |

Absence is then the age of the first tick or record after the proven one. `State.EntryTimes` dates them: at most about 1,000
pairs, at a resolution of 0.1% of the limit, and 2 while nobody is behind. Decoding the retained log instead needs no state, but
would believe the clocks of a tick that had no effect.

An entry's own clocks are read before it is certified, and a loss of the quorum can separate the two by any time. That
would bring back the second history. So the next tick or record replaces an entry's time with its own. Expiry comes one
tick period later than before (30 s of 7 days). A member that missed only the last entry before an outage is refused until the
next tick, and then admitted.

Entries older than the limit share one time. It was first the latest of theirs, which is only just over the limit. A record's
time can be ahead of the members' estimates, so they admitted a seat that had been away for 18 s of a limit of 9 s and held the
first entry that it had missed (simulator seed 328273 on f2e37ef). It is now the earliest. Keeping times for twice the limit
also passed the seed, but doubles the list.

The next entry's clocks can also predate the certification. In seed 53413 on 5dda95e, a seat that had lacked an entry for 2.7 s of a
limit of 5.4 s was refused. The first guess was two concurrent records. In fact the next entry was a tick, whose reports the leader had
collected before the log stalled for 3 s. The leader now restarts a collection that is older than 1.2 s, and doubles that limit each
time, so that a slow log still gets ticks. A tick that is itself delayed after its proposal remains early. These options lost:

| Option | Result |
| --- | --- |
| Only ticks date entries | A seat that missed several records just before an outage is admitted after it, however long it was. The refusal until the next tick remains. |
| A member dates an entry when it applies or signs it | A member that does so late admits a seat that is over the limit. |
| Seals and reports state the signer's last tick or record, and an entry is valid only directly after that one | Only the last entry would lack a time, but concurrent exchanges would have to seal again. Not built. |

A failed read returns a zero value until the next flush closes the member. In that interval the status showed a peer as expired
(seeds 56876 and 73745 on 5dda95e). No message carried that result, because the outbox is released after a sync. The status
now reports only the storage failure.

For the pause, members send log messages only to peers with a heartbeat in the last second. A pause is then a kill that
happens up to 1 s later.

## Cost

The log's `IsExpired` is no longer final: a current report clears it, and a leader accepts that report only after the proof.
So one corrupt member can readmit an expired one by passing it the log. That holds for every design in which one peer
can serve a catch-up that the next quorum honours, and is in `docs/security.md`.

While the member is down, only peers that saw its return know of it. They tell the others in heartbeats, for the status only, and the others [pass it on](bug-false-expiry-behind-a-follower.md).
If all that know of it restart, status flags the member early, until it returns.

## Checks

The three histories are tests on real processes, and all three fail on 51e2c67. The simulator's checker measures absence in
true time, with one rule for each direction; the planted bugs `add-up-absences` and `expire-only-with-quorum` break one each.
A planted bug that only sent entries to paused members again was not caught in 600 seeds, and was dropped: the old fault
also needed the exemption, which is gone.

## After a pause

A resumed member added its own pause to the absence that it last knew, and flagged current peers as expired for about 1 s. It must still refuse them
until it has the entries that ended their absence, because it cannot verify their claims earlier. So only the status changed: until its own
catch-up after a start or a pause, it shows such a peer as `unreachable`. Showing the peer's own state was tried first, and the simulator rightly took that for an admission.

A corrupt member can still pass the log to an expired one. The others cannot tell that from a timely catch-up by one honest peer, which P4 promises,
without a trusted clock. Requiring an order after every catch-up that no quorum saw would break that promise.

The independent check saw the same for 0.4 s after a readmission. The first guess was `Doubted`. In the simulator the cause is that a refused member's fetches fail, so it came to ignore its peers' longer logs,
and judged a peer by its own stale one. A refusal now counts as a pause (`TestReadmittedMemberFlagsNoPeerThatReturnedDuringItsAbsence`). Hiding all flags for 1 s after it also hid members that were really expired.

In seed 891 on 3fe1926, a tick was certified 5 s after its reports, and ended the silence of a member that had stopped meanwhile. A report now dates from the observer's own report
or from the previous tick, whichever is later (`TestTickFromBeforeAnOutageEndsNoSilence`). The tick's clock was not used, because 3 wrong clocks could then expire a member.

## Without a quorum

Release 5de5922 defined absence by missed entries, and a group without a quorum writes none. With a limit of 40 s, a member was admitted
after 65 s if all had been stopped. With 4 members away, the signers of the last certificate were exempt, so status and admission disagreed.
The owner withdrew the exception, and asked that neither a clock jump nor 3 wrong clocks expire anybody. On 5de5922 both could: a jump of all clocks, and 3 clocks that were set back.

One principle replaces the exemptions (`ResumedAtMS`, `canExclude`, the last certificate) and the lower of two wall clocks: absence is measured on
monotonic clocks by whoever runs, and a wall clock measures only a member's own downtime. The aim was one measurement and less code. **That was missed:** there are
three, the log's, each peer's and the member's own, and about 330 more lines. Each has a history that the others cannot see, and the old rules must stay for replay.

| option | verdict |
| --- | --- |
| Only the log, with outages counted | A jump of all clocks looks like an outage. And a member that ran through the outage of 6 others would expire. |
| Only ages that members pass on, taking the lowest | Not built. Each hop loses its latency, so ages grow too slowly, and one clock that is set back admits everybody. The evidence of a catch-up is lost with the peer that saw it. |
| Only each peer's own count | A peer that was down counts too little, and passes the log on. Nobody counts while all 7 are down. |
| Only the member's own downtime | A thief denies it, and a partition is none. |
| A tick adds at most 2 tick periods | Built first. With short periods a tick waits 600 ms for a report, so the log counted 10% too little. A median that moves between two clocks would also add the cap each time. |
| A tick adds its change of time if that is within 2 periods and 1 s, in either direction, and otherwise nothing | **Chosen.** Small clock errors cancel. |

A model review of the design, before it was built, found five points:

| finding | answer |
| --- | --- |
| A peer that overrules a downtime must count its own. | `HeartbeatAge` does (`TestOutageAddsToAnEarlierAbsence`). |
| One reset clock would overrule the whole group. | A member whose clock went back reports nobody as seen. |
| An order from before a long outage would still admit its member. | A readmitted member does not report itself as seen, so peers that were away since need a new order. |
| The monotonic clock omits a suspend. | Not changed: it looks like a clock jump, and only the peers count it. It is in the known limits. |
| False claims of 3 members must not stop the others. | `TestThreeMembersThatClaimExpiriesDoNotStopTheOthers`. |

Wrong guesses:

- A member's own order first reset its count of all peers, since it was the one cut off. Of 4 members that were each cut off, the first to be
  readmitted then served the log to the others. It now forgives only the peers that the largest side admits.
- A peer's word that it had been running first sufficed after an outage. That admitted a copy that lacked entries from before the outage, which 5de5922 refused. `StopIndex` refuses it again.
- In 6 of about 160 random seeds the group did not recover. In at least 4, a member in its restart check refused peers that showed no expiry themselves, and no remedy named them. Its remedy now does.

The limit that one corrupt member can readmit an expired one stays. In `TestTwoAbsencesDoNotAddUp`, only node 0 sees node 6 return in time, and P4 requires its admission.
The other 5 receive the same messages if node 0 is corrupt and serves a copy later. No rule admits the first and refuses the second.

The record of `control/absence` is one row of the log store, written once per tick period (30 s by default). Its cost was not measured.

## Machines that lose or leak shares

tmpfs overwrites in place, so the keystore's check accepted it. A node now refuses both directories there, because one power failure of the group would erase every key.
It also refuses a kernel that offers hibernation while swap on a disk is active. An open `memfd_secret` would make the kernel refuse hibernation instead, but a
system call filter of an installed unit may end the process for that call, so it was not tried. A memory snapshot restores the boot ID and the witness alike, so the docs state it.

## The three measurements

| measured by | absence | ended by |
| --- | --- | --- |
| the log | The time between ticks since the oldest tick or record that a member lacks. Each peer bounds it by its own time, which includes outages and no clock jumps. | A catch-up, which heartbeats prove by a digest of the last entry. Only reachable, admitted members get entries. |
| each peer | Its own running time without a heartbeat of the member. After a partition, the side with the longer log or more members prevails. | A heartbeat, a tick or a catch-up. |
| the member | Its last pause, or its last downtime by the wall clock. Beyond the limit it is `unproven` until a peer refuses it or 3 peers answer, and then `expired`. | For a downtime, any peer that has heard it since. |

Each member starts the measurement anew when it adopts a readmit order.
