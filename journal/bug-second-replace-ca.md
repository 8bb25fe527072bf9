# A second `replace-ca` replaces nothing

A model found it on real processes. After a `replace-ca` without `retire-ca`, the operator directory leaked. All three documented steps
succeeded, and the leaked CA ended as the only trusted one.

**Cause.** To be repeatable, the order did nothing while two CAs were trusted. It cannot tell a repetition from a second leak.

**Fix.** Each `replace-ca` makes a new CA, and `retire-ca` keeps only the newest.

**Cost.** A repetition needs another `node install` on each host. `fleet push` completes an unconfirmed order without that.

**Test.** `TestEachReplacementMakesANewAuthority` failed without the fix. The finder's script and its control passed once each, and the test replaces them.
