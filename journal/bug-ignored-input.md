# The command line, JSON and the agent ignored input (the rest of bug 2.10)

Models that did not write the code found these.

| how it showed | cause | fix |
| --- | --- | --- |
| `"owner": null` or `"\n"` created a key without an owner, and `"label": null` one without a label. | The guard compared the text with `""`. | It refuses a present field whose decoded value is empty. TypeScript refuses null for both too. |
| `--path 0 --path 5` gave the address of `5`. | The parser keeps the last value. | A second value is a usage error. |
| `--count 010` created 8 keys. | The parser reads Go's literals. | Integers are decimal. |
| `--merkle-root 0x` gave the address without a script tree. | Empty bytes count as absent. | It is refused. |
| The agent ignored `group` and `request_id` beside `find_only`, and `bitcoin_prefix` in `ReadKey`. | It did not pass them on. | It refuses `group` and `bitcoin_prefix`. It first refused `request_id` too, which broke the independent check's client; a request ID cannot change a lookup's result. |

`TestCreationWithANullOrBlankOwnerIsRefused`, `TestNoFlagValueIsDroppedOrMisread`, `TestAgentRefusesFieldsWithoutAnEffect` and "a creation refuses a null owner or label" failed before the fix.
The cost is that a client which writes absent fields as null must omit those two.

Scripts override `--profile` and the flags of `cluster`, `bench` and `demo` by repeating them, so those keep the last value.
An `ownerSigner` for a key without an owner is still accepted: it signs the statement, and only the signers know the current owner.
A second model agreed that this is no bug. Every release documents it ("if the key has one"), and a refusal would stop a backend that passes the signer before and after its first `SetOwner`.
