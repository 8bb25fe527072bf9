# A lost group halted on a sole copy without roster links

A model found it in the simulator, and another fixed it.

**How it showed.** `fleet recover --allow-unsigned` accepted a lost group's only copy of the chunks, which lacked roster links. The holder took it, and the other 6 stayed `rejoining` under every order (P9).

**Cause.** The flag only passed the command's check. The snapshot is signed, so the peers asked for the links from the checkpoint, which nobody had.

**Fix.** Such a holder reports its snapshot's roster. With the flag, and if no holder has the links, the order names that roster as `earlier_checkpoint`, and has `allow_unsigned`, which the approvers read. Members verify it by existing code.
A model's review found that the first version let one corrupt holder override intact, earlier copies. The roster is now named only if no member has a log or an intact snapshot; `TestCopyWithoutRosterLinksOverridesNoVerifiableCopy` failed before that.
Refusing the flag was rejected: no order could then recover the group.

**Cost.** The order trusts the holder, as the flag says. A member that loses its log afterwards needs a `fleet checkpoint`, as after any [lost checkpoint](bug-lost-checkpoint.md).

**Test.** `TestLostGroupFollowsAnAcceptedCopyWithoutRosterLinks` was an expected failure. It was not run on real processes.
