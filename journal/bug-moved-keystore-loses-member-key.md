# A moved keystore lost its current member key

A model tester found this on real processes. A running node's keystore was copied to a new volume, its member key rotated, and the original was removed.
With its peers' proof the node reduced its rescue copy to the member key. The restart opened the outdated copy and erased the rescued key, so the seat needed a replacement.

**Cause.** Beside an existing keystore, a start read only a complete rescued keystore.

**Fix.** It also merges a reduced copy that is not older: the member keys and the counter. The moved keystore keeps its sealing keys, so only the shards that were refreshed since need a repair.
Replacing it with the reduced copy would have been shorter, but erases all shares on the evidence of an old proof.

**Test.** `TestReducedCopyUpdatesTheMemberKeyOfAMovedKeystore`.

The same tester found that the manual's commands for a removed `/var/lib/dilmun` failed if the keystore had its own volume, because `node init` refuses an existing keystore. They now omit `--keystore-dir`.
