# Bug 3.7: a lost checkpoint blocks each replacement

A model found it on real processes. After `adopt-state` of a log that had missed a `fleet checkpoint`, the leader refused each `node replace`, and its remedy was to repeat that.

**Cause.** The order named the checkpoint's roster, which the log had not had. No chain of links leads from it.

**Fix.** The command asks for a roster proof under the checkpoint's keys, of which a recovered group still has 4. If no links lead to the proven roster, the order names it and makes it the checkpoint.
`operator approve` verifies the same proof. A proof can be replayed, so an earlier roster must share 4 keys with the checkpoint.

**An option that lost.** Taking the roster from 4 statuses. A reviewing model noted that only TLS protects those, and that the new machine could not verify its rejoin from the lost checkpoint.

**Cost.** The proof needs 4 members that sign, so an order that ends their restart check must be repeated once. A silent member can delay the command by 10 s.

**Tests.** `TestReplaceOrderNamesNoLostCheckpoint` failed before the fix. `TestNewMachineRejoinsAfterTheLossOfTheCheckpoint` is new.
