# The default namespace

A label has one key in each namespace, so the default namespace selects a user's wallet. It came from whichever topology the client held at that moment.

## Options

| option | why it lost or won |
| --- | --- |
| Fix the default in `New` | Consecutive calls agree, but a restart changes it: an agent starts from the newest topology that it stored, and a profile with seeds from the nodes'. |
| Refuse `credential add` for a former ID with another default | A revoked credential leaves the topology, so neither a second operator directory nor a node knows its former namespaces. It also forbids a legitimate change. |
| Store the first default beside the profile | Profiles are often read-only, or come from a secret manager. |
| Record the former default in the topology | It needs a new signed field, and still lacks the revocations that are already past. |
| **`credential add` writes `namespace` into the profile** | Chosen. The default is then a function of the profile, and no topology can select another. |

## Profiles without the field

A [later fix](bug-earlier-profile-changes-wallets.md) records the former default after all, treats the third row of this table as the fourth, and accepts a profile with only seeds.

Their default also comes from the profile alone. The nodes' topology can only make the client refuse, with the line to add. The topology that an agent stores is never the source.

| the profile's topology | default | refused if |
| --- | --- | --- |
| has the credential | its only namespace there, or `default` | the credential now has another default |
| directly precedes the credential's `added_version`, as after a proposal | that credential's | never |
| is older, with several operators | none | always: the first authorization, which wrote the profile, may have had any namespace |
| is older with one operator, or absent | `default` | the credential has one other namespace |

The last row refuses a profile with only seeds and one namespace, which worked. Accepting it was the first draft, and was wrong: after a later widening and a restart, such a profile
looks exactly like one that never had a namespace, and would silently move to `default`. One of the two states has to be refused, and this one concerns only users of namespaces, at their upgrade.
The third row refuses some profiles that never had a namespace, such as after a change of roles. Nothing that the client has tells them apart.

The second row first assumed that the next order has the next version. With several operators it skips those that revocations could take, which the test on real processes showed.

An inferred namespace other than `default` is compared with the nodes' topology before its first use, because a long-running client of the earlier release may have used the newer default. That is one poll per process.
`default` needs no poll: the nodes refuse it for a credential whose only namespace is another.

Replacing `topology_file` of a profile without the field is a change of the profile, and no client can notice it. Each order does that to the operator's own profile, so give that one the field if it names a credential with one namespace.
