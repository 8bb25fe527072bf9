# A corrupt leader fills the disks

It was listed as a limit. A model's review drafted a fix, so it is an open bug.

**How it shows.** In `TestFollowerStopsStoringALeadersEntriesWithoutEffect`, a follower keeps all 12 MiB of entries that do not decode. The leader's seat holds back the compaction.

**Cause.** A follower limits the rate of entries only within its reserve.

The options were examined against the code, and none was built.

| option | what it lacks |
| --- | --- |
| Charge the bytes of `Effects.Errors` to the leader, and distrust it | `proposal.Queue` tells commands apart by all their bytes, and checks each against the state before the entry. So a client or a follower can have an honest leader log many copies of one request that differ in unsigned fields, and have it banned. The leader must first take one copy per entry, and so for each pair of commands that void each other. |
| The same, against a leader that pads | `prepareCommand` reads the first field that is set, and ignores the others. A valid tick with a padded field has no error. Each command, and each unsigned field of a request, needs a canonical form, which is a change of the log's rules. |
| `DistrustLeader` alone | The member [takes the leadership back](bug-corrupt-member-halts-refresh.md) with a higher term. Followers must also drop its appends, but accept the entries that a later leader inherits. |
| One rate limit for all entries | It must allow bulk creation, which then also fills a disk. |
