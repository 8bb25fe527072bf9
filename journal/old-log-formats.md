# The rules of old log formats

## Problem

A stored entry must replay exactly as the members that applied it did. `groupstate` does that with `isEntryBefore`: 25 conditions in 15 files
for formats 1 and 2. The design asked for one frozen applier instead.

## Options

| option | verdict |
| --- | --- |
| A frozen copy of the applier per format | Each copy is most of the package, which has 2,500 lines, to remove about 80. It would still call `auth`, `topology` and `upke`, so it would not be frozen. It would also need its own `State` and a conversion. |
| One file with a named flag per rule | The conditions stay where they are, and each gains a field and a line in a table. The reason for a rule moves away from the code that it changes. |
| Drop the old rules, and upgrade from a snapshot | A member that was absent during the upgrade must still apply the entries that it missed (P4). |
| Keep the conditions | **Chosen.** Most skip one new step, in 1 to 3 lines. `git grep isEntryBefore` lists them, and the released fixtures replay them in CI. |

The one rule that differs as a whole, a request of format 1, already has a function of its own, `prepareFormat1Request`.
