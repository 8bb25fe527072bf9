# Tests that were loosened, or failed with another source of VOLEs (bug 4.14)

A model listed these at 6f5d503. [test-changes.md](test-changes.md#tests-that-were-loosened-before-6f5d503) has the verdict on each loosened test.

Run one by one, 29 tests of the signing plane failed with `DILMUN_TEST_VOLES=ot` or `both`. The simulator's scenarios were not run in those modes, except the 2 that CI runs.

Another model later ran each pinned test in both modes without its pin, and read the assertion that failed. `ot` loses every batch from helpers. `both` loses half of them, and lets killed members help.

| tests | what fails in the mode | wrong |
| --- | --- | --- |
| `TestFourMembersSignABatchAtTheStartOfAPartitionBetweenRegions` | The change to OT came too late for a burst. | **The product.** It is [fixed](bug-four-members-refuse.md), and the test passes in both modes. |
| `TestRule2UnfinishedBatchIsErasedWithoutFurtherMessages` | It took an OT setup for a batch, and panicked. | The test. CI now runs it in both modes. |
| `TestRefreshDelaysOnlyItsShardAndByOneExchange` | It requires the erasure of setups that have served no shard. Those serve no later epoch of the refreshed one. | The test. `TestErasureWithEachSource` checks both rules from the messages, in both modes. |
| `TestFirstAndOverlappingECDSARequestsTakeTheNearestRoundTrip`, `TestClientsThatConnectTogetherAllGetTickets`, `TestSpareTicketsLeaveTheStockToSessions` | Spare tickets exist only while the helpers replace the stock, as documented. | The tests |
| `TestECDSAFirstKeyStartsTheSetups`, `TestECDSAStartedMemberSignsAtOnce` | A lost batch costs 250 ms, or a hedge 50 ms. The latency followed both constants. | The tests |
| `TestECDSASessionRecoversEachLostRenewalMessage` | It assumes that the setup has stalled for 250 ms. In `both` one began 19 ms before the request, which took 86 ms. | The test |
| `TestECDSAAvoidsMembersWithoutSetupsAfterAnyNumberOfAttempts` | 4 sessions wait for a VOLE in `both`, and all requests succeed. By reading, its killed members then have VOLEs in one direction, against its premise. | Probably the test |
| `TestReorderedMessagesEndNoSetup`, `TestECDSAEachAlteredSessionField`, `TestECDSAIdleGroupStopsRenewing`, `TestSetupIsErasedAtTheRefreshOfAShardThatItHasServed` | They count the setups of 4 members that use only OT, and pass in `ot`. | The tests |
| `TestECDSAEachAlteredPairwiseField`, `TestECDSAFailedOTCheckAbortsRunningSessions`, `TestECDSAOversizedVOLERequestIsAFault`, `TestStartedMemberRecoversFromOneFailedCheck` | They alter a setup in a direction that has none in `both`, and pass in `ot`. | The tests |
| `TestHealthyGroupMakesNoSetup`, `TestOneSignatureMixesBothSources`, `TestRequestThatNeedsOTMakesNoLaterRequestUseIt`, `TestReserveBridgesAnAbsenceAndEndsWithoutAWait`, `TestRestartedMemberRebuildsItsReserve`, `TestMembersThatDoNotSignKeepAReserve`, `TestRule9OffersAreLimitedInSizeRateAndMemory` | They require a full reserve or no OT, which lost batches exclude. | The tests |
| `TestRule8CorruptHelperFramesNobody`, `TestSenderWithAWrongInputIsNamedAfterTheChangeToOT`, `TestRule2BatchThatSpansARefreshDoesNotServeItsEpoch`, `TestSilentHelperIsProbedRarelyAndWithSmallBatches` | They alter or inspect a batch from helpers that the mode has lost. | The tests |

All but the first two call `UseDefaultSource`. With the variable set they ran the default source, which is no pass in that mode, so they are now skipped.
