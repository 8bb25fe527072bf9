# `restore-keys` writes no audit line per key

A model found it by reading. Another model confirmed and fixed it.

**How it showed.** `audit query --key` had no line for the return of a restored key. The order's line has only encoded data.

**Cause.** The restore added records without adding them to the entry's changes of keys.

**Fix.** Each record that a restore adds or names is such a change, with the event `restore_key`. The state and the rules of the log are unchanged.

**Cost.** The control plane derives one public key per restored key.

**Test.** `TestRestoreReportsEachKeyThatItAdds` failed before.
