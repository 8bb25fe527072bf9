# A replacement on the same machine resets the node's configuration

A model found it on real processes. Without `--keystore-dir`, the successor's keystore went below `--dir`, onto the volume whose snapshots the operator had avoided.
`[audit]` and the earlier audit lines were gone.

**Cause.** `node init --replace` built the configuration from its flags alone, and `node install` emptied the data directory.

**Fix.** The successor starts from the present `node.toml`, and flags override it. `audit/` stays. A configured data directory is kept unless its log may be another node's, which `node install` does not clear.

**Cost.** `--metrics-host 127.0.0.1` is the default, and so does not override another address. If the keystore's volume is gone, pass `--keystore-dir`.

**Test.** `TestReplacementOnTheSameHostKeepsTheConfiguration`. It was expected to fail until the fix. The finder's script and its control passed once each.

**A later change of `node.toml`** was still lost, because the successor's was built at `node init --replace`. That command now stores its flags and the file's digest in `replacement/config-source.json`.
If the digest differs, `node install` builds the configuration again, with the staged keystore directory. An edit of the staged file is then lost. `TestInstallKeepsASettingThatWasChangedAfterStaging` failed before.
A model that tested this moved the keystore directory after the staging, and the printed remedy put the successor back on the old volume.
Both commands now follow a staged keystore that has the request's member key. `TestInstallFollowsAKeystoreDirectoryThatWasMovedAfterStaging` failed before.
