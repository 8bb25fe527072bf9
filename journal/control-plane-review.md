# Review of the control plane

A model that had not written the code read `member`, `exchange`, `vault`, `repair`, `grouplog` and `groupstate`
line by line against the design, and then wrote the scripted tests ([fault-coverage.md](fault-coverage.md)). This is not an audit.
The question at each line was what one corrupt member, or the holder of replaced member keys, can make of it.

## Defects

Each row has a test that fails on the code before its fix. All but the last were found by reading.

| defect | consequence | fix | test |
| --- | --- | --- | --- |
| The conflict check skipped a certificate's signers, and a peer kept one promise per asker, which the next check overwrote. | A corrupt leader had two logs certified with no partition (seed 14 of 150 random schedules). | Ask every reachable peer. The reply carries the end of its candidate, so the longer side can compare. | `TestCorruptLeaderCertifiesAtMostOneLog` |
| A member marked its log as lost when 4 unauthenticated heartbeats claimed to have compacted it. | Four replaced keys and a partition or a group restart left no intact member, for good. | The store stays intact until the snapshot that 4 members signed is installed. An unconfirmed rejoin falls back. | `TestReplacedKeysCannotMakeMembersDiscardTheirLogs` |
| A deletion delay started from group time, which stands still in an outage. | After 8 days down, a deletion with a 7-day delay completed at the first tick. | The request's signed expiry gives a second lower bound of the time. | `TestOutageDoesNotShortenADeletionDelay` |
| A term could exceed the receiver's own by 2^20 at most. | One peer stepped each member to another term. They ignored each other even after it had gone. | The limit follows the certified index and the time since, so all members share it. | `TestCorruptPeerCannotSeparateTheTerms` |
| Votes had to agree on the boot IDs of all 7 seats. | A seat that booted, reached 2 of the 4 survivors and failed blocked every election. No attacker is needed. | Count a quorum whose members agree on each other's boot IDs. | `TestLastBootOfADeadPeerBlocksNoElection` |
| Omissions were counted over consecutive records, and any refresh counted as progress. Rotations were not watched. | A leader kept a stolen copy valid for one shard, starved one shard, or kept a stolen member key valid. | Count per shard, watch the oldest shard, and time each due rotation. | `TestLeaderThatOmitsALiveMemberIsReplaced`, `TestLeaderThatSkipsOneShardIsReplaced`, `TestLeaderThatDropsRotationsIsReplaced` |
| A new boot ID restored a peer's credit for claiming a longer log. | One peer kept every restarted member from signing. | Only silence restores it. | `TestFalseClaimsOfOnePeerSilenceNobody` |
| A new boot ID ended a member's exclusion from refreshes. | One member that abandoned every attempt blocked refresh. | The exclusion lasts its 10 s. | `TestMemberThatAbandonsEveryAttemptCannotBlockRefresh` |
| A heartbeat under a replaced key was accepted if it had the live process's boot ID. | With a high sequence number, it made the live member unreachable until its next restart. | An unauthorized heartbeat never displaces or outranks an authorized one. | `TestReplacedKeyCannotSuppressTheLiveMember` |
| A rotation was refused if any seat had the new key. | A member that took a peer's pending key first stopped that peer's rotations. | Compare with the seat's own key only. | `TestAnotherSeatCannotBlockARotation` |
| A snapshot could hold a null shard. | The loader panicked. Snapshots are checksummed or signed, so only a bug could make one. | Refuse it. | `TestEveryMutatedFieldOfASnapshotFailsOrDecodes` |

The review also reported that a very large `max_absence_ms` overflowed to a negative duration; `topology` now bounds it.

## Options that lost

The first three were rejected on paper and not built.

- **Forks: answer from the committed log**, as first planned. It is durable and simple, but the 3 members that
  committed the losing log object to the winning one for ever. Answering from the candidate lets them change over.
  It costs one round trip per entry while exactly 4 members are up.
- **Terms: move towards a high term in bounded steps.** An attacker sends faster than honest heartbeats repair.
  **A fixed cap** lets the attacker put everyone on it, and no election can follow.
- **Compaction claims: require the peers' current keys.** A member that lags cannot confirm them, so a real
  restore would have needed an operator.
- **A wrong first fix.** Two omissions from one shard raised the alert at once. The tests that cut power at every
  message then failed on false alerts for members that had crashed twice. Omissions now count only after 15 s of connection.

## The departures from the design

| departure | verdict |
| --- | --- |
| Fixed Raft configuration, rejoin by a log entry | Holds. The entry commits without the seat, the snapshot needs 4 signatures of a fresh nonce, and the restart check follows. A leader's stale match index for the seat can stall the log until it resigns after 4 s. |
| The restart check adopts the most recent tail and has no counter claims | Holds. A false tail gives a corrupt peer nothing that a false append does not, and certificates bound both. Without counter claims a block-level restore is survived but not noticed, so two of them in quick succession are a documented limit. |
| Only seals are signed | Holds. Each seed includes the participant's own contribution, and each seal covers the plan and the commitments. A driver that replaces an offer or a deal gets a refusal or an invalid record. |
| Participants seal only to themselves and to absent members | Holds. A participant's ciphertext can harm only itself. An absent member has 2 copies of each seed and checks them against the commitments. |

## Known and not fixed

None of these has a test. None loses a key or forges a signature within the threat model.

- A corrupt member can disturb Raft at will, or take the leadership back, since a term needs no proof. Refresh
  then stops with an alert until the operator replaces it. Signing continues.
- A live member that spoils every attempt counts as omitted, so the followers change an honest leader every 20 s.
- With exactly 4 signers, one false objection halts the log until a fifth member signs or the halted member restarts.
- A member that lags asks only the peers whose keys it can confirm, so a corrupt leader can put it on the losing
  side of a fork. It raises `log_conflict` and needs `node replace`.
- Without a quorum, expiry spares a member that claims to hold the first entry that it missed, and the claim is not proven.
- A rejoining member signs the incarnation that any peer names. A corrupt leader can commit such a command later, which freezes the seat.
- A rejoining member stores the certificates of the retained log unverified. If its source left some out, absent
  members cannot catch up from that member alone.
- A requested refresh can use an update key that was offered before the request. After a known theft, refresh twice.
- Four member keys of one roster can sign an alternative history for a member that lags or is empty, even if the
  four copies never counted at the same time. All four must be taken within the lifetimes of those keys.

## Do the tests detect anything?

Fifteen bugs were planted one at a time, and the test written for each failed: no restart check, no adoption of the
tail, no boot IDs in votes, no conflict check, unconditional rejoin, a new offered key per attempt, the standing key
as the offer, the previous update key kept, no rotation, repair without authorization, repair without verification,
`repaired` without its epoch, key generation with 4, seeds not compared with their commitments, and no zero sharing.

One run delivers about 5,500 mutations of about 50 kinds of control message to live members. `FuzzReceive` replays a
whole group per input and manages about 1 input per second, so the exhaustive test does most of that work. 25 s of
fuzzing each on entries (31,000 inputs), snapshots (175,000), store rows (220,000) and topologies (237,000) found nothing more.
