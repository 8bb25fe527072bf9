# Bug 3.5: a restored operator directory brings back what the fleet has replaced

Models found five cases on real processes. With an old backup, `node install` wrote certificates of a retired CA, and every node exited at its next start.
`fleet renew` certified a replaced machine, and the advised `node replace` froze the present one. The next order restored a stolen status key.
A waiting replacement could not be withdrawn. Without a backup, an old manifest replaced a valid certificate by an expired one.

**Cause.** The directory adopted the nodes' topology, but kept its own requests, certificates and `admin.key`. `node install` checked only the certificate's key.

**Fix.**
- `node install` applies the node's own check to each certificate before it writes any, and keeps a valid one that was issued later.
- With each topology, the manifest drops a request that another copy's order has replaced. It keeps it as the former machine while that order may be waiting, for `--withdraw`.
- `node replace` only records a request that the manifest lacks, if it is that of the last order or the running node presents its TLS key.
- The manifest lists each status key that an order has replaced, and no later order takes it from `admin.key`.

**Cost.** After a restore, `fleet renew` fails until the missing requests are recorded. A replaced status key cannot be used again.

**What remains.** `fleet renew` without an answering node cannot know of a replacement. `TestOfflineBackupCertifiesNoReplacedMachine` is expected to fail.

**Tests.** The five tests of `provision/backup_test.go` and `TestRestoredDirectoryRecordsTheRequestOfARunningNode` failed with the checks disabled.
The three scripts `old_backup_*.py`, those for the expired certificate and the withdrawal, and their controls passed once each.

**Two faults of the first fix,** which a model found while testing it.
- Without the CA's key and a dead node's request, `node replace` and `replace-ca` each demanded the other. `replace-ca` now omits a node whose request is unknown; `retire-ca` still protects a running one.
- A withdrawal took the former address and `declare-lost` from the backup, and so undid later orders. The replace order now carries both, as `former_peer_address` and `was_lost`.
  For an order of a release, a restored directory still uses its own address.

`TestBackupWithoutTheAuthorityReplacesADeadNode` and `TestWithdrawalFromABackupUndoesNoEarlierOrder` failed before these changes. The tester's scripts, their controls and the variant passed once each.

The same model restored a status key from a backup that was made between `operator keygen` and that key's order. A directory that learns of another status key now also lists its own file's key as replaced,
so a new `admin.key` must follow the first command after a restore. `TestBackupOrdersNoStatusKeyThatWasReplacedSince` failed before that; the script and its control passed once each.

**Two more finds of a tester, which lost keys.** A restored directory did not know that an order had abandoned a log, so `node install` erased the branch that `import-keys` needed.
A directory from before an earlier replacement did not know that the next one was unconfirmed, so `node install` erased the fourth share, and `--withdraw` was refused.
`followReplacement` now takes both facts from the signed order. The two tests in `provision/backup_erase_test.go` failed without that.

A model also froze a stopped node by passing its own first request to `node replace`, from a backup that lacked it. A request with the checkpoint's member key is now only recorded, or refused if the seat has another machine.
`TestBackupOrdersNoReplacementByTheFirstMemberKey` failed before that. The command still prints that the node is replaced.
After `fleet checkpoint` the topology lacks the first key. So `node init --replace` writes the serial of the seat's next order into the request, and a directory that lacks the seat's request
refuses one without a serial above the last order's. `TestBackupOrdersNoReplacementByTheFirstMemberKeyAfterACheckpoint` failed before that.

**A replaced machine that still runs.** A model that tested on real processes replaced one seat twice, and left the second machine running at its address. A directory from before both orders recorded that machine's request, and `fleet renew` certified it.
The command checked only the TLS key. Unless the topology names the request's key, the node must now also give a proven receipt for that topology, which no replaced machine does.
So a machine that a withdrawal or reversal has returned is recorded only once it is admitted. `TestRestoredDirectoryRecordsNoReplacedMachineThatStillRuns` failed before that.

**Expired certificates.** A model let all certificates expire, and restored a directory from before the installed manifest. It reached no node, so every host refused the manifest of its `fleet renew`.
If no node answers, a command now asks group 0 without verifying certificates, and takes a signed successor of its own topology. That can take 5 s more.
`TestRestoredDirectoryRenewsCertificatesThatItRefuses` failed before that, and the finder's script passed once.

**Open: a handover misses an unpushed group.** The same model changed the operators from a directory that lacked an installed group, which no other node knew either.
That group's enrollment is a later order of the former operators, so it voids the handover there. The command cannot learn of the group, and accepting the handover would revive abandoned ones.
No fix was tried. `TestUnpushedGroupIsInstalledAgainAfterAHandoverThatLackedIt` is expected to fail.
