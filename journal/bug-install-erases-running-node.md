# `node install` erases a running node

A model found it on real processes. It renamed a running node's keystore, replaced the node on the same host, and ran `node install`. The command erased the data directory under the running process. No key was harmed.

**Cause.** The command recognized a running node only by the locks of its stores. A node whose keystore was renamed has closed them, and the renamed file's lock is no longer at the path.

**Fix.** A node locks its TLS key file until it exits, and `node install` tests that lock before it archives or erases anything. The directories were no option, because the node locks them itself to write files back.
A node of an earlier release, or a process that started before its predecessor had exited, has only the stores' locks.

**Tests.** `TestNodeLocksItsTLSKeyUntilItExits` and `TestInstallRefusesARunningNodeWhoseKeystoreWasRenamed`. The finder's script passes. The fix costs one descriptor.
