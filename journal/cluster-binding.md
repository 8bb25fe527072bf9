# Binding operators to their cluster, and revocations beside orders

## The handover that replayed

The root key of a fleet was the hash of its first operators, and a handover signed the root key, the previous link and the new
operators. No part named the cluster. When the operators of two fleets handed one to testers, the testers could give orders to the other.
Approvals and revocations were bound already, through the body's `cluster_id`; but a draft could change that field.

| option | released SDKs | why not |
| --- | --- | --- |
| Format 3, with the cluster in each digest | Refuse every new topology, so a new profile does not open. | They must keep signing. |
| A second signature per handover, which they ignore | Work, and stay exposed. | A client with only seeds cannot tell a stripped signature from an old link. It also needs a flag in the roster. |
| A root key that is destroyed after the first link | Work. | One machine holds a key to the whole fleet for a moment. |
| The cluster's ID in the operators' names | Work. | Names get shorter, and a stored name could look like a binding. |
| **One more member, named as the cluster, with a key that nobody has** | Work, and are protected. | Chosen. It costs one of the 32 members. |

An existing fleet binds itself with its next order, which is a handover to the same people. The model review of the design found the
time before that order: a handover that the old release signed still replayed. Members therefore take an unbound link only from their
topology file or their certified log. A rule in `ApplyEntry` does not work: `AdvanceRoster` reads only the entry, whose format the leader chooses, and
a handover that was stored but not logged before the upgrade could never be logged. Members refuse to sign such an entry instead.
Clients still follow unbound links, because their profiles may be older than a genuine one.

## The revocation that voided an order

A revocation was the next version of the document that it signed, so an order drafted earlier did not include it.

| option | why not |
| --- | --- |
| `fleet submit` signs the revocations again | It has no operator key. |
| The order wins, and nodes remember revocations | A new group and the operator directory do not know them. |
| The order carries the chains of revocations | One operator can fill a document with links that revoke nothing. |
| **A revocation signs only its credential, and holders merge the sets** | Chosen. The number of credentials bounds it. |

`added_version` keeps a revocation from hitting a credential that was added again. A removed operator's earlier revocation must stay valid, so
the document cannot exclude her; each holder refuses a new one instead. The review found that two members with different revocations ignored
each other's messages, so that one operator could stop a log. Messages now name the approved order only, and any difference starts a push.
If she races her removal, some nodes can hold a revocation that others refuse, until the next order. Released SDKs ignore the new field, and so
fetch the topology again in the background, at most every 200 ms, until the next order confirms the revocation.

## Checkpoints and `admin`

`operator approve` fetches the roster chain. Putting it into the proposal would keep approval offline, but a week has about 3,500 links per
group, and an offline chain cannot show a second chain signed with retired keys.

Orders read the status, which needed the credential `admin`, and one operator can revoke that. A second credential could be revoked too. The CA's key
would serve, but would be read for every `status`. The topology now names the directory's key for this one operation.
