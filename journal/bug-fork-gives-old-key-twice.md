# Open bug 5.7: a fork gives a key of an earlier release twice

A model found it by reading. Entries before format 3 assign a slot's key without a [tweak](key-binding.md), so two branches give one private key to two owners.
`TestBranchesOfFormat2GiveNoKeyToTwoOwners` is expected to fail. Nothing was built.

| attempt | result |
| --- | --- |
| Add the tweak to such entries. | It changes the public keys that earlier releases have returned. |
| Require 6 signatures for the first certificate in the current format, so that a corrupt leader cannot fork at the upgrade. | Whoever can fork then can fork a minute earlier under the old binary, where no new code runs. An upgrade with 2 dead members would halt the log for good, with its replace orders. A catch-up could not demand the 6, because a member may keep only the last certificate of a page. |

**Verdict.** Another model checked this argument. The bug ends for a group once each honest member has applied an entry of format 3 or later.
