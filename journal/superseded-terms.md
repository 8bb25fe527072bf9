# A term names what it supersedes

## Problem

An order with `--root` starts a term, which needs no certificate. A node took any term whose `after_version` reached its own version. So a backup that lacked N orders undid them all
after N + 1 orders that no node had seen: [a revocation, a group](bug-backup-undoes-revocation.md), and by reading also a retired CA or a checkpoint.

## Options

| option | result |
| --- | --- |
| The command does not raise `after_version` past a confirmed version | Rejected. It cannot tell its own installed terms from those that nodes refused, and nodes would enforce nothing. |
| Nodes compare only credentials and groups | Built as the second rule, because it also covers a forked root and the documents of 82e9f125. Alone it lets a backup trust a retired CA again. |
| A list of the superseded documents' IDs | Rejected. It grows with each version, and a node that lags needs all of them. |
| **A version vector: the last version of each superseded term** | Chosen. The root serializes a term, so one number names all of it. It costs about 35 bytes per term, and is never pruned: a pruned entry would make a revoked credential look new in a later merge. |
| A list of all revoked keys in the body | Rejected. It grows without a bound, and stored bodies lack it. |
| A second move raises `added_version` of the credentials that only its side has | Rejected. One operator's revocation signs that field, so the move would void a concurrent one. `kept_version` names them instead, and approvers see it. |

`Succeeds` is unchanged, because stored entries replay with it. `CheckHistoryOf` has all new conditions. Clients do not apply it: they enforce no revocation, and one that held a discarded term would be stuck.

## The way forward

Members that refuse the terms with their new addresses may have no quorum, so no log confirms their body. The survey then follows the body that most answering members of the root have stored, and the directory
discards its own terms. A move names every other conflicting body that any member of a group without a quorum holds. A corrupt member can thus only replay a body that the present operators have approved.
Two models reviewed the design. They asked for the splits of 3 and 3 members, which the first draft left without a remedy, and for the comparison with the body before one operator's revocations.

A first version missed that `node install` compares versions too: the host then refused the repeated orders, whose version was below that of the refused ones.
It now replaces an uncertified term that conflicts with the manifest (`TestHostReplacesAnInstalledTermThatTheNodesHaveRefused`).

## What remains

- A second move discards the other side's settings, addresses, CAs and added credentials. The command [names each](bug-orders-discard-changes-silently.md).
- If two roots have each enrolled other machines under one group number, a move can keep only those of its base, and needs `--discard-conflicts`.
- A version that members have stored and no log has can still lose against a term. Its command has failed, because a revocation needs every group's log.
- Within one term, only revocations and groups are compared. That matters only for a root that has lost its log.
- A client that was given a refused `topology.json` kept it, until a [later fix](bug-client-keeps-refused-topology.md).
