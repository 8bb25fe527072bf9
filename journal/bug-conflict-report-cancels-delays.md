# One report cancelled every pending deletion and owner recovery

A model that reviewed the design showed it with a test of the state machine. One member's claim of another branch needs no evidence, and the next tick cancelled all acknowledged delays.

The cancellation had a reason: a real branch may have acknowledged a `CancelDeletion`, and a wrong cancellation loses no key.

| option | verdict |
| --- | --- |
| Suspend, and restart the delays at `resume-erasure` | The first design. A second model showed that it deletes the key after a real fork whose log is gone. |
| Suspend, and always cancel at that order | The order is the only remedy, so the false claim would still cancel. |
| Require a certificate of the other branch | A member cannot verify one, because each branch rotates the keys that the other knows. |
| Suspend until the claim is refuted, and otherwise cancel at the order | **Chosen.** |

An acknowledgement takes 4 members. So if 6 report on this log after the claim, no other branch has acknowledged anything, unless 3 are corrupt or restored unnoticed.
A seat that has rejoined or was replaced since all seats last reported in one tick without a conflict [does not count](bug-real-conflict-counts-as-refuted.md), because its former log may be that branch.

In a healthy group, a false claim now costs one tick. With 2 members down, the delays wait for them, and `delays_suspended` names them. The erasure hold stays until the order, and the remedy for repeated claims is to replace their source.
After a real fork the delays stay pending until the order, where they had ended at once.

The rollback that an abandoned member reports of itself still cancels what a recovery order has suspended. The operators have named that seat, and it could do the same by emptying its disk.

The tests are in `groupstate/conflict_test.go`. `TestConflictOfFormat5CancelsEachDelay` keeps the old rule.
