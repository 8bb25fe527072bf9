# The reproduction scripts on the redesigned code

Models that did not write the code had made 121 scripts for the bugs of 6f5d503 and 9fe3d9d. Each ran once against ad3d212d, mostly several at a time on 2 to 5 cores.
Their runner printed, summed over its batches: **93 pass, 10 show their bug, 18 have a harness error.**

| class of the 28 | count | afterwards |
| --- | --- | --- |
| A product bug | 3 | Two bugs, both fixed. The 3 scripts pass. |
| A known limit | 5 | Unchanged. |
| Needs a command, flag or internal name that is gone | 19 | 18 adapted copies pass, and 1 shows a known limit. |
| Starved cores | 1 | Passes on quiet cores. |

## Product bugs

| script | bug | test that fails without the fix |
| --- | --- | --- |
| `raised_limit_readmits_expired_node` | An order that lengthened the tick period [readmitted a member](admission-by-evidence.md#wrong-guesses) that had expired up to 30 s before. | `TestLongerTickPeriodEndsNoExpiry` |
| `old_operator_binary_moves_home_groups`, `restart_beside_stopped_old_group` | Just after an upgrade from 51e2c67, `fleet checkpoint` was refused, because only the first tick reserves the root's group key. That was so in 3 of 7 runs, and in neither of the 2 on quiet cores. The command now waits, and 6 of 6 runs pass beside each other. Another order in that second is still refused, and can be repeated. | `TestCheckpointWaitsForTheGroupKeyOfTheRoot` |

## Known limits

Each is in [security.md](../docs/security.md) or the [known issues](../docs/known-issues.md).

| script | limit |
| --- | --- |
| `creation_with_wrong_owner_locks_key` | A creation needs no signature of its owners. |
| `labels_need_first_group` | A name needs its home group. |
| `declare_intact_signs_against_changes` | A false `declare-intact` signs against changes. |
| `request_id_reuse_is_no_conflict` | The request ID of a change holds in one group. Its two other checks pass. |
| `unnoticed_restore_forks_log` | A memory snapshot forks the log. So does its case `four_disks`; `witness_directory` passes. |

`full_group_is_not_skipped` got `no_capacity` once and `no_quorum` 6 times in 320 creations, with 14 nodes beside 3 other clusters on 2 cores. Alone on 5 cores it passed. [Key generation falls behind](../docs/known-issues.md) on starved cores.

## Adapted copies

They keep the faults and the checks.

| change | scripts | result |
| --- | --- | --- |
| `fleet recover` for `adopt-state`, with `--from-snapshots` and `resume-signing` where it asks for them | `agent-keeps-abandoned-roster`, `adoption_completes_cancelled_deletion`, `lost_checkpoint_blocks_replacement`, `lost_logs_stop_key_generation`, `lost_logs_leave_intact_shares_unusable` | Pass, also the last one's case `rotation`. Its case `all_logs` loses a key that was created a moment before the loss of all logs, which is a known limit. With 5 s between them it passes. |
| The same | `recovery_order_undoes_changes` | **Known limits.** After the loss of 4 logs, the last creation is undone; with 5 s before the loss, nothing is. In the case `replace`, the order undoes every change. |
| `fleet recover` for `--abandon-log`; `restore-keys` on a whole data directory, and `key enable` | `restored_member_behind_compaction_blocks_group`, `deletion_before_import_erases_other_key`, `import_fails_without_admin`, `import_omits_label_of_existing_key`, `import_omits_labels_of_other_groups`, `revocation_drops_key_import`, `import_omits_routes_to_other_groups`, `import_gives_one_key_to_two_labels` | Pass. The last one gets the documented `conflict`. `deletion_before_import_erases_other_key` has the sequence of a known limit, so its one pass does not show that limit to be gone. |
| Three names in the test build of a corrupt member | `invalid_probe_crashes_nodes`, `oversized_page_blocks_catch_up`, `padding_entries_stop_signing`, `slow_snapshot_blocks_rejoin`, `unfinished_repair_leaks_old_share` | Pass. That the member still deviates as intended was shown only for the last. |

## Variants, and the cases without a script

| bug or script | result |
| --- | --- |
| 1.2, 1.4, 1.10, 1.11: `wiped_expired_member_rejoins`, `replaced_logs_drop_shard_files`, `deleted_key_is_not_erased`, `expired-certificates-report-ready` | All 11 variants pass. |
| 1.1 | The library test passes, and a node survived 59,770 such requests. |
| 1.3, 1.8, seed 920836 of 1.13 | Pass. That seed now draws other faults. |
| 1.4 under the unit's mounts | An adapted copy passes: the node restarts from its rescue copy, also as the fourth signer. |
| 1.9 | The two library tests still fail, because they give no `fleet recover`. `log_halted` is raised, and `TestRecoveryOrderEndsASplitCommit` has the sequence with that order. |
| 3.2 to 3.7 | Pass in 3 of 3 runs. 3.2 also passes once through a member, and once with ECDSA. Beside busy processes, the program of 3.7 uses all processors from its first second. |
| 3.8 | A log of 200 MiB locks 11 to 24 MiB, against 518 at 9fe3d9d. |
| 6 variants of the scripts on storage and absence | Pass. One needed a copy that accepts the exit code of `key refresh`, which now reports the members that it has not healed. |

The controls were not run.

## Bug 3.12

It has no script, and **was not run on the 32 cores of its report.** `bench` sent 80% ECDSA to 40 keys of 28 nodes, with a Zipf exponent of 1.2: 500/s, a burst of 20 s, and 500/s for 10 s. No signature was invalid.

| cores, with the generator | burst | nodes down | refused |
| --- | --- | --- | --- |
| 9 | 1,400/s, the report's rate per core | 1; 5; 5 | 0 of 37,400 in each |
| 11 | 4,900/s | 1; 5; 5 | 17%; 29%; 13% |
| 9 | 4,900/s | 5 | 26%, the last in the second in which the burst ended |

At 1.9 to 2.5 ms of the nodes' CPU time per signature, 4,900/s need 9 to 12 cores, and the nodes had 7 or 8. Each refusal was `overloaded`, and of ECDSA. Only the last run recorded when they ended.

## The scripts for the bugs of 82e9f125

The 62 scripts on lost keys, undone orders, halted logs, wrong answers and the smaller bugs ran once against e620a59b, 5 at a time on 8 shared cores: **59 pass, 1 shows its bug, and 2 have a harness error.**
The scripts on collapses at the limits were not part of that run.

| script | result | adapted copy |
| --- | --- | --- |
| `postdated_session_certificate.py` | The [bug](bug-session-lifetime.md) is open. | |
| `old_backup_with_root_flag_drops_group.py` | The nodes refuse the backup's topology, so the moved members have no quorum, and its `key list` fails. | If `fleet push` says "repeat those orders", it repeats the moves while the nodes run, installs them, and pushes. It passes with its control. |
| `kms_alias_cache_ignores_namespace.py` | It requires the default namespace to follow the credential, which was the bug. | It expects the key of `staging`, or a denial, from both `FindKey` and KMS. It passes with its control. |

`old_backup_with_root_flag_undoes_revocation.py` passes only because signing has no quorum after that refusal. A copy with the same repetition passes too.

### The collapses at the limits

These 11 scripts ran 3 times each against 9ea939f1, on 2 to 8 cores that other tests shared: **31 runs pass, none shows its bug, and 2 have a harness error.**

Both errors are of `waiting_node_refuses_changes.py`, before its first request. It requires the 3 upgraded nodes to be `current`, and they stay `catching_up` if they stopped a few entries behind the others.
82e9f125 had that error in 1 of 6 runs, and showed the bug in the other 5. A model tester completed the upgrade from that state twice.
