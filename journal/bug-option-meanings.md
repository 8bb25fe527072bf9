# Options had other meanings on some paths

Model testers found each of these on real processes.

| symptom | cause | fix | test that fails without it |
| --- | --- | --- | --- |
| A list of one group had every tenant's keys. | That branch built its own request. | One function builds both. A list never takes the default namespace, as through the agent. | `TestListOfOneGroupKeepsItsNamespace` |
| `FindKey` and `ListKeys` took an empty JSON `namespace` for none. | Only messages that define a key were checked. | Every message is. | `TestEmptyNamespaceIsRefusedInEveryMessage` |
| `alias/ed25519/alice` signed with the key of `alice`, although `ed25519/alice` was a label too. | A scheme prefix always won. | Exactly one reading must have a key. | `TestAliasThatNamesTwoKeysIsRefused` |
| A missing role was `retryable`, except in TypeScript. | Go also counted an unknown outcome. | Only the code counts. | `TestDeniedCreationIsNotRetryable` |

**Cost.** Each use of `alias/SCHEME/LABEL` looks up the label `SCHEME/LABEL`, which needs that label's home group and counts against the rate limit. A key ID or `alias/LABEL` signs without a lookup.
With one of 2 groups down, 4 of 10 cached aliases of the other group's keys failed, and none through the agent of release 82e9f125. That is a known issue: no answer is exact without that group.
Caching the absence would be wrong as soon as that label is created. Refusing such labels at their creation would break programs that never use KMS, and leave the existing ones.

A later attempt kept the cached key when that lookup got `no_quorum`. `TestCachedAliasSignsWhileLookupsFail` then signed, but so did `TestAliasGivesNoOtherKeyWhileTheGroupOfANewLabelIsDown`, with another user's key:
there the label `ed25519/alice` is created just before its group stops. The agent gets the same answers in both, so no change of the agent alone passes both. The attempt was undone, because a refusal is better than a wrong key.
An exact fix needs a new log entry that reserves `SCHEME/LABEL` for good at an alias's first use. That would let a credential without the role `create` block labels, and was not built.

`TestEveryOptionHasOneMeaningOnEveryPath` sends one table of calls through the Go SDK, a node's JSON, the agent, the KMS endpoint, TypeScript and the command line.
It names two refusals of a value that the other paths take as absent: an empty `--merkle-root`, and `timeoutMs: 0`. Neither selects another key.
