# A former keystore stays beside its successor (partly fixed)

A model found it by reading the [fix of bug 1.4](bug-install-trusts-old-confirmation.md). If 4 peers did not answer, `node install` archived the former keystore and shares, and nothing erased them.
The new node then acknowledged epochs beside readable earlier shares, which breaks P3.

**Fix.** The command marks that archive, and the new node overwrites its keystore when it is first ready. It then holds every share of the same seat, which is stronger evidence than the answers that were missing.
It skips a file that is linked to its own keystore.

**Tests.** `TestInstallErasesAFormerNodeOnlyWhileFourOtherMembersAreCurrent` requires the file while the new node cannot rejoin, and its removal afterwards. It fails without the fix. `TestArchiveIsErasableUnlessItsKeystoreIsInUse` covers the links.

**Another keystore directory.** The new node did not know a former directory that differed from its own. The marker now names it. `TestArchiveInAnotherKeystoreDirectoryIsErasable` failed before.

**A failed attempt.** The new node acknowledges its first shards before the erasure. A version that zeroed a shard's archived sealing keys with each save passed its test, and was withdrawn after a second model's review.
If one of 4 helpers fails during the repair, the seat's shares are split between two keystores, of which only one can hold the seat. A reversal then loses the repaired shards, with only 3 lost disks.

**`lost+found`.** A model suspected that archiving fails on that directory, which root owns on a mount point. The command did move or remove it, which needs write access to it.
It now leaves it in place. `TestInstallLeavesLostAndFoundInPlace` failed before.

**Open.** After an abandonment, a reversal or a skipped share check, the archive may hold shares of keys that only a lost log has, so a current successor proves nothing.
Erasing it could lose those keys, and a reversal needs the other shards too, because the two branches have different epochs. Only the operator knows whether the former branch is still needed, so P3 and P9 conflict here. `TestAbandonmentLeavesNoEarlierShareOnTheHost` is expected to fail.
A second model confirmed that for an abandonment. After a reversal or a skipped check without a recovery order, the marker could erase the archive once the seat is `current`.
That was not built: a later order that gives up a lost shard could make the seat `current`, and so erase one of the last shares of that shard.

**A tester's find in this fix.** If the data volume was full, the command failed between the archiving and the marker, and its repetition wrote none.
Each run now marks the archive of its successor. `TestRepeatedInstallMarksTheArchiveOfAFailedOne` failed before.
