# Random orders

`TestRandomOrdersUndoNothing` gives orders to 2 groups under 2 of 3 operators. They come from the original directory, from restored backups, and from each released binary.
Between a proposal and its submission it kills members, and in half of the steps another directory gives an order to exactly those.
It then follows the printed remedies until all nodes are `current`, and checks every name and every credential whose state a confirmed order decides.

| choice | reason |
| --- | --- |
| Real processes | The released binaries and the commands' checks do not run in the simulator. A seed therefore fixes the choices, but not the timing. |
| Seed 13 with 10 orders in CI | It has resolutions and a replacement, and took 30 to 40 s on 4 cores, or 96 s with the race detector. Seed 1 passed too, but took 62 s, because two submissions wait for their timeout of 20 s. |

Seeds 14 and 16 to 29 passed with 20 orders each, and found no bug in the product. The first two had failed because the test did not yet follow the remedy `fleet replace-ca`.

With `-order-fault pause` and `isolate`, seed 13 passed once each, in 4 minutes, because each command waits for the silent nodes. So CI has `TestRandomOrdersBesideSilentNodesUndoNothing` instead, with 3 orders in 40 s.

**Limits.** Its default fault is a killed process, and every node returns before a check. So it missed the [even split](bug-even-split-blocks-orders.md) and the [dropped CA](bug-resolution-drops-ca.md).

## Steps for every seed

Seed 13 revoked no credential and had no conflict between two current binaries, so it passed with product checks disabled. Every run now also has these steps:

- Release 51e2c67 gives orders from a backup that lacks a revocation.
- Three random members of each group get unconfirmed orders, and the others a revocation and an addition with a lower version. One operator revokes between a proposal and its submission.

| disabled in the product, one run each | failure of seed 13 |
| --- | --- |
| `CheckContinuity` | The nodes accept the order of 51e2c67. |
| `canSupersede` | A confirmed credential is gone. |
| The ancestors in `Includes` | A revoked credential signs. |
| The merge of one operator's revocations, with its check in `Supersedes` | A revoked credential signs. |

No disabled check was shown to change a name's key. The steps take about 10 s. Parallel checks save about 5 s, and the package now builds each release once instead of in each test.

## Without the released binaries

Binaries up to 6f5d503 are no longer supported, so their orders now come from the current one. Two of the next four runs failed, at a step that was unchanged.
`status` showed a new machine as `frozen`, because its peers still repeated the state of the replaced one, and the test followed the remedy and replaced it again.
The status now keeps a node's own state `rejoining`. Six runs passed after that.

## Rare procedures

The bugs of 82e9f125 were in combinations of rare procedures, which no test drew. `TestRandomProceduresLoseNoKey` runs them on the same fleet, in a random order, with random options, and with random orders from restored backups between their steps.
After each it follows the remedies, stops 3 random members of each group, and checks the names, a key of each group, and every credential.

| procedure | steps |
| --- | --- |
| `reversal` | A replacement beside 3 members without shard files, a checkpoint, `declare-shards-lost`, and the return of the former machine. |
| `withdrawal` | A forced replacement that waits for shares, and its withdrawal. |
| `backup` | Orders with `--root` from a backup that lacks a revocation, installed on a stopped fleet, some of whose members have lost their data. |
| `recovery` | 2 or 3 power cuts with `fleet recover`, the first possibly from the snapshots. The group must not sign before `resume-signing`. |
| `reserve` | 6 members within their disk reserve, an order, a cancellation, and the return, rejoin or replacement of the seventh. |

Each procedure keeps 4 intact shares by construction, so the test needs no model of which keys may be lost. The cost is that two procedures never overlap.
CI runs the first 2 procedures of seed 1, `recovery` and `reversal`. With the third, `backup`, a run took about 145 s, mostly waiting. `withdrawal` and `reserve` are slower still, so only `-procedures` selects them.

With the code of 82e9f125, seed 1 fails at the reversal after `declare-shards-lost`, `reserve` with seed 6 takes no order, and in `backup` with seed 20 a revoked credential signs. That needed at least 4 orders: with fewer, their version was too low for the nodes.
Other seeds found two bugs in the refusal of outdated terms: a [refused CA](bug-refused-ca-blocks-install.md), and a [member without a log](bug-wiped-member-keeps-refused-term.md).
