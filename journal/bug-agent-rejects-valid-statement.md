# The agent reported `rejected` for a statement that then took effect

A model found this on real processes. A `ScheduleDeletion` with an oversized `owner_signature` got the final outcome `rejected` from the agent. The same statement with a valid signature then took effect.
[Bug 2.8](bug-names-split-wallets.md) had been fixed only in the node, and the agent still treated every validation error as final.

Both now use `apiwire.HasInvalidStatement`. The agent also reports no `rejected` for an owner's signature without the request ID or expiry, because the signed statement may be valid.
The Go SDK's own `rejected` is right: it chooses a new expiry for each call, and has then sent nothing.

`TestAgentRejectsNoStatementThatCanTakeEffect` failed before the fix, and the tester's script passes now. The cost is the outcome `unknown` for these malformed requests.
