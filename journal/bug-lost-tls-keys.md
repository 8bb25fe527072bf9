# Four lost TLS keys stop a group

A model found it on real processes. With 7 intact shares and 4 lost `tls.key` files, no command brought the group back.

**Cause.** Only a replacement certified a new TLS key, and that needs 4 other members.

**Fix.** `node init` makes a new TLS key if the file is missing, and keeps the member key. `fleet enroll` certifies such a request without an order, as `fleet renew` does. A TLS key alone obtains no share.

**A fault of the first fix,** which a model showed: an old request, passed to `fleet enroll` later, certified the lost key again. A request now has `tls_key_serial`, and a lower one than the enrolled is refused. `TestEnrollCertifiesNoReplacedTLSKey` failed before that.

**Cost.** A host that is restored with its old TLS key must make a new one. An operator directory from before the new key still accepts the old request.

**Test.** `TestNodeGetsANewTLSKeyAndKeepsItsShares`. It was expected to fail until the fix. The finder's script and its control passed once each.
