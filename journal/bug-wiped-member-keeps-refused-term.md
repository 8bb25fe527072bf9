# A member without a log kept a refused term for good

A model tester found it with `TestRandomProceduresLoseNoKey`, in the change that lets nodes [refuse an outdated term](superseded-terms.md).

**How it showed.** Two nodes with empty data directories started from the installed term of a restored operator directory, which their peers refused.
They stayed `rejoining` after the present manifest was installed. Their remedy was "stop any other process that runs in this seat".

**Cause.** Such a member stores the installed term, and then refuses the group's topology as a conflict, from its peers and from its file. Usually it rejoins, and takes the logged topology.
But once the peers have compacted their roster links to a later checkpoint, the term's checkpoint verifies no snapshot.

**Fix.** At its start, a member without any log entry replaces a stored uncertified term by a conflicting topology file, and keeps the stored orders and revocations. An empty data directory takes that file too, so this trusts nothing new.
While 4 peers with a log hold another topology, its remedy is to install the newest manifest and restart. No log rule or message changed. The cost is that restart.

**Wrong guesses.** A later checkpoint alone did not reproduce it, nor did a wrong address in the term. It needed a pause of a tick after the checkpoints: the nodes then stayed `rejoining` without the fix, and rejoined with it.

**Test.** `TestOnlyAMemberWithoutALogReplacesARefusedTermAtItsStart`, which fails without the fix. The random procedures reach this state, and check the remedy, only if a compaction happens to fall between their steps.
