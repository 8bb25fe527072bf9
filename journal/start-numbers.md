# A witness that a copy has outdated

## Problem

A [witness](start-up-rule.md) sees only its own machine. A copy of a node ran elsewhere, passed the restart check and acknowledged a creation with 3 peers.
The original then started, was proven by its witness, and gave the request ID a second key with the 3 others.
The copy had needed answers from 4 of its 6 peers, so one of those 3 knew of it and had stored nothing.

## The first proposal, and why it changed

A [model's review](limits-without-a-fix.md) proposed a signed start number in queries and heartbeats, and peers that accept no log message under a lower one. A second model found five flaws, on paper.

| flaw | what was built |
| --- | --- |
| The informed peer need not hear the original. Both can follow an uninformed leader, which counts both. | The check is on the original's side: it votes only after 3 complete peers have answered. Log messages and heartbeats are unchanged. |
| The informed peer can be restored, and then passes its own check without the number. | Each answer has the starts of all 7 seats, and the asker stores the later ones. |
| A wrong directory that starts beside 3 peers voids the witness of the right one. | A member takes a start only once its answers suffice. |
| Member keys last 12 minutes. An old signature cannot be verified, or a thief of an expired key can forge it. | A start counts only for the keys that signed it. After a rotation the original is refused anyway. During one, both keys sign, because both copies hold both. |
| A running member that drops its proof takes a thief's rejoin for its own, and no longer freezes the seat. | A member that votes ignores the starts of its seat. One that had a witness still freezes the seat. |

The first model then reviewed this design, and added one case: a peer stores the start, is restored, and passes its check before any other peer has the start. So the answers of the second round count only within 1 s of each other.

## Other options

| option | verdict |
| --- | --- |
| Random start IDs without an order | A peer that missed a reboot looks the same as the one that saw the copy. |
| Unsigned numbers | One corrupt answer would make an honest peer refuse an honest member, against P6. |
| A log entry or a key rotation at each start | It needs 4 voters, and after a power cut there are none. |
| No signature before the 3 answers | Four members that clients reach, but that do not reach each other, would stop signing after a restart. So the member first waited for only 1 s. That was the wrong choice; see below. |

## Cost

Simulated, in 40 seeds:

| median | before | with one query timer | with a timer per peer (built) |
| --- | --- | --- | --- |
| A restarted process signs | 20 ms | 120 ms | 20 ms |
| A leader after a restart of all 7 | 320 ms | 420 ms | 320 ms |
| The first leader of a new group | 420 ms | 420 ms | 360 ms |

The single timer was spent before any peer was reachable. A restarted member that reaches fewer than 3 complete peers signs and catches up, but no longer votes through its leader alone.

## Mistakes that existing tests found

- The second round first replaced the answers of the first. A rebooted member then adopted an uncertified entry that it had never acknowledged, and waited for it. A complete answer now keeps its log.
- A process in a crash loop now lived for a round trip before its first vote. It caught up and sent a conflict check, after which its peers awaited it for 2 s at each certificate of 4:
  `TestRefreshKeepsItsIntervalWhileThreeMembersRestartInALoop` failed in 11 of 12 seeds. Ignoring such a check would let a conflicting candidate pass, so the member sends none while it awaits the 3 answers.
  That leaves 4 of 36 seeds, in which a process needs a catch-up before it can verify the answers, and so lives longer. The weakness is older: without this change, a kill 5 ms after the first vote failed 1 of 6 seeds.
  Those runs ended after 15 s. In longer ones, a shard was overdue within 33 s in 30 of 30 seeds with the kill 10 ms after the first vote, and in 10 of 10 with 5 or 20 ms. With 100 ms, none of 10 seeds failed in 30 s. That is [fixed](bug-crash-loop-delays-refresh.md).

## No signature before the answers

With the wait of 1 s, an original that heard no informed peer signed with 3 stale members, also with a disabled key (`TestIsolatedOriginalDoesNotSignAgainstItsCopy`).
It also confirmed an old topology. It cannot tell itself from a restarted member without a copy, so "a process restart needs no peer" and P8 conflict here, and the design prefers the refusal.

| option | verdict |
| --- | --- |
| Carry the starts through FROST, so that the informed signer refuses | A corrupt coordinator lies about them unless they enter the binding factor. The SDK of 9fe3d9d computes that factor, and must still sign. |
| Ask the other signers for approval, as after a replacement | It needs the same links as the answers, and a round trip more. |
| **Sign after 3 answers from peers that may themselves sign** | Kept. A member that restarts and then reaches fewer than 3 signers no longer signs Schnorr. One that keeps running is unaffected. |

A second model reviewed the rule, and found that topology receipts and `restore-keys` needed it too. Of all simulator tests, one depended on the old behaviour.

## What remains

These are one known limit.

- An original that runs or is paused while its copy starts is a second holder of the member key, and can [fork the log](bug-corrupt-member-forks.md) as a corrupt member can.
- A copy that `fleet recover` starts informs only the 3 other named members. The original and the 3 abandoned ones can continue the abandoned branch.
- Copies of 4 or more seats that start together inform no original, and a corrupt peer withholds the start. Both are from reading.
- A copy that ran under release 9fe3d9d or earlier has left no start.

## A test that passed by chance

Two tests of forks failed with this change. They expect a tick that logs the conflict, but a branch that is shorter than the other halts at its next entry.
Which one is shorter depended on the first leader: without the change, one of the tests failed in 5 of 8 seeds. Both cases are now explicit.
The shorter one showed a bug of its own, since fixed: the conflict was only in memory, so after a restart no erasure was held (`TestConflictThatHaltsTheLogStartsAnErasureHold`).
