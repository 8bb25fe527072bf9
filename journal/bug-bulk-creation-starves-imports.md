# A bulk creation starved imports

A model tester imported 16 keys beside `key create --count 60000`. The import failed after 64 s, blamed absent members, and its abandoned reservations later took 4 shards.

**Cause.** The leader generated a shard for imports only while no curve lacked a spare key. The SDK reported each timeout of a reservation as a missing member.

**Fix.** While both kinds of shard are needed, they alternate. The last shard of the state decides, so a new leader continues the sequence.
A timeout is `overloaded` until a member has shown that the log has the reservation, which [is repeated](bug-concurrent-imports-collapse.md).

**Cost.** A long import takes half of the key generation from a bulk creation.

**Test.** `TestImportGetsAShardDuringABulkCreation` fails without the fix.
