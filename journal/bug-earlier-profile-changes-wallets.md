# A profile of an earlier release still changed its wallets

A model tester made 17 profiles with release 82e9f125, upgraded, widened their credentials and compared the key of one label. Two profiles of a credential with one namespace
then created a second wallet in `default` without an error: one with only seeds, and one whose `topology_file` was replaced, as the upgrade procedure asks.
With several operators, a profile that had always meant `default` was refused at the upgrade if its proposal had been repeated, and later after any change of roles.

**Cause.** A profile without `namespace` knew the former default only from [its own topology](default-namespace.md). With a newer one, or none, nothing showed that the credential had been another.

**Fix.** Before each order, the operator directory records each credential ID's first default namespace. If `credential add` gives that ID another, the credential gets `first_namespace`, and every profile without `namespace` is refused.
Nodes ignore the field, and it can only cause a refusal. It replaces the refusal of every older profile in a fleet with several operators: where the credential's default is `default`, release 82e9f125 used that too.

**Cost.** The manifest keeps one entry per credential ID.

**Test.** `TestEarlierProfileKeepsItsDefaultNamespaceOrIsRefused` fails without the record.

## A directory without a record

The two profiles still moved if the widening came from a directory that had given no order of this release under the earlier authorization: after a revocation by release 82e9f125, or from a second directory.

**Fix.** A missing record no longer counts as "never authorized". An existing profile can use the new credential only if it has its key, so `credential add --public-key` of an ID without a record sets `first_namespace` to `(unknown)`.
So does a new key for an ID that the directory has revoked, which release 82e9f125 has listed too. The absence of the field now shows that the default is unchanged.
A profile with only seeds therefore takes the credential's only namespace again, as in that release, and is no longer refused at the upgrade.

| rejected option | why |
| --- | --- |
| Keep the former defaults in the topology | It helps a second directory, but lacks the revocations before the upgrade, and grows without a bound. |
| Mark every new credential | It refuses each hand-written profile without `namespace`. |
| Look the label up in other namespaces | A credential for all namespaces cannot list them, and tenants share labels. |

**Cost.** A hand-written profile needs `namespace` if its credential is added with `--public-key`, even for the first time. The profile that the command writes has it.

**What remains.** An operator's binary of 82e9f125 sets no field, so it is upgraded before the clients. A profile that gets a new key file from a directory that never knew its ID counts as a new profile.

No client can repair that order. With only seeds it has no earlier state, and a credential that 82e9f125 has widened equals one that it has added for all namespaces.
The first must be refused, and the second must keep working. Refusing both was the earlier rule, which stopped unchanged profiles at the upgrade.

**Tests.** `TestDirectoryThatMissedAnAuthorizationChangesNoDefaultNamespace`, and the case "only seeds, one namespace" of `TestDefaultNamespaceDependsOnlyOnTheProfile`, failed before.

## An order of 82e9f125 moved the standard profile too

A model tester showed this on real processes, in 2 of 2 runs. With several operators, the profile's topology precedes its credential. After that release's binary had widened the credential, one label gave a second wallet in `default`.

**Fix.** The client refuses such a profile if that release has added the credential two or more versions after the profile's own order, which leaves room for an authorization and its revocation.

**Cost.** It also refuses a profile of 82e9f125 whose credential that release has authorized again with the same default, or only after another order: with several operators, one order skips a version per credential.
That includes a credential for all keys whose profile has an older topology, as a later model tester showed on real processes. Nothing tells those apart, and the error names the field to add.
A profile whose `topology_file` has been replaced since shows as little as one with only seeds.

**Test.** The case "widened by release 82e9f125" of `TestDefaultNamespaceDependsOnlyOnTheProfile` failed before.
