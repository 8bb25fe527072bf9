# Bugs 5.8 and 5.9: a fork raised no alert

A reviewing model found it in the simulator. Once each branch had rotated its member keys twice, which takes 24 minutes, the branches met without `log_conflict` and without an erasure hold.
All 7 members were `current`, or the shorter branch was `frozen` with the remedy `node replace`, which erases the only logs with its keys. The shorter branch never raised the alert.

**Cause.** Only an authorized peer's hash was compared, and only a member with the longer log can compare.

**Fix.** The alert and the hold count every reachable peer with a log, unless its seat is declared lost or being replaced. A heartbeat tells its receiver that the sender's log contradicts it.
A frozen member's remedy then starts with saving its log. A member stops signing while 4 authorized peers are on another branch: one of them is honest, so 3 corrupt members cannot cause that.

**Cost.** One more field in heartbeats. A thief of a TLS key can raise the alert and start a hold while that member is down.

**Tests.** `TestBothBranchesOfAForkRaiseAnAlert` and `TestMemberStopsSigningOnceFourPeersAreOnAnotherBranch` failed before. `TestThreeFalseClaimsOfAForkStopNoSigning` is their control.

**Not built.** Removing such a peer from the signing keys. The transport uses the same keys, and a Schnorr signature for a direct client needs no peer.

**Open.** The fork itself: see [corrupt members](bug-corrupt-member-forks.md) and [restored disks](bug-restored-disks.md).
