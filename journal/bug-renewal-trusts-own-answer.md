# A renewal trusted a node's own answer

It was listed as a limit, until a model's review found a fix. While the rest of its group was silent, a restored operator directory certified a replaced machine that still ran at its address.

**Cause.** `KnowsMachine` accepted the node's own topology in place of 4 members'. A replaced machine need not have the order that replaced it.

**Fix.** It needs 4 answers. The survivors of a group without a quorum still need certificates to take any order, so `fleet renew --without-quorum` accepts their own answers, and the error names it.
Asking the root does not help, because an order for a seat goes only to its group.

**Cost.** A renewal during such an outage needs that flag.

**Tests.** `TestBackupCertifiesNoReplacedMachineOnItsOwnAnswer` shows both behaviours, and `TestStoppedFleetStartsAndRenewsItsExpiredCertificates` runs them on processes.
