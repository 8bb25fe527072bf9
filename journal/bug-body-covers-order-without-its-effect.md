# A body covered an order without its effect

A model tester found three cases with real processes.

**How it showed.** A repeated `fleet recover` ended the signing hold, so disabled keys signed. A later one undid `resume-signing`. `node replace --lost-group` and its withdrawal readmitted a machine that was declared lost.

**Cause.** A draft began with only those orders that 4 proven members confirm, and a waiting or silent group confirms none. Its new order had a higher serial, so every holder dropped the earlier one.
But a hold, its end and a loss outlast the order that overrides them.

**Fix.** A draft's base has each order that the draft covers. If another such order has arrived by the submission, the body is not submitted: the group's order takes effect without it, and `--lost-group` must be repeated.
Publishing every unconfirmed order was rejected, because only a log may decide a replacement.

**What remains.** A directory that has never seen the earlier order, and reaches no holder of it, can still cover it with `--lost-group`.

**Cost.** After such a concurrent order, clients learn the new addresses only with `fleet push`.

**Tests.** `TestSecondRecoveryKeepsTheSigningHoldAndItsEnd`, `TestRecoveryPublishesNoBodyThatLacksAConcurrentOrder` and `TestReplacementOfALostGroupKeepsALostMachine` failed before the fix.
