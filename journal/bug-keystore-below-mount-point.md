# A node recreated its keystore below an empty mount point

A model tester found this on real processes. A keystore volume failed, the node was stopped, and it started while the volume was not mounted.
It restored its member key from the rescue copy onto the parent volume, and rotated it there. With the volume mounted again it needed a replacement, and the hidden keystore kept live keys.

**Cause.** An absent keystore counted as a removed one.

**Fix.** The rescue copy names the keystore's directory and its mount point. If that directory has fallen back to the volume above, the node exits and writes nothing.
Any volume at the mount point is accepted, so a replaced disk needs no further step.

**Rejected.** Recording whether the cause was EIO misses a lazy unmount. A file system's ID changes with the device number on XFS, and would refuse a new disk.

**Bind mounts.** The first fix compared only device numbers, so it missed a bind mount within one file system. Counting every mount would refuse a start outside systemd's sandbox, which mounts each writable directory on itself.
A mount now counts if it shows another directory than its parent has at that name, by the roots in `/proc/self/mountinfo`. That needs the mount IDs of Linux 5.8, and the library `moby/sys/mountinfo`.
Comparing inode numbers instead would refuse a sandboxed directory that was removed and created again.

**Cost.** One more small file in a rescue copy. Copies of earlier releases lack it, and are restored as before.

**Tests.** `TestRescueCopyIsNotRestoredBelowAnEmptyMountPoint` and `TestRescueCopyIsNotRestoredBelowAMissingBindMount` failed before their fixes. `TestRescueCopyIsRestoredOutsideTheSandbox` covers the exception.
