# During an upgrade, the status says to start running nodes

A model found it in step 3 of the upgrade from 5de5922 and 6f5d503. A member without a quorum cannot hear peers of another wire version, and asked to start or reconnect them.

**Cause.** The status replaced that remedy only for an `unproven` member.

**Fix.** In a group with several wire versions, it now says to finish the upgrade in place of any such remedy.

**Test.** `TestRemedyDuringAnUpgradeAsksToStartNoRunningNode` failed before the fix. The upgrade was not repeated on real processes.
