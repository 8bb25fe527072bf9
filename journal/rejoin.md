# How a member with an empty or old disk returns

## Problem

Raft assumes that a voter remembers its votes and acknowledgements. A wiped member that simply votes
again can elect a second leader in one term, or a leader that lacks a committed refresh. Members have
erased their old shares by then, so a lost refresh can be a lost key.

## Options

| option | verdict |
| --- | --- |
| Vote again at once | Unsafe, as above. |
| A new Raft ID per incarnation: learner, then a joint-consensus swap | The original design. Membership changes must apply at Raft commit, while all else waits for a certificate; the design study deadlocked elections when they waited. That is a second, uncertified state machine, with its own snapshot and catch-up rules. |
| Fixed IDs, and a rejoin entry that the others commit without the member | Chosen. There is no configuration change and no Raft snapshot. |

The second option was not built, so there are no numbers against it. Neither lies on the signing path.

## Why a fixed ID is safe

Member W is wiped. Its rejoin entry `j` carries a nonce drawn after the wipe, and is committed in term `t`
by a set Q of 4 of the other 6. W then starts from the certified log through `j`.

- **Old votes.** A candidate that received W's old vote began its campaign before the wipe, so its log
  lacks `j`. It needs 3 more votes out of 6, so one from Q. That member either voted before it accepted
  `j`, and then refused the leader of `t`, or has `j` and refuses the candidate.
- **Old acknowledgements.** The leader of `t` remembers an index below `j` for W, and W holds that
  prefix again. While W is away, every quorum is 4 of the other 6, which meets the 3 remaining copies of any committed entry.
- **A replaced machine that still runs.** Its messages must be dead for everyone who holds the replace
  order in the log, applied or not. Every message carries the sender's topology version, and a member
  ignores messages from a newer topology than its own. So whoever holds the entry also holds the order.

A first idea for the last case was to let the new machine wait until 4 peers had applied the order. It fails:
a candidate that has not applied it can combine a vote that one of the 4 gave earlier with a late vote of the old machine.

## The snapshot

Asking peers for the hash of their state does not work, because they are at different indexes. A hash in
every certificate would cost a state encoding per entry. Instead each member encodes its state when it
applies the rejoin entry, and signs that hash with the nonce. The member also copies the retained log,
backwards along the running hash. Otherwise a series of wipes would remove the updates that an absent member needs.

## The restart check

[start-up-rule.md](start-up-rule.md) has the present conditions for passing it.

A data directory that is restored together with its keystore shows no trace. The design had peers report
the highest write counter that they had seen, and had the member refuse to vote for a log behind that
of a peer that answers at that moment.

- The counter claims were dropped. The check must be safe even when the one peer that saw the higher counter is not
  among those that answer, so the claims add no guarantee. They also gave a corrupt peer something to lie about.
- The member adopts the most recent log among the answers, with its entries, as if that leader had sent
  them. This needs no notion of "answering now", and a dead peer's tail cannot block elections, since the
  member then has that tail itself.
- If adoption replaces entries, the member also raises the term. Otherwise the leader's remembered index
  would let a heartbeat commit the wrong entries.

## Fewer than 4 logs

A rejoin needs 4 voters. With `log.db` deleted on 4 members, all 7 shares were intact and no key could ever sign again.

| option | verdict |
| --- | --- |
| Adopt a peer's log automatically | The lost logs may hold acknowledged changes that the survivors lack, and nothing shows it (P8). |
| Copy a survivor's `log.db` by hand | It has another identity, counter, vote and offer revisions, and nothing would protect the slots. |
| Keep the last certified anchor in the keystore | It would prove that nothing is lost, but only on keystores of a new format, and an order is still needed when something is. |
| An order that names the digest of a survivor's snapshot, and the start of each member | Chosen. It replaces the 4 signatures; the download and the restart check are the existing ones. |

The restart check still applies, so an adopter waits for every silent member, which may have a longer log. It also takes the
survivors' terms and uncertified entries, which is why Raft stays safe among the logs that still exist.

Three faults appeared only on reading the design against a stale survivor:

- **Slots.** A lost entry may have assigned any free slot. The order's entry closes every shard. Marking the slots as deleted
  was the first idea, and would have erased the shares of keys that may hold money.
- **The survivor's uncertified creation.** An isolated leader has slot 1 for request A, and the lost logs gave it to B. That entry
  commits before the order's. Dropping the uncertified entries instead would drop a refresh that the others had applied. So no
  creation is answered until the order is logged, and the order forgets the request IDs after the adopted index. The slot keeps
  A's scheme and owner, since the lost logs may equally have acknowledged A.
- **A shard file ahead of the log.** The vault marked it missing until the next restart, even when the log then reached its epoch.
  It now takes the file if its update key is that of the log.

A member also no longer freezes its seat over a rejoin entry that it applies before it is proven: an earlier start of the same
machine may have left that entry uncertified on a survivor. It rejoins instead, which needs a second order if it was the fourth voter.
Without any one of these 5 rules, a scenario in `adoption_test.go` fails.

Not recovered: a survivor that missed a refresh or a rotation. A command by which 4 members claim a later epoch would cover the
first. It was not built, because member keys rotate once per cycle, and replacing 4 of them without a certificate would break the chain that clients verify.

## The Raft library

- Its election timeouts come from `crypto/rand`, so `grouplog` times elections and the leader lease itself.
- A leader that has compacted a follower's next entry only tries to send a snapshot. A follower that fetched
  entries outside Raft therefore reports its commit index in reply to a heartbeat.
- It panics on a commit index beyond the log. Peers send a reduced message type that is checked first.
