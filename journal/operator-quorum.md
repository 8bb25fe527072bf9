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
