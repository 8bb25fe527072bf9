# Leaks in the exchange

A model review of 5de5922 rebuilt private keys and destroyed shards within the threat model. A second model reviewed the designs below before they were built.

## Offers that never healed

A member offers one update key per epoch and revision, because an earlier attempt may still commit. A key generation always had revision 0, so an offer from a failed
attempt stayed valid for good, and one for a refresh until that refresh. Four copies, each healed before the next, gave every key of the new shard.

| option | result |
| --- | --- |
| A new offer in each attempt | Rejected earlier: a leader could commit a record whose offers are erased. |
| An offer expires by the member's clock | The log cannot check it, with the same consequence. |
| The member binds its offer to its own member key | Needs no log rule, but a new row, a migration, and a check in each round. |
| The revision includes the roster version and the incarnations | Chosen. The vault is unchanged. |

An offer now ends with the next rotation of any member, at the latest with its own member key. The leader holds a rotation until the running exchange has its record, and logs
both in one entry, so rotations void none of its exchanges. Rejoins count because a leader could withhold a record until 3 participants had lost their disks, and with them
their offers. That replaced the leader's own check for this case.

**Standing keys.** A leader could omit a live member from one refresh of each shard without an alert. A copy of that member opens the record, and so counted for two cycles.
Such a refresh is now repeated after 10 s, when the exclusion of a suspect has ended. After 30 s the followers raise `member_omitted` and elect another leader.
Recording the participants in the state was the alternative. It would also repeat every refresh that a returning member missed, at 8 times the even pace.

The first version observed only members that were `current`, while the observer did not lag. A leader controls both: it sends a second entry with the record, ignores a `Repaired`, or claims
a longer log in its heartbeats. The simulator's thief found the last of these, and that a member with changing boot IDs could stop all rotations in a group of 4 without an alert. Now the supervision
of omissions and rotations uses only the time of connection and what each member says of itself. A member also raises the alert for its own old key, with or without a quorum.

## A rogue commitment

An absent member's next update key was `K + sum(C)`. With 4 participants, 2 of them alone sign one `C`, and chose `A - K - the others`.

| option | cost per record and member |
| --- | --- |
| A proof of knowledge per commitment | 21 proofs, each 2 multiplications to verify, and 1.3 kB |
| `h*K + sum(C)`, with `h` hashed from `K` and the commitments | Chosen: 1 multiplication per absent member, and no bytes |

A participant signs all its own commitments, so its key needs no coefficient. The private side is a double-and-add over the public `h`, which needs no new arithmetic.
A forged commitment still costs the absent member a repair. Records of formats 1 and 2 keep the old rule, and have no effect once the log has format 3.

The other sums of public values: the public shares of a key generation are fixed by 7 checksums, FROST's nonces have binding factors, ECDSA's nonces
are committed first, and BIP-32 and Taproot tweaks are hashed from the key. Repair's ephemeral keys are signed and never added.

## Too few participants

With 4 participants, 2 corrupt ones left the absent members without a seed. One corrupt leader did the same by ignoring 3 members' `Repaired`. With 5, every seed has an
honest holder. The log cannot know who is reachable, so each participant decides, before it deals and before it seals.

The first design required 5 while 5 live members hold the shard. The review broke it: two corrupt participants claim to lack the shard, and the count falls to 4.
The rule is now that a plan of 4 omits no live holder. A member that returned in the last 10 s does not count, or 3 members in a restart loop would stop the refresh.
The price: while exactly 5 are live, one of them can stall the refresh, with an alert. Requiring every live member would give that veto to each member of a healthy group.

## Grinding

Seat 3 as the leader obtained the public shares of seats 0 to 2, and then tried contributions to the seed that they lack. A round of commitments would fix that for one more round trip.
Instead every seed now hashes the digests of all deals, 224 bytes per request. Each seed has an honest holder whose ciphertexts fix it, and any two members sign a common commitment.
A member can still abort after it has seen the keys, which costs it one attempt of all 7 per trial.

## Staying on an earlier log format

The highest format in the log selects the rules, so a leader could have kept proposing format 2 after an upgrade. Refusing such entries would halt a group that was upgraded with one in flight, and their
terms prove nothing. A time limit or a budget of entries can halt it too. So a member signs an entry of an earlier format only once a current one is committed after it, and a new leader appends that at once.
A corrupt leader gets one batch of old entries, and no seal, because members take no invitation until then. Certified pages need no signature, so catch-up is unchanged.
The review found that Raft's empty entries must be skipped in that check.
