# A full group refused imports with a false cause

A model tester filled a group to its 4,096 shards. `key import` then got "an import needs all 7 members of group 0, and not all are in service", while all 7 were current.

**Cause.** A node refused a reservation unless its group could generate keys, which a full group cannot. So it also refused the free slots of an existing shard for imports.

**Fix.** The node checks only the members. The log grants free slots, or answers "the group is full, so use another group or add one".

**Cost.** Each refused reservation of a full group takes a log entry.

**Test.** `TestLogOfAFullGroupDecidesAnImport` fails without the fix. Its log is a mock; no real group was filled again.
