# Bug 3.7: a lost checkpoint blocks each replacement

A model found it on real processes. After `adopt-state` of a log that had missed a `fleet checkpoint`, the leader refused each `node replace`, and its remedy was to repeat that.

**Cause.** The order named the checkpoint's roster, which the log had not had. No chain of links leads from it.

**Fix.** The command asks for a roster proof under the checkpoint's keys, of which a recovered group still has 4. If no links lead to the proven roster, the order names it and makes it the checkpoint.
`operator approve` verifies the same proof. A proof can be replayed, so an earlier roster must share 4 keys with the checkpoint.

**An option that lost.** Taking the roster from 4 statuses. A reviewing model noted that only TLS protects those, and that the new machine could not verify its rejoin from the lost checkpoint.

**Cost.** The proof needs 4 members that sign, so an order that ends their restart check must be repeated once. A silent member can delay the command by 10 s.

**Tests.** `TestReplaceOrderNamesNoLostCheckpoint` failed before the fix. `TestNewMachineRejoinsAfterTheLossOfTheCheckpoint` is new.

## It returned with serialized orders

`TestNewMachineRejoinsAfterTheLossOfTheCheckpoint` failed in 4 of 4 runs once the barrier of format 6 gave a fresh group the roster version 1. The first guess was the new check of a topology's history; `dilmun status` named the true cause.

**Cause.** Since 70c93c09 the command moves the checkpoint only after the order is logged. The leader checked the checkpoint in place of the order's roster whenever its version was higher, so it never logged the order.
An order that names version 0 is not checked, and only that had let the test pass.

**Fix.** An order that the checkpoint does not include passes if the log has had its own roster. A member without the later checkpoint already accepted exactly those orders, and a thief can withhold that checkpoint. It has no cost.
