# A new CA file made the agent forget its topology

A model tester found it on real processes. An agent had followed 7 changes of address and `replace-ca`. With the new `ca.crt` in its profile and after a restart, each request got `no_quorum`.

**Cause.** The state file is named by a hash of the CA file and the operator key.

**Fix.** Without a file of that name, the agent takes the newest stored topology that its operator key verifies and that trusts the profile's first CA.
A name by the cluster's ID would not work for a profile with only seeds, which lacks that ID.

**Test.** `TestStoredTopologyOutlastsANewCertificateFile` failed before.
