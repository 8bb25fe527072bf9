# A copy from before the last checkpoint recovered no lost group

A model tester found it on real processes, in two runs. A copy that followed the checkpoint passed.

**How it showed.** `fleet recover --from-snapshots` timed out, also with `--allow-earlier-checkpoint`. The holder took the copy, and its peers stayed `rejoining`. Only a second order with `--allow-unsigned` recovered the group.

**Cause.** The peers verify a state from the topology's checkpoint, unless the order names an earlier one. The command took that only from members with a log.

**Fix.** A member without a log reports the topology in its snapshot, if the checkpoint has passed the snapshot's roster. Unless every named member holds the snapshot, the order names that topology's checkpoint.
It needs `--allow-earlier-checkpoint`, as for a log. No log rule or message changed.

**Wrong guess.** That 4 holders need no earlier checkpoint, because they certify the others' rejoins. In the simulator, the other 3 then stayed `rejoining`.

**Test.** `TestLostGroupIsRecoveredFromACopyBeforeTheCheckpoint` failed before.
