# A move of the root made a revoked key valid again

A model tester found both cases on real processes, while testing [the merge of two sides](bug-orders-discard-changes-silently.md#a-second-move-discarded-settings-addresses-and-credentials).
Each needs two roots that have added a credential for one public key, as when a second directory repeats an order. One side then revokes it. That command fails, because the other side is down, but the key stops signing in its own groups.

## The move took the key from a third side

**How it showed.** A third root superseded the revoking side, and later the other one. The key signed again in the group that had revoked it. The merge had introduced this.

**Cause.** A move forgot that a body which it superseded had removed a credential. The merge also relied on `findSharedVersion`, whose result may be too high. That is safe for revoking, but not for adding.

**Fix.** A move that supersedes a conflicting body counts as a removal. It takes no value from a forked root, or from a side with a later term of 82e9f125, since both overstate the shared version.
The command now names each credential that it keeps from the other side.

**Cost.** A later move discards, and prints, the new credentials of a third side.

## The move kept its own credential for the key

**How it showed.** The side that had not revoked the key moved the root, and the key signed everywhere. 82e9f125 does the same. Approvers saw only a general warning.

**Cause.** A revocation leaves no credential in the body, so nothing named the key.

**Fix.** `change_versions` has an entry for each of the last 32 revoked keys, with the version that added or last kept its credential. A move revokes its own credential if the other side has such an entry above the shared version, and has not restored the key.
A move raises all entries to its own version.

| rejected option | why |
| --- | --- |
| Revoke every new credential if the other side has removed any | It stops unrelated applications. |
| Record the version of the revocation | If both sides cover one revocation, the move would revoke a key that one has restored since. |
| Record only `added_version` | The random test failed: after a move, the shared version can exceed it. |

**Cost.** Up to 1.1 KB. After a move, a later one revokes a key that a third side has restored meanwhile, and prints that.

**Tests.** `provision/randommerge_test.go` and `provision/revokedkey_test.go` failed before. The random test passed 6,000 seeds once, and runs 200.

## The revocation had no entry

A body of 82e9f125 has no entries, and others lose them after 32 later revocations. A new test also showed that a forked root's shared version can exceed the entry.

**Fix.** A body records the highest version among the entries that it lacks, and a move passes that on. A credential whose key the other side lacks is in doubt if that version is above the shared one, or if two versions since then are unrecorded.
Beside an inexact history every version counts. The move refuses and names those credentials. With `--discard-conflicts` it revokes them, so no path keeps one.

**Cost.** Such a move stops the applications whose credentials only its side has, until they are added again. That includes unrelated ones: nothing tells them apart.

**Tests.** All four in `provision/unlistedkey_test.go` failed before.
