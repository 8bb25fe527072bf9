# A node recreated its keystore below an empty mount point

A model tester found this on real processes. A keystore volume failed, the node was stopped, and it started while the volume was not mounted.
It restored its member key from the rescue copy onto the parent volume, and rotated it there. With the volume mounted again it needed a replacement, and the hidden keystore kept live keys.

**Cause.** An absent keystore counted as a removed one.

**Fix.** The rescue copy names the keystore's directory and its mount point. If that directory has fallen back to the volume above, the node exits and writes nothing.
Any volume at the mount point is accepted, so a replaced disk needs no further step.

**Rejected.** Recording whether the cause was EIO misses a lazy unmount. A file system's ID changes with the device number on XFS, and would refuse a new disk.
Mount points are found by device number, so a bind mount within one file system is not recognized. Counting those would make the result depend on systemd's sandbox.

**Cost.** One more small file in a rescue copy. Copies of earlier releases lack it, and are restored as before.

**Test.** `TestRescueCopyIsNotRestoredBelowAnEmptyMountPoint`.
