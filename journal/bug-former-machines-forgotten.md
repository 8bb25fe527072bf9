# The operator's tools forgot a seat's former machine

A model that tested the reversal of replacements found these on real processes. Each test failed without its fix, and the finder's scripts pass.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On a host with 2 nodes, `node install` renewed nothing, and advised removing a node with the fourth share. | It knew a former machine only until the confirmation. | It leaves each former machine alone, and says how long to keep it. | `TestFormerMachineBlocksNoRenewalOnItsHost` |
| A restored directory and `fleet checkpoint`, in either order, prevented a reversal. | The directory recorded the machine and the order's roster only while the order looked pending. | It always records them. | `TestBackupKeepsTheFormerMachineAcrossACheckpoint` |
| After a reversal, the remedy for a lost TLS key froze the seat. | The reversal overwrote the member key that identifies the machine's requests. | The manifest keeps `first_member_key`. | `TestReturnedMachineGetsANewTLSKey` |
| `node init --replace` returned the displaced machine's request. | It made new keys only after a withdrawal. | It does so for each former machine. | `TestKeysOfAReversedReplacementAreNotStagedAgain` |
| Repeating `node init --replace` without `--keystore-dir` overwrote the enrolled request. | It looked for the keystore in the default directory. | It reads the staged configuration. | `TestRepeatedStagingKeepsTheKeystoreDirectory` |

**Cost.** One more field in manifest format 2.

`node install` also undid a later change of `node.toml`. That has [its own fix](bug-replacement-resets-configuration.md).

**A second tester's finds.** With a directory from before a reversal, the first fix took the present machine for a former one, and its request could not be recorded.
A machine is now former only if the manifest enrolls another, and `node replace` records one that is `current` under the newest topology.
A directory from before two replacements also enrolled the obsolete key of the machine in between. It now refuses a request that is older than the order at which it recorded the present one.
`TestBackupFromBeforeAReversalTakesThePresentMachineForNoFormerOne` and `TestBackupEnrollsNoMachineThatHeldTheSeatSinceItWasMade` failed without these fixes. Only the finder's script covers the command's check.
