# A replacement erased the key of rescued archives

A model found this by reading, and another showed it in a test of the package.

**How it showed.** A machine with archived shares of a lost branch lost its shard directory, so only its rescue copy had them. It was replaced after an abandonment, without a restart. Its keystore was erased, and then the rescue copy.

**Cause.** The [check for archives](former-keystores.md) read only the former data directory. `node install` cannot read the rescue directory, whose default comes from the environment that systemd gives the node.

**Fix.** The successor also looks into the former keystore's rescue copy. `node install` erases the sealing keys of the held shards as before, but leaves the rest of an archived keystore to the successor.

| rejected option | why |
| --- | --- |
| `node install` tries the usual rescue directories | Another unit can name any. |
| It keeps the keystore only if the shard directory is gone | A copy can bring that back without the archives. |
| The node writes a marker beside its keystore | A rescue copy of release 82e9f125 has none. |

**Cost.** After an abandonment or a skipped share check, the former member key and counter key stay until the successor is current. No share of a held shard does.

**Test.** `TestArchiveInARescueCopyKeepsTheFormerKeystore` failed before.

## An ordinary replacement erased them too

**Cause.** `node install` archived a former machine only if the order or the silence of its peers asked for it, and never looked at the machine's own files.

**Fix.** It also archives a machine that has an archive, or shares of a shard beyond the group's count. It cannot read the rescue copy, but a shard's archive precedes that shard's next sealing key.
So a shard directory whose files all open has had every archive, and any other one counts as doubt. The sealing keys of the held shards are erased at once in each case.

Archiving at every replacement was rejected: each would leave two logs on the volume for good.

**Cost.** After the loss of a shard file or the data directory, the former member key stays until the successor is current, and the remaining data until an operator removes it.

**Tests.** `TestOrdinaryReplacementKeepsArchivedShares` and two cases of `TestOrdinaryReplacementKeepsOnlyAKeystoreThatMayHaveOtherShares` failed before.
