# An overwritten log file deadlocked a node

A model tester found this on real processes, by writing an earlier copy of the log files in place while the node ran. In 3 of 195 trials the node stayed `stalled`, and blamed its disk.

**Cause.** bbolt can panic in a rollback, and then keeps its writer's mutex. The store recovered from the panic, and `Close` waited for that mutex for good. Only a panic in `Begin` marked the store as abandoned.

**Fix.** Both calls go through one function that marks it. The memory map of such a store stays until the process ends. The check of the transaction ID now also refuses most earlier copies before a write.

**Test.** `TestStoreClosesAfterAPanicInARollback`. It provokes another panic of the same call, because the original needs a particular interleaving.

**Open.** The tester's trials began with a data directory that `cp` copied back file by file. The node resumes once its keystore and its identity file exist, and `cp` may then overwrite newer files.
The node detects that like any damage or restore, but if it happens on 4 members at once, the group needs `fleet recover`. No node can tell that a copy is unfinished; stop it before you copy its files.
