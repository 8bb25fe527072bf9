# A reversal enrolled an erased member key

A model tester found this with real processes.

**How it showed.** The former machine rotated its key while its replacement awaited approvals, and a checkpoint followed. The reversal then froze that machine, and 4 intact shares signed nothing.

**Cause.** A checkpoint deletes the roster links before it, and `FetchFormerKey` then took the key of the proposal's roster as proven.

**Fix.** From log format 6, the state keeps the key that each of a seat's last 8 replacements removed, and the command believes 4 members. The links remain the second source, except across a key recovery,
whose roster may lack rotations. With neither, the command asks for `--member-key`, which also corrects an earlier reversal.
Recording the key in the manifest was rejected: a restored or second directory would lack it.

**Cost.** About 40 bytes per replacement in the state and in each receipt. A replacement of format 5 that a checkpoint includes needs the flag.

**Tests.** `TestReversalAfterACheckpointEnrollsTheLastMemberKey` and `TestStateKeepsTheLastKeysOfReplacedMachines`.
