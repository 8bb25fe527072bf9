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

## What a seed does and checks

### One seed

1. The seed selects the settings (4 slots per shard, a refresh interval of 12 to 30 s, a maximum absence
   of 5 to 60 s) and a subset of the faults.
2. For 8 to 27 simulated seconds, clients create, refresh, disable, enable, delete, change owners and sign while
   faults occur. Copies of a change reach other members up to 4 s late, and some requests come from a former owner or a revoked
   credential. Many faults start at a chosen protocol message or right after an acknowledgement. Half of the
   signatures are coordinated by the client. An operator gives a random order from each printed remedy, true or not,
   and replaces destroyed machines. A replaced machine counts as a lost disk.
3. The faults end. In half of the seeds, 4 or 5 members must first sign and refresh alone.
4. Within 60 s all 7 members must be current, with no alert. Every enabled key must sign.
5. With 3 members silent, the others must sign and refresh. One of the 3 must then catch up from one peer.

One seed in 10 first has a run in which replacements fork the log; no key may be given twice, and all must sign after the import.
One in 20 first runs four sequences in random order, on links of random speed: an interrupted rejoin, after which an absent member must catch up from one current peer;
a lagging member that returns without its log beside 3 damaged shares; an abandoned repair, whose keys must leave the helpers' memory; and a replacement that is withdrawn after 3 lost disks.
One in 10 completes a deletion, one in 50 has a catch-up of more than one page, and one in 50 has no fault and allows no
alert and no refusal for lack of availability. One in 100 has ECDSA keys, as does seed 50; the quick seeds must sign with them.

| area | faults |
| --- | --- |
| network | loss, duplication, reordering, delays up to 3 s; the same for one class of message; symmetric, one-way and non-transitive partitions; a change between two quorums that share only restored members |
| process | kill, pause, slow node, wall clock wrong by up to 30 days, absence or pause beyond the limit, two absences with a catch-up between them, a copy of a rejected change on a paused member |
| power | reboot; loss on one node, several or all; loss or kill at any write, with torn and lost blocks |
| disk | I/O error at any operation, full disk, damaged shard file, wiped data directory, destroyed machine |
| restore | data directory, keystore, both as files, both at block level; with or without a reboot, which ends the witness |

The faults stay within the design's limits. At most 3 seats are wiped, damaged or restored at one time.

### Thief

One seed in 20 first has a run of 2 to 4 minutes with a thief, at a refresh interval of 90 s. The thief reads all traffic, and copies or corrupts members
as fast as the [threat model](../docs/security.md#threat-model) allows. Up to 3 members are also down, cut off or wiped.

| with | it does |
| --- | --- |
| disks, keystore and memory | Decrypts records, and advances update keys. In a quarter of the runs it takes VOLEs and their channel keys too. |
| a member key | Asks for repair, also a cut-off member; impersonates helpers; answers an invitation; registers an update key; rotates; rejoins. |
| a corrupt member | Draws from `allDeviations`, such as an early invitation, omitted members, ignored commands, false heartbeats, wrong ciphertexts and a rogue commitment. |

A run fails if a rank test gives a private key, a VOLE unmasks a signer in an epoch whose share the thief lacks, a stall raises no alert within 40 s,
or one corrupt member without a partition leaves fewer than 4 honest holders. Forged Raft messages and forked logs are left to the scripted tests in `scenario`.

### Checks

The checker is outside the members. It rebuilds the log from their messages, takes each heartbeat as an
acknowledgement, and decrypts every shard file that they write. Scripted tests run under it too.

| promise | check |
| --- | --- |
| log | One leader per term, one entry per index and term, one certified history. Every stored snapshot equals the checker's own state. |
| P1 | Every signature verifies with an independent library, no nonce repeats, and every answer comes within 2 s. |
| P2 | An acknowledged epoch survives a power loss on a copy of the disks. No signature uses an epoch before the last saved one. |
| P3 | At each acknowledgement, the raw keystore holds no key of any file ever written for an earlier epoch. |
| P4 | A member that has lost no data never rejoins or repairs, and offers one update key per shard and epoch. One peer suffices for catch-up. A member is refused after a stop or silence beyond the limit, and otherwise only if it lacks an entry that old, whatever the clocks show. |
| P5 | A request is acknowledged only after 4 members have applied it. Every acknowledged key exists on all 7 at the end. |
| P6 | In every epoch, every set of 4 stored shares interpolates to the public key. |
| P7 | Every epoch changes every share. No refresh is overdue without faults, or after convergence. |
| P8 | Nothing is signed with a disabled key, for a former owner or for a revoked credential. A change takes effect at most once, and never after a final error. A repeated creation returns the same keys, and no slot is assigned twice. |

A range of at least 1,000 seeds also fails if no seed reaches one of the rare events in `rareMarks`,
such as an overwritten Raft entry, a frozen seat or a power loss during a write.

### Recovery under load

One seed in 100, and the tests in `scenario/load_test.go`, check P9 instead. Signing work then takes simulated CPU time
(`cpu.go`), on 2 CPUs for the whole group. SDKs, or clients of the API that retry twice at once, send requests at 80% of the capacity, whatever the answers. Any members are
paused, killed or partitioned, or the load is twice the capacity, for up to 3 s. From 2 s after that, every request must succeed, 99% within 100 ms.
The scripted tests add ECDSA, 400 clients, handshakes, regions, corrupt signers and a slower group.
`DILMUN_SIMULATOR_LOG=1` prints the failures and the latency of each half second.

The coordinator, the signers and their admission are the real ones. The costs are constants. The API server and the SDK's fallback to a member are models.

## 20,000 seeds with the thief and the random operator

Seeds 1 to 20,000 ran on 544e44c with the fix for two sides that refuse each other, at 2.2 s of CPU each. **Ten failed.** None was a leak, a wrong signature or a key given twice.

| seeds | finding | state |
| --- | --- | --- |
| 2519, 4227 | The simulator's client called a replaced machine. | The client was wrong. |
| 7013, 16714 | The check of P4 blamed a wrong clock for a refusal that a long silence justified. | The check was wrong. 16714 was not traced, and passes with the change. |
| 8269 | A clock that was corrected during a restart expired a peer. | Fixed. |
| 13633, 15843 | A rejoin kept the old data directory's downtime. | Fixed. |
| 16371, 19081 | P8: an `adopt-state` that the group did not need forgot an acknowledged request ID. In 16371 the entry was certified on the survivors, but no tick had reported it, and they restarted before the order's entry. | [Fixed](recovery-orders.md#a-late-order). |
| 14037 | 3 members held a shard, 1 was frozen, 1 was repairing, and 2 new machines waited for 4 holders. | [Fixed](recovery-orders.md#a-replacement-that-leaves-3-holders). |

## The range again

Seed 7628 on e8b6f5b did not converge: two members counted a refresh as their omission, and their peers, who had not counted them as connected, never repeated it. The alert would have lasted until the next cycle.
A member now demands that refresh itself after 20 s (`TestRefreshIsRepeatedForAMemberThatItsPeersDidNotHear`). Not counting itself was rejected: beside 3 corrupt members, the new leader needs its vote.

More seeds ran as the fixes arrived. Each fix changes the later events of some seeds, so only a whole range on one commit counts.

| commit | seeds | failed | finding |
| --- | --- | --- | --- |
| 3fe1926 | 1 to 2,500 | 891 | A tick that was certified after an outage ended a peer's silence (`TestTickFromBeforeAnOutageEndsNoSilence`). |
| 8ae4664 | 1 to 20,000 | 17966 | The same for the ticks of a catch-up. In the scripted form a member was admitted after 4/3 of the limit (`TestTicksOfACatchUpEndNoSilence`). |
| | | 18882 | A start that failed on the keystore had stored its clock, which ended the member's own downtime (`TestFailedStartEndsNoDowntime`). |
| **32f19e8** | **1 to 20,000** | **none** | Every rare event was reached. A seed took 1.8 s of CPU. |
| with signed snapshots | 151 to 2,500 | 1999 | One peer counted two rebooted members as expired, and three admitted them. They waited for that peer, and no remedy named their readmission (`TestUnprovenMemberNamesItsReadmissionIfAnAwaitedPeerRefusesIt`). |
| 0d2b873 | 1 to 6,000 | none | With signed snapshots and that fix. |

All four are faults of the product in the measurement of absence, and none is a leak or a wrong answer. About one seed in 10,000 still found a new one, so a clean range does not show that none is left.

| seed | option | result |
| --- | --- | --- |
| 17966 | Date a missed tick by the observer's last own report | Rejected on paper: an observer that was cut off for 6 days would refuse a peer that left a day ago. The wall clock dates it instead, if 3 peers confirm that clock. |
| 18882 | Let the checker count a failed start as running | Rejected: it would also excuse a member whose storage fails for longer than the limit. |
| 1999 | Let 3 peers overrule an observer | Rejected on paper: 3 members that were down would then admit a member that the others saw expire. |

These ranges ran with the results of the standard library's Ed25519 verification cached, by `go test -overlay`. That saves a third of the CPU time, and seeds 1 to 39 gave the same event counts with and without it.
Profile-guided optimization and the vector paths gained nothing measurable.

## Fresh seeds

These seeds had never run. They include the operator's random orders, `fleet recover` (about 2 seeds in 5) and `restore-keys` (1 in 50).
The first three ranges ran on ad3d212d, and took up the changes below as they arrived.

| seeds | failed |
| --- | --- |
| 7,300,001 to about 7,300,230 | 7300051, 7300127 |
| 7,301,001 to 7,303,250 | 7301406, 7301833 |
| 7,311,001 to 7,312,000 | 7311038 |

None was a lost key, a wrong answer or a leak. [test-changes.md](test-changes.md#since-9fe3d9d) lists the four changes of the simulator.

| seed | cause | state |
| --- | --- | --- |
| 7300051 | P9: one client [avoided 3 healthy members](signer-selection.md#one-busy-client) after a partition. | Product; open. |
| 7300127 | One member alone accepted the certificate of a replacement. The fault moved the checkpoint to that roster, and the member was wiped. The 4 survivors took the entry for one of another branch, and signed nothing more. | The fault was wrong: `fleet checkpoint` first waits for snapshots that the roster has signed. That is an argument from the code, and was not tried on real processes. |
| 7311038 | A member had only one-way links beyond the limit, so no peer could date its heartbeats, and it expired. | The check was wrong. |
| 7301406 | A member caught up just before its limit, but only a restored peer heard of that in time. | The check was wrong. |
| 7301833 | A member counted as healed while it held back two records that were sealed to its lost update key. | The simulated operator was wrong. |

A member could also sign an entry whose roster is the checkpoint itself, which would end the halt of 7300127 whatever the operator does. That was not built.

### The final range

Seeds 7,400,001 to 7,405,000 ran on the code of 97e22008, at 2.1 s of CPU each. **4,992 passed and 8 failed, so the target of none is missed.** None was a lost key, a wrong answer or a leak.
Of those that passed, 1,769 gave `fleet recover` and 110 restored the key of a lost branch. The failures skipped the assertion on rare events.

| seeds | cause | state |
| --- | --- | --- |
| 7403572, 7403917 | After a rejoin, the retained log made an old shard file current while its repair ran. The repair then replaced the update key, and a refresh was sealed to the previous one. | Product; [fixed](bug-late-repair.md). |
| 7401401, 7402407, 7402566, 7404456 | A member lacked an entry beyond the limit, and expired. A restored peer still admitted it, and heard of its catch-up within 8 ms before the check. The refusing peer had no such evidence yet. | The check is wrong: it leaves the evidence no time to travel. [Corrected](#corrected-checks). |
| 7401020, 7402741 | One of the 4 members that must recover alone had rebooted, and a silenced member had certified one more entry. The simulated operator still reads that member, so `fleet recover` refused to give up its state. | The test is wrong: the runbook documents that refusal. [Corrected](#corrected-checks). |

The last two rows explain about one failure in 800 fresh seeds.

### Corrected checks

The 6 seeds above replay on 82e9f125, and pass there with the corrected checks. So does seed 8201295, which was listed as a possible early expiry.
**The product was right in it.** Its member had lacked an entry for 5.67 s, with a limit of 5.36 s. One peer had just caught up itself, dated that entry late, and admitted the member 0.8 ms before the check.

| error | correction |
| --- | --- |
| Evidence counted everywhere as soon as one peer had it. | The checker follows it from member to member, with each dated heartbeat. It ignores what the heartbeat itself states, so an omission still fails. A fixed allowance was rejected: it is too long on a working link, and too short on a cut one. |
| The operator gave up when `fleet recover` refused to abandon a later log. | After that refusal, and only if a silenced member truly has a later index, the operator no longer reaches that member. The other 4 must recover within the same 15 s. |
| Seed 9104838: a paused member applied pages that had waited for it, 2 s after its limit, and still showed itself as expired. | A catch-up from an entry that is older than the limit ends no expiry. |
| Seed 9105734: a heartbeat arrived 2.8 s after its sender was killed, and counted as a presence at that time. | It counts from its sending. |

The last two are among these seeds, which had never run. Both also failed with the former checks.

| seeds | code | failed |
| --- | --- | --- |
| 9,100,001 to 9,100,200 | c9a7c6ae | none |
| 461 with a short maximum absence, from 9,104,001 | the first two corrections | 9104838, 9105734 |
| 422 from 9,100,209, and 9,103,001 to 9,103,200 | all four | none |
| 55 more with a short maximum absence, and 488 from 9,101,001 | about 1b93c905 | 9101314: [the product, open](bug-restored-installation-admits-all.md) |

**Planted bugs.** `settle-at-rejoin` showed only if a compaction followed the rejoin, which 200 seeds missed. The checker now compares what each rejoin releases with what its member has acknowledged, and seed 1 catches it.
`keep-ot-setup` needed a thief, ECDSA, too few helpers and a copy after a refresh, first in seed 188. `TestCopyAfterARefreshHoldsNoEarlierOTSetup` scripts that in 1 s, with a copy before the refresh as its control.
