# The outcome of the known bugs and leads of 82e9f125

The numbered rows were on record at that release: every one about lost data, wrong answers or security, each other bug with a fix to try, the weak tests, and the untraced leads. The rows without a number are model testers' later leads.

- **Fixed** rows name a test of the fix, and **open** ones a test that is expected to fail, unless they concern the tests themselves. The [known issues](../docs/known-issues.md) list the open ones.
- A **limit** has no fix, is intended, or lies outside the threat model. "By reading" means that nobody ran it.
- **Not reproduced** means that the linked attempt failed to show it. **Not traced** means that nobody has tried.

| row | what happened | outcome | test or record |
| --- | --- | --- | --- |
| K1 | `fleet recover` undoes a change whose 4 logs are gone. | limit | `TestDisabledKeyDoesNotSignAfterAnAdoption` |
| K2 | A recovery from snapshots loses the last seconds. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K3 | 4 members lose their logs and snapshots, and with them a new shard. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K4 | After a refresh by abandoned members, one more lost disk loses the keys. | limit | `TestRefreshAfterARecoveryOrderOutlastsOneLostDisk` |
| K5 | After an unseen fork, a deletion erases the other branch's key. | limit | `TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch` |
| K6 | Corrupt members destroy a shard in a refresh. | limit | `TestCorruptMemberCannotDestroyAShardInARefresh` |
| K7 | A mistyped owner that signs no creation locks its key. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K8 | A kill just after the removal of a node's files loses its shares. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K9 | At a start, damage to the newest counter slot or meta page yields the previous commit. | limit; no harm reproduced in 12 trials | [storage.md](../docs/storage.md) |
| K10 | A crash or a full queue loses audit lines. | limit | [configuration.md](../docs/configuration.md) |
| K11 | A second move of the root discards one side's changes. | fixed; it still names and discards what both have changed | `TestSecondMoveOfTheRootKeepsTheChangesOfBothSides` |
| K12 | A change of the operators drops an order that no log has. | open, if no answering node has it | `TestHandoverKeepsAnOrderThatNoAnsweringNodeHas` |
| K13 | A restored disk that is declared intact signs against changes. | limit | `TestDisabledKeyDoesNotSignAfterAFalseDeclareIntact` |
| K14 | A memory snapshot forks the log. | limit | `TestRequestIDKeepsItsKeyAfterAnUnnoticedRestore` |
| K15 | A second machine of a seat forks the log. | limit | `TestOriginalDoesNotSignWithTheMembersThatItsCopyAbandoned` |
| K16 | Corrupt members fork the log. | limit | `TestCorruptMemberCannotGiveARequestIDTwoKeys` |
| K17 | A corrupt member signs against a change with 3 that missed it. | limit | `TestCorruptAcknowledgerCannotSignAgainstAChange` |
| K18 | A fork gives a key of an early release to two requests. | limit | `TestBranchesOfFormat2GiveNoKeyToTwoOwners` |
| K19 | A restored key keeps the labels of both branches. | limit | `TestImportGivesNoKeyASecondLabel` |
| K20 | A change's request ID is no `conflict` in another group. | limit | `TestRequestIDOfAChangeConflictsInEveryGroup` |
| K21 | A repair beside 3 corrupt or silent helpers gives wrong shares. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K22 | A single node answers from an older record. | fixed | `TestSingleNodeReturnsNoOlderRecord` |
| K23 | `delays_cancelled` names a deleted key. | fixed | `TestKeyThatTheLostBranchHasErasedIsNotListedAsCancelled` |
| K24 | Go 1.27.3 miscompiles the vector `AndNot`. | limit; the call is forbidden | `TestNoVectorCodeUsesAndNot` |
| K25 | The cryptography has no audit or proof. | limit | [security.md](../docs/security.md) |
| K26 | A device keeps erased shares. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K27 | A moved keystore, later swap or an old rescue directory keeps earlier keys. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K28 | A reinstalled host keeps former shares until its successor is current. | limit, by reading: they may be the fourth | [former-keystores.md](former-keystores.md) |
| K29 | A possible fork postpones erasure. | limit | `TestConflictThatHaltsTheLogStartsAnErasureHold` |
| K30 | A shard that is declared lost is never refreshed. | open | `TestRemainingSharesOfALostShardAreRefreshed` |
| K31 | A restored directory certifies a replaced machine. | fixed | `TestBackupCertifiesNoReplacedMachineOnItsOwnAnswer` |
| K32 | A replace order names an old roster. | limit | `TestReplaceOrderWithAnOldRosterIsNotCertifiedOnABranch` |
| K33 | A replaced member key freezes its seat. | limit | `TestReplacedMemberKeyCannotFenceItsSeat` |
| K34 | One member readmits an expired one. | limit; it is now flagged | `TestReturnWithoutAnOrderIsFlaggedForADay` |
| K35 | Reset clocks hide an outage. | limit | `TestResetClocksHideNoOutage` |
| K36 | With `--allow-unsigned`, a holder forges owners. | limit | `TestStateWithoutVerifiableSignaturesNeedsAnExplicitOrder` |
| K37 | With `--allow-earlier-checkpoint`, a holder presents a stale state. | limit | `TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint` |
| K38 | 4 stolen keys of a client's checkpoint attest a false key. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K39 | 4 shares of the group key prove false rosters. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K40 | A copy of memory predicts keys for a minute. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K41 | 2^64 operations give two keys of a forked slot one ID. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K42 | A stolen credential signs with keys that have no owner. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K43 | The audit line of a direct request is the signer's word. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K44 | A corrupt member chooses a creation's group, or blocks a name. | limit | [limits-without-a-fix.md](limits-without-a-fix.md) |
| K45 | Delays run while the backend is down, and for 33 s of an outage. | limit, by reading | [bug-delays-run-during-outages.md](bug-delays-run-during-outages.md) |
| K46 | 4 TLS keys and a corrupt leader freeze a seat. | open | `TestTLSKeysCannotFenceAnIntactMember` |
| K47 | A false `unproven` obtains an abandonment. | not reproduced; by reading, obsolete | [journal-only-bugs.md](journal-only-bugs.md) |
| K48 | 4 member keys of one roster sign another history. | limit, by reading | [journal-only-bugs.md](journal-only-bugs.md) |
| K49 | After a power cut with one dead machine, nothing signs until an order. | open | `TestSixMembersSignAfterAPowerCut` |
| K51 | A corrupt member halts refresh and changes. | open; `declare-lost` now excludes it | `TestCorruptMemberCannotHaltRefreshWithHigherTerms`, `TestRunningNodeIsDeclaredLostOnlyIfFourCurrentMembersBlameIt` |
| K52 | A corrupt leader fills the disks. | open | `TestFollowerStopsStoringALeadersEntriesWithoutEffect` |
| K53 | A false barrier from before an upgrade strands a member. | open | `TestBarrierFromBeforeTheUpgradeHidesNoEntry` |
| K55 | Clocks that were far ahead block a credential's changes. | fixed until that date, and open then | `TestCredentialChangesKeysAfterAllClocksAreCorrected`, `TestCredentialChangesKeysAtTheTimeThatWrongClocksHaveShown` |
| K56 | A checkpoint at a roster that one member has halts the log. | fixed in the command | `TestSilentMembersPermitNoCheckpoint` |
| K57 | Two branches of 3 beside a new machine accept no order. | limit: an operator must choose | `TestEvenForkBesideANewMachineEndsByTheRunbook` |
| K58 | After a recovery, a revocation waits for a group that never started. | limit, by reading | `TestRecoveryOfTheRootAssumesThatEveryGroupHasStarted` |
| K72 | 3 corrupt ECDSA signers cause refusals. | fixed for a distant client; open for a busy one, aborts and delays | `TestThreeECDSASignersThatAbortLateCauseNoRefusalOfADistantClient` |
| K73 | A member strips owners' signatures, and has a change rejected. | fixed | `TestCopyWithoutTheOwnersSignatureVoidsNoChangeOfOwner` |
| K76 | One member forces OT, and erases the reserve. | open | `TestPauseMessageErasesNoVOLEOfOtherMembers` |
| K84 | A late repair replaces a current update key. | fixed | `TestLateRepairLeavesACurrentShardAlone` |
| K85 | 3 members in a crash loop delay refresh. | fixed | `TestRefreshKeepsItsIntervalWhileThreeMembersCrashAfterTheirFirstVote` |
| K89 | One member's inbound stalls keep changing the leader. | not reproduced in simpler simulations; see K125 | [journal-only-bugs.md](journal-only-bugs.md) |
| K92 | A readmission that a peer learns late gives a second limit. | open | `TestUnloggedOrderThatAPeerLearnsLateGivesNoSecondLimit` |
| K97 | `TestRestoredKeystoreBesideCurrentDirectory` failed once with the race detector. | not reproduced | [ci-on-slow-hosts.md](ci-on-slow-hosts.md) |
| K98 | `volepool` frees memory in a cleanup that Go can strand. | fixed | `TestBatchesAreUnmappedWhenGOMAXPROCSDecreasesDuringACollection` |
| K99 | The test of a pause under HTTP/1.1 load is weak, and fails under contention. | open: the former test still fails beside busy loops; a strict one is added | `TestEveryRequestSucceedsAgainAfterAPauseUnderHTTP1Load` |
| K100 | `TestFallbackAsksAMemberThatAnswersFirst` fails at a stall of the host. | not reproduced in 6 runs; unchanged | [ci-on-slow-hosts.md](ci-on-slow-hosts.md) |
| K101 | Two tests on real processes missed their deadlines in CI. | not reproduced in one partial run; unchanged | [bug-slow-fourth-member.md](bug-slow-fourth-member.md) |
| K102 | With the race detector, refusals and late answers pass. | open | [testing.md](../docs/testing.md) |
| K103 | Older fault tests are too weak. | open; several are restored | [test-changes.md](test-changes.md) |
| K104 | The simulator's checks of expiry and of `fleet recover` fail 6 of 5,000 seeds. | fixed in the checks | [simulator.md](simulator.md#corrected-checks) |
| K105 | Simulator checks and two tests were weakened, and a planted bug escaped. | fixed, except one check and the spare tickets, whose former forms were wrong | [test-changes.md](test-changes.md) |
| K106 | Tests ignore `DILMUN_TEST_VOLES`, and random orders only kill processes. | fixed for the orders; those tests are now skipped with it | `TestRandomOrdersBesideSilentNodesUndoNothing` |
| K107 | `FuzzReceive` runs 9 inputs, and 3 parsers have no fuzz target. | fixed | `FuzzReceive`, `FuzzLoadSessionFile`, `FuzzLoadCursor`, `FuzzReadPointer` |
| K110 | 7 running nodes lose their keys when their directories are copied back without shard files. | not reproduced in 16 trials and 2 runs of the test | `TestGroupResumesWhenFilesReturnToTheirPaths` |
| K111 | A wiped, expired member rejoins without an order. | not reproduced in 8 trials and 12 simulations | [open-leads.md](open-leads.md) |
| K112 | A deleted key's share is not erased within 60 s. | not reproduced, with one deletion | [open-leads.md](open-leads.md) |
| K113 | After two reboots, new keys take slots under an erasure hold. | not reproduced in 16 simulations | [open-leads.md](open-leads.md) |
| K114 | On busy cores, requests are refused beside 4 intact members. | not reproduced on idle cores; on saturated ones it repeats, and is not traced | [open-leads.md](open-leads.md) |
| K115 | ECDSA gets `no_quorum` just after a pause. | not reproduced in 9 pauses | [bug-declines-without-a-reason.md](bug-declines-without-a-reason.md) |
| K116 | With packet loss at 110 ms, 20% of ECDSA requests get `overloaded`. | not reproduced: 1 of 400 simulated | [bug-declines-without-a-reason.md](bug-declines-without-a-reason.md) |
| K117 | A lossy minority causes refusals on busy cores. | not reproduced: 0 of 2,700 | [bug-declines-without-a-reason.md](bug-declines-without-a-reason.md) |
| K118 | Frequent pauses of all 7 give `no_quorum`. | not reproduced | [bug-outage-refuses-unrelated-requests.md](bug-outage-refuses-unrelated-requests.md) |
| K119 | A lookup fails while another group pauses. | not reproduced | `TestLookupOutlastsAPauseOfAnotherGroup` |
| K120 | A distant read gets `overloaded` beside 3 paused members. | fixed | `TestNewDistantClientReadsBesideThreePausedMembers` |
| K121 | 4 nodes stay `unproven` after an incomplete move. | not reproduced in 7 simulations | [open-leads.md](open-leads.md) |
| K122 | A machine stays `catching_up` after a reversal across an upgrade, and one unreachable under 6f5d503. | not reproduced in 3 runs; 6f5d503 was not run | [open-leads.md](open-leads.md) |
| K123 | A firewall that drops direct handshakes stops signing. | fixed | `TestClientSignsThroughAMemberIfOnlyItsHandshakesTimeOut` |
| K124 | At 700 ms, the only member with all links is not elected. | open | `TestOnlyFullyLinkedMemberIsElectedAtALongRoundTrip` |
| K125 | One slow or lossy follower causes elections. | open at 3 s; not reproduced with loss | `TestFollowerWithARoundTripOfThreeSecondsCausesNoElection` |
| K126 | A creation between groups of two releases gets `invalid_argument`. | fixed: the error is retryable, and lasts until the upgrade | `TestStepThatAnotherReleaseRefusesIsNotTheClientsFault` |
| K127 | A member gives `no_quorum` for `key_disabled`. | not reproduced in 2,484 requests | [bug-declines-without-a-reason.md](bug-declines-without-a-reason.md) |
| K128 | A creation gets `no_capacity` beside a healthy group. | fixed, if that was its cause | `TestRouteTriesEachGroupBeforeItReturnsToOne` |
| K129 | A short call reports a silent group as `overloaded`. | fixed from the second call on | `TestCallsThatEndBeforeAnyFailoverReportASilentGroup` |
| K130 | A restarted member shows `current`, and does not sign. | fixed | `TestStatusSaysThatARestartedMemberDoesNotSignYet` |
| K131 | The status advises a useless `--withdraw`. | fixed | `TestRemedyNamesTheShardsThatAFormerMachineCannotRestore` |
| K132 | TypeScript discards the bytes that arrive with the upgrade. | fixed | `socket-agent.test.ts` |
| K133 | An aborted response that is still being encoded closes its connection. | open | `TestAbortOfAResponseThatIsBeingEncodedKeepsItsConnection` |
| K134 | An approved input of a batch expires while the next owner waits. | fixed | `TestBatchSignsAnApprovedInputWhileTheNextOwnerWaits` |
| K135 | A batch asks owners after its group has refused. | fixed | `TestBatchAsksNoOwnerAfterItsGroupHasRefused` |
| K136 | 128 concurrent `RefreshKey` calls time out. | not reproduced with small shards | [bug-outage-refuses-unrelated-requests.md](bug-outage-refuses-unrelated-requests.md) |
| K137 | A burst beside a steady load is shed. | open | `TestQueueRefusesNoBurstBesideASteadyLoad` |
| K138 | Idle clients take the nonces, and one credential the spare tickets. | fixed for nonces; not reproduced for tickets | `TestIdleClientsCostABusyClientNoNonce` |
| K139 | One near member ends every hold of an epoch switch. | open | `TestNearMemberThatClaimsASwitchSplitsNoEpoch` |
| K140 | A restart drops the spooled audit lines of orders for seats. | not reproduced: a wrong reading | `TestOrderForASeatSurvivesACrash` |
| K141 | `restore-keys` writes no audit line per key. | fixed | `TestRestoreReportsEachKeyThatItAdds` |
| K142 | A start maps a whole retained log, so its resident size grows with that. | open | `TestOpeningMakesOnlyAPartOfTheFileResident` |
| K143 | A slow device stalls the control plane for 100 ms at 2.5 million wallets. | not traced | [open-leads.md](open-leads.md) |
| K144 | Refresh missed an interval of 10 s by 1.1 s, with 66 shards. | not traced; later runs missed one only on saturated cores | [open-leads.md](open-leads.md) |
| K145 | A readmitted member shows a current peer as `expired`. | not reproduced in 12 simulations | [open-leads.md](open-leads.md) |
| K146 | A fleet's p99 alternates between 40 and 140 ms. | not traced; it needs a fleet | [helper-vole.md](helper-vole.md) |
| K147 | 26 refusals follow a restart of 4 nodes, beside saturated generators. | not traced; it resembles an open bug | [bug-handshakes-prolong-an-outage.md](bug-handshakes-prolong-an-outage.md) |
| K148 | Without AVX-512, Schnorr's regional p99 got worse. | not traced; it needs a fleet | [region-target.md](region-target.md) |
| | Simulator seed 8201295 shows a member as `expired` too early. | fixed in the check; the product was right | [simulator.md](simulator.md#corrected-checks) |
| | Two tests of an idle cluster get `overloaded` on a slow host. | not reproduced with 60% of the time withheld; 1 of 20 with 95% | [bug-declines-without-a-reason.md](bug-declines-without-a-reason.md) |
| | From 110 ms, a lookup outside its home group is refused. | not traced; the nested call is gone | `TestLookupInAnotherGroupDoesNotWaitInTheHome` |
| | With a timeout of 20 s, lists get `no_quorum` after 3 s of an outage. | limit, by reading: the answer is true, and the retry budget is spent | [open-leads.md](open-leads.md) |
| | Single creations without a name leave unclaimed keys. | fixed | `TestCreationKeepsItsHomeAfterAnUnknownOutcome` |
| | At 200 ms, 109 of 256 ECDSA calls with an `ownerSigner` get `overloaded`. | not traced | [open-leads.md](open-leads.md) |
| | 33 failed reservations refuse a client's imports for 60 s. | fixed: one reservation is repeated | `TestConcurrentImportsRepeatOneReservation` |
| | On starved cores, imports fail because not all 7 answer in time. | not traced; see K114 | [open-leads.md](open-leads.md) |
| | An approval ignores held sessions. | fixed | `TestNewMachineApprovesNoSessionKeyWhileSessionsAreHeld` |
| | A lost shard makes every member report itself as degraded. | fixed | `TestShardThatIsDeclaredLostIsNoLackOfShares` |
| | A machine that is declared lost gets log entries. | fixed | `TestMachineThatIsDeclaredLostGetsNoLaterEntry` |
| | The agent's list of the last group cannot end while the root is down. | limit, by reading: only the root can deny a further group | [bug-old-topology-denies-keys.md](bug-old-topology-denies-keys.md) |
| | Each restart of a member wastes the rest of an import shard. | limit, by reading: no restore may repeat a mask | [key-import.md](key-import.md) |
| | A creation's request ID is no `conflict` for a change. | limit; reproduced, and both take effect once | [open-leads.md](open-leads.md) |
| | KMS gives two exceptions for a pending deletion. | fixed | `TestSignReportsTheKeyStateAsKMSDoes` |
| | KMS resolves an ARN of any service, region or account. | fixed, except that the agent has no account | `TestARNMustBeOfKMSInTheRequestsRegion` |
| | KMS refuses a signed header with consecutive spaces. | fixed | `TestSignedHeaderMayHaveConsecutiveSpaces` |
| | A passkey has the backup state without eligibility. | fixed | `TestBackupStateWithoutEligibilityMakesNoOwnerFromFormat6On` |
| | An import with large owners exceeds the request size in JSON. | fixed | `TestBulkImportStaysWithinTheLimitsOfRequests` |
| | A second move to the present root omits a group from a revocation. | fixed, by reading | [open-leads.md](open-leads.md) |
| | The agent gives `overloaded` for lookups of an idle group on starved cores. | not traced; see K114 | [open-leads.md](open-leads.md) |
| | `importKey` refuses an `ArrayBuffer` or an array. | fixed | `import.test.ts` |
| | The namespace `Acme` is refused for its size. | fixed | `TestInvalidNamespaceGetsItsCause` |
| | While signing is held, `sign` advises `key enable`. | fixed | `TestErrorThatNamesAnOrderGetsNoOtherRemedy` |
| | The agent refuses a line of the import file. | fixed in the manual | [bug-small-input-faults.md](bug-small-input-faults.md) |
| | A first call fails after all addresses of a group have changed. | fixed | `TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged` |
| | A forked root's other version undoes an order of the kept branch. | open | `TestBodyOfALostBranchUndoesNoOrder` |
| | A member that has discarded its files gives no proof until it restarts. | limit, by reading | [open-leads.md](open-leads.md) |
| | Without file descriptors, the status calls nodes unreachable. | fixed | `TestStatusWithoutAFileDescriptorCallsNoNodeUnreachable` |
| | TypeScript throws a plain `Error` below depth 255. | fixed | `derivation.test.ts` |
| | KMS refuses `alias/ed25519/`. | limit: it also reads as an empty label | `TestEveryOptionHasOneMeaningOnEveryPath` |
| | The independent check counts a right refusal of `retire-ca` as a violation. | fixed in the check; no run has omitted a node since | [test-changes.md](test-changes.md) |
