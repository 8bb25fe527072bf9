# The simulator

## Problem

The control plane has Raft, certificates, catch-up, rejoin, repair and expiry, and their bugs lie in
interleavings that last a millisecond. Tests of real processes reach few of those and replay none.
The target was 100,000 seeds within minutes on 500 cores, so about 1 s of CPU per seed.

## Decisions

**Real cryptography.** A model of the signatures would be much faster, but needs a bypass in the product and
could not check shares against public keys. Shards of 4 slots and 8 to 27 simulated seconds give 0.9 s per
seed. ECDSA's pairwise setups cost about 2 s per refresh, so 1 seed in 100 has ECDSA keys.

**One process per seed.** `cryptotest.SetGlobalRandom` makes every key reproducible, and is global. A child
per seed also contains panics and hangs. 121 consecutive seeds, two with ECDSA, gave the same packet checksum twice.

**A checker on the wire and the disks.** Accessors in `member` would have been less code, but would report what
a member believes. The checker instead rebuilds the log from Raft messages, applies it to its own state,
and reads copies of the disks after a simulated power loss. It shares `groupstate` with the members, so it
finds divergence and not a wrong rule; the rules are checked through the replies and the shares.

**Independent faults were not enough.** The first version drew each fault separately. It passed 2,000 seeds,
and 3 of 11 planted bugs survived 600 seeds each. Two of them need a rolled-back member that is the only link between two
quorums. A compound fault that builds this case (`swapQuorum`), added together with filters on one class of message, caught both.

**Healing everything hides deadlocks.** Half of the seeds now make 4 or 5 members recover before the others return.

## Planted bugs

First failing seed at commit 31fe923:

| patch | seed |
| --- | --- |
| `keep-sealing-key`, `sign-with-disabled-key`, `skip-file-sync`, `skip-zero-sharing` | 1 |
| `acknowledge-before-store`, `compact-for-absent-member`, `repeat-creation` | 2 |
| `acknowledge-with-three` | 3 |
| `sign-after-restore` | 45 |
| `skip-restart-check` | 129 |

An eleventh bug was at first **not caught** in 800 seeds: a second attempt replaces the offered
update key. A leader starts an exchange only when its whole log is certified, so an earlier attempt cannot commit
after a later one began. What remains is an old invitation that arrives between seal and apply, which
the random faults did not produce. The checker now tests the cause instead of the effect: one offered key per member, shard
and epoch. It catches `replace-offered-key` at seed 1, and `TestInvitationBetweenSealAndApplyCausesNoRepair` shows the effect.

## What it found

A seed number is valid only at its commit.

| seed | commit | cause | fix |
| --- | --- | --- | --- |
| 759, 1094 | 6dfdacb | **Product, deadlock.** A restored member that was behind compaction began a rejoin, kept its log, and ignored restart queries. With 3 seats lacking data, a restarted fourth needed all 6 answers, so no quorum could certify any rejoin. The regression came from 391036d. | The member answers as not intact, with its stored tail. An empty answer would be unsafe, because it may resume that log. |
| 32 | before ce58f78 | Checker. A leader's entry reached the others only in a restart answer. | It reads those too. |
| 1684 | ce58f78 | Test. A disable request that had timed out took effect during the final signatures. | A refusal fails unless the certified state shows the key disabled. |
| 92873, 98467 | 62dc421 | Checker. A member counted its own durable acknowledgement, replied, and failed before its heartbeat left. | It counts that member if a copy of its disks holds the entry after a power loss. |
| 32588; 2702 | 62dc421; 6dfdacb | Test. On a slow node, an injected disk error surfaced after convergence. | The run waits for the slowest flush. |
| 31636 | c7fd5d4 | Test. A tick from before a member's return committed after convergence, and expired it. It also showed that two absences can count as one; see [test-changes.md](test-changes.md). | Convergence needs every seat's report. The limit is in `docs/security.md`. |
| 56988 | 055b9b0 | **Product.** A key generation outlasted the wipe, rejoin and repair of a participant, which then could not open the new shard and needed another repair. | A rejoin ends the exchange (97aa9f0). |

The first guess for seed 1094 was a stale answer: a peer claims a certified index and then loses it, and is never
asked again. The times in the trace ruled that out, but the case was open in the code, so such a peer is now asked again.

The run of 100,000 seeds at 62dc421 had only the 3 failures above. Those at c7fd5d4 and 055b9b0 were stopped after about 55,000 and 80,000 seeds, with one
failure each. **All of seeds 1 to 100,000 pass at c1c7441 and at 37a0455**, in 55 minutes or less on 32 cores.

## Limits that it showed

- The documented exception to P2 is real: 7 of 2,500 seeds return a signature from before the saved state, each with
  a signer that was restored at block level.
- The restart check tolerates one undetectable rollback at a time. A member restored at block level answers as
  intact, so a second restored member can pass with 4 answers that all lack a committed entry. This follows from the
  quorum arithmetic; the simulator does not inject it.
- A rejoin that starts from an older checkpoint than its peers retain waits for its 5 s timeout before it succeeds.

The first two limits ended with the start-up rule. The checker now has no exemption, and up to 3 whole nodes are restored at once.

## Checking P8 and the start-up rule

The workload gained owners, a credential that is revoked, and copies of a change that arrive up to 4 s late. The first
version missed two planted bugs in 600 seeds each:

| patch | why it was missed | change | first failing seed at 9dd7cf8 |
| --- | --- | --- | --- |
| `apply-rejected-change` | A member that knows the rejection answers a late copy itself. Only a member that lags forwards it. | A fault pauses one member with the copy, while the others reject it and then apply a change that makes it valid. | 8 |
| `trust-unproven-peer` | It needs 2 restored members that restart beside 3 stale ones, after the other quorum has elected a leader and committed. | `swapQuorum` moves up to 3 seats, restarts them within 1 s, and runs in one seed of 5. | 27 |

Two seeds of 200 first reported a change by a revoked credential; they were not traced. The rule had two errors. It counted a late
copy, which may be answered with the outcome of an earlier one. And it took an order as acknowledged once 4 members had stored
it, while a leader that lacks it can still append a change; the command waits until 4 have applied it from the log.

The least deletion delay is 5 minutes, far beyond a run. One seed in 10 schedules a deletion first, and stops all nodes until
just before it is due. `rareMarks` showed when a later change of the product had silently moved that time.

The simulator had its own copy of the node's rules for ticks, flushes and reopening. Both now run `eventloop`.

Seed 4311 at 3926461 did not converge. Three members were restored from before a change of their member keys, and 3 others had
expired, so these 6 accepted each other and none asked for an order. The one current member raised `member_expired`, but its remedy
named no node. A member without a quorum now names a reachable member to readmit.

Seed 5869 at f27e9ad was an error of the test. The simulated operator gives an order to one random node per second, and for 12 s drew only
silent ones. The real command sends it to all. After the faults, each push now reaches one node on either side of the partition.

## 100,000 seeds

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| f2e37ef | about 35,000 | 6 | A shard file written after a failed read; [merged entry times](absence.md); a [rotation in transit](test-changes.md); slow recovery of 20 clients; twice, no credential check in the simulator's member path. |
| 5dda95e | 1 to 100,000 | 6 | Twice, the status after a failed read; twice, [signer selection](signer-selection.md) after an overload; the rotation; a tick with old reports. |
| 158bf2f | 1 to 100,000 | 1 | The tick. |
| with the tick's fix | 1 to 100,000 | 0 | |

The mark "full catch-up page served" is missing from about a third of the ranges of 2,000 seeds, which then fail their coverage assertion although each seed passes.
