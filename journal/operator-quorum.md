# Orders by m of n operators

## Problem

One unencrypted `operator.key` could replace members one by one and so obtain every key. It could be neither changed nor recovered.
The same directory held `admin.key`, which could sign with every key that has no owner.

## Options

| option | verdict |
| --- | --- |
| One threshold signature (FROST) under the existing key | Released SDKs would keep working. It needs a key generation and two interactive rounds among people, and shows nobody who approved. The old key would stay valid. |
| Separate signatures, and the operators fixed in each configuration file | Changing one operator would touch every node and client. |
| **Separate signatures, and a chain of operator sets in the document** | Chosen. A document proves itself from the root key, so a wiped node or an old profile needs nothing new. |

A new fleet's root key is the hash of its first operators. The first draft used a temporary key that signs the first set and is then erased, but
nobody could have checked that it was.

A handover needs a quorum of the old and of the new set, so a mistyped key cannot lock the fleet.

## What a chain alone does not give

- **Former operators can still sign a valid chain.** Every holder of a topology therefore pins its chain. The hard place was the log: members
  sign the roster after an entry before they apply it, from the previous roster alone. A corrupt leader with a former key could have logged a
  replacement there. The roster now carries the pin in memory, outside its encoding, because released SDKs verify that encoding.
- **An abandoned handover keeps its approvals.** A corrupt operator could add the last one a year later. A handover names the version that it
  follows, and any later approved order voids it. If one quorum approves a handover and another order at once, from two directories, and both are
  pushed, the nodes that took different ones refuse each other's successors. That needs a quorum's double mistake, and was left.
- **The proposal's author chooses the base that the approver compares with.** The approval's digest covers the chain, and the draft must list the
  base as its ancestor. Any other ancestor is shown as discarded. The draft is decoded and encoded again, so it has no field that is not shown.

## Revocation by one operator

A revocation is appended to the approved document, and can only remove a credential. A set of revocations would merge by itself, but
topologies are compared by their ancestors, so it is a list. Two operators who revoke at the same instant thus make a conflict, whose
merge keeps both and needs a quorum.

## The CA

Cross-signing needs the old key, which may be the one that was lost. The topology names the CAs instead. A client that meets an unknown CA
fetches the topology from that node without verifying TLS, and verifies the document. The first TypeScript version made "no CA given" mean
"accept any". A test that passed the old option name thus ran without verification, and the option is now required.

## Completing an order

Repeating the command with the approvals would have needed no `submit`. It fails for `fleet checkpoint`, whose draft changes every 40 s on
40 groups. The directory keeps the proposed manifest instead.

## Review

A model that did not write the code reviewed it at 0a6f011. It is a model's review, not an audit. It found no way in which fewer than m keys or former
operators get a body adopted that no quorum has signed. But revocations let one key raise a version, and several rules trusted versions.
Each finding has a test that failed before its fix.

| severity | finding | fix |
| --- | --- | --- |
| high | One operator could undo recent orders unseen. It adds revocations to an old topology until that outnumbers the nodes' version, and proposes a harmless change whose ancestors list only that base. The draft then includes every lower version, and the approvers see only the harmless change. | The ancestors must be exactly those of `DraftSuccessor`. |
| medium | More than 256 revocations did the same by pushing out the ancestors. | Revocations do not count towards that limit. |
| medium | One operator and a corrupt leader could log a newer document without another operator's revocation. The log then accepted that credential's requests. | The state keeps all revocations until the next approved topology. Refusing the document would have made an honest leader propose it forever after two simultaneous revocations. |
| medium | The TypeScript SDK counted revocations of credentials that do not exist. One key could raise a client's version by tens of thousands, so that it ignored later operators, CAs and checkpoints. | It refuses them, as Go does. |
| medium | A proposal could hide a CA. `encoding/pem` skips a block after a byte order mark, so the description omitted it; Node.js 20 accepted a server of that CA. | A changed `ca_certificates` must be canonical PEM, and not empty. |
| medium | The description of a new group omitted its checkpoint's authority, which decides whose orders its log accepts first. It also omitted the serials, the version and the generation. | All are shown. A refusal would block the merge of a conflict that has added a group. |
| low | Unpublished revocations in the base raised `after_version`, so an abandoned handover survived as many later orders. | It is the last approved version. |

These were found by reading and remain:

- One key and a corrupt member can give a client, or the log, an old topology with all its credentials revoked. That holder then skips as many
  versions as there are credentials. Ordering documents by approved version first would end this, but polling and receipts compare one number.
- `Reconcile` keeps revocations by an operator who has since been replaced, if a node serves them. With a corrupt node, that operator can make every
  order wait for a merge that revokes credentials. The approvers see those, and can stop the node instead.
- An ID has 64 bits of the digest. A proposal's author can make two drafts with one ID in about 2^32 steps, but needs a quorum for both.
