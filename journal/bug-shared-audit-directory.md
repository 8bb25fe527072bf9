# Two nodes with one audit directory lose lines

A model found it on real processes. After a kill, node 7 had no line for 5 of 5 applied changes.

**Cause.** The cursor named no node, so the node with the shorter log took the other's index. Both also rotated one file.

**Fix.** The first node marks the directory as its own. Any other uses the subdirectory `node-I`, and logs a warning. Refusing the setting was rejected, because an upgrade would then stop nodes.

**Cost.** A tool that reads the shared directory must read the subdirectories too.

**Test.** `TestNodesOfTwoGroupsLoseNoLineInOneDirectory` was expected to fail until the fix, and now names each node.
The finder's script reads only the top file, and so still reports the bug. A copy that also reads the subdirectory passed once, with its control.

**A fault of the first fix,** which a model found: `.owner` was a dangling symbolic link, so `cp -rL` failed on every data directory.
It is now a regular file, put in place by a hard link, so a file system without hard links records no owner. `TestCopyThatFollowsLinksKeepsTheOwner` failed before that.
