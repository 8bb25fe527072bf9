# Admission needs evidence

## Problem

Up to 9fe3d9d, a seat was admitted unless one of [three measurements](absence.md) refused it. Models found five more bugs after many patches:

| bug | cause |
| --- | --- |
| An expired member got all shares once its data directory was emptied. | Its rejoin reset the log's measurement, and a leader that had been down had none of its own. |
| Readmitted members admitted one that was cut off. | They had no measurement, and believed its own word. |
| A reset clock hid an outage of the group. | Only the member measured its downtime. |
| A stale peer with a reset clock served an expired member. | It believed its own clock. |
| Simulator seed 920836 showed a member as `expired` that lacked no old entry. | By its log, an entry was certified 5 s late beside members that had just rejoined, and so looked old. The seed passes now, but draws other faults; `TestTickThatIsCertifiedLateExpiresNobody` has the late entry. |

In the first three, a missing measurement meant admission. Now it means refusal. [architecture.md](../docs/architecture.md#return-of-a-member) has the rule.

## Options

| option | verdict |
| --- | --- |
| Only logged reports | P4 promises a catch-up without a quorum. |
| Only ages that admitted peers pass on | A member that one peer saw in time is refused while that peer is down. Members that were readmitted together admit nobody else. |
| Only signed receipts | Every age would depend on wall clocks, and a jump of all clocks would expire an absent member. |
| Ages, receipts and reports, all capped by the first tick that their source lacks | **Chosen.** |

[absence.md](absence.md#options) had rejected ages and receipts for three reasons. Each has an answer:

- An age loses the latency of each hop. A heartbeat now echoes the receiver's uptime, so the receiver adds an upper bound of the delay. That also dates heartbeats that waited in a paused process's socket.
- Two members renew each other for ever. The cap ends that while the log runs. Without any quorum they are present, as `TestPresenceWithoutAQuorumIsNoAbsence` requires.
- Member keys rotate. That needs a quorum, which then has the signer's ages. So only current keys count.

A member no longer proves which tick it holds. An admitted one may fetch the log anyway, and the claim of any other is bounded by its last logged report.

## Review

A second model reviewed the design, and found three faults:

| finding | answer |
| --- | --- |
| A paused virtual machine understates an age, and all peers would take its word. | An age carries the seat's tick index, and each receiver caps it by its own table (`TestPeerWithAnUnderstatedAgeReadmitsNoMember`). |
| Heartbeats need only a TLS key. | Evidence of another seat needs the sender's member key. Evidence of the receiver does not, because a restored member cannot check its peers' keys. |
| A receipt that is dated by the latest clock lets its subject choose the date. | A member writes the agreed clock or its own, and uses the latest only to read. |

It also asked that an order which a peer learns late gives no second limit (`TestOrderThatAPeerLearnsLateGivesNoSecondLimit`). That holds once the log has the order. Without any quorum, such a peer still dates the order by its own return.
That is a [known issue](../docs/known-issues.md), reproduced in the simulator. An order has no signed time, and only its subject had it, whose word is no evidence. A signed time would change every order's digest, and expire an order whose approvals take longer than the limit.

The same model then read the code, and reproduced two wrong admissions. Both came from counting a replace order at its adoption: its withdrawal readmitted an expired machine, and so did each later rejoin of a peer.
A replacement now counts only once the log has it (`TestWithdrawnReplacementReadmitsNobody`). It also found that the conversion of an earlier record ignored the log's expiry.

## Wrong guesses

- The cap first used a tick's own time. In seed 930294 on befd787, a tick was certified 9 s after its reports, and expired a member that had been present until then. A tick now has the time at which the member applied it, or that of the next tick (`TestTickThatIsCertifiedLateExpiresNobody`).
- Three clocks that were set back flagged the other seats, after heartbeats in transit had admitted their own. Evidence from the future now flags nobody without 4 clocks.
- A member without a record first took only the last tick from the state, and the rest from its peers. A model found as a tester that after the loss of 6 logs, a seventh that had been down for 9 s was then `expired`. The state now has each seat's last report (`TestRecoveredStateDatesTheAbsenceOfAMember`).
- In seed 930088, a member crashed between applying a page and its next heartbeat, and expired 3 s later. A catch-up that no peer has heard of is no evidence, so the checker now uses the last index that a peer has received.
- The limit allowed for the present tick period. An order that raised `max_absence` from 15 s to 168 h made that period 30 s, and so readmitted a member that had expired 20 s before. A raised refresh interval did the same.
  [A script](reproductions.md) found it. The allowance now depends only on the limit under which the seat was admitted (`TestLongerTickPeriodEndsNoExpiry`), and is at most a fortieth of it, or 250 ms.

## Cost

- A member that ran alone beyond the limit needs an order. It cannot be told from one whose clock was reset. All its peers need one then too.
- Two restarted members do not serve each other while one clock is ahead, until it is corrected or 4 members run.
- Two sides of a partition in which neither has a quorum now meet again without an order. They have missed nothing.
- Without a quorum, a member signs up to 2 receipts per peer and tick period.
- The code is not shorter: the package and its adapter have about 750 lines, against 590. The log loses about 100.

One corrupt member can still readmit an expired one, and [two cases with reset clocks](../docs/security.md#limits-without-a-fix) remain.
Using the majority of the reachable clocks would end one of them, but 3 clocks that are ahead would then stop a restarted quorum.
