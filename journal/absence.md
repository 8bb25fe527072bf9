# Measuring absence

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

While the member is down, only peers that saw its return know of it. They tell the others in heartbeats, for the status only.
If all of them restart, status flags the member early, until it returns.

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
