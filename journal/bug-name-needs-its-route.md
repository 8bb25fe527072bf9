# Open bug 5.10: a name needs every group on its route

[A later design](endorsed-steps.md) has replaced what this page describes.

A model found it. `FindKey` is refused while the label's home group is down, although the key's group works. `TestLabelOfAKeyInAnotherGroupIsFoundWithoutItsHomeGroup` is expected to fail.

**Argument.** Only the home group's log says whether a name is used, and where it leads. Asking all other groups does not replace it:
a corrupt member can make its own group assign a key to a signed creation that was routed elsewhere. Returning that key would give the label two keys.

**Verdict of another model.** That holds for an unused name. For an existing key it is no impossibility. The key's group could log that 4 of its members have followed the route, and a lookup could ask every group for such an entry.
That costs a further log entry per creation, and a request to every group per lookup during the outage. It was not built. The bug is a retryable refusal, and the key still signs by its ID.
