# Bug 1.6: `node install` erases a keystore too early

A model found it on real processes. The guard looked for the former node only in the default directories, but the erasure used the configured ones.
Without a lock, a second run could also erase the new keystore. The guard now covers the configured directories, and the command holds a lock, which is its only cost.

The stores in a configured data directory are erased or archived with the keystore, if their identity file names this node. Other files there stay.

Another model found that, on the former machine, the command advised removing a node whose replacement was unconfirmed. It now says that the node keeps its shares.

The tests are in `provision/erase_test.go`, and fail without each of these four changes. The three scripts and their controls pass.
