# Fault coverage

This file maps each known kind of fault to the tests that inject it. A name without a package is in
`internal/testing/simulator/scenario`, where the real members run on a simulated clock, network and disks, and a
checker verifies the promises during every test. `test` runs real processes. Other packages are under
`internal/`, except `client`.

```sh
go test ./internal/testing/simulator/scenario                      # one process per test, on all cores
DILMUN_SIMULATOR_LOG=1 go test ./internal/testing/simulator/scenario -run TestExpiryNeedsNoQuorum   # with every node's log
go test ./internal/control/groupstate -run '^$' -fuzz FuzzApply
```

With `-race`, the tests named "every message", "each message" or "every write" take every 16th position.

## Faults that other threshold signers shipped

| fault | tests |
| --- | --- |
| A resharing left honest members on two sharings | `TestRefreshSurvivesPowerLossAtEveryMessage`, `TestRefreshSurvivesTwoLeadersAtEveryMessage` |
| A member counted as healthy held a bad share | `TestCorruptDealingIsNeverAcknowledged`, `TestOneParticipantCannotCorruptAbsentMembers`, `TestEverySetSignsAfterRefreshCatchUpAndRepair` |
| A stale member acted as current | test: `TestStaleMemberReturnsIntoSigningSet` (1, 18 and 42 epochs), `TestExpiryWithQuorum`; signing: `TestStaleMemberForcedIntoSet` |
| Counts, indexes and points went unchecked | groupstate: `TestSignedRecordWithInvalidCountsOrPointsIsRefused`; exchange: `TestEveryMutatedFieldFailsOrKeepsTheKeys`; sharing: `TestMalformedInputIsRejected`; signing: `TestCoordinatorRefusesInvalidCommitments`, `TestSignerRefusesInvalidStart` |
| One silent member stopped all work | `TestMemberThatAbandonsEveryAttemptCannotBlockRefresh`; signing: `TestEverySetOfThreeSilentMembers`, `TestFourMissingMembersGiveNoQuorumInTime`; test: `TestRefreshWithEachSetOfThreePaused`, `TestSilentMembersOfEachKind` |
| One lost message stalled the protocol | `TestRefreshResumesAfterEachLostMessage`, `TestKeyGenerationResumesAfterEachLostMessage`, `TestCatchUpAndElectionResumeAfterEachLostMessage`, `TestRejoinAndRepairResumeAfterEachLostMessage`, `TestGroupStartsInAnyOrder`; signing: `TestEachLostMessageIsRecoveredWithFourMembers` |
| Background work starved signing | `TestFixedRateHoldsThroughRefreshCatchUpRepairAndRollingRestart`; test: `TestTraceWithWipedAndRestoredDisks`, `TestTraceWithRestartOfWholeGroup` |
| A short fault became a lasting overload | `TestOneCoordinatingClientRecoversUnderLoad`, `TestManyCoordinatingClientsRecoverUnderLoad`, `TestCoordinatingClientsRecoverFromASurge`, `TestNaiveClientsRecoverUnderLoad` |
| No second choice of signers | signing: `TestSignerFailsAtEachMessage`, `TestSignerFailsInEachRound` |
| Check and update were two steps | `TestOneOfManyBodiesIsAppliedPerRequestID`; signing: `TestNonceAnswersOnceUnderConcurrency` |
| Spent nonces came back | signing: `TestNoCommitmentReturnsAfterRestart`; simulator: `TestQuickSeeds`, whose checker records the nonce of every signature across crashes and restored disks |
| Deleted shares stayed in a database's files | `TestAcknowledgedMemberCanDeriveNoEarlierShare`; shardstore: `TestAcknowledgedEpochLeavesNoEarlierShare`, `TestExt4ImageHasNoEarlierShareAfterCrashAtEachStep`; test: `TestP3AcknowledgementErasesEarlierShare` |
| A wiped or restored disk rejoined under its old name | `TestEmptyOrOldDirectoryNeitherVotesNorSignsUntilItHasRejoined`, `TestDirectoryOfAnotherNodeIsRefused`, `TestKeystoreRestoredFromFilesDoesNotSignBeforeTheCheck`, `TestDiskRestoredFromBeforeTheRetainedLogRejoins`; test: `TestRolledBackMemberDoesNotCompleteStaleQuorum`, `TestNodeRefusesDirectoryOfAnotherNode` |
| Progress marker and data were saved apart | `TestCatchUpSurvivesPowerLossAtEveryWrite`, `TestCatchUpSurvivesKillAtEveryWrite`, `TestCatchUpSurvivesIOErrorAtEveryOperation`, `TestCatchUpSurvivesFullDiskAtEveryWrite`, `TestRejoinResumesAfterPowerLossAtEveryWrite` |
| A message's own claims were trusted | `TestReplayedMessagesChangeNothing`, `TestVotesUnderAnotherSenderMakeNoCertificate`, `TestCatchUpIgnoresAlteredPages`; groupstate: `TestEntriesOfAnotherClusterOrGroupAreRefused`; auth: `TestEachFieldChangedAfterSigningIsRefused`; signing: `TestSignersRefuseAlteredRequest` |
| Leading zeros, short r or s, high s, odd-Y keys | signing: `TestLeadingZeros`, `TestEverySetOfFourSigns`; dkls: `TestCombineEncodesShortAndHighValues` |
| The Taproot tweak was skipped with no script tree | `TestTaprootKeyIsUnchangedByRefreshAndRepair`; signing: `TestTaprootParities`; frost: `TestBIP341Vectors` |
| A retried creation hung | test: `TestRetriedCreationGivesSameKeys`; groupstate: `TestCreationIsRememberedPermanently` |
| The refresh test passed with no refresh | `TestEveryShareChangesAndMixedEpochsRebuildNoKey`, whose control runs the same search without a refresh and finds every key |

## Flaws that review found in drafts of the design

| flaw | tests |
| --- | --- |
| Nonces sent ahead outlived a refresh | signing: `TestNonceDoesNotOutliveEpoch`, `TestECDSANewEpochUsesNoEarlierSetup`; keyring: `TestNoGenerationServesTwoEpochsOfAShard` |
| Repair checked with known weights | `TestCorruptHelperDelaysRepairAndCorruptsNothing`; repair: `TestWrongPartIsDetectedUnderWeightsThatNoHelperKnew`; sharing: `TestFreshWeightsDetectAnErrorThatKnownWeightsCancel` |
| Repair masks reused across helper sets | repair: `TestHelperNeverMasksTwoPartsAlike`, `TestHelperRefusesKeysThatAreNotSignedForTheSession`; sharing: `TestRepairMasksNeverRepeat` |
| Key generation with 4 participants | `TestKeyGenerationWaitsForAllSevenMembers`; exchange: `TestTooFewParticipantsGetNoRecord`; sharing: `TestFalseSharesPassFourChecksumsButNotFive` |
| A leader left live members out of refreshes | `TestLeaderThatOmitsALiveMemberIsReplaced`, `TestLeaderThatSkipsOneShardIsReplaced`, `TestLeaderThatDropsReportsIsReplacedBeforeTheMemberExpires` |
| Identity keys never changed | `TestTheftOfOneMemberPerEpochRebuildsNoKey`, `TestLeaderThatDropsRotationsIsReplaced`; groupstate: `TestReplacedKeyCanOnlyFenceItsSeat` |
| A retry replaced the offered update key | `TestRetriedRefreshOffersTheSameUpdateKey`; exchange: `TestRecordOfAnEarlierAttemptStillOpens` |
| A leader had two triples certify at different indexes | `TestCorruptLeaderCannotCertifyTwoLogs`; grouplog: `TestCorruptLeaderCertifiesAtMostOneLog` |
| A restored member appended or voted before its restart check | `TestRestoredMemberDoesNotCompleteAStaleMajority`, `TestRestoredMemberRecoversTheEntryThatItAcknowledged`, `TestRebootedFourthMemberWaitsForAnOrderForItsPresentStart`; grouplog: `TestVoteFromAnEarlierBootElectsNobody` |
| Restored members completed a stale quorum | `TestRestoredMembersWaitForAnAcknowledgerThatWasNotRestored`, `TestRestoredMemberAdoptsTheNewestTopologyBeforeItServes`, `TestWitnessProvesOnlyTheCopyThatRanLast`; startup: `TestNoQuorumOfProvenMembersLacksAnAcknowledgedChange`, `TestEveryWeakerRuleLosesAnAcknowledgedChange`; test: `TestTwoRestoredMembersGiveNoKeyToASecondRequest`, `TestRestoredMemberBesideThreeStaleOnesSignsAgainstNoChange` |
| A restart or a start with the wrong directory stopped a group | `TestWitnessSurvivesAKillAtEveryWrite`, `TestStartWithAnOldKeystoreOrDirectoryLeavesTheRightOneValid`; test: `TestRestartedFourthMemberRefreshesAndDisables`, `TestRestartedGroupWithOneDownRepairsTwoWipedMembers`, `TestStartWithUnmountedVolumesLosesNothing` |
| Membership changes waited for a certificate | `TestThreeRejoinsSurviveLeaderFailureAtEveryMessage`, `TestAcknowledgedKeySurvivesLossOfThreeOfItsFourAcknowledgers` |
| Votes compared with a dead peer's uncommitted tail | `TestDeadPeersUncommittedTailBlocksNoElection`, `TestLastBootOfADeadPeerBlocksNoElection` |
| Sealing keys shared a block with the counter | keystore: `TestCounterWriteSharesNoBlockWithKeys`, `TestUpdatesSurviveEveryFault` |
| Repair raced a refresh | `TestRepairThatRacesARefreshCanFollowLaterEpochs`; groupstate: `TestRepairAndRefreshOfOneEpochExcludeEachOther` |
| Absence measured by last contact | `TestMemberThatAnswersAndNeverAppliesExpires`, `TestExpiryNeedsNoQuorum`, `TestOneWrongClockExpiresNobody`, `TestExpiredMemberAndThreeLostDisksLoseNoKey` |
| Two absences added up, and a pause was no absence | `TestCatchUpBetweenTwoAbsencesResetsTheAbsence`, `TestPresenceWithoutAQuorumIsNoAbsence`, `TestSecondAbsenceExpiresByItself`, `TestPausedMemberExpires`, `TestExpiredMemberCannotClaimALaterIndex`; test: `TestTwoAbsencesDoNotAddUp`, `TestPresenceWithoutQuorumIsNoAbsence`, `TestPausedMemberExpiresWithoutQuorum` |
| A group without a quorum expired nobody, and clocks expired members | `scenario/outage_test.go`; test: `TestOutageOfWholeGroupExpiresEveryMember`, `TestFourMembersBeyondTheLimitAreAllRefused` |
| Automatic rejoin was unconditional | `TestCopiedKeyCannotRejoinBesideTheLiveMember`, `TestRejoinBehindAPartitionFencesTheSeat`, `TestRotationByAThiefFencesTheSeat` |
| The restart check trusted peers' claims | `TestFalseClaimsOfOnePeerSilenceNobody`, `TestCorruptPeerCannotSeparateTheTerms` |
| `CreateKey` trusted one reply | client: `TestCreationRejectsTheKeyOfThreeCorruptMembers` |

## Theft

These are scripted; the random seeds have a [thief](../docs/testing.md#thief) too. Here it tries every stolen update key on every deal and
record, and a copy is the disks and the keystore. Nonces and ECDSA setups are covered in `signing`.

| copies | result | test |
| --- | --- | --- |
| One member per epoch, all 7, between refreshes or just after the offer | No key. Once a copy no longer counts, it opens no update and obtains no repair. | `TestTheftOfOneMemberPerEpochRebuildsNoKey` |
| 4 members in one epoch (control) | Every key | `TestTheftOfFourMembersInOneEpochRebuildsEveryKey` |
| A member that then stays absent (control) | Its shares, until it takes part again | `TestCopyOfAnAbsentMemberOpensItsUpdatesUntilItReturns` |
| Replaced member keys | No lasting effect on heartbeats or stored logs | `TestReplacedKeyCannotSuppressTheLiveMember`, `TestReplacedKeysCannotMakeMembersDiscardTheirLogs` |

## Decoders

`internal/base/codec/codectest` replaces each field of an encoded value with boundary values, other lengths and null.
The tests in the middle column alter every field on every run.

| input | every field | fuzz target |
| --- | --- | --- |
| Control messages of real traffic, on a live member | `TestEveryMutatedFieldFromAMemberIsSurvived`, `TestEveryMutatedFieldWithoutAMemberKeyWritesNothing` | `FuzzReceive` |
| Log entries (groupstate) | `TestEveryMutatedFieldOfAnEntryIsRefused` | `FuzzApply` |
| State snapshots (groupstate) | `TestEveryMutatedFieldOfASnapshotFailsOrDecodes` | `FuzzDecodeSnapshot` |
| Rows of the log store (grouplog) | `TestEveryMutatedRowFailsOrKeepsTheEntries` | `FuzzOpenStore` |
| Topology documents (topology) | `TestSignatureCoversEveryByteButWhiteSpace` | `FuzzParse`, `FuzzParseSignedBody` |
| Keystore, shard and bbolt files (keystore, shardstore, kv) | | `FuzzOpen`, `FuzzOpenBolt` |
| Frames and signing messages (transport, signing) | | `FuzzReadFrame`, `FuzzVerifyHello`, `FuzzDecodeMessage`, `FuzzReceive`, `FuzzClientConnection`, `FuzzApprovalMessages`, `FuzzECDSAPayloads` |

### The parsers that are new or changed since 9fe3d9d

Each target ran for 5 minutes with one worker and the portable build, on commits from ad3d212d to 9beeff18. **None found a failure.** An asterisk marks the 11 that were added for this run, which were not tried against a planted bug.

| input | package | target | executions |
| --- | --- | --- | --- |
| Import files | `cmd/dilmun` | `FuzzReadImportFile` | 940,090 |
| Exported wallet secrets | `model/walletsecret` | `FuzzParse` | 1,599,214 |
| SigV4 header | `server/kms` | `FuzzVerifyRequest` | 2,197,803 |
| KMS request and key names | `server/kms` | `FuzzSignRequest` * | 2,533,757 |
| KMS credentials file | `server/kms` | `FuzzParseCredentials` * | 2,004,918 |
| Session certificates | `model/ownership` | `FuzzVerifySigner` | 2,136,458 |
| Owner signatures and passkeys | `model/ownership` | `FuzzVerifyOwner` | 2,256,491 |
| P-256 keys and signatures | `crypto/p256` | `FuzzVerify` | 1,478,615 |
| JSON requests | `server/apihandler` | `FuzzUnmarshalJSON` * | 1,377,060 |
| Binary requests | `api/apiwire` | `FuzzDecodeRequest` | 2,415,584 |
| Topology document | `model/topology` | `FuzzParse` | 3,706,537 |
| Signed body | `model/topology` | `FuzzParseSignedBody` | 2,945,588 |
| Orders, certificate and revocations | `model/topology` | `FuzzParseOrders` * | 3,018,719 |
| Proposals | `model/topology` | `FuzzVerifyProposal` * | 2,957,488 |
| Entries of format 5 | `control/groupstate` | `FuzzApply` | 471,451 |
| Routes and options of a step | `control/groupstate` | `FuzzApplyStep` * | 1,628,818 |
| Parts of `restore-keys` | `control/groupstate` | `FuzzRestorePart` * | 1,720,904 |
| Snapshot chunks, bindings and names | `control/groupstate` | `FuzzDecodeSnapshot` | 1,236,604 |
| Entries of earlier formats | `control/migration/format4` | `FuzzApply` | 377,821 |
| Snapshots of earlier formats | `control/migration/format4` | `FuzzDecodeSnapshot` | 1,687,398 |
| Packed key records | `model/keyring` | `FuzzUnmarshalSlots` * | 3,603,293 |
| Chunk and pointer files | `storage/chunkstore` | `FuzzReadDamagedFile` * | 2,640,505 |
| bbolt files | `storage/kv` | `FuzzOpenBolt` | 634,608 |
| Audit files | `operator/auditquery` | `FuzzRun` * | 713,552 |
| Benchmark results | `operator/loadgen` | `FuzzReadResult` * | 1,696,059 |
| Signing messages | `signing/wire` | `FuzzDecodeMessage` | 2,138,556 |
| Direct frames | `signing/direct/server` | `FuzzServerFrames` | 75,810 |
| A peer's messages to a signer | `signing` | `FuzzReceive` | 17,801 |
| A client's messages to a signer | `signing` | `FuzzClientConnection` | 14,688 |
| Approvals | `signing/signer` | `FuzzApprovalMessages` | 13,697 |
| ECDSA payloads | `signing/signer/volepool` | `FuzzECDSAPayloads` | 1,052 |
| Control messages on a live member | `testing/simulator/scenario` | `FuzzReceive` | 9 |

The last five targets started a group for each input.
The older targets of the keystore, the shard files, the log store and the transport's frames got only 30 s of CPU each, with 125,000 to 218,000 executions and no failure.

### Since 82e9f125

These ran with 1 or 2 workers on shared cores. Pass `-fuzzminimizetime 10x`, or most of a short run goes to minimizing.

| input | package | target | time | executions | result |
| --- | --- | --- | --- | --- | --- |
| Session file | `cmd/dilmun` | `FuzzLoadSessionFile` | 105 s | 16,288 | No failure |
| Audit cursor | `node/audit` | `FuzzLoadCursor` | 60 s after the fix | 20,495 | [One bug](bug-audit-cursor-reads-trailing-bytes.md) |
| Snapshot pointer | `control/snapshot` | `FuzzReadPointer` | 110 s | over 76,000 | No failure |
| Control messages on a live member | `testing/simulator/scenario` | `FuzzReceive` | 150 s | 41,637 | No failure |

With `-fuzz`, the inputs of `FuzzReceive` share one run of every protocol, which pauses for 200 inputs before the first message of each kind. A failure may therefore not replay from its last input.
Without `-fuzz`, each input still has its own group. A first run failed after 57 s, because the script found no leader. It now waits up to a minute for one.
