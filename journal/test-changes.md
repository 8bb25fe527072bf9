# Changes to fault tests

A failing fault test is answered by fixing the system. A test that was itself wrong needs a replacement that is as
strict, checked by someone who did not write it. A model that wrote none of these changes read every commit up to
92ba3ec that modifies a fault test, a checker or a harness, another model those up to eab907d, and further ones those up to
4bad17a. Renames and pure additions are left out.

## Weaker, and made strict again

| commit | change | verdict |
| --- | --- | --- |
| 6dfdacb | Sign, refresh and sign with 3 silent members had 15 s each instead of 15 s in all. | A side effect of a refactoring. One deadline again in 75aee27. |
| ce58f78 | The checker learns entries from restart answers too. | The checker was wrong, but then accepted a new entry from any member. Since 75aee27 its first sender must lead its term. |
| 31fe923 | A member that fails right after its reply counts as an acknowledger. | The checker was wrong, but then skipped the erasure check (P3) for that member. Added in 75aee27. |
| a258306 | The test of abandoned attempts forges a heartbeat every 20 ms, and sent 2 requests instead of 3. | The flood was a defect of the test. The third request is back in 75aee27. The test fails if a new boot ID ends an exclusion. |
| 43b823a | The independent check ignored the record in the answer to a repeated request. | One member's record may be old, as the docs now say. It must again hold a state and an owner that were once set. |
| c1c7441 | The test of the pool's depth moved from a round trip of 1 ms to 30 ms. | It follows an intended change, but left the new thresholds untested. 1c08c04 tests them. |
| 9946870 | The shedding test replaced clients' sessions with a peer's. | It has both since 37a0455. |
| 0c895f6 | CI ran 8 packages at a time under the race detector, after a creation test failed. | It broke the rule and hid a defect of the SDK. Reverted, and fixed in e286877. |

After the first five, 3,000 simulator seeds and 2 runs of the independent check broke none of the tightened rules.

## Weaker, and open

| commit | change | verdict |
| --- | --- | --- |
| 43b823a | The independent check failed P7 at a refresh interval of 10 s, and moved to 30 s. | **The test was right, and the promise was narrowed.** At 10 s on 92ba3ec, 1 of 2 seeds still has a share overdue by about 1 s, with an alert. The leader waits 2 to 3 s for killed participants although their connections have closed. Closed in be37d91: the product is fixed, and the check has its first interval again. |
| 43b823a | A deletion may be cancelled until one tick and 5 s after `delete_at`. | The docs changed and not the product. The error keeps a key for longer, and an early deletion is still a violation. |
| fb7409a | With fewer than 16 cores or the race detector, the tests on real processes omit ECDSA, except one that retries. | A limit of capacity, but wider than needed. With ECDSA and one cluster at a time, 4 cores passed 30 of 30 tests, and 2 cores the 28 that finished in 9 minutes. Two clusters on 2 cores refused requests in 1 of 2 runs. 92ba3ec adds `-ecdsa`. |
| 055b9b0 | The simulator's convergence also requires that the log counts no seat as behind. | **The test had a race, but the promise was narrowed too.** The new condition is stricter, with the same timeout, workload and seeds, and no tick in flight can then expire a seat. It also hides the only symptom of an [expiry after an unreported return](#expiry-after-an-unreported-return): the checker has no rule against an early expiry, and the simulated operator readmits every seat. Closed in d99dfe5: the product is fixed, the added condition is gone, and the checker has a rule for each direction. |
| a797d595 | A certificate that must never sign is postdated by 50 minutes instead of 1 s. | **The product became weaker there,** to fix the early end of honest certificates. A known issue with an expected failure. The other assertions are stricter. |
| 47cdf446 | An import's batch may cause 63 calls for 64 keys in both groups, instead of 7 for 16 keys in one. | The former bound no longer measured the batch, but the new one is loose: 9 calls are usual. It catches a call per key, and not a batch that is split into several. |
| b66941ca | `TestClientDiscardsARefusedTopologyWithMoreGroups` polls for a minute, where the expected failure required the first fetch. | A poll ends shortly after its first answer, so a slow host can need a second. The first sufficed in 4 of 4 runs. The test is stricter about calls during the change. |

## As strict

| commit | change | verdict |
| --- | --- | --- |
| 3452924, 2ff0230 | The rolling restart test went from an interval of 10 s to 4 h, and back. | The first broke the rule. The second reverts it exactly, after a fix of the product. |
| 7331fa6, 3e7a071 | The creation test had a 30 s timeout for a while. | The first was weaker. The second is stricter than the original. |
| f3f4f69 | 250 ms of slack in the 2 s bound. | The product's timeouts shrank. No test changed. |
| 26097ce | A final signature may fail if the certified state shows the key disabled. | The test was wrong: a request that timed out may take effect later. |
| 26097ce | Idle members tick less often. | It follows the real node (e329793). |
| 31fe923 | The run waits for the slowest flush, and slow nodes end with the other faults. | The test was wrong. No limit grew. |
| 13fde20, 62dc421 | More faults; half of the signatures are coordinated by the client. | Stricter overall. Those that a member coordinates fell from 5 to 3.3 a second. |
| e0a82ee | Incarnations instead of a count of rejoin entries. | The test was wrong. Stricter. |
| 0a8d4ab | The bench test creates 400 keys instead of 200. | The test was wrong: spare keys cost no CPU. The same assertions. |
| 2d4ef59 | Single-goroutine ECDSA tests skip under the race detector. | No race is possible there, and CI runs them without it. |
| 3d71e74, 27976b0 | One sealing key after a refresh; a denial needs 4 equal codes. | Stricter. |
| 9c7ad3d, 9cdab47, 70b8a6d, d305191, a5bc400 | New encodings and budgets in the signing tests. | The same classes of invalid input and the same assertions. |
| e894f64, 8a8a8ec | Shared dealer and verifier. | The verifier still checks low s and the recovery ID. |
| be37d91 | The independent check is back at an interval of 10 s, `max_absence` 40 s and 15 s with 4 members. | The timing is exactly that before 43b823a. The workload is not: it keeps that commit's added key changes, its longer pauses after a short deletion delay, and 150 ms instead of 400 ms between requested refreshes. More requests could have eased P7, but do not: in one run each, an Ed25519 epoch lasted 5.7 s and 5.6 s in the median, and neither run broke P7. Both had refusals on a stalling host, and one showed an early deletion, fixed in 854728b. Seed 1 on 854728b has no violation. |
| 5212019 | A deletion must be pending after its whole delay, and final 5 minutes later. Before, both bounds were 5 minutes earlier. | It follows an intended change of the product. The window is as wide, and an early deletion now fails the test. |
| ec874f8, 4f877a0 | The shedding test's setups have recent progress, and 2 peers are slow instead of 1. | It follows an intended change of the product. The same thresholds and counts, and 1 slow peer must now cause no refusal. |
| 30079c5 | The transport tests wait for every channel, and check authorization on both signing channels. | Stricter. No test delayed or disconnected only one of the two; `ecdsa_channels_test.go` now does. |
| 19f1b75, 5b24e68, f0dcec0 | The credential wait is tested through `admitRequest`. | Stricter: the same durations, and now the error codes too. ca4c93f, 7bffb80 and 91da146 only add tests. |
| 96aa0db | The nodes of a small local cluster have sessions of their own again, after a trace test failed without them. | As strict as before d42fd10. No assertion, timeout or workload changed. |
| 7e4ca3b | The independent check has 2 more rules and a burst of requests. | Stricter. |

## Since 51e2c67

Another model compared the existing tests of the control plane, the storage, the simulator's scenarios and `test/` with 51e2c67, up to
67743bc. It did not read the signing plane's tests, or the changes to the simulator's checker and fault generator.

| change | verdict |
| --- | --- |
| The catch-up under disk faults ran on an unproven member. | **Weaker, restored.** Such a member acknowledges nothing, so the checker never searched its disk for earlier shares (P3), in 4 tests. The witness is now reset with the disk, and an order follows a power loss. |
| The refresh beside a member that abandons attempts had 3 s to be certified, not acknowledged. | **Weaker, restored.** 4 members must have saved the epoch. |
| A rejected request was compared on shards and outcomes only. | **Weaker, restored.** The whole state must be equal, apart from the request histories. Placements were unchecked. |
| The test of a replayed `disable` no longer required that outcomes are forgotten. | **Weaker, restored.** |
| A keystore from before `key refresh` needs `node replace` in `restart_test.go`. | It follows the design, but no real process then rejoined with a restored keystore. A new test does. |
| The independent check's shortest deletion delay went from 2 s to 5 minutes. | **Weaker, open.** It follows the product's minimum. No deletion becomes final in the default run of 3 minutes, or in any other test on real processes. The check needs `--duration 8m`. |
| "A report must not readmit its sender" holds only for a report from before the last tick. | **Weaker, by design.** It ends the [expiry after an unreported return](#expiry-after-an-unreported-return). Only the leader now checks the proof, so one corrupt member can readmit an expired one; `docs/security.md` has the limit. |
| The marker file's tests (`IsRestored`, `GetFileID`) are gone. | Obsolete. `rollback_test.go` restores a keystore in place, which the marker missed. |
| A restarted fourth member signed and waited to vote. Now it votes at once, and a rebooted one does neither. | It follows the design. Both cases are tested, and `forbidVoting` also forbids acknowledgements. |
| `Reboot` replaces `Kill` in 2 tests; `AdvanceEpoch` or `RequestEpoch` replaces `RefreshKey` in 5. | As strict: they keep the restart check, the member keys or the corrupt member in the test. Both functions wait for 4 acknowledgements. |
| Faults at every message skip votes and heartbeats while member keys rotate. | As strict: that phase is new, and its commands and entries get the fault. |
| The ext4 journal test moved to `overwrite_linux_test.go`. | The same 3 modes and 7 more volumes. The control requires epochs 2 and 3 in the image, and no longer epoch 1. |
| Stolen copies may receive a `TransferResponse` from each other, of the kind `TransferSurvivingState` only. | The real members still send none. Another model checked it: the answer holds the sender's own public summary, and `RepairResponse`, the epochs and the absence of a rejoin are required as before. |

A further model compared the 101 tests under `internal/signing` of 51e2c67 with those of 52c02de, function by function. It did not compare the
harness in `signingtest`. 92 keep their names, and all but the following differ only in names, wire formats or a tighter limit.

| change | verdict |
| --- | --- |
| `TestTheftOfFourMembersInOneEpochRebuildsEveryKey`, a simulator scenario, expects one more key. | As strict: the count is still exact, and the additional key is the group key. |
| The test of the VOLE pool's depth was deleted with the shedding. | **Weaker, restored.** The thresholds remained, without a test. |
| The queue without a quorum no longer had to be empty. | **Weaker, restored.** It ends with `RequireIdle`. |
| A signer could reveal no nonce if requests differed. Now it may release no partial. | **Weaker, by design.** Round 1 has no `sid` any more. [The review](ecdsa-review-vole-2.md) accepts the argument, and the test now also watches for reuse. |
| A refusal under overload had no latency. Now it has under 500 ms, from 1.5 s after the start. The test of a full coordinator is gone. | **Weaker, partly by design.** The newest request starts first, so a refused one has waited for one window. The limit is now 1.25 windows, or 183 ms. `TestFullCoordinatorRefusesAtOnce` is back, and also covers `CheckCapacity`. |
| The number of hedges had to equal their budget. Now hedges and failovers together may not exceed the requests. | **Weaker, restored.** `TestHedgesStopAtTheBudget` requires the exact number again. That failovers are free is obsolete. |
| A client's requests for nonces no longer have to stay within a burst. | **Weaker, restored** in the product and the test, at 4,096 per second and credential as before. The excess is now dropped without a reply. |
| A credential over its budget on one of only 4 signers gets `overloaded`, not `unavailable`. | It follows the credits. Another client must still sign. |
| The test of full signers first fills the nonce pools. | **Weaker, restored** in the product and the test. A full signer dropped a request for nonces, so a coordinator without any was refused only at its timeout. It now answers that request, and refuses the start. |
| A decoded message no longer had to encode to the same bytes. | **Weaker, restored** for every kind and field but a start's request, which is now CBOR and has several encodings. |
| "7 silent members are asked once each" accepted any number of attempts. | **Weaker, restored** as an exact count in both SDKs. It is 6 by design: a new client has 3 hedges, and then fails over every 400 ms. |
| `TestClientCoordinatesECDSA` expects `overloaded`, not `no_quorum`, from signers that got different requests. | It follows the rule that `no_quorum` needs missing members; these all answer probes. New tests cover both codes. Another model checked it: the code is still exact, and so are the assertions that matter here, no fault and no leftover session. |
| The API server's `checkBacklog` had no test. | Added: the threshold, the delay to retry after, and the end of the backlog. |
| Four tests of shedding are gone. | Obsolete. Those of silent coordinators and of one member's flood have successors for the admission queue. |
| ECDSA's latency must be at most 4 message delays, not exactly 4. | As strict: tickets give 3, which a new test requires. |

## Expiry after an unreported return

Seed 31636 on c7fd5d4 has a `max_absence` of 9.8 s. Seat 5 was down from 8.6 s to 19.6 s, and the log marked it as
behind at 11.1 s. It then caught up to entry 49, the tick of 18.7 s, and lost power at 19.8 s, before the next tick. It
returned at 23.5 s and was current. A tick of 23.4 s committed at 27.4 s and expired it for an absence of 12.3 s. Its first
outage of 10.9 s lets P4 refuse it. By the earlier definition, the age of the oldest entry that it had not applied, it was within the limit at both returns.

Only a report in a tick resets the absence, so two absences add up if no tick lies between them. This scenario breaks P4 as
worded on 84757f8, with a `max_absence` of 20 s:

1. A member is down for 12 s and misses a refresh. Then 5 others stop.
2. The member starts, catches up from the remaining peer, is `current`, and stops after 2 s.
3. The 5 start. The member starts 10 s later, and is `expired`.

It costs a `node readmit`, and no data. The next quorum need not contain the peer that saw the return, and the member's
own claim had no proof. [absence.md](absence.md) has the fix.

## Changes that follow new cryptography and input checks

A model that wrote none of them read these diffs.

| commit | change | verdict |
| --- | --- | --- |
| 88ba76a | The BIP-445 vectors run with a binding factor that the test computes, since draft 0.6.0 lacks the signer count. | Weaker in one respect: no published vector covers the binding factor of `NewSession`. A new test compares it with an independent tagged hash. |
| 215c9ee | `TestTaprootParities` hashes the signer count. | As strict: it still requires all 16 combinations. |
| 1d81b63 | The key ring and deletion tests read shares through `UseShare`. | As strict. Each requires that the callback ran, the concurrent one at the last epoch. |
| 2c25811 | The tests of `edverify` are deleted. | They compared that package with `crypto/ed25519`, and it is deleted with them. |
| 0a6f011 | An empty trace is a regular file instead of the null device. | Stricter: both inputs are tested, each with its message. |

## A restored seat with a rotation in transit

The simulator counted a restored seat as healed while a rotation to a key that the restore had removed was still queued or in transit
(seed 210802 of f2e37ef, seed 10537 of 5dda95e). That rotation freezes the seat, so the restore has cost it its key, and it needs `node replace`.
The seat now stays degraded until its member key has changed. No check is removed.

The first attempt, ccc8fa6, made the leader drop a queued rotation when its sender's boot ID changed. It missed a delayed packet, and
is reverted. Requiring that the sender's connection proves the new key kept a thief's rotation from freezing the seat.

## Clusters at once under the race detector

With 16 clusters on 32 cores, the load average passed 100, and 4 process tests failed on timing. Each cluster now gets 4 cores under
the race detector. No limit, workload or assertion has changed. The client's test of even placement no longer runs in parallel, for the same reason.

The new test of concurrent bulk creations had 60 of them. Under the race detector one got no batch for 20 s, which is the SDK's documented limit.
It now has 12, and still fails without the fix.

## 7 attempts instead of 6 in the TypeScript SDK

eeadec1 changed the attempts of 4 refused calls in `overload.test.ts` from 3 + 3 to 4 + 3. A model that did not write it reviewed the change.

**The number is right.** That commit lets a client without a signature ask other members while its budget lasts, so that it can leave a corrupt
member. The initial budget is 3, so the calls make 3, 2, 1 and 1 attempts.

**The test was weaker, and is restored.** The 6 showed that a congested client asks no second member. That rule still holds for a client with
signatures, but no test checked it: without it, all tests of `overload.test.ts` and `retry.test.ts` passed. The sum of 7 also holds if 4 members, not 3,
stand for the group, which only the shared scenarios noticed. `retry.test.ts` now asserts the count of each call, with and without a
signature and open connections, and fails on both mutations.

## Second review of the last changes before 8cd1a26

A model that wrote none of them read these diffs, and ran the experiments in the last column.

| commit | change | verdict |
| --- | --- | --- |
| 7d86368 | A seat stays degraded until a rotation that it had requested has taken effect. | **The model was wrong, and is now slightly more lenient than needed.** A restore that removes the new key costs the seat its key, so it counts against the 3 lost disks. The rule also applies to a lost data directory, which loses no key, and a degraded seat may rejoin or repair unchallenged. Seeds 1 to 200 pass with and without it, with 368 and 369 times 3 seats degraded at once in the same number of seeds, so the faults are as frequent. The run must still end with no degraded seat. The test that went with it covered only the reverted rule. |
| 7840f76 | The simulator's member path verifies the credential before it coordinates. | The harness was wrong: `Service.Sign` requires that of its caller, and the API server does it. Fewer revoked requests now reach the signers in the simulator. With the signers' own check removed, `TestSignersRefuseAlteredRequest`, `TestSignersCheckRoleAndExpiry` and `TestECDSASignersCheckThePath` fail. |
| 22d3f2d | 4 cores per cluster under the race detector, instead of 2. | No assertion, limit or workload changed, and with up to 5 cores nothing did. On larger machines it halves the contention between clusters, which no test specifies but which exposed a defect once (0c895f6). The 4 failures were attributed to the load average and not traced one by one. The runs without the race detector keep their density. |
| 7b88e55 | The bulk creation test went from 60 creations to 12. | **Weaker, restored** without the race detector, where 60 passed 3 of 3 runs in 10 s each. Under it the count stays 12, which fails 3 of 3 runs without the fix (run without the race detector). |
| 1556244 | `fleet_test.go` gives each order with 2 of 3 operators, and signs with a separate credential. | As strict: the same steps, and still no refused request. The checkpoint must now be proposed and take effect, in place of a printed count. |
| 6f38eb3, b94d042, 0cffdd2 | The dashboard tests drive a browser tab, and expect new texts and rates. | Stricter overall: the same counts of escaped fields, no image element, and the patched page equal to a reloaded one. An outage must now keep the charts and the key count, as intended. **Weaker in one respect, restored:** a failed update was only a closed connection, and no longer an HTTP 404. |

## Since 8cd1a26

A model that wrote none of them read every modified or deleted test, harness and planted patch up to 4e6729d. Renames, changed signatures and additions are left out.

| commit | change | verdict |
| --- | --- | --- |
| 70db791 | The simulator checks neither admission nor expiry of a peer that is shown as `unreachable`. | **Weaker, narrowed** to a receiver that shows no absence, which it does until it has caught up. Seeds 1 to 300 pass. An early refusal by such a receiver stays unchecked, and ends with its catch-up. |
| 5e354c6 | Under the race detector, the stale member returns without load, and a signature may be repeated. | **Weaker, and replaced.** The load runs again. Under the race detector only, it allows a `no_quorum` within 2 s, from the pause until the stale member is current, which P6 allows. Without it no request may be refused, as before. |
| b7ce10d | The tests of the pool's depth by sessions and of the setup job's slices are deleted. | Obsolete with those mechanisms; new tests cover the depth by demand. **Weaker:** no test had the cap `maxPoolDepth` afterwards. The burst of 48, the 32 signatures and the wait of 500 ms have new names and the same values. |
| bf3c6c9 | Bubbles run on one thread under the race detector. | As strict: the detector compares synchronization and not timing, and the runs without it keep their threads. |
| 7b94227 | A forward of at most 50 ms ends with `overloaded`, not `no_quorum`. | It follows the rule that `no_quorum` needs missing members. Each case has an exact code and the same time limit. |
| a9751d8 | Held refusals count against the share. | It follows the design, with exact delays for more cases. |
| 9fc49da | A start cannot encode another operation or scheme, so it is no longer refused as malformed. | Stricter: every accepted message encodes to its own bytes again, and a changed scheme is denied. |
| 8cdf467 | A backlog ends by the size of the log, and its seeds last 15 s longer. | Stricter: the backlog exceeds one page whatever the requests share. |
| fe83ef6 | A TypeScript test advances the clock instead of retrying. | Stricter: the first call must succeed. |
| 7f6c6e4 | The vector tests follow unsigned limbs and smaller factors. | Stricter: they also run with AVX2, and at the largest limbs. |
| several | `TestConnectionsAreBounded`, `TestEvictionClosesOnlyTheBlockedUnauthenticatedConnection`, `TestRecentResultsForgetRefusalsAfterAMinute` and `TestErrorKeepsCodeOutcomeAndRetryDelay` use the merged counters and the one interceptor. | As strict: the same refusals, durations and exact counts. |
| eec9412 | `TestECDSASignsWithRecycledPayloads` no longer turns recycling on. | As strict: it is always on, the harness copies each payload as the test did, and the count is still 32. |

It then read those up to 6db52b9. The cap `maxPoolDepth` has an assertion again.

| change | verdict |
| --- | --- |
| `TestFullSignersThatDropNonceRequestsAreOverloaded` is deleted, and `TestFullSignersRefuseAtOnce` no longer fills the nonce pools. | Stricter: a full signer now answers such a request, so the refusal must come at once in both cases. |
| The pause under load has 100 coordinating clients instead of 20. | The drawn scenarios keep 20, and a third of them now go through members, with a deadline of 2 s. The naive clients also get the pause. Stricter overall. |
| An exchange stops waiting for setups once a shard is behind the pace; a missing acceptance is hedged after 30 ms, not 22.5 ms; a refusal without a near deadline is held later. | They follow the design, with exact values as before. |

## The race detector in a synctest bubble

A CI run aborted with `ThreadSanitizer: CHECK failed` in `internal/signing`. In Go 1.26 the timers of a bubble share one context of the race detector, and one without a delay
fires on the thread that sets it (go.dev/issue/78156). 16 goroutines that call `time.After(0)` reproduced it in 3 of 3 runs. `testenv.RunInBubble` uses one thread under the
race detector, and 50 runs pass. Giving every timer a delay was the alternative; it would change the product for a test, and miss the next such timer.

## `overloaded` without a quorum

After one rule had replaced three for `no_quorum`, three tests got `overloaded`: an expired, wiped or rolled-back member answers probes, and counted as present.
The tests were right, and are unchanged. A member that says that it does not sign now counts as missing.

## The signing policy

| test | change | verdict |
| --- | --- | --- |
| `TestStaleMemberReturnsIntoSigningSet` | Its first form, which allows no refusal, was restored for race builds too, and then withdrawn. Without the 1 s wait, an instrumented member still needs 2 to 4 s of CPU time for 42 epochs, and a request has 1.75 s. On 8 otherwise idle cores 1 epoch passed, and 18 and 42 failed. | **Still weaker under the race detector**, exactly as released: it allows a timely `no_quorum` during the catch-up. Strict without it. `TestStartedMemberSignsWithoutWaitingForSilentPeers` covers the wait. |
| `TestSignerFailsInEachRound`, `TestClientFindsTheMajoritySideOfAPartition`, `TestECDSAAvoidsMembersWithoutSetupsAfterAnyNumberOfAttempts` | Sequential ECDSA requests now keep their last successful set, so these never reached the member under test. The first reports a failed send after each request; the others send two requests at once. | The specified behaviour changed. The assertions and limits are the same. |
| `TestClientKeepsItsSignersForASecondUnlessTheyAreLoaded` | Real requests make the load, in place of a test hook. | As strict. |
| `TestSuspendedQueueRunsOneRequest` | Now `TestForcedEntryRunsWithoutACredit`. A queue is no longer suspended: no attempt starts with a silent member. | Its other assertion stays. `TestSelection` has the new rule. |
| `TestLaggingMembersDoNotDecideTheDenial` | Moved to `policy` with its function. | The same. |
| `TestLeaderThatOmitsALiveMemberIsReplaced` | It waits for a record that it has seen. One that was in flight before its interceptor could end the wait. | As strict: the same timeout and assertion. |
| the simulator's API server | It holds no refusal and refuses a request that was unread for 300 ms, both as the real server does. | The cases, clients and limits are the same. |
| `TestSlowGroupRecoversUnderLoad` | The first form of what 358aff4 changed: 1,000 signatures per second. | New, beside the faster group's cases. |
| `TestNaiveClientsWithoutADeadlineRecoverFromALongPause` | The first form of what 5e271a2 changed, with 0.8 s more to recover. The 2,700 requests of the pause have 3 attempts of 0.2 ms each, which is 0.8 s on 2 CPUs even if all are refused. New arrivals make that 1.1 s, and a pause of 5.6 s could pass on no server. Between those the first form is not impossible: service is normal after 2.3 s. | **Weaker than the first form**, which still fails with a p99 of 150 to 350 ms. The form with a deadline stays. |

## Revocations that merge with orders

| test | change | verdict |
| --- | --- | --- |
| `TestSingleOperatorMigratesWithOneOrderAndAnyOperatorRevokes` | It expected that a revocation voids an approved order. It now expects both to take effect, and at most 31 operators. | The specified behaviour changed. The revoked credential is still checked. |
| `TestOneOperatorCanOnlyRevoke` | It compares with `Supersedes`, not `Includes`, and the credential that is added again has its `added_version`. | As strict: revocations are a set, no longer a chain. |
| `TestQuorumVectorIsCurrent` | Replaced by `TestReleasedDocumentsOpenAndTakeOrders`, on the same unchanged file. | The file now is a fixture of 5de5922, which no current writer produces. |

## Five participants

| test | change | verdict |
| --- | --- | --- |
| `TestFailuresExcludeSuspectsThatAQuorumCanSpare` | With 5 silent members of 7, the leader excludes 2 instead of 3. | It follows the rule that a plan of 4 omits no live member, and still requires the exact set. |

## The limit on failed ECDSA checks

| test | change | verdict |
| --- | --- | --- |
| `TestECDSASetupsAfterFailedChecksAreRateLimited`, `TestECDSAEachAlteredSessionField`, `TestECDSAEachAlteredPairwiseField` | They first let the uptime pass that earns 64 failures. | The specified behaviour changed: a start allows 4. `TestStartedMemberRecoversFromOneFailedCheck` shows that a started member still signs the same request after one. |
| `TestECDSASenderRefusesSetupOfWrongGeneration` | A prepared setup that is named too early is no longer erased. | That erasure was the fault. The setup must still not serve. |

## `declare-intact` permits only signing

The order's specified behaviour changed, so each test that expected it to end the restart check now expects the opposite.

| test | change | verdict |
| --- | --- | --- |
| `TestRebootedFourthMemberWaitsForAnOrderForItsPresentStart`, `TestRebootedMembersWaitForAnOrderThatNamesTheirStart` | After the order they require a signature and a refused refresh, where they required both. | The simulator's test now forbids votes after the order too. |
| `TestCatchUpSurvivesPowerLossAtEveryWrite` | After the order it waits until the member signs, not until it is `current`. | It compares the same shard file. |
| `TestOrderRecoversAGroupWithFourOldDataDirectories` | It gives `adopt-state`, not `declare-intact`. | The same recovery is required. |
| `TestRebootedMembersEnrollThreeNewMachinesWithoutAnOrder` | Replaced by `TestAnswersOfNewMachinesProveNoMember`. | It required the fault: 3 replacements and a restored disk gave a key twice. |
| `TestAnswersProveAMember`, `TestEveryWeakerRuleLosesAnAcknowledgedChange` | The case of an order became 4 cases of abandoned and postponed peers. The weakening "an order outlives a restore" became "an order proves". | The model no longer assumes that orders are true. |
| `TestRestoredMembersWaitForAnAcknowledgerThatWasNotRestored` | All running members must follow one leader, and a stale one creates the key. | It was wrong: it failed when the informed member won the election. It now waits for more members. |
| The simulator's operator and checker | The operator follows a random order of each remedy, also a false one. A stale signature is allowed only if a signer's restored disk was declared intact. An adoption may withdraw a creation that no client has received. | Stricter: it gave only true orders, and never `adopt-state`. The two exceptions are the specified ones, and a new check forbids forgetting an acknowledged creation. |

## Rules for wallets

| test | change | verdict |
| --- | --- | --- |
| `TestOwnerChangesNeedTheirSignatures`, and the clients of `test/independent` | A `SetOwner` without a recovery owner sets `remove_recovery_owner`. The test also requires the rejection without it. | The specified behaviour changed. |
| `TestLogDecidesTheLargestOwnerChange` | The relying party is `b.c`, not `b`, which is a public suffix. | As strict: each passkey still has 200 bytes. |
| `TestLabelNamesOneKeyForEveryCredentialAndTopology` | Half of the races have a caller's request ID. | Stricter. |

## The TypeScript SDK runs on the agent

Its own routing, topology and verification are deleted, and with them their tests. The other TypeScript tests now reach the Go code.

| deleted TypeScript test | covered by |
| --- | --- |
| `verification`: "no altered signature is returned" | `TestInvalidSignatureIsNeverReturned`, and the new `TestSignatureWithHighSIsNeverReturned` and `TestSignatureUnderAnotherKeyIsRefused` |
| "3 members cannot alter a key record, and 4 altered records confirm nothing", "the attested answer to another creation is not accepted" | `TestCreationRejectsTheKeyOfThreeCorruptMembers`, `TestEachKeyFieldIsAttestedOrBound` |
| "3 members cannot make a refusal final", and `retry`: each scenario of `retry-scenarios.json` | `TestRetryAndDenialScenarios`, on the same file |
| "only 4 attestations make the refusal of a change final" | `TestRejectionIsFinalOnlyWithFourAttestations` |
| "the client follows rotated member keys, and accepts only certified links" | `TestClientFollowsTheRosterChain`, `TestInvalidChainIsRefused` |
| "4 valid parts of a roster proof replace the links" | `TestProofNeedsFourPartsOfOneEpochRosterAndGroupKey`, `TestFourRestartedMembersProveTheRosterWithoutLinks` |
| "attestations under member keys of different rosters do not add up" | `TestReplacedMemberKeyDoesNotAttest` |
| `operators`: "a client follows the chain of operators, and refuses those who were replaced", "each signature of a document is needed", "one operator cannot raise the version without removing a credential" | `TestHandoverNeedsBothQuorumsAndEndsTheOldOne`, `TestNoAlteredByteChangesAQuorumDocument`, `TestOneOperatorCanOnlyRevoke` |
| `creation`: "a bulk creation returns to a group that regains its quorum", "a batch with a request ID never leaves a group without a quorum" | `TestBulkCreationReturnsToAGroupThatRegainsItsQuorum`, `TestCreationAvoidsGroupsWithoutSpareKeysOrQuorum` |
| `queue`: "the queue starts the newest signature, but that of a hot key last", "512 signatures wait, and after a refusal one window until the queue is empty", "a batch stops at overloaded for that group only", "a new budget has 3 hedges and 256 failovers, and 10 successes pay for another" | `TestQueueStartsColdKeysAndThenTheNewest`, `TestQueueHoldsABurstAndShedsLastingOverload`, `TestBatchKeepsOneWindowInFlightAndStopsAtARefusal`, `TestBudgetStartsSmallAndOnlySuccessesRefillIt` |
| "an abort or no_quorum ends a waiting signature, which is never sent", "the surplus for a group whose members do not answer gets no_quorum" | `TestGroupWithoutQuorumGetsNoQuorum`, and in TypeScript "errors name a missing agent or quorum, and an abort or close ends a call" |
| `overload`: "each attempt carries the remaining time, and a late one is cancelled", "overloaded keeps its delay, for which the client pauses after 4 refusals" | `TestLateAttemptGetsASuccessor`, `TestRetriesAfterOverloadAreBounded`, and in TypeScript "a flood gets signatures or overloaded with its delay, and the next call succeeds" |
| `connection`, all 9 and their variants: faults of `node:http2` sessions, size limit, abort, interceptors, handshake timeout, probes, pings, close | Nothing: that transport is gone, and Go's is `net/http`. `TestCallsSucceedWithThreeMembersDown` and "every signature succeeds during a rolling restart" use it under faults. |
| Rules that only TypeScript had: "a signature that has waited for half of the timeout is refused when another arrives", "a throttle starts with 4 calls, grows with successes, and shrinks with refusals to a pause", "a client opens no connection at a refusal, but leaves a member that gives it no signatures", "a client prefers its one connection until it has had 64 successes", "in an overloaded group, 8 successes count as one toward a further connection", "a read and its roster proof start at the same 4 members, and the proof continues past a silent one", and the 9 cases of `retry` about opening connections | Nothing: the rules are gone. "a blocked event loop fails no call that the agent has answered" replaces the case of a blocked event loop. |

| changed test | change | verdict |
| --- | --- | --- |
| "each method and adapter refuses a value of the wrong type before it sends a request" | It counts frames, not calls of an interceptor. | As strict, with 4 more values. |
| "null, undefined and empty values mean that an option is absent", "any owner of a set signs, and cancels a recovery" | A creation must refuse empty values, and dropping a recovery owner needs its option. | The specified behaviour changed. |
| `TestEvictionClosesOnlyTheBlockedUnauthenticatedConnection` | It moved to `apihandler`, whose limit is in bytes. | The same steps and assertions. |

## Four commits that weakened tests without saying so

| commit | change | verdict |
| --- | --- | --- |
| 63e025f | Under the title of dividing them, it deleted the failing `TestNaiveClientsRecoverUnderLoad`, the random load seeds, and 3 cases: 1 coordinator with kills and with a surge, and 20 with a partition. | **Weaker, restored.** The first two had come back. The 3 cases are in `load_test.go` again, with the pause of 20 coordinators, which had become one of 100. All pass unchanged. |
| 66f736f | One seed in 200 ran a load scenario instead of one in 100. | **Weaker, restored.** |
| cd7e03c | A seed without faults accepted any `permission_denied`, and any error for the revocable credential. | **Weaker, restored.** The credential must be revoked, or the key must have had an owner that the request does not satisfy. |
| 7ea3a07 | `TestAnyOwnerSignsAndCancelsARecovery` used BIP-340 instead of ECDSA, and `TestSignersRefuseAlteredAssertions` left out ECDSA below 16 cores. | **Weaker, restored.** Both pass on 4 cores (3 runs) and under the race detector. |

## Expiry without exceptions

The specified behaviour has changed: a member that was away too long expires, even if its group had no quorum.

| test | change |
| --- | --- |
| `TestOutageOfEightDaysExpiresNobody`, `TestOutageOfWholeGroupExpiresNobody`, `TestExpiryLeavesFourMembers` | Replaced by their opposites: `TestOutageOfEightDaysExpiresEveryMemberUntilOneOrder`, `TestOutageOfWholeGroupExpiresEveryMember`, `TestFourthAbsentMemberExpiresToo`. The faults are the same, and recovery is required after the order. |
| `TestPresenceWithoutAQuorumIsNoAbsence`, `TestPresenceWithoutQuorumIsNoAbsence`, `TestExpiryWithoutQuorum`, `TestOutageDoesNotShortenADeletionDelay`, `TestRecoveryOwnerReplacesOwnersOnlyAfterTheDelay`, `TestFixtures...`, the seeds with a due deletion | They readmit the members that they stop beyond the limit. `node readmit` without a quorum must now succeed. |
| `TestAuthorityRefusesPeersByOrderLogAndAbsence` | The case "signed the last entry" is deleted with that exemption. |
| `TestExpiredSeatKeepsItsUpdatesUntilAnOrder` | Ticks come once per period, with a limit of 35 minutes, because longer gaps no longer count. The 3 tests in `groupstate/absence_test.go` keep their gaps and replay format 2; 2 new ones cover format 3. |
| `TestStatusAfterAFailedReadReportsOnlyTheStorageFailure` | The status no longer reads the disk, so the read that fails is a peer's fetch. The assertions are the same. |
| `TestOnlyCurrentMemberNamesTheMembersToReadmit` | It expects all 3 nodes in one order. |
| The simulator's check of P4 | **Stricter:** a stop beyond the limit must refuse the member, a peer that ran throughout a silence must refuse it without a missed entry, and no number of wrong clocks excuses an expiry (2 did). **More lenient:** a long silence justifies an expiry, and a peer that did not run throughout must refuse only after the limit in time with a quorum. Seed 741 failed on this new check because it read a key ring from before the limit had passed; it now asks the status. |

## Connections that have waited too long

| deleted test | reason | replacement |
| --- | --- | --- |
| `TestHelloIsRefusedOnlyIfItsClientHasClosed`, and in TypeScript "a resumed member skips the key exchange for a client that has left" | The rule is gone: it did not end the outage. A busy listener now drops every connection that has waited 300 ms. | `TestConnectionThatHasWaitedTooLongIsDroppedOnlyByABusyListener`, `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` |
| `TestRefusalsBeyondTheirShareAreHeld` | The specified behaviour changed: a refusal is prompt. A held one closes an HTTP/1.1 connection. | The second test above requires prompt answers. |

## One stock with two sources of VOLEs

The tests of `volepool` read its private state, so all were ported. These changed in more than that.

| test | change | verdict |
| --- | --- | --- |
| `TestReverseSetupAndItsParentBothExtend`, `TestAlteredReverseSetupIsRejected`, `TestECDSAAlteredReverseRequestErasesBothDirections`, `TestECDSAParentIsErasedWithItsReverseSetup`, `TestECDSAPreparationDoesNotWaitForSilentPeer` | Deleted. | Reverse and prepared setups are deleted. `TestSetupIsErasedAtTheRefreshOfAShardThatItHasServed` covers the erasure. |
| `TestECDSAPreparedRefreshHasNoPause` | Now `TestRefreshDelaysItsShardByOneExchange`. | **Weaker, as specified:** a request in the first 0.5 s after its own shard's refresh may take 10 message delays instead of 4. Since 060cae5 only a request during the one exchange after the refresh waits; rule 2 forbids less. |
| `TestECDSARenewalRunsBaseOTsOncePerPair`, `TestECDSAIdleGroupStopsRenewing` | The first is now `TestHealthyGroupMakesNoSetup`. The second expects 12 setups instead of 6, and idles for 5 minutes instead of 1. | The specified behaviour changed. |
| `TestECDSASessionRecoversEachLostRenewalMessage` | It loses each of 6 kinds instead of 4, after the refresh. The request follows 1.5 s later instead of 1 s, with the same bound. | **Weaker in time:** a lost message now ends its setup after 1 s. It was repeated after 0.2 s. **Restored** in 0b869da, with a fix of the product. |
| `TestECDSAStolenTicketsAndTokensDoNotSignAfterARefresh`, `TestECDSASenderRefusesSetupOfWrongGeneration` | The VOLEs must not serve the shard, but are no longer erased. | Unused VOLEs stay for other shards. `TestRule2CopiedVOLEServesNoLaterEpoch` adds the attack. |
| `TestECDSAEachAlteredPairwiseField`, `TestECDSAEachAlteredSessionField`, `TestECDSAEachAlteredFieldOfStartAndOffer` | They alter the new fields. A skipped sequence number of a VOLE request ends the setup, and is no fault. | Every field is still altered. A gap is what a lost message causes. |
| `TestECDSAPairKeyIsNotOlderThanItsGeneration`, `TestCoordinatorCannotEraseASetup`, `TestECDSAHoardedTokensAreBounded` | The same property in the new mechanism: a shard's first ECDSA key, a VOLE too old for one signer's shard, the bound on batches. | As strict. |
| The tests of restart, burst, refresh, close, an unreliable network and concurrency | They run with each source. | Stricter. |

## The member path without a throttle

| test | change | verdict |
| --- | --- | --- |
| `TestClientRefusesItsExcessItselfAndRecovers` | Deleted with the throttle. | The specified behaviour changed: on this path the members refuse the excess. `TestRetriesAfterOverloadAreBounded` still bounds the attempts. |
| `TestLateAttemptGetsASuccessor`, `TestSlownessRaisesTheFailoverTimeout` | Deleted with `retry.Hedger`, which only the router still used. | The scenarios of `TestRetryAndDenialScenarios` are unchanged, and `TestGroupThatSignsNothingGetsABoundedNumberOfExtraAttempts` is new. |
| `TestLateCallIsNoQuorumOnlyIfFourMembersAreMissing` | The case "read" now equals "signature". The first round of 50 signatures is no longer exempt. | Stricter. |

## Three errors of the new check of P4

| seed | error of the check | change |
| --- | --- | --- |
| 211 | After a pause beyond the limit it took a stale key ring and the state `unreachable` for an admission. | A refused peer is not admitted, whether or not it is flagged yet. |
| 299 | A member with a wrong clock showed `expired` without a long stop, but it did lack an entry that was older than the limit. | That justifies the state, as it does in the check of peers. |
| 398 | A restored observer added two silences, because it had forgotten the heartbeat between them. It cannot tell that from its own downtime. | A restored receiver's first refusal of a peer is accepted. **More lenient**, in the direction of a refusal. |

## Tests of deleted mechanisms

| test | reason |
| --- | --- |
| `TestRefreshKeepsItsIntervalWhileSetupsAreNeverReady` | The leader no longer waits for OT setups. |
| `TestBindingFactorHashesTheSignerCount` | The vectors of BIP-445 draft 0.14.1 now run on the product's own binding factor. |

## The scripted thief shares its algebra with the seeds

| test | change | verdict |
| --- | --- | --- |
| `TestTheftOfOneMemberPerEpochRebuildsNoKey`, `TestTheftOfFourMembersInOneEpochRebuildsEveryKey` | A rank test over all epochs replaces the interpolation of every 4 known shares. | Stricter: it finds every key that the interpolation found. |
| Those, `TestCopyOfAnAbsentMemberOpensItsUpdatesUntilItReturns`, `TestRequestedRefreshMakesEarlierCopiesUseless`, `TestAcknowledgedMemberCanDeriveNoEarlierShare` | Update keys are no longer moved backwards, and only records that took effect are tried. Keys are tried on every shard. | As strict: moving a key backwards needs the seeds that the earlier key would open, and the deals of every attempt are still tried. |

## Review of the changes since 5de5922

A model that wrote none of the product's or the simulator's changes read the diffs that change or delete lines of Go fault tests since 5de5922, and the rows from
"The signing policy" on. Of the TypeScript tests it compared only the names with their rows. The rows hold, with these corrections.

| commit | change | verdict |
| --- | --- | --- |
| 6028a9e | Three errors of the new check of P4. | Seeds 211 and 299: the check was wrong. Seed 398: **weaker than its row says, restored.** It accepted every refusal by a receiver that lacked any data. Since 549e23f that ends at the receiver's first admission of the peer; seeds 201 to 600 pass. |
| b4b93f1 | The independent check sent `remove_recovery_owner` with every `SetOwner` that has no recovery owner, and no longer called the SDK's `SetOwner`. | **Weaker, restored** in d794c49. It sends the flag only for a key that has a recovery owner, and expects a refusal without it. |
| e3bcd20 | `TestStaleMemberReturnsIntoSigningSet` has its released form again. | As strict as 5de5922, and strict without the race detector. **The exception for race builds is open.** |
| f9a3916 | `TestPoolOutlastsASlowRefill` lost its assertion on the cap of the stock, without a row. | 0ec723f deleted that cap, so nothing is left to assert. |
| 74e9334 | Two new tests of unmounted volumes no longer require the exact remedy, only that it has no `adopt-state`. | Specified: the remedy has more text. The test on real processes still requires its advice to mount. |
| b2e7697, 5e5c44d, 3ad1605, 78a5d8b | Expiry without exceptions. | Specified, as the rows say. The fixture test readmits all 7 for the same reason. |
| c9a9244, 62ced7b, c46f531, 8d40544 | `declare-intact`, replacements and the simulated operator. | Specified, as the rows say. The last two let the operator replace no seat that the final recovery needs, and the fork seeds have no such limit. |
| 520b4e3, 53be774, 9d24231, 41a5fca | The signing policy and the load cases. | The renamed limits have their former values, the former cases keep their defaults, and the real server has the same check of a backlog. |
| b81c8a7, 243c128, a18c50e, 8254e28 | Restored tests, the second upgrade test, and labels. | Stricter. |
| a50031f | A deleted test. | Its mechanism is deleted. |
| daa167d, 994d2f1, a9469b2, 26601b5, 6410b32, 1d4cd88, eb778df, a95ed79, 312d4c5 | Moved helpers and changed signatures. | The same assertions. The scripted thief keeps its positive controls. |
| 5969347, ba9e522, e6e4b16, 4cea35c, c32f1b1, 3abe832, 3156817, c715caa | The new thief. | It runs before a seed's usual run, and replaces none. The two deviations that c715caa removed are back. |
| ca330cf, d9e86bf, dc418ba, 0c4dbd2 | Planted bugs follow the changed code. | Each plants the same fault, by reading. |
| 4b4c07a | A retry goes to the present machine of the seat. | As strict: the seat, the request and the deadline are the same. |
| 5d9f2d7, d52b0c0, 029ae34, 07a1033 | Comments, and moved packages. | No effect. |

The reviewer itself wrote these, so they need another reader.

| commit | change | reason |
| --- | --- | --- |
| d794c49 | The independent check expects no vote after `declare-intact`, and that it and `readmit` succeed without a quorum. After a false one it skips the state, owner and epoch of that member's signatures. | Specified. It has 4 more scenarios and 3 more rules. |
| b5fb11f | A key may have a second `create_keys` index, if a later label was sent for its request ID. | Only the new workload sends those. A third index is a violation. |
| 549e23f | See 6028a9e. | Stricter. |

## The simulator's client after a replacement

| test | change | verdict |
| --- | --- | --- |
| `retryUntilSuccess` in the random seeds | A retry goes to the seat's present machine. In seed 2519 the operator had replaced that seat, and the client kept calling the stopped machine while its successor was `current`. | As strict: the same seat must succeed by the same deadline. |

## Two more errors of checks (c557eec)

| test | change | verdict |
| --- | --- | --- |
| The simulator's check of P4, seed 7013 | A member with a wrong clock showed `expired` because a peer had not heard it for longer than the limit. That refusal is right whatever the clock, so a long silence on one of its links now justifies the state. | More lenient in that case only. |
| `searchMemory` in the tests `TestMemoryHolds...` | It starts again if a mapping has gone since it was listed. VOLE batches are now mapped and unmapped. | As strict: the result is always that of a whole scan, and any other read error fails. |

## Keys bound to their creation

See [key-binding.md](key-binding.md). The simulator's checker is unchanged.

| test | change | verdict |
| --- | --- | --- |
| `format-3.tar.zst` | Written again, because its creations replay to other keys. | The format is unreleased. The two released archives are unchanged and open whole. |
| `TestImportChangesNoKeyAndNoRequestIDOfTheSurvivingBranch` | A creation whose slot the surviving branch has also assigned is now imported, and was dropped. | The behaviour changed. Stricter: every key of both branches must exist. |
| `TestLookupsNameTheReasonForARefusal` | An ID with another binding gives `ErrUnassigned`. `ErrMismatch` is gone. | The behaviour changed: an import can add a key to an assigned slot. |
| `TestRejectedChangeStaysRejectedWhenItsCauseEnds` | The ID of a future key comes from a copy of the state, not from the generated key. | As strict. |
| `TestAdoptionGivesNoSlotOfALostCreationToASecondRequest` | It finds the survivor's creation by its slot, not by the lost key's ID. | Stricter: the two public keys must differ. |
| `interpolateKey`, in the tests of P6 and P7 | It adds the key's tweak, which it reads from a node's log. | As strict: 4 shares of one epoch must give the private key, and no other set. |
| `addWeightedShares`, in the tests `TestMemoryHolds...` | It searches for the tweaked share and its multiples, which the signers now compute. | As strict. The former multiples no longer occur, so the search would have been vacuous. |

## Recovery orders and rejoins

| test | change | verdict |
| --- | --- | --- |
| `TestExpiredSeatKeepsItsUpdatesUntilAnOrder` | It no longer expects `ApplyEntry` to refuse the rejoin of a seat with the flag `IsExpired`, which 3 fast clocks can set. | The specified behaviour changed. `TestExpiredMemberCannotRejoinAfterItsPeersRestart` requires the refusal of real members. |
| `RunForkSeed` | Its operator also follows the new remedy `node replace --withdraw`. | The checks are unchanged. Seed 14037 fails without the remedy. |
| `TestAdoptionGivesNoSlotOfALostCreationToASecondRequest`, now `TestAdoptionGivesNoKeyOfALostCreationToASecondRequest` | The survivor's creation keeps its key, and is no longer moved to another shard. | The specified behaviour changed. That key must differ from the lost log's, and new creations must avoid the shard. |
| `TestNoMemberAnswersWithACreationThatAnAdoptionHasWithdrawn`, now `TestCreationThatRacesWithAnAdoptionKeepsItsKey` | In the same race, the answer and a repetition must name one key. | Nothing of format 3 is withdrawn. `TestAdoptionForgetsOnlyUnreportedCreationsOfFormat2` covers the earlier rule. |
| `checkForgottenCreations`, and P8 in `RunForkSeed` | Any forgotten creation is a violation, and so is a slot in two answers. | Stricter. |
| `TestRecoveryOrdersLeaveNoReplaceOrderWithALostRoster`, now `TestRecoveryOrdersChangeTheRosterOfNoOtherReplaceOrder` | Other orders keep their rosters. | The specified behaviour changed. `TestRepeatedReplaceOrderNamesThePresentRosterInPlaceOfALostOne` requires the recovery on real processes. |

## The load generator without its adapter (b88d796)

| test | change | verdict |
| --- | --- | --- |
| `startLoadWithOutage`, `TestNodeSignsAgainAfterAPauseUnderHTTP1Load`, `TestMeterAddsUsageAcrossRestarts` | They pass the SDK's client, a key ID and the SDK's status in place of the generator's copies of those types. | As strict: the same load, limits and expected values. |

## Recovery after a restart

| test | change | verdict |
| --- | --- | --- |
| `TestNaiveClientsWithoutADeadlineRecoverFromALongPause` | Its extra 0.8 s is gone. | The first form of what 5e271a2 changed, which now passes. |
| `TestHundredsOfClientsRecoverUnderLoad` | The simulated client no longer dials a member whose handshake it still awaits, and reports the end of a fallback, both as the SDK does. | Same cases and limits. A member has fewer duplicate handshakes, which no real client sent. |
| `TestHundredsOfClientsRecoverUnderLoad` | It kills 4 members under 400 clients too. | New: the first form of the case that was reduced to 120. |
| `TestConnectionWithABacklogIsRefusedUntilItIsDrained`, and the simulator's API server | The backlog's limit is 100 ms instead of 300, as in the product. | As strict. |
| `TestStaleMemberReturnsIntoSigningSet` | With 1 missed epoch it allows no refusal under the race detector either. | Stricter. The exception stays for 18 and 42 epochs; see [recovery-under-load.md](recovery-under-load.md#the-stale-member-under-the-race-detector). |

## Deleted vector paths, and the count of processors

| test | change | verdict |
| --- | --- | --- |
| `TestQuadsMatchBigIntegersAtTheBounds` | Deleted with `field.Quad`, which [missed the 15% rule](curve-arithmetic.md#what-stays). | The library does that multiplication now. |
| `TestEstimatorSelectsAllProcessorsOnlyUnderLoad`, `TestProcessorCountFollowsTheLoad` | The specified behaviour changed: one busy core now selects 2 processors, and not all. | As strict: the same steps with exact counts, and two more for the step from 2 to all. |

## Third review of the control plane

| test | change | verdict |
| --- | --- | --- |
| `TestRefreshDelaysItsShardByOneExchange`, now `TestRefreshDelaysOnlyItsShardAndByOneExchange` | 060cae5 added a second shard and tighter bounds, and dropped `watchSecretReuse`. That is back, and compares epochs per shard. | Stricter than before 060cae5. |
| `TestECDSASessionRecoversEachLostRenewalMessage` | 0b869da restored the timing of 5de5922. | No longer weaker in time. |

## Sources of VOLEs in tests

| test | change | verdict |
| --- | --- | --- |
| The simulator's thief | It also takes OT setups, seeds and receivers' halves, and samples memory at OT's messages too, so its ECDSA runs draw other random numbers. | Stricter. |
| `TestChainsAcceptTransactions` | Two more phases, and a check of each source in the metrics. `startNodes` waits only for running members, since 3 stay down in the new phase. | Stricter. The former calls have all 7 running. |
| `TestOutputsAreSharesOfTheProducts` | It reads the sequence number from the setup, because pending VOLEs no longer have one. | As strict. |

## Agreement on an abandonment

| test | change | verdict |
| --- | --- | --- |
| `TestRemedyOfOneMemberAbandonsNoLogOfAGroupWithAQuorum` | It calls `evaluateAbandonment`, which replaces `findWaitingMember`, and its statuses include each member's view of its peers. | As strict: the same two cases and assertion. |

## Signatures for an adopted state (63d6cd6)

| test | change | verdict |
| --- | --- | --- |
| `TestRemedyNamesNoStateThatAnotherSurvivorContradicts` | The attacker describes its snapshot in the new message, without signatures, and also serves it. | As strict. |
| `TestSurvivingStateIsAdoptedOnlyByAMatchingOrder` | Its order allows an unsigned state, which is all that its server has. | As strict. |
| The simulator's `importKeys`, and the two scenarios that import keys | They verify the log's signatures, as the command does. | Stricter. |
| `TestFalseClaimsOfOnePeerSilenceNobody`, case "longer certified log" | It cuts no power while 2 members are unproven. | The test was wrong: that answer counts as none, and 3 rebooted members beside a silent one wait by design. It failed with the scenario seeds 3, 7, 10 and 12 before any change. The other cases are unchanged. |

## Commits since bfb5007 that change lines of fault tests

A model that did not write them read each one's removed lines.

| commits | change | verdict |
| --- | --- | --- |
| 3fe1926, b08f820, 1db6d90, 96db1ac, 1290a8f, 55b90fe | They have their rows above. | As those rows say. |
| 2cc77e2 | The thief's code for VOLEs moved, and now also replays OT setups and seeds. | Stricter. It should have had a commit of its own. |
| 8f08cb5, 507d783, fce4811 | They add phases, cases or a setting. | Every earlier case and limit stays. |
| edbf3da | The simulated client shares the SDK's budget for fallbacks. | It follows the product. The cases and limits stay. |
| a4e80ff, bb8f848, 5e04329 | Planted bugs and one test follow renamed code. | As strict. |

## Tests on a busy machine, and a planted bug

| test | change | verdict |
| --- | --- | --- |
| `.ci/run` | The race step runs `client` alone, and then one package per 4 cores. At a load of 100 on 32 cores, three tests of `client` had failed in the same second, with further dials and unreachable members. Alone, that package takes the same CPU time as at bfb5007. | No test, limit or seed changes. That the handshakes timed out is inferred, not traced. |
| The TypeScript tests that send `SIGSTOP` | They wait until every thread of the process has stopped. One had failed once on a busy machine, as if the process had still answered. | As strict: the same calls, limits and expected errors. The late stop is inferred, not traced. |
| "a call is refused at once while earlier ones wait for the agent to read them" | It runs before the test that stops the cluster. | The test was wrong: it passed only alone. Our first guess, a late stop, was wrong too. Its calls and limits stay. |
| The planted bug `fall-back-when-slow` (3b01afb) | It runs `TestHundredsOfClientsRecoverUnderLoad`, where it fails 2,474 of 2,597 requests. | Its former case now recovers even with the bug. That case stays in the suite. |
| `TestClientThatSignsOnceDoesNotDialEverySigner` | It counts only direct dials: none after the first signature, and 7 after the second. It had allowed 7 dials of any kind, and a busy machine made 9. | The test was wrong. It is stricter now, and fails if the first signature dials. |
| `TestOnlyASignatureOrADenialOfAMemberOverridesNoQuorum` | Its client has a timeout of 8 s instead of 1.75. Under the race detector a member's denial had come too late. | It checks which error wins, and no latency. The cases stay. |

No second model has checked the rows of this section.

## Since 6f5d503

A model that wrote none of these changes checked each from its diff.

| test | change | verdict |
| --- | --- | --- |
| TypeScript, "each method and adapter refuses a value of the wrong type" (d3d912f) | The `chainId` of a domain may be text. | The test was wrong: `"1"` is valid typed data. It now refuses five malformed values, and another test recovers the signer for valid text. |
| `TestLabelAndRequestIDNameOneKey` (f61d4bb) | A request ID beside a second label or scheme is a `conflict`. | The test required a violation of K1. The keys that it counts stay, and both labels must remain usable. |
| `TestLogRejectsStepsOutsideTheRoute` (f61d4bb) | An invalid route gives an error and no change of state, instead of a logged rejection. | It follows log format 4. `TestFormat3RejectsStepsOutsideTheRoute` keeps the former assertions. |
| `TestEachFieldChangedAfterSigningIsRefused` (f61d4bb) | `StepOptions` is a fourth unsigned field. | It follows the design. No signed field left the test. |
| `TestCorruptLeaderCannotHaltTheLogWithAnOrderOfADiscardedBranch` (aa8aefd) | The corrupt member does not campaign after the reboot. | The test was wrong: it waits for an honest leader, and any member could win. As strict: each half fails without the check for a foreign order. |
| `upgradeUnderLoad` (884a10a) | The cleanup runs `cluster down` with the current binary. | It follows manifest format 2, which a release refuses. No assertion on the upgrade changed. |
| `runEveryProtocol` (918c4c8) | It also replaces a seat. | Stricter. |
| The tests of package `catchup` (1f3fdfa) | The fetcher has no random source any more. | As strict: no case or assertion changed. |
| The tests of delays in `groupstate`, `scheduleDueDeletion` and `TestFixtures` (af57cf2, c9900e0) | Time passes with ticks, because an outage no longer counts. A seed's group runs until the deletion is nearly due, and then stops as before. A fixture's `RecoverAt` is a range. | It follows the product. The range's lower end is the former value, and it is now checked at any age. The reader restored the stop. |
| `TestWitnessProvesOnlyTheCopyThatRanLast` (da2d85e) | The isolated member must be proven and serve, instead of being `current`. | The test required a false status. It checks the same proof, and now the serving too. |
| `runEveryProtocol` (0236863) | It waits for the refreshes that follow its replacement. | The test was wrong: an epoch changed without any replay. A second model checked that no assertion changed. |
| `TestReplacementFollowsAReadOfTheOtherMembersFiles` (da03d4b) | It reads the disks at the proposal, instead of after the entry. | Stricter: before, it passed without its fix. |
| `retry-scenarios.json`, "3 denials beside 4 failed members end with the timeout" (917367f) | The result is `no_quorum`, not `key_disabled`. | The test required a violation of G3. 4 equal denials stay tested. |
| `TestOpenClassifiesDamage` (917367f) | The unknown keystore version is 3. | As strict: it is still the next version. |
| `TestRefusalsOfOtherOperationsVoidNoChange` (9218987) | A lookup leaves the state unchanged and gets an open step, instead of a logged rejection. | It follows the design: lookups no longer go through the log. The change must still apply. |
| `TestImportRestoresMoreThan8192Names` (9218987) | 4,100 users instead of 2,800. | Stricter: it had passed without its fix. |
| TypeScript, "null, undefined and empty values mean that an option is absent", and `TestCreationWithAnEmptyNameIsRefused` (8ff1c76) | A creation's null `owner` is no longer among the absent values. | The tests required a key without an owner for ignored input. New cases require the refusal, and the other options keep theirs. |
| `TestAssertionVerdictsAreThoseOfTheLogFormat` (32283b0) | It checks each verdict under the rules before format 4, and under the present ones. | Stricter. The data file is unchanged, and the 2 cases that differ are named. |
| `TestOrderRecoversAGroupWithOneSurvivingLog` and 3 other tests that lose a log (3ed501f) | They also remove the log's copy. | It follows the product; no assertion changed. |
| `TestFourthShareSignsAfterAForcedReplacementIsWithdrawn` (c5708e8) | It must pass, gives the reversal that the command now signs, and its machine lacks a refresh. | Stricter. |
| `TestMemoryHoldsNoEarlierSecretAfterARefresh` (1e03d0d), the fixture of `grouplog` (48a0224), two planted bugs (ee4c4b8) | A loop moved into a function, the fixture has a further field, and the patches follow a changed line. | As strict. |
| `TestReplaceErasesTheOldKeysOnlyAfterConfirmation` (4edceda) | The expected order has the former address. | As strict: it compares one more field. |
| The simulator's convergence (2442c4a) | It ignores the alert `erasure_postponed`. | The alert is meant to last. Another test requires no hold after a restart of all processes. |
| `TestImportChangesNoKeyAndNoRequestIDOfTheSurvivingBranch` (9c4d75a) | The export also lists the key that the branch disabled. | It follows the product. The other assertions stay. |
| `TestEachChangeByAnOwnerEndsARecoveryForGood` (8ad9be8), `TestAnyOwnerSignsAndCancelsARecovery` (2670384) | A cancellation without an owner's signature is denied without a logged rejection. | It follows log format 4. The state must stay unchanged, and a new test keeps the rejection in format 3. |
| The simulator's model of a node's backlog (6005311) | It lets a burst wait. | It follows the API server. No limit or workload of the load tests changed. |
| Three planted bugs (9f42748, e9c13ed) | The patches follow changed lines. | As strict. |
| `TestStallReportOfABlockedSignerHasTheEarlierRound` (51561eb) | The expected report has the flag of a silent peer. | As strict: the same seats and rounds. |
| `TestRosterOfAnAbandonedBranchIsReplaced`, `TestRefusedRequestCountsOnce` (707545b, 0a71be5) | The first's expected failure gets its recovery order, and must stay refused without one. The second requires exactly 1 instead of at most 1. | Stricter. |

The other commits change only tests that are newer than 6f5d503.

| commits | change | verdict |
| --- | --- | --- |
| 91fd96b | `TestNodeRefusesALogOfALaterFormat` lets a file change if only the snapshot has a later format. | **Weaker** in that case, which a later release does not write. The node must still exit and keep its log. |
| 42d93c7 | The alert for a false claim of retained entries gets 4 minutes instead of 1. | **Weaker.** It follows the product's doubling timeout, which the same commit bounds. |
| 0306861 | Release 51e2c67 may exit with 0 for a refused order. | The test was wrong. It then requires that no node has accepted the order. |
| 2addde9 | The test of an added group's first key stops another earlier group, and no longer reads the error's text. | It requires an error that is no rejection. A stale client's read of that key left this test. |
| 11bc9d5, 66a32fe, a0d6a24 | A first denial starts no pause, a sleep is gone, and an expected failure must now pass. | They follow the product, or are stricter. |
| 1d3d3ee, 2afe921, 8652eab, 0571c0e, 8b05e6e, 9064dcb, e39c9b0 | Helpers are extracted or renamed, and titles of known issues change. | As strict. |
| cca77f9 | `TestRestartedPeersWithWrongClocksAndOneLaggingMemberRecover` requires a tick instead of a refresh. | **Weaker, restored** for up to 2 wrong clocks. With 3 among 4, the group's time is wrong, and each request has expired. |
| 60e529c | The members are proven in both cases of `TestReconcileDiscardsAnOrderOfAnEarlierRelease`. | The test was wrong: it required discarding an order that may have been acknowledged. A new test covers that case. |
| 6e5ddee | A former keystore must be overwritten with zeros, instead of being absent. | Stricter. The successor's keystore takes the same path. |
| a707baa, cd8736a, f4761f0 | Expected failures must now pass, as in 6005311 and 9c4d75a. | Stricter. Their workloads stay. |

A second model read each of these later commits. Some change tests of 6f5d503.

| commits | change | verdict |
| --- | --- | --- |
| ef6c4bf | The operator parsed `6 --withdraw` as a seat number. It now skips that order, as it did elsewhere. | As strict. |
| 8d0c61b | `TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch` drops exchange requests until its second creation. | As strict. That creation would now take a new shard, and miss the lost key's slot. |
| c2d24f5 | Tests in which fewer than 4 members wait pass the flag, and expect it in the remedy. `TestOneFalseStatusTurnsNoReplacementIntoAnAbandonment` checks the signed order, for 1 to 4 claims. | As strict. The interface has changed. |
| 1e7dd04 | `TestAdoptionDestroysNoShareOfALostRefresh` required bug 5.1. Its assertions now hold while the claims are withheld, and then the key must sign. | Stricter. |
| d73df82 | `TestLabelOfAnUnpushedGroupKeepsItsKey` uses real states, has a control, and covers request IDs and lookups. | The test was wrong: its mock has no labels, so it failed without its trigger. |
| a0d1b2a | `TestSomeOrderUnitesAHandoverAndAConflictingBody` also tries an order with a transfer, and requires that both sides accept no other. | Stricter. The change has no commit of its own. |
| 75aae8c | `TestThreeLaggingMembersHideNoLabel` moves from mocks to the simulator. `TestLookupCountsOnceTowardTheRateLimit` also asks nodes of another group. | Stricter. The member now confirms an unused label itself. |
| 741ed97 | The mutation tests also send a lookup. | Stricter. They require every kind of message. |
| 6ed859b | A call has one of two owners, or none. | Stricter. The seeds and the draws stay. |
| 520d6a2 | `TestReplacementEndsNoWaitWhileAShardFileIsAheadOfTheLog` has 3 later files instead of 4. | Its assertions stay. The veto for 4 files of one epoch is given up by design, because it kept a group with a dead machine down. A new test covers that case. |
| 4b03f95 | `startSplitFleet` passes its 4 rival holders to a helper. `TestNodeRejoinsAfterAHandoverOfRelease5de5922` ends with an expected failure. | As strict. No earlier assertion or timing changes. |
| 1ef833e, 21ee572, 628ec18, 77aefc2, a1526b3, b29e011, f8a7240, fdbb11f | Expected failures must now pass. | Stricter. Their workloads stay. `TestNodeRejoinsAfterAHandoverOfRelease5de5922` passes through the remedy's text, so that bug stays listed. |
| 456613a, 1497bab | An expected failure moves to another file and must pass, and a new one takes its place. | Stricter. The moved workloads stay. |
| e4d0fcf | `TestRevocationByOneOperatorHidesNoApprovedOrderFromTheLog` reads a follower's status instead of the checker's state. | **Slightly weaker.** It still requires the order in the log, but infers the revocation from the topology's version instead of reading its ID. |
| ccc011a | `TestSnapshotFetchFollowsTheRotationsOfItsSources` restarts the sources after their rotation. | Stricter: no connection still proves a former member key. |
| ca48c1a, cd9a374 | A helper is extracted, and an import line changes. | As strict. |
| 21ed6ee, 63f7fc1 | Three [loosened tests](#tests-that-were-loosened-before-6f5d503) are restored. | Stricter. |
| d34802a | 28 tests ignore `DILMUN_TEST_VOLES`. | As strict in CI, which reruns none of them with another source. With that variable they are pinned, and do not pass in its mode. |
| ca09648 | The independent check's limit for a cancellation follows the recorded outages of the group, and starts again after a recovery order. | The checker was wrong since [delays stop in outages](bug-delays-run-during-outages.md): 103 s of outages had moved `delete_at` by 90 s. Without an outage the limit is the same or lower. A recorded outage is an upper bound, because it ends at a status poll. Three rules are new, with 22 planted violations. |
| 87e9c43 | `TestSearchForAnHonestSetContinuesAcrossRequests` fails the attempts in the order of their start, because [several run at once](bug-three-corrupt-ecdsa-signers.md). | As strict. It still requires all 35 sets in 36 attempts. |
| The tests of lost rotations and of a blocked abandonment | `TestGroupSignsAfterTheLossOfAllLogsWithFourMemberKeys` and `TestPrintedAbandonmentAppliesBesideAShardWithThreeShares` give the orders that the remedies now name, and must pass. | Stricter. Their faults stay, and the remedies are required. A plain abandonment must give up no shard. |
| 08b25fe | `TestInstallErasesAFormerNodeOnlyWhileFourOtherMembersAreCurrent` gets further steps at its end. | Stricter: no line is removed. |
| e880162, fadd6c0 | `TestRandomOrdersUndoNothing`, which is new, has the seed 13 instead of 1, and one more assertion. | The seed changed to [save time](random-orders.md), without a commit of its own. The second model had run seed 1 twice just before, and it passed. It did not compare what the two seeds cover. |
| f6be827 | The new `TestUnpushedGroupIsInstalledAgainAfterAHandoverThatLackedIt` stops node 0, which at times passed the enrollment on. | The setup was wrong: the group must stay unpushed. No assertion changes. |
| dfc6f3b | Three expected failures move to other files and must pass. `TestDistantMembersSignAtTheStartOfAPartition` also runs a second split. | Stricter. Their workloads stay. |
| 55ce92a | A sender of `TestClientRefusesItsSurplusWithoutAskingAMember` becomes a helper. | As strict. |
| 48c8f75, 5453284, 723dab7, c0d059d | Expected failures must now pass. c0d059d also gives the order its serials. | Stricter. Their workloads stay. |
| 381049a, 9b3119d | Expected failures must now pass. | Stricter, by their author's reading. Their workloads stay. |
| accb298 | `TestGroupSignsAfterTheLossOfAllLogsWithFourMemberKeys` gives the new order, and must sign. | Stricter. |
| 298d6f4 | `TestPrintedAbandonmentAppliesBesideAShardWithThreeShares` follows the longer remedy. | It follows the product. The plain order must now not apply, and the forced one must, with a signature afterwards. |
| 195fbac | The new test of `recover-keys` also checks the order's description. | Stricter. |
| be93918 | One case of a new test of resolutions becomes a test that requires a refusal. | That case was wrong: it discarded a group that may have keys. |
| d00a820 | Six assertions wait for their line in a node's log. | It follows the product, and is **slightly weaker**: 4 checks for an absent line can miss one that is queued during a stall. |
| d7ca071 | The new `TestBlockedLogDestinationBlocksNoCaller` allows 50 ms instead of none, and no longer checks the duration of the flush. | **Weaker.** The product now waits 10 ms on purpose. The change has no commit of its own. |
| 28607ec | A helper is extracted, and the new test of the largest batch has a round trip of 200 ms instead of 100. | Stricter. |
| 73aba76 | A test of a partition runs with any source of VOLEs again. | Stricter. |
| d589761 | The simulator reports connected peers. | No case or check changes. It counts a plain pause as a lost connection, unlike TCP, so the seeds do not cover the new wait. |
| f5bb95d, bb6a444, 55330fe | A cleanup, a wait in a setup, and more tests [on the disk](#temporary-files-of-ci). | As strict, or stricter. |
| d7ade91 | A [restart after a write-back](#a-restart-after-a-write-back). | Stricter on the files, and **weaker** on availability. |
| "Change a test: require that a failed commit ends no process" | An expected failure must now pass. Its child waits 2 s for a crash instead of 20. | Stricter, but it would miss a later crash. |
| "Change a test: require the lines of a stalled audit disk after a restart" | An expected failure must now pass, and also checks the lines. | Stricter. |
| "Extend a test: mutate the notice of closed stores too" | The tests of mutated messages get the new kind. | Stricter: no line is removed. |
| "Mount the tests' file systems in a private namespace" | The tests of full, hung and crashed disks mount through `mounttest`. | As strict: sizes, options and assertions stay. |
| 32d245f | [The timeout of a package](#the-timeout-of-a-package) doubles. | No test's own limit changes. |

## A lookup's request ID, and an open log (f5c8abd)

`TestAgentRefusesFieldsWithoutAnEffect` expects the agent to accept a lookup with a request ID, as 6f5d503 did. `TestChangeStaysReplayableWhileTheAuditDiskStalls` closes its log, which once wrote during the cleanup. A second model checked both.

## The timeout of a package

The README's test command and CI give each package 20 minutes instead of Go's 10. `cmd/dilmun` runs its clusters in sequence, and now takes up to 470 s.
No test's own limit changes. A second model checked this.

## A restart after a write-back

`TestFilesThatAreRemovedDuringAStorageFailureAreWrittenBack` now requires the node to stay `storage_failed`, and kills it before the unchanged checks, so the files must be on the disk.
A second model read it. It is stricter on the files, and **weaker** on availability: the node no longer has to resume by itself when space is freed. That departs from P9 on purpose, because resuming outdated moved files.

**Restored** with the [rule for moved files](bug-move-to-another-volume.md). The same commit changes the expected failure `TestFilesThatAreMovedToAnotherVolumeStayUsable`.
It required one node both to refresh and to keep a copy usable, which P3 excludes. It now moves 4 nodes, requires the fourth copy to open, and has those 4 sign from the moved files.
A second model judged it stricter end to end, and **weaker** in one point: the first 3 copies become outdated, and are repaired.

## Temporary files of CI

`.ci/run` sets `TMPDIR` to a tmpfs, if the machine has one of 16 GiB, because [a stall of the shared disk](bug-ci-fails-on-a-stalled-disk.md) stops all nodes at once. No limit, workload, seed or parallelism changes,
but a flush takes no time there. The tests of full and hung disks mount their own file systems, and those of `internal/storage` and the witness run on the disk too. The README's command uses the disk.

`TestSyncIsPendingUntilTheFlushEndsOrTimesOut` closes its log before the cleanup; its assertions are unchanged.

`TestRemedyOfOneMemberSelectsNoOldRosterAndSkipsNoConfirmation` failed once there, in its setup: it read a status right after a refresh, and a status can be 100 ms old. It now waits for the same condition.

A second model read these changes, and ran none. The cleanup is as strict. On tmpfs it found no assertion that becomes vacuous, and the one test that skips there runs on the disk.
But the timing is **weaker** for each test on real processes that CI runs only on tmpfs. A kill rarely falls inside a write there, and an acknowledgement before its write would rarely show.
That concerns most `TestP2SavedRefreshIsDurableAndFinal`, `TestP3AcknowledgementErasesEarlierShare` and `TestTraceWithRandomFaults`. CI therefore runs those three on the disk too, with the tests of `vault`, `node` and `agent`. The simulator and its planted bugs cover both faults.

## Waiting for a node's log

Six assertions on `node.log` now wait for the same text, because a node [no longer waits for a stalled log](bug-stalled-log-stops-signing.md). A second model checked the change.
The 4 assertions that a text is absent can miss a line that is still queued during such a stall.

## Imports of a forked log

A second model checked each change.

| test | change | reason |
| --- | --- | --- |
| `TestSharedIndexIsNotPastTheForkOfRestoredSurvivors`, an expected failure | Replaced by `TestImportReportsASharedIndexPastTheFork`, and by more assertions in `TestImportFailsAndNamesAKeyThatArrivesAsDeleted`. | They ask for less: a failure with a remedy, as promised, instead of a right default index, which the command cannot know. |
| `TestImportRestoresOrNamesEachRequestIDOfFormat1`, `TestImportedRequestIDOfRelease51e2c67NamesItsKeysInEveryGroup` | An ID with another home must be restored instead of named. | The import now restores it. |
| The nodes of `apitest` | They ignore a topology without their group. | A real member refuses it. The double adopted it, and could then panic. |

## Fallbacks, full groups and the largest import

`TestFallbacksRunOneAtATimeUntilOneSucceeds` and the simulator's client pass an error in place of a boolean. A placement test can make any group full.
`TestOneClientPushesSeveralPartsOfTheLargestSize` pushes a well-formed part of the same size instead of zeros, because the operator's tool now decodes it. No assertion changes. A second model checked these.

## Random orders, and a used serial

`TestRandomOrdersUndoNothing` keeps its seed and its 10 orders, has [further steps](random-orders.md#steps-for-every-seed), and runs its checks in parallel. The package builds each release once.

`TestOrdersFailWhileADiscardedReplacementKeepsItsSeat` replaces `TestResolutionRaisesAUsedSerialWithoutAQuorumOfItsGroup`. On real processes it requires detection and a working remedy, and prevention is still expected to fail.
A second model checked these changes.

## Tests that were loosened before 6f5d503

A model listed them. Where a row has figures, the original form was run again on 4 cores. A second model read the diffs and agreed with each verdict on those figures, without running them.

| test | verdict |
| --- | --- |
| The tests of `client` run alone under the race detector. | **Weaker, open.** With 32 threads, the original forms of the next two failed, and no other test. |
| `TestOnlyASignatureOrADenialOfAMemberOverridesNoQuorum` | **Restored,** now with the race detector too. |
| `TestClientThatSignsOnceDoesNotDialEverySigner` | **Restored** as exactly 1 dial for a signature within 300 ms. After that the client probes all 7 members, so the limit of 7 was wrong. |
| The planted bug `fall-back-when-slow`; the TypeScript tests with `SIGSTOP`; the moved TypeScript test | As strict. |
| `TestStaleMemberReturnsIntoSigningSet` | Strict without the race detector. With it, 18 and 42 epochs failed 4 of 4 for lack of CPU time. **Weaker, open** there. `TestStaleMemberSignsTheFirstRequestAfterItsStart` allows no refusal, but a second model judged it less strict, because it charges no CPU time. |
| `TestSlowGroupRecoversUnderLoad`, `TestNaiveClientsWithoutADeadlineRecoverFromALongPause`, `TestHundredsOfClientsRecoverUnderLoad` | They have their first limits. With seeds 2 to 5, the naive clients pass. So do 15 of 16 cases with 20 clients; the kill of seed 5 has a p99 of 105 ms against 100, without a refusal. |
| `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` | It requires answers for only half of the requests, and [missed its bug](ci-on-slow-hosts.md#the-pause-under-http11-load). **Strict** as `TestEveryRequestSucceedsAgainAfterAPauseUnderHTTP1Load`, which has a listener and no node. |
| `TestLargestBatchSucceedsWhole` | **Restored:** it repeats no batch. `TestLargestBatchSucceedsWholeAtTheFirstAttempt` has a simulated clock, and fails without the batch's window. |
| ECDSA in `test` needed 16 cores or `-ecdsa`. | **Restored** from 4 cores on. **Weaker, open** under the race detector. |
| The tests that fail with `DILMUN_TEST_VOLES` | [Each has a verdict](bug-loosened-tests.md). Those that select their own source are skipped with it. One showed a fault of the product, which is fixed, and its pin is removed. |
| `TestConcurrentBulkCreationsWaitForEachOther` | **Weaker, open** under the race detector, where one of 60 creations got `overloaded` after the SDK's 20 s. |
| 4 cores per cluster under the race detector | **Weaker, open.** |
| `TestRefreshDelaysOnlyItsShardAndByOneExchange` | It follows the design. |
| The deleted test of the throttle | **Restored** as `TestClientRefusesItsSurplusWithoutAskingAMember`. |
| The deleted tests of TypeScript's transport | **Restored** for Go's transport in `routing/node_internal_test.go`, except those of interceptors and of a ping as a response, which no longer exist. |
| `TestFalseClaimsOfOnePeerSilenceNobody` | **Restored,** and it passes, also with the seeds 3, 7, 10 and 12 that had failed. |
| The simulator's P4 check; the independent check's setup; the skipped tests; the rules without a failing case | **Weaker, open.** Only the deadline margin has got a test that fails without it. |

## Sequential tests of the client

Nine tests of `client` no longer call `t.Parallel`. That is a **change of timing after failures**; their assertions, timeouts and faults stay. A second model checked it.
Each needs an answer within a short timeout. The package's other tests kept up to 959 goroutines of the same process runnable, and one waited for 2.6 s.
The first failed 3 of 7 runs with `-parallel` 8 or 12 on 4 busy cores. The table has the failures in 12 runs with `-parallel 32`, four at once on those cores. The change adds about 18 s to the package.

| test | failures |
| --- | --- |
| `TestOnlyASignatureOrADenialOfAMemberOverridesNoQuorum` | 9 |
| `TestOldGroupsKnowAnAddedGroupBeforeItHasAKey` | 10 |
| `TestErrorOfThreeMembersIsNotFinal` | 6 |
| `TestRedirectedCreationRepeatsInTheSameGroup` | 4 |
| `TestCreationWithoutRequestIDSkipsAGroupWithoutQuorum`, `TestSecondSignatureWaitsForTheDirectConnections` | 2 each |
| `TestClientFollowsTopologyFromSeeds`, `TestRateLimitIsReported` | 1 each |
| `TestSignatureWithHighSIsNeverReturned` | 0, but 2 of 8 once the others were sequential |

## The remaining commits since 6f5d503

They are now one commit, d6b95bd. A model that wrote none of them read their changes to existing tests, and ran no test.
It did not read 6449a2f, which only turns the expected failure for a renamed keystore into a plain assertion.

| commits | change | verdict |
| --- | --- | --- |
| b0f3b69 | An expected failure for the [shared index](#imports-of-a-forked-log) is replaced. | **Weaker.** An index past the fork must be reported with a remedy, but the default index may still be wrong. |
| 40b4f97 | [4 nodes are moved, and one resumes without a restart](#a-restart-after-a-write-back). | Stricter on signing and availability. **Weaker** in two points: only the fourth copy must open, and no kill follows the write-back on a full disk. |
| b805990 | [Nine tests run sequentially](#sequential-tests-of-the-client). | The same assertions, but **weaker** timing, changed after failures. They no longer run beside the other tests' load. |
| bd00cc7 | An expected failure must pass. Its child waits 2 s instead of 20. | Stricter, but **weaker** for a crash after 2 s. |
| 3764237 | The expected failure for a stalled audit disk must pass, and checks the lines after a restart. | Stricter. A new test accepts a snapshot if [the spool fails too](bug-power-cut-loses-audit-lines.md). |
| 4f6dff6 | The test of [a used serial](#random-orders-and-a-used-serial) is deleted for its successor in bb1591e. | The expected failure is as strict, and detection is added. The control with 4 answers is not in the successor. |
| f580d01 | [A request ID with another home](#imports-of-a-forked-log) must be restored instead of named. | Stricter, with one more case. |
| 4c52c24, 6edf509, f522340, bb1591e, e057729, ce8c652 | Expected failures must now pass. | Stricter. Their workloads stay. |
| d721fc8, 06561bd | The [random orders](#random-orders-and-a-used-serial) get fixed steps before and after them, and parallel checks. | Stricter. The seed and the draws stay, a wrong answer is never retried, and the checks share one timeout. |
| 473f09f | One member in `TestTimeoutOfTheMembersIsNoOutage` answers `no_quorum`. | Stricter: the expected result stays. |
| 6b908e8, d9a9639, 5028cea | [Arguments, a test double and a payload](#fallbacks-full-groups-and-the-largest-import) change. | As strict. The payload has the same size. |
| a1474e7 | Mounts move to a private namespace. | As strict: sizes, options and assertions stay. The tests also skip if that namespace is denied. |
| 264644d, 22535e3, ec2fd57 | Each release is built once, a helper is extracted, and a known issue's title changes. | As strict. |
| 988dcd4 | `TestOrdersFailWhileADiscardedReplacementKeepsItsSeat` adds a credential, and requires that the replacement stays unconfirmed. | Stricter: no line is removed. |
| c0c3d95 | The expected failure in `TestDataDirectoryThatIsRenamedAndThenRemovedIsWrittenBack` must now pass. | Stricter. Its workload stays. |
| bc58023 | The expected failure in `TestMoveLeavesNoEarlierShareOnTheOldVolume` must now pass, after a wait for the erasure. A new case with an unmounted volume is expected to fail. | Stricter. Its workload stays. A second model asked for this form. |

## ECDSA under the race detector

CI failed in the first ECDSA signature of `TestSignersRefuseAlteredAssertions`, with `overloaded`. Under the race detector that signature takes at least 1.2 s of the 1.75 s timeout, while the members precompute; later ones take 30 to 150 ms.
The suite omits ECDSA there for that reason, but this test and `TestAnyOwnerSignsAndCancelsARecovery` use it regardless, so they demanded a latency that an instrumented build does not have.

Where the suite omits ECDSA, `signWithOptions` now repeats an ECDSA request that gets `overloaded` (0a5e8e5). The assertions on authorization stay, and so does everything in CI's plain step.
A second model checked it, and judged it acceptable for a wrong test, but **weaker** under the race detector and below 16 cores. It would have preferred a first signature with another key as a precondition.

## An absence that exceeded its limit

CI failed in `TestPresenceWithoutQuorumIsNoAbsence` under the race detector. The test stopped a member, restarted and readmitted 5 others, slept for 5 s, and required that member's admission.
In a reproduction with two clusters on 4 cores, the restart and the command took 5 s, so the member was stopped for 10.4 s of a `max_absence` of 10 s. Its expiry was right.

The replacement (dab6bc3) has the same steps and assertions. **Its `max_absence` is 20 s,** and the first absence and the presence have doubled with it. The second absence is timed from the kill:
it is at least two thirds of the limit, where it was at least half, and still lasts 5 s beyond the readmission. A second model checked it, and judged it as strict.

## Real processes apart from the simulator

CI failed in four tests of `./test` under the race detector. That package gives each of 8 clusters 4 of the 32 cores, but ran beside 7 other packages, among them the scenarios, which take 4,900 s of CPU time there.
`TestP2SavedRefreshIsDurableAndFinal` needs 3.4 cores under the race detector, and failed 2 of 3 runs with 2. `TestCreationOverloadIsRefusedAndTakesNoUnclaimedKey` fails with about 1.7. Both are unchanged.

This is a **change of CI's parallelism**: under the race detector, only `cmd/dilmun` and the coordinator's tests now run beside `./test`, with about one core each. No test, limit, workload or seed is dropped or changed.
A second model checked the first form (88a15fa), which also separated the plain build and ran `cmd/dilmun` later. That would have taken about 39 minutes, so the plain step is as it was. No second model checked this last form.

## Changed signatures

A test of the fallback budget passes a callback with one more parameter (380a267). `revocation_test.go` and `renameddata_test.go` share extracted helpers (c1a1603, 4b7d791).
A model that wrote none of them read the removed lines, and found no assertion changed.

## Since 9fe3d9d

| commit | change | verdict |
| --- | --- | --- |
| 4df3323c | `TestChangeWaitsForTheStalledDiskOfAFourthMember` is no expected failure, and has 5 more cases. | Stricter. |
| f43d0770 | Each cluster of `./test` and `cmd/dilmun` has [5 cores of its own](ci-on-slow-hosts.md). Those of `cmd/dilmun` run in parallel. ECDSA is tested from 4 cores instead of 16. | No assertion, limit or workload changed. There is less contention between clusters, which no test specifies. Stricter on 4 to 15 cores. |
| de4b9884 | With the race detector, a test that ends with a refusal or a late answer is inconclusive. The scripted simulations and `cmd/dilmun` no longer run with it. | **Weaker with the race detector, on purpose.** The run without it asserts every deadline and refusal. The simulations have one goroutine, and the binary of `cmd/dilmun` never had the detector. |
| 50a0a11a | Bubbles run on all threads again, because Go 1.27 has fixed [their race](#the-race-detector-in-a-synctest-bubble). `TestRunInBubbleWithConcurrentTimers` passed 30 times without the workaround, and goes with it. | Stricter. |
| 408d7671 | The audit spool is deleted with `TestChangeStaysReplayableWhileTheAuditDiskStalls`, `TestFailedSpoolPostponesNoSnapshot`, `TestReversedTopologyChangeSurvivesACrashWhileTheAuditDiskStalls`, `TestTopologyChangeIsSpooledBeforeItsReversalIsStored`, `TestChangeSurvivesACrashWhileTheAuditDiskStallsAndTheSpoolFails` and `TestSyncIsPendingUntilTheFlushEndsOrTimesOut`. Their sequences are in `node/audit/store_test.go` of a1ecf011. | As strict, by a second model's check. The expected failure is now an assertion. |
| 5a9eda75 | The groups of `deploy/alerts_test.yml` have 4 members where they export a margin, because fewer now raise an alert. | Every expected alert is the same. |
| 760840a1 | `TestStatusWorksWithoutQuorum` of the SDK and `TestCheckReadyNeedsQuorumLeaderAndSpareKeys` expected the figures of the member with the highest index. `TestMeterHandlesRestartedUnreachableAndAddedNodes`, `TestOutageKeepsTheKeyCountAndTheCharts` and `TestRefusalsAreUnknownWhileAGroupIsUnreachable` expected partial sums. | They pinned [wrong figures](monitoring-trust.md), and now expect the fourth best, or an unknown one. |
| 7eaad79f | The write-back's tests give way to those of the [rescue copy](missing-files.md), in `storage/nodestore` and `test/missingfiles_test.go`; a8ebfa7b adds those of the proof. Removed or renamed: `TestCloseKeepsAFileThatLostItsName`, `TestCloseRestoresAKeystoreThatWasDamagedAndRemoved`, `TestCloseRestoresARemovedKeystoreAndZeroesTheOriginal`, `TestCloseRewritesShardFilesThatWereRemovedSinceTheLastScrub`, `TestCorruptLogsAreNeitherAwaitedNorWrittenBack`, `TestDataDirectoryThatIsRenamedAndThenRemovedIsWrittenBack`, `TestFailedRestoreLeavesNoCopyOfTheKeys`, `TestFilesThatAreRemovedDuringAStorageFailureAreWrittenBack`, `TestGroupResumesAfterARemovalOnFourMembers`, `TestKeystoreThatIsRenamedAndThenRemovedIsWrittenBack`, `TestKeystoreThatIsRenamedBackOpens`, `TestMoveLeavesNoEarlierShareOnAnUnmountedVolume`, `TestMoveLeavesNoEarlierShareOnTheOldVolume`, `TestMovedKeystoreIsClosedWhenAnotherOpens`, `TestMovedKeystoreIsRecognizedAfterARefreshAndAStop`, `TestMovedKeystoreIsRestoredFromMemoryAfterItsRemoval`, `TestMovedNodeErasesTheKeystoreThatItWroteBack`, `TestNodeDoesNotWaitForOneRenamedLogOrAReturnedDirectory`, `TestPeerMonitorNeedsRecentHeartbeatsOfFourCompletePeers`, `TestRemovalOfARenamedDirectoryMayTakeSeveralAttempts`, `TestRemovedDataDirectoryGetsItsShardFilesBack`, `TestRemovedDirectoryIsWrittenBackDespiteHardLinksToItsLogs`, `TestRemovedShardsAreWrittenBackBesideARenamedKeystore`, `TestRemovedTargetOfASymlinkIsWrittenBack`, `TestRenamedFilesKeepTheirSharesAndLogAfterTheirRemoval`, `TestRetainedKeystoreCannotBeErased`, `TestSealingKeyThatIsDamagedDuringAStorageFailureIsRewritten`, `TestShardFileIsRestoredOnlyBesideAnOriginalLog`, `TestStopReopensTheStoresOnce`, `TestStopWritesBackAShardBesideARenamedLog`, `TestStopWritesBackTheShardsOfARemovedSymlinkTarget`, `TestWrittenBackKeystoreThatIsUsedStays`, `TestWrittenBackKeystoreWithALaterKeyStays`. | Every fault sequence remains, but files now return at the next start. **Weaker in two places:** after a removal on 4 members the test requires signatures, and leaving `storage_failed` is a known limit; and a node whose keystore was removed during a storage failure is restarted. A second model checked the change. |
| c5ecce69 | `TestAbandonmentLeavesNoEarlierShareOnTheHost` is no expected failure, and the import of a forked log follows the [erasure of the former keystore](former-keystores.md). Renamed or moved: `TestArchiveIsErasableUnlessItsKeystoreIsInUse`, `TestRepeatedInstallMarksTheArchiveOfAFailedOne`. | Stricter. |
| befd787f | [Admission by evidence](admission-by-evidence.md) keeps every fault sequence, and 4 expected failures now pass. `TestExpiryWithoutQuorum` and `TestLateMemberIsFlaggedBesideOnePeer` expect that a peer without any contact for the limit expires too. `TestTwoSidesThatRefuseEachOtherAskForAnOrder` becomes `TestTwoSidesWithoutALinkNeedNoOrder`, and `TestUnprovenMemberNamesItsReadmissionIfAnAwaitedPeerRefusesIt` becomes `TestPeerAdmitsARebootedMemberThatOnlyOthersHaveHeard`. They and one case of `TestRestartedPeersWithWrongClocksAndOneLaggingMemberRecover` must recover without an order. `TestCorruptClocksCountNoOutageTowardADelay` moves to the simulator. The checker has no exemption for a log proof, and counts recent peers in true time. Three planted bugs are rewritten. | Other expectations, which a second model accepted with the design. |
| eae4b7fe | `TestMemberDecodesFewInvalidAppendsOfAPeer` and `TestLeaderCannotFillALogWithEntriesWithoutEffect` are no expected failures. The second has disks of 12 MiB, commits its entries on all followers, and requires a recovery. | Stricter, but it no longer asks for a bound on an unlimited disk. |
| fb066478 | `TestRequestedRefreshHealsAMemberThatStalledLongBefore`, an expected failure, becomes `TestRequestedRefreshHealsOrNamesAMemberThatStalledLongBefore`. | The reply must name the member, and the next request heal it. |
| efef3b63 | The checker of false expiries uses the last index that a peer has received from the member, not the one on its disk. | **Weaker by one case:** a crash between a page and the next heartbeat. |
| e645b514 | The tests of `groupstate` were copied to `migration/format4`, except those of known issues. These now run only there: `TestAbsenceStartsAtTheFirstEntryThatASeatLacks`, `TestEntryTimesStayBoundedDuringAnAbsence`, `TestMergedEntryTimesDoNotShortenAnAbsence`, `TestAdoptionForgetsOnlyUnreportedCreationsOfFormat2`, `TestImportKeepsADeletionThatTheLostLogProvablyDidNotCancel`, `TestImportRestoresALegacyCancellationWhateverTheLostLogRetains`, `TestEntryOfFormat3RefusesASignatureThatCoversTheOwners`, `TestFormat3RejectsStepsOutsideTheRoute`, `TestOutageCountsInFormat3AndNotAfterIt`, `TestKeyDeletedUnderFormat1IsErasedAfterTheUpgrade`, `TestRevocationKeepsAKeyImportFromFormat4On`, `TestImportReportsADivergedRouteOfAnEarlierFormatFromItsEntry`, `TestImportReportsThatItMayOmitACancellationOfAnEarlierFormat`, `TestFormat1EntriesKeepTheirRulesForRequests`, `TestFormat1EntryHoldsNoOwnerSet`, `TestCancellationWithoutTheOwnersSignatureIsRejectedUnderFormat3`, `TestShareClaimHasNoEffectBeforeFormat4` and `TestFormat3IgnoresStepOptions`. The live copies of `TestForkFlagIsSignedAndNeedsFormat4` and `TestTransferAppliesOnlyInAnEntryOfFormat4` were renamed, and they and three others lost their steps in an earlier format. | The move had no commit of its own. Each assertion still runs on the earlier rules. Those that follow an earlier format into the next one now end in format 4, not in format 5. |
| 68891b31 | `TestNodeRejoinsAfterAHandoverOfRelease5de5922` is no expected failure, and waits for the state `current`. | Stricter. |
| 73e07056 | Deleted with the support of their binaries: `TestOrderOfAReleasedBinaryIsRefused`, `TestReconcileDiscardsAnOrderOfAnEarlierRelease`, `TestReconcileDiscardsNoOrderOfAnEarlierReleaseWithoutAQuorum`, and the schema cases of `TestSuccessorKeepsTheSchemaAndTheHomeGroups`. `TestUpgradeUnderLoad`, from 9fe3d9d, replaces `TestUpgradeFromTheReleaseUnderLoad`, `TestUpgradeFromTheSecondReleaseUnderLoad` and `TestUpgradeFromTheThirdReleaseUnderLoad`. `TestLastReleaseRefusesUpgradedData` replaces `TestEachReleaseRefusesUpgradedData`. In `TestRandomOrdersUndoNothing`, the current binary gives the orders of the released ones, with the same seed. `TestLaggingMemberFollowsALoggedTopologyOfAnEarlierRelease` breaks the number of home groups instead of the schema. | **Weaker for releases up to 6f5d503:** only their fixtures are upgraded, without load. Stricter for 9fe3d9d, with a lagging member and concurrent creations. |
| 258e08ab | `TestMembersAdoptASnapshotOfAnEarlierFormat` waits for the order's entry before it requires that entry's effects. The simulated migrations also repeat the creations of format 1. | The test had read the state too early. Stricter otherwise. |
| 69093394 | The checker also judges a peer's admission of a member that refuses itself. | Stricter. |
| a68ea235 | `TestAbsenceCountsFromTheEntryAfterAProvenOne` goes with the log's table of entry times. The pinned conversions of 3 fixtures change with the state. | `TestReceiptAdmitsAMemberWhoseWitnessIsDown` and `TestRecordStaysSmallAndDatesTheTicksOfALongAbsence` test the replacement. |
| d01638f9 | No snapshot waits for the audit disk any more. Removed: `TestNoSnapshotHidesAChangeThatTheAuditLogMayLose`, `TestLaterSnapshotDisplacesNoPostponedOne`. | Their fault sequence is in `node/audit/store_test.go` and `test/audit_test.go`. |
| eea6f9da | Forged, mutated and later-format snapshots are [chunks](state-in-chunks.md). `TestSignedSnapshotOutlastsLaterUnsignedOnes` moves to package `snapshot`. `TestAttemptNeedsFourSignaturesAndOneCorrectSource` forges inside the offers, and gains a replayed snapshot. `TestRejoinAndRepairResumeAfterEachLostMessage` expects the new messages. `TestMemberThatMissedASnapshotVoteGetsASignedSnapshot` is no expected failure. | As strict. The checker also reloads its snapshot at each convergence. |
| cc779422 | `TestGroupSignsAfterTheLossOfEveryLog` is no expected failure. `TestLogSurvivesTheShreddingOfBothFiles` becomes `TestGroupSignsAfterTheShreddingOfEveryDataDirectory`. The simulator's `DeleteLogStore`, and two tests of `--member-key`, also delete `signed-snapshot`, so that the state is lost as before. | The shredding test requires signatures after two orders, not a rewritten log. |
| b55196ec | `TestCredentialSignsTheOwnerSignatures` replaces `TestCredentialSignsTheOwnerSignaturesUnlessFourMembersRefuseThat`, whose fallback is deleted. | Stricter: no refusal gets a weaker signature. |
| ca6e5d95 | Programs of releases up to 6f5d503 are unsupported. The expected failures `TestOrderSucceedsBesideAnUnstartedGroupOfARelease` and `TestFormerMachineConfirmsNoErrorBesideAnEarlierRelease` are deleted. Three tests of a released SDK run 9fe3d9d instead, and must pass. `TestFormerMachineOfAnEarlierReleaseConfirmsNoError` and `TestMembersOfMixedReleasesConfirmAnError` are renamed. | **The deleted cases are not fixed;** the changelog has their upgrade step. `TestFormerMachineConfirmsNoErrorToAReleasedSDK` makes 3 attempts instead of up to 30. |
| 903aa48c | Deleted shortly before `import-keys` itself: `TestImportReportsNoPassThatBothBranchesHave`, `TestImportRestoresEveryKindOfName`, `TestImportAppliesItsPartsInSequence`, `TestImportRestoresOrNamesEachRequestIDOfFormat1`, `TestImportedRequestIDOfRelease51e2c67NamesItsKeysInEveryGroup`, `TestImportedPassChangesNoAnswerOfItsHome`, `TestHomeGroupNamesTheImportedKeysWhoseRequestIDItHasReused`, `TestImportNamesALaterBatchOfARepeatedCreationOfRelease51e2c67` and `TestImportNamesEachRetainedBatchOfARepeatedCreation`. | This commit does not replace them; `restore-keys` has its own tests. |
| 0551828c, 2e924dc4 | [Endorsed steps](endorsed-steps.md). `TestCorruptMemberCannotGiveAnUnusedLabelANewKey` and `TestLabelNeedsOnlyItsHomeAndTheGroupOfItsKey` must pass; the second first waits for the shortcut. `TestHomeGroupFindsFormat1CreationsOnEveryPageThatThreeMembersHide` runs on real states. `TestBatchesOfFormat1AnswerOnlyTheWholeCreation` replaces `TestSeparateBatchesAnswerOnlyTheWholeCreation`, and a case of `TestLogRejectsStepsOutsideTheRoute` replaces `TestLogDecidesNoStepOfASeparateBatch`. `TestRestartedGroupNeedsNoOtherGroupOfFormat1` has no list file to damage. `TestRequestIDOfFormat1GetsNoSecondKey` expects the converted record. | As strict, for creations of format 1. |
| 0551828c | Deleted with the support of old programs: `TestRequestIDOfABulkCreationByRelease51e2c67NamesItsKeys`, and the expected failures `TestCountOfTheFirstSeparateBatchIsAConflict`, `TestRepetitionReturnsABatchOfFormat1WithoutBatch0`, `TestRelease51e2c67RepeatsABulkCreationOfALaterSDK`, `TestFirstNewLabelNeedsNoOtherGroupOfRelease51e2c67` and `TestGroupThatLacksAnUnpushedOneKeepsItsLabel`. `TestCreationNeedsEachSignatureToBeByAnOwner` replaces `TestCreationNeedsAProofOfItsOwner`. `TestCopyWithoutTheOwnersSignatureVoidsNoChangeOfOwner` and `TestLabelOfAKeyInAnotherGroupIsFoundWithoutItsHomeGroup` pin known limits. | **Weaker.** The deleted cases have upgrade steps and no fix, and a creation without any signature of its owner still succeeds. |
| 13191734 | `TestPasskeyExampleKeepsTheRecoveryCodeOfALostResponse` loses only the line with the wallet, because the statements to sign now precede it. | As strict. |
| 857bd7e6, 7e5f20c1 | Twelve expected failures now pin [known limits](limits-without-a-fix.md), through `testenv.ExpectLimit`. `TestRequestIDKeepsItsKeyAfterACopyOfANodeHasRun` is new. | No assertion changed. |
| 3b0a6bd6 | [One recovery order](one-recovery-order.md). Deleted with the holds, merges and orders that they tested: `TestContradictedRemedyAbandonsNoLog`, `TestDeletionBeforeAnImportErasesNoKeyOfTheOtherBranch`, `TestDescriptionShowsARepeatedKeyImport`, `TestDescriptionWarnsOfASecondAdoption`, `TestFirstRefreshErasesAKeyThatWasCreatedAfterAPowerCut`, `TestForkFlagIsSigned`, `TestImportFailsAndNamesAKeyThatArrivesAsDeleted`, `TestImportKeepsADeletionThatAnEarlierReleaseScheduledAfterTheFork`, `TestImportReplacesOnlyAConfirmedImport`, `TestImportReportsANameThatAnEarlierReleasePassedToAnotherGroup`, `TestImportRestoresTheLabelOfAnOlderKeyWithoutAdmin`, `TestKeyAvoidsHeldSlotsAfterARebootThatKeepsTheLeader`, `TestKeyOfAForkedLogIsImportedWithItsOwnerAndRequestID`, `TestLaterOrderKeepsAnImportUntilItsGroupHasAppliedIt`, `TestMemberBehindCompactionAsksForAnAbandonmentWhileCatchingUp`, `TestOneFalseStatusTurnsNoReplacementIntoAnAbandonment`, `TestOneMemberDoesNotChooseTheIndexOfAnAbandonment`, `TestOrdersRecoverTheMemberKeysOfFourLostLogs`, `TestPowerCutIsReportedOnce`, `TestPowerCutPostponesTheErasureOfNoKeyFromBeforeOrAfterIt`, `TestRemedyOfOneMemberAbandonsNoLogOfAGroupWithAQuorum`, `TestRemedyOfOneMemberSelectsNoOldRosterAndSkipsNoConfirmation`, `TestReplacementAwaitsAgreementOnEveryAwaitedLog`, `TestRestartOfThreeHostsAtATimePostponesNoErasure`, `TestSavedImportBlocksNoImportIntoAnotherGroup`, `TestSharedIndexIsNotPastTheForkAfterASecondRecoveryOrder`. | Their fault sequences are now in `groupstate/abandonment_test.go`, `groupstate/restore_test.go`, `scenario/recoveryorder_test.go` and the tests of the commands. A second model compared them, and found one without a counterpart, which 564ac703 added. |
| 3b0a6bd6 | Deleted without a counterpart, because a restore no longer changes a record: `TestImportCancelsNoDeletionThatWasScheduledAfterTheOrder`, `TestImportNamesALostCancellationAndALostRecovery`, `TestImportOfALogFromBeforeADeletionDoesNotCancelIt`, `TestImportOfALongerBranchCancelsNoDeletionBetweenTwoOrders`, `TestImportRestoresACancellationAfterARecoveryOrderOfAnEarlierFormat`, `TestImportRestoresACancellationAfterAnUnnoticedFork`, `TestImportRestoresACancellationAfterTheImportOfAnotherBranch`, `TestImportRestoresACancellationBeforeManyLaterDeletions`, `TestImportRestoresACancellationOfAnEarlierFormat`, `TestImportRestoresADeletionThatTheLostBranchPostponed`, `TestImportRestoresAKeyWhoseDeletionTheLostBranchCancelled`. Their copies in `format4` test only the replay of old logs, as do those of the other deleted tests of `groupstate`. | Weaker for a deletion that completes before any order or conflict. Otherwise the log itself ends the deletion, which `TestLossOfALogEndsEachSuspendedDelay` and `TestFirstConflictWithoutAnOrderEndsEachDelay` check. |
| 3b0a6bd6 | `TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch` expects a documented limit. `TestNextRefreshErasesTheSharesOfADeletedKey` waits one more tick. `TestMembersAdoptASnapshotOfAnEarlierFormat` and the tests of a due delay expect that the loss of a log ends it. The simulator's operator and `test/independent` give `fleet recover`, and the simulator's checker permits `delays_cancelled`. | The first is weaker, as the design decided. The others follow the new rules. |
| 564ac703 | `TestRestoreKeepsADeletionThatWasScheduledAfterTheFork` reports the conflict before the deletion, because the first report now ends it. | As strict for the restore. |
| 1c97dde9 | `TestImportVerifiesALogFromBeforeTheCheckpoint` and `TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint` must pass. The second tries 3 forgeries, and gives `--allow-earlier-checkpoint` instead of `--allow-unsigned`, as do the two tests of a lost checkpoint. | Stricter without `--allow-unsigned`. With it, a forgery still succeeds, which is a documented limit. |
| aea79149 | `TestRebuiltLogServesACatchUpFromBeforeTheCheckpoint` is no expected failure, and moves from package `grouplog` to the simulator. | The corrupt peer omits links and certificates across two checkpoints of whole members. A checkpoint that an earlier release has logged is now a known limit, without a test. |
| f14f6032 | The checker expects no `expired` in the status of a member without a log (seed 950421). | The check was wrong: such a member admits nobody. |
| d2bcb87b | The independent check requires that a lost log ends each pending delay. The 3 cases of `TestDeadlinesMoveOnlyByOutages` in which an order restarts one are deleted. In the next commit to it, `TestRecoveryKeepsTheShardOfAnAbsentLog` also removes the signed snapshots of the 4 lost logs. | The check follows the new rule. The test keeps its assertions. |
| 57595c63 | `TestPrintedAbandonmentAppliesBesideAShardWithThreeShares` requires that the plain order is refused, and then passes `--allow-no-shares`. | As strict, by a second model's reading. Its faults and other assertions stay. |
| 46f454a4 | The operator of `RunForkSeed` stops the branch that a remedy names. If the order then lacks shares, it copies and removes those logs, as the runbook says. | It follows the product. Faults, limits and checks stay, and every key must still sign. |
| 59c83c24, 383b951d | [Start numbers](start-numbers.md). `TestRequestIDKeepsItsKeyAfterACopyOfANodeHasRun` must pass, with the checker on. The unit tests of the restart check answer both rounds, and give a witness 3 answers. `TestBranchesThatMeetExchangeFewRaftMessages` and the case `[0 0]` of `TestBothBranchesOfAForkRaiseAnAlert` make the quorum's branch the longer one; `TestConflictThatHaltsTheLogStartsAnErasureHold` has the other order. | As strict. A second model refused a first form that left out the other order. |
| f17ac003 | The planted bug `settle-at-rejoin` is caught by the new `TestRejoinKeepsTheRecordsOfALongAbsence`, and no longer by a search of seeds. | The scenario is stricter than the one that had stopped catching it. **Weaker** as a test of the seeds: the first 200 missed it, and the search was stopped there. |
| 7798f7bc, 82422164 | The race report tolerates no error that also names a wrong result. The workaround for bubbles is deleted. | Stricter. A second model had found that a logged expected failure or a joined error could hide a wrong result. An exceeded bound on any duration is still tolerated with the race detector. |
| 2d4e1af5, f9e2273d | A cluster has 4 cores with the race detector. CI runs its end-to-end steps on 10 cores of their own, beside other steps. | No assertion, limit or workload changed. |
| a5310b19, 5a543c9c, ea3eb457, 994dbc1a, b5239a81, 2d769833, 6266016f | Tests follow renamed functions and fields, and lint findings. | As strict. The test of 6266016f also counts the remaining files. |
| 4468bd0d, 79650d61, 27e39e30 | The simulator takes its cluster ID, credential, start time, shard identity and free space as values, and its checker applies entries through the migration. The extraction of fixtures moves to `fixturetest`. | As strict: the defaults are the former constants, and unlimited space. |
| d05241aa | `TestConversionAdmitsOnlyWhatTheLogAndTheRecordAdmitted` moves to package `migration`. | It has the same cases and assertions. |
| 3f1a35fd | `TestHomeDecidesNoNameBeforeItHasEveryPage` sends one request to the node, instead of the SDK's retries for a minute. | It requires the same refusal, but no longer through the SDK. |
| 021c2ba0 | The dashboard's test uses the role `monitor` instead of `read`. Two unit tests of the status follow its new fields. | As strict. The dashboard's test no longer tries the role `read`. |
| 6a6dba0f | `TestHealthyNodeExportsEverySeriesOfTheAlertRules` accepts a rule without a node's series if it reads `up` or a recorded series. | **Slightly weaker:** such a rule needs no selector of its own. |
| aea79149 | `TestRebuiltLogServesACatchUpAfterAlteredPages` gives the first roster instead of its version. `TestRebuiltLogServesACatchUpFromBeforeTheFirstRotation` is new. | It has the same alterations and assertions. |
| f4c96574 | A load scenario can name a known issue, and then checks no p99. Only the new `TestHandshakesOfManyClientsEndWithinTheRecoveryTime` does. | The earlier scenarios are unchanged. |
| 655e7c00 | `TestRecoveryKeepsTheShardOfAnAbsentLog` also removes the signed snapshots of the 4 members without a log. `TestKeyOfAForkedLogIsRestoredWithItsOwnerAndRequestID` expects a reworded error. | The same assertions, after a greater loss. No end-to-end run of that test keeps those snapshots. |
| d82d6f1e | The race detector starts the coordinator's package first. | The same packages run. |
| 582da885 | The setup of a group that a handover has split waits for 4 current and 3 lagging members, instead of 7 current ones. | The test was wrong: the 3 cannot verify the log, and were current only for the first second, also at 9fe3d9d. It timed out once. The later assertions stay, and now always meet lagging members. A second model checked this, f17ac003 and 2d4e1af5; on its advice the setup also requires readiness, and `cmd/dilmun` keeps 5 cores. |
| 71074383 | `TestFewSignaturesFallBackToTheMembersOfAGroupWithoutAQuorum` shares its count of requests with a new test. | As strict. |
| fb49ea77 | A fallback no longer ends its request. The simulator's client takes the first signature of both paths, and two unit tests cancel the request at its fallback. `TestClientSignsECDSAThroughAMemberBesideAnIsolatedSigner` must pass. The planted bug `fall-back-when-slow` uses the new action. | As strict: no fault, limit or seed changed. |
| 8a950df0 and its successor | A segment of names ends at 256 KiB instead of 2,048 records. The rejoin fixture and `TestSnapshotHasNewChunksOnlyForWhatChanged` have other names, which give the same kinds of chunks. A placement is a copy, so `TestCreationIsRememberedPermanently` compares its value. The fixture of `groupstate` compares a snapshot with the state after each entry. | As strict, and stricter. |
| 43beb5dc, a94ae889 | The first turns an expected failure into a plain assertion. The second adds a readiness check, and gives the clusters of `cmd/dilmun` 5 cores instead of 4. | Neither removes an assertion. |
| 544d924d | `TestWitnessProvesOnlyTheCopyThatRanLast` requires an isolated restarted member to sign after the partition heals, and not before. | The test required the state in which [an outdated original signs](start-numbers.md). The later steps are unchanged. A second model checked it. |
| eeb86e11 | `TestSnapshotFetchKeepsChangesAndShardFiles/refreshed=true` recovers a shard with 3 shares, so it now requires the refusal and then passes `--allow-no-shares`. `TestLeaderNamesTheWithdrawalThatReturnsTheFourthShare` depended on the informed log winning a race of milliseconds against an election, which it now delays by 2 s. | The first is stricter. The second has the same assertions and total time. A second model checked both. |
| d4d0d1be | `TestConnectionsAreBounded` fills the node's 4,096 connections instead of a credential's 512. | As strict. `TestFullServerDividesItsConnectionsAmongCredentials` checks that one credential excludes no other. |
| 35735252 | The lists in `TestEachFieldChangedAfterSigningIsRefused` and `TestEachReferenceOfAShardIsKnownToBeImmutable` gain the new fields, as both tests demand. | As strict. |
| 1dd18eba | 8a950df0 replaced the shard count by `IsFull`, and so left the fixture of `server/placement` reporting groups that generate nothing. It again reports that they can. | As strict as at 9fe3d9d. |
| 89e84f82 | `field/vector_test.go`, with `TestVectorsAcceptTheLargestLimbs` and `TestVectorsMatchElements`, goes with its code. `lanes/lanes_test.go` compares every formula at the limb bounds, and `curve/lanes_test.go` every multiplication with the portable path. The timing test has one more subject. | As strict. A second model checked it. |
| eef110e6 | [The backlog rule](backlog-rule.md). `TestMemberRefusesNoSmallerBurstThatArrivesSlowly`, `TestMembersRefuseNoDistributedBurst` and `TestSteadyLoadOutlastsAShortSlowdown` must pass. The table tests of the deleted rules (`TestOnlyRequestsAfterALightLoadAreABurst`, `TestWaitingRequestIsRefusedOnceAnAttemptWouldMissItsDeadline`, `TestClientUsesHalfOfEachGrantAfterAnOutage`, `TestQueueStartsColdKeysAndThenTheNewest`, `TestQueueHoldsABurstAndShedsLastingOverload`, `TestFullQueueRefusesTheHotKey`, `TestDemandGrowsWhileABacklogDoesNotDrain`) are replaced by `queue_test.go` and `policy/deadline_test.go`, which keep the pause. The simulator's API server and `TestConnectionWithABacklogIsRefusedUntilItIsDrained` follow the read delay, now 825 ms. | No load scenario, limit or seed changed. |
| 7c4a68f5 | The list in `TestEachFieldChangedAfterSigningIsRefused` gains the new field, as the test demands. | As strict. |
| 5defd740, f1b51a81 | `TestDistantMembersSignABurstAtTheStartOfAPartition` must pass, and a new expected failure has twice its round trip. The topology of `signingtest` lists the credential `flood`, which signers now look up. | Stricter; the same loads. |
| 4d2dad32 | [Serialized orders](serialized-orders.md). No two versions conflict, so the tests of resolving them go with the code: `TestBackupFollowsAReplacementThatAResolutionHides`, `TestOrderBesideARivalNeedsNoFormerOperators`, `TestOrderUnitesMembersWithAHandoverAndWithItsRival`, `TestPushResolvesATieOfTwoHandovers`, `TestPushResolvesATieWithSeveralUnconfirmedOrders`, `TestReconcileKeepsAnOrderConfirmedWithoutAnAddedGroup`, `TestReconcileKeepsTheHomeGroupsBesideAnUnpushedGroup`, `TestResolutionDiscardsNoGroupThatAnEarlierReleaseAdded`, `TestResolutionDiscardsOnlyAnUnsentReadmission`, `TestResolutionKeepsAConfirmedReplacementBesideTwoUnsentOnes`, `TestResolutionKeepsADiscardedAuthorityButNoRetiredOne`, `TestResolutionKeepsARecoveryOrderThatMembersMayHaveUsed`, `TestResolutionKeepsAnUnconfirmedRevocationOfAnApprovedOrder`, `TestResolutionKeepsTheConfirmedOfTwoAddedGroups`, `TestResolutionKeepsTheConfirmedOrderOfAnEvenlySplitGroup`, `TestResolutionKeepsTheKeyRecoveriesOfBothSides`, `TestResolutionKeepsTheReadmissionOfALostNode`, `TestResolutionLeavesTheFourthShareInService`, `TestResolutionPrefersTheOrderWithAReplacement`, `TestResolutionRepeatsAReplacementWhoseSerialTheRivalUsed`, `TestResolutionReportsAKeptReadmission`, `TestResolutionRestoresNoLostCheckpoint`, `TestResolutionRevokesOnlyTheCredentialsThatTheRivalRevoked`, `TestResolutionThatTakesOverAGroupIsPushed`, `TestRivalDocumentRestoresNoRetiredAuthority`. | Their properties (no confirmed order is undone, no revoked credential or replaced machine returns) are checked by `provision/model_test.go`, `scenario/certification_test.go` and `cmd/dilmun/twodirectories_test.go`. |
| The same | The directory saves no uncertified version, and the log decides a replacement. Deleted: `TestDiscardedAddressLeavesTheCertificateOfThePresentHost`, `TestDiscardedGroupServesNoCreation`, `TestFormerRevocationIsSignedAgainOnlyIfAGroupHoldsIt`, `TestIgnoredReplacementStaysUnconfirmedAndAllowsAnother`, `TestOrderSkipsAnUnstartedGroupAfterARecoveryOrder`, `TestOrdersFailWhileADiscardedReplacementKeepsItsSeat`, `TestRestoredDirectoryTrustsTheCAOfAConflictingRetirement`, `TestRevocationByOneOperatorIsNoConflictWithAWaitingOrder`, `TestRevocationSendsNoSavedOrderAgainstARunningNode`, `TestSavedRetirementCutsOffNoMajority`, `TestUnverifiedReplacementStaysUnconfirmed`. | Replaced by `provision/follow_test.go`, `topology/order_test.go`, `groupstate/topology_test.go` and `cmd/dilmun/root_test.go`. |
| The same | `TestTransferAppliesOnlyInAnEntryOfTheCurrentFormat`, `TestTransferNeedsThePresentConsentOfItsOperators` become the tests of `consent_test.go` and `groupstate/topology_test.go`. Renamed and ported: `TestBackupWithUnsentReplacementsCertifiesNoReplacedMachine`, `TestLaterOrderSkipsAnUnstartedGroupAfterAnUndoneOrderForItsMember`, `TestOldGroupsKnowAnAddedGroupBeforeItHasAKey`, `TestRestoredDirectoryWithASavedOrderReachesNodesOfANewCA`, `TestRevocationOfADiscardedCredentialHidesNoResolutionFromTheLog`. The simulator's `UpdateTopology` derives signed orders from the changed document, and `HasTopology` compares orders too. `TestRemedyOfOneMemberSelectsNoOldRoster` tests `fetchOrderRosters` alone. `TestMemberWithoutFilesStopsSigningAtALaterTopology` moves the root or readmits a node, because no other version exists without a quorum. `TestOperatorCannotVoidHerRemovalByRevoking` expects that the revocation is ignored, not refused. In `TestPartialRevocationOfAReplacedOperatorBlocksNoOther`, `fleet push` names the dropped revocation in a warning, and no longer fails. `TestFirstKeyOfAnAddedGroupNeedsNoOtherGroup` must pass. | Only the root must know an added group before its first key; otherwise as strict. A second model checked it. |
| 3eb691b8 | `./test` runs in a private network namespace. Before, the isolating tests put their packet filter rules, for their own ports, on the host. | No test changes. |
| 7cf81471, 0ff54979 | `TestUnreadResponsesOfSeveralCredentialsLeaveMemoryForOthers` must pass. | Stricter; the same load. |
| db119c2c | The tests of `node/audit` pass `AppendTopology` a `Signed`, and `sessionCase.verifyRequest` drops the new first result of `VerifySigner`. | The same steps and assertions. |
| 25d1a05f | The simulator's convergence also waits for a [held epoch switch](epoch-switch.md), during which a member is `current` with a pending update. The planted bug `acknowledge-before-store` follows its line. | A second model found it stricter. |
| 523509c6 | The dialer's test link has a coordinator. | The same steps and assertions. |
| 40ef7843 | Without the helpers, `TestSpareTicketsLeaveTheStockToSessions` allows 64 spare offers per second instead of none, and requires an undelayed session after them. | **Weaker** by [design](region-target.md#causes). A second model checked the bound. |
| 411fccb6 | `TestMonitorReadsOnlyTheStatus` expects `import` in the error's list of roles. | The role is new. |
| daee63f7 | The simulator's checker compares the outcomes of a creation by value. The table of names returns copies, so equal outcomes had different addresses. | As strict, by a second model's review. |
| d655d3dc, cbe8c44c, a518f168, 3ba888ba, 03cca895, cf007492 | Tests follow changed interfaces: `Creator`, a helper's attempts by shard, package `format1`, `EndorseSteps`, `Fetch`, and the example's label. | The assertions are the same. |
| b02ddbf6 | `TestBacklogLimitsCreations` expects 19 in place of 16, because a creation now counts as [delayed after 3 s](sign-up-cost.md). It has a new case for an election. | **Looser by design.** It follows the product's limit exactly, by a second model's review. |
| 128c3355, and the two that follow it | The random orders gain moves of the root, replacements of two seats and the remedy for an overtaken `declare-lost`. After a move, a credential whose command warned that only the root has it is not checked. Each test fleet reserves its addresses. | Stricter, apart from that exemption, which no earlier order needed. |
| 9bbf4e71 | `TestFourMembersSwitchEpochsTogetherBesideThreeLossyOnes` required 3 refreshes within 60 s. It now runs for 60 s and until the third, for at most 5 minutes. | The bound on the skew and the seed stay, and it sees at least as many switches. **Weaker** on the pace of refresh, which [stalled as much before](epoch-switch.md#results) and is a known issue. |
| 799f6235 | The recovery planner's fixture gains the data of a share survey, and a count of matching shares moves to a helper. | The same cases and assertions. |
| 68620d66, 67c46c12, 9eebd8f7, 0341865b | A test fleet reserves its loopback addresses. The model of orders keeps an accepted candidate open for its rivals. Two tests follow a command's steps and the status's new remedy. | None removes an assertion. The model is stricter. |
| d23d634d, 2548d0da | The kernels' unit tests follow `XorMasked` on slices, and the signed weights of `AddLeaves`. | The VOLE's reference test still pins every message. |
| 15f72be1 | The planted bug `repeat-creation` removes the name from the packed table. | The same fault and expected violation. |
| c8fdb7eb | Ten tests of `./test` run beside the others instead of before them. | Each cluster has the same cores, limits and workload. |
| 3824757d | `TestAuditQueryNamesWhoSignedWithAKey` uses BIP-340 with the race detector and below 4 cores. | The test was wrong there: the harness repeated a refused ECDSA request, and the query rightly listed both. The plain run keeps ECDSA. |
| 13dac862 | In `TestQueryJoinsTheLinesOfEachEvent`, nodes 4 to 6 have an `audit.jsonl` too. | The fixture was wrong: a node always writes that file, and its absence is now a gap. No assertion changed. |
| 9139d304 | The corrupt seat of the stall reports' tests also withholds probes during the attempt. | The same assertions. Since 3d4f44d2 its coordinator probes within that time, so it was truly not silent, and the test failed. |
| b998dd52 | In the independent check, a configuration order needs the root, and an order for seats its own group. Revocations and changes of operators still need every group. | The check was wrong since the orders were serialized. It no longer reports such a success beside another group's outage, and now reports such a failure. Five new planted violations cover both sides. |
| f0ef3ea4 | The independent check has three more clients and three more scenarios, and later two partitions, so a seed gives another schedule. A zero share is allowed in an import shard's slot without a key, and no delay is due during `reboot_and_recover`. | Both exceptions concern only the new load, and are documented behaviour. No earlier rule or scenario changed. |
| 948c367e | `TestWithdrawalCancelsACommittedReplacement` becomes `TestWithdrawalLosesAgainstASignedReplacement`, with the same faults. | The expected failure asked a withdrawal to [undo a certificate](bug-withdrawal-applies-replacement.md). The test now requires that all agree on the winner, and that every key signs. A second model checked it. |
| 83e07980 | `TestOfflineBackupCertifiesNoReplacedMachine` must pass. Its directory gets the empty survey that the command makes, and also replaces the CA. | Stricter. A second model checked it. |
| 9e43c0c2 | `format4`'s test of row 5 pins that release's result, and is no expected failure. | A replay must not change. `groupstate/restore_test.go` has the present rule. |
| 9e9bd092 | With the race detector, a refusal or late answer in a load's history or a command's error, and `no_capacity`, make a test inconclusive. | The accepted rule for that run missed these forms. Every other violation of a history still fails there, and the plain run asserts all. |
| 0c32b1ed | `TestVeryDistantMembersSignAtTheStartOfAPartition` requires a signature. A burst of 250 at 110 ms, which had no test, is an expected failure of a known limit. | Stricter. The burst was reclassified, not fixed. The commit also changes the product. |
| 1b6ab32c | `TestSlowFifthMemberKeepsAShortRefreshInterval` expects a known limit instead of a known issue. | The same sequence and assertion. It was reclassified, not fixed. The commit also changes the product. |
| bd7b8289 | `TestLateHandshakesOfABusyGroupAreNoOutage` is no longer expected to fail. | Stricter: the same scenario and assertion, which now holds. The known issue remains for a client that no member answers, and has no test. |
| 7b49db2c | `TestNewMachinesTakeTheNamesOfALostGroup` is no expected failure. It gives `fleet declare-shards-lost`, and then requires 14 current nodes and a drain. | Stricter, with one more order. A second model checked it. |
| 40335d58, 2bba9447, 75be0f32 | Tests follow `rosterchain` and the single typed reason. The new test of a returning lost shard has the default refresh interval. | The same assertions. The last is stricter. |
| ec66cdc6 | The placement model test reports an unplanned refusal as that error, and its seeds run in parallel. `requireRejection` compares the code first. | As strict: both still fail on a refusal, which the race detector's report now recognizes. The model is checked beside a refusal too. |
| ed562f04 | `TestRateLimitedBatchesDoNotStarveEachOther` runs 6 concurrent creations at a real limit, instead of a scripted one. | The script needed the SDK's lock, which is deleted, and took 41 s. |
| e0df1a57, e863c5e7 | `TestClaimsShareTheNextBatchAndOutlastAFailedOne` follows the generic queue, whose batches may overlap. | The same sizes and outcomes. |
| 0c8d46a3 | The test of an interrupted import puts the command's error output into the asserted error. | No assertion changed. |
| e6ebab25 | The missing shard of `TestClientPrefersTheMembersThatHaveTheirShares` has a key. | As strict. A newest shard without keys no longer counts as missing, which has its own test. |
| 573d33e5 | `TestSpareTicketsLeaveTheStockToSessions` allows 256 spare tickets per second instead of 64. | The product's limit changed in the same commit. A session beside the hoarder must still have the usual latency. |
| 739437c8 | `TestScheduledRefreshHealsMembersThatNoLeaderReachesTogether` is a plain assertion. | Stricter: the bug is fixed in the same commit. |
| 3976a59b | `TestReserveThatItsSenderHasErasedCostsNoAttempt` and the test of rule 9 name batches of 512 instead of the largest, which is now 2,048. The latter gains a case of 2,048. | The same numbers as before, and stricter. A second model checked it. |
| c80901f0 | The new test of batch sizes loses its case of a member that announces no limit. | The announcement is deleted. The case's fault, a helper that drops large batches, stays. A second model checked it. |
| d2aeadc3 | The backlog's test gives the estimator 7 or 8 waiting goroutines instead of a flag. | The same sequence and assertions. A second model checked it. |
| 1e4d4c52, d4131ffd, 3fd4f23b, 3ad1dc85, b8173ae5, bf60f7e6, df9808c7, c7b5aa23, bed2c35e, b94f7ff6, 559513c2, 41c2b271, 9f8cbd97, a05c4040 | Tests and fixtures follow changed interfaces, a new flag and a new metric. | As strict. A model that wrote none of the product changes read the removed lines of this row and the next 8. |
| 22aae2aa, c1deecac, 293ee29e, 8237194d | Comments and one expected path follow moved pages, and a line is reformatted. | No assertion is weaker. |
| 85f1b705, 1dd3d5df, 1fec6953, 08375799, fd3b5b5d | Tests also cover doubling on Ed25519, public terms, the overview of shards, `p256` on 32 bits and partitions. | Stricter. |
| eb71815b | `modq`'s tests follow its operations on groups, and run on both paths, also with the largest operands. | As strict, except that `SumProducts` gets 5,000 inputs per path instead of 40,000, of whole groups up to its new `MaxProductCount`. |
| 29e09f4f | `TestPointCacheReturnsNoOtherPoint` becomes `p256`'s `TestCacheReturnsNoOtherKey`. | The same collisions, and two more invalid encodings. |
| c205f835, 3cf70bcc | The pacing of redials came and went, with its 3 tests and its use in the simulator. | No earlier test changed. |
| 3e6f5d18 | The pinned conversions of formats 3 and 4 change, because bindings are packed. | The pins belong to the unreleased format 5, and no fixture changed. A new pin only detects later changes. |
| 263449ee | `TestIsolatedOriginalDoesNotSignAgainstItsCopy` is a plain assertion. A new test of a copy whose peers were abandoned expects a known limit. | Stricter. |
| 3ce2ce10, d42861ea | CI overlaps its steps. The end-to-end steps have 7 cores instead of 10, and a cluster with the race detector 3 instead of 4. | The same packages and deadlines. With fewer cores more race tests can be inconclusive, still up to a fifth of a package. |
| 1a380a44 | Three tests of `bench` report refused signatures by their codes before they compare the count. | With the race detector such a refusal is now inconclusive, as elsewhere. The plain run is as strict. The cores of d42861ea are 4 again. |
| 1a380a44, a19b961d, ad3d212d | A second model checked these three, which had no review. | As strict in the plain run. `bench` fails on an invalid signature before the test reads its refusals, so none becomes inconclusive. A cluster has more cores, and CI waits for the status of the step that it moved to the background. |
| 5758653c | The allocations of `FindWithdrawnEntry` are averaged over 100 runs instead of 1. | The count includes those of the runtime's goroutines. Reading an entry allocates in each run, which still fails. A second model checked it. |
| 9defbc6a | The crash loop of `TestRefreshKeepsItsIntervalWhileThreeMembersRestartInALoop` is a function, which the known issue's new test shares. | The same faults, timing and assertions. A second model checked it. |
| b1d8c858 | Tests follow the new internal names. These have "fence" for "freeze", and another word for "rival": `TestCorruptLeaderFreezesNoSeatWithTheRejoinOfAnEarlierAttempt`, `TestFreezingLeavesFourSeats`, `TestMemberThatCommittedADiscardedEntryFollowsTheCertifiedRival`, `TestOrderUnitesThreeMembersWithARivalOfAHandover`, `TestRejoinBehindAPartitionFreezesTheSeat`, `TestRejoinOfASuccessorFreezesNoFormerMachine`, `TestReplacedKeyCanOnlyFreezeItsSeat`, `TestReplacedMemberKeyCannotFreezeItsSeat`, `TestRotationByAThiefFreezesTheSeat`, `TestSomeOrderUnitesAHandoverAndItsRival`, `TestUncertifiedRejoinOfAnEarlierStartFreezesNoSeat`. | Only names change. |
| b1d8c858, a36d7682 | Tests follow the renames to fenced, conflicting and share store, also in their own names. The tests of the fixtures gain format 5, and compare each key's owner, namespace and import mark. | As strict or stricter. Formats 1 to 4 keep every case. |
| ce8fb68b | `startWithLostShard` is split, so that a new test can create a key first. | No assertion changed. A second model checked it. |
| 69c7e4d9 | `TestMemoryHoldsNoReplacedMemberKey` also requires that no expanded key is in memory before the rotation. | Stricter. The commit also changes the product. A second model checked it. |
| 723a47e5, 9fc0ab2a | A running node is paused while a test copies or searches its files, because a snapshot file could vanish meanwhile. | No assertion changed, and a pause only fixes an earlier state of the disk. A second model checked it. |
| a839c595 | `removeAllFiles` repeats a removal during which the running node has created a file. | The same fault and assertions. A second model checked it. |
| a3e1db90, aeed32f2 | `racereport` also recognizes a refusal from a Connect or JSON client, a released binary, the passkey page or a benchmark's creations, or in place of nil or a message. An uneven bulk creation reports lateness first. | The plain run is as strict. Weaker with the race detector: these forms are inconclusive, `resource_exhausted` includes `rate_limited`, and an unexplained `no_capacity` skips the model's check of that history. A success in place of a denial still fails. A second model checked it. |
| 21e77f92 | Four tests keep `shards/chunks` when they remove a node's shard files. A new one removes the whole directory beside a quorum. | A smaller fault than before, and again that of release 9fe3d9d. A log is unusable without its chunks, so 3 such nodes beside a dead one were 4 lost logs instead of 3 lost shares. Under 9fe3d9d a node without that directory kept voting; now it can need a quorum or `fleet recover`. A second model checked it. |
| 68b50a53 | A test's backend follows the renamed field `HasAllKeys`. | No assertion changed. A second model checked it. |
| d9b65ea5 | The independent check has five more scenarios, so a seed gives another schedule. It allows `key_disabled` during a signing hold, a refusal or an overdue epoch of a lost shard, and a deletion that a lost branch undoes. | Each exception covers only an interval that a new scenario records, and is documented behaviour. A signature during a hold is a new violation. A second model checked it. |
| 8bb99892 | CI runs the release build's real-time signing packages on reserved cores, instead of at the lowest priority beside the race detector. | The same packages and assertions. A second model checked it. |
| 81e7716a | The simulator's checkpoint fault names no roster that fewer than 4 members have applied (seed 7300127). | **Weaker**, because the fault was wrong: `fleet checkpoint` waits for signed snapshots of the roster. [simulator.md](simulator.md#fresh-seeds) has the halt that it caused. A second model checked it. |
| 865c5bb7, 1d2b3571 | The check of false expiries counts no heartbeat without an echo as contact (seed 7311038), and a catch-up only as far as its witness holds the log (seed 7301406). | **Weaker** by these two cases, in which the check contradicted the [rule of admission](admission-by-evidence.md). The check that an overdue seat is refused is unchanged, and `add-up-absences` is still caught. A second model checked them. |
| 4c25e6df | The simulated operator counts no member as healed while it holds back a record (seed 7301833). | **Weaker** for the time of that hold. The model was wrong: such a record can be sealed to the lost update key. A second model checked it. |
| cb437968 | Five helpers of the topology's tests take a `testing.TB`, for the new fuzz targets. | No assertion changed. |
| 1c0d73c5 | The test of an expired certificate waits for the expiry before it reads the readiness. | A busy node can be unready earlier for another cause. The same assertions follow. A second model checked it. |
| 36f5d61c | An expected failure names its known issue by its new title. | No assertion changed. A second model checked it. |

## Since 82e9f125

| commit | change | verdict |
| --- | --- | --- |
| eae339fb | `TestHealthyNodeExportsEverySeriesOfTheAlertRules` requires of the right side of a join only the labels of `group_left`, which the left side then need not have. | The joins were separate records before, with the same requirements. A second model checked it. |
| fc0300d5 | `TestEachDifferenceHasItsOwnApprovers` reads the approvers from `ListChanges`. | No assertion changed. A second model checked it. |
| 1ede5695 | `TestEmptyNamesAreAcceptedOutsideKeyDefinitions` no longer accepts an empty `namespace` in `ListKeys`. The independent checker compares a JSON error's `retryable` with its code alone. | Both asserted the former wrong behaviour. A new test requires the refusal, and the checker still repeats each unknown outcome. A second model checked it. |
| c12b9810 | The fixture test reads the lone member's record through `GetKey`, as an unconfirmed one. The placement mock publishes its keys to the ring. | One node gives no record without a quorum now. No assertion changed. A second model checked it. |
| 1edd45e2 | `Sign` must give `KMSInvalidStateException` there, instead of `DisabledException`. | It asserted the wrong exception. `TestSignReportsTheKeyStateAsKMSDoes` covers both. A second model checked it. |
| 863d65ee | `TestCorruptLogsThatWereMovedAsideAreNotMissing` reports its error twice before it expects the logs to be moved aside. | It asserted that one unexplained error discards two intact files. The same assertions follow, and `TestOneUnexplainedErrorDiscardsNoLog` covers the first error. A second model checked it. |
| bd4ffb35 | The planted bug `trust-missing-witness` follows its line into the function `isWitnessed`. | The same condition. A second model checked it. |
| e494b6b7 | Tests name the number of an entry as `EntryFormat`, and the store's format is compared with the barrier's. The fixtures of `format4` start without the new barrier. | No assertion is weaker. The power cuts of the migration now cover the fixture of format 5 too. A second model checked it. `TestMembersSignBeforeTheBarrier` still covers only formats 1 to 4. |
| 51fd311b | `TestSecondKeyRecoveryCorrectsAWrongKey` compares the roster version of no member without a log. `TestLeaderThatResignedDoesNotReturnForItsLinks` sends its creation through the former leader. | The first had compared 0 with 0. In the second, the follower has no link to one possible successor, and a member that hears no leader cannot submit a change. The barrier's entry changed who wins. Faults, timing and seeds are the same. A second model checked it. The second is **weaker** in one point: it no longer requires that this follower's creation succeeds. 163ac3e3 restores that as an expected failure. |
| 2668e647 | A conflict no longer cancels a delay, and a wrong owner signature is rejected only if the credential has signed it. Two expected failures became ordinary tests. | They asserted the old rules. The new tests require the suspension, the cancellation by the order, and both kinds of denial. A second model checked it. |
| 02e64d45 | A snapshot may have one more chunk file. `TestReturningBranchHaltsNothingAndLosesNoKey` requires a suspended deletion at the conflict, and the cancelled one after the replacement. | The outcomes have their own chunk. The final state is the same. A second model checked it. |
| cad7cc46 | The agent's `permission_denied` has the outcome `unknown` there. | It follows [the new rule](bug-stripped-owner-signature.md). A second model checked it. |
| c4f28ce7 | The setup of `TestLabelThatAnUnpushedGroupForwardedKeepsItsKey` applies that one entry under the earlier rules. | Format 6 refuses a topology with fewer groups. The state after the entry, the later steps and the assertions are the same. A second model checked it. |
| 032e5f68 | The CPU-bound steps run first, together. The real-time packages run beside the two end-to-end lanes. | The same steps and assertions, with [less load beside those that have deadlines](ci-on-slow-hosts.md#a-host-that-withholds-cpu-time). A second model checked it. |
| 30e8fd04 | `TestNoOwnerChangeLocksAKey` requires `permission_denied` with the outcome `unknown` from all 7 nodes for those, and the rejection once the credential has signed them. | It follows [the same rule](bug-stripped-owner-signature.md). The key must still be unchanged, and the early transfer stay void. A second model checked it. |
| 0c472ae3 | The browser that created a wallet gets it again, without a second passkey. Another browser gets "already has the wallet". | It asserted the error of a [slow double click](bug-passkey-page-state.md). The refusal is still required. A second model checked it. |
| a0727af9 | `waitForEpochs` sends `Dilmun-Compared`, so a node answers from its own records, as it did before the barrier. | The same condition and timeout. Three tests of expiry call it without a quorum, which the barrier needs. A second model checked it. |
| 2d3bf1ad | `TestNodeSignsAgainAfterAPauseUnderHTTP1Load` and `TestConcurrentBulkCreationsWaitForEachOther` run before the parallel tests, on all cores. | The same loads, limits and assertions, changed after [provoked failures](ci-on-slow-hosts.md#a-host-that-withholds-cpu-time). **Weaker** on a large machine, where they have all cores instead of 5; the paused node keeps its 2 CPUs. A second model checked it. |
| 3e912911 | `TestQueryOfAnyNodeInventsNothingAndReportsWhatItLacks` accepts no removal with the approvers of the next version, and requires a gap for it, which may name the credential. | Stricter: it had allowed [that fault](bug-audit-names-approvers-of-next-version.md). The other gap is accepted only for a revocation. A second model checked it. |
| f00971f8, 63ae219d | `TestEachPeerHasABudgetForTopologyDocuments` uses the new name of 3 MiB. `TestQueueTakesKeepsOrDropsARotation` passes the full entry size, and `TestCollectorReturnsReportsOrAsksForThem` no slow round trip. | The same inputs and assertions. A second model checked it. |
| fd070d35 | `TestCopyIsFinishedOnceItHasEachLogAndStopsChanging` requires that an absent log is awaited, instead of a wait of 60 s. | It asserted [the timeout that lost logs](bug-resume-during-copy.md). A second model checked it. |
| 3725b1d3 | The setup of `TestUpgradeUnderLoad`, `startAgent` and `openRawClient` moved into helpers that the new test shares. | No step or assertion changed. A second model checked it. |
| 7921439c | The first case of the new `TestBulkImportStaysWithinTheLimitsOfRequests` runs only without the race detector. | **Weaker** there. It had not ended after 1,600 s of CPU time, and CI had never run it. The second case still imports 160 keys. A second model checked it. |
| d1a27b20 | `TestECDSAConcurrentSigningAndRefresh` runs under `testing/synctest`, with links of 10 ms instead of 0.5 ms. | The same workers, requests and assertions, and the signatures must span the refresh. With the race detector it had failed after 671 s on a saturated machine, and now took 23 s there. It finds the race if the ring's changes take no lock. A second model checked it. |
| 9aab4693 | `expire-only-with-quorum` and `ignore-own-downtime` run a scenario instead of seeds 1 to 3,000. | The same patches and violations. **Weaker** in that CI no longer requires a seed to give exactly those. Of the first 12 link seeds, 9 catch each bug through another rule of P4, much as at 82e9f125. A second model checked it. |
| 5e639832 | The two seeded tests of `audit query` run 6 seeds instead of 8. | **Weaker**, in a commit that did not say so. A second model found it. All 8 pass, and 9a2dd896 restores them. |
| c6643266 | The test of a damaged meta page requires the error from a read instead of a commit. | **Weaker** for the commit, although only the read shows the bug. A second model found it, and 9a2dd896 requires both. |
| 9a2dd896 | Restores the two above. | Stricter. A second model checked it. |
| 163ac3e3 | `TestMemberWithoutALinkToTheLeaderCreatesAKey` shares the faults of the test of 51fd311b. It requires the creation through a follower with a link to the successor, and expects the one without to fail. | The former assertion had [held by chance](bug-change-without-a-link-to-the-leader.md). A second model checked it. |
| ebc08566 | `TestCopiesThatObtainRepairOfOneEpochLieInOneInterval` copies the key at each rotation instead of every 100 ms. | It had missed a rotation 12 ms before the epoch. The same assertions, and the measured interval starts up to 100 ms earlier. A second model checked it. |
| 11651864 | The setup of the new `TestUpgradeOfTwoGroupsFromFormat5UnderLoad` repeats a refused deletion with one request ID. | Only release 82e9f125 runs at that step. No assertion on the current code changed. A second model checked it. |
| 30e3be52 | `TestOrdersOfABackupUndoNoRevocationAndDropNoGroup` accepts only one error of `node install`. | Stricter: it had ignored every error. A second model checked it. |
| ce570b11 | The new random procedure that installs a backup's orders compacts the log first, resets the hosts' topology, wipes members of that group, and checks their remedies. | It asserts more. The last installation is now repeated until it is confirmed. A second model checked it. |
| 1d214cc4 | Three storage tests share the setup of their volume. | The same assertions. One volume, which its test never fills, has 8 MiB instead of 1. A second model checked it. |
| 0aaaaae6, f0d63ef4, 7446aaed, f1c45ee3 | Setup moved into helpers that new tests share, or got a parameter. | The existing tests keep their steps, seeds and assertions. A second model checked it. |
| 8e721b45, 9958a55b, 4b6c59db | Two import lists and one declaration changed. | No assertion changed. A second model checked it. |
| 9c2e9368, d6151a45, e620a59b | CI compiles its later tests earlier, checks several planted bugs at once, and omits skipped tests from a failed package's output. | The same steps, seeds and expected violations. A missed bug still fails the step. A second model checked it. |
| f27a6aa1 | The procedure `backup` gives 4 to 6 orders instead of 2 to 4. | Stricter: with fewer, their version alone could refuse them. A second model checked it. |
| c8467ddd | The new `TestRandomProceduresLoseNoKey` runs 2 procedures by default instead of 3. | **Weaker**: CI no longer runs `backup`, [to save time](random-orders.md#rare-procedures). `-procedure-count 3` does. A second model checked it. |
| 74479ff7 | The setup of the unreadable shard's test moved into a helper. | No step or assertion changed. A second model checked it. |
| 4cc09fcf | Two expected failures became plain tests. `TestCopyOverTheLogsOfARunningNodeLosesNoCommit` lets the node notice the copy before the kill, in 8 variants. `TestNodesSignAfterTheirLogsAreRemovedInSequence` waits for the recovery of all members before it signs. | A kill before any step equals a copy over a stopped node, which must take effect. The second test asserts more, but allows a pause of the signing. A second model checked it, and brought the original steps back as the expected failure `TestKillAfterACopyOverTheLogsLosesNoCommit`. |
| 6525b532 | A profile with only seeds gets its credential's only namespace instead of a refusal. After an abandonment, `node install` leaves a keystore without sealing keys. | Both asserted the former behaviour. The second now also requires that the successor erases that keystore. A second model checked it. The refusal also protected such a profile from an order of 82e9f125, which is now an expected failure. |
| b92e7b71 | `TestGroupSignsAfterTheShreddingOfEveryDataDirectory` also overwrites the rescued logs. | It required a recovery order, which [is no longer needed](bug-shredded-logs-are-rescued-as-they-are.md). Every assertion stays, and a new test requires that the group continues otherwise. A second model checked it: the nodes restart with zeroed logs, as before. |
| 3be92c39 | The KMS tests' ARNs had the account `000000000000`. | A second model reverted that, with [the rule](bug-unchecked-flags-and-account.md#the-account-of-an-arn-is-no-bug) and its new test. The tests are as before. |
| 892c33a8 | The audit model's topology has this release's schema version. | No assertion changed. A new test covers the earlier schema. A second model checked it. |
| bd024709 | The pinned passkey verdicts are checked with `IgnoresBackupFlags`, as log formats up to 5 are. | Every verdict stays. A new test covers format 6. A second model checked it. |
| 0edcfba9, 4de3a5bb | Three tests required that a further report of a conflict suspends no later deletion. | That was [the bug](bug-second-fork-suspends-nothing.md). Each still requires that the deletion completes, now without that report or after its refutation. A second model checked it. |
| 8923bedb | A fixture's stored session generation must sign, instead of being equal to the record's. | The record's now changes with time. One of format 6 that is older than 29 days must be recognized. A second model checked it. |
| c8973291 | A move from a backup must keep the other side's setting in all 5 cases. | Two cases required its loss. A second model checked it. |
| a84686bb, 600e64ea, d4e76742 | Five expected failures became plain tests with new steps, because the fixes added a beacon and fields. | Each asserts the same outcome, and more. The test of the move no longer requires a list of discarded values, which a new one does. A second model checked it. |
| 468e1713 | `TestThreeCorruptECDSASignersCauseNoRefusalOfADistantClient` has 5 clients instead of 1. | With other random numbers, one client found the honest set at once, so the expected failure did not show. Each keeps the bound of 4 refusals. A second model checked it. |
| d4615595 | `TestBusyClientRarelyWaitsForNoncesAcrossRefreshes` allows 7 waits after the first 50 requests, instead of 24 in all. | As strict for refreshes, since the first 50 had 17. **Weaker for those 50**, which [now have 37](connection-cost.md#what-a-request-costs-now). A second model checked it, and found [a bug](bug-nonce-waiters-without-a-request.md) in such waits, whose test now bounds their duration. |
| 6c28f6e1 | Three tests of direct connections dial themselves, and call `OpenStream`. | No assertion changed. A second model checked it. |
| 4429add6 | A simulated handshake costs 0.63 ms and each offered nonce 0.023 ms, instead of 1 ms and nothing. | The same for the 16 nonces of 82e9f125, and stricter for later ones. **A reconnection is now cheaper**, as [measured](connection-cost.md). Each scenario passed on its seed before and after. A second model checked it: the new cost is 0.68 of the old, and the measured one 0.61 to 0.73. `400-kill` now depends on it. At the old cost it failed 3 of 8 seeds, and with the fix of [the waiters](bug-nonce-waiters-without-a-request.md) its own; at the new one it passed 11 of 11. |
| f7ad3c91, 2187c8a4, 09c810df | The tests of `lanes`, `curve`, `blocks` and `modq` follow the new signatures, and run with each instruction set. | Stricter, with the same seeds and counts. A second model checked it. |
| ec11d10e | `TestOtherTasksOvertakeBackgroundTasksForALimitedTime` is deleted with the rule that it tested. | `TestTaskOvertakesQueuedBackgroundTask` has the order, and `TestBackgroundWorkRunsForHalfOfTheTimeAfterItsDebt` the bound on starvation. A second model found that the latter passes if the budget is never applied, and added `TestBusyForegroundSuspendsTheYields`. |
| 8b00ee5c | Three lines in the tests of `volepool` read the singles from their new list. | No assertion changed. A second model checked it. |
| c4b57c84, 0a9df056, 5ddde0e2 | The expected failures for a self-admission before the first tick, a file that stops key generation and a missing bind mount became plain tests. | Each keeps its steps and assertions, and the last two assert more. A second model checked it. |
| de694245 | `TestArchiveInARescueCopyKeepsTheFormerKeystore` became a plain test, and also runs the erasure of `node install`. | Stricter: it also requires the archive, and the erasure without one. A second model checked it. |
| 2087868b | The expected failures for a missed authorization and a refused topology became plain tests with new steps. | The first requires a refusal of 4 profiles, where it allowed a refusal or the former namespace. The second gives 4 nodes the present version, and allows a minute of calls where it had one fetch, but compares the whole document. A second model checked it. |
| 09c810df, 44176f05 | The timing tests call the fused kernels instead of their parts. | Their limits and inputs stay, apart from the sums' new layout. A second model checked it. |
| fb7a972b | The binary of the process tests keeps the caller's `GOEXPERIMENT`. | It has the vector paths if the test has them. A second model checked it. |
| 98c545e8, cd9e04f4, c9f3f425 | Each reverts a change that no release had, and removes or restores its tests in the same commit. | The tests that they remove came with the reverted code. A second model checked the first and the last; the author of cd9e04f4 had written none of its tests. |
| f64ad0ab, b528893a, 17c1b1bd | Tests that were less than an hour old follow their code in the same commit: the debt of background work, the model of random moves of the root, and the beacons in replies. | The first allows 0.4 ms where it was exact, since a step no longer counts as a stall. The second runs 200 seeds instead of 60. A second model read the changes. |
| 6f5b5b1a, 2822facd | The expected failure for a second fork became a plain test, and the timing test has one more subject. | Stricter. A second model checked it. |
| "Change two tests of conflicting topologies" | `TestTopologyRecordsOnlyTheLastRevokedKeys` compares the count of entries from the 33rd revocation. In `TestFirstVersionEndsAStoredConflict` both sides have the added key. | The first dropped entry adds one marker. The second keeps its assertions, and `TestFirstVersionRevivesNoKeyOfAStoredConflict` has the former input, which is [now refused](bug-root-move-revives-a-revoked-key.md#the-revocation-had-no-entry). |
| "Enroll groups from a moved root", "Let a client discard a refused topology" | The expected failure `TestSecondMoveOfTheRootKeepsBothEnrollments` is replaced by a test of the refused enrollment. The client's test polls until the topology changes, and its second group holds the refused document. | No merge can keep both groups, and the refusal of the move keeps its test. The client's test also makes calls during and after the change. |
| "Let a group converge beside the alert of a return" | The convergence check ignores the new alert `member_readmitted`, which lasts a day. | It still requires the end of every alert that it required before. `TestCatchUpBetweenTwoAbsencesResetsTheAbsence` raises the new one. |
| "Change a test: the stale coordinator states that it is the cause", "Add expected failures for a burst beside a load, and a false epoch switch" | The stale member's refusal in `TestStaleCoordinatorCausesNoRefusalAfterAnOutage` has the note that a real one now sends. `requireJointSwitches` checks the longest skew at its end. | Without the note, that refusal equals those of the outage, whose extra attempts another test bounds. No limit changed. A second model checked both. |
| "Change tests: remove three that require a busy listener to drop connections" | They required the drop after 300 ms, which the expected failure `TestBusyListenerReadsTheRequestOfANewClient` forbade. That test is now plain and unchanged. | `connlimit/handshake_linux_test.go` tests the alert, the order, the eviction and the budget of the handshakes that wait instead. A second model checked it. |
| "Change two tests that asserted the early end" | `TestSessionSignsUntilItsExpiryAndNoLongerThan30Days` and `TestCertificateMayNameTheSuccessorOfItsSignedGeneration` require a signature until the expiry, and none beyond the generation's last expiry. | They asserted [the early end](bug-session-lifetime.md#the-fix-ended-honest-certificates-early). The certificate that must never sign is postdated by 50 minutes instead of 1 s; an expected failure has the smaller case. |
| "Change a test: hold the lookups of a rate-limited import" | `TestImportRunsNoMoreLookupsThanItsRateLimit` holds the lookups for 2 s from the first, instead of a minute. | A client that keeps its limit waited for the whole minute. The assertion is the same, and fails on 3b50f466 within 0.2 s. A second model checked it. |
| "Change a test: follow an import's referral" | The expected failure `TestImportCallPassesToAnotherGroupAsOneBatch` has 64 keys instead of 16, follows the home's referral, and counts the calls of both groups: fewer than keys, instead of at most 7 in one group. | The slot's group now asks the home, so the former assertion held for a referral alone, which still made 257 calls. A slow host can split a batch; 9 calls are usual. A second model read the change. |
| "Replace two expected failures whose setups no longer occur" | `TestLookupsInAStoppedGroupRefuseNoOtherLookup` is replaced by `TestLookupInAnotherGroupDoesNotWaitInTheHome`. `TestSignedCreationSucceedsBesideAStoppedGroup` lets the agent generate the request ID, and repeats each creation. | The first modelled a wait in the home, which the new one forbids. The second follows the TypeScript SDK. A second model checked both, and found that the commit had also overwritten `TestCreationKeepsItsHomeAfterAnUnknownOutcome` by mistake. A later commit restores it unchanged. |
| "Bound a client's sign-ups, changes and lists" | `TestClientsOfAnOverloadedGroupGetTimelyAnswers` calls the generalized queue. | Only names and the signature changed. A second model checked it. |
| "List as limits only what has no fix" | `TestIdleGroupSignsALargeBurstAtTheStartOfAPartition`, `TestLabelOfAKeyInAnotherGroupIsFoundWithoutItsHomeGroup` and `TestSlowFifthMemberKeepsAShortRefreshInterval` use `ExpectFailure` instead of `ExpectLimit`. `TestImportGivesNoKeyASecondLabel` names its row's present title. | Each has a fix to try. No assertion changed. |
| "Abort old unread responses within their share for another credential's first" | The body of `TestOldUnreadResponsesAreAbortedForAnotherCredential` is a helper, which a new test shares. | Its cases and assertions are the same. |
| "Let the peers verify an accepted sole copy by its own roster" | The expected failure `TestLostGroupFollowsAnAcceptedCopyWithoutRosterLinks` is a plain test, and requires 7 voting members and a later rejoin. | Fixed, and stricter. |
| "Change a test: the largest batch must succeed without a repetition", "Change a test: use the default timeout with the race detector too" | The repetition of a refused batch, and a timeout of 8 s, are gone. | Stricter. |
| "Change a test: halve the paused node's CPUs and its HTTP/1.1 load" | One CPU and 600 requests/s instead of 2 and 1,200, **after failures** on 3 cores. | **Reverted,** because no workload may change after failures. The test can still fail on a slow host. A [new test](ci-on-slow-hosts.md#the-pause-under-http11-load) catches the bug that both forms miss. |
| "Change tests: skip those that select their source of VOLEs if the environment selects another" | With `DILMUN_TEST_VOLES` they ran the default source, and reported a pass. | CI runs the same tests: it sets that variable for none of them. |
| "Change a check: renew the certificates that replace-ca has omitted" | The independent check runs `fleet renew` while the manifest has a former certificate, and requires a new one for every node within 60 s. | It ignored the warning of `replace-ca` beside a stopped group, and counted the correct refusal of `retire-ca` as a violation. It cannot tell a wrong omission from a right one. A second model read it. |
| "Look for a group's new addresses within the call" | The expected failure `TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged` is a plain test with 6 cases, 5 of them with a timeout of 30 s. | Fixed. The former code polled only after the timeout, whatever its length. |
| "Change tests: follow the client's larger limits" | `TestClientRefusesTheExcessOfAFloodOfAnyRequest` and `TestSurplusLookupsAreRefusedBeforeTheirTimeout` send 300 more than the new limit of 3,072. `TestImportBeyondTheClientsLimitIsRefusedAtOnce` first fills the new queue of bulk calls, and keeps its assertions. `TestClientsOfAnOverloadedGroupGetTimelyAnswers` follows a signature. | The former limits [refused bursts](bug-client-refuses-bursts.md). A second model checked it. |
| "Change a test: count evidence of a presence only once it has reached the receiver", "… let a catch-up after the limit end no expiry of the member itself", "… date a late heartbeat by its sending" | [Three errors](simulator.md#corrected-checks) of the check of false expiries. | More lenient in these cases, in which the check contradicted the rule of admission. The 3 planted bugs of P4's expiry are still caught. A second model checked them, and its two conditions are met. |
| "Change a test: recover without a silenced member that has a later log" | After `fleet recover` has refused to give up that log, the simulated operator no longer reaches its machine. | The same assertions and deadline. A second model noted that any refusal had that effect; now only this one has. |
| "Change a test: let a peer's evidence end the silence of a link" | A link without a dated heartbeat excuses an expiry only if no peer has passed on evidence either. | Stricter than 865c5bb7. What that commit, 1d2b3571 and efef3b63 still exempt is evidence that the receiver cannot have. |
| "Change a test: move the simulated checkpoint to the last saved roster" | The fault names the last roster that 4 members have applied, instead of none. | Stricter than 81e7716a. Only a roster that `fleet checkpoint` refuses stays excluded; see `TestFourSignedSnapshotsPermitACheckpoint`. |
| 4c25e6df | Not restored: its first form blames a correct repair. | In 200 seeds it postponed at most 3 of 693 healings, by one poll each. Convergence still requires that every hold ends. |
| "Change a test: require a long absence for each alert of a return" | Each seed requires that a member with `member_readmitted` was behind for the limit, in true time, unless a clock was wrong. | Stricter. Since convergence ignores that alert, a false one would have passed. |
| "Change a test: require 3 refreshes in a minute beside lossy members again" | The bound from before 9bbf4e71. | **Restored.** In 12 runs a minute had 9 to 14 refreshes. |
| "Change a test: sign while a client takes every spare ticket" | `TestSpareTicketsLeaveTheStockToSessions` also requires undelayed sessions directly after all 4 signers have reached their limit. | Stricter on sessions. "No spare ticket without the helpers" is not restored, because the product [issues them on purpose](region-target.md#causes). |
| "Change a planted bug: …" (two commits) | `settle-at-rejoin` is back in the search of seeds, and `keep-ot-setup` has a scripted theft. | [Both are caught at once](simulator.md#corrected-checks). The scenario of the first and the seeds with a thief remain. |

## Review of the commits since 3b50f466

A model that wrote none of them, except its three restorations, read each diff. The rows above name many by their subjects. a797d595, 47cdf446 and b66941ca are [weaker, and open](#weaker-and-open). eeaa9848 was too, and e7f3e2c3 reverts it.

| commit | change | verdict |
| --- | --- | --- |
| e9bb0d7f | It deletes `TestConnectionThatHasWaitedTooLongIsDroppedOnlyByABusyListener`, `TestManyConnectionsThatHaveWaitedTooLongMakeAListenerBusy` and `TestBusyListenerDropsOnlyATLSHandshakeWithAnAlert`. | The drop is gone, but **three assertions were lost**: an idle listener delays no handshake, it serves a late one, and a late one counts as load. 27cfed4b restores them; each failed with its own fault in the listener. |
| 0eda1236, 69ffd2d4 | Two expected failures are replaced, and an overwritten test is restored. | The creation's test is as strict. The lookup's **lost its outcome**, that other lookups succeed. 371373d9 restores that through the SDK, and fails if a client's groups share a queue. |
| 91aa1358, f1ce0444 | An expected failure became a plain test with a timeout of 30 s instead of the default. | **Weaker, and restored** for the original case, which needs 0.1 s. It fails if the poll starts 3 s late. The 5 added cases keep 30 s. |
| d6c410fe, 20becf4b | The first `no_capacity` could take 4 s longer. | Weaker, and **reverted** exactly, after a fix of the product. |
| 1b5b391b, c45b2046 | No repetition of a batch, and no longer timeout with the race detector. | Stricter. On 3 cores the first passed 5 of 5 with ECDSA, and the second 10 of 10 with the race detector, where a refusal is only inconclusive. Without it, the first [can fail on a starved host](ci-on-slow-hosts.md#further-provoked-runs). |
| 87e327a7 | Tests that select their source of VOLEs skip with `DILMUN_TEST_VOLES`. | No loss: they repeated the default run, and CI does not set the variable. |
| 98c538e7 | `TestSecondMoveOfTheRootKeepsBothEnrollments` is deleted. | Replaced: the second enrollment is refused. If it is forced, `TestMoveOfTheRootDropsAnotherEnrollmentOnlyOnRequest` requires that a group is dropped only on request. |
| fbf53a6b, 3ec7d940, 91d1f7b5 | The simulator's check of false expiries exempts more. | More lenient, and rightly: it demanded evidence that the receiver could not have, or an admission after the limit. The check of late admissions is unchanged. Read, not run. |
| 1d3014c0, c12bf136 | The simulated operator recovers without a silenced later log, and convergence ignores `member_readmitted`. | Each was too wide. 6594c494 limits the first to its refusal, and 800407ae checks each such alert. |
| e7bc888d, 6594c494, 1a658333, 24232ae4, 9f8fb46a, 509ae9a2, 32f933eb | More checks, cases or faults. | Stricter. |
| b25c438d | `keep-ot-setup` has a scenario instead of a search of seeds. | The same violation is required. Nothing shows any more that the seeds find this bug. |
| aa7af12b, 92996225, 6378dd68, 2ea19d8c, 7f87e44a, 046ff69a, 7ed43db7, f093788d, 2cb15bd6, 5d669e48, 5f21ef89, 471cd975, 15a85fbc, 9c5bb343, 9bdb44b6, f53ae72d | Expected failures became plain tests, some in another file. | Each keeps its steps and its assertion, or asserts more. |
| 51938c18, 1a01e4bc, e4c5ca11, 0567b16d, 862b2b06, da5711a6, 89efc878, eb41e81d | A setup follows a new note, limit or record of the product, or is corrected. | The same assertions. A flood still exceeds its limit by the same count. |
| 019dd72f, 58d3daee, 2543314c, 13c1c1c5, d054af26, 6dc6b2e2, 395fb957 | Code moves into a helper that a new test shares. | The same inputs, bounds and assertions. `FuzzReceive` shares a group only with `-fuzz`. |
| e0b95ec3, 7dc26752, 82d890e6 | New signatures. | No assertion changed. |
| 195c773b, b601e7a5, 0e5fe4d8, e4db882f, 43665ac2, c985c3fd, d2601f91 | Titles, `ExpectFailure` for `ExpectLimit`, indentation, imports, a file's name and comments. | No assertion changed. |
| 7e176fcc, 14b60b1a, 378d03b2 | The first reverts d7d60811 with its test. The others follow a signature, and add assertions. | An older test requires the restored behaviour, so `alias/SCHEME/` is refused as before. A second model checked all three. |
