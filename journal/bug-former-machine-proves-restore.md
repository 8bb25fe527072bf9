# A replaced machine's answer proved a restored member

A model that did not write the code found it on real processes. Nodes 0 to 2 were cut off, node 0 was replaced, and node 3 stopped. The new node 0 and nodes 4 to 6 acknowledged a key.
Node 4 was restored from before the replacement, and got answers from the former node 0, nodes 1 and 2, and then node 3. Nodes 1 to 4 forked the log, and the key got a final `key_not_found`.

**Cause.** The restart check authorized an answer only when it arrived, and kept it after node 3 had reported the replacement.

**Fix.** The check discards a seat's answer when the seat's replacement serial changes in the topology or the log. Four of the 6 other machines committed the replacement,
so one of them is among any sufficient answers, and its message counts only once its topology is adopted. Another model reviewed this before it was built.
By reading, Raft's votes, acknowledgements, reports and attestations do not have this mistake.

**Test.** `TestAnswerOfAFormerMachineProvesNoRestoredMember` fails without the fix. The finder's script passes with it.

**Cost.** One more query after an order. A member that learns of a replacement waits as if it had known of it from the start.

**A refuted lead.** A withdrawn replacement that is uncertified at its only answering holder changes neither serial. But the former machine's answer misleads only if a successor has acknowledged something.
The last successor that joined did so by a snapshot that 4 other members signed after its certified replacement. At most 3 are silent or restored, so one of them answers with that certificate.
Its answer counts only once the asker has applied its log, which changes the serial. A second model checked this. It does not cover an abandonment, which is no proof.
`TestWithdrawnReplacementHidesNoRestore` tests both steps, and passed without a change of the product.
