# A profile of an earlier release still changed its wallets

A model tester made 17 profiles with release 82e9f125, upgraded, widened their credentials and compared the key of one label. Two profiles of a credential with one namespace
then created a second wallet in `default` without an error: one with only seeds, and one whose `topology_file` was replaced, as the upgrade procedure asks.
With several operators, a profile that had always meant `default` was refused at the upgrade if its proposal had been repeated, and later after any change of roles.

**Cause.** A profile without `namespace` knew the former default only from [its own topology](default-namespace.md). With a newer one, or none, nothing showed that the credential had been another.

**Fix.** Before each order, the operator directory records each credential ID's first default namespace. If `credential add` gives that ID another, the credential gets `first_namespace`, and every profile without `namespace` is refused.
Nodes ignore the field, and it can only cause a refusal. It replaces the refusal of every older profile in a fleet with several operators: where the credential's default is `default`, release 82e9f125 used that too.

**Cost.** The manifest keeps one entry per credential ID. A directory that has given no order of this release while the earlier authorization existed sets no field, so the two profiles can still move then.
For that reason a profile with only seeds and one namespace stays refused.

**Test.** `TestEarlierProfileKeepsItsDefaultNamespaceOrIsRefused` fails without the record.
