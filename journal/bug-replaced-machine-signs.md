# A replaced machine signed with 3 stale members

A model that did not write the code found it on real processes. Nodes 0 to 2 were cut off, and node 0 was replaced. Node 3 applied that, and was cut off too.
The new node 0 and nodes 4 to 6 acknowledged a refresh and `key disable`. The former node 0 and nodes 1 to 3 still signed, with the old epoch.

**Cause.** Until a shard's next refresh, 8 machines hold its shares, so two sets of 4 need not meet. One of any 3 other signers has applied the replacement,
but a Schnorr signer sees only the sum of the commitments, and never learns which machine made one.

**Fix.** Log format 4 records each shard's epoch at a seat's replacement. A Schnorr signer with a share of that epoch or an earlier one asks the seat's present machine to approve
the request, over the peer transport, which accepts only the present member key. That machine checks the credential, the key, the owner and the epoch, as a signer does.
It also compares the replacement serials of the 4 seats, because it may be the only one that knows of a second replacement. The fix is in the signers, so it covers both routes and released SDKs.

ECDSA needed nothing: each signer needs a round from each peer over that transport. Confirmed reads needed nothing either: attestations count only under one roster.

**Tests.** `TestFormerMachineDoesNotSignWithThreeStaleMembers` and `TestSignerWhoseShareLagsItsLogAsksForApproval` fail without the fix. The other tests in
`signer/approval_test.go` cover the checks of the new machine, 4 replaced seats, and a client with the former address.
The finder's script showed 4 of 4 agents signing before the fix, and none after it, for all three schemes.

**Cost.** Until its shard's refresh, a Schnorr signature with a replaced seat takes one more round trip between members, and needs the links to that seat.
Every other one takes one more lookup in the key ring per signer.

**A regression of this fix,** which a model found on real processes. A replaced node that a client reached, but its peers did not, made 4 connected members refuse up to 55 of 210 Schnorr requests.
The signers that waited for its approval said nothing, so the coordinator avoided them and kept that node. They now name the awaited seats in a stall report at once, and the coordinator blames those links if the attempt is late.
A second model reviewed the rule. `TestFourMembersSignBesideReplacedSeatsThatOnlyTheClientReaches` failed before, and the finder's script now has no refusal. The cost is one more message per approval.
Another model showed that with 5 or more replaced seats the report also blamed working links, and up to 76 of 300 requests were refused. A signer now repeats it, without that seat, after each approval.
`TestFourMembersSignInAPartitionAfterAllSeatsWereReplaced` failed before, and that script passes too.

**Rejected.** Refusing the seat until the refresh would stop a group that has only 4 members, among them a new one. Hashing the serials into FROST's binding factor makes
released SDKs flag the honest signers. The signing wire keeps version 4: only members send the two new messages, and only after an entry of log format 4.

A replacement that an earlier release applied is covered from each shard's next refresh. No released SDK was run beside a former machine; the test's coordinator had the same rules.

**Refusals.** The former machine also counted among the 4 members that confirm an error without an attestation, such as `key_disabled` after a later `EnableKey`.
Each such error now carries its sender's serials, and 4 count only if they agree on those of their seats. For other seats a member includes pending orders, because it may have certified one without applying it; a reviewing model found that case.
`TestFormerMachineConfirmsNoDenial` and `TestFormerMachineConfirmsNoErrorOfTheAPI` failed without the serials. Released SDKs ignore them, and a machine of an earlier release sends none.
A single node's `key_not_found` rests on probes of its peers, which now carry the serials too. `TestFormerMachineConfirmsNoMissingKeyToANode` failed before.

A machine without serials was at first exempt from the comparison. Its own serial now counts as 0. `TestFormerMachineOfAnEarlierReleaseConfirmsNoError` failed before; no real processes were run.
The cost: during an upgrade, a member of an earlier release whose seat was ever replaced confirms errors only with others of its release.

**Open.** A released SDK ignores the serials, and a released member cannot report a replacement. A member could hide its error while it knows of any replacement, but then released SDKs would never get a final error from that group.
Refusing all quorums of mixed releases would still leave 4 released machines, and would make every error retryable while 3 members of each release run. Two tests that are expected to fail show both cases.

Another model checked that argument, and it holds. In the first case the 3 stale members would have to withhold an error that is right if the fourth answer comes from the present machine, and they cannot know whom the SDK asks.
In the second, no process that knows of the replacement runs new code.

**Distant members.** A model found on real processes that with all 7 seats replaced and round trips of 100 ms, 1 of 160 Schnorr requests got `no_quorum` at the start of 3 of 5 partitions. Two controls had none.
A signer reported only the links within its set, and each set that failed cost 300 to 600 ms, so the search exceeded the timeout.

A signer that asks for approvals now probes its peers, and sends [ECDSA's second report](bug-four-members-refuse.md) if an approver is silent. The coordinator ranks the sets with a silent link last,
and replaces such an attempt without the hedge budget. A second model reviewed the change, and had a Schnorr report start no OT setups.

| simulated splits of 35 that refuse one request, at a round trip of | 100 ms | 120 ms | 150 ms | 200 ms |
| --- | --- | --- | --- | --- |
| Before | 0 | 25 | 33 | 33 |
| Probes only after 300 ms of silence | 0 | 25 | 0 | 33 |
| Probes at once | 0 | 3 | 0 | 33 |
| Also the rank, and no hedge budget | 0 | 0 | 0 | 0 |

`TestDistantMembersSignSchnorrAtTheStartOfAPartitionAfterAllSeatsWereReplaced` failed before. At 100 ms the simulation never refused, but its slowest request fell from 1.38 s to 0.78 s.
The finder's case was not repeated on real processes.

The cost, until the shard's refresh, is 6 probes per signer and 300 ms. At round trips above 300 ms a working approver counts as silent, so more attempts may start. Up to 480 ms, the slowest simulated request took as long as before.
