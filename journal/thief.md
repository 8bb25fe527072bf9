# A thief in the random seeds

**Problem.** A model review of 5de5922 rebuilt private keys in three ways that the threat model allows. Every test of theft was scripted, so each
tested only an attack that its author had thought of, and no random seed had a corrupt member.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Does the thief know a key? | Interpolate every 4 known shares, as the scripted tests did. Or solve the linear system. | The system. Interpolation misses a key that follows from partial seeds, or from repairs with impersonated helpers. A refresh keeps the value at 0, so one pass over the epochs suffices, which eliminates each unknown seed. The thief computes the key and compares it with the public key, so the algebra cannot raise a false alarm. |
| What is a copy of memory? | A list of fields. Or every value of a secret's type that reflection reaches from the member. | Reflection: a secret that is left in a new field is found without a change to the test. It sees no garbage and no secret of a plain byte type. |
| What is a corrupt member? | A second implementation. Or the real code, whose traffic the thief alters. | The real code. The thief cannot alter what a leader sends to itself, so a leader's own seal and its entries are honest. After a rogue commitment it writes the signers' shard files itself. |
| Which keys does it try? | Each key on each ciphertext, at 0.1 ms per pair. Or the key that the plan names. | The named key in the seeds, and all keys in the scripted tests. |
| Which seeds? | Convert some. Or add a run. | Added before the usual run of 1 seed in 20, whose history stays the same. A thief's run costs 3.3 to 3.5 s of CPU, so the mean seed gains 0.17 s. |

**The window.** A copy counts for one interval of 90 s, the shortest at which member keys have their short lifetime. The members' alerts have margins of 10 to 30 s,
which only a long interval has room for. So the window's clock also stops while a shard is older than 80% of the interval, or a new member key has waited for 1.5 s,
and a separate check requires an alert within 40 s of such a stall. Neither limit comes from the code under test. The first proposal, to measure a key's age, would have
let a long lifetime excuse itself. A member that a leader omits, or that needs repair because of a deviation, is not absent.

**Strategies.** With independent choices, 300 runs on the old code found the leak in key generation twice. With four strategies, the takeover was found once in 120 runs:
the thief's second rogue commitment undid its first, and its own wrong ciphertexts hid the seeds from it. A strategy fixes how many members are corrupt, whether the leader is, and the first fault.
Seats, times, deviations and further faults stay random. The weights were tuned until each planted bug was found, so unknown attacks have lower rates.

## Results

On the protocol of 5de5922, 49 of 100 runs failed. By their traces:

| runs | violation | first seed |
| --- | --- | --- |
| 30 | A scheduled refresh did not heal: a repair with an old member key, an early offer, or an omitted member | 208 |
| 10 | The offers for a key generation | 328 |
| 5 | The takeover of an absent member's update key | 288 |
| 4 | One corrupt leader left 3 honest holders | 268 |

Each planted bug, with the first seed that `scripts/check-planted-bugs.sh` reported at 3abe832. Any change of the protocol moves them.

| patch | seed | patch | seed |
| --- | --- | --- | --- |
| `keep-keygen-offer` | 28 | `accept-four-participants` | 208 |
| `accept-rogue-commitment` | 768 | `cancel-repair-masks` | 128 |
| `keep-member-key` | 108 | `skip-generation-tag` | 68 |
| `accept-omitted-member` | 348 | `keep-channel-keys` | 68 |

A patch fails 4 to 23% of the thief's runs, in samples of 30 to 100. Without a patch, about 1,330 runs passed at c32f1b1, and about 180 at 3abe832, which adds ECDSA and the reflected repair key.

**ECDSA.** A quarter of the runs sign with it. A key would need all 6 VOLEs of each of 4 signers, which is too rare to test, so the check is the argument's own claim: a stolen VOLE
unmasks a signer only in an epoch whose share the thief has anyway. An unerased object that is no longer reachable is still in a copy of memory, so the simulator notes a sample of
them while they are. In 25 runs with ECDSA, 8 derived a VOLE that was in use from channel keys and recorded traffic, each time one of an epoch that the thief had.

It also takes every party of a batch (seeds, channel keys, R's one-time key) and both halves of each OT setup, and replays a setup on the recorded traffic, with the product's own code and chosen randomness.
A sender's setup gives `a`, and a receiver's χ, also of VOLEs that were used before the copy. Of 24 runs with ECDSA, 11 derived a used VOLE from a setup and 10 from a batch, all in epochs that the thief had; a run took 8.5 s of CPU time on a busy host.
Without the erasure of the sender's setup, the receiver's setup or the channel keys, seed 88 fails. Without that of the seeds, seed 1268 does, because they also need a corrupt R. The receiver's patch is not kept, to save CI time.

**New findings.** Both let one corrupt member extend a copy without an alert, because the alert depended on peers' claims. They failed 8 of 200 runs.
A member now raises it for its own overdue key, with or without a quorum, and omissions no longer depend on a claimed lag.

- Its heartbeats claim a longer log, and a short silence resets the count of failed fetches. Each honest member then believed that it lagged, and supervised nobody.
  As leader it ignored rotations for good, or omitted the copied members from every refresh, which gave the keys.
- With 3 members down it claims a restart every 5 s. No leader was elected, and all member keys aged until `refresh_overdue`.

**Errors of the model.** A copy in the first 15 s after the group's start outlived its window, because a member that has just started may be omitted; the theft now begins later.
A signer of a rogue commitment reported its missing shard before the checker had the record.

**Not covered.** A later model review found three more leaks that this thief had missed. It now reflects a helper's key in a repair; a repair across a forked log and replayed
rotations have only scripted tests. It takes no unfinished base OT, and impersonates nobody in the signing plane.
A corrupt member's Raft messages and certificate votes are only withheld, never forged; `scenario/leader_test.go` forges them. Grinding of public keys is no leak, and has its own test.
