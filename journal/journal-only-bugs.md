# Bugs that only the journal had

A model went through the faults that had no row in the [known issues](../docs/known-issues.md), and the open halts.

| fault | outcome |
| --- | --- |
| A checkpoint at a roster that one member has halts the log. | Reproduced. The command's gap is [fixed](bug-checkpoint-of-a-silent-group.md). |
| 14 credentials with unread pages fill the response memory. | Reproduced and [fixed](bug-read-credential-fills-memory-and-log.md). |
| 4 TLS keys and a partition freeze a seat. | Reproduced; [open](bug-tls-keys-freeze-a-seat.md). |
| The audit query mixes the branches of a fork. A restart repeats lines beside an unwritable cursor. A withdrawn `--lost-group` readmits a lost machine. | Each reproduced, and a known issue with a test. The [first](bug-audit-query-mixes-branches.md) and the [second](bug-restart-repeats-audit-lines.md) were fixed later, by other means than those below. |
| A handover drops an order that no log has. | It is a known issue already. |
| Another wallet's recovery code leaves an unused passkey. | By reading, fixed since d6b95bd: `wallet.js` compares the code's key first. |
| Two branches of 3 beside a new machine accept no order. | Intended: an operator must choose the branch. The status names the step, and `TestEvenForkBesideANewMachineEndsByTheRunbook` runs it. |
| After a recovery or a move of the root, a revocation waits for a group that never started. | Intended, and in `operations.md`. The record of the start may be lost, so success could leave the credential valid in a group with keys. See `TestRecoveryOfTheRootAssumesThatEveryGroupHasStarted`. |
| `--withdraw` loses against a replacement that 4 have signed. | Intended: the command fails, and [signatures cannot be revoked](limits-without-a-fix.md#three-more-known-issues). See `TestWithdrawalLosesAgainstASignedReplacement`. |
| A drained node that restarts loses its lease. | As in `operations.md`: a lease ends with the process, or a rolling restart would wait 7 minutes per node. |
| An order just after an upgrade from 51e2c67 is refused. | By reading, a true refusal until the first tick: the root has no group key to certify it with, and the error says so. Not run. |
| A false `unproven` obtains an abandonment in `node replace`. | By reading, only `fleet recover` abandons seats now, and it names them. A corrupt member that feigns a reboot beside 3 others can cause that order, and can also fork the log without one. |
| 4 member keys of one roster sign another history. | Outside the threat model: those keys were valid together, and each lasts 12 minutes, so the copies lie in one window. An absent member's copy counts throughout its absence. |
| Inbound stalls of one member change the leader every 15 s. | Not reproduced. With 2 members down, and a third that gets no exchange request and loses all input for 50%, 15% or 0% of the time, 180 simulated seconds had 0, 1 and 1 new terms. `member_omitted` was raised, and true. The real fault, a filter by packet size, was not repeated. |
| With 4 members, a stall of 1.3 s refuses ECDSA requests. | Not reproduced. One simulated client had no refusal among 400 requests at 100/s, nor among 1,500 at 500/s with CPU costs. The first runs had 40 clients. |
| ECDSA is refused while member keys are replaced, at 3 times the peak. | Not run again, because it needs a fleet. It is a known issue without a test. |

## Fixes that were considered

Only the first was built. The others were examined against the code.

| open bug | option | what it lacks |
| --- | --- | --- |
| Simultaneous orders declare 4 members lost | Apply only the first 3 declarations. | The test's assertion held. But the merge silently readmitted node 3, whose declaration had succeeded, and which may be stolen. It also changes how stored documents parse. |
| | The command reads back, and undoes its own declaration. | A readmission needs new approvals, and also ends an expiry. |
| | Reserve each declaration at 4 members first. | It works with a quorum, and is a new protocol. Without one, the order must still succeed. |
| A false barrier strands an absent member | Take the upgrade's index from the peer that serves the log. | One corrupt peer could then hide the true barrier. |
| | Treat a later entry of format 4 as proof. | Released followers store such an entry after the true barrier too. |
| | Rejoin once 4 peers' certificates fail. | It would end the halt without an operator. Its test needs a log of format 4 with such an entry, which no fixture has. |
| Clocks that were far ahead block a credential | Keep every outcome. | The memory is unbounded, and members with wrong clocks [cannot know](bug-wrong-clocks.md) which to keep. |
| | Sign a recent log index in each change. | It would serve new SDKs, and is a new statement format and a read before each change. |
| A readmission that no log has | Date the order. | `Tracker.AddOrder` gets only a serial, so this needs a new signed field. The member's own word is no substitute, because a stolen copy lies. |
| A withdrawn `--lost-group` | Refuse unless 4 former machines answer. | They run only with their former addresses, and a withdrawal is also for a group that is still cut off. It was [built later](bug-orders-discard-changes-silently.md#the-withdrawal-for-a-lost-group-readmitted-a-lost-machine), with `--force` for that case. |
| The query mixes branches | Write each entry's hash in its lines. | It needs a new field, and covers no existing file. |
| A restart repeats lines | Continue after the last sequence number in each file. | After a lost log store, new lines reuse those numbers, and would be dropped. |
| | Skip the stored lines that the file has, byte for byte. | After a failed sync and a kill, the page cache shows lines that the disk lacks. A repetition would become a loss. |
