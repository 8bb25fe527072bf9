# A checkpoint could name a roster that one member had

[Simulator seed 7300127](simulator.md) showed the halt. Its fault was removed, with the argument that no command gives such an order. A model checked that argument.

**How it showed.** One member alone gets the certificate of a replacement, the checkpoint moves to its roster, and it loses its disk. The others then refuse to sign that entry. A directed simulation still halts so, and `dilmun status` blames a leader.

**Cause.** `fleet checkpoint` takes the newest roster that any of 4 answering members proves, and then waits for 4 signed snapshots of it. But that check failed only if a member reported an earlier snapshot. If the group fell silent between both steps, it passed.

**Fix.** The check also fails if fewer than 4 members answer. Letting a member sign the entry whose result is the checkpoint was rejected: it covers one entry, and the checkpoint can be several ahead.

**Cost.** Such a command must be repeated.

**Test.** `TestSilentMembersPermitNoCheckpoint` failed before. The whole sequence was not tried on real processes.

**Unproven members.** A second model read that fix. A member without a proven log answers and reports no snapshot, so it counted as one of an earlier release, and 3 of them let the checkpoint move.
They now count as silent. `TestUnprovenMembersPermitNoCheckpoint` failed before. Release 51e2c67 reports no proof either, so 4 members of the group must run a later one.
