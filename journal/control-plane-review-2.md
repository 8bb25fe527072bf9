# Second review of the control plane

A model that had written none of the code read refresh, key generation, repair, rejoin, the certified log and absence against the threat model,
after the fixes in [exchange-leaks.md](exchange-leaks.md) and [member-key-window.md](member-key-window.md). This is not an audit.

## Fixed

Each scenario or repair test below failed before its fix. The first three rebuilt private keys. The simulator's thief had tried none of them.

| finding | attacker | fix | test |
| --- | --- | --- | --- |
| A repair helper signs another helper's ephemeral key as its own. A helper between the two seats then adds and subtracts the same mask. | 2 members or member keys, no partition | Each mask depends on its pair of seats. | `TestHelperThatCopiesAnEphemeralKeyCancelsNoMask` |
| Helpers on two branches of a fork serve one repair, because a session names only the epoch's number. Where one branch has erased a slot, the sum is one helper's share. | 1 member, a fork, and a deletion that completes on one branch | An ephemeral key is signed together with the shard's public keys and erased slots. | `TestHelpersOnTwoBranchesOfTheLogServeNoRepairTogether` |
| Rotations are public, and were valid on any branch. With 3 old keys a thief had a cut-off member certify a fourth seat's later rotations, and then obtained its share by repair. | 3 copies, and 1 more any time later | A rotation signs the log's hash at the entry that set its key. | `TestReplayedRotationsBringNoLaterMemberKeyToABranch` |
| A replace order was valid on any branch too, so the new machine's first key could be the fourth. | 3 copies, and 1 of a later replacement | The order names the group's roster, and a member votes for it only if its own chain has that roster. No leader can forge such an order, so this refusal is safe. Refusing repair to a first key would not help: the thief rotates it on the branch. | `TestReplayedReplaceOrderIsNotCertifiedOnABranch` |
| A false claim of a longer log counted again after each silence. Peers that took turns kept a restarted member from signing. A leader could likewise prolong a backlog, which only a unit test covers. | 3 members | 3 voting peers without a longer log overrule every claim. | `TestPeersThatClaimALongerLogInTurnDoNotStopARestartedMember` |
| Fast clocks advanced the group's time in steps below a jump. A member expired after 8.9 s of a limit of 20 s. | 3 members | An absence is at most the time since the observer last reported for a tick while that member lacked nothing. | `TestClocksThatRunFastExpireNoMemberBeforeTheLimit` |
| A copy that denied its downtime was not charged for an outage of the group. | 1 copy | An absence is at least the observer's time since it learned of the missed entry, if 3 peers' clocks agree. | `TestOutageAddsToTheAbsenceOfAMemberThatDeniesIt` |

**Options for the rotation**, all but the last rejected on paper.

| option | result |
| --- | --- |
| Sign the roster's digest | A branch replays every seat's rotations and omits the refreshes. |
| Sign the latest log position, and refuse to vote for a foreign one | A corrupt leader commits such an entry, and the log halts for good. |
| Freeze a seat whose rotation is foreign | The roster chain still has 4 stolen keys, which sign a snapshot for a rejoin. |
| Sign the hash at the last tick | A leader can withhold ticks, and each tick would need a certificate in every page. |
| Sign the hash at the entry that set the key | Chosen. It is constant during a key's life, so nothing races. |

A branch can still replay each seat's first rotation, so the window has three key lifetimes. Keys now last a twentieth of the interval.
An eighteenth keeps the former sum, but at an interval of 1 hour the alert would precede the age at which the leader hurries.

## Follow-up

Another model tried to break the binding of replace orders, and fixed two of the open findings. A third reviewed these designs first. Each test failed before its fix.

| finding | fix | test |
| --- | --- | --- |
| An order named no roster without 4 answers, or if it abandoned a log. By reading, it did not either if the chain from an old checkpoint took over 5 s to verify, and the 4 fastest answers could all be stale. | The command asks every member that answers, with a timeout per page. An abandonment names the waiting member's roster. | `TestReplaceOrderNamesTheNewestRosterAlsoWithoutAQuorum` |
| A recovery order can continue from a log that lacks the roster of an earlier replace order. By reading, the leader then never logs that topology, and proposes nothing else. A confirmed order cannot be withdrawn. | An abandonment moves later rosters back to the waiting member's, and `adopt-state` removes them. An exemption in the members would have unbound all later orders too. | `TestRecoveryOrdersLeaveNoReplaceOrderWithALostRoster`, which checks the document alone |
| The median of 4 to 6 reports can be one of 3 corrupt clocks, which ended a deletion or recovery at once. | A delay starts at the fourth lowest clock, and ends by the fourth highest. It waits while they are over 5 minutes apart; otherwise one clock among 4 could postpone it for years. A tolerance around the median was rejected: it shortens a delay by twice its size. | `TestThreeCorruptClocksShortenNoDelay` |
| A member rejoined with a shard file from a discarded branch, reported `current`, and could not sign. | The state keeps the last record's checksums, at most 231 bytes per shard. A file is compared with them unless the log has its update key. Refusing every such file would discard a repaired share at a restart, and a digest in the file needs a new format. A shard is unchecked until its first record of format 3. | `TestShardFileOfADiscardedBranchIsRepaired` |

An order survives rotations and a later checkpoint (`TestReplaceOrderOutlastsRotationsAndACheckpoint`). The design review asked about a report that a leader holds for days:
a delay is fixed only by reports that name a tick after its request, so their clocks are later too.

**The fork by 3 corrupt members stays.** We considered, on paper, applying at once only with 6 signatures, and a question that binds those who answer.
One corrupt member and one that is down leave 5 signatures, which today end the wait. If a reported conflict then needs no proof, the corrupt member halts the log.
If it needs one, that member can still delay every entry by 2 s, and the proof must carry entries. Either costs liveness under one corrupt member, and a partition still forks the log.

## Second follow-up

A further model reviewed these designs before they were built. It asked that a refused entry not reset the election timer, that pages be considered, and for the test of an expired seat below. A page needs a certificate, so an honest member has signed it.

| finding | fix | test |
| --- | --- | --- |
| A corrupt leader committed an order of a discarded branch, and the log halted for good. A foreign handover has the same refusal. | A member stores no entry that it would not sign, from Raft or from a restart answer. To Raft that is a lost message. Ignoring the order in `ApplyEntry` needs the roster chain in the state or in the entry, which grows by 840 links a day. | `TestCorruptLeaderCannotHaltTheLogWithAnOrderOfADiscardedBranch`, which failed before |
| `adopt-state` removed the rosters of earlier orders. | No order changes another. The leader names an order whose roster is lost, and its repetition names the present one. Skipping it in the log would need a new field and rules for confirmation; withdrawing it would trust the former machine again. | `TestRecoveryOrdersChangeTheRosterOfNoOtherReplaceOrder`, `TestRepeatedReplaceOrderNamesThePresentRosterInPlaceOfALostOne` |
| By reading: an abandonment took its roster from the one member that asked for it, so a corrupt one could select an old roster. | Every member is asked, except the replaced one and those declared lost. A corrupt one can still prove a lost roster, which delays the order until it is declared lost. | None of its own |
| Three fast clocks set the log's flag of an expiry, which barred a rejoin. | The flag bars none. The leader and the members that serve the snapshot measure the absence themselves. | `TestClocksThatRunFastBarNoRejoin`, which failed before; `TestExpiredMemberCannotRejoinAfterItsPeersRestart` |

**An order that waits for approvals** can be replayed to a member that was cut off meanwhile. That is outside the threat model. The new key exists before the command reads the newest roster, and the member must have had that roster.
So the 3 stolen keys of its last roster are valid at some time between the command and the order's entry, and the new key exists, unrotated, through all of it. A copy counts from when its member key was made, so these are 4 copies at once.
The same attack works with any member that is stopped, and copied later, which is why an absent member's copy counts from its departure. The member sees exactly what it would see if 3 peers were down and one were replaced.

## Open

| finding | evidence | what would close it |
| --- | --- | --- |
| If no current member answers `node replace`, the order names an old roster. Approvers are not shown it. | Reading | Nothing known: the command sees exactly what it would see in an outage. |
| 3 corrupt members give each of two pairs of honest members a certificate of 5, without a partition. One slot went to two requests. All 4 raised `log_conflict`, and kept signing. | A throwaway variant of `runFork` | Applying at once only with 6 signatures was tried, and forks too: one member accepts a certificate of 4 first. A question that carries its certificate and binds those who answer was not built: the attacker chooses branches of different lengths, so it must carry the entries too, and the promise must survive a restart. Under a partition no quorum of 4 prevents it; keys are [now bound to their creation](key-binding.md), so the two requests get different ones. |
| A corrupt member freezes an honest seat with a key that was copied and replaced long before. With 3 corrupt members, the other 4 then cannot sign. | A throwaway scenario | Nothing known: after a full copy, the log cannot tell this from a member that returns to a stolen seat. |
| Corrupt helpers can give a repaired member wrong shares, if 3 of the 6 others are corrupt or silent. It leaks nothing. With the lost disk that is 4 failures, which no promise covers: 3 honest holders cannot repair either. | A throwaway test with 2 corrupt and 1 silent. `TestTwoCorruptHelpersGiveNoWrongShares` covers the bound. | No rule on checksums. The key and 6 answers are a code of distance 4, which corrects 1 error and detects 2; the present rule does both. A binding commitment to each member's shares would cost a curve operation per key in every refresh. |
| A member that has rejoined has no time of its own for an absence that began earlier, so it follows the log's, which 3 fast clocks advance. | Reading | Reports that carry monotonic time. |

## What held

| attempt | why it failed |
| --- | --- |
| Cancel an absent member's update key over one or several records | Each commitment precedes the 128-bit coefficient that it would have to match. |
| Replace offers or deals as the leader, or offer another member's key | A seed includes its holder's contribution, each ciphertext names sender and recipient, and all seals cover one plan. |
| Commit a record after its offers are erased, also among concurrent exchanges | Offers are per shard, and replaced only at a higher revision, which never decreases. The record precedes an entry's commands. |
| Destroy a shard as one participant | With 5 participants 4 honest ones hold the epoch, and an absent member has 3 copies of each seed. |
| Use an entry of format 2 after format 3 | Its record has no effect, and no current binary signs its kind of rotation. |
| Run one repair session twice, to cancel masks across the runs | Every run has new ephemeral keys. A set of parts whose masks cancel sums to a multiple of the recipient's share. |
| Sign a snapshot or a roster link with old keys | It takes 4 keys of one roster, and those lie in one window. |
| Date a refresh in the future, and withhold the tick that corrects it | Run in the simulator. Without ticks all member keys look old, and the leader was replaced after 21 s. I had expected a silent stall. |
| Copy a one-time key in a batch of helper VOLEs | Its channel keys name both seats, and need a confirmation. |

`import-keys`, `adopt-state`, abandonment, cluster binding and revocation sets were read once, without a finding and without a new test.
I found no panic by reading the handlers of peer messages, and ran no fuzzer.

## Not examined

Signing and its pools, the transport and its proofs of member keys, the storage layer, request authorization, placement across groups,
the operator's commands, the curve arithmetic, and the `Doubted` rule of `control/absence` beyond one reading. The simulator's thief has no deviation for the new findings.
