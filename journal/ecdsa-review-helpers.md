# Two model reviews of the VOLEs from helpers

Neither is an audit, and neither reviewer wrote the code. **Neither broke the argument of `docs/ecdsa.md`.** The second found no leak, no reuse of a secret and no
wrong signature. It found six faults of availability; with three of them, one corrupt member stopped all ECDSA in its group. All six are fixed.

## First review: the argument, before the code

Tried without success: 3 helpers' seeds with a later copy of either half; stale endpoints, and stale helpers with old rosters; a paused party; replayed offers;
a corrupt R that repeats its ID and pair seed; inconsistent seeds with 0 to 2 corrupt helpers; errors that cancel across pairs.

| finding | as built |
| --- | --- |
| The argument rests on the threat model's window, and on a paused party counting from its departure. The 1 s must be a timer. | Both are stated. A timer erases, and each message checks the deadline again. |
| A VOLE from OT needs the generation of its setup, not of its extension. | A batch refers to its exchange's tag. |
| `ctx` must contain the group. | It does. |
| A pause must also erase the VOLEs that tokens name, and only authorized members may pause. | A poisoning helper costs one attempt. |
| R must take the source from its own record, and name a sender from OT in a mixed signature. | `Pair.IsAssisted`. |
| Refuse an ECDH result of small order. | The library's X25519 does. |
| Erase the VOLEs of a seat that is replaced, frozen or expired. | At the next session or sweep. |

## Second review: the code at 26601b5

It also read the reordering of OT messages (bf5c069) and the reserve outside the heap (dd1df37), which landed meanwhile.

### Faults

Each test failed before its fix. Those of 1 to 5 are in `volepool/denial_test.go`.

| # | attack | effect | fix |
| --- | --- | --- | --- |
| 1 | A helper replies to R from seeds of its own, and does not answer S, or answers and disconnects. | R finished batches that S lacked, and counted each as a success. No check failed, so R never changed to OT. Requests that needed a new VOLE were refused. | S answers R after its 5 helpers, which adds no message delay. An end from S is a failed batch. |
| 2 | A corrupt R sends offers at the allowed rate. | Each honest S sent as many to the helpers, and so exhausted its own limit at all of them. Its OT setups shared that limit. Requests were refused. | One limit per author and partner, of 64 per second. |
| 3 | A peer sends a new incarnation in each message. | Each honest R started a batch per message, with the same effect. | R starts at most 32 batches per peer and second. |
| 4 | None: S applies a refresh after R has made a reserve with it. | Each batch that was too old cost an attempt. With 39 of them and 4 members up, 5 of 5 requests were refused. | S lists all such exchanges in one message. |
| 5 | A coordinator starts about 30,000 sessions at R only. The test erases R's halves instead. | Their VOLEs displaced the reserve at S, and each batch that R still held cost an attempt. The request was refused. | S reports what it erases, as R did. |
| 6 | A peer sends OT requests or invalid answers faster than they are handled. | A `Serializer` kept its worker while it had tasks, also in 5de5922, so a few could hold all workers. Shown on the scheduler alone (`TestBusySerializerLetsOtherTasksUseItsWorker`). | It yields after 16 tasks. |

The first fix of fault 1 was incomplete: R handled the end on its reader, and a queued answer then finished the batch. R now ends the batch at once.
Faults 1, 4 and 5 are of one kind: R believed in VOLEs that S could not use, and learned of it one attempt at a time. In 2 and 3, a limit counted an honest member's reactions to a corrupt one.

The table of secrets gave 1 s for a batch's keys. The copies inside X25519 and AES last until the next garbage collection, which Go forces every 2 minutes. That is inside the window's slack of 20 minutes, and the table now says so.

### The tests of the rules

Each rule has a test whose attack succeeds without it; that of rule 9 only counts answers. But those tests give the attacker a copy of a party, or edit a record, so they say little about the derivations.
Of 20 mutations of the code, 10 passed them. A mutation of `assisted` ran against that package's tests, and one of `volepool` against its tests of rules, epochs, tokens and erasure.

| mutations that passed | now caught by |
| --- | --- |
| a channel key without the shared secret | `TestRecordedOfferAndAnswerGiveNoChannelKey` |
| one GCM key for seeds and reply; a public mask; zero seeds; equal seeds; no α; no β; no purpose in the PRF | `TestNoSeedMaskOffsetOrKeyStreamIsZeroOrRepeated` |
| a batch tagged at its end | `TestRule2BatchThatSpansARefreshDoesNotServeItsEpoch` |
| a used half that stays in its batch | `TestRule7UsedVOLELeavesNoCopyInItsBatch` |

### What held

By reading, unless a figure is given.

| attack | why it fails |
| --- | --- |
| A copied or reflected ephemeral key, as in repair | K hashes both seats in their roles and both keys, the answerer's key is new, and a copier cannot confirm. |
| A repeated ID, offer or pair seed | Each honest party draws new keys and seeds, and accepts one message per seat and kind. A corrupt R repeats only values that it knows. |
| A reply that is not below q | `MultiplyAdd` reduces any input, so it is an additive error. |
| A batch or setup that outlives a refresh, which the first review had not seen | Its tag precedes its secrets and only decreases. Each endpoint marks a setup when a lease takes its VOLE, and erases it at that shard's refresh. A shard without ECDSA keys gets its generation too. |
| A token that only one endpoint redeems, and a later copy of the other half | That half is a corrupt peer's view, and no partial was released. |
| Gadget seeds in a third message | R draws them after check 3, S takes each once, and k hashes them with the pair's key. |
| A failed check that is not counted | It counts even after the exchange has ended, and when its message had been reordered. A restart allows 4 more. |
| Framing | Check 5 precedes checks 6 and 7, and only R's own record gives the source. |
| A helper that delays its replies by 90, 240, 300, 900 or 997 ms after a refresh | None of 200 requests failed in any run. The slowest took 289 ms. |
| 500 pause messages per second and member | None of 100 requests failed. |

No branch or index in `assisted` depends on a secret, and no error contains one. The concurrent test of `volepool` passes under the race detector.

### What remains, and what was not examined

- One member can force OT, and can erase the reserve with one pause message. That is the design.
  A later attempt let the message erase only the VOLEs with its author. The known issue's assertion then held, but `TestRule8CorruptHelperFramesNobody` failed: the second attempt had 9 uses of OT, not 12, so honest pairs kept VOLEs from a corrupt helper.
  It also gains nothing, because that helper gets the same pause from honest members with one wrong reply. A fix needs replies that name their faulty author.
- A peer's OT requests and invalid answers have no rate limit. They now get their turn on the workers, and no more. No limit was tried: it must admit an honest pair's 3,100 per second, and a coordinator can cause that demand.
- Not examined: the internals of `softspoken`, `baseot` and `blocks`; timing, by measurement; heap images of a release build; floods on real sockets; the simulator's thief.
  The attacks that were run had one corrupt member, not three. No fuzzing was added. The argument has no formal proof.
